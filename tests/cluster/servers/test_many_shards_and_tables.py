"""A server's work for one replica or chunk does not grow with the shards or the tables.

The limits are on CPU time, which the machine's load hardly changes, and are five times the need.
"""

import os
from pathlib import Path

import pytest

from server_group import ServerGroup

MAX_COUNT = 4096
WORKER_SOURCE = """
import time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        for index in range({table_count} if unit.clock == 0 else 1):
            unit.update(f"t{{index}}", numpy.arange({key_count}),
                        numpy.ones({key_count}, numpy.int64))
        unit.push()
        time.sleep(1000)
"""


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def read_user_seconds(server):
    fields = Path(f"/proc/{server.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def test_copies_take_time_linear_in_the_tables(group):
    group.start_servers("ab")
    group.start_custom_job(MAX_COUNT, shard_count=8, clock_count=1000, worker_source=(
        WORKER_SOURCE.format(table_count=MAX_COUNT, key_count=50)))
    group.wait_for_status(lambda status: status["committed_unit_count"] > 0, "a commit")
    start_seconds = read_user_seconds(group.servers["a"])
    group.start_servers("b", data_directory=group.directory / "empty")
    group.wait_for_server("b", copied_shard_count=8)
    assert read_user_seconds(group.servers["a"]) - start_seconds < 7


def test_recovery_takes_time_linear_in_the_shards(group):
    group.start_servers("ab")
    group.start_custom_job(1, shard_count=MAX_COUNT, clock_count=1000, worker_source=(
        WORKER_SOURCE.format(table_count=1, key_count=20_000)))
    group.wait_for_status(lambda status: status["committed_unit_count"] > 0, "a commit")
    group.start_servers("b", data_directory=group.directory / "empty")
    group.wait_for_server("b", copied_shard_count=MAX_COUNT, synced_replica_count=MAX_COUNT)
    assert read_user_seconds(group.servers["b"]) < 12
