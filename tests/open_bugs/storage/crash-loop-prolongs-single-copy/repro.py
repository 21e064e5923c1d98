"""A server that fails again and again is still awaited, so its shards keep one full copy."""
import glob
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, wait_until  # noqa: E402

MAX_DELAY_SECONDS = 10  # From the second failure. The wait for a restart is 32 s at this size.


def test_second_failure(cluster, is_control):
    workload = ledger_job.make_workload(
        key_range=3_000_000, key_count=500, load_clocks=25, clocks=15000, unit_seconds=0.05
    )
    cluster.start_coordinators()
    for label in "abc":
        cluster.start_server(label, options=["--checkpoint-interval-ms", "3000"])
    cluster.start_submitter(ledger_job.make_submit_options(workload, 3))
    ledger_job.start_workers(cluster, workload, 2)
    require(wait_until(lambda: cluster.get_unit_count() > 250, 90), "the job did not start")

    cluster.kill_process("a")
    require(
        wait_until(lambda: cluster.get_status().get("log_only_shard_count"), 10),
        "no replica is log-only",
    )
    if not is_control:  # One flipped bit makes every start of the server fail.
        path = glob.glob(cluster.get_data_directory("a") + "/job-*/*.checkpoint")[0]
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 40)[0] ^ 1]), 40)
    exit_times = []
    cluster.start_server("a")

    def has_wait_ended():
        if not cluster.is_running("a"):
            exit_times.append(time.monotonic())
            cluster.start_server("a")
        return cluster.get_status().get("log_only_shard_count") == 0

    require(wait_until(has_wait_ended, 120), "the wait did not end")
    require(is_control or exit_times, "the server did not notice the corruption")
    seconds = time.monotonic() - exit_times[0] if exit_times else 0
    return (
        seconds > MAX_DELAY_SECONDS,
        (
            f"the wait ended {seconds:.0f} s after the server's second failure, and after "
            f"{len(exit_times) + 1} failures in all"
        ),
    )


run_scenario(test_second_failure)
