"""Keeps the rows that a unit looks up in an ordinary parameter, whose gradient the unit pushes."""

from __future__ import annotations

import functools
import threading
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


class UnitRows:
    """Row i of parameter belongs to keys[i]. Further rows are spare, and it grows if they run out.

    Autograd adds to a parameter's gradient in an accumulator node, which expects one shape. So
    growth starts a new accumulator, and pads the gradients that reach the earlier ones.
    """

    def __init__(self, table: str, parameter: torch.nn.Parameter, keys: Keys,
                 values: Values) -> None:
        self.parameter = parameter
        self.keys = keys
        self._table = table
        self._is_closed = False
        self._lock = threading.RLock()  # Accumulators do not exclude each other.
        self._accumulator: Any = None
        self._hooks: weakref.WeakSet[Any] = weakref.WeakSet()  # One for each live accumulator.
        parameter.grad = None
        with torch.inference_mode(parameter.is_inference()):
            self._replace_values(torch.from_numpy(values).to(parameter.device))

    def close(self) -> None:
        self._is_closed = True
        self._accumulator = None

    def find_indexes(self, keys: Keys) -> NDArray[np.int64]:
        """Returns the row of each key, or -1."""
        if keys is self.keys:
            return np.arange(len(keys))
        if len(self.keys) == 0:
            return np.full(len(keys), -1)
        order = np.argsort(self.keys, kind="stable")
        indexes = order.take(np.searchsorted(self.keys[order], keys), mode="clip")
        return np.where(self.keys[indexes] == keys, indexes, -1)

    def read_rows(self, keys: Keys, pull_rows: Callable[[Keys], Values]) -> torch.Tensor:
        """Returns the rows of keys without a gradient, and adds none to the parameter."""
        indexes = self.find_indexes(keys)
        is_new = indexes < 0
        if is_new.all():
            return torch.from_numpy(pull_rows(keys))
        rows = self.parameter.detach()[indexes].to("cpu", torch.float32)
        if is_new.any():
            rows[is_new] = torch.from_numpy(pull_rows(keys[is_new]))
        return rows

    def track_rows(self, keys: Keys, pull_rows: Callable[[Keys], Values]) -> torch.Tensor:
        """Returns the rows of distinct keys as a function of the parameter, which gets new ones."""
        with self._lock:
            indexes = self.find_indexes(keys)
            is_new = indexes < 0
            start, end = len(self.keys), len(self.keys) + np.count_nonzero(is_new)
            if end > len(self.parameter):
                self._grow_parameter(2 * end)
            if end > start:
                self.parameter.data[start:end] = torch.from_numpy(pull_rows(keys[is_new]))
                self.keys = np.concatenate([self.keys, keys[is_new]])
                indexes[is_new] = np.arange(start, end)
            rows = self._view_parameter()
            if keys is not self.keys or end < len(rows):
                rows = rows.index_select(0, torch.from_numpy(indexes).to(rows.device))
            return (self._check_passes(rows) if len(self._hooks) > 1 else rows).float().cpu()

    def _replace_values(self, values: torch.Tensor) -> None:
        # After a change of dtype, as in Module.to, autograd creates a new accumulator.
        self.parameter.data = values.new_empty(0, dtype=torch.complex64)
        self.parameter.data = values

    def _grow_parameter(self, row_count: int) -> None:
        self._view_parameter()  # A penalty may have used the parameter before any lookup.
        self._replace_values(pad_rows(self.parameter, row_count))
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
            accumulator.register_hook(lambda *_: self._lock.release())
        return view

    def _start_accumulation(self, gradients: tuple[torch.Tensor | None]) -> None:
        if self._is_closed:
            raise Error(f"backward() reaches rows of table {self._table!r} after their train_unit "
                        "has ended; call it inside that block")
        self._lock.acquire()
        if gradients[0] is not None and len(gradients[0]) < len(self.parameter):
            gradients[0].data = pad_rows(gradients[0], len(self.parameter))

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
