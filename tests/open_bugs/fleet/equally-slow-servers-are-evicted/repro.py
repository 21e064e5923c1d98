"""All nine servers' disks write equally slowly, and each server writes one checkpoint, at its own
time.

--control leaves the disks fast. --in-phase keeps them slow, and starts all checkpoints together.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

SERVER_COUNT = 9
WRITE_MIB_PER_SECOND = 1.1  # A third of what the job writes to fast disks.
FIRST_CHECKPOINT_SECONDS = 28
MEASURED_SECONDS = 27


def main(directory):
    fleet = fleet_job.Fleet(directory, SERVER_COUNT)
    # The checkpoints of a large job are due by the size of the WAL, and drift apart. These offsets
    # stand in for that.
    offset_seconds = 0 if "--in-phase" in sys.argv else 2.5
    for index in range(SERVER_COUNT):
        fleet.server_arguments[index] = [
            "--checkpoint-interval-ms",
            int(1000 * (FIRST_CHECKPOINT_SECONDS + index * offset_seconds)),
        ]
    fleet.start_job(worker_count=36, options={"--keys": 3000000})
    job_start_time = fleet.list_commit_times(0, time.monotonic())[0]
    fleet_job.sleep_until(job_start_time + 14)
    if "--control" not in sys.argv:
        fleet.limit_disks(WRITE_MIB_PER_SECOND)
    start_time = job_start_time + FIRST_CHECKPOINT_SECONDS - 2
    fleet_job.sleep_until(end_time := start_time + MEASURED_SECONDS)
    time.sleep(0.5)
    fleet.print_timeline(job_start_time + 10, end_time)

    disk_rate, rate = fleet.measure_rate(start_time - 10, start_time), fleet.measure_rate(
        start_time, end_time
    )
    evictions = fleet.list_evictions(job_start_time + 14, end_time)
    summary = (
        f"{len(evictions)} evictions of {len({eviction[1] for eviction in evictions})} equal"
        f" servers; {rate:.0f} units/s against {disk_rate:.0f} on the same disks before; longest"
        f" gap in commits {fleet.measure_longest_gap(start_time, end_time):.1f} s"
    )
    has_bug = len(evictions) > 0 and rate < disk_rate / 2
    print("BUG:" if has_bug else "ok:", summary)
    return int(has_bug)


fault_cluster.run_in_namespaces(main)
