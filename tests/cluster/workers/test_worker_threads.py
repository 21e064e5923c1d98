"""Workers that compute on several threads."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness import run_spotps
from integer_job import check_job_result, make_integer_arguments

PARTITION_COUNT = 2000
CLOCK_COUNT = 150


def count_compute_threads(pid):
    names = [path.read_text().strip() for path in Path(f"/proc/{pid}/task").glob("*/comm")]
    return 1 + names.count("spotps-compute")


def start_worker(train, start_spotps, *arguments):
    """Returns a worker that has committed several units."""
    worker = start_spotps("worker", "--coordinators", train.get_coordinators(), *arguments)
    train.wait_for_status(lambda status: any(
        entry["name"].endswith(f":{worker.pid}") and entry["committed_unit_count"] >= 50
        for entry in status.get("workers", [])))
    return worker


@pytest.mark.parametrize("thread_count", [4, 8], ids=["one network thread", "two network threads"])
def test_sums_are_exact_after_a_drain_and_a_kill(start_train, start_spotps, thread_count):
    train = start_train(*make_integer_arguments(PARTITION_COUNT, CLOCK_COUNT), "--workers", 0,
                        "--servers", 2)
    drained_worker = start_worker(train, start_spotps, "--threads", thread_count)
    assert 2 <= count_compute_threads(drained_worker.pid) <= thread_count
    drained_worker.send_signal(signal.SIGTERM)
    drained_worker.wait_for_success()
    start_worker(train, start_spotps, "--threads", thread_count).kill()
    last_worker = start_spotps("worker", "--coordinators", train.get_coordinators(), "--threads", 3)
    train.wait_for_success()
    assert "error" not in last_worker.read_log()
    check_job_result(train.output_directory, CLOCK_COUNT, PARTITION_COUNT)


def test_worker_stays_on_one_thread(start_train, start_spotps):
    train = start_train(*make_integer_arguments(64, 100_000), "--workers", 0, "--servers", 2)
    assert count_compute_threads(start_worker(train, start_spotps, "--threads=1").pid) == 1


@pytest.mark.parametrize("job_arguments, worker_arguments", [(["--compute-time-ms=20"], []),
                                                             ([], ["--compute-time-ms=20"])])
def test_emulated_compute_takes_one_unit_at_a_time(start_train, start_spotps, job_arguments,
                                                   worker_arguments):
    train = start_train(*make_integer_arguments(64, 100_000), "--workers", 0, "--servers", 2,
                        *job_arguments)
    train.wait_for_status(lambda status: status["phase"] == "running")
    start_time = time.monotonic()
    start_worker(train, start_spotps, "--threads=8", *worker_arguments)
    unit_count = train.wait_for_commits()["committed_unit_count"]
    assert 0.02 * unit_count <= time.monotonic() - start_time


def test_train_divides_the_cores_among_its_workers(start_train):
    train = start_train(*make_integer_arguments(4, 100_000), "--workers", 3, "--servers", 2)
    train.wait_for_status(lambda status: status["worker_count"] == 3)
    thread_counts = [int(Path(f"/proc/{entry['pid']}/cmdline").read_text()
                         .split("--threads=")[1].split("\0")[0])
                     for entry in train.get_processes("worker")]
    assert 3 <= sum(thread_counts) <= max(len(os.sched_getaffinity(0)), 3)
    assert max(thread_counts) - min(thread_counts) <= 1


def test_zero_threads_are_refused():
    result = run_spotps("worker", "--threads=0", check=False)
    assert result.returncode != 0 and "--threads" in result.stderr
