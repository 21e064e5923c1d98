"""Kills 22 of 24 lr workers at once, and samples `status` while the others commit. With --control
they get SIGTERM."""
import pathlib
import signal
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "lib"))
import worker_fleet  # noqa: E402

WORKER_COUNT, SURVIVOR_COUNT, SAMPLE_COUNT, SAMPLE_SECONDS = 24, 2, 12, 3


def main(directory):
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
    workers = [cluster.start_worker("--threads", 1) for _ in range(WORKER_COUNT)]
    cluster.start_submitter(
        "output",
        "--model=lr",
        "--learning-rate=0.1",
        "--order=time",
        "--epochs=5",
        "--compute-time-ms=3000",
        "--data",
        directory / "input",
    )
    cluster.wait_for_status(lambda status: status.get("committed_unit_count", 0) > 4 * WORKER_COUNT)
    is_control = "--control" in sys.argv
    for worker in workers[SURVIVOR_COUNT:]:
        cluster.signal_worker(worker, signal.SIGTERM if is_control else signal.SIGSTOP)
    # The workers end at one instant, and their connections close 20 ms apart. SIGKILL alone shows
    # the bug less often.
    for worker in [] if is_control else workers[SURVIVOR_COUNT:]:
        cluster.signal_worker(worker, signal.SIGKILL)
        time.sleep(0.02)
    time.sleep(SAMPLE_SECONDS)
    status, waiting_count, wait_reason = cluster.wait_for_status(bool), 0, ""
    for _ in range(SAMPLE_COUNT):
        time.sleep(SAMPLE_SECONDS)
        previous_status, status = status, cluster.wait_for_status(bool)
        print(status["committed_unit_count"], status["health"], status["wait_reason"])
        if (
            status["health"] == "waiting"
            and status["committed_unit_count"] > previous_status["committed_unit_count"]
        ):
            waiting_count, wait_reason = waiting_count + 1, status["wait_reason"]
    summary = (
        f"health was waiting in {waiting_count} of {SAMPLE_COUNT} intervals of {SAMPLE_SECONDS} s"
        " with commits"
    )
    has_bug = waiting_count >= 3
    print(f"BUG: {summary}: {wait_reason}" if has_bug else summary)
    return int(has_bug)


worker_fleet.run_in_namespaces(main)
