"""Buffers the updates of several modules together, or none of them."""

from __future__ import annotations

import contextlib
import copy
import functools
from collections.abc import Callable, Iterator
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from spotps import _native
from spotps.torch.table_module import UnstorableStateError
from spotps.unit import Unit

ASSIGNMENT_NAMES = ("assign", "assign_values", "initialize_rows", "renew_rows")


class WriteRecorder:
    """Replaces a native unit. It checks updates, records all writes, and forwards other calls."""

    def __init__(self, native_unit: _native.Unit) -> None:
        self._native_unit = native_unit
        self.writes: list[Callable[[], None]] = []

    def __getattr__(self, name: str) -> Any:
        method = getattr(self._native_unit, name)
        return functools.partial(self._record_write, method) if name in ASSIGNMENT_NAMES else method

    def update(self, table: int, keys: NDArray[Any], values: NDArray[Any]) -> None:
        if values.dtype == np.float32:
            self._native_unit.check_update(table, keys, values, 0)
        self._record_write(self._native_unit.update, table, keys, values)

    def update_quantized(self, table: int, keys: NDArray[Any], values: NDArray[Any],
                         bit_count: int) -> None:
        self._native_unit.check_update(table, keys, values, bit_count)
        self._record_write(self._native_unit.update_quantized, table, keys, values, bit_count)

    def _record_write(self, method: Callable[..., None], *arguments: Any) -> None:
        self.writes.append(functools.partial(method, *arguments))


@contextlib.contextmanager
def buffer_atomically(unit: Unit) -> Iterator[Unit]:
    """Yields a copy of unit, whose writes reach unit only if the block raises nothing.

    Their arrays must not change until the block ends. An UnstorableStateError also fails unit.
    """
    recorder = WriteRecorder(unit._native_unit)
    recording_unit = copy.copy(unit)
    recording_unit._native_unit = cast(_native.Unit, recorder)
    try:
        yield recording_unit
    except UnstorableStateError as error:  # A program that skips refused batches would skip all.
        unit._native_unit.fail_as_invalid(str(error))
        raise
    try:
        for write in recorder.writes:
            write()
    except ValueError as error:  # Such as the size of an assignment. A part must not be pushed.
        unit._native_unit.fail_as_invalid(str(error))
        raise
