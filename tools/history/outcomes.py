"""Checks the answers that workers received against commits.tsv."""

import itertools
from collections import Counter
from typing import Iterator

from .records import Attempt, History, Violation


def describe_attempt(attempt: Attempt) -> str:
    return (f"attempt {attempt.attempt_id} of unit ({attempt.partition}, {attempt.clock}) "
            f"on {attempt.worker_name}")


def list_winners(history: History) -> list[Attempt]:
    """Returns the recorded attempts that commits.tsv names, in log order."""
    attempts = {attempt.attempt_id: attempt for attempt in history.attempts}
    attempt_ids = dict.fromkeys(attempt_id for _, _, attempt_id in history.commits)
    return [attempts[attempt_id] for attempt_id in attempt_ids if attempt_id in attempts]


def check_commit_counts(history: History) -> Iterator[Violation]:
    counts = Counter((partition, clock) for partition, clock, _ in history.commits)
    units = set(itertools.product(range(history.partition_count), range(history.clock_count)))
    for unit in sorted(units | set(counts)):
        if counts[unit] != int(unit in units):
            yield Violation("commit_count", f"unit {unit} is committed {counts[unit]} times")


def check_outcomes(history: History) -> Iterator[Violation]:
    for attempt_id, count in Counter(attempt.attempt_id for attempt in history.attempts).items():
        if count > 1:
            yield Violation("reused_attempt_id", f"attempt {attempt_id} was granted {count} times")
    commits = set(history.commits)
    pushes: set[tuple[int, int, int]] = set()
    for attempt in history.attempts:
        attempt_commits = {(*unit, attempt.attempt_id) for unit in attempt.list_units()}
        if attempt.push_time < float("inf"):
            pushes |= attempt_commits
        if attempt.outcome == "saved" and not attempt_commits <= commits:
            yield Violation("lost_acknowledgement",
                            f"{describe_attempt(attempt)} was saved but is not in commits.tsv")
        if attempt.outcome == "rejected" and attempt_commits & commits:
            yield Violation("committed_rejection",
                            f"{describe_attempt(attempt)} was rejected but is in commits.tsv")
    for commit in sorted(commits - pushes):
        yield Violation("commit_without_push", f"no worker pushed the commit {commit}")


def check_refused_pushes(history: History, start_time: float,
                         end_time: float) -> Iterator[Violation]:
    """The job was paused or cancelled from start_time to end_time."""
    for attempt in history.attempts:
        if (attempt.outcome == "saved" and attempt.push_time > start_time and
                attempt.end_time < end_time):
            yield Violation("commit_in_stopped_job",
                            f"{describe_attempt(attempt)} was saved at {attempt.end_time:.3f}")
