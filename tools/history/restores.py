"""Checks what a restore keeps, and removes the work that it gives up from the history."""

import math
from dataclasses import dataclass
from typing import Iterator

from .outcomes import describe_attempt
from .records import History, Violation


@dataclass(frozen=True)
class ClusterLoss:
    """commits are those of the newest snapshot at the time of the loss."""

    time: float
    commits: list[tuple[int, int, int]]


def parse_commits(text: bytes) -> list[tuple[int, int, int]]:
    return [(int(partition), int(clock), int(attempt_id))
            for partition, clock, attempt_id in map(bytes.split, text.splitlines())]


def discard_lost_attempts(history: History, losses: list[ClusterLoss]) -> Iterator[Violation]:
    """Their reads are discarded too: they may include commits whose order is no longer known."""
    start_time = -math.inf
    for loss in losses:
        if history.commits[:len(loss.commits)] != loss.commits:
            yield Violation("restored_history", "commits.tsv lacks a snapshot's commits")
        attempt_ids = {attempt_id for _, _, attempt_id in loss.commits}
        last_push_time = max(attempt.push_time for attempt in history.attempts
                             if attempt.attempt_id in attempt_ids)
        lost_attempts = [attempt for attempt in history.attempts
                         if start_time <= attempt.start_time < loss.time and
                         attempt.attempt_id not in attempt_ids]
        for attempt in lost_attempts:
            if attempt.outcome == "saved" and attempt.end_time < last_push_time:
                yield Violation("lost_acknowledgement", f"{describe_attempt(attempt)} was "
                                "saved before a unit of the snapshot, which lacks it")
        # Any of these in commits.tsv is then a commit without a push.
        lost_ids = {attempt.attempt_id for attempt in lost_attempts}
        history.attempts = [attempt for attempt in history.attempts
                            if attempt.attempt_id not in lost_ids]
        history.reads = [read for read in history.reads if read.attempt.attempt_id not in lost_ids]
        # The history has no commit between the snapshot and the restored job's first attempt.
        history.outages.append((last_push_time, min(
            attempt.start_time for attempt in history.attempts if attempt.start_time > loss.time)))
        start_time = loss.time
