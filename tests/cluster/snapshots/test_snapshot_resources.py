"""A snapshot's upload holds neither a server's event loop, nor its job, nor its last memory."""

import resource
import sys

import pytest

from harness import SPOTPS_BINARY, wait_until
from server_group import MEBIBYTE, ServerGroup, read_data_bytes

WORKER_SOURCE = """
import time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        key_count = 1_000_000 if unit.clock == 0 else 1
        unit.update("t0", numpy.arange(key_count), numpy.ones(key_count, numpy.int64))
        unit.push()
        time.sleep(0.1)
"""


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def start_job_with_snapshots(group):
    """A shard has several chunks, so the first write of its part is not the last."""
    group.job_arguments = [
        "--model=custom", "--partitions=1", "--clocks=100000", "--shards=2", "--servers=2",
        "--snapshot-interval-seconds=1", "--output", group.directory / "first",
        "--table=t0:int64:1:add"]
    group.start_submitter()
    group.start_process([sys.executable, "-c", WORKER_SOURCE],
                        {"SPOTPS_COORDINATORS": group.address})


def test_hung_upload_holds_neither_the_files_of_its_job_nor_the_next_job(group):
    for name in ["hang-part-write", "hang-part-unlink"]:
        (group.directory / name).touch()
    group.start_servers("ab", environment={
        "LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
        "DISK_FAULT_DIRECTORY": str(group.directory)})
    start_job_with_snapshots(group)
    wait_until((group.directory / "hang-part-write.blocked").exists, "a blocked write")
    assert group.run_command("cancel").returncode == 0
    wait_until(lambda: not list(group.directory.glob("[ab]/job-*")), "the deletion of the files",
               timeout_seconds=30)

    (group.directory / "hang-part-write").unlink()
    wait_until((group.directory / "hang-part-unlink.blocked").exists, "a blocked deletion",
               timeout_seconds=30)
    group.submitter.wait_for_exit()
    group.start_integer_job()
    group.wait_for_commits(8)
    (group.directory / "hang-part-unlink").unlink()
    group.check_job_finishes()


def test_server_leaves_its_reserve_and_the_submitter_writes_the_snapshot(group):
    group.start_servers("ab")
    for server in group.servers.values():
        wait_until(lambda: "listens on" in server.read_log(), "the server's start")
        # The reserve has 96 MiB, and an upload may take 44.
        limit = read_data_bytes(server.pid) + 180 * MEBIBYTE
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (limit, limit))
    start_job_with_snapshots(group)
    wait_until(lambda: list(group.directory.glob("first/snapshots/*/*.json")), "a snapshot")
    assert "shards pass through this machine" in group.submitter.read_log()
