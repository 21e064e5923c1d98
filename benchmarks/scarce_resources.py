"""Grows a table of dimension 64 on servers with little disk space or memory.

Half of a unit's keys have a Zipf distribution, and the other half walk over the key range, so the
table grows steadily to --rows and then keeps its size; from then on both cover only --active-rows.
Each line of output has the rate, the servers' CPU time for each key, and the disk bytes for each
pushed byte, of which replication alone costs 2. If the job pauses, one more server starts, without
limits. The benchmark fails if a server exits or is evicted, or if a sum is wrong. At full size,
each of --faults follows --steady-seconds without a fault, and is compared with their rate.
"""

import argparse
import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import spotps
from benchmarks.common import BUILD_DIRECTORY, make_parser
from benchmarks.server_faults import FAULTS, measure_fault
from spotps.model import read_values

DIMENSION = 64
MAX_EXACT_BFLOAT16_SUM = 256
PARTITION_COUNT = 16
PAUSED_EXIT_STATUS = 4
REPORT_INTERVAL_SECONDS = 5
END_CLOCK_MARGIN = 50  # More clocks than complete between a status and its use.


def generate_keys(unit_index: int, arguments: argparse.Namespace) -> NDArray[np.uint64]:
    count = arguments.keys_per_unit // 2
    has_grown = unit_index * count >= arguments.rows
    row_count = arguments.active_rows if has_grown and arguments.active_rows else arguments.rows
    skewed = row_count ** np.random.default_rng(unit_index).random(count) - 1
    walked = (unit_index * count + np.arange(count)) % row_count
    return np.concatenate([skewed.astype(np.uint64), walked.astype(np.uint64)])


def read_end_clock(directory: Path, arguments: argparse.Namespace) -> int:
    """Returns the first clock whose units are empty."""
    with contextlib.suppress(FileNotFoundError):
        return int((directory / "end_clock").readlink().name)
    return int(arguments.clocks)


def run_worker(arguments: argparse.Namespace) -> None:
    ones = np.ones((arguments.keys_per_unit, DIMENSION), np.float32)
    with spotps.Worker() as worker:
        for unit in worker.units():
            if unit.clock < read_end_clock(arguments.as_worker, arguments):
                keys = np.unique(generate_keys(unit.clock * PARTITION_COUNT + unit.partition,
                                               arguments))
                unit.pull("rows", keys)
                unit.update("rows", keys, ones[:len(keys)])
            unit.push()


def check_sums(directory: Path, arguments: argparse.Namespace) -> None:
    model_directory = directory / "out" / "model"
    counts = np.zeros(arguments.rows, np.float32)
    for unit_index in range(read_end_clock(directory, arguments) * PARTITION_COUNT):
        counts[generate_keys(unit_index, arguments)] += 1
    for part in json.loads((model_directory / "model.json").read_text())["tables"][0]["parts"]:
        records = np.load(model_directory / part["file"])
        limit = MAX_EXACT_BFLOAT16_SUM if arguments.bfloat16 else np.inf
        if (np.minimum(read_values(records), limit)
                != np.minimum(counts[records["key"], None], limit)).any():
            sys.exit(f"{part['file']} has wrong sums")
        counts[records["key"]] = 0
    if counts.any():
        sys.exit(f"the model lacks {np.count_nonzero(counts)} rows")


def allocate_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def read_usage(pid: int) -> NDArray[np.float64]:
    """Returns the bytes that the process has written, and its CPU seconds."""
    written_bytes = re.findall(r"\nwrite_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text())[0]
    user_ticks, system_ticks = map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    return np.array([int(written_bytes), (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")])


class LimitedCluster(contextlib.ExitStack):
    """One coordinator, servers and workers, each with a log in directory."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        super().__init__()
        self.arguments = arguments
        self.directory = directory
        self.address = arguments.coordinator
        self.servers: list[subprocess.Popen[bytes]] = []
        self.killed_servers_usage = np.zeros(2)
        self.checkpoint_paths: set[Path] = set()  # All that have been seen.

    def start_process(self, name: str, command: list[object],
                      **environment: str) -> subprocess.Popen[bytes]:
        log = self.enter_context((self.directory / f"{name}.log").open("a"))
        process = self.enter_context(subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log,
            env={**os.environ, "SPOTPS_COORDINATORS": self.address, **environment}))
        self.callback(process.kill)
        return process

    def start_server(self, is_limited: bool, index: int | None = None) -> None:
        """Adds a server, or replaces the one at index."""
        index = len(self.servers) if index is None else index
        name = f"server-{index}"
        prefix: list[object] = []
        environment = {}
        if is_limited and self.arguments.memory_mib:
            prefix = ["prlimit", f"--data={self.arguments.memory_mib << 20}", "--"]
        if is_limited and self.arguments.control_groups:
            prefix = ["sh", "-c", 'echo $$ > "$0" && exec "$@"',
                      self.arguments.control_groups / name / "cgroup.procs"]
        if is_limited and self.arguments.disk_mib:
            environment = {"LD_PRELOAD": str(BUILD_DIRECTORY / "libdisk_faults.so"),
                           "JOB_DISK_BYTES": str(self.arguments.disk_mib << 20),
                           "JOB_DISK_IS_DEVICE": "1"}
        if self.arguments.disk_speed:
            environment["LD_PRELOAD"] = str(BUILD_DIRECTORY / "libdisk_faults.so")
            (self.directory / f"{name}.speed").write_text(str(self.arguments.disk_speed))
        self.servers[index:index + 1] = [self.start_process(name, [
            *prefix, self.arguments.binary, "server", "--name", name, "--machine", name, "--listen",
            allocate_address(), "--data-directory", self.directory / name], **environment)]

    def kill_server(self, index: int) -> None:
        self.killed_servers_usage += read_usage(self.servers[index].pid)
        self.servers[index].kill()
        self.servers[index].wait()

    def start_job(self) -> subprocess.Popen[bytes]:
        for index in range(self.arguments.workers):
            self.start_process(f"worker-{index}", [
                sys.executable, "-m", "benchmarks.scarce_resources", "--as-worker", self.directory,
                *sys.argv[1:]])
        options = ":wire=bfloat16:storage=bfloat16" if self.arguments.bfloat16 else ""
        return self.start_process("submit", [
            self.arguments.binary, "submit", "--model=custom", "--staleness=3",
            f"--table=rows:float32:{DIMENSION}:add{options}", "--partitions", PARTITION_COUNT,
            "--clocks", self.arguments.clocks, "--servers", self.arguments.servers, "--output",
            self.directory / "out"])

    def fetch_status(self) -> Any:
        command = [self.arguments.binary, "status", "--coordinators", self.address, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def measure_usage(self) -> NDArray[np.float64]:
        """Sums read_usage over the servers. Exits if a server has."""
        usage = self.killed_servers_usage.copy()
        for index, server in enumerate(self.servers):
            if server.poll() is not None:
                log = (self.directory / f"server-{index}.log").read_text()
                sys.exit(f"server-{index} has exited with {server.returncode}:\n{log[-1000:]}")
            usage += read_usage(server.pid)
        return usage

    def describe_checkpoints(self) -> str:
        """Counts the files that this and all earlier calls have seen."""
        with contextlib.suppress(FileNotFoundError):  # A lost disk is being removed.
            self.checkpoint_paths.update(self.directory.glob("server-*/job-*/shard-*"))
        suffixes = [path.suffix for path in self.checkpoint_paths]
        return f"{suffixes.count('.checkpoint')} bases, {suffixes.count('.delta')} deltas"

    def count_evictions(self) -> int:
        return (self.directory / "coordinator.log").read_text().count("is evicted")


def describe_rate(difference: NDArray[np.float64], arguments: argparse.Namespace) -> str:
    """Takes the seconds, committed units, written bytes and CPU seconds of an interval."""
    seconds, unit_count, written_bytes, cpu_seconds = difference
    key_count = unit_count * len(np.unique(generate_keys(0, arguments)))
    pushed_bytes = key_count * DIMENSION * (2 if arguments.bfloat16 else 4)
    return (f"{key_count / seconds / 1e6:5.2f}M keys/s, "
            f"{1e9 * cpu_seconds / key_count if key_count else np.nan:4.0f} ns per key, "
            f"{written_bytes / pushed_bytes if key_count else np.nan:4.1f} disk bytes per pushed "
            "byte")


def report_progress(cluster: LimitedCluster, submitter: subprocess.Popen[bytes]) -> None:
    """Returns when submitter has exited."""
    arguments = cluster.arguments
    previous = None
    full_size_samples: list[NDArray[np.float64]] = []
    end_clock_path = cluster.directory / "end_clock"
    while submitter.poll() is None and not end_clock_path.is_symlink():
        status = cluster.fetch_status()
        sample = np.array([time.monotonic(), status["committed_unit_count"],
                           *cluster.measure_usage()])
        if previous is not None and status["phase"] == "running":
            row_count = sum(server.get("row_count", 0) for server in status["servers"]) // 2
            print(f"{row_count * DIMENSION / 1e6:5.0f}M parameters, "
                  f"{describe_rate(sample - previous, arguments)}, "
                  f"{cluster.describe_checkpoints()}, {cluster.count_evictions()} evictions. "
                  f"{status['wait_reason']}", flush=True)
            if sample[1] * (arguments.keys_per_unit // 2) >= arguments.rows:
                full_size_samples.append(sample)
        previous = sample
        if len(full_size_samples) > 1:
            seconds, unit_count, *_ = full_size_samples[-1] - full_size_samples[0]
            if arguments.faults and seconds >= arguments.steady_seconds:
                print("before the fault:", describe_rate(sample - full_size_samples[0], arguments))
                measure_fault(cluster, arguments.faults.pop(0), unit_count / seconds)
                full_size_samples.clear()
            elif not arguments.faults and seconds >= arguments.seconds:
                end_clock = int(sample[1]) // PARTITION_COUNT + END_CLOCK_MARGIN
                end_clock_path.symlink_to(str(min(end_clock, arguments.clocks)))  # Atomic.
        with contextlib.suppress(subprocess.TimeoutExpired):
            submitter.wait(REPORT_INTERVAL_SECONDS)
    if len(full_size_samples) > 1:
        print("at full size:",
              describe_rate(full_size_samples[-1] - full_size_samples[0], arguments), flush=True)
    submitter.wait()


def run_job(cluster: LimitedCluster) -> None:
    arguments = cluster.arguments
    cluster.start_process("coordinator", [
        arguments.binary, "coordinator", "--listen", cluster.address, "--dashboard", "off",
        "--data-directory", cluster.directory / "coordinator"])
    for _ in range(arguments.servers):
        cluster.start_server(is_limited=True)
    while True:
        submitter = cluster.start_job()
        report_progress(cluster, submitter)
        if submitter.returncode != PAUSED_EXIT_STATUS:
            break
        print("paused:", cluster.fetch_status()["failure_reason"], flush=True)
        if len(cluster.servers) == 2 * arguments.servers:
            sys.exit("the added servers have not resumed the job")
        cluster.start_server(is_limited=False)
    cluster.measure_usage()
    if submitter.returncode != 0:
        sys.exit((cluster.directory / "submit.log").read_text()[-2000:])
    check_sums(cluster.directory, arguments)
    print(f"exact; {len(cluster.servers)} servers, {cluster.count_evictions()} evictions")
    if cluster.count_evictions() > 0:
        sys.exit(1)


def main() -> None:
    parser = make_parser(__doc__, "for the job's files", worker_count=4, server_count=4)
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "spotps")
    parser.add_argument("--coordinator", default="127.0.0.1:7401", metavar="HOST:PORT")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--active-rows", type=int, help="the default is --rows")
    parser.add_argument("--bfloat16", action="store_true",
                        help=f"stores and sends 16-bit values; sums above {MAX_EXACT_BFLOAT16_SUM} "
                        "are not checked")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=[])
    parser.add_argument("--steady-seconds", type=float, default=15)
    parser.add_argument("--keys-per-unit", type=int, default=10_000)
    parser.add_argument("--clocks", type=int, default=150)
    parser.add_argument("--seconds", type=float, default=np.inf,
                        help="units are empty after this long at full size without a fault")
    parser.add_argument("--disk-mib", type=int, help="the size of each server's disk")
    parser.add_argument("--disk-speed", type=float,
                        help="emulates a disk for each server that writes this many MB/s")
    parser.add_argument("--memory-mib", type=int, help="each server's RLIMIT_DATA")
    parser.add_argument("--control-groups", type=Path,
                        help="a directory with the control groups server-0, server-1, ...")
    parser.add_argument("--as-worker", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.as_worker:
        return run_worker(arguments)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with (tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory,
          LimitedCluster(arguments, Path(directory)) as cluster):
        return run_job(cluster)


if __name__ == "__main__":
    main()
