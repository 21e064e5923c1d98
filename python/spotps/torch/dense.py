"""Keeps an ordinary module's state in a table."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.cluster import Table
from spotps.job_info import find_table
from spotps.model import Model
from spotps.torch.dense_layout import DenseLayout, Values, list_float_parameters
from spotps.torch.dense_version_1 import load_from_model, load_from_warm_start
from spotps.torch.matrix_packing import choose_dimension, list_matrices
from spotps.torch.table_module import TableModule
from spotps.unit import Unit


class Dense(TableModule):
    """Keeps the parameters and buffers of module, frozen or not, in a table of their own.

    They start from the values in the worker that commits first. Gradients go to the table's
    optimizer; a buffer keeps the value from the last commit that changed it. optimizer and options
    define the table for make_tables, as in spotps.Table.
    """

    _layout: DenseLayout
    _pulled_buffer_rows: Values

    def __init__(self, table: str, module: torch.nn.Module, *, optimizer: str = "muon",
                 **options: float | str) -> None:
        super().__init__(table)
        self.module = module
        self._optimizer = optimizer
        self._options = options
        self._job_id: int | None = None
        self._has_read_header = False
        self._has_loaded_model = False

    def forward(self, *arguments: Any, **keyword_arguments: Any) -> Any:
        self._get_source()
        return self.module(*arguments, **keyword_arguments)

    def make_table(self) -> Table:
        matrices = list_matrices(self.module, list(list_float_parameters(self.module).values()))
        return Table(self.table, "float32", choose_dimension(matrices), self._optimizer,
                     self._options)

    def attach_model(self, model: Model) -> None:
        table = model[self.table]
        layout = DenseLayout(self.module, table.dimension, table.optimizer)
        if layout.has_header(self.table, table.lookup(layout.header_keys)):
            layout.load_tensors(table.lookup(layout.tensor_keys))
        elif len(table) == 0:
            raise ValueError(f"table {self.table!r} of the model has no rows")
        else:
            load_from_model(self.module, model, self.table)
        self._has_loaded_model = True
        super().attach_model(model)

    def list_known_keys(self, unit: Unit) -> NDArray[np.uint64]:
        if unit.job.job_id != self._job_id:
            table = find_table(unit.job.tables, self.table)
            self._layout = DenseLayout(self.module, table.dimension, table.optimizer)
            self._job_id = unit.job.job_id
            self._has_read_header = False
        return self._layout.tensor_keys if self._has_read_header else self._layout.keys

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        super().attach_unit(unit, rows)
        layout = self._layout
        tensor_rows = rows[self.table][:len(layout.tensor_keys)]
        if not self._has_read_header:
            header_rows = rows[self.table][len(layout.tensor_keys):]
            self._has_read_header = layout.has_header(self.table, header_rows)
        if self._has_read_header:
            self._load_pulled_rows(unit, tensor_rows)
        elif unit.job.tables[self.table].initial_row_count > 0 and not self._has_loaded_model:
            load_from_warm_start(self.module, unit, self.table)
        # In a warm start, the first unit's assignment keeps the constant rows from expiring.
        if not self._has_read_header or unit.clock == unit.partition == 0:
            unit.assign(self.table, layout.keys, layout.encode_stored_rows(), if_absent=True)
        if len(layout.buffer_keys) > 0:
            self._pulled_buffer_rows = layout.encode_buffers()
        for parameter in layout.list_parameters():
            parameter.grad = None

    def buffer_updates(self, unit: Unit) -> None:
        layout = self._layout
        gradients = layout.encode_parameters(
            torch.zeros_like(parameter) if parameter.grad is None else parameter.grad.to_dense()
            for parameter in layout.list_parameters())
        has_gradient = gradients.any(axis=1)
        unit.update(self.table, layout.parameter_keys[has_gradient], gradients[has_gradient])
        if len(layout.buffer_keys) > 0:
            rows = layout.encode_buffers()
            has_changed = (rows != self._pulled_buffer_rows).any(axis=1)
            unit.assign(self.table, layout.buffer_keys[has_changed], rows[has_changed])

    def _load_pulled_rows(self, unit: Unit, rows: Values) -> None:
        # Until the bound covers clock 0, a read may have only a part of the initial values.
        if unit.clock <= unit.job.staleness_bound:
            is_absent = ~rows.any(axis=1)
            if is_absent.any():
                own_rows = self._layout.encode_stored_rows()[:len(rows), :rows.shape[1]]
                rows[is_absent] = own_rows[is_absent]
        self._layout.load_tensors(rows)
