"""Modules that look up the rows of a sparse table."""

from __future__ import annotations

import operator
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.arrays import convert_keys
from spotps.cluster import Table
from spotps.examples import Examples
from spotps.torch.table_module import PLACEHOLDER_NAME, TableModule
from spotps.unit import Unit

DEFAULT_INITIAL_STDDEV = 0.01
# It adds nothing to a norm, and its own norm is not 0 in float32, so a program can divide by that.
PLACEHOLDER_GRADIENT = 1e-18
GradientMap = Callable[[NDArray[Any]], NDArray[Any]]


@dataclass(frozen=True)
class Lookup:
    keys: NDArray[Any]  # Distinct.
    leaf: torch.Tensor
    map_gradient: GradientMap  # From the gradient of leaf to the rows of keys.
    count_occurrences: Callable[[], NDArray[Any]]  # Of each key in the module's input.


class SparseModule(TableModule):
    """dimension, optimizer and options define the table for make_tables, as in spotps.Table.

    A parameter of one unused value stands for the rows, which are trained only while it requires a
    gradient.
    """

    _gradient_hook: torch.utils.hooks.RemovableHandle | None = None

    def __init__(self, table: str, dimension: int | None = None, *,
                 optimizer: str = "damped-adagrad", **options: Any) -> None:
        super().__init__(table)
        self._dimension = dimension
        self._optimizer = optimizer
        self._options = options
        self._lookups: list[Lookup] = []
        self._add_placeholder()

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        if PLACEHOLDER_NAME not in self._parameters:  # Pickled by an earlier release.
            self._add_placeholder()

    def make_table(self) -> Table:
        if self._dimension is None:
            raise ValueError(f"the embedding of table {self.table!r} has no dimension")
        stddev = DEFAULT_INITIAL_STDDEV if self._dimension > 1 else 0
        return Table(self.table, "float32", self._dimension, self._optimizer,
                     {"initial_stddev": stddev, **self._options})

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        super().attach_unit(unit, rows)
        # Its value of 0 adds nothing to a penalty, whose derivative there may be NaN.
        placeholder: torch.Tensor = getattr(self, PLACEHOLDER_NAME)
        placeholder.data.zero_()
        placeholder.grad = None
        if placeholder.requires_grad:
            self._gradient_hook = placeholder.register_hook(
                lambda gradient: torch.full_like(gradient, PLACEHOLDER_GRADIENT))

    def detach_source(self) -> None:
        super().detach_source()
        if self._gradient_hook is not None:
            self._gradient_hook.remove()
            self._gradient_hook = None
        self._lookups = []

    def buffer_updates(self, unit: Unit) -> None:
        table = unit.job.tables[self.table]
        for lookup in self._lookups:
            if lookup.leaf.grad is None:
                continue
            keys, gradients = lookup.keys, lookup.map_gradient(lookup.leaf.grad.cpu().numpy())
            if table.update_dimension > table.dimension:
                # For admission, the unit itself counts the keys of its examples.
                example_keys = unit.examples.distinct_keys if unit.job.field_count > 0 else keys[:0]
                is_counted = np.isin(convert_keys(keys), convert_keys(example_keys))
                rows = np.column_stack([gradients, lookup.count_occurrences()])
                unit.update(self.table, keys[~is_counted], rows[~is_counted])
                keys, gradients = keys[is_counted], gradients[is_counted]
            unit.update(self.table, keys, gradients)

    def _read_rows(self, keys: NDArray[Any]) -> NDArray[Any]:
        source = self._get_source()
        if isinstance(source, Unit):
            return source.pull(self.table, keys)
        return source[self.table].lookup(keys)

    def _record_lookup(self, lookup: Lookup) -> torch.Tensor:
        """Returns the values of lookup.leaf, for the forward pass."""
        placeholder: torch.Tensor = getattr(self, PLACEHOLDER_NAME)
        is_trained = torch.is_grad_enabled() and placeholder.requires_grad
        if not isinstance(self._source, Unit) or not is_trained:
            return lookup.leaf
        self._lookups.append(lookup)
        # Adds 0. A loop over a network's parameters may expect each to have a gradient.
        return lookup.leaf.requires_grad_() + placeholder[:0].sum().to(lookup.leaf)

    def _add_placeholder(self) -> None:
        # Initializers such as xavier_uniform_ require two dimensions, and max and mean one value.
        self.register_parameter(PLACEHOLDER_NAME, torch.nn.Parameter(torch.zeros(1, 1)))

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *arguments: Any) -> None:
        # The state of an earlier release has no placeholder.
        placeholder = {prefix + PLACEHOLDER_NAME: getattr(self, PLACEHOLDER_NAME)}
        super()._load_from_state_dict({**state_dict, **placeholder}, prefix, *arguments)


class Embedding(SparseModule):
    """Maps int64 IDs of any shape and any value to rows: [...] becomes [..., dimension].

    The ID padding_idx gives zeros, and has no row in the table.
    """

    def __init__(self, table: str, dimension: int | None = None, *, padding_idx: int | None = None,
                 **options: Any) -> None:
        super().__init__(table, dimension, **options)
        self.padding_idx = padding_idx

    def forward(self, ids: torch.Tensor) -> torch.Tensor:
        keys, row_indexes = np.unique(ids.cpu().numpy().ravel(), return_inverse=True)
        values = self._read_rows(keys)
        is_stored: Any = slice(None)
        if self.padding_idx is not None:
            is_stored = keys != self.padding_idx
            values[~is_stored] = 0
        rows = torch.from_numpy(values).to(ids.device)
        rows = self._record_lookup(Lookup(keys[is_stored], rows, operator.itemgetter(is_stored),
                                          lambda: np.asarray(np.bincount(row_indexes)[is_stored])))
        indexes = torch.from_numpy(row_indexes).to(ids.device)
        return rows.index_select(0, indexes).reshape(*ids.shape, rows.shape[1])


class FieldEmbedding(SparseModule):
    """Maps Examples to a CPU tensor of shape [rows, field_count, dimension].

    A field's vector is the sum of its features' rows, each times the feature's value.
    """

    _unit_rows: NDArray[Any]

    def list_known_keys(self, unit: Unit) -> NDArray[np.uint64] | None:
        return unit.examples.distinct_keys if unit.job.field_count > 0 else None

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        super().attach_unit(unit, rows)
        if self.table in rows:
            self._unit_rows = rows[self.table]

    def forward(self, examples: Examples) -> torch.Tensor:
        source = self._get_source()
        is_pulled = (isinstance(source, Unit) and source.job.field_count > 0
                     and examples is source.examples)
        rows = self._unit_rows if is_pulled else self._read_rows(examples.distinct_keys)
        sums = torch.from_numpy(examples.sum_rows_by_field(rows))
        return self._record_lookup(Lookup(examples.distinct_keys, sums,
                                          examples.sum_gradients_by_key,
                                          lambda: np.bincount(examples.key_indexes)))
