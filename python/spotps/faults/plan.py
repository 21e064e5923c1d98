"""Expands a scenario into a timeline that depends only on the scenario and the cluster's size."""

import heapq
import itertools
import math
import random
from dataclasses import dataclass
from typing import Iterator

from .errors import FaultToolError
from .scenario import FaultSpec, Scenario

RESTARTING_KINDS = ("warn", "kill", "silence", "empty_disk", "old_disk")
# The time that a restarted process gets to rejoin before it can be chosen again.
REJOIN_SECONDS = 1


@dataclass(frozen=True)
class Step:
    """The start or the end of one occurrence of a fault."""

    time_seconds: float
    occurrence_id: int
    fault: FaultSpec
    indexes: list[int]
    is_start: bool


def generate_start_times(scenario: Scenario, fault_index: int) -> Iterator[tuple[float, int]]:
    fault = scenario.faults[fault_index]
    generator = random.Random(f"{scenario.seed} times {fault_index}")
    time_seconds = fault.at_seconds
    while True:
        if fault.rate_per_hour:
            time_seconds += generator.expovariate(fault.rate_per_hour / 3600)
        if time_seconds >= min(fault.until_seconds, scenario.duration_seconds):
            return
        yield time_seconds, fault_index
        if fault.every_seconds:
            time_seconds += fault.every_seconds
        elif not fault.rate_per_hour:
            return


class TargetChooser:
    """Draws targets among the processes that no earlier fault still affects."""

    def __init__(self, scenario: Scenario, counts_by_role: dict[str, int]) -> None:
        self._scenario = scenario
        self._counts_by_role = counts_by_role
        self._generator = random.Random(f"{scenario.seed} targets")
        self._busy_until: dict[tuple[str, int], float] = {}
        for fault in scenario.faults:
            if fault.role == "zone" and counts_by_role["zone"] == 0:
                raise FaultToolError("role is 'zone', but train has no --zones")
            if fault.indexes and max(fault.indexes) >= counts_by_role[fault.role]:
                raise FaultToolError(f"indexes is {fault.indexes}, but the cluster has "
                                     f"{counts_by_role[fault.role]} of role {fault.role!r}")

    def choose_indexes(self, fault: FaultSpec, start_seconds: float) -> list[int]:
        if fault.kind == "join" or fault.active:
            return []
        # A slowdown combines with other faults; a server and a coordinator share a machine.
        role = fault.role if fault.role in ("worker", "zone") else "machine"
        group = "slow" if fault.kind == "slow" else role
        total_count = self._counts_by_role[fault.role]
        candidates = [index for index in range(total_count)
                      if self._busy_until.get((group, index), 0) <= start_seconds]
        count = max(1, round(fault.fraction * total_count)) if fault.fraction else fault.count
        indexes = fault.indexes or self._generator.sample(candidates, min(count, len(candidates)))
        for index in indexes:
            self._busy_until[group, index] = self._get_recovery_time(fault, start_seconds)
        return sorted(set(indexes))

    def _get_recovery_time(self, fault: FaultSpec, start_seconds: float) -> float:
        end_seconds = start_seconds + (fault.duration_seconds if fault.has_end() else 0)
        if fault.kind not in RESTARTING_KINDS:
            return end_seconds
        delay_seconds = self._scenario.restart_delay_seconds
        return end_seconds + delay_seconds + REJOIN_SECONDS if delay_seconds >= 0 else math.inf


def generate_steps(scenario: Scenario, counts_by_role: dict[str, int]) -> Iterator[Step]:
    """Yields steps in time order, ends first. Every fault ends by scenario.duration_seconds."""
    chooser = TargetChooser(scenario, counts_by_role)
    starts = heapq.merge(*(generate_start_times(scenario, fault_index)
                           for fault_index in range(len(scenario.faults))))
    ends: list[tuple[float, int, Step]] = []
    for occurrence_id, (start_seconds, fault_index) in enumerate(
            itertools.chain(starts, [(math.inf, -1)])):
        while ends and ends[0][0] <= start_seconds:
            yield heapq.heappop(ends)[2]
        if fault_index < 0:
            return
        fault = scenario.faults[fault_index]
        indexes = chooser.choose_indexes(fault, start_seconds)
        yield Step(start_seconds, occurrence_id, fault, indexes, is_start=True)
        end_seconds = min(start_seconds + fault.duration_seconds, scenario.duration_seconds)
        if fault.has_end() and math.isfinite(end_seconds):
            end_step = Step(end_seconds, occurrence_id, fault, indexes, is_start=False)
            heapq.heappush(ends, (end_seconds, occurrence_id, end_step))
