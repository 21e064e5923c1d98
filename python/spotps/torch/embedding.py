"""Modules that look up the rows of a sparse table."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.arrays import convert_keys
from spotps.cluster import Table
from spotps.errors import Error
from spotps.examples import Examples, Fields, list_fields
from spotps.job_info import find_table
from spotps.torch.dense_rows import Keys, Values
from spotps.torch.table_module import ROWS_NAME, TableModule
from spotps.torch.unit_rows import UnitRows
from spotps.unit import Unit

DEFAULT_INITIAL_STDDEV = 0.01
# The size of an embedding's parameter at the start of a unit whose keys are unknown.
SPARE_VALUE_COUNT = 1 << 16
RELEASE_4_PARAMETER_NAME = "table_rows_placeholder"

Output = TypeVar("Output")


@dataclass
class Lookup:
    keys: Keys  # Distinct.
    count_occurrences: Callable[[], NDArray[Any]]  # Of each key in the module's input.
    is_frozen: bool = False  # The parameter required no gradient.
    # Of keys in the parameter. Set once a backward pass has reached the lookup.
    row_indexes: NDArray[np.int64] | None = None


def renew_rows(unit: Unit, table: str, keys: NDArray[Any], counts: NDArray[Any]) -> None:
    """As Unit.update with zeros, which stores initial values and defers expiry, but sends none."""
    unit._native_unit.renew_rows(unit.job.tables[table].index, keys, counts.astype(np.float32))


def make_spare_rows(dimension: int) -> Values:
    return np.zeros((max(SPARE_VALUE_COUNT // dimension, 2), dimension), np.float32)


class SparseModule(TableModule):
    """dimension, optimizer and options define the table for make_tables, as in spotps.Table.

    In train_unit, the parameter table_rows has the rows that were looked up with a gradient,
    followed by spare rows. The unit pushes its gradient.
    """

    # The defaults also apply to an instance that an earlier release pickled without them.
    _dimension: int | None = None
    _optimizer = "damped-adagrad"
    _options: dict[str, Any] = {}
    _rows: UnitRows | None = None

    table_rows: torch.nn.Parameter

    def __init__(self, table: str, dimension: int | None = None, *,
                 optimizer: str = "damped-adagrad", **options: Any) -> None:
        super().__init__(table)
        self._dimension = dimension
        self._optimizer = optimizer
        self._options = options
        self._lookups: list[Lookup] = []
        self._add_parameter()

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__({"_lookups": [], **state})
        if ROWS_NAME not in self._parameters:  # Pickled by an earlier release.
            self._add_parameter()
            if (parameter := self._parameters.pop(RELEASE_4_PARAMETER_NAME, None)) is not None:
                self.table_rows = parameter

    def make_table(self) -> Table:
        if self._dimension is None:
            raise ValueError(f"the embedding of table {self.table!r} has no dimension")
        stddev = DEFAULT_INITIAL_STDDEV if self._dimension > 1 else 0
        return Table(self.table, "float32", self._dimension, self._optimizer,
                     {"initial_stddev": stddev, **self._options})

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        super().attach_unit(unit, rows)
        keys = self.list_known_keys(unit)
        dimension = find_table(unit.job.tables, self.table).dimension
        if keys is None or len(keys) == 0:
            keys, values = np.empty(0, np.uint64), make_spare_rows(dimension)
        else:
            values = rows[self.table]
        self._rows = UnitRows(self.table, self.table_rows, keys, values)

    def detach_source(self) -> None:
        super().detach_source()
        if self._rows is not None:
            self._rows.close()
        self._rows = None
        self._lookups = []

    def buffer_updates(self, unit: Unit) -> None:
        rows = self._get_unit_rows()
        rows.check_values()
        for lookup in self._lookups:
            if lookup.is_frozen or rows.parameter.grad is None:
                self._buffer_lookup(unit, lookup, functools.partial(renew_rows, unit),
                                    np.empty((len(lookup.keys), 0)))
        if rows.parameter.grad is None:
            return
        gradients = rows.parameter.grad.detach().to_dense()[:len(rows.keys)].float().cpu().numpy()
        table = unit.job.tables[self.table]
        counts = np.zeros(len(rows.keys), np.float32)
        for lookup in self._lookups:
            if lookup.row_indexes is not None:
                counts[lookup.row_indexes] += (
                    lookup.count_occurrences() if table.update_dimension > table.dimension else 1)
        is_used: Any = slice(None) if counts.all() else (counts > 0) | gradients.any(axis=1)
        self._buffer_lookup(unit, Lookup(rows.keys[is_used], counts[is_used].copy),
                            unit.update, gradients[is_used])

    def _buffer_lookup(self, unit: Unit, lookup: Lookup,
                       buffer_rows: Callable[[str, NDArray[Any], NDArray[Any]], None],
                       gradients: NDArray[Any]) -> None:
        table = unit.job.tables[self.table]
        keys = lookup.keys
        if table.update_dimension > table.dimension:
            # For admission, the unit itself counts the keys of its examples.
            example_keys = unit.examples.distinct_keys if unit.job.field_count > 0 else keys[:0]
            is_counted = np.isin(keys, example_keys)
            rows = np.column_stack([gradients, lookup.count_occurrences()])
            buffer_rows(self.table, keys[~is_counted], rows[~is_counted])
            keys, gradients = keys[is_counted], gradients[is_counted]
        buffer_rows(self.table, keys, gradients)

    def _get_unit_rows(self) -> UnitRows:
        assert self._rows is not None
        if self._parameters.get(ROWS_NAME, self._rows.parameter) is not self._rows.parameter:
            raise Error(f"the parameter of table {self.table!r} was replaced inside train_unit")
        return self._rows

    def _run_eagerly(self, function: Callable[[Any], Output], inputs: Any) -> Output:
        """Returns function(inputs), whose lookups no graph can represent."""
        if torch.jit.is_tracing():
            raise Error(f"the embedding of table {self.table!r} cannot be traced or exported, "
                        "because it looks its rows up outside PyTorch; trace the layers after it")
        # Until this module is loaded, nothing compiles, and disable would take seconds to load it.
        if "torch._dynamo" in sys.modules and (compiler := getattr(torch, "compiler", None)):
            function = compiler.disable(function)
        return function(inputs)

    def _look_up_rows(self, keys: Keys,
                      count_occurrences: Callable[[], NDArray[Any]]) -> torch.Tensor:
        """Returns the float32 rows of distinct keys, on the CPU."""
        source = self._get_source()
        if not isinstance(source, Unit):
            return torch.from_numpy(source[self.table].lookup(keys))
        rows = self._get_unit_rows()
        lookup = Lookup(keys, count_occurrences, is_frozen=not rows.parameter.requires_grad)
        self._lookups.append(lookup)
        pull_rows = functools.partial(source.pull, self.table)
        if not torch.is_grad_enabled() or lookup.is_frozen:
            return rows.read_rows(keys, pull_rows)
        values, row_indexes = rows.track_rows(keys, pull_rows)
        values.register_hook(lambda _: setattr(lookup, "row_indexes", row_indexes))
        return values

    def _add_parameter(self) -> None:
        self.table_rows = torch.nn.Parameter(torch.tensor(make_spare_rows(self._dimension or 1)))

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *arguments: Any) -> None:
        # The rows come from the table, so a state of any release may have any entry for them.
        state = {**state_dict, prefix + ROWS_NAME: self.table_rows}
        state.pop(prefix + RELEASE_4_PARAMETER_NAME, None)
        super()._load_from_state_dict(state, prefix, *arguments)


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
        return self._run_eagerly(self._embed_ids, ids)

    def _embed_ids(self, ids: torch.Tensor) -> torch.Tensor:
        ids.any().item()  # make_fx refuses this, whereas it would take numpy() for a constant.
        keys, row_indexes = np.unique(ids.cpu().numpy().ravel(), return_inverse=True)
        is_stored = (np.full(len(keys), True) if self.padding_idx is None
                     else keys != self.padding_idx)
        rows = self._look_up_rows(convert_keys(keys[is_stored]),
                                  lambda: np.asarray(np.bincount(row_indexes)[is_stored]))
        for index in np.flatnonzero(~is_stored):
            rows = torch.cat([rows[:index], rows.new_zeros(1, rows.shape[1]), rows[index:]])
        indexes = torch.from_numpy(row_indexes).to(ids.device)
        return rows.to(ids.device).index_select(0, indexes).reshape(*ids.shape, rows.shape[1])


class LinearMap(torch.autograd.Function):
    """Applies a linear function of NumPy arrays, given its transpose."""

    @staticmethod
    def forward(context: Any, values: torch.Tensor, function: Callable[[Values], Values],
                transpose: Callable[[Values], Values]) -> torch.Tensor:
        context.backward_functions = transpose, function
        return torch.from_numpy(function(values.detach().numpy()))

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor, None, None]:
        return LinearMap.apply(gradients[0], *context.backward_functions), None, None


class ExamplesModule(SparseModule):
    """Looks up the features of some fields of Examples. The unit pulls them before the pass."""

    fields: list[str | int] | None = None  # None stands for all.

    def list_known_keys(self, unit: Unit) -> NDArray[np.uint64] | None:
        if unit.job.field_count == 0:
            return None
        return self._select_fields(unit.examples).distinct_keys

    def _select_fields(self, examples: Examples) -> Examples:
        return examples if self.fields is None else examples.select_fields(self.fields)

    def _look_up_features(self, examples: Examples) -> torch.Tensor:
        return self._look_up_rows(examples.distinct_keys, lambda: np.bincount(examples.key_indexes))


class FieldEmbedding(ExamplesModule):
    """Maps Examples to a CPU tensor of shape [rows, fields, dimension].

    A field's vector is the sum of its features' rows, each times the feature's value. fields has
    the names or indexes of the fields to embed, in that order; by default all.
    """

    def __init__(self, table: str, dimension: int | None = None, *, fields: Fields | None = None,
                 **options: Any) -> None:
        super().__init__(table, dimension, **options)
        self.fields = None if fields is None else list_fields(fields)

    def forward(self, examples: Examples) -> torch.Tensor:
        return self._run_eagerly(self._embed_fields, examples)

    def _embed_fields(self, examples: Examples) -> torch.Tensor:
        examples = self._select_fields(examples)
        sums: torch.Tensor = LinearMap.apply(
            self._look_up_features(examples), examples.sum_rows_by_field,
            examples.sum_gradients_by_key)
        return sums


class SequenceEmbedding(ExamplesModule):
    """Maps Examples to the rows of one sequence column's elements, and to their counts.

    The first CPU tensor has the shape [rows, max_length, dimension], with the elements in order and
    then zeros. The second is int64 [rows]. The column's pooling does not apply. With
    `elements: real`, each element is the column's one row times its number.
    """

    def __init__(self, table: str, dimension: int | None = None, *, field: str | int,
                 **options: Any) -> None:
        super().__init__(table, dimension, **options)
        self.fields = [field]

    def forward(self, examples: Examples) -> tuple[torch.Tensor, torch.Tensor]:
        return self._run_eagerly(self._embed_elements, examples)

    def _embed_elements(self, examples: Examples) -> tuple[torch.Tensor, torch.Tensor]:
        examples = self._select_fields(examples)
        name, is_real, max_length = examples.field_infos[0]
        if max_length == 0:
            raise ValueError(f"field {name!r} is no sequence; expected a column with `type: "
                             "sequence` in the schema")
        rows = self._look_up_features(examples)
        lengths = np.diff(examples.offsets)
        indexes = np.full((len(examples), max_length), len(rows))
        is_element = np.arange(max_length) < lengths[:, None]
        indexes[is_element] = examples.key_indexes
        padded_rows = torch.nn.functional.pad(rows, (0, 0, 0, 1))
        elements = padded_rows.index_select(0, torch.from_numpy(indexes.ravel()))
        if is_real:
            numbers = np.zeros(indexes.shape, np.float32)
            numbers[is_element] = examples.values
            elements = elements * torch.from_numpy(numbers).view(-1, 1)
        return elements.view(*indexes.shape, rows.shape[1]), torch.from_numpy(lengths)
