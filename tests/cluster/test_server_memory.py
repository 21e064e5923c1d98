"""A server recovers and catches up within the memory in which it has run."""

import resource

import pytest

from harness import wait_until
from server_group import MEBIBYTE, ServerGroup, read_data_bytes

RESERVE_BYTES = 96 * MEBIBYTE


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def test_server_whose_rows_fill_its_memory_replays_a_larger_wal(group):
    group.start_servers("ab", options=["--checkpoint-interval-ms", 3_600_000])
    group.wait_for_status(lambda status: len(status["servers"]) == 2)
    idle_bytes = read_data_bytes(group.servers["a"].pid)
    group.start_integer_job(clock_count=40, key_count=1 << 21, keys_per_unit=200_000,
                            compute_time_ms=50)
    wait_until(lambda: sum(path.stat().st_size for path in group.list_files("a", "*.wal"))
               > 200 * MEBIBYTE, "a large WAL")
    group.set_worker_speed(0)
    status = group.wait_for_status()
    assert status["phase"] == "running"
    group.kill_servers("ab")
    group.wait_for_server("a", state="lost")

    row_bytes = max(server["table_bytes"] for server in status["servers"])
    group.start_servers("ab", limits=[f"--data={idle_bytes + row_bytes + RESERVE_BYTES}:"])
    group.wait_for_redundancy()
    for server in group.servers.values():
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
    group.check_job_finishes()
