#!/usr/bin/env python3
"""Shows where a job's time goes, from each machine's counters and each worker's trace.

`collect` reduces one machine's records to those of one job, as JSON. `report` merges them into
tables. It needs only the standard library, and clocks that agree.
"""

import argparse
import bisect
import itertools
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime, time as TimeOfDay
from pathlib import Path
from typing import Any

from record_machine import CPU_STATES

Attempt = dict[str, float]  # The seconds from the job's start to each event.
Machine = dict[str, Any]

# A worker with several attempts is in the first of these states that one of them is in.
STATES = {"computing": ("pull_finished", "push_started"),
          "pulling": ("pull_started", "pull_finished"),
          "staging": ("push_started", "staged"),
          "committing": ("staged", "committed")}


def collect_attempts(directory: Path, start_time: float, end_time: float) -> list[Attempt]:
    attempts: defaultdict[str, Attempt] = defaultdict(dict)
    for path in directory.glob("*.tsv"):
        for line in path.read_text().split("\n")[:-1]:
            _, unix_time, event, attempt_id, _, clock = line.split("\t")
            if start_time <= float(unix_time) <= end_time and int(clock) >= 0:
                attempts[attempt_id][event] = round(float(unix_time) - start_time, 3)
    return [attempt for attempt in attempts.values() if "granted" in attempt]


def collect_export_times(log_path: Path, start_time: float, end_time: float) -> list[float]:
    """Returns the seconds from the job's start to the end of each shard's export."""
    day = datetime.fromtimestamp(start_time)
    times = (datetime.combine(day, TimeOfDay.fromisoformat(text)).timestamp() for text in
             re.findall(r"^(\S+) \w+ step: writing shard", log_path.read_text(), re.MULTILINE))
    return [round(time - start_time, 3) for time in times if start_time <= time <= end_time]


def collect_machine(arguments: argparse.Namespace) -> Machine:
    start_time, end_time = arguments.start, arguments.start + arguments.seconds
    samples = [json.loads(line) for line in arguments.counters.read_text().split("\n")[:-1]]
    return {"name": arguments.name, "role": arguments.role,
            "samples": [sample | {"seconds": round(sample["unix_seconds"] - start_time, 3)}
                        for sample in samples
                        if start_time - 1 <= sample["unix_seconds"] <= end_time + 1],
            "attempts": collect_attempts(arguments.traces, start_time, end_time),
            "export_times": collect_export_times(arguments.log, start_time, end_time)
            if arguments.log else []}


def format_quantiles(values: Iterable[float], fractions: Iterable[float], digit_count: int) -> str:
    ordered = sorted(values)
    return " | ".join(f"{ordered[int(fraction * (len(ordered) - 1))]:.{digit_count}f}"
                      for fraction in fractions)


def list_times(machine: Machine, event: str) -> list[float]:
    return sorted(attempt[event] for attempt in machine["attempts"] if event in attempt)


def measure_usage(machine: Machine, start: float, end: float) -> dict[str, float]:
    """Returns percentages of the time, and rates for each second."""
    samples = machine["samples"]
    times = [sample["seconds"] for sample in samples]
    first, last = (samples[max(bisect.bisect(times, seconds) - 1, 0)] for seconds in (start, end))
    change = {name: last[name] - first[name] for name in first}
    seconds = max(change["seconds"], 1e-9)
    core_seconds = max(sum(change[state] for state in CPU_STATES), 1e-9)
    idle_seconds = change["idle"] + change["iowait"]
    other_seconds = core_seconds - idle_seconds - change["steal"] - change["spotps"]
    return {"spotps, %": 100 * change["spotps"] / core_seconds,
            "Other CPU, %": 100 * other_seconds / core_seconds,
            "Stolen, %": 100 * change["steal"] / core_seconds,
            "Idle, %": 100 * idle_seconds / core_seconds,
            "Disk busy, %": 100 * change["disk_seconds"] / seconds,
            "MB/s": change["bytes"] / seconds / 1e6,
            "Retransmissions/s": change["retransmissions"] / seconds}


def measure_states(attempts: list[Attempt], start: float, end: float) -> Counter[str]:
    changes = sorted((min(max(attempt[event], start), end), state, step)
                     for attempt in attempts for state, events in STATES.items()
                     if all(event in attempt for event in events)
                     for event, step in zip(events, (1, -1)))
    open_counts: Counter[str] = Counter()
    seconds: defaultdict[str, float] = defaultdict(float)
    for (time, state, step), (next_time, _, _) in itertools.pairwise(changes):
        open_counts[state] += step
        seconds[next((name for name in STATES if open_counts[name] > 0), "without a run")] += (
            next_time - time)
    return Counter({name: round(1000 * value) for name, value in seconds.items()})


def print_usage(machines: list[Machine], start: float, end: float) -> None:
    print(f"\nFrom {start:.0f} to {end:.0f} s: the median machine (least; greatest)\n")
    for role in sorted({machine["role"] for machine in machines}):
        usages = {machine["name"]: measure_usage(machine, start, end)
                  for machine in machines if machine["role"] == role and machine["samples"]}
        columns = {name: [usage[name] for usage in usages.values()]
                   for name in next(iter(usages.values()))}
        print(f"- {role}:", "; ".join(
            f"{name} {statistics.median(values):.0f} ({min(values):.0f}; {max(values):.0f})"
            for name, values in columns.items()),
            "; least idle:", *sorted(usages, key=lambda name: usages[name]["Idle, %"])[:3])


def print_report(machines: list[Machine], end_seconds: float) -> None:
    workers = [machine for machine in machines if list_times(machine, "committed")]
    last_commits = {worker["name"]: list_times(worker, "committed")[-1] for worker in workers}
    training_end = max(last_commits.values())
    # The others were revoked before the end, or started later.
    finishers = {name: time for name, time in last_commits.items() if time > 0.9 * training_end}
    first_commits = {worker["name"]: time for worker in workers
                     if (time := list_times(worker, "committed")[0]) < 0.25 * training_end}
    exports = {machine["name"]: max(machine["export_times"])
               for machine in machines if machine["export_times"]}
    print("| Seconds until | Half | 90% | All | The last |\n|---|---|---|---|---|")
    for phase, times in (("First commit", first_commits), ("Last commit", finishers),
                         ("Export", exports)):
        if times:
            print(f"| {phase} of {len(times)} machines | "
                  f"{format_quantiles(times.values(), (0.5, 0.9, 1), 1)} |",
                  *sorted(times, key=times.__getitem__)[:-4:-1], "|")

    print("\n| Step of a run, ms | p50 | p90 | p99 |\n|---|---|---|---|")
    steps = {"starting": ("granted", "pull_started"), **STATES, "all": ("granted", "committed")}
    for name, (first, last) in steps.items():
        durations = (1000 * (attempt[last] - attempt[first]) for worker in workers
                     for attempt in worker["attempts"] if first in attempt and last in attempt)
        print(f"| {name} | {format_quantiles(durations, (0.5, 0.9, 0.99), 0)} |")

    start = statistics.median(first_commits.values())
    end = statistics.quantiles(finishers.values(), n=10)[-1]
    states = sum((measure_states(worker["attempts"], start, end) for worker in workers),
                 Counter[str]())
    print("\nWorkers' time:", ", ".join(f"{name} {100 * value / states.total():.0f}%"
                                        for name, value in states.most_common()))
    for first_second, last_second in itertools.pairwise((0, start, end, end_seconds)):
        print_usage(machines, first_second, last_second)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    collect, report = actions.add_parser("collect"), actions.add_parser("report")
    for action in (collect, report):
        action.add_argument("--seconds", type=float, required=True, help="the job's length")
    collect.add_argument("--start", type=float, required=True, help="the job's, in Unix seconds")
    collect.add_argument("--name", required=True, help="of this machine")
    collect.add_argument("--role", required=True, help="such as worker, server or store")
    collect.add_argument("--counters", type=Path, required=True, help="from record_machine.py")
    collect.add_argument("--traces", type=Path, required=True, help="SPOTPS_TRACE_DIRECTORY")
    collect.add_argument("--log", type=Path, help="a server's, with SPDLOG_LEVEL=debug")
    report.add_argument("paths", type=Path, nargs="+", help="from collect")
    arguments = parser.parse_args()
    if arguments.action == "collect":
        print(json.dumps(collect_machine(arguments)))
    else:
        print_report([json.loads(path.read_text()) for path in arguments.paths], arguments.seconds)


if __name__ == "__main__":
    main()
