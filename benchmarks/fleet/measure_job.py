#!/usr/bin/env python3
"""Runs `spotps submit` on a standing cluster, samples `status`, and prints the job's figures.

Everything after `--` is the command. SPOTPS_COORDINATORS, and SPOTPS_CREDENTIALS if the cluster has
TLS, must be set. The steady figures cover 20% to 95% of the rows.
"""

import argparse
import bisect
import itertools
import json
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class Sample:
    seconds: float
    status: dict[str, Any]

    @property
    def example_count(self) -> int:
        return int((self.status.get("totals") or {}).get("example_count", 0))

    @property
    def server_cpu_seconds(self) -> dict[str, float]:
        return {server["name"]: server["cpu_seconds"] for server in self.status["servers"]}


def sum_server_cpu_seconds(samples: list[Sample]) -> float:
    """Sums the increases, because a server's total is 0 once it is lost or restarts."""
    totals = [sample.server_cpu_seconds for sample in samples]
    return sum(max(seconds - (earlier.get(name) or seconds), 0)
               for earlier, later in itertools.pairwise(totals) for name, seconds in later.items())


def sample_status(binary: str, start_time: float, has_ended: threading.Event,
                  samples: list[Sample]) -> None:
    while not has_ended.wait(SAMPLE_INTERVAL_SECONDS):
        result = subprocess.run([binary, "status", "--json"], capture_output=True, check=False)
        if result.returncode == 0 and (status := json.loads(result.stdout))["phase"] in (
                "running", "sealed"):
            samples.append(Sample(time.monotonic() - start_time, status))


def summarize_samples(samples: list[Sample]) -> dict[str, Any]:
    """Requires two samples with different example counts."""
    def find_sample(example_count: float) -> Sample:
        return next(sample for sample in samples if sample.example_count >= example_count)

    def count_examples(seconds: float) -> int:
        index = bisect.bisect(samples, seconds, key=lambda sample: sample.seconds)
        return samples[index - 1].example_count if index > 0 else 0

    total_count = samples[-1].example_count
    first, last, end = (find_sample(fraction * total_count) for fraction in (0.2, 0.95, 1))
    steady_samples = samples[samples.index(first):samples.index(last) + 1]
    steady_count = max(last.example_count - first.example_count, 1)
    advance_times = [next(group).seconds for count, group in itertools.groupby(
        samples, lambda sample: sample.example_count) if count > 0]
    usage = {name: float(value) - float(first.status["counters"]["worker_usage"][name])
             for name, value in last.status["counters"]["worker_usage"].items()}
    return {
        "example_count": total_count,
        "planned_seconds": samples[0].seconds,
        "first_commit_seconds": advance_times[0],
        "last_commit_seconds": end.seconds,
        "max_commit_gap_seconds": max(
            (later - earlier for earlier, later in itertools.pairwise(advance_times)), default=0),
        "steady_million_examples_per_second":
            steady_count / max(last.seconds - first.seconds, SAMPLE_INTERVAL_SECONDS) / 1e6,
        "server_cpu_us_per_example": sum_server_cpu_seconds(steady_samples) / steady_count * 1e6,
        "worker_cpu_us_per_example": usage["cpu_seconds"] / steady_count * 1e6,
        "sent_bytes_per_example": usage["sent_bytes"] / steady_count,
        "received_bytes_per_example": usage["received_bytes"] / steady_count,
        "mean_worker_count": statistics.fmean(
            sample.status["worker_count"] for sample in samples if sample.seconds <= end.seconds),
        "bottlenecks": Counter(sample.status["bottleneck"] for sample in steady_samples),
        "useful_worker_count": sorted(sample.status.get("useful_worker_count", 0)
                                      for sample in steady_samples)[len(steady_samples) // 2],
        "million_examples_in_each_second": " ".join(
            f"{(count_examples(second + 1) - count_examples(second)) / 1e6:.0f}"
            for second in range(int(end.seconds) + 1))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.add_argument("--samples", type=Path, help="writes every sample there, as JSON lines")
    parser.add_argument("--timeout-seconds", type=float, default=600)
    parser.add_argument("command", nargs="+", help="@FILE stands for the lines of FILE")
    arguments = parser.parse_args()
    samples: list[Sample] = []
    has_ended = threading.Event()
    start_unix_seconds, start_time = time.time(), time.monotonic()
    sampler = threading.Thread(target=sample_status,
                               args=(arguments.command[0], start_time, has_ended, samples))
    sampler.start()
    exit_status = subprocess.call(["timeout", str(arguments.timeout_seconds), *arguments.command],
                                  stdout=sys.stderr)
    summary: dict[str, Any] = {"exit_status": exit_status, "start_unix_seconds": start_unix_seconds,
                               "wall_seconds": time.monotonic() - start_time}
    has_ended.set()
    sampler.join()
    if arguments.samples:
        arguments.samples.write_text("".join(f"{json.dumps(vars(sample))}\n" for sample in samples))
    if samples and samples[-1].example_count > 0:
        summary |= summarize_samples(samples)
    print(json.dumps({name: round(value, 3) if isinstance(value, float) else value
                      for name, value in summary.items()}))
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
