"""Checks every value that was read, and the final model, against a replay of commits.tsv.

Replicas apply commits in log order, so a correct row equals, bit for bit, the sum of a prefix of
the committed updates of its key. Column 0 gives the length of that prefix. A quantized read equals
such a sum after the rounding of a pull.
"""

import math
from dataclasses import dataclass
from typing import Iterator

import numpy as np

from .outcomes import describe_attempt, list_winners
from .records import Attempt, History, Read, Rows, Violation
from .workload import (CHECKED_DIMENSION, CHECKED_TABLES, WINDOW_TABLE, Array, get_shards,
                       round_pulled_rows)


@dataclass(frozen=True)
class RowVersion:
    """A row after a prefix of the log. The omitted updates are those after the prefix."""

    last_included_push_time: float
    first_omitted_log_index: float
    min_omitted_clock: float


UNWRITTEN_VERSION = RowVersion(-math.inf, math.inf, math.inf)
UNCOMMITTED_READ_ERROR = ("uncommitted_read", "is not the sum of a prefix of the committed updates")


def split_rows(rows: Rows) -> Iterator[tuple[int, bytes]]:
    row_type = np.dtype((np.void, rows.values.itemsize * CHECKED_DIMENSION))
    return zip(rows.keys.tolist(), np.ascontiguousarray(rows.values).view(row_type)[:, 0].tolist())


class TableReplay:
    """Every version that each row of one table has had."""

    def __init__(self, table: str, winners: list[Attempt], initial_rows: Rows | None) -> None:
        self._zero_row = np.zeros(CHECKED_DIMENSION, CHECKED_TABLES[table])
        self._versions: dict[int, dict[bytes, RowVersion]] = {}
        self._is_windowed = table == WINDOW_TABLE
        self._rounded_versions: dict[tuple[int, bytes], list[RowVersion]] = {}
        self.final_rows: dict[int, bytes] = {}
        initial_values = dict(split_rows(initial_rows)) if initial_rows else {}
        updates: dict[int, list[tuple[int, bytes]]] = {key: [] for key in initial_values}
        for log_index, winner in enumerate(winners):
            for key, row in split_rows(winner.updates[table]) if table in winner.updates else ():
                updates.setdefault(key, []).append((log_index, row))
        for key, key_updates in updates.items():
            self._replay_key(key, initial_values.get(key, self._zero_row.tobytes()), key_updates,
                             winners)

    def find_versions(self, key: int, row: bytes, is_quantized: bool) -> list[RowVersion]:
        """Returns the versions that read as row. Only rounding can make several alike."""
        if key not in self._versions:
            return [UNWRITTEN_VERSION] if row == self._zero_row.tobytes() else []
        if is_quantized:
            return self._rounded_versions.get((key, row), [])
        return [self._versions[key][row]] if row in self._versions[key] else []

    def format_row(self, row: bytes | None) -> str:
        return "absent" if row is None else str(np.frombuffer(row, self._zero_row.dtype).tolist())

    def _replay_key(self, key: int, initial_row: bytes, updates: list[tuple[int, bytes]],
                    winners: list[Attempt]) -> None:
        log_indexes = [log_index for log_index, _ in updates]
        terms = np.frombuffer(b"".join([initial_row, *(row for _, row in updates)]),
                              self._zero_row.dtype).reshape(-1, CHECKED_DIMENSION)
        sums: Array = np.cumsum(terms, axis=0, dtype=terms.dtype)
        push_times = [-math.inf, *(winners[index].push_time for index in log_indexes)]
        reversed_clocks = [math.inf, *(winners[index].clock for index in reversed(log_indexes))]
        min_omitted_clocks = np.minimum.accumulate(reversed_clocks)[::-1].tolist()
        versions = map(RowVersion, push_times, [*log_indexes, math.inf], min_omitted_clocks)
        self._versions[key] = {row.tobytes(): version for row, version in zip(sums, versions)}
        if self._is_windowed:
            for row, version in zip(round_pulled_rows(sums), self._versions[key].values()):
                self._rounded_versions.setdefault((key, row.tobytes()), []).append(version)
        self.final_rows[key] = sums[-1].tobytes()


def describe_key(table: str, key: int) -> str:
    return f"key {key} of {table} (shard {get_shards(np.array([key], np.uint64))[0]})"


def find_read_error(version: RowVersion, read: Read, required_clock: int,
                    required_log_index: int) -> tuple[str, str] | None:
    """Returns the kind and the reason of a violation, or None."""
    if version.min_omitted_clock <= required_clock:
        return "stale_read", f"omits an update of clock {version.min_omitted_clock:.0f}"
    # A windowed table shows the worker's own push only once its window has closed.
    if version.first_omitted_log_index <= required_log_index and read.table != WINDOW_TABLE:
        return "own_push_missing", (f"omits commit {version.first_omitted_log_index}, although the "
                                    f"worker had seen commit {required_log_index} saved")
    if version.last_included_push_time > read.end_time:
        return "read_before_push", "includes an update that had not been pushed"
    return None


def check_reads(history: History, table: str, replay: TableReplay,
                log_indexes: dict[int, int]) -> Iterator[Violation]:
    """Yields at most one violation for each read."""
    for read in (read for read in history.reads if read.table == table):
        required_clock = read.attempt.clock - history.staleness_bound - 1
        required_log_index = max((log_indexes.get(attempt_id, -1) for attempt_id
                                  in read.process_saved_ids[:read.saved_count]), default=-1)
        for key, row in split_rows(read.rows):
            errors = [find_read_error(version, read, required_clock, required_log_index)
                      for version in replay.find_versions(key, row, read.is_quantized)]
            if error := all(errors) and (errors[0] if errors else UNCOMMITTED_READ_ERROR):
                yield Violation(error[0], f"{describe_attempt(read.attempt)} read "
                                f"{replay.format_row(row)} for {describe_key(table, key)} at "
                                f"{read.end_time:.3f}, which {error[1]}")
                break


def check_final_rows(table: str, rows: Rows, replay: TableReplay) -> Iterator[Violation]:
    actual_rows = dict(split_rows(rows))
    if len(actual_rows) != len(rows.keys):
        yield Violation("wrong_model", f"the table {table} has repeated keys")
    if rows.momenta is not None and not np.array_equal(rows.momenta, rows.values):
        yield Violation("wrong_model", f"the optimizer's sums of {table} differ from its values")
    for key in sorted(set(actual_rows) | set(replay.final_rows)):
        actual_row, expected_row = actual_rows.get(key), replay.final_rows.get(key)
        if actual_row != expected_row:
            yield Violation("wrong_model", f"{describe_key(table, key)} is "
                            f"{replay.format_row(actual_row)}; expected "
                            f"{replay.format_row(expected_row)}")


def check_values(history: History) -> Iterator[Violation]:
    winners = list_winners(history)
    log_indexes = {winner.attempt_id: index for index, winner in enumerate(winners)}
    for table in CHECKED_TABLES:
        replay = TableReplay(table, winners, history.initial_model.get(table))
        yield from check_reads(history, table, replay, log_indexes)
        yield from check_final_rows(table, history.final_model[table], replay)
