"""The Python package, against a local cluster of real processes."""

import ctypes
import signal
import sys
import threading
import time

import numpy as np
import pytest

import spotps
from harness import (DEFAULT_TIMEOUT_SECONDS, REPOSITORY_DIRECTORY, allocate_loopback_host,
                     allocate_port, wait_until)

EXTREME_KEYS = [0, 2**63, 2**64 - 1]
SUMS = spotps.Table("sums", "int64", 2)


@pytest.fixture
def start_cluster(tmp_path):
    clusters = []

    def start(job, name="out", **options):
        clusters.append(spotps.LocalCluster(job, tmp_path / name, **options))
        return clusters[-1]
    yield start
    for cluster in clusters:
        cluster.stop()


def test_pulls_updates_and_exported_model_over_tls(start_cluster):
    weights = spotps.Table("weights", "float32", 1, "sgd", {"learning_rate": 0.5})
    job = spotps.Job([SUMS, weights, spotps.Table("unused")], partition_count=1, clock_count=5)
    cluster = start_cluster(job, arguments=["--tls"])
    saved_count = 0
    with cluster.connect_worker() as worker:
        assert (worker.job.clock_count, worker.job.tables["sums"].dimension) == (5, 2)
        for unit in worker.units():
            rows = unit.pull("sums", EXTREME_KEYS[::-1] + [0])
            assert rows.dtype == np.int64
            assert np.array_equal(rows, saved_count * np.array([[5, 6], [3, 4], [8, 2], [8, 2]]))
            assert unit.pull("weights", []).shape == (0, 1)
            unit.update("sums", EXTREME_KEYS, [[1, 2], [3, 4], [5, 6]])
            unit.update("sums", np.zeros(1, np.int32), np.array([[7, 0]], np.int8))
            unit.update("weights", np.array([-1, 9, 4, 9, -1])[::2], np.ones(3))
            unit.set_metrics(example_count=10)
            saved_count += unit.push()
    model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    assert saved_count == 5
    assert model.metadata["example_count"] == 50
    assert model["sums"].keys.tolist() == EXTREME_KEYS
    assert model["sums"].values.tolist() == [[40, 10], [15, 20], [25, 30]]
    assert model["weights"].lookup([4, 9, 2**64 - 1]).tolist() == [[-2.5], [0], [-5]]
    assert model["unused"].lookup([1]).tolist() == [[0]]

    part_path = next((cluster.output_directory / "model").glob("*.npy"))
    part_path.write_bytes(part_path.read_bytes()[:-1] + b"\x55")
    with pytest.raises(spotps.Error, match=part_path.name):
        spotps.load_model(part_path.parent)


def test_submitted_job_continues_from_a_model(start_cluster, start_spotps, start_process, tmp_path):
    counts = spotps.Table("counts", "int64")
    script = ("import spotps\nwith spotps.Worker() as worker:\n    for unit in worker.units():\n"
              "        unit.update('counts', [7], [1])\n        unit.push()")
    worker_command = [sys.executable, "-c", script]
    start_cluster(spotps.Job([counts], 2, 3), "first", worker_command=worker_command).wait()

    address = f"{allocate_loopback_host()}:7001"
    environment = {"SPOTPS_COORDINATORS": address}
    worker = start_process(worker_command, environment)
    start_spotps("coordinator", "--listen", address, "--data-directory", tmp_path / "coordinator",
                 environment=environment)
    for index in range(2):
        start_spotps("server", "--listen", f"{allocate_loopback_host()}:0", "--machine", index,
                     "--data-directory", tmp_path / f"server-{index}", environment=environment)
    job = spotps.Job([counts], 2, 5, server_count=2, init_model=tmp_path / "first" / "model")
    model = spotps.submit_job(job, tmp_path / "second", coordinators=address)
    assert model["counts"].lookup([7]).tolist() == [[16]]
    worker.wait_for_success()


def test_wrong_arguments_raise_and_buffer_nothing(start_cluster):
    cluster = start_cluster(spotps.Job([SUMS, spotps.Table("weights")], 1, 1))
    with cluster.connect_worker() as worker:
        unit = worker.next_unit()
        for arguments, error_type, message in [
            (("sum", [1], [[1, 1]]), ValueError, "'sum'; expected one of: sums, weights"),
            (("sums", [1, 2], [1, 1]), ValueError, r"shape \(2,\); expected \(2, 2\)"),
            (("sums", [1], [[0.5, 1]]), TypeError, "dtype float64; expected int64"),
            (("sums", np.ones(1), [[1, 1]]), TypeError, "keys has dtype float64"),
            (("sums", np.ones((1, 1), int), [[1, 1]]), ValueError, "expected one dimension"),
            (("sums", [2**64], [[1, 1]]), ValueError, "expected a 64-bit integer"),
            (("weights", [1, 2], [1, np.nan]), ValueError, "nan at row 1"),
        ]:
            with pytest.raises(error_type, match=message):
                unit.update(*arguments)
        with pytest.raises(ValueError, match="loss_sum is nan"):
            unit.set_metrics(1, np.nan)
        assert unit.push() is True
        with pytest.raises(spotps.Error, match="already pushed"):
            unit.push()
    assert [len(table) for table in cluster.wait(DEFAULT_TIMEOUT_SECONDS).tables.values()] == [0, 0]


def test_pipelined_pushes_from_threads_are_exact(start_cluster):
    cluster = start_cluster(spotps.Job([SUMS], partition_count=8, clock_count=20))
    keys = np.arange(1000) * 2**40
    pushes = []

    def run_units():
        while unit := worker.next_unit():
            pull = unit.start_pull("sums", keys)
            rows = pull.wait()
            assert pull.is_ready() and (rows[:, 0] >= 8 * (unit.clock - 3)).all()
            unit.update("sums", keys, np.ones_like(rows))
            pushes.append(unit.start_push())

    with cluster.connect_worker(pipeline_depth=3) as worker:
        threads = [threading.Thread(target=run_units) for _ in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert sum(push.wait() for push in pushes) == 160
    assert (cluster.wait(DEFAULT_TIMEOUT_SECONDS)["sums"].lookup(keys) == 160).all()


def test_heartbeats_continue_while_python_holds_the_gil(start_cluster):
    cluster = start_cluster(spotps.Job([SUMS], 1, 1))
    with cluster.connect_worker() as worker:
        unit = worker.next_unit()
        ctypes.PyDLL(None).usleep(3_500_000)  # PyDLL keeps the GIL; the heartbeat timeout is 3 s.
        assert unit.push() is True


def test_exception_in_every_worker_fails_the_job_with_its_text(start_cluster, capfd):
    script = ("import spotps\nwith spotps.Worker() as worker:\n"
              "    for unit in worker.units():\n        raise OSError('no shard-7.csv')")
    cluster = start_cluster(spotps.Job([SUMS], 1, 1), worker_count=2,
                            worker_command=[sys.executable, "-c", script],
                            arguments=["--restart-delay-ms=0"])
    with pytest.raises(spotps.Error, match="exited with status 1"):
        cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    assert "OSError at <string>:4: no shard-7.csv" in capfd.readouterr().err
    assert not (cluster.output_directory / "model").exists()


@pytest.mark.parametrize("pipeline_depth, timeout_seconds", [(1, 3600), (2, 0.05)])
def test_loop_that_never_pushes_fails_the_job(start_cluster, start_process, pipeline_depth,
                                              timeout_seconds):
    cluster = start_cluster(spotps.Job([SUMS], 1, 1))
    process = start_process([sys.executable, "-c", f"""
import spotps
spotps.worker.UNPUSHED_UNIT_TIMEOUT_SECONDS = {timeout_seconds}
with spotps.Worker("{cluster.coordinators}", pipeline_depth={pipeline_depth}) as worker:
    for unit in worker.units():
        unit.update("sums", [1], [[1, 1]])
"""])
    assert process.wait_for_exit() == 1
    assert "the job is paused" in process.read_log() and "without a push" in process.read_log()


def test_a_repeated_job_returns_its_published_model(start_cluster):
    job = spotps.Job([spotps.Table("counts", "int64")], 1, 1, server_count=2)
    cluster = start_cluster(job)
    assert not cluster.is_published
    with cluster.connect_worker() as worker:
        for unit in worker.units():
            unit.update("counts", [7], [[1]])
            unit.push()
    cluster.wait()
    repetition = start_cluster(job)
    assert repetition.is_published
    assert repetition.wait()["counts"].lookup([7]).tolist() == [[1]]
    with pytest.raises(spotps.Error, match="already published"):
        repetition.connect_worker()


def test_invalid_job_and_unreachable_coordinators_raise(tmp_path, monkeypatch):
    with pytest.raises(spotps.Error, match="spotps train exited"):
        spotps.LocalCluster(spotps.Job([spotps.Table("t", "float16")], 1, 1), tmp_path / "out")
    monkeypatch.delenv("SPOTPS_COORDINATORS", raising=False)
    with pytest.raises(ValueError, match="SPOTPS_COORDINATORS is not set"):
        spotps.Worker()
    host = allocate_loopback_host()
    with pytest.raises(spotps.Error, match=f"no active coordinator at {host}"):
        spotps.Worker(f"{host}:{allocate_port(host)}", coordinator_timeout_seconds=0.2)


@pytest.mark.parametrize("blocked_call", ["spotps.Worker(unreachable)", "worker.next_unit()"])
def test_ctrl_c_interrupts_a_blocked_call(start_cluster, start_process, blocked_call):
    cluster = start_cluster(spotps.Job([SUMS], 1, 2, staleness_bound=0))
    host = allocate_loopback_host()
    process = start_process([sys.executable, "-c", f"""
import signal, spotps
signal.signal(signal.SIGINT, signal.default_int_handler)
unreachable = "{host}:{allocate_port(host)}"
with spotps.Worker("{cluster.coordinators}") as worker:
    unit = worker.next_unit()
    print("blocking", flush=True)
    {blocked_call}
"""])
    wait_until(lambda: "blocking" in process.read_log(), "the worker blocks")
    time.sleep(0.2)
    process.send_signal(signal.SIGINT)
    assert process.wait_for_exit() == -signal.SIGINT
    assert "KeyboardInterrupt" in process.read_log()


def test_documented_worker_is_short_and_is_the_example():
    example = (REPOSITORY_DIRECTORY / "examples" / "counting_worker.py").read_text()
    assert len(example.splitlines()) < 30
    code = example[example.index("import numpy"):]
    assert code in (REPOSITORY_DIRECTORY / "docs" / "python-api.md").read_text()
