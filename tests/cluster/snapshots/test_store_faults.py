"""One failed request of the submitter, or its death there, never loses work or changes the model.

Each case samples the requests with a fixed seed. SPOTPS_ALL_STORE_FAULTS=1 tries all of them.
"""

import itertools
import os
import random
import threading

import pytest

from job_commands import make_rows, read_key_counts
from stalled_jobs import (OUTPUT, finish_job, get_job, list_manifests, read_report, stall_job,
                          start_cluster, start_fast_worker)

KEYS = [1, 2]
ROW_COUNT = 500
ARGUMENTS = ["--model", "integer", "--data", "s3://bucket/day/", "--unit-size", 10,
             "--compute-time-ms", 1000, "--output", OUTPUT]
FAULTS = ["deny", (404, None), (500, "InternalError"), "request_timeout", "kill"]
SUBMITTER_KEY = "submitter-key"
SAMPLE_COUNT = 5


def run_with_fault(storage, cluster, arguments, request_index, fault):
    """Returns the submitter after its exit, and its requests."""
    requests = []
    lock = threading.Lock()

    def select_fault(request):
        if SUBMITTER_KEY not in request.headers.get("Authorization", ""):
            return None
        with lock:
            requests.append(f"{request.command} {request.path}")
            if len(requests) - 1 != request_index:
                return None
            if fault != "kill":
                return fault
            submitter.process.kill()  # The store still applies the request.
            return None

    storage.select_request_fault = select_fault
    with lock:
        submitter = cluster.start_submitter(*arguments,
                                            environment={"AWS_ACCESS_KEY_ID": SUBMITTER_KEY})
    return submitter, requests


@pytest.mark.timeout(0 if os.environ.get("SPOTPS_ALL_STORE_FAULTS") else 600)
@pytest.mark.parametrize("command", ["submission", "resume", "restore", "replacement"])
def test_failed_request_loses_nothing(storage, start_spotps, tmp_path, command):
    for key in KEYS:
        storage.put_object(f"/bucket/day/{key}.libsvm", make_rows(key, ROW_COUNT))
    has_snapshot = command in ["restore", "replacement"]
    if has_snapshot:
        old_cluster = start_cluster(start_spotps, tmp_path / "old")
        submitter = stall_job(old_cluster, *ARGUMENTS, "--snapshot-interval-seconds", 0.2)
        for process in [submitter, old_cluster.coordinator, *old_cluster.servers]:
            process.kill()
    initial_objects = dict(storage.objects)
    cluster = start_cluster(start_spotps, tmp_path / "new")
    arguments = [*ARGUMENTS, *["--restore"] * (command == "replacement")]
    indexes = itertools.count()

    def check_run(request_index, fault):
        """Returns the number of requests."""
        storage.objects = dict(initial_objects)
        if command in ["resume", "replacement"]:
            cluster.abandon_job(*ARGUMENTS)
        job_id = get_job(cluster)[0]
        submitter, requests = run_with_fault(storage, cluster, arguments, request_index, fault)
        worker = start_fast_worker(cluster)
        exit_status = submitter.wait_for_exit()
        storage.select_request_fault = lambda request: None
        print(fault, requests[request_index:request_index + 1], exit_status)
        assert exit_status in ([0, -9] if fault == "kill" else [0, 1]), submitter.read_log()
        if exit_status != 0 or get_job(cluster)[1] != "exported":
            cluster.run_submitter(*arguments).wait_for_success()
        worker.kill()
        assert get_job(cluster)[1] == "exported"
        assert read_key_counts(OUTPUT) == dict.fromkeys(KEYS, ROW_COUNT)
        assert (read_report(storage)["restored_unit_count"] > 0) == has_snapshot
        assert (get_job(cluster)[0] == job_id) == (command == "resume")
        if has_snapshot:  # The cluster forgets which job its last one has continued.
            finish_job(cluster, "--model", "integer", "--clocks", 1, "--output",
                       tmp_path / f"other-{next(indexes)}").wait_for_success()
        return len(requests)

    request_count = check_run(request_index=-1, fault=None)
    cases = list(itertools.product(range(request_count), FAULTS))
    if not os.environ.get("SPOTPS_ALL_STORE_FAULTS"):
        request_indexes = random.Random(command).sample(range(request_count), SAMPLE_COUNT)
        cases = zip(request_indexes, FAULTS)
    for request_index, fault in cases:
        check_run(request_index, fault)


def test_failed_snapshot_that_cannot_be_deleted_blocks_no_other(storage, start_spotps, tmp_path):
    for key in KEYS:
        storage.put_object(f"/bucket/day/{key}.libsvm", make_rows(key, ROW_COUNT))
    failed_paths = []

    def select_fault(request):
        if request.path.endswith("/job.pb") and not failed_paths:
            failed_paths.append(request.path)
            return "deny"
        return "deny" if request.command == "DELETE" else None

    storage.select_request_fault = select_fault
    stall_job(start_cluster(start_spotps, tmp_path), *ARGUMENTS, "--snapshot-interval-seconds", 0.2)
    assert failed_paths and list_manifests(storage)
