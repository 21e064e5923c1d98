"""All machines lose power, and one server returns on an empty disk. The others replay their WALs
for 6 to 10 s.

--keep-disks leaves out the empty disk. --control also leaves the reads fast, so that the
replay is short.
"""
import pathlib
import shutil
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

SERVER_COUNT = 9
EMPTY_SERVER_INDEX = 4
REPLAY_SECONDS = (8, 6.5, 10, 9.5, 8, 7, 6, 7.5, 9)


def main(directory):
    fleet = fleet_job.Fleet(directory, SERVER_COUNT)
    fleet.start_job(worker_count=36)
    time.sleep(12)
    crash_time = time.monotonic()
    early_eviction_count = len(fleet.list_evictions())
    fleet.crash_all_machines()
    if "--control" not in sys.argv:
        for index, seconds in enumerate(REPLAY_SECONDS):
            fleet.limit_disks(
                read_mib_per_second=fleet.measure_disk_mib(index) / seconds, indexes=[index]
            )
    if not {"--keep-disks", "--control"} & set(sys.argv):
        shutil.rmtree(fleet.get_disk("server", EMPTY_SERVER_INDEX))
    time.sleep(2)
    fleet.start_machines()
    fault_cluster.wait_until(
        lambda: len(fleet.list_commit_times(crash_time + 2, time.monotonic())) > 300, interval=1
    )
    fleet.print_timeline(crash_time - 4, time.monotonic())
    if early_eviction_count:
        raise RuntimeError(
            f"expected no eviction before the power loss; got {early_eviction_count}"
        )

    evictions = fleet.list_evictions(crash_time)
    copy_count = sum("cannot copy" in reason for _, _, reason in evictions)
    print(
        "BUG:" if evictions else "ok:",
        f"servers {[eviction[1] for eviction in evictions]} were evicted during the recovery,",
        f"{copy_count} of them for being unable to copy; none in the 12 s before",
    )
    return int(bool(evictions))


fault_cluster.run_in_namespaces(main)
