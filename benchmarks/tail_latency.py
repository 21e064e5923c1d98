"""Measures the time from a unit's pull to its commit at a fraction of the peak rate.

Each unit pulls and pushes 25,000 of --keys Zipf-distributed keys, so the table grows throughout,
and the WAL's size causes checkpoints. The first job measures the peak rate. In the second, each
worker starts units on a fixed schedule, and catches up after a delay. Both have two replicas and
fdatasync. All processes share 16 cores and the disk of --directory. Other arguments are passed to
`train`.
"""

import argparse
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import spotps
from benchmarks.common import limit_cores, make_parser
from benchmarks.large_table import (CLIENT_BINARY, KEYS_PER_UNIT, PARTITION_COUNT, ResourceMonitor,
                                    check_answer)


def read_attempt_times(trace_directory: Path) -> NDArray[np.float64]:
    """Returns the times of the pull and of the commit, in one row for each committed attempt."""
    pull_times = {}
    rows = []
    for path in trace_directory.glob("*.tsv"):
        for line in path.read_text().splitlines():
            time_text, _, event, attempt_id, *_ = line.split("\t")
            if event == "pull_started":
                pull_times[attempt_id] = float(time_text)
            elif event == "committed":
                rows.append((pull_times[attempt_id], float(time_text)))
    return np.array(rows)


def run_job(arguments: argparse.Namespace, train_arguments: list[str], directory: Path,
            max_units_per_second: float) -> float:
    """Prints the job's figures, and returns its units per second."""
    table = spotps.Table("weights", "float32", 1, "damped-adagrad", {"wire": "bfloat16"})
    job = spotps.Job([table], PARTITION_COUNT, arguments.clocks, server_count=arguments.servers)
    interval_ns = int(1e9 * arguments.workers / max_units_per_second)
    command = [CLIENT_BINARY, "work", arguments.keys, KEYS_PER_UNIT, 0, arguments.clocks,
               interval_ns]
    os.environ["SPOTPS_TRACE_DIRECTORY"] = str(directory)
    monitor = ResourceMonitor(directory / "out")
    with spotps.LocalCluster(job, directory / "out", worker_command=list(map(str, command)),
                             worker_count=arguments.workers, arguments=train_arguments) as cluster:
        with ThreadPoolExecutor() as executor:
            model = executor.submit(cluster.wait)
            while wait([model], timeout=0.5).not_done:
                monitor.sample_files()
        row_count = cluster.read_report()["row_count"]
        check_answer(model.result(), directory / "out" / "model", row_count, arguments.clocks)
    times = read_attempt_times(directory)
    units_per_second = float(len(times) / (times.max() - times.min()))
    median, p99, maximum = 1e3 * np.percentile(times[:, 1] - times[:, 0], [50, 99, 100])
    print(f"{units_per_second * KEYS_PER_UNIT / 1e6:.1f}M keys/s, exact; row_count {row_count}, "
          f"{len(monitor.checkpoints)} checkpoints; pull to commit: median {median:.1f} ms, "
          f"p99 {p99:.1f} ms, max {maximum:.0f} ms; p99 / median {p99 / median:.2f}", flush=True)
    return units_per_second


def main() -> None:
    parser = make_parser(__doc__, "for the jobs' files", worker_count=12, server_count=4)
    parser.add_argument("--keys", type=int, default=100_000_000, help="the range of the keys")
    parser.add_argument("--clocks", type=int, default=300, help=f"of {PARTITION_COUNT} units each")
    parser.add_argument("--load", type=float, default=0.8, help="fraction of the peak rate")
    arguments, train_arguments = parser.parse_known_args()
    train_arguments.append("--no-in-flight-limit")
    arguments.directory.mkdir(parents=True, exist_ok=True)
    limit_cores()
    max_units_per_second = float("inf")
    for _ in range(2):
        with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory:
            max_units_per_second = arguments.load * run_job(
                arguments, train_arguments, Path(directory), max_units_per_second)


if __name__ == "__main__":
    main()
