"""Compares a 400M-key table with a 15M-key table: rate, memory and the longest hold of a pull.

Rows are those of logistic regression: a weight and an accumulator, with bfloat16 on the wire. Each
job inserts all its keys, then pulls and pushes skewed keys, then uniform keys, with two replicas
and fdatasync. The two phases together span about one large-table checkpoint cycle. All processes
share 16 cores and the disk of --directory. 400M keys need about 27 GB of memory and 70 GB of free
disk space; with less space the servers checkpoint more often. Other arguments are passed to
`train`.
"""

import argparse
import contextlib
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

import spotps
from benchmarks.common import BUILD_DIRECTORY, limit_cores, make_parser
from spotps.faults.traces import read_traces

CLIENT_BINARY = BUILD_DIRECTORY / "large_table_client"
KEYS_PER_UNIT = 25_000
PARTITION_COUNT = 48
REPLICA_COUNT = 2
KEYS_PER_CLOCK = KEYS_PER_UNIT * PARTITION_COUNT


class ResourceMonitor:
    """Samples the memory and the server files of the local cluster in output_directory."""

    def __init__(self, output_directory: Path) -> None:
        self.output_directory = output_directory
        self.peak_memory: dict[str, dict[int, int]] = defaultdict(dict)  # Bytes by role and pid.
        self.peak_disk_bytes = 0
        self.checkpoints: dict[Path, tuple[float, int]] = {}  # The time first seen, and the size.

    def sample_memory(self) -> None:
        cluster = json.loads((self.output_directory / "cluster.json").read_text())
        for process in cluster["processes"]:
            with contextlib.suppress(OSError):  # The process has exited.
                # A custom worker can be the child of its shell.
                children = Path(f"/proc/{process['pid']}/task/{process['pid']}/children")
                for pid in [process["pid"], *map(int, children.read_text().split())]:
                    status = Path(f"/proc/{pid}/status").read_text()
                    if match := re.search(r"VmHWM:\s*(\d+)", status):
                        self.peak_memory[process["role"]][pid] = 1024 * int(match[1])

    def sample_files(self) -> None:
        disk_bytes = 0
        for path in self.output_directory.glob("**/job-*/*"):
            with contextlib.suppress(FileNotFoundError):  # The file was renamed.
                size = path.stat().st_size
                disk_bytes += size
                if path.name.startswith("shard-"):
                    self.checkpoints.setdefault(path, (time.monotonic(), size))
        self.peak_disk_bytes = max(self.peak_disk_bytes, disk_bytes)

    def count_checkpoint_bytes(self, start_time: float, end_time: float) -> int:
        return sum(size for finish_time, size in self.checkpoints.values()
                   if start_time <= finish_time < end_time)


def compute_phase_times(trace_directory: Path,
                        phase_clock_counts: dict[str, int]) -> dict[str, tuple[float, float]]:
    """Returns each phase's interval, from the last commit of the phase before it to its own."""
    attempts = np.concatenate([trace.attempts for trace in read_traces(trace_directory)])
    commits = attempts[attempts["is_committed"]]
    start_time = attempts["granted"].min()
    times = {}
    end_clock = 0
    for phase, clock_count in phase_clock_counts.items():
        end_clock += clock_count
        end_time = commits["ended"][commits["clock"] < end_clock].max()
        times[phase] = start_time, end_time
        start_time = end_time
    return times


def check_answer(model: spotps.Model, directory: Path, key_count: int, clock_count: int) -> None:
    """Every gradient is 1, so the accumulators add up to the number of pushed keys."""
    row_count = update_count = 0
    for part in model.metadata["tables"][0]["parts"]:
        records = np.load(directory / part["file"])
        row_count += len(records)
        update_count += int(records["state"].sum(dtype=np.float64))
    if (row_count, update_count) != (key_count, clock_count * KEYS_PER_CLOCK):
        sys.exit(f"the model has {row_count} rows and {update_count} updates; expected "
                 f"{key_count} and {clock_count * KEYS_PER_CLOCK}")


def run_job(key_count: int, arguments: argparse.Namespace, train_arguments: list[str],
            directory: Path) -> dict[str, float]:
    phases = {"insert": math.ceil(key_count / KEYS_PER_CLOCK), "Zipf": arguments.phase_clocks,
              "uniform": arguments.phase_clocks}
    table = spotps.Table("weights", "float32", 1, "damped-adagrad", {"wire": "bfloat16"})
    clock_count = sum(phases.values())
    job = spotps.Job([table], PARTITION_COUNT, clock_count, server_count=arguments.servers)
    command = [CLIENT_BINARY, "work", key_count, KEYS_PER_UNIT, phases["insert"], phases["Zipf"],
               0]
    os.environ["SPOTPS_TRACE_DIRECTORY"] = str(directory)
    print(f"{key_count} keys", flush=True)
    monitor = ResourceMonitor(directory / "out")
    with spotps.LocalCluster(job, directory / "out", worker_command=list(map(str, command)),
                             worker_count=arguments.workers, arguments=train_arguments) as cluster:
        with subprocess.Popen([CLIENT_BINARY, "probe", cluster.coordinators]) as probe:
            while probe.poll() is None:  # It exits at the seal.
                monitor.sample_memory()
                monitor.sample_files()
                time.sleep(0.2)
        check_answer(cluster.wait(), directory / "out" / "model", key_count, clock_count)
    times = compute_phase_times(directory, phases)
    rates = {phase: phases[phase] * KEYS_PER_CLOCK / (end_time - start_time)
             for phase, (start_time, end_time) in times.items()}
    server_bytes = sum(monitor.peak_memory["server"].values())
    print(f"exact; peak server memory {server_bytes / REPLICA_COUNT / key_count:.1f} bytes per key "
          f"and replica; peak worker memory {max(monitor.peak_memory['worker'].values()) / 1e6:.0f}"
          f" MB; peak disk use {monitor.peak_disk_bytes / 1e9:.1f} GB")
    print("GB of checkpoints finished:",
          ", ".join(f"{phase} {monitor.count_checkpoint_bytes(*interval) / 1e9:.1f}"
                    for phase, interval in times.items()))
    print("M keys/s:", ", ".join(f"{phase} {rate / 1e6:.1f}" for phase, rate in rates.items()),
          flush=True)
    return rates


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = make_parser(__doc__, "for the jobs' files",
                         worker_count=12, server_count=4)
    parser.add_argument("--keys", type=int, nargs=2, default=[15_000_000, 400_000_000],
                        help="the two table sizes")
    parser.add_argument("--phase-clocks", type=int, default=1100,
                        help=f"length of each measured phase, in clocks of {KEYS_PER_CLOCK} keys")
    return parser.parse_known_args()


def main() -> None:
    arguments, train_arguments = parse_arguments()
    train_arguments.append("--no-in-flight-limit")
    arguments.directory.mkdir(parents=True, exist_ok=True)
    limit_cores()
    rates = []
    for key_count in arguments.keys:
        with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory:
            rates.append(run_job(key_count, arguments, train_arguments, Path(directory)))
    small_rates, large_rates = rates
    print("large table's share of the small table's rate:",
          ", ".join(f"{phase} {large_rates[phase] / small_rates[phase]:.0%}"
                    for phase in ("uniform", "Zipf")))


if __name__ == "__main__":
    main()
