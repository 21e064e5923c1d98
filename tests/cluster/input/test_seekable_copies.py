"""The seekable copies of long remote compressed files, with --output in the bucket."""

import os
import random
import signal
import time
from collections import Counter

import pytest

from harness import wait_until
from job_commands import JobCluster, RequestBarrier, read_key_counts, use_storage
from storage_server import StorageServer
from test_reassignment import (MAX_REASSIGNMENT_SECONDS, SharedLink, compress_with_gzip,
                               get_first_offset, put_long_object)
from test_splits import compress_with_zstd, count_keys, make_libsvm_text

INPUT_PATH = "/bucket/clicks"
OUTPUT = "s3://bucket/out"
ARGUMENTS = ["--model=integer", "--data=s3://bucket/clicks", "--order=time", f"--output={OUTPUT}"]


@pytest.fixture
def storage(monkeypatch, tmp_path):
    with StorageServer() as server:
        use_storage(server, monkeypatch, tmp_path)
        yield server


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def put_input(storage, compress):
    """Stores about 5 MB, and returns the rows."""
    text, rows = make_libsvm_text(50_000)
    storage.put_object(INPUT_PATH, compress(text))
    return rows


def list_copies(storage):
    return [path for path in list(storage.objects) if "/seekable-" in path]


def check_counts(rows):
    assert read_key_counts(OUTPUT) == {key: count for key, (count, _) in count_keys(rows).items()}


def test_lost_reader_is_replaced_without_the_file_and_the_copy_is_removed(storage, cluster):
    rows = put_long_object(storage, compress_with_zstd, 25)
    submitter = cluster.start_submitter(*ARGUMENTS, "--compute-time-ms=20")
    cluster.wait_for_phase("running")
    assert len(list_copies(storage)) == 1
    storage.select_request_fault = RequestBarrier(lambda request: request.path == INPUT_PATH)
    reader = cluster.start_worker()
    wait_until(lambda: cluster.get_status()["progress_fraction"] > 0.5)
    reader.kill()
    deadline = time.monotonic() + MAX_REASSIGNMENT_SECONDS
    cluster.start_worker()
    target = cluster.get_status()["committed_unit_count"] + 10
    wait_until(lambda: cluster.get_status()["committed_unit_count"] >= target)
    assert time.monotonic() < deadline
    storage.select_request_fault.release_requests()
    submitter.wait_for_success()
    check_counts(rows)
    assert list_copies(storage) == []


@pytest.mark.parametrize("method, message", [("GET", "from its start"), ("PUT", "cannot convert")])
def test_job_streams_a_file_whose_copy_is_denied(storage, cluster, method, message):
    def deny_copy(request):
        return "deny" if request.command == method and "/seekable-" in request.path else None
    rows = put_input(storage, compress_with_gzip)
    if method == "PUT":
        storage.select_request_fault = deny_copy
    submitter = cluster.start_submitter(*ARGUMENTS)
    cluster.wait_for_phase("running")
    storage.select_request_fault = deny_copy
    worker = cluster.start_worker()
    submitter.wait_for_success()
    check_counts(rows)
    assert message in (worker if method == "GET" else submitter).read_log()


@pytest.mark.parametrize("is_lost", [False, True])
def test_resume_converts_only_a_file_whose_copy_is_lost(storage, cluster, is_lost):
    rows = put_input(storage, compress_with_zstd)
    cluster.abandon_job(*ARGUMENTS)
    if is_lost:
        del storage.objects[list_copies(storage)[0]]
    submitter = cluster.start_submitter(*ARGUMENTS)
    wait_until(lambda: "resuming job" in submitter.read_log())
    assert ("converting" in submitter.read_log()) == is_lost
    worker = cluster.start_worker()
    submitter.wait_for_success()
    check_counts(rows)
    assert "from its start" not in worker.read_log()


def test_resume_replaces_a_copy_that_has_the_rows_of_another_file(storage, cluster):
    rows = []
    for index in range(2):
        text, file_rows = make_libsvm_text(50_000, index)
        storage.put_object(f"{INPUT_PATH}/{index}", compress_with_zstd(text))
        rows += file_rows
    cluster.abandon_job(*ARGUMENTS)
    first_path, second_path = list_copies(storage)
    storage.objects[first_path] = storage.objects[second_path]
    submitter = cluster.start_submitter(*ARGUMENTS)
    wait_until(lambda: "resuming job" in submitter.read_log())
    cluster.start_worker()
    submitter.wait_for_success()
    check_counts(rows)


@pytest.mark.parametrize("can_convert", [True, False])
def test_resume_refuses_a_renamed_copy_of_an_earlier_version(storage, cluster, can_convert):
    put_input(storage, compress_with_zstd)
    cluster.abandon_job(*ARGUMENTS)
    stale_copy = storage.objects.pop(*list_copies(storage))
    cluster.start_command("cancel").wait_for_success()
    text, rows = make_libsvm_text(55_000, 7)
    storage.put_object(INPUT_PATH, compress_with_zstd(text))
    cluster.abandon_job(*ARGUMENTS)
    [path] = list_copies(storage)
    storage.objects[path] = stale_copy
    storage.select_request_fault = lambda request: (
        "deny" if not can_convert and request.command == "PUT" and request.path == path else None)
    submitter = cluster.start_submitter(*ARGUMENTS)
    wait_until(lambda: "resuming job" in submitter.read_log())
    cluster.start_worker()
    submitter.wait_for_success()
    check_counts(rows)


def test_new_job_refuses_a_renamed_copy_of_an_earlier_version(storage, cluster):
    copies = []
    for seed in range(2):
        text, rows = make_libsvm_text(50_000, seed)
        storage.put_object(INPUT_PATH, compress_with_zstd(text))
        cluster.abandon_job(*ARGUMENTS)
        [path] = list_copies(storage)
        copies.append(storage.objects.pop(path))
        cluster.start_command("cancel").wait_for_success()
    storage.objects[path] = copies[0]
    cluster.run_job(*ARGUMENTS).wait_for_success()
    check_counts(rows)


def test_copy_of_an_earlier_version_of_a_file_is_never_read(storage, cluster):
    put_input(storage, compress_with_zstd)
    cluster.abandon_job(*ARGUMENTS)
    stale_copies = {path: storage.objects[path] for path in list_copies(storage)}
    text, rows = make_libsvm_text(50_000, 7)
    storage.put_object(INPUT_PATH, compress_with_zstd(text))
    submitter = cluster.start_submitter(*ARGUMENTS)
    assert submitter.wait_for_exit() != 0
    assert "changed" in submitter.read_log()

    cluster.start_command("cancel").wait_for_success()
    storage.objects.update(stale_copies)
    assert list_copies(storage)
    cluster.run_job(*ARGUMENTS).wait_for_success()
    check_counts(rows)


def test_interrupted_conversion_leaves_no_copy(storage, cluster):
    text, rows = make_libsvm_text(20_000)
    storage.put_object(INPUT_PATH, compress_with_gzip(text) * 20)
    submitter = None

    def is_late_read_of_conversion(request):
        return (request.path == INPUT_PATH and get_first_offset(request) > 20e6 and
                "converting" in submitter.read_log())
    storage.select_request_fault = barrier = RequestBarrier(is_late_read_of_conversion)
    submitter = cluster.start_submitter(*ARGUMENTS)
    barrier.wait_for_request()
    submitter.send_signal(signal.SIGINT)
    assert submitter.wait_for_exit(timeout_seconds=MAX_REASSIGNMENT_SECONDS) != 0
    assert list_copies(storage) == []
    barrier.release_requests()
    cluster.run_job(*ARGUMENTS).wait_for_success()
    check_counts(rows * 20)


def make_wide_text():
    """Returns rows whose copy takes about 300 kB, and their keys."""
    generator = random.Random(1)
    rows = [generator.sample(range(5000), 100) for _ in range(2000)]
    return "".join(f"{index % 2} {':1 '.join(map(str, keys))}:1\n"
                   for index, keys in enumerate(rows)).encode(), rows


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes a minute")
@pytest.mark.parametrize("file_count", [1, 8])
def test_takeover_of_a_copy_on_a_shared_link_commits_in_time(storage, cluster, file_count):
    text, _ = make_wide_text()
    for index in range(file_count):
        storage.put_object(f"{INPUT_PATH}/{index}", compress_with_gzip(text) * (400 // file_count))
    cluster.start_submitter(*ARGUMENTS)
    cluster.wait_for_phase("running")
    assert sum(len(storage.objects[path][0]) for path in list_copies(storage)) > 100e6
    storage.select_request_fault = SharedLink(6e6).limit_response
    workers = {f"worker-{index}": cluster.start_command(
        "worker", "--threads=2", f"--name=worker-{index}") for index in range(3)}

    def wait_for_progress(fraction):
        while (progress := cluster.get_status()["progress_fraction"]) < fraction:
            wait_until(lambda: cluster.get_status()["progress_fraction"] > progress, "a commit",
                       timeout_seconds=MAX_REASSIGNMENT_SECONDS)
    wait_for_progress(0.03)
    status = cluster.get_status()
    reader = max(status["workers"], key=lambda worker: worker["committed_unit_count"])
    workers[reader["name"]].kill()
    cluster.start_worker()
    wait_for_progress(0.8)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes half a minute")
@pytest.mark.parametrize("latency_seconds", [0, 1])
def test_faster_workers_replace_the_slow_reader_of_a_zstd_frame(storage, cluster, latency_seconds):
    text, rows = make_wide_text()
    storage.put_object(INPUT_PATH, compress_with_zstd(text * 250))
    submitter = cluster.start_submitter(*ARGUMENTS)
    cluster.wait_for_phase("running")
    copy_size = len(storage.objects[list_copies(storage)[0]][0])
    slow_link = SharedLink(4e6)

    def limit_slow_worker(request):
        if request.headers["x-amz-security-token"] == "slow":
            slow_link.limit_response(request)
        elif request.command == "GET":
            time.sleep(latency_seconds)
    storage.select_request_fault = limit_slow_worker
    storage.token_expiration_times["slow"] = storage.token_expiration_times["token"]
    cluster.start_command("worker", "--threads=2", environment={"AWS_SESSION_TOKEN": "slow"})
    wait_until(lambda: slow_link.byte_count)
    for _ in range(2):
        cluster.start_command("worker", "--threads=2")
    submitter.wait_for_success()
    counts = Counter(key for keys in rows for key in keys)
    assert read_key_counts(OUTPUT) == {key: 250 * count for key, count in counts.items()}
    assert slow_link.byte_count < 0.7 * copy_size
