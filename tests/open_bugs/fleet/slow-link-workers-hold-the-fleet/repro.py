"""Three of nine worker machines have links of a third of their traffic for 25 s. Then they are cut
off, for comparison.

--control leaves the links fast.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

MEGABITS_PER_SECOND = 5
SLOW_SECONDS = 25
SETTLING_SECONDS = 5


def main(directory):
    fleet = fleet_job.Fleet(directory, server_count=3)
    fleet.start_job(worker_count=36)
    time.sleep(8)
    addresses = [fleet_job.get_worker_address(zone, 0) for zone in range(3)]
    start_time = time.monotonic()
    for address in [] if "--control" in sys.argv else addresses:
        fleet.limit_link(address, MEGABITS_PER_SECOND)
    fleet_job.sleep_until(cut_time := start_time + SLOW_SECONDS)
    fleet.cut_network(addresses)
    fleet_job.sleep_until((end_time := cut_time + 12) + 0.5)
    fleet.print_timeline(start_time - 4, end_time)

    rate, cut_rate = fleet.measure_rate(
        start_time + SETTLING_SECONDS, cut_time
    ), fleet.measure_rate(end_time - 8, end_time)
    states = {
        worker["state"]
        for status_time, status in fleet.statuses
        if start_time < status_time < cut_time
        for worker in status.get("workers", [])
    }
    has_bug = rate < 0.7 * cut_rate
    print(
        "BUG:" if has_bug else "ok:",
        (
            f"{rate:.0f} units/s with 12 of 36 workers behind slow links, {cut_rate:.0f} without"
            " them and"
        ),
        (
            f"{fleet.measure_rate(start_time - 6, start_time):.0f} before; workers were"
            f" {sorted(states)};"
        ),
        f"the slowest unit took {fleet.measure_slowest_unit(start_time, cut_time):.1f} s",
    )
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
