"""Keeps the rows that a unit looks up in an ordinary parameter, whose gradient the unit pushes."""

from __future__ import annotations

import threading
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.errors import Error
from spotps.torch.dense_rows import Keys, Values
from spotps.torch.row_parameter import GradientPath, RowParameter, pad_rows, view_functions
from spotps.torch.table_module import ROWS_NAME, check_unchanged


class SelectRows(torch.autograd.Function):
    """Returns source[indexes], and an alias of source for the next selection.

    So consecutive selections form a chain, along which a backward pass adds to one gradient.
    With index_select, each would allocate a gradient of the size of source.
    """

    @staticmethod
    def forward(context: Any, source: torch.Tensor,
                indexes: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        context.set_materialize_grads(False)
        context.indexes, context.shape = indexes, source.shape
        return source.index_select(0, indexes), source.detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor | None) -> tuple[torch.Tensor | None, None]:
        row_gradients, total = gradients
        if row_gradients is None:
            return total, None
        if total is None:
            total = row_gradients.new_zeros(context.shape)
        return total.index_add_(0, context.indexes, row_gradients), None


class UnitRows:
    """Row i of parameter belongs to keys[i]. Further rows are spare, and it grows if they run out.

    values has the rows of keys and the first spare rows, and is not modified.
    """

    def __init__(self, table: str, parameter: torch.nn.Parameter, keys: Keys,
                 values: Values) -> None:
        self.parameter = parameter
        self.keys = keys
        self._pulled_values = [values[:len(keys)]]
        self._sorted_index: tuple[Keys, NDArray[np.int64]] | None = None  # Keys and their rows.
        self._table = table
        self._is_closed = False
        self._lock = threading.RLock()  # Excludes growth during an accumulation.
        self._path: GradientPath | None = None
        self._chain_end: torch.Tensor | None = None  # The source of the next SelectRows.
        parameter.grad = None
        with torch.inference_mode(parameter.is_inference()):
            # After a change of dtype, as in Module.to, autograd creates a new accumulator.
            parameter.data = parameter.new_empty(0, dtype=torch.complex64)
            parameter.data = torch.from_numpy(values.copy()).to(parameter.device)
        self._parameter_class = type(parameter)
        parameter.__class__ = RowParameter
        view_functions[id(parameter)] = self._view_parameter

    def close(self) -> None:
        self._is_closed = True
        self._path = self._chain_end = None
        view_functions.pop(id(self.parameter), None)
        self.parameter.__class__ = self._parameter_class

    def check_values(self) -> None:
        """Raises UnstorableStateError if the program has changed a row."""
        pulled_values = self._pulled_values
        check_unchanged(self._table, ROWS_NAME, self.parameter.detach()[:len(self.keys)],
                        np.concatenate(pulled_values) if pulled_values[1:] else pulled_values[0])

    def read_rows(self, keys: Keys, pull_rows: Callable[[Keys], Values]) -> torch.Tensor:
        """Returns the rows of keys without a gradient, and adds none to the parameter."""
        with self._lock:
            indexes = self._find_indexes(keys)
            rows = self.parameter.detach()[indexes[indexes >= 0]].to("cpu", torch.float32)
        if len(rows) == len(keys) > 0:
            return rows
        all_rows = torch.from_numpy(pull_rows(keys))
        all_rows[indexes >= 0] = rows
        return all_rows

    def track_rows(self, keys: Keys,
                   pull_rows: Callable[[Keys], Values]) -> tuple[torch.Tensor, NDArray[np.int64]]:
        """Returns the rows of distinct keys as a function of the parameter, and their indexes."""
        with self._lock:
            indexes = self._find_indexes(keys)
            if (is_new := indexes < 0).any():
                indexes[is_new] = self._append_rows(keys[is_new], pull_rows(keys[is_new]))
            rows = self._view_parameter()
            if keys is not self.keys or len(keys) < len(rows):
                rows, self._chain_end = SelectRows.apply(
                    rows if self._chain_end is None else self._chain_end,
                    torch.from_numpy(indexes).to(rows.device))
                rows = rows.view_as(rows)  # A hook of SelectRows would run for later lookups too.
            return rows.float().cpu(), indexes

    def _get_sorted_index(self) -> tuple[Keys, NDArray[np.int64]]:
        if self._sorted_index is None:
            order = np.argsort(self.keys)
            self._sorted_index = self.keys[order], order
        return self._sorted_index

    def _find_indexes(self, keys: Keys) -> NDArray[np.int64]:
        """Returns the row of each key, or -1."""
        if keys is self.keys:
            return np.arange(len(keys))
        if len(self.keys) == 0:
            return np.full(len(keys), -1)
        sorted_keys, indexes = self._get_sorted_index()
        positions = np.minimum(np.searchsorted(sorted_keys, keys), len(indexes) - 1)
        return np.where(sorted_keys[positions] == keys, indexes[positions], -1)

    def _append_rows(self, keys: Keys, values: Values) -> NDArray[np.int64]:
        """Returns the indexes of the new rows."""
        start, end = len(self.keys), len(self.keys) + len(keys)
        if end > len(self.parameter):
            self._grow_parameter(end)
        self.parameter.data[start:end] = torch.from_numpy(values)
        self._pulled_values.append(values)
        if self._sorted_index is not None:
            sorted_keys, indexes = self._sorted_index
            order = np.argsort(keys)
            positions = np.searchsorted(sorted_keys, keys[order])
            self._sorted_index = (np.insert(sorted_keys, positions, keys[order]),
                                  np.insert(indexes, positions, start + order))
        self.keys = np.concatenate([self.keys, keys])
        return np.arange(start, end)

    def _grow_parameter(self, min_row_count: int) -> None:
        values = self.parameter.detach()
        if self._path is None:
            row_count = max(min_row_count + min_row_count // 4, 2 * len(values))
        else:
            row_count = min(count for count in self._path.row_counts if count >= min_row_count)
        # A penalty that has saved the values would miss the new rows. This makes its pass raise.
        values[:0].zero_()
        self.parameter.data = pad_rows(values, row_count)
        self._chain_end = None
        if self.parameter.grad is not None:
            self.parameter.grad.data = pad_rows(self.parameter.grad.detach(), row_count)

    def _view_parameter(self) -> torch.Tensor:
        """Returns the parameter's values for one differentiable use."""
        with self._lock:
            if self._path is None or not self._path.is_current():
                self._path, self._chain_end = GradientPath(self.parameter), None
                self._path.join_node.register_prehook(self._check_open)
                accumulator = self._path.join_node.next_functions[0][0]
                accumulator.register_prehook(self._start_accumulation)
                accumulator.register_hook(self._finish_accumulation)
            return self._path.view_parameter()

    def _check_open(self, _: Any) -> None:
        if self._is_closed:
            raise Error(f"backward() reaches rows of table {self._table!r} after their train_unit "
                        "has ended; call it inside that block")

    def _start_accumulation(self, gradients: tuple[torch.Tensor | None]) -> None:
        self._lock.acquire()
        self._chain_end = None  # Later passes need not traverse the lookups of this one.
        # Another thread's lookup may have made the parameter grow.
        if gradients[0] is not None and len(gradients[0]) < len(self.parameter):
            gradients[0].data = pad_rows(gradients[0].detach(), len(self.parameter))

    def _finish_accumulation(self, *_: Any) -> None:
        # A penalty's gradient of the spare rows may be NaN, and would count in a clipped norm.
        if (gradient := self.parameter.grad) is not None and not gradient.is_sparse:
            gradient.data[len(self.keys):] = 0
        self._lock.release()
