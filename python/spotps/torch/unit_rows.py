"""Keeps the rows that a unit looks up in an ordinary parameter, whose gradient the unit pushes."""

from __future__ import annotations

import functools
import threading
import warnings
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.errors import Error
from spotps.torch.dense_rows import Keys, Values


def pad_rows(tensor: torch.Tensor, row_count: int) -> torch.Tensor:
    return torch.nn.functional.pad(tensor.detach(), (0, 0, 0, row_count - len(tensor)))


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

    Autograd adds to a parameter's gradient in an accumulator node, which expects one shape. So
    growth starts a new accumulator, and pads the gradients that reach the earlier ones.
    """

    def __init__(self, table: str, parameter: torch.nn.Parameter, keys: Keys,
                 values: Values) -> None:
        self.parameter = parameter
        self.keys = keys
        self._sorted_index: tuple[Keys, NDArray[np.int64]] | None = None  # Keys and their rows.
        self._table = table
        self._is_closed = False
        self._has_earlier_lookups = False  # From before a growth.
        self._has_accumulated = False
        self._lock = threading.RLock()  # Accumulators do not exclude each other.
        self._accumulator: Any = None
        self._chain_end: torch.Tensor | None = None  # The source of the next SelectRows.
        self._hooks: weakref.WeakSet[Any] = weakref.WeakSet()  # One for each live accumulator.
        parameter.grad = None
        with torch.inference_mode(parameter.is_inference()):
            self._replace_values(torch.from_numpy(values).to(parameter.device))
        if parameter.requires_grad and torch.is_grad_enabled() and not parameter.is_inference():
            self._view_parameter()  # A penalty may use the parameter without any lookup.

    def close(self) -> None:
        self._is_closed = True
        self._accumulator = self._chain_end = None

    def warn_of_missed_lookups(self) -> None:
        """Call it at the unit's end. A pass that missed all lookups looks like no pass at all."""
        if self._has_earlier_lookups and not self._has_accumulated:
            warnings.warn(f"no backward pass reached table {self._table!r}, whose parameter has "
                          "grown between lookups; backward(inputs=...) misses the earlier ones, so "
                          "call backward() without inputs, or look up all IDs in one call")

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
            if len(self._hooks) > 1:
                rows = self._check_passes(rows)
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
            self._grow_parameter(max(end + end // 4, 2 * len(self.parameter)))
        self.parameter.data[start:end] = torch.from_numpy(values)
        if self._sorted_index is not None:
            sorted_keys, indexes = self._sorted_index
            order = np.argsort(keys)
            positions = np.searchsorted(sorted_keys, keys[order])
            self._sorted_index = (np.insert(sorted_keys, positions, keys[order]),
                                  np.insert(indexes, positions, start + order))
        self.keys = np.concatenate([self.keys, keys])
        return np.arange(start, end)

    def _replace_values(self, values: torch.Tensor) -> None:
        # After a change of dtype, as in Module.to, autograd creates a new accumulator.
        self.parameter.data = values.new_empty(0, dtype=torch.complex64)
        self.parameter.data = values
        self._chain_end = None

    def _grow_parameter(self, row_count: int) -> None:
        self._view_parameter()  # A penalty may have used the parameter before any lookup.
        self._replace_values(pad_rows(self.parameter, row_count))
        self._has_earlier_lookups |= len(self.keys) > 0
        if self.parameter.grad is not None:
            self.parameter.grad.data = pad_rows(self.parameter.grad, row_count)

    def _view_parameter(self) -> torch.Tensor:
        """Returns a view of the parameter, whose accumulator has the hooks of this object."""
        view = self.parameter.view_as(self.parameter)
        view_node: Any = view.grad_fn
        if (accumulator := view_node.next_functions[0][0]) is not self._accumulator:
            self._accumulator = accumulator
            hook = functools.partial(self._start_accumulation)
            self._hooks.add(hook)
            accumulator.register_prehook(hook)
            accumulator.register_hook(self._finish_accumulation)
        return view

    def _start_accumulation(self, gradients: tuple[torch.Tensor | None]) -> None:
        if self._is_closed:
            raise Error(f"backward() reaches rows of table {self._table!r} after their train_unit "
                        "has ended; call it inside that block")
        self._lock.acquire()
        self._has_accumulated = True
        self._chain_end = None  # Later passes need not traverse the lookups of this one.
        if gradients[0] is not None and len(gradients[0]) < len(self.parameter):
            gradients[0].data = pad_rows(gradients[0], len(self.parameter))

    def _finish_accumulation(self, *_: Any) -> None:
        # A penalty's gradient of the spare rows may be NaN, and would count in a clipped norm.
        if (gradient := self.parameter.grad) is not None and not gradient.is_sparse:
            gradient.data[len(self.keys):] = 0
        self._lock.release()

    def _check_passes(self, rows: torch.Tensor) -> torch.Tensor:
        """Returns rows that refuse a pass with inputs=, which would skip earlier accumulators."""
        # Only a pass without inputs= reaches this leaf, and does so before it reaches rows.
        probe = rows.new_zeros((), requires_grad=True)

        def check_pass(_: torch.Tensor) -> None:
            if probe.grad is None and len(self._hooks) > 1:
                raise Error(f"the parameter of table {self._table!r} has grown between lookups, so "
                            "backward(inputs=...) and torch.autograd.grad() would miss the earlier "
                            "ones; call backward() without inputs, or look up all IDs in one call")
            probe.grad = None

        rows.register_hook(check_pass)
        return rows + probe
