"""The machines of one of three zones have links of a fifth of their traffic for 30 s. Then that
zone is cut off, for comparison.

--control leaves the links fast. --servers-only leaves the links of the zone's workers fast.
--includes-leader selects the active coordinator's zone.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

MEGABITS_PER_SECOND = 6
SLOW_SECONDS = 30
SETTLING_SECONDS = 5


def main(directory):
    fleet = fleet_job.Fleet(directory)
    fleet.start_job(worker_count=36, options={"--keys": 6000000})
    time.sleep(10)
    zone = (fleet.get_leader_index() + ("--includes-leader" not in sys.argv)) % 3
    addresses, server_addresses = fleet.list_zone_addresses(zone), fleet.list_zone_addresses(
        zone, includes_workers=False
    )
    start_time = time.monotonic()
    for address in addresses:
        if "--control" not in sys.argv and (
            address in server_addresses or "--servers-only" not in sys.argv
        ):
            fleet.limit_link(address, MEGABITS_PER_SECOND)
    fleet_job.sleep_until(cut_time := start_time + SLOW_SECONDS)
    fleet.cut_network(addresses)
    fleet_job.sleep_until((end_time := cut_time + 14) + 0.5)
    fleet.print_timeline(start_time - 4, end_time)

    rate, cut_rate = fleet.measure_rate(
        start_time + SETTLING_SECONDS, cut_time
    ), fleet.measure_rate(end_time - 8, end_time)
    has_bug = rate < 0.7 * cut_rate
    print(
        "BUG:" if has_bug else "ok:",
        f"{rate:.0f} units/s with the slow zone, {cut_rate:.0f} without it and",
        (
            f"{fleet.measure_rate(start_time - 6, start_time):.0f} before;"
            f" {len(fleet.list_evictions(start_time, cut_time))} evictions of its"
        ),
        (
            f"{len(server_addresses)} servers; the slowest unit took"
            f" {fleet.measure_slowest_unit(start_time, cut_time):.1f} s"
        ),
    )
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
