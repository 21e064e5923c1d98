"""A server recovers within the memory in which it has run, and serves many tables and shards."""

import resource
import sys

import numpy
import pytest

from check_integer_sums import mix64
from harness import read_export, wait_until
from server_group import MEBIBYTE, ServerGroup, read_data_bytes

RESERVE_BYTES = 96 * MEBIBYTE
# Adds 1 to {key_count} rows of the last table, and checks them in a pull of all tables.
WORKER_SOURCE = """
import numpy, spotps
keys = numpy.arange({key_count}, dtype=numpy.uint64)
names = [f"t{{index}}" for index in range({table_count})]
with spotps.Worker() as worker:
    for unit in worker.units():
        rows = unit.pull_tables(dict.fromkeys(names, keys))
        assert (rows[names[-1]] == unit.clock).all() and not rows[names[0]].any()
        unit.update(names[-1], keys, numpy.ones(len(keys), numpy.int64))
        unit.push()
"""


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


def check_job_with_many_tables(group, table_count, shard_count, key_count):
    group.start_custom_job(table_count, shard_count, clock_count=2, worker_source=WORKER_SOURCE
                           .format(table_count=table_count, key_count=key_count))
    group.wait_for_status(lambda _: not group.worker.is_running(), "the worker's exit")
    group.worker.wait_for_success()
    group.wait_for_status(lambda status: status["phase"] == "exported", "the export")
    group.submitter.wait_for_success()
    assert read_export(group.output_directory / "model") == {
        f"t{table_count - 1}": dict.fromkeys(range(key_count), (2,))}


def test_pull_may_have_more_pairs_of_a_table_and_a_shard_than_one_payload(group):
    group.start_servers("ab")
    check_job_with_many_tables(group, table_count=200, shard_count=64, key_count=1000)


def test_empty_tables_take_no_memory(group):
    group.start_servers("ab", limits=[f"--data={512 * MEBIBYTE}"])
    check_job_with_many_tables(group, table_count=2048, shard_count=256, key_count=1)


# Writes a row of 64 KiB for each key in its arguments, and then keeps committing.
SKEWED_WORKER_SOURCE = """
import sys, time, numpy, spotps
keys = numpy.array(sys.argv[1:], numpy.uint64)
with spotps.Worker() as worker:
    for unit in worker.units():
        rows = keys[unit.clock * 50:(unit.clock + 1) * 50]
        if len(rows):
            unit.update("rows", rows, numpy.ones((len(rows), 8192), numpy.int64))
        time.sleep(0.03)
        unit.push()
"""


def test_lost_replica_is_placed_by_its_own_size(group):
    """Each server has room for fewer than two replicas of the large shard. The other is empty."""
    keys = numpy.arange(10_000, dtype=numpy.uint64)
    first_shard_keys = keys[mix64(keys) < numpy.uint64(2**63)][:1600]
    group.start_servers("a")
    group.wait_for_server("a", state="live")
    idle_bytes = read_data_bytes(group.servers["a"].pid)
    group.start_servers("abcd", limits=[f"--data={idle_bytes + RESERVE_BYTES + 185 * MEBIBYTE}"])
    group.start_command("submit", "--model=custom", "--partitions=1", "--clocks=100000",
                        "--table=rows:int64:8192:add", "--shards=2", "--servers=4", "--output",
                        group.output_directory)
    group.start_process([sys.executable, "-c", SKEWED_WORKER_SOURCE, *map(str, first_shard_keys)],
                        {"SPOTPS_COORDINATORS": group.address})
    status = group.wait_for_commits(60)
    group.kill_servers([min(status["servers"], key=lambda server: server["table_bytes"])["name"]])
    group.wait_for_commits(10)
    group.wait_for_redundancy()
