#!/usr/bin/env python3
"""Trains a table of --parameters, loses a server, exports, warm-starts and reads every value back.

Give each machine the same options, and one role: `work` on the workers, `kill-server` on the one
server that is lost, and `submit`, which prints the figures. SPOTPS_COORDINATORS, and
SPOTPS_CREDENTIALS if the cluster has TLS, must be set; `work` needs a worker's credentials.
Rows have 64 float16 values, and keys are skewed. A wrong value pauses the job, and `submit` fails.
"""

import argparse
import itertools
import json
import math
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

DIMENSION = 64
KEYS_PER_UNIT = 20_000  # As in huge_table_worker.cc.
TABLE = f"rows:float32:{DIMENSION}:sgd:learning_rate=1:storage=float16:wire=bfloat16"
SAMPLE_INTERVAL_SECONDS = 0.2

Sample = tuple[float, dict[str, Any]]


def fetch_status(arguments: argparse.Namespace) -> dict[str, Any]:
    result = subprocess.run([arguments.binary, "status", "--json"], capture_output=True,
                            check=False)
    return dict(json.loads(result.stdout)) if result.returncode == 0 else {"phase": "unknown"}


def kill_server(arguments: argparse.Namespace) -> None:
    """Sends SIGKILL after a fifth of the training. The drain ends the wait for a restart."""
    deadline = time.monotonic() + arguments.timeout_seconds
    while time.monotonic() < deadline:
        status = fetch_status(arguments)
        if (status["phase"] == "running" and
                status["min_clock"] >= arguments.fill_clocks + arguments.training_clocks // 5):
            os.kill(arguments.server_pid, signal.SIGKILL)
            time.sleep(1)
            sys.exit(subprocess.call([arguments.binary, "drain-server", "--no-wait",
                                      arguments.server_name]))
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def run_job(arguments: argparse.Namespace, name: str, clock_count: int,
            *options: str) -> tuple[list[Sample], float]:
    """Returns the samples and the seconds to the exit. The warm-started job is not exported."""
    command = [arguments.binary, "submit", "--model=custom", f"--table={TABLE}",
               f"--partitions={arguments.partitions}", f"--clocks={clock_count}",
               "--no-in-flight-limit", f"--output={arguments.output}/{name}", *options]
    samples: list[Sample] = []
    peak_kib, start_time = 0, time.monotonic()
    with subprocess.Popen(command, stdout=sys.stderr) as process:
        while process.poll() is None:
            memory_text = Path(f"/proc/{process.pid}/status").read_text()
            if match := re.search(r"VmHWM:\s+(\d+)", memory_text):
                peak_kib = int(match[1])
            status = fetch_status(arguments)
            seconds = time.monotonic() - start_time
            if status["phase"] in ("running", "sealed"):
                samples.append((seconds, status))
            if seconds > arguments.timeout_seconds or (
                    status["phase"] == "sealed" and name == "second"):
                subprocess.run([arguments.binary, "cancel"], check=False, stdout=sys.stderr)
                process.wait()
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    is_complete = bool(samples) and samples[-1][1]["phase"] == "sealed" and name == "second"
    if process.returncode != 0 and not is_complete:
        sys.exit(f"the {name} job exited with status {process.returncode}")
    print(f"{name} job: the submitter's peak memory is {peak_kib >> 10} MiB", flush=True)
    return samples, time.monotonic() - start_time


def find_clock(samples: list[Sample], clock: int) -> int:
    return next((index for index, (_, status) in enumerate(samples)
                 if status["min_clock"] >= clock), len(samples) - 1)


def describe_rate(samples: list[Sample]) -> str:
    seconds = max(samples[-1][0] - samples[0][0], SAMPLE_INTERVAL_SECONDS)
    unit_count = samples[-1][1]["committed_unit_count"] - samples[0][1]["committed_unit_count"]
    commit_times = [next(group)[0] for _, group in itertools.groupby(
        samples, lambda sample: int(sample[1]["committed_unit_count"]))]
    gap_seconds = max((end - start for start, end in itertools.pairwise(commit_times)), default=0)
    return (f"{seconds:.1f} s, {unit_count * KEYS_PER_UNIT / seconds / 1e6:.1f}M keys/s, "
            f"longest gap {gap_seconds:.1f} s")


def print_training(arguments: argparse.Namespace, samples: list[Sample]) -> None:
    first_index = find_clock(samples, arguments.fill_clocks)
    last_index = find_clock(samples, arguments.fill_clocks + arguments.training_clocks)
    print("insertion:", describe_rate(samples[:first_index + 1]))
    servers = samples[first_index][1]["servers"]
    print(f"server memory: {sum(server['table_bytes'] for server in servers) / 1e9:.1f} GB of rows")
    degraded = [index for index in range(first_index, len(samples))
                if samples[index][1]["under_replicated_shard_count"] > 0]
    if not degraded:
        return print("training without a lost server:",
                     describe_rate(samples[first_index:last_index + 1]))
    loss_index, end_index = max(degraded[0] - 1, first_index), degraded[-1] + 1
    print("training before the loss:", describe_rate(samples[first_index:loss_index + 1]))
    print("training after the loss:",
          describe_rate(samples[loss_index:max(min(end_index, last_index), loss_index) + 1]))
    print(f"redundancy: after {samples[end_index][0] - samples[loss_index][0]:.1f} s"
          if end_index < len(samples) else "redundancy: not regained before the job's end")
    if end_index < last_index:
        print("training with redundancy:", describe_rate(samples[end_index:last_index + 1]))


def submit_jobs(arguments: argparse.Namespace) -> None:
    model_gb = arguments.keys * (8 + 2 * DIMENSION) / 1e9
    clock_count = arguments.fill_clocks + arguments.training_clocks
    samples, exit_seconds = run_job(arguments, "first", clock_count,
                                    f"--servers={arguments.servers}")
    print_training(arguments, samples)
    seconds = exit_seconds - samples[find_clock(samples, clock_count)][0]
    print(f"export: {model_gb:.1f} GB in {seconds:.1f} s, {model_gb / seconds:.2f} GB/s")
    server_count = sum(server["state"] != "lost" for server in samples[-1][1]["servers"])
    samples, _ = run_job(arguments, "second", arguments.fill_clocks, f"--servers={server_count}",
                         f"--init-model={arguments.output}/first/model")
    first_index = find_clock(samples, 0)
    seconds = samples[first_index][0]
    print(f"warm start: {seconds:.1f} s from the command's start, {model_gb / seconds:.2f} GB/s")
    print(f"all {arguments.keys * DIMENSION} values are exact:",
          describe_rate(samples[first_index:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["submit", "work", "kill-server"])
    parser.add_argument("--parameters", type=float, default=40e9)
    parser.add_argument("--partitions", type=int, default=120)
    parser.add_argument("--training-clocks", type=int, default=128,
                        help="times --partitions, at most 15360")
    parser.add_argument("--binary", default="spotps")
    parser.add_argument("--timeout-seconds", type=float, default=400, help="of one job")
    parser.add_argument("--servers", type=int, default=24, help="for submit")
    parser.add_argument("--output", help="for submit; all machines must reach it")
    parser.add_argument("--worker-binary", default="huge_table_worker", help="for work")
    parser.add_argument("--threads", type=int, default=4, help="for work")
    parser.add_argument("--server-pid", type=int, help="for kill-server")
    parser.add_argument("--server-name", help="for kill-server")
    arguments = parser.parse_args()
    arguments.keys = round(arguments.parameters / DIMENSION)
    arguments.fill_clocks = math.ceil(arguments.keys / KEYS_PER_UNIT / arguments.partitions)
    if arguments.role == "work":
        os.execvp(arguments.worker_binary, [arguments.worker_binary, *map(str, (
            arguments.keys, arguments.training_clocks, arguments.threads))])
    if arguments.role == "submit" and arguments.output:
        return submit_jobs(arguments)
    if arguments.role == "kill-server" and arguments.server_pid and arguments.server_name:
        return kill_server(arguments)
    parser.error("submit requires --output, and kill-server --server-pid and --server-name")


if __name__ == "__main__":
    main()
