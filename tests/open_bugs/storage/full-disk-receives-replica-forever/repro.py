"""A server whose disk is too small for a replica is given one again and again.

By default the replicas are large, and each attempt stops the job. With --small-replicas the job
keeps its rate, but shards are copied back and forth.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, summarize_status, wait_until  # noqa: E402

# The free space is a multiple of one replica's size.
KEY_COUNT, SHARD_COUNT, FREE_REPLICA_COUNT = (
    (1_000_000, 24, 3) if "--small-replicas" in sys.argv else (4_600_000, 2, 1.9)
)
REPLICA_BYTES = KEY_COUNT * 136 // SHARD_COUNT
MIN_RATE_FRACTION = 0.5
MAX_COPY_COUNT = 4


def measure_job(cluster, seconds):
    """Returns the units per second and the number of copied shards in the next seconds."""

    def count_copies():
        return sum(int(server["copied_shard_count"]) for server in cluster.get_status()["servers"])

    copy_count, unit_count = count_copies(), len(ledger_job.list_events(cluster))
    time.sleep(seconds)
    return (
        len(ledger_job.list_events(cluster)) - unit_count
    ) / seconds, count_copies() - copy_count


def test_server_with_little_space(cluster, is_control):
    workload = ledger_job.make_workload(
        key_range=KEY_COUNT, key_count=200, load_clocks=25, clocks=15000, unit_seconds=0.06
    )
    cluster.start_coordinators()
    for label in "abc":
        cluster.start_server(label)
    cluster.start_submitter(ledger_job.make_submit_options(workload, 3) + ["--shards", SHARD_COUNT])
    ledger_job.start_workers(cluster, workload, 3)
    require(wait_until(lambda: cluster.get_unit_count() > 150, 90), "the job did not start")
    normal_rate, _ = measure_job(cluster, 6)

    # A fourth server joins. Another file takes most of its disk, except in the control.
    disk = cluster.add_disk("d", 1500)
    if not is_control:
        with open(os.path.join(disk.path, "other-file"), "wb") as file:
            os.posix_fallocate(
                file.fileno(), 0, disk.get_free_bytes() - int(FREE_REPLICA_COUNT * REPLICA_BYTES)
            )
    cluster.start_server("d")
    time.sleep(20)
    rate, copy_count = measure_job(cluster, 30)
    print(summarize_status(cluster.get_status()))
    return (
        rate < MIN_RATE_FRACTION * normal_rate or copy_count > MAX_COPY_COUNT,
        (
            f"from 20 to 50 s after the join: {rate:.1f} units/s against {normal_rate:.1f} before"
            f" it, and {copy_count} copied shards"
        ),
    )


run_scenario(test_server_with_little_space)
