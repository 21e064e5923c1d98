"""Modules that look up the rows of a sparse table."""

from __future__ import annotations

import functools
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
from spotps.torch.row_gradients import PLACEHOLDER_SHAPE, RowGradients
from spotps.torch.table_module import PLACEHOLDER_NAME, TableModule
from spotps.unit import Unit

DEFAULT_INITIAL_STDDEV = 0.01
GradientMap = Callable[[NDArray[Any]], NDArray[Any]]


@dataclass(frozen=True)
class Lookup:
    keys: NDArray[Any]  # Distinct.
    map_gradient: GradientMap  # From the gradient of the output to the rows of keys.
    count_occurrences: Callable[[], NDArray[Any]]  # Of each key in the module's input.


def renew_rows(unit: Unit, table: str, keys: NDArray[Any], counts: NDArray[Any]) -> None:
    """As Unit.update with zeros, which stores initial values and defers expiry, but sends none."""
    unit._native_unit.renew_rows(unit.job.tables[table].index, convert_keys(keys),
                                 counts.astype(np.float32))


class SparseModule(TableModule):
    """dimension, optimizer and options define the table for make_tables, as in spotps.Table.

    A parameter of unused values stands for the rows, which are trained only while it requires a
    gradient.
    """

    # The defaults also apply to an instance that an earlier release pickled without them.
    _dimension: int | None = None
    _optimizer = "damped-adagrad"
    _options: dict[str, Any] = {}
    _gradients: RowGradients | None = None

    def __init__(self, table: str, dimension: int | None = None, *,
                 optimizer: str = "damped-adagrad", **options: Any) -> None:
        super().__init__(table)
        self._dimension = dimension
        self._optimizer = optimizer
        self._options = options
        self._lookups: list[Lookup] = []
        self._add_placeholder()

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__({"_lookups": [], **state})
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
            self._gradients = RowGradients(placeholder)

    def detach_source(self) -> None:
        super().detach_source()
        if self._gradients is not None:
            self._gradients.remove_hooks()
            self._gradients = None
        self._lookups = []

    def buffer_updates(self, unit: Unit) -> None:
        if self._gradients is not None and self._gradients.has_assigned_gradient():
            raise ValueError(f"the embedding of table {self.table!r} would stay untrained, because "
                             "torch.autograd.grad() returns no gradient of its rows; call "
                             "backward(), or set its requires_grad to False")
        sums = {} if self._gradients is None else self._gradients.get_sums()
        for lookup in self._lookups:
            if id(lookup) in sums:
                self._buffer_lookup(unit, lookup, unit.update,
                                    lookup.map_gradient(sums[id(lookup)].cpu().numpy()))
            elif not sums:
                self._buffer_lookup(unit, lookup, functools.partial(renew_rows, unit),
                                    np.empty((len(lookup.keys), 0)))

    def _buffer_lookup(self, unit: Unit, lookup: Lookup,
                       buffer_rows: Callable[[str, NDArray[Any], NDArray[Any]], None],
                       gradients: NDArray[Any]) -> None:
        table = unit.job.tables[self.table]
        keys = lookup.keys
        if table.update_dimension > table.dimension:
            # For admission, the unit itself counts the keys of its examples.
            example_keys = unit.examples.distinct_keys if unit.job.field_count > 0 else keys[:0]
            is_counted = np.isin(convert_keys(keys), convert_keys(example_keys))
            rows = np.column_stack([gradients, lookup.count_occurrences()])
            buffer_rows(self.table, keys[~is_counted], rows[~is_counted])
            keys, gradients = keys[is_counted], gradients[is_counted]
        buffer_rows(self.table, keys, gradients)

    def _read_rows(self, keys: NDArray[Any]) -> NDArray[Any]:
        source = self._get_source()
        if isinstance(source, Unit):
            return source.pull(self.table, keys)
        return source[self.table].lookup(keys)

    def _record_lookup(self, output: torch.Tensor, lookup: Lookup) -> torch.Tensor:
        """Returns the values of output, for the forward pass."""
        if not isinstance(self._source, Unit):
            return output
        self._lookups.append(lookup)
        placeholder: torch.Tensor = getattr(self, PLACEHOLDER_NAME)
        if not torch.is_grad_enabled() or not placeholder.requires_grad:
            return output
        self._gradients = self._gradients or RowGradients(placeholder)
        return self._gradients.track_rows(id(lookup), output)

    def _add_placeholder(self) -> None:
        self.register_parameter(PLACEHOLDER_NAME,
                                torch.nn.Parameter(torch.zeros(PLACEHOLDER_SHAPE)))

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *arguments: Any) -> None:
        # The state of an earlier release has no placeholder.
        placeholder = {prefix + PLACEHOLDER_NAME: getattr(self, PLACEHOLDER_NAME)}
        super()._load_from_state_dict({**state_dict, **placeholder}, prefix, *arguments)


class Embedding(SparseModule):
    """Maps int64 IDs of any shape and any value to rows: [...] becomes [..., dimension].

    The ID padding_idx gives zeros, and has no row in the table.
    """

    padding_idx: int | None = None  # For an instance that 0.1.0 pickled.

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
        rows = self._record_lookup(
            rows, Lookup(keys[is_stored], operator.itemgetter(is_stored),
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
        return self._record_lookup(
            sums, Lookup(examples.distinct_keys, examples.sum_gradients_by_key,
                         lambda: np.bincount(examples.key_indexes)))
