"""A job outlasts badly timed pauses, and peers that a command or a worker cannot use."""

import itertools
import socketserver
import threading

import pytest

import message_frames as frames
from harness import allocate_port, run_spotps, wait_until
from job_commands import JobCluster, make_rows, read_key_counts
from snapshot_files import wait_for_snapshots
from storage_server import make_environment
from test_resume_faults import LONG_LIST_FILE_COUNT, write_files
from throttling_proxy import ThrottlingProxy

LONG_JOB = ["--model=integer", "--keys=10", "--keys-per-unit=1", "--partitions=1",
            "--clocks=1000000", "--compute-time-ms=20"]


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def start_proxy(address):
    host, port = address.rsplit(":", 1)
    return ThrottlingProxy((host, int(port)))


def make_arguments(directory, model="integer"):
    (directory / "rows").write_bytes(make_rows(1, 100))
    return ["--model", model, "--data", directory / "rows", "--output", directory / "out"]


def test_job_continues_after_a_pause_and_a_resume_in_one_batch(cluster, tmp_path):
    cluster.abandon_job(*LONG_JOB, "--output", tmp_path / "out")
    for _ in range(10):
        frames.send_control_requests(cluster.address, cluster.get_status()["job_id"], frames.PAUSE,
                                     frames.RESUME)
        unit_count = cluster.get_status()["committed_unit_count"]
        worker = cluster.start_command("worker", "--threads=1", "--stay")
        wait_until(lambda: cluster.get_status()["committed_unit_count"] > unit_count + 5, "commits")
        worker.kill()


def test_pause_before_the_export_does_not_reject_the_model(cluster, start_spotps, tmp_path):
    arguments = make_arguments(tmp_path, "lr")
    cluster.seal_job(*arguments)
    job_id = cluster.get_status()["job_id"]
    indexes = itertools.count()

    def pause_at_the_export(data):
        numbers = frames.list_field_numbers(data)
        if frames.STATUS_REQUEST in numbers and frames.JOB_ID not in numbers and \
                "training is complete" in submitter.read_log() and next(indexes) == 0:
            frames.send_control_requests(cluster.address, job_id, frames.PAUSE)
        return data

    with start_proxy(cluster.address) as proxy:
        proxy.transform_bytes = pause_at_the_export
        with proxy.link_lock:  # No message passes before the assignment.
            submitter = start_spotps("submit", "--coordinators", proxy.address, "--servers=2",
                                     "--shards=2", *arguments)
        assert submitter.wait_for_exit() == 4
    assert not (tmp_path / "out/rejected-model").exists()
    cluster.run_submitter(*arguments).wait_for_success()


def test_commands_skip_a_coordinator_of_an_earlier_release(cluster):
    class OldCoordinator(socketserver.BaseRequestHandler):
        def handle(self):
            while self.request.recv(65536):
                self.request.sendall(frames.encode_frame(frames.REFUSAL, version=4))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), OldCoordinator) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        address = f"127.0.0.1:{server.server_address[1]}"
        result = run_spotps("status", "--coordinators", f"{address},{cluster.address}", check=False)
        refusal = run_spotps("status", "--coordinators", address, check=False)
        server.shutdown()
    assert result.returncode == 0, result.stderr
    assert refusal.returncode == 1
    assert address in refusal.stderr and "upgrade spotps" in refusal.stderr


def test_snapshots_avoid_a_server_that_only_the_submitter_cannot_reach(cluster, tmp_path):
    def drop_export_requests(data):
        is_dropped = frames.list_field_numbers(data) & {frames.UPLOAD_REQUEST,
                                                        frames.SHARD_COPY_REQUEST}
        return b"" if is_dropped else data

    address = f"127.0.0.1:{allocate_port()}"
    with start_proxy(address) as proxy:
        proxy.transform_bytes = drop_export_requests
        cluster.start_command("server", "--listen", address, "--advertise", proxy.address,
                              "--machine=2", "--threads=1", "--data-directory", tmp_path / "hidden")
        cluster.start_worker()
        submitter = cluster.start_command("submit", *LONG_JOB, "--servers=3", "--shards=3",
                                          "--snapshot-interval-seconds=0.2", "--output",
                                          tmp_path / "out")
        wait_for_snapshots(submitter, 3)
    assert proxy.address in submitter.read_log()


def test_staying_worker_does_not_rejoin_a_sealed_job(cluster, start_spotps, tmp_path):
    arguments = make_arguments(tmp_path)
    cluster.abandon_job(*arguments)
    messages = []

    def record_message(data):
        messages.append(frames.list_field_numbers(data))
        return data

    with start_proxy(cluster.address) as proxy:
        proxy.transform_bytes = record_message
        worker = start_spotps("worker", "--coordinators", proxy.address, "--threads=1", "--stay")
        cluster.wait_for_phase("sealed")
        wait_until(lambda: sum(frames.CHUNK_REQUEST in numbers for numbers in messages) >= 3)
        cluster.run_submitter(*arguments).wait_for_success()
        cluster.run_submitter(*arguments[:-1], tmp_path / "next").wait_for_success()
        assert worker.is_running()


def test_staying_worker_outlives_a_job_whose_file_list_it_may_not_read(cluster, storage, tmp_path):
    write_files(tmp_path / "input", LONG_LIST_FILE_COUNT, bytes)
    storage.select_request_fault = lambda request: (
        "deny" if "worker-key" in request.headers["Authorization"] else None)
    cluster.abandon_job("--model=integer", "--data", tmp_path / "input", "--output=s3://bucket/out")
    worker = cluster.start_command(
        "worker", "--threads=1", "--stay",
        environment=make_environment(storage.url) | {"AWS_ACCESS_KEY_ID": "worker-key"})
    wait_until(lambda: "must be able to read --output" in worker.read_log())
    cluster.run_command("cancel").check_returncode()
    cluster.run_submitter(*make_arguments(tmp_path)).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 100}
