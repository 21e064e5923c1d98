#!/usr/bin/env python3
"""Reports the commit rate, the longest gap between commits and push p99 during each fault of a job.

`collect` reduces a worker's trace on standard input to one line for each commit.
`report PERIODS FILE...` merges those. PERIODS has lines of `UNIX_SECONDS DURATION_SECONDS NAME`.
A period's rate is relative to that of the last preceding period named `normal`.
journal/degraded-fleet.md lists the faults.
"""

import argparse
import itertools
import sys
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple


class Commit(NamedTuple):
    unix_seconds: float
    push_seconds: float
    unit_count: float


def collect_commits(trace_lines: Iterable[str]) -> Iterator[Commit]:
    push_times: dict[str, float] = {}
    # An event has one line for each unit of its attempt.
    for (event, attempt_id), group in itertools.groupby(
            (line.split("\t") for line in trace_lines if line.endswith("\n")),
            lambda fields: (fields[2], fields[3])):
        times = [float(fields[1]) for fields in group]
        if event == "push_started":
            push_times[attempt_id] = times[0]
        elif event == "committed":
            yield Commit(times[0], times[0] - push_times.pop(attempt_id), len(times))


def print_report(periods_path: Path, commit_paths: list[Path]) -> None:
    all_commits = sorted(Commit(*map(float, line.split())) for path in commit_paths
                         for line in path.read_text().splitlines())
    normal_rate = float("nan")
    for line in periods_path.read_text().splitlines():
        start_text, duration_text, name = line.split(maxsplit=2)
        start_time, duration = float(start_text), float(duration_text)
        commits = [commit for commit in all_commits
                   if 0 <= commit.unix_seconds - start_time < duration]
        rate = sum(commit.unit_count for commit in commits) / duration
        if name == "normal":
            normal_rate = rate
        times = [start_time, *(commit.unix_seconds for commit in commits), start_time + duration]
        max_gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        latencies = sorted(commit.push_seconds for commit in commits) or [float("nan")]
        print(f"{name:44}{rate:7.0f} units/s {rate / normal_rate:5.0%}, longest gap "
              f"{max_gap:.2f} s, push p99 {latencies[len(latencies) * 99 // 100]:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["collect", "report"])
    parser.add_argument("paths", type=Path, nargs="*")
    arguments = parser.parse_args()
    if arguments.action == "report":
        return print_report(arguments.paths[0], arguments.paths[1:])
    for commit in collect_commits(sys.stdin):
        print(f"{commit.unix_seconds:.4f} {commit.push_seconds:.4f} {commit.unit_count}",
              flush=True)


if __name__ == "__main__":
    main()
