"""Kills two thirds of 24 lr workers at once, up to four times, and times their units in the traces.
With --control one worker is killed."""
import pathlib
import random
import signal
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "lib"))
import worker_fleet  # noqa: E402

WORKER_COUNT, UNIT_SECONDS, WAVE_COUNT, DEADLINE_SECONDS = 24, 2.5, 4, 10


def main(directory):
    is_control = "--control" in sys.argv
    worker_fleet.run_command(
        worker_fleet.SPOTPS,
        "generate",
        "--rows",
        2_000_000,
        "--files",
        2,
        "--max-cardinality",
        1000,
        "--output",
        directory / "input",
    )
    cluster = worker_fleet.Cluster(directory)
    base_url = cluster.serve_files(directory / "input")
    cluster.start_submitter(
        "output",
        "--model=lr",
        "--learning-rate=0.1",
        "--order=time",
        "--epochs=5",
        f"--compute-time-ms={round(UNIT_SECONDS * 1000)}",
        "--data",
        *(f"{base_url}/{path.name}" for path in sorted((directory / "input").iterdir())),
    )
    for _ in range(2 if is_control else WAVE_COUNT):
        for _ in range(WORKER_COUNT - len(cluster.list_healthy_workers())):
            cluster.start_worker("--threads", 1)
        cluster.wait_for_status(
            lambda status: len(status.get("workers", [])) == WORKER_COUNT
            and status["committed_unit_count"] > 3 * WORKER_COUNT
            and all(worker["committed_unit_count"] > 1 for worker in status["workers"])
        )
        time.sleep(random.uniform(0, UNIT_SECONDS))
        targets = random.sample(
            cluster.list_healthy_workers(), 1 if is_control else WORKER_COUNT * 2 // 3
        )
        for worker in targets:
            cluster.signal_worker(worker, signal.SIGKILL)
        fault_time, names = time.monotonic(), {worker.name for worker in targets}
        time.sleep(7 * UNIT_SECONDS)
        traces = cluster.read_traces()
        delays = [delay[0] for delay in cluster.measure_reassignments(traces) if delay[1] in names]
        granted_units = {
            event[4:] for event in traces if event[2] == "granted" and event[0] <= fault_time
        }
        new_unit_count = sum(
            event[2] == "started"
            and fault_time < event[0] < fault_time + max(delays, default=0)
            and event[4:] not in granted_units
            for event in traces
        )
        print(
            f"lost units started after {delays} s; new_unit_count={new_unit_count};"
            f" max_scheduling_delay={cluster.max_scheduling_delay:.2f} s"
        )
        if max(delays, default=0) > DEADLINE_SECONDS and new_unit_count >= WORKER_COUNT // 3:
            counter = cluster.wait_for_status(bool)["counters"]["max_reassignment_seconds"]
            print(
                f"BUG: a killed worker's unit of {UNIT_SECONDS} s started again after {delays[0]} s"
                f" (max_reassignment_seconds={counter:.1f}), while the other workers started"
                f" {new_unit_count} new units"
            )
            return 1
    print(f"every lost unit started again within {DEADLINE_SECONDS} s")
    return 0


worker_fleet.run_in_namespaces(main)
