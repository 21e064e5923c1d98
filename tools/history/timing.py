"""Checks that a failed worker's units run elsewhere within 10 s, and that min_clock advances."""

import itertools
import math
from dataclasses import dataclass
from typing import Iterable, Iterator

import numpy as np

from .outcomes import describe_attempt, list_winners
from spotps.faults.records import AppliedFault

from .records import Attempt, History, Violation

LIMIT_SECONDS = 10
# These belong to a worker's machine, so they also affect a replacement process.
MACHINE_FAULT_KINDS = ("cut", "hang", "slow")


@dataclass(frozen=True)
class Delay:
    kind: str
    description: str
    seconds: float


def get_commit_times(history: History) -> dict[tuple[int, int], float]:
    """A unit was committed by the first acknowledgement of it or of any later commit."""
    winners = list_winners(history)[::-1]
    times = np.minimum.accumulate(
        [winner.end_time if winner.outcome == "saved" else math.inf for winner in winners])
    return {unit: time for winner, time in zip(winners, times) for unit in winner.list_units()}


def compute_uptime_seconds(history: History, start_time: float, end_time: float) -> float:
    return end_time - start_time - sum(max(0, min(end_time, end) - max(start_time, start))
                                       for start, end in history.outages)


def is_affected(attempt: Attempt, fault: AppliedFault) -> bool:
    is_target = attempt.worker_name == fault.name and (
        fault.kind in MACHINE_FAULT_KINDS or attempt.pid == fault.pid)
    return (is_target and attempt.end_time > fault.start_time and
            attempt.start_time < (fault.end_time or math.inf))


def measure_reassignments(history: History) -> Iterator[Delay]:
    """From a fault to the commit of each unit that its target held, or to its next attempt."""
    commit_times = get_commit_times(history)
    start_times: dict[tuple[int, int], list[float]] = {}
    for attempt in history.attempts:
        for unit in attempt.list_units():
            start_times.setdefault(unit, []).append(attempt.start_time)
    for fault, attempt in itertools.product(history.faults, history.attempts):
        # The workload itself holds a unit of the last clock.
        if attempt.clock == history.clock_count - 1 or not is_affected(attempt, fault):
            continue
        stall_time = max(fault.start_time, attempt.start_time)
        recovery_time = max(
            min([commit_times.get(unit, math.inf),
                 *(time for time in start_times[unit] if time > attempt.start_time)])
            for unit in attempt.list_units())
        if recovery_time > stall_time:
            yield Delay("slow_reassignment",
                        f"{describe_attempt(attempt)}, after {fault.kind} at {stall_time:.3f},",
                        compute_uptime_seconds(history, stall_time, recovery_time))


def measure_clock_stalls(history: History) -> Iterator[Delay]:
    """Also covers the units in a worker's queue, which its program never sees."""
    completion_times = [-math.inf] * (history.clock_count - 1)
    for (_, clock), time in get_commit_times(history).items():
        if clock < len(completion_times):
            completion_times[clock] = max(completion_times[clock], time)
    advance_times = np.maximum.accumulate(completion_times)
    for clock, (start_time, end_time) in enumerate(itertools.pairwise(advance_times), start=1):
        yield Delay("clock_stall", f"min_clock {clock}, from {start_time:.3f},",
                    compute_uptime_seconds(history, start_time, end_time))


def measure_unit_stalls(history: History) -> Iterator[Delay]:
    """The time for which each unit is the oldest uncommitted one, for jobs with long clocks."""
    commit_times = get_commit_times(history)
    units = sorted(commit_times, key=lambda unit: unit[::-1])
    advance_times = np.maximum.accumulate([commit_times[unit] for unit in units])
    for unit, (start_time, end_time) in zip(units[1:], itertools.pairwise(advance_times)):
        # The time of the last commits is unknown if their workers died before the answer.
        if end_time < math.inf:
            yield Delay("unit_stall", f"the oldest unit {unit}, from {start_time:.3f},",
                        compute_uptime_seconds(history, start_time, end_time))


def check_timing(history: History) -> Iterator[Violation]:
    return check_delays([*measure_reassignments(history), *measure_clock_stalls(history)])


def check_delays(delays: Iterable[Delay]) -> Iterator[Violation]:
    for delay in delays:
        if delay.seconds > LIMIT_SECONDS:
            yield Violation(delay.kind, f"{delay.description} waited {delay.seconds:.1f} s; "
                            f"expected at most {LIMIT_SECONDS} s")
