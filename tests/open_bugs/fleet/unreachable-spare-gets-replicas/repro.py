"""No worker reaches the larger of two zones for 5 s of every 8 s.

--control makes it one long cut.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402


def run_scenario(directory):
    fleet = fleet_job.Fleet(directory, 7, 2)
    fleet.start_job(
        worker_count=12,
        options={"--keys-per-unit": 1000, "--keys": 100000, "--partitions": 24},
        workers_per_machine=2,
    )
    time.sleep(6)
    start_time = time.monotonic()
    for _ in range(4):
        cut_id = fleet.cut_network(
            fleet.list_zone_addresses(0, includes_workers=False), ["10.77.128.0/17"]
        )
        time.sleep(5)
        if "--control" not in sys.argv:
            fleet.heal_network(cut_id)
        time.sleep(3)
    fleet.print_timeline(start_time - 2, time.monotonic())
    count = sum("waits for it" in reason for _, _, reason in fleet.list_evictions(start_time + 8))
    print(
        "BUG:" if count >= 4 else "ok:",
        f"{count} unreachable servers received replicas, and were evicted as slow",
    )
    return int(count >= 4)


fault_cluster.run_in_namespaces(run_scenario)
