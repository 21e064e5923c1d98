"""Servers upload as many shards at once as their free memory allows."""

import json
import resource
import threading

import pytest

from harness import allocate_loopback_host, get_status, wait_until
from storage_server import StorageServer, make_environment
from test_resource_limits import MEBIBYTE, read_data_bytes

SHARD_COUNT = 16
# The model has about 300 MB.
JOB = ["--model", "integer", "--partitions", 2, "--clocks", 8, "--keys", 10**15,
       "--keys-per-unit", 400_000, "--shards", SHARD_COUNT, "--workers", 1, "--servers", 2]


def has_applied_all_updates(status):
    return status and status["phase"] == "sealed" and \
        all(server["staged_bytes"] == 0 < server["row_count"] for server in status["servers"])


@pytest.mark.parametrize("free_mebibytes, expected_writer", [
    (None, "-server"), (80, "-server"), (40, "-submitter")])
def test_export_stays_within_the_free_memory(start_spotps, tmp_path, free_mebibytes,
                                             expected_writer):
    with StorageServer() as storage:
        host = allocate_loopback_host()

        def start_role(*arguments):
            environment = make_environment(storage.url, XDG_STATE_HOME=str(tmp_path))
            return start_spotps(*arguments, "--coordinators", f"{host}:7001",
                                environment=environment)
        start_role("coordinator", "--listen", f"{host}:7001", "--data-directory", tmp_path / "etcd")
        servers = [start_role("server", "--listen", f"{host}:0", "--machine", name, "--threads", 1,
                              "--data-directory", tmp_path / name) for name in "ab"]
        submitter = start_role("submit", *JOB, "--output", "s3://bucket/out")
        wait_until(lambda: "partitions" in submitter.read_log(), "the job's start")
        submitter.kill()
        start_role("worker").wait_for_success()
        wait_until(lambda: has_applied_all_updates(get_status(f"{host}:7001")), "the final rows")

        if free_mebibytes is None:
            barrier = threading.Barrier(SHARD_COUNT)

            def wait_for_all_uploads(request):
                if request.command == "PUT" and request.path.endswith(".npy"):
                    barrier.wait(8)
            storage.select_request_fault = wait_for_all_uploads
        else:
            for server in servers:
                limit = read_data_bytes(server.pid) + free_mebibytes * MEBIBYTE
                resource.prlimit(server.pid, resource.RLIMIT_DATA, (limit, limit))
        submitter = start_role("submit", *JOB, "--output", "s3://bucket/out")
        wait_until(lambda: not all(process.is_running() for process in [submitter, *servers]))
        for server in servers:
            assert server.is_running(), server.read_log()
        submitter.wait_for_success()
        [table] = json.loads(storage.objects["/bucket/out/model/model.json"][0])["tables"]
        assert len(table["parts"]) == SHARD_COUNT
        expected_count = SHARD_COUNT if free_mebibytes is None else 1
        assert sum(expected_writer in part["file"] for part in table["parts"]) >= expected_count
