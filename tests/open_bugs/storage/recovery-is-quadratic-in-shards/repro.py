"""With many shards, servers that restart on their own disks take tens of seconds to commit
again."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, summarize_status, wait_until  # noqa: E402

TIMEOUT_SECONDS = 15


def test_restart_of_all_servers(cluster, is_control):
    workload = ledger_job.make_workload(key_range=500_000, clocks=15000, unit_seconds=0.06)
    cluster.start_coordinators()
    for label in "abcd":
        cluster.start_server(label)
    cluster.start_submitter(
        ledger_job.make_submit_options(workload, 4) + ["--shards", 4096] * (not is_control)
    )
    ledger_job.start_workers(cluster, workload, 3)
    require(wait_until(lambda: cluster.get_unit_count() > 60, 90), "the job did not start")

    for label in "abcd":  # The machines shut down within two seconds. No disk is lost.
        cluster.kill_process(label)
        time.sleep(0.5)
    unit_count = cluster.get_unit_count()
    start_time = time.monotonic()
    for label in "abcd":
        cluster.start_server(label)
    if wait_until(lambda: cluster.get_unit_count() > unit_count + 20, TIMEOUT_SECONDS, 1):
        return False, f"commits resumed after {time.monotonic() - start_time:.0f} s"
    status = cluster.get_status()
    print(summarize_status(status))
    return (
        True,
        (
            f"no commit within {TIMEOUT_SECONDS} s of the restart of a 65 MiB model; "
            f"{status['under_replicated_shard_count']} of {status['shard_count']} shards are "
            "still under-replicated"
        ),
    )


run_scenario(test_restart_of_all_servers)
