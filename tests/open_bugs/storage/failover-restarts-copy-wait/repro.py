"""A coordinator failover starts the wait for a dead server again, beyond its limit of 60 s."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, wait_until  # noqa: E402

MAX_WAIT_SECONDS = 60 + 5
FAILOVER_SECONDS = 40  # The wait for a restart is 48 s at this size.


def test_failover_during_wait(cluster, is_control):
    workload = ledger_job.make_workload(
        key_range=4_500_000, key_count=200, load_clocks=25, clocks=15000, unit_seconds=0.1
    )
    cluster.start_coordinators()
    for label in "abc":
        cluster.start_server(label)
    cluster.start_submitter(ledger_job.make_submit_options(workload, 3))
    ledger_job.start_workers(cluster, workload, 2)
    require(wait_until(lambda: cluster.get_unit_count() > 130, 90), "the job did not start")

    cluster.kill_process("a")
    death_time = time.monotonic()
    time.sleep(FAILOVER_SECONDS)
    if not is_control:
        index = int(cluster.get_status()["active_coordinator"][-1])
        cluster.kill_process(f"coordinator{index}")
        time.sleep(2)
        cluster.start_coordinator(index)
    require(
        wait_until(lambda: cluster.get_status().get("log_only_shard_count") == 0, 150, 0.5),
        "the wait did not end",
    )
    seconds = time.monotonic() - death_time
    return (
        seconds > MAX_WAIT_SECONDS,
        f"re-replication started {seconds:.0f} s after the server died",
    )


run_scenario(test_failover_during_wait)
