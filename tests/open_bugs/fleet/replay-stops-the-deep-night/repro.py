"""After a power loss, all servers replay their WALs for 15 s. Checks that status names that as the
reason for the wait.

--control leaves the reads fast, so that the replay is short.
"""
import pathlib
import re
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

RECOVERY_PATTERN = r"(?i)replay|recover|loading|\bloads\b|restor|catch(es|ing)? up|write-ahead"


def main(directory):
    fleet = fleet_job.Fleet(directory, server_count=3)
    fleet.start_job(worker_count=12)
    time.sleep(8)
    crash_time = time.monotonic()
    fleet.crash_all_machines()
    for index in range(0 if "--control" in sys.argv else 3):
        fleet.limit_disks(read_mib_per_second=fleet.measure_disk_mib(index) / 15, indexes=[index])
    time.sleep(1)
    fleet.start_machines()
    fault_cluster.wait_until(
        lambda: len(fleet.list_commit_times(crash_time + 1, time.monotonic())) > 100, interval=1
    )
    fleet.print_timeline(crash_time - 2, time.monotonic())

    # A status during the replay has a shard without any synced replica.
    reasons = [
        status.get("wait_reason", "")
        for status_time, status in fleet.statuses
        if status_time > crash_time
        and status.get("servers")
        and sum(server.get("synced_replica_count", 0) for server in status["servers"])
        < status["shard_count"]
    ]
    naming_count = sum(bool(re.search(RECOVERY_PATTERN, reason)) for reason in reasons)
    has_bug = len(reasons) >= 12 and naming_count == 0
    print(
        "BUG:" if has_bug else "ok:",
        f"of {len(reasons)} statuses during the replay, {naming_count} named it and",
        f"{sum('has been on worker' in reason for reason in reasons)} a worker;",
        (
            f"{len(fleet.list_log_lines(RECOVERY_PATTERN, crash_time, role='server'))} lines of the"
            " servers' logs named it"
        ),
    )
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
