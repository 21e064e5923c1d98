"""Samples the memory, descriptors, CPU time and disk use of a local cluster's processes."""

import collections
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 5
INTERVAL_COUNT = 6
MEGABYTE = 1e6

# Maps "<role> <quantity>" to the largest value among the processes of that role.
Sample = dict[str, float]


def measure_disk_use(directory: str) -> float:
    block_count = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            with contextlib.suppress(FileNotFoundError):
                block_count += Path(parent, file_name).stat().st_blocks
    return block_count * 512 / MEGABYTE


def measure_process(entry: dict[str, Any]) -> dict[str, float]:
    directory = Path("/proc") / str(entry["pid"])
    arguments = os.fsdecode((directory / "cmdline").read_bytes()).split("\0")[1:-1]
    if "command" in entry and arguments != entry["command"][1:]:
        return {}  # The process has exited, and its ID may have been reused.
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    resident_size, shared_size = (int(page_count) * os.sysconf("SC_PAGE_SIZE") / MEGABYTE
                                  for page_count in (directory / "statm").read_text().split()[1:3])
    values = {"RSS MB": resident_size,
              "CPU s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
              "descriptors": len(os.listdir(directory / "fd"))}
    if "data_directory" in entry:
        values["disk MB"] = measure_disk_use(entry["data_directory"])
    if entry["role"] == "etcd":
        database_path = next(Path(entry["data_directory"]).rglob("snap/db"), None)
        values["database MB"] = database_path.stat().st_size / MEGABYTE if database_path else 0
    elif entry["role"] == "worker":
        values["private MB"] = resident_size - shared_size
    return values


def take_sample(cluster_path: Path) -> Sample:
    sample: Sample = collections.defaultdict(float)
    for entry in json.loads(cluster_path.read_text())["processes"]:
        with contextlib.suppress(OSError):  # The process has exited.
            for quantity, value in measure_process(entry).items():
                key = f"{entry['role']} {quantity}"
                sample[key] = max(sample[key], value)
    return sample


def monitor_resources(process: subprocess.Popen[bytes],
                      output_directory: Path) -> list[tuple[float, Sample]]:
    """Returns (monotonic time, sample) pairs, once process has exited."""
    samples = []
    while process.poll() is None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(SAMPLE_INTERVAL_SECONDS)
        if (output_directory / "cluster.json").exists():
            sample = take_sample(output_directory / "cluster.json")
            if "worker RSS MB" in sample:
                samples.append((time.monotonic(), sample))
    return samples


def print_resource_table(samples: list[tuple[float, Sample]], start_time: float,
                         end_time: float) -> None:
    """Prints the peaks of equal intervals, since single samples hide growth under a sawtooth."""
    interval_seconds = (end_time - start_time) / INTERVAL_COUNT
    peaks: dict[int, Sample] = {}
    for sample_time, sample in samples:
        if start_time <= sample_time < end_time:
            peak = peaks.setdefault(int((sample_time - start_time) / interval_seconds), {})
            peak.update({key: max(value, peak.get(key, 0)) for key, value in sample.items()})
    print(f"{'largest process until second':30}" +
          "".join(f"{(index + 1) * interval_seconds:9.0f}" for index in peaks))
    for key in sorted({key for peak in peaks.values() for key in peak}):
        print(f"{key:30}" + "".join(f"{peak.get(key, 0):9.1f}" for peak in peaks.values()),
              flush=True)
