"""Measures how a fully loaded local cluster recovers from server and coordinator faults.

An integer job without compute time grows until each server holds --rows-per-server rows. Each
fault then hits the active coordinator's machine, and a killed server loses its disk. The times
come from the workers' own records and from `spotps status`. At the end no unit may have been
acknowledged twice, and the two replicas of every shard must be equal.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL, SIGSTOP
from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from benchmarks.common import SPOTPS_BINARY
from spotps.faults.cluster import LocalCluster
from spotps.faults.traces import read_traces

# Two replicas of 400M parameters on 24 servers.
DEFAULT_ROWS_PER_SERVER = 2 * 400_000_000 // 24
# The key range over the target size. Skewed keys fill its last part slowly.
KEY_RANGE_FACTOR = 3
MIN_WINDOW_SECONDS = 6
RESTART_DELAY_SECONDS = 3
# The longest time from the start of a fault until its signals are delivered.
SIGNAL_DELAY_SECONDS = 0.02
TIMEOUT_SECONDS = 600
MEBIBYTE = 1 << 20

Status = dict[str, Any]


@dataclass(frozen=True)
class Fault:
    role: str
    is_silent: bool


FAULTS = {
    "kill-coordinator": Fault("coordinator", is_silent=False),
    "kill-server": Fault("server", is_silent=False),
    "kill-machine": Fault("machine", is_silent=False),
    "silence-server": Fault("server", is_silent=True),
    "silence-machine": Fault("machine", is_silent=True),
}


@dataclass(frozen=True)
class Window:
    name: str
    start_time: float
    end_time: float
    restore_seconds: float = math.nan


def measure_directory_bytes(directory: Path) -> int:
    """Returns the allocated size; 0 if files vanish during the scan."""
    try:
        return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))
    except FileNotFoundError:
        return 0


def is_balanced(status: Status) -> bool:
    counts = [server["synced_replica_count"] for server in status["servers"]]
    return bool(status["under_replicated_shard_count"] == status.get("moving_shard_count", 0) == 0
                and max(counts) - min(counts) <= 1)


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self._directory = directory
        self._arguments = arguments
        self._disk_samples: list[tuple[int, int]] = []
        (directory / "traces").mkdir()
        self._limit_rate(1e9)
        key_count = KEY_RANGE_FACTOR * arguments.rows_per_server * arguments.servers // 2
        with (directory / "train.log").open("w") as log_file:
            self._train = subprocess.Popen(
                [SPOTPS_BINARY, "train", "--model=integer",
                 f"--clocks={10**8 // arguments.workers}",
                 f"--keys={key_count}", f"--keys-per-unit={arguments.keys_per_unit}",
                 f"--workers={arguments.workers}", f"--servers={arguments.servers}",
                 f"--partitions={2 * arguments.workers}",
                 f"--compute-time-ms={0 if arguments.load == 1 else 1000}",
                 f"--restart-delay-ms={1000 * RESTART_DELAY_SECONDS}",
                 f"--output={directory / 'out'}"], stderr=log_file,
                env={**os.environ, "SPOTPS_TRACE_DIRECTORY": str(directory / "traces"),
                     "SPOTPS_SPEED_DIRECTORY": str(directory)})
        self._cluster = LocalCluster(str(SPOTPS_BINARY), directory / "out", self._train.pid)

    def run_faults(self) -> None:
        self._wait_for_status(lambda status: self._arguments.rows_per_server <= min(
            (server["row_count"] for server in status["servers"]), default=0))
        if self._arguments.load < 1:
            self._limit_rate(self._arguments.load * self._wait_for_status(bool)["units_per_second"])
            time.sleep(1)
        threading.Thread(target=self._sample_disks, daemon=True).start()
        start_time = time.monotonic()
        time.sleep(self._arguments.baseline_seconds)
        windows = [Window("no fault", start_time, time.monotonic())]
        for name in self._arguments.faults:
            windows.append(self._apply_fault(name))
            start_time = time.monotonic()
            if FAULTS[name].is_silent:
                self._wait_for_status(is_balanced)
                windows.append(Window("  its return", start_time, time.monotonic()))
        self._cluster.send_signal(self._cluster.list_processes("worker"), SIGSTOP)
        status = self._check_replicas()
        rows = [server["row_count"] / 1e6 for server in status["servers"]]
        print(f"{self._arguments.workers} workers, {len(rows)} servers with {min(rows):.1f}M to "
              f"{max(rows):.1f}M rows at the end, {status['committed_unit_count']} units")
        self._print_disk_use()
        print_windows(windows, read_commits(self._directory / "traces"))

    def stop_cluster(self) -> None:
        self._train.kill()
        self._train.wait()
        time.sleep(1)  # The nodes end with train.

    def _limit_rate(self, units_per_second: float) -> None:
        """Takes effect with a compute time of 1 s."""
        for index in range(self._arguments.workers):
            (self._directory / "speed").write_text(f"{units_per_second / self._arguments.workers}")
            (self._directory / "speed").rename(self._directory / f"worker-{index}")

    def _wait_for_status(self, predicate: Callable[[Status], Any]) -> Status:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self._train.poll() is None and time.monotonic() < deadline:
            status = self._cluster.get_status() if self._cluster.has_started() else {}
            if status and predicate(status):
                return status
            time.sleep(0.1)
        sys.exit(f"error: the job made no progress:\n{(self._directory / 'train.log').read_text()}")

    def _apply_fault(self, name: str) -> Window:
        fault = FAULTS[name]
        self._wait_for_status(is_balanced)
        index = self._cluster.find_active_indexes()[0]
        processes = [process for process in self._cluster.list_processes(fault.role)
                     if process.index == index]
        start_time = time.monotonic()
        self._cluster.send_signal(processes, SIGSTOP if fault.is_silent else SIGKILL)
        restore_seconds = math.nan
        for process in processes:
            if process.role == "server" and process.data_directory:
                process.data_directory.rename(self._directory / "lost")
                # Its replicas have moved, or a new process on an empty disk holds them.
                self._wait_for_status(lambda status: status["under_replicated_shard_count"] > 0)
                self._wait_for_status(lambda status: status["under_replicated_shard_count"] == 0)
                restore_seconds = time.monotonic() - start_time
        time.sleep(max(0, start_time + MIN_WINDOW_SECONDS - time.monotonic()))
        end_time = time.monotonic()
        self._cluster.send_signal(processes, SIGKILL)
        time.sleep(RESTART_DELAY_SECONDS if fault.is_silent else 0)
        shutil.rmtree(self._directory / "lost", ignore_errors=True)
        return Window(name, start_time, end_time, restore_seconds)

    def _check_replicas(self) -> Status:
        self._wait_for_status(is_balanced)
        status: Status = json.loads(subprocess.check_output(self._cluster.make_command(
            "status", "--json", "--compare-replicas", "--timeout-seconds=60")))
        if status["replica_comparison"]["matching_shard_count"] != status["shard_count"]:
            sys.exit(f"error: not all replicas were compared: {status['replica_comparison']}")
        return status

    def _sample_disks(self) -> None:
        while self._train.poll() is None:
            sizes = {"server": 0, "etcd": 0}
            for process in self._cluster.list_processes("machine"):
                if process.role in sizes and process.data_directory:
                    sizes[process.role] = max(sizes[process.role],
                                              measure_directory_bytes(process.data_directory))
            self._disk_samples.append((sizes["server"], sizes["etcd"]))
            time.sleep(0.5)

    def _print_disk_use(self) -> None:
        quarters = np.array_split(np.array(self._disk_samples) // MEBIBYTE, 4)
        for column, role in enumerate(["server", "etcd member"]):
            peaks = ", ".join(str(quarter[:, column].max(initial=0)) for quarter in quarters)
            print(f"largest {role} directory in each quarter of the run: {peaks} MiB")


def read_commits(trace_directory: Path) -> NDArray[Any]:
    """Returns the acknowledged attempts in the order of their acknowledgements."""
    attempts = np.concatenate([trace.attempts for trace in read_traces(trace_directory)])
    commits = np.sort(attempts[attempts["is_committed"]], order="ended")
    if len(np.unique(commits[["partition", "clock"]])) != len(commits):
        sys.exit("error: a unit was acknowledged twice")
    return commits


def print_windows(windows: list[Window], commits: NDArray[Any]) -> None:
    """`resumed` is the first acknowledgement of a push that started after the fault, and `stall`
    the longest time without any acknowledgement."""
    print(f"{'fault':17}{'stall s':>8}{'resumed s':>10}{'2 copies s':>11}{'units/s':>8}"
          f"{'push ms: p50':>13}{'p99':>7}{'max':>7}")
    for window in windows:
        selected = commits[(commits["ended"] > window.start_time) &
                           (commits["ended"] <= window.end_time)]
        times = np.array([window.start_time, *selected["ended"], window.end_time])
        new_pushes = selected[selected["computed"] > window.start_time + SIGNAL_DELAY_SECONDS]
        median, high, maximum = 1000 * np.percentile(selected["ended"] - selected["computed"],
                                                     [50, 99, 100])
        print(f"{window.name:17}{np.diff(times).max():8.2f}"
              f"{new_pushes['ended'].min(initial=math.inf) - window.start_time:10.2f}"
              f"{window.restore_seconds:11.1f}"
              f"{len(selected) / (window.end_time - window.start_time):8.0f}"
              f"{median:13.0f}{high:7.0f}{maximum:7.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--rows-per-server", type=int, default=DEFAULT_ROWS_PER_SERVER)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--keys-per-unit", type=int, default=25_000)
    parser.add_argument("--load", type=float, default=1, help="a fraction of the peak rate")
    parser.add_argument("--baseline-seconds", type=float, default=5,
                        help="the time before the first fault")
    parser.add_argument("--directory", type=Path, help="on the disk to use; needs about 20 GB")
    parser.add_argument("--logs", type=Path, help="a new directory for the nodes' logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="spotps-", dir=arguments.directory) as directory:
        benchmark = Benchmark(arguments, Path(directory))
        try:
            benchmark.run_faults()
        finally:
            benchmark.stop_cluster()
            if arguments.logs:
                shutil.copytree(Path(directory) / "out" / "logs", arguments.logs)


if __name__ == "__main__":
    main()
