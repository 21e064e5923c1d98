"""The job pauses with "the model does not fit" while a live, empty server is on probation."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, summarize_status, wait_until  # noqa: E402

MEMORY_LIMIT = ["prlimit", "--data=520000000"]


def get_server(cluster, name):
    return next(
        (server for server in cluster.get_status().get("servers", []) if server["name"] == name), {}
    )


def is_out_of_memory(cluster):
    return any(server["exhausted_resource"] for server in cluster.get_status().get("servers", []))


def test_return_in_shortage(cluster, is_control):
    # The model grows in every clock. In the end it fits three servers, but not two.
    workload = ledger_job.make_workload(
        key_range=1_750_000, load_clocks=250, clocks=250, unit_seconds=0.05
    )
    cluster.start_coordinators()
    for label in "abc":
        cluster.start_server(label, prefix=MEMORY_LIMIT)
    submitter = cluster.start_submitter(ledger_job.make_submit_options(workload, 3))
    ledger_job.start_workers(cluster, workload, 3)
    require(wait_until(lambda: cluster.get_unit_count() > 20, 60), "the job did not start")

    if not is_control:
        cluster.kill_process("a")
        cluster.start_server("a")
        time.sleep(1)
        require(
            wait_until(lambda: get_server(cluster, "a").get("synced_replica_count"), 30),
            "server a got no replica back",
        )
    cluster.kill_process("a")
    require(wait_until(lambda: is_out_of_memory(cluster), 90), "two servers had room for the model")
    time.sleep(3)
    print("before the return:", summarize_status(cluster.get_status()))
    require(cluster.get_status()["phase"] == "running", "the job did not wait for server a")

    cluster.start_server("a")
    start_time = time.monotonic()
    require(wait_until(lambda: submitter.poll() is not None, 150), "the job did not end")
    if submitter.returncode == 0:
        errors = ledger_job.check_model(cluster, workload)
        return bool(errors), f"the job finished; errors: {errors}"
    seconds = time.monotonic() - start_time
    status, server = cluster.get_status(), get_server(cluster, "a")
    require(submitter.returncode == 4, cluster.read_log("submitter")[-500:])

    # Nothing is added, and the same servers finish the job.
    time.sleep(10)
    submitter = cluster.start_submitter(ledger_job.make_submit_options(workload, 3))
    time.sleep(2)
    ledger_job.start_workers(cluster, workload, 3)
    wait_until(lambda: submitter.poll() is not None, 90)
    require(submitter.returncode == 0, "the model does not fit three servers either")
    return (
        True,
        (
            f"submit exited with 4 {seconds:.0f} s after the return of a ({server['state']}, "
            f"{int(server['free_memory_bytes']) >> 20} MiB free); a resume on the same servers "
            f"finished. Reason: {status['failure_reason']}"
        ),
    )


run_scenario(test_return_in_shortage)
