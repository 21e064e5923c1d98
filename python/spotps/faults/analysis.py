"""Computes efficiency, repeated work and reassignment latency from the workers' own records."""

import collections
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .records import AppliedFault, RunRecord
from .traces import ATTEMPT_TYPE, WorkerTrace

INTERRUPTING_KINDS = ("kill", "silence", "pause", "cut", "hang")
# A unit granted this soon after a fault, before anything can have noticed it, is also affected.
LATE_GRANT_SECONDS = 0.5


def compute_capacity_seconds(trace: WorkerTrace, faults: list[AppliedFault], start_time: float,
                             end_time: float) -> float:
    """Integrates the speed of one worker process over its life within [start_time, end_time]."""
    kill_times = [fault.start_time for fault in faults
                  if fault.pid == trace.pid and fault.kind in ("kill", "silence")]
    start_time = max(start_time, trace.joined_time)
    end_time = min(end_time, trace.ended_time, *kill_times)
    spans = [(fault.start_time, fault.end_time or math.inf, fault.speed or 0.0) for fault in faults
             if fault.kind in ("slow", "cut", "hang") or
             (fault.kind == "pause" and fault.pid == trace.pid)]
    edges = sorted({time for span in [(start_time, end_time), *spans] for time in span[:2]
                    if start_time <= time <= end_time})
    return sum((right - left) * min((speed for first, last, speed in spans if first <= left < last),
                                    default=1.0) for left, right in zip(edges, edges[1:]))


class RunAnalysis:
    """All figures cover the scenario, from its start to its end or to the job's last commit."""

    def __init__(self, run: RunRecord, traces: list[WorkerTrace],
                 log: NDArray[np.uint64]) -> None:
        """log has the rows of commits.tsv: partition, clock and attempt_id."""
        self._run = run
        self._traces = traces
        attempts = np.concatenate([np.empty(0, ATTEMPT_TYPE), *(item.attempts for item in traces)])
        self._attempts = attempts[attempts["clock"] >= 0]
        self._commits = self._attempts[self._attempts["is_committed"]]
        self._log = log
        self._start_time = run.start_time
        self._end_time = min(run.end_time, self._commits["ended"].max(initial=run.start_time))
        self._faults_by_name: dict[str, list[AppliedFault]] = collections.defaultdict(list)
        for fault in run.faults:
            self._faults_by_name[fault.name].append(fault)
        # An attempt whose worker died before the answer is a winner, though not acknowledged.
        self._losers = self._attempts[~np.isin(self._attempts["attempt_id"], log[:, 2])]

    def make_summary(self, unit_seconds: float) -> dict[str, Any]:
        """unit_seconds is the emulated compute time at full speed; 0 omits the efficiency."""
        commits = self._select_in_scenario(self._commits, "ended")
        commit_times = np.repeat(commits["ended"], commits["unit_count"])
        started_losers = self._select_in_scenario(self._losers, "computing")
        clock_times = self._compute_clock_times()
        stall_edges = np.clip([self._start_time, *clock_times, self._end_time], self._start_time,
                              self._end_time)
        seconds = np.arange(math.floor(self._end_time - self._start_time) + 1) + self._start_time
        capacity_seconds = sum(
            compute_capacity_seconds(trace, self._faults_by_name[trace.name], self._start_time,
                                     self._end_time) for trace in self._traces)
        has_efficiency = unit_seconds > 0 and capacity_seconds > 0
        return {
            "scenario_seconds": self._end_time - self._start_time,
            "fault_counts": collections.Counter(fault.kind for fault in self._run.faults),
            "acknowledged_unit_count": len(commit_times),
            "efficiency":
                len(commit_times) * unit_seconds / capacity_seconds if has_efficiency else None,
            "repeated_attempt_count": len(started_losers),
            "repeated_work_fraction": self._compute_repeated_fraction(started_losers),
            "rejected_push_count": int(self._attempts["is_rejected"].sum()),
            "attempts_lost_to_warnings": self._count_attempts_lost_to_warnings(),
            "units_acknowledged_while_slow": self._count_units_while_slow(),
            "max_clock_stall_seconds": float(np.diff(stall_edges).max()),
            "reassignment_seconds": self._summarize_reassignments(),
            "units_by_second": np.diff(np.searchsorted(np.sort(commit_times), seconds)).tolist(),
            "min_clock_by_second": np.searchsorted(clock_times, seconds).tolist(),
        }

    def _select_in_scenario(self, attempts: NDArray[Any], event: str) -> NDArray[Any]:
        is_selected = (attempts[event] > self._start_time) & (attempts[event] <= self._end_time)
        return np.compress(is_selected, attempts)

    def _compute_clock_times(self) -> NDArray[np.float64]:
        """Element c is the time at which min_clock passed c.

        A paused worker learns of its commit late, and a killed one never. But a commit is durable
        once any commit at or after it in the log is acknowledged.
        """
        log_ids = self._log[:, 2]
        id_order = np.argsort(log_ids)
        positions = id_order[np.searchsorted(log_ids, self._commits["attempt_id"], sorter=id_order)]
        acknowledged_times = np.full(len(log_ids), math.inf)
        acknowledged_times[positions] = self._commits["ended"]
        durable_times = np.minimum.accumulate(acknowledged_times[::-1])[::-1]
        clocks = self._log[:, 1].astype(np.int64)
        clock_times = np.zeros(clocks.max(initial=-1) + 1)
        np.maximum.at(clock_times, clocks, durable_times)
        return np.maximum.accumulate(clock_times)

    def _compute_repeated_fraction(self, losers: NDArray[Any]) -> float:
        """Returns the compute time of losers over that of the acknowledged attempts."""
        winners = self._select_in_scenario(self._commits, "computing")
        if len(winners) == 0:
            return 0
        winner_seconds = winners["computed"] - winners["computing"]
        loser_seconds = losers["computed"] - losers["computing"]
        # Time in which a process was dead, stopped or hung is no work, so count a mean attempt.
        interrupted_pids = [fault.pid for fault in self._run.faults
                            if fault.kind in INTERRUPTING_KINDS]
        is_interrupted = np.isin(losers["pid"], interrupted_pids) | np.isinf(loser_seconds)
        loser_seconds[is_interrupted] = winner_seconds.mean()
        return float(loser_seconds.sum() / winner_seconds.sum())

    def _list_lost_attempts(self, fault: AppliedFault) -> NDArray[Any]:
        losers = self._losers
        return np.compress((losers["pid"] == fault.pid) & (losers["ended"] > fault.start_time) &
                           (losers["granted"] < fault.start_time + LATE_GRANT_SECONDS), losers)

    def _count_attempts_lost_to_warnings(self) -> int:
        """Leaves out attempts that an earlier fault, such as a pause, had already interrupted."""
        lost_count = 0
        for warning in (fault for fault in self._run.faults if fault.kind == "warn"):
            attempts = self._list_lost_attempts(warning)
            lost_ids = set(attempts["attempt_id"][np.isfinite(attempts["computing"])])
            for fault in self._faults_by_name[warning.name]:
                if fault.kind in INTERRUPTING_KINDS and fault.start_time < warning.start_time:
                    lost_ids.difference_update(self._list_lost_attempts(fault)["attempt_id"])
            lost_count += len(lost_ids)
        return lost_count

    def _count_units_while_slow(self) -> int:
        return sum(int(trace.attempts["unit_count"].sum(
                       where=trace.attempts["is_committed"] &
                       (trace.attempts["computing"] > fault.start_time) &
                       (trace.attempts["computed"] < (fault.end_time or self._end_time))))
                   for trace in self._traces for fault in self._faults_by_name[trace.name]
                   if fault.kind == "slow")

    def _summarize_reassignments(self) -> dict[str, dict[str, float]]:
        """For each kind, the times from a fault to another worker computing an affected unit."""
        def make_unit_keys(attempts: NDArray[Any]) -> NDArray[np.int64]:
            return np.asarray(attempts["clock"] << 32 | attempts["partition"])

        candidates = self._attempts[
            np.isin(make_unit_keys(self._attempts), make_unit_keys(self._losers))]
        candidate_keys = make_unit_keys(candidates)
        latencies = collections.defaultdict(list)
        for fault in self._run.faults:
            if fault.kind not in INTERRUPTING_KINDS:
                continue
            for unit_key in make_unit_keys(self._list_lost_attempts(fault)):
                successors = candidates[(candidate_keys == unit_key) &
                                        (candidates["pid"] != fault.pid) &
                                        (candidates["computed"] > fault.start_time)]
                latency = successors["computing"].min(initial=math.inf) - fault.start_time
                if math.isfinite(latency):
                    latencies[fault.kind].append(max(0, latency))
        return {kind: {"count": len(values), "median": float(np.median(values)),
                       "max": float(max(values))} for kind, values in sorted(latencies.items())}
