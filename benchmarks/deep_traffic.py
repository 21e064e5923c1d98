"""Measures what an example of a large `dcn` job costs its servers.

The job has the schedule and the key distribution of the 3 billion rows of docs/benchmarks.md, with
two replicas, fdatasync and TLS. It is stopped after --rows. Its input repeats after so many rows
that an example brings as many new keys, on average, as one of the whole job.

The part `sparse` has a network of a few weights, so its workers are fast and all traffic is that
of the embeddings. The part `total` has the default network, and `dense` is their difference.
The part `replay` is `total` with workers that only pull and push the recorded keys of its units and
the dense rows. They are much cheaper, so that one machine can push as often as a fleet. Add
--compute-time-ms to emulate their computation.
The part `share` gives two servers the tables and the messages of two of the job's 24 servers: a
twelfth of the keys of each run, of the dense rows and of the 477M rows. It first inserts 70% of
its keys, and then measures --rows of the whole job, at --rate. It ignores --servers.
Other arguments are passed to `train`.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import spotps
from benchmarks.common import SPOTPS_BINARY, make_parser, run_command
from benchmarks.server_scaling import read_cpu_seconds

JOB_ROW_COUNT = 3_000_000_000
MAX_EPOCH_COUNT = 10_000
NEW_KEYS_PER_EXAMPLE = 0.16
# N rows have about KEY_COEFFICIENT * N ** KEY_EXPONENT distinct keys, for N from 1e5 to 1e7.
KEY_COEFFICIENT = 68
KEY_EXPONENT = 0.767
PARTS = ["sparse", "total", "replay", "share"]
# The part `share` has one of this many pairs of servers.
SERVER_PAIR_COUNT = 12
SHARE_SHARD_COUNT = 12
SHARE_KEY_SPACE_SIZE = 45_000_000
SHARE_INITIAL_KEY_COUNT = 31_500_000
KEYS_PER_EXAMPLE = 5.9
UNITS_PER_WINDOW = 400
# As in src/models/dcn/planner.cc. Servers start the pulls of a job with windows without delay.
REPLAY_TABLES = [
    "embeddings:float32:16:rowwise-adagrad:initial_stddev=0.1:storage=float16",
    "dense:float32:20096:muon"]
# The first and last trace event of each phase.
PHASES = {"pull": ("pull_started", "pull_finished"), "stage": ("push_started", "staged"),
          "pull to commit": ("pull_started", "committed")}
POLL_INTERVAL_SECONDS = 0.25
COST_NAMES = ["network B", "disk B", "server us", "worker us"]


@dataclass(frozen=True)
class Sample:
    monotonic_seconds: float
    unit_count: int
    totals: np.ndarray[Any, Any]  # For each of COST_NAMES.
    status: dict[str, Any]


def count_socket_bytes(pids: list[int]) -> int:
    """Returns the TCP payload that the processes have sent and received on their open sockets."""
    lines = run_command("ss", "--tcp", "--info", "--processes", "--oneline").decode().splitlines()
    return sum(int(count) for line in lines if any(f"pid={pid}," in line for pid in pids)
               for count in re.findall(r"bytes_(?:acked|received):(\d+)", line))


def count_written_bytes(pid: int) -> int:
    counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(counters["write_bytes"])


def take_sample(binary: Path, cluster: dict[str, Any]) -> Sample:
    server_pids, worker_pids = ([entry["pid"] for entry in cluster["processes"]
                                 if entry["role"] == role] for role in ["server", "worker"])
    socket_bytes = count_socket_bytes(server_pids)
    status = json.loads(run_command(binary, "status", "--json", "--coordinators",
                                    cluster["coordinators"], "--credentials",
                                    cluster["credentials"]))
    totals = [socket_bytes, sum(map(count_written_bytes, server_pids)),
              *(1e6 * sum(read_cpu_seconds(f"/proc/{pid}/stat") for pid in pids)
                for pids in [server_pids, worker_pids])]
    return Sample(time.monotonic(), status["committed_unit_count"], np.array(totals), status)


class TraceReader:
    """Follows the workers' traces, which have a line for each event and unit."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: dict[Path, int] = {}
        self.unit_count = 0
        self.attempts: dict[str, dict[str, float]] = {}  # The first time of each event.

    def read_new_events(self) -> None:
        for path in self._directory.glob("*.tsv"):
            with path.open() as trace_file:
                trace_file.seek(self._offsets.get(path, 0))
                lines = trace_file.read().split("\n")[:-1]
            self._offsets[path] = self._offsets.get(path, 0) + sum(len(line) + 1 for line in lines)
            for seconds, _, event, attempt_id, _, _ in (line.split("\t") for line in lines):
                self.attempts.setdefault(attempt_id, {}).setdefault(event, float(seconds))
                self.unit_count += event == "committed"


def print_latencies(first: Sample, last: Sample, traces: TraceReader, run_size: int) -> None:
    attempts = [times for times in traces.attempts.values()
                if first.monotonic_seconds < times.get("committed", 0) <= last.monotonic_seconds]
    example_count = (last.unit_count - first.unit_count) * run_size
    key_count, table_bytes = (sum(server[name] for server in last.status["servers"])
                              for name in ["row_count", "table_bytes"])
    print(f"  {example_count / (last.monotonic_seconds - first.monotonic_seconds):.0f} examples/s, "
          f"{example_count / len(attempts):.0f} rows in a push, "
          f"{key_count / 2 / last.unit_count / run_size:.2f} new keys for each example, "
          f"{2 * table_bytes / key_count:.1f} B of memory for each key in both replicas")
    for phase, (start, end) in PHASES.items():
        percentiles_ms = 1000 * np.percentile([times[end] - times[start] for times in attempts],
                                              [50, 90, 99])
        print("  {}: p50 {:.1f}, p90 {:.1f}, p99 {:.1f} ms".format(phase, *percentiles_ms))
    commit_gaps = np.diff(sorted(times["committed"] for times in attempts))
    print(f"  longest commit gap: {1000 * commit_gaps.max():.0f} ms", flush=True)


def record_keys(data: str, run_size: int, path: Path) -> int:
    """Writes equally many keys for each unit, at most 2% fewer than it has; returns that number."""
    if not path.exists():
        units = [examples.distinct_keys.copy()
                 for examples in spotps.read_examples(data, row_count=run_size)]
        key_count = min(map(len, units))
        with path.with_suffix(".tmp").open("wb") as key_file:
            for keys in units:
                key_file.write(keys[:key_count].tobytes())
        path.with_suffix(".count").write_text(str(key_count))
        path.with_suffix(".tmp").rename(path)
    return int(path.with_suffix(".count").read_text())


def count_share_keys(run_size: int) -> int:
    """Returns the keys of a unit of the part `share`."""
    return round(KEYS_PER_EXAMPLE * run_size / SERVER_PAIR_COUNT)


def list_custom_options(arguments: argparse.Namespace, worker: list[object]) -> list[str]:
    return ["--model=custom",
            *(f"--table={table}:wire={arguments.wire}" for table in REPLAY_TABLES),
            f"--worker-command=exec {shlex.join(map(str, worker))}", "--no-in-flight-limit"]


def list_job_options(arguments: argparse.Namespace, part: str) -> list[str]:
    if part == "share":
        interval_us = round(1e6 * arguments.workers * arguments.run_size / arguments.rate)
        return [*list_custom_options(arguments, [
            arguments.binary.with_name("deep_share_worker"), count_share_keys(arguments.run_size),
            SHARE_KEY_SPACE_SIZE, SHARE_INITIAL_KEY_COUNT, interval_us]),
            f"--shards={SHARE_SHARD_COUNT}", f"--partitions={UNITS_PER_WINDOW}", "--clocks=10000"]
    distinct_row_count = (NEW_KEYS_PER_EXAMPLE * arguments.rows / KEY_COEFFICIENT) ** (
        1 / KEY_EXPONENT)
    row_count = max(round(distinct_row_count / arguments.run_size), 1) * arguments.run_size
    data = f"synthetic:rows={row_count},seed=1,click_rate=0.03,scale=36"
    if part == "replay":
        key_path = arguments.directory / f"deep-traffic-{row_count}-{arguments.run_size}.keys"
        worker = [arguments.binary.with_name("pull_push_worker"), key_path,
                  record_keys(data, arguments.run_size, key_path), 1]
        return [*list_custom_options(arguments, worker), f"--partitions={4 * arguments.workers}",
                "--clocks=100000"]
    return ["--model=dcn", f"--data={data}", "--order=time", f"--unit-size={arguments.run_size}",
            f"--epochs={min(JOB_ROW_COUNT // row_count, MAX_EPOCH_COUNT)}",
            *(["--cross-layers=0", "--hidden-units=1"] if part == "sparse" else [])]


def measure_job(arguments: argparse.Namespace, part: str, train_arguments: list[str],
                directory: Path) -> np.ndarray[Any, Any]:
    """Returns the costs of an example."""
    is_share = part == "share"
    skipped_rows = (SHARE_INITIAL_KEY_COUNT // count_share_keys(arguments.run_size)
                    * arguments.run_size if is_share else 0)
    command = [arguments.binary, "train", "--tls", "--dashboard=off", f"--output={directory}/out",
               f"--workers={arguments.workers}",
               f"--servers={2 if is_share else arguments.servers}",
               *list_job_options(arguments, part), *train_arguments]
    traces = TraceReader(directory / "traces")
    with (directory / "log").open("w") as log_file, subprocess.Popen(
            command, stdout=log_file, stderr=log_file,
            env={**os.environ, "SPOTPS_TRACE_DIRECTORY": str(directory / "traces")}) as process:

        def sample_after_rows(row_count: int) -> Sample:
            while traces.unit_count * arguments.run_size - skipped_rows < row_count:
                if process.poll() is not None:
                    sys.exit((directory / "log").read_text()[-4000:])
                time.sleep(POLL_INTERVAL_SECONDS)
                traces.read_new_events()
            return take_sample(arguments.binary,
                               json.loads((directory / "out/cluster.json").read_text()))

        try:
            # The workers have then opened their connections.
            first = sample_after_rows(3 * arguments.workers * arguments.run_size)
            last = sample_after_rows(int(arguments.rows))
            traces.read_new_events()
        finally:
            process.terminate()
    print_latencies(first, last, traces, arguments.run_size)
    example_count = (last.unit_count - first.unit_count) * arguments.run_size
    pair_count = SERVER_PAIR_COUNT if is_share else 1
    return np.asarray(pair_count * (last.totals - first.totals) / example_count)


def main() -> None:
    parser = make_parser(__doc__, "for the job's files", worker_count=4, server_count=3)
    parser.add_argument("--binary", type=Path, default=SPOTPS_BINARY)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS[:2])
    parser.add_argument("--rows", type=float, default=1e7)
    parser.add_argument("--run-size", type=int, default=20_000, help="rows in a unit")
    parser.add_argument("--wire", default="int2", help="of the parts `replay` and `share`")
    parser.add_argument("--rate", type=float, default=2e7,
                        help="the most examples in a second of the part `share`")
    arguments, train_arguments = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    costs = {}
    for part in arguments.parts:
        print(f"{part}:", flush=True)
        with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory:
            costs[part] = measure_job(arguments, part, train_arguments, Path(directory))
    if {"sparse", "total"} <= costs.keys():
        costs["dense"] = costs["total"] - costs["sparse"]
    print("example", *(f"{name:>10}" for name in COST_NAMES))
    for part, values in costs.items():
        print(f"{part:7}", *(f"{value:10.2f}" for value in values))


if __name__ == "__main__":
    main()
