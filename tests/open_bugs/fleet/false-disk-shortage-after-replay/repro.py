"""After a power loss, server-0 replays for 14 s, and its staged updates exceed --staging-budget.
Its disk is under a fifth full.

--control gives the servers larger disks, with which status names the staging memory.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402


def main(directory):
    fleet = fleet_job.Fleet(
        directory,
        server_count=3,
        disk_size="200g" if "--control" in sys.argv else "3g",
        server_options=["--staging-budget", "16MiB"],
    )
    fleet.start_job(worker_count=18)
    time.sleep(10)
    crash_time = time.monotonic()
    fleet.crash_all_machines()
    fleet.limit_disks(read_mib_per_second=fleet.measure_disk_mib(0) / 14, indexes=[0])
    time.sleep(1)
    fleet.start_machines()
    time.sleep(8)
    fleet.wait_for_status(
        lambda status: status.get("servers") and not status.get("under_replicated_shard_count")
    )
    time.sleep(3)
    fleet.print_timeline(crash_time - 2, time.monotonic())

    wrong_statuses = [
        status for _, status in fleet.statuses if "disk space" in status.get("wait_reason", "")
    ]
    if not wrong_statuses:
        print("ok: status reported no shortage of disk space")
        return 0
    server = next(server for server in wrong_statuses[0]["servers"] if server["name"] == "server-0")
    print(
        (
            f"BUG: {len(wrong_statuses)} statuses said \"{wrong_statuses[0]['wait_reason']}\"; it"
            f" had {fleet.measure_disk_mib(0):.0f} MiB of files,"
        ),
        f"and a third of {int(server['free_disk_bytes']) >> 20} MiB free",
    )
    return 1


fault_cluster.run_in_namespaces(main)
