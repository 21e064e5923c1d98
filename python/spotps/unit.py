"""One attempt at a unit of work, and its requests in progress."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotps import _native
from spotps.arrays import convert_keys, convert_stored_rows, convert_updates
from spotps.errors import Error, UnknownOutcome
from spotps.examples import Examples
from spotps.job_info import JobInfo, TableInfo, find_table


class PendingPull:
    """A pull in progress."""

    def __init__(self, native_pull: _native.PendingPull, table: TableInfo, key_count: int) -> None:
        self._native_pull = native_pull
        self._table = table
        self._key_count = key_count

    def is_ready(self) -> bool:
        return self._native_pull.is_ready()

    def wait(self) -> NDArray[Any]:
        """Blocks, and returns the rows as Unit.pull does."""
        rows = np.empty((self._key_count, self._table.dimension), self._table.dtype)
        self._native_pull.wait(rows)
        return rows


class PendingPush:
    """A push in progress. It continues if this object is dropped."""

    def __init__(self, native_push: _native.PendingPush) -> None:
        self._native_push = native_push

    def is_ready(self) -> bool:
        return self._native_push.is_ready()

    def wait(self) -> bool:
        """Blocks, and returns the outcome as Unit.push does."""
        is_saved = self._native_push.wait()
        if is_saved is None:
            raise UnknownOutcome("the worker cannot learn whether the push was saved")
        return is_saved


class Unit:
    """One attempt at the work of (partition, clock). It ends with push, fail or release.

    The coordinator may revoke the attempt at any time. That needs no handling: its pulls still
    meet the staleness bound, and its push returns False.
    """

    def __init__(self, native_unit: _native.Unit, job: JobInfo) -> None:
        self._native_unit = native_unit
        self.job = job
        self.partition = native_unit.get_partition()
        # The consecutive partitions whose rows examples has; see Worker's accepts_runs.
        self.run_length = native_unit.get_run_length()
        self.clock = native_unit.get_clock()
        self.attempt_id = native_unit.get_attempt_id()
        self.is_validation = native_unit.is_validation()
        self.reads_init_model = native_unit.reads_init_model()
        self._examples: Examples | None = None
        if job.field_count > 0 and (native_examples := native_unit.read_examples()) is not None:
            self._examples = Examples(native_examples)
            if len(self._examples) == 0:
                self.start_push()

    def __repr__(self) -> str:
        return f"Unit(partition={self.partition}, clock={self.clock}, attempt_id={self.attempt_id})"

    @property
    def examples(self) -> Examples:
        """The unit's rows of --data, or of --validation if is_validation. Never empty."""
        if self._examples is None:
            raise Error("a unit has examples only in a job with --data")
        return self._examples

    def is_revoked(self) -> bool:
        """Returns whether the push is known to be rejected, so that computing can stop early."""
        return self._native_unit.is_revoked()

    def has_ended(self) -> bool:
        return self._native_unit.has_ended()

    def pull(self, table: str, keys: ArrayLike, *, bit_count: int = 0) -> NDArray[Any]:
        """Returns the rows of keys, with shape [len(keys), dimension].

        Keys may be in any order and may repeat. The rows include every unit with a clock of at most
        clock - staleness_bound - 1 and every push that this worker has seen saved, but not this
        unit's own updates. With muon and adam, a push changes the rows only when its window closes.
        bit_count is as in update, but values are rounded to nearest; a validation unit ignores it.
        """
        return self.start_pull(table, keys, bit_count=bit_count).wait()

    def start_pull(self, table: str, keys: ArrayLike, *, bit_count: int = 0) -> PendingPull:
        """Starts a pull without blocking."""
        return self._start_pulls([(table, keys, bit_count)])[0]

    def pull_tables(self, keys: Mapping[str, ArrayLike]) -> dict[str, NDArray[Any]]:
        """Returns the rows of keys[table] for each table, in one round trip."""
        return {table: pull.wait() for table, pull in self.start_pulls(keys).items()}

    def start_pulls(self, keys: Mapping[str, ArrayLike]) -> dict[str, PendingPull]:
        """Starts pull_tables without blocking."""
        return dict(zip(keys, self._start_pulls([(name, keys[name], 0) for name in keys])))

    def _start_pulls(self, requests: Sequence[tuple[str, ArrayLike, int]]) -> list[PendingPull]:
        """Each request is a table, keys and a bit_count."""
        tables = [find_table(self.job.tables, name) for name, _, _ in requests]
        native_requests = [(table.index, convert_keys(keys), bit_count)
                           for table, (_, keys, bit_count) in zip(tables, requests)]
        return [PendingPull(native_pull, table, len(keys)) for table, (_, keys, _), native_pull
                in zip(tables, native_requests, self._native_unit.start_pulls(native_requests))]

    def update(self, table: str, keys: ArrayLike, values: ArrayLike, *, bit_count: int = 0) -> None:
        """Buffers values[i] as an update of keys[i].

        All of a unit's updates of one key are summed before the table's optimizer sees them. Raises
        ValueError, and buffers nothing, for a wrong shape or a value that is not finite.

        With a bit_count from 2 to 8, each value of a key's sum travels in that many bits. 64
        consecutive values share a scale, and are rounded at random without bias. A key with several
        bit counts takes the largest, or the table's wire if one of them is 0.
        """
        table_info = find_table(self.job.tables, table)
        key_array = convert_keys(keys)
        rows = convert_updates(table_info, len(key_array), values)
        if bit_count == 0:
            self._native_unit.update(table_info.index, key_array, rows)
        else:
            self._native_unit.update_quantized(table_info.index, key_array, rows, bit_count)

    def assign(self, table: str, keys: ArrayLike, values: ArrayLike, *,
               if_absent: bool = False) -> None:
        """Buffers values[i] as the new row of keys[i], which precedes the unit's updates.

        Columns beyond the table's dimension are the optimizer's state, whose rest becomes zero.
        With if_absent, a row that exists at the commit is kept.
        """
        table_info = find_table(self.job.tables, table)
        key_array = convert_keys(keys)
        rows = convert_stored_rows(table_info, len(key_array), values)
        self._native_unit.assign(table_info.index, key_array, rows.view(np.uint8), if_absent)

    def set_metrics(self, example_count: int, loss_sum: float | None = None,
                    label_sum: float | None = None) -> None:
        """Sets what the unit adds to status and the report, if it is saved.

        The default of label_sum is example_count times the weighted mean label of a validation
        unit, and 0 in other units.
        """
        if label_sum is None:
            label_sum = 0
            if self.is_validation and self._examples and self._examples.weights.any():
                labels = np.nan_to_num(self._examples.labels.reshape(len(self._examples), -1)[:, 0])
                label_sum = example_count * float(np.average(
                    labels, weights=self._examples.weights.astype(np.float64)))
        self._native_unit.set_metrics(example_count, loss_sum, label_sum)

    def set_loss(self, loss_sum: float) -> None:
        """Sets the metrics from examples and the sum of their losses, each times its weight."""
        self._native_unit.set_loss(loss_sum)

    def set_predictions(self, probabilities: ArrayLike) -> None:
        """Reports a probability for each element of examples.labels, before the unit's updates.

        They add to each label's log-loss, AUC and calibration. The unit's loss becomes the sum of
        their log-losses, unless it has one. Raises ValueError for a wrong shape, or a value outside
        [0, 1].
        """
        array = np.ascontiguousarray(probabilities, dtype=np.float32)
        examples = self._examples
        if examples and examples.label_count > 1 and array.shape != examples.labels.shape:
            raise ValueError(f"probabilities has the shape {array.shape}; expected "
                             f"{examples.labels.shape}, which is [rows, labels]")
        self._native_unit.set_predictions(array)

    def push(self) -> bool:
        """Applies all buffered updates atomically, or none. Blocks.

        Returns True if they are saved, and False if they are rejected and will never be applied.
        """
        return self.start_push().wait()

    def start_push(self) -> PendingPush:
        """Starts the push without blocking, so that the next unit overlaps with it."""
        return PendingPush(self._native_unit.start_push())

    def fail(self, reason: str, *, is_permanent: bool = False) -> None:
        """Pauses the job with reason: at once if is_permanent, else when retries have failed."""
        self._native_unit.fail(reason.encode(errors="replace").decode(), is_permanent)

    def release(self) -> None:
        """Returns the unit to the coordinator, which grants it again."""
        self._native_unit.release()
