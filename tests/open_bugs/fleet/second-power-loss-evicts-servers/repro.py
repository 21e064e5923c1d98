"""All machines lose power twice, with 8 s of training between. No disk is slow or lost.

The first power loss is the control of the second. --control leaves the second out.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

SERVER_COUNT = 9


def run_power_loss(fleet):
    """Returns the servers that status has shown as evicted, and the most replicas on one server."""
    crash_time = time.monotonic()
    fleet.crash_all_machines()
    time.sleep(1)
    fleet.start_machines()
    fault_cluster.wait_until(
        lambda: len(fleet.list_commit_times(crash_time + 1, time.monotonic())) > 100, interval=0.5
    )
    time.sleep(8)
    servers = [
        server
        for status_time, status in fleet.statuses
        if status_time > crash_time
        for server in status.get("servers", [])
    ]
    return sorted({server["name"] for server in servers if server["state"] == "evicted"}), max(
        server.get("replica_count", 0) for server in servers
    )


def main(directory):
    fleet = fleet_job.Fleet(directory, SERVER_COUNT)
    fleet.start_job(worker_count=18)
    time.sleep(4)
    start_time = time.monotonic()
    results = [run_power_loss(fleet) for _ in range(1 if "--control" in sys.argv else 2)]
    fleet.print_timeline(start_time - 2, time.monotonic())
    has_bug = any(names for names, _ in results)
    print(
        "BUG:" if has_bug else "ok:",
        "; ".join(
            f"power loss {index + 1}: {len(names)} of {SERVER_COUNT} servers evicted, up to"
            f" {replica_count} replicas on one"
            for index, (names, replica_count) in enumerate(results)
        ),
    )
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
