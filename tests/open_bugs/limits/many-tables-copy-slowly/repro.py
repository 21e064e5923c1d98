"""With 4,096 tables, the re-replication of a model of 6 MiB takes minutes."""
import os
import sys
import time

DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(DIRECTORY, "..", "lib"))
from cluster import require, run_scenario, wait_until  # noqa: E402

ROW_COUNT = 409_600
TIMEOUT_SECONDS = 40


def scenario(cluster, is_control):
    table_count = 64 if is_control else 4096
    cluster.start_coordinators()
    for index in range(3):
        cluster.start_server(index)
    cluster.start_submitter(
        [
            "--model",
            "custom",
            "--servers",
            3,
            "--partitions",
            4,
            "--clocks",
            1000,
            *(f"--table=t{index}:int64:1:add" for index in range(table_count)),
        ]
    )
    cluster.start_process(
        "worker",
        [
            sys.executable,
            os.path.join(DIRECTORY, "..", "lib", "table_worker.py"),
            table_count,
            ROW_COUNT // table_count,
            0.5,
        ],
    )
    require(
        wait_until(lambda: cluster.get_status().get("committed_unit_count", 0) > 1, 60),
        "no unit has committed",
    )
    cluster.kill_process("worker")  # The servers then have no other work.
    cluster.kill_process("server1")
    start_time, start_cpu_seconds = time.monotonic(), cluster.get_usage("server0")[3]

    def get_shard_count():
        return cluster.get_status().get("under_replicated_shard_count")

    require(wait_until(get_shard_count, 10, 0.02) or is_control, "the loss was not detected")
    wait_until(lambda: get_shard_count() == 0, TIMEOUT_SECONDS)
    shard_count = get_shard_count()
    return (
        shard_count != 0,
        (
            f"{shard_count} shards of {ROW_COUNT} rows in {table_count} tables are under-replicated"
            f" after {time.monotonic() - start_time:.1f} s and"
            f" {cluster.get_usage('server0')[3] - start_cpu_seconds:.1f} CPU s of one server"
        ),
    )


run_scenario(scenario, tmpfs_size="3g", timeout_seconds=170)
