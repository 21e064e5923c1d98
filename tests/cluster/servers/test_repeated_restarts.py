"""A job advances although all servers are killed more often than they can replay their WAL."""

import re
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until
from server_group import MEBIBYTE, ServerGroup

MIN_WAL_BYTES = 120 * MEBIBYTE
# Five or six suffice. Without checkpoints during a replay, no count does.
RESTART_COUNT = 10
# Units that were staged before the first kill commit without any server.
MAX_STAGED_UNIT_COUNT = 16


def wait_for_read_bytes(pids: list[int], byte_count: int) -> bool:
    """Returns whether a process reads byte_count bytes within 10 s. wait_until polls too rarely."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if any(int(re.search(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1]) >= byte_count
               for pid in pids):
            return True
        time.sleep(0.001)
    return False


@pytest.mark.parametrize("read_fraction", [1 / 2, pytest.param(1 / 32, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/interrupted-replay-starts-again.md"))])
def test_interrupted_replays_of_the_wal_accumulate(start_process, tmp_path, read_fraction):
    def count_wal_bytes():
        return sum(path.stat().st_size for path in group.list_files("a", "*.wal"))

    group = ServerGroup(start_process, tmp_path)
    group.start_servers("ab")
    group.start_integer_job(clock_count=1000, key_count=1 << 18, keys_per_unit=200_000,
                            compute_time_ms=10)
    wait_until(lambda: count_wal_bytes() > MIN_WAL_BYTES, "a large WAL")
    group.kill_servers("ab")
    unit_count = group.wait_for_server("a", state="lost")["committed_unit_count"]
    wal_bytes = count_wal_bytes()

    # The kills depend on the bytes read, so that the machine's speed does not matter.
    for _ in range(RESTART_COUNT):
        group.start_servers("ab")
        if not wait_for_read_bytes([server.pid for server in group.servers.values()],
                                   int(wal_bytes * read_fraction)):
            break
        for server in group.servers.values():
            server.send_signal(signal.SIGKILL)  # kill_servers would delay it.
        group.kill_servers("ab")
    assert group.wait_for_status()["committed_unit_count"] > unit_count + MAX_STAGED_UNIT_COUNT, \
        f"no commit; the WAL had {wal_bytes} bytes and has {count_wal_bytes()}"
