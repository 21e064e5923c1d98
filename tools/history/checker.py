"""Applies every check to a history, and summarizes what the history exercised."""

from collections import Counter

from .outcomes import check_commit_counts, check_outcomes
from .records import History, Violation
from .timing import check_timing, measure_clock_stalls, measure_reassignments
from .values import check_values


def check_history(history: History, expects_progress: bool = True,
                  has_values: bool = True) -> list[Violation]:
    """expects_progress is False if several machines failed at once, which may stop the job."""
    checks = [check_commit_counts, check_outcomes]
    if has_values:
        checks.append(check_values)
    if expects_progress:
        checks.append(check_timing)
    return [violation for check in checks for violation in check(history)]


def summarize_history(history: History) -> str:
    outcome_counts = Counter(attempt.outcome for attempt in history.attempts)
    outcomes = ", ".join(f"{count} {outcome}" for outcome, count in sorted(outcome_counts.items()))
    reassignments = [delay.seconds for delay in measure_reassignments(history)]
    stalls = [delay.seconds for delay in measure_clock_stalls(history)]
    return (f"{len(history.faults)} faults, {len(history.reads)} reads; attempts: {outcomes}; "
            f"slowest of {len(reassignments)} reassignments {max(reassignments, default=0):.1f} s, "
            f"longest clock stall {max(stalls, default=0):.1f} s")
