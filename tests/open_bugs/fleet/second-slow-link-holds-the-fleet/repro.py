"""The links of two of six servers, in different zones, slow down to 2 Mbit/s together.

--control slows only one of them.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

MEASURED_SECONDS = 40


def main(directory):
    fleet = fleet_job.Fleet(directory, server_count=6)
    fleet.start_job(worker_count=12, workers_per_machine=2,
                    options={"--keys-per-unit": 2000, "--keys": 400000, "--partitions": 24})
    time.sleep(10)
    start_time = time.monotonic()
    for index in [3] if "--control" in sys.argv else [3, 4]:
        fleet.limit_link(fault_cluster.get_machine_address(index), megabits_per_second=2)
    fleet_job.sleep_until((end_time := start_time + MEASURED_SECONDS) + 0.5)
    fleet.print_timeline(start_time - 4, end_time)

    # The workers limit the rate, so four servers would keep it.
    normal_rate = fleet.measure_rate(start_time - 5, start_time)
    rate = fleet.measure_rate(start_time, end_time)
    has_bug = rate < 0.75 * normal_rate
    print("BUG:" if has_bug else "ok:", f"{rate:.0f} units/s against {normal_rate:.0f} before")
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
