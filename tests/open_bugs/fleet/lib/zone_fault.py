"""Compares the rate under a partial fault of a zone with the rate when a zone is cut off
completely."""
import sys
import time

import fleet_job

FAULT_SECONDS = 20
SETTLING_SECONDS = 5


def compare_with_lost_zone(directory, server_count, zone_count, warm_up_seconds, cut_links):
    """cut_links(fleet) returns the ID of its cut and the zone to cut off afterwards. --control ends
    that cut at once."""
    fleet = fleet_job.Fleet(directory, server_count, zone_count)
    fleet.start_job(
        worker_count=12,
        options={"--keys-per-unit": 1000, "--keys": 100000, "--partitions": 24},
        workers_per_machine=2,
    )
    time.sleep(warm_up_seconds)
    start_time = time.monotonic()
    cut_id, zone = cut_links(fleet)
    if "--control" in sys.argv:
        fleet.heal_network(cut_id)
    fleet_job.sleep_until(cut_time := start_time + FAULT_SECONDS)
    fleet.cut_network(fleet.list_zone_addresses(zone))
    fleet.heal_network(cut_id)
    fleet_job.sleep_until((end_time := cut_time + 13) + 0.5)
    fleet.print_timeline(start_time - 2, end_time)

    rate, cut_rate = fleet.measure_rate(
        start_time + SETTLING_SECONDS, cut_time
    ), fleet.measure_rate(end_time - 5, end_time)
    if cut_rate == 0:
        raise RuntimeError(f"expected commits without zone {zone}")
    eviction_seconds = [
        round(eviction[0] - start_time) for eviction in fleet.list_evictions(start_time, cut_time)
    ]
    has_bug = rate < 0.7 * cut_rate
    print(
        "BUG:" if has_bug else "ok:",
        f"{rate:.0f} units/s under the partial fault and {cut_rate:.0f} without a whole zone;",
        (
            f"evictions after {eviction_seconds} s; longest gap in commits"
            f" {fleet.measure_longest_gap(start_time, cut_time):.1f} s"
        ),
    )
    return int(has_bug)
