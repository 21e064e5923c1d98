"""The status and the log name a replay of the WAL, and what a replaying server is short of."""

import re

import pytest

from harness import SPOTPS_BINARY, wait_until
from server_group import MEBIBYTE, ServerGroup


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def make_environment(group, **variables):
    return {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
            "DISK_FAULT_DIRECTORY": str(group.directory), **variables}


def test_status_and_log_show_the_replay_of_all_servers(group):
    group.start_servers("ab", environment=make_environment(group))
    group.start_integer_job()
    group.kill_servers("ab")
    (group.directory / "hang-replay").touch()
    group.start_servers("ab")
    pattern = (r"waiting for 12 of 12 shards, which 2 restarted servers are recovering; "
               r"server [ab] has 0 of \d+ write-ahead log segments replayed")
    group.wait_for_status(lambda status: re.fullmatch(pattern, status["wait_reason"]), pattern)
    assert "recovering: 0 of" in group.servers["a"].read_log()
    (group.directory / "hang-replay").unlink()
    wait_until(lambda: "recovered in" in group.servers["a"].read_log(), "the end of the replay")
    group.check_job_finishes()


def test_full_staging_memory_on_a_small_disk_is_no_shortage_of_disk_space(group):
    group.start_servers("a", options=["--staging-budget", "64KiB"], environment=make_environment(
        group, JOB_DISK_BYTES=str(512 * MEBIBYTE), JOB_DISK_IS_DEVICE="1"))
    group.start_servers("b")
    group.start_integer_job(keys_per_unit=1000, compute_time_ms=50)
    (group.directory / "hang-replay").touch()
    group.start_servers("a")
    status = group.wait_for_status(
        lambda status: re.search("staging memory|disk space", status["wait_reason"]), "an overload")
    assert "overloaded server a" in status["wait_reason"]
    (group.directory / "hang-replay").unlink()
    group.check_job_finishes()
