"""Which process reads a warm-start model, how much of it, and what faults do to the load."""

import itertools
import json
import shutil
import threading
from urllib.parse import unquote

import numpy as np
import pytest

import spotps
from harness import run_spotps, wait_until
from model_files import load_records
from standing_cluster import StandingCluster
from storage_server import StorageServer, make_environment

SHARD_COUNT = 24
JOB = ["--model", "integer", "--partitions", 2, "--clocks", 2, "--keys", 2**60,
       "--keys-per-unit", 5000, "--shards", SHARD_COUNT]
SMALL_CLUSTER = ["--workers", 2, "--servers", 2, "--coordinator-count", 1]
MODEL_URL = "s3://bucket/model"
SUBMITTER_MESSAGE = "passes through this machine"


class ModelStorage(StorageServer):
    """Records the reads of parts, and holds those after the first max_read_count."""

    def __init__(self):
        super().__init__()
        self.part_reads = []
        self.max_read_count = float("inf")
        self.released = threading.Event()
        self.select_request_fault = self.record_request

    def record_request(self, request):
        if request.command == "GET" and request.path.endswith(".npy"):
            self.part_reads.append(unquote(request.path))
            if len(self.part_reads) > self.max_read_count:
                self.released.wait(120)

    def put_model(self, directory):
        for path in directory.iterdir():
            self.put_object(f"/bucket/model/{path.name}", path.read_bytes())


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("first") / "out"
    run_spotps("train", *JOB, *SMALL_CLUSTER, "--output", output_directory)
    return output_directory / "model"


@pytest.fixture
def storage(monkeypatch):
    with ModelStorage() as server:
        for name, value in make_environment(server.url).items():
            monkeypatch.setenv(name, value)
        yield server
        server.released.set()


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


def check_doubled_counts(model, output_directory):
    first, second = load_records(model), load_records(output_directory / "model")
    assert np.array_equal(second["key"], first["key"])
    assert np.array_equal(second["values"][:, 0], 2 * first["values"][:, 0])


def test_workers_load_every_row_once_through_faults(cluster, storage, model, tmp_path):
    storage.put_model(model)
    storage.max_read_count = SHARD_COUNT // 3
    arguments = [*JOB, "--init-model", MODEL_URL]
    submitter, workers = cluster.start_job("out", arguments, worker_count=3)
    wait_until(lambda: len(storage.part_reads) >= storage.max_read_count + 3, "held reads")
    cluster.wait_for_status(lambda status: any(server["row_count"] for server in status["servers"]))
    submitter.kill()
    workers[0].kill()
    cluster.kill_machine(cluster.find_active_index())
    storage.released.set()
    cluster.wait_for_status(lambda status: status["phase"] == "sealed")
    cluster.run_command("submit", *arguments, "--output", tmp_path / "out")
    check_doubled_counts(model, tmp_path / "out")


def test_another_worker_loads_the_unit_of_a_stalled_read(cluster, storage, model, tmp_path):
    storage.put_model(model)
    storage.max_read_count = SHARD_COUNT - 1  # Retries stall too, so only a backup helps.
    submitter, _ = cluster.start_job("out", [*JOB, "--init-model", MODEL_URL])
    cluster.wait_for_status(lambda status: status["counters"]["backup_attempt_count"] > 0)
    storage.max_read_count = float("inf")  # The stalled reads stay unanswered.
    submitter.wait_for_success()
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["backup_attempt_count"] > 0 and report["max_reassignment_seconds"] < 10
    check_doubled_counts(model, tmp_path / "out")


def test_another_worker_loads_the_unit_of_a_slow_read(cluster, storage, model, tmp_path):
    read_indexes = itertools.count(1)

    def slow_last_read(request):
        is_last = request.path.endswith(".npy") and next(read_indexes) == SHARD_COUNT
        return "slow_body" if is_last else None
    storage.put_model(model)
    storage.select_request_fault = slow_last_read
    submitter, _ = cluster.start_job("out", [*JOB, "--init-model", MODEL_URL])
    submitter.wait_for_success()
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["backup_attempt_count"] > 0 and report["max_reassignment_seconds"] < 10
    check_doubled_counts(model, tmp_path / "out")


@pytest.mark.parametrize("has_corrupt_copy", [False, True])
def test_the_submitter_loads_what_workers_cannot_read(cluster, storage, start_spotps, model,
                                                      tmp_path, has_corrupt_copy):
    storage.put_model(model)
    with ModelStorage() as worker_storage:
        if has_corrupt_copy:
            worker_storage.put_model(model)
            path = "/bucket/model/table0-shard0007.npy"
            worker_storage.put_object(path, worker_storage.objects[path][0][:-6] + b"damage")
        worker = start_spotps("worker", *cluster.connection_arguments, "--threads=2",
                              environment=make_environment(worker_storage.url))
        result = cluster.run_command("submit", *JOB, "--init-model", MODEL_URL,
                                     "--output", tmp_path / "out")
    assert SUBMITTER_MESSAGE in result.stderr
    worker.wait_for_success()
    check_doubled_counts(model, tmp_path / "out")


def test_a_corrupt_part_pauses_the_job_until_it_is_restored(model, tmp_path):
    shutil.copytree(model, tmp_path / "model")
    part_path = tmp_path / "model" / "table0-shard0001.npy"
    contents = part_path.read_bytes()
    part_path.write_bytes(contents[:300] + b"damage" + contents[306:])
    arguments = ["train", *JOB, *SMALL_CLUSTER, "--init-model", tmp_path / "model",
                 "--output", tmp_path / "out"]
    result = run_spotps(*arguments, check=False)
    assert result.returncode == 4 and f"{part_path} is corrupt" in result.stderr
    assert not (tmp_path / "out" / "model").exists()
    part_path.write_bytes(contents)
    run_spotps(*arguments)
    check_doubled_counts(model, tmp_path / "out")


def test_a_custom_worker_loads_without_seeing_load_units(cluster, storage, tmp_path):
    def run_worker():
        clocks = []
        with spotps.Worker(cluster.coordinators.address_list) as worker:
            for unit in worker.units():
                clocks.append(unit.clock)
                unit.update("counts", np.arange(1000), np.ones((1000, 1), np.int64))
                unit.push()
        return clocks
    arguments = [*spotps.Job([spotps.Table("counts", "int64")], 1, 1).format_arguments()]
    submitter = cluster.start_command("submit", *arguments, "--output", tmp_path / "first")
    run_worker()
    submitter.wait_for_success()

    storage.put_model(tmp_path / "first" / "model")
    storage.max_read_count = 0
    arguments += ["--init-model", MODEL_URL, "--output", tmp_path / "out"]
    submitter = cluster.start_command("submit", *arguments)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    storage.released.set()
    assert set(run_worker()) == {0}
    cluster.run_command("submit", *arguments)
    check_doubled_counts(tmp_path / "first" / "model", tmp_path / "out")


@pytest.mark.parametrize("is_resumed", [False, True])
def test_the_gate_scores_the_initial_model_exactly(cluster, storage, tmp_path, is_resumed):
    validation_path = tmp_path / "validation.tsv"
    run_spotps("generate", "--rows", 3000, "--held-out", "--output", validation_path)
    # The second job does not export the rows that it leaves idle.
    job = ["--model", "fm", "--expiry-runs", 1]
    run_spotps("train", *job, *SMALL_CLUSTER, "--data", "synthetic:rows=20000",
               "--output", tmp_path / "first")
    storage.put_model(tmp_path / "first" / "model")
    arguments = [*job, "--data", "synthetic:rows=20000,first_row=20000", "--shards", 7,
                 "--init-model", MODEL_URL, "--validation", validation_path, "--max-regression", 9]
    submitter, _ = cluster.start_job("out", [*arguments, "--compute-time-ms", 100])
    if is_resumed:
        cluster.wait_for_first_commit()
        submitter.kill()
        submitter, _ = cluster.start_job("out", [*arguments, "--compute-time-ms", 100], 0)
    submitter.wait_for_success()
    assert (f"reading {MODEL_URL} for the validation" in submitter.read_log()) == is_resumed
    assert is_resumed or len(storage.part_reads) < 2 * len(set(storage.part_reads))

    predictions = np.array(run_spotps("predict", "--model", tmp_path / "first" / "model",
                                      "--data", validation_path).stdout.split(), dtype=float)
    labels = np.array([line[0] == "1" for line in validation_path.read_text().splitlines()])
    expected_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["validation_init_model_loss"] == pytest.approx(expected_loss, abs=1e-6)
