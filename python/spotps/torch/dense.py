"""Keeps an ordinary module's state in a table."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.cluster import Table
from spotps.job_info import JobInfo, TableInfo, find_table
from spotps.model import Model
from spotps.torch.dense_buffers import FLOAT_TYPES, convert_buffer
from spotps.torch.dense_layout import (FORMAT_VERSION, DenseLayout, get_header_version,
                                       list_float_parameters)
from spotps.torch.dense_rows import FIRST_PARAMETER_KEY, Keys, Values
from spotps.torch.matrix_packing import choose_dimension, list_matrices
from spotps.torch.migration.dense_version_1 import load_from_model, load_from_warm_start
from spotps.torch.migration.dense_version_2 import load_version_2_buffers
from spotps.torch.migration.dense_version_3 import load_version_3_buffers
from spotps.torch.preconditioner import Preconditioner
from spotps.torch.table_module import TableModule, check_unchanged, copy_values
from spotps.unit import Unit

# Fewer weights are a small part of a unit's bytes, so they travel exactly.
MIN_QUANTIZED_WEIGHT_COUNT = 1 << 16
QUANTIZED_BIT_COUNT = 8
# The parameters of a module that --init-model lacks. As good as 0, but weight_norm stays finite.
ABSENT_PARAMETER_VALUE = 2.0**-40


class Dense(TableModule):
    """Keeps the parameters and buffers of module, frozen or not, in a table of their own.

    They start from the values in the worker that commits first. Gradients go to the table's
    optimizer; a buffer keeps the value from the last commit that changed it. optimizer and options
    define the table for make_tables, as in spotps.Table.

    With muon, the gradient of a torch.nn.Linear is preconditioned with the moments of its inputs.
    Without the option wire, the gradients of a large module's layers then travel in 8 bits.
    """

    _layout: DenseLayout
    _pulled_parameters: dict[str, Values]
    _pulled_buffers: dict[str, bytes]
    _untrained_buffers: dict[str, torch.Tensor]  # For the units that read --init-model.
    # The defaults also apply to an instance that an earlier release pickled without them.
    _optimizer = "muon"
    _options: dict[str, float | str] = {}
    _job: JobInfo | None = None
    _preconditioner: Preconditioner | None = None
    _reads_init_model = False
    _has_read_header = False
    _initial_buffer_rows: Values | None = None
    _has_loaded_model = False
    # Set while the unit has to initialize the table. Takes the indexes of the buffer rows.
    _initialize_table: Callable[[Unit, NDArray[Any]], None] | None = None

    def __init__(self, table: str, module: torch.nn.Module, *, optimizer: str = "muon",
                 **options: float | str) -> None:
        super().__init__(table)
        self.module = module
        self._optimizer = optimizer
        self._options = options

    def forward(self, *arguments: Any, **keyword_arguments: Any) -> Any:
        self._get_source()
        return self.module(*arguments, **keyword_arguments)

    def make_table(self) -> Table:
        self._check_parameter_types()
        matrices = list_matrices(self.module, list(list_float_parameters(self.module).values()))
        return Table(self.table, "float32", choose_dimension(matrices), self._optimizer,
                     self._options)

    def attach_model(self, model: Model) -> None:
        table = model[self.table]
        layout = DenseLayout(self.module, table.dimension, table.optimizer)
        header_rows = table.lookup(layout.header_keys)
        if get_header_version(header_rows) is not None:
            self._load_stored_rows(layout, header_rows, table.lookup)
        elif len(table) == 0:
            raise ValueError(f"table {self.table!r} of the model has no rows")
        elif table.keys[-1] >= FIRST_PARAMETER_KEY:
            raise ValueError(f"table {self.table!r} of the model has no Dense header; its rows "
                             "have expired, or no Dense module wrote them")
        else:
            load_from_model(self.module, model, self.table)
        self._has_loaded_model = True
        super().attach_model(model)

    def list_known_keys(self, unit: Unit) -> NDArray[np.uint64]:
        # Each Worker has its own JobInfo, and has to observe the header itself. That of
        # --init-model may have another version.
        if unit.job is not self._job or unit.reads_init_model != self._reads_init_model:
            table = find_table(unit.job.tables, self.table)
            if table.is_quantized:
                raise ValueError(f"table {self.table!r} has a quantized wire, which would round "
                                 "the header and buffers of a Dense module; omit the option, and "
                                 "only the layers' gradients are quantized")
            self._layout = DenseLayout(self.module, table.dimension, table.optimizer,
                                       table.has_bfloat16_wire or bool(table.narrow_storage))
            self._preconditioner = Preconditioner(
                self.module, table.optimizer == "muon" and unit.job.quantizes_by_default)
            if unit.job is not self._job:
                is_needed = table.initial_row_count == 0 and unit.job.validation_clock_count > 0
                self._untrained_buffers = {name: tensor.detach().clone() for name, tensor
                                           in self._layout.get_buffers().items() if is_needed}
            self._job, self._reads_init_model = unit.job, unit.reads_init_model
            self._has_read_header = False
            self._initial_buffer_rows = None
        return self._layout.tensor_keys if self._has_read_header else self._layout.header_keys

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        self._check_parameter_types()
        super().attach_unit(unit, rows)
        if unit.reads_init_model and unit.job.tables[self.table].initial_row_count == 0:
            self._load_absent_module()
        elif self._has_read_header:
            self._layout.load_tensors(rows[self.table])
        else:
            self._load_or_initialize_table(unit, rows[self.table])
        if not unit.is_validation:
            self._pulled_parameters = {name: copy_values(tensor) for name, tensor
                                       in self._layout.get_parameters().items()}
        self._pulled_buffers = {name: convert_buffer(name, tensor).tobytes()
                                for name, tensor in self._layout.get_buffers().items()}
        for parameter in self._layout.list_parameters():
            parameter.grad = None
        if self._preconditioner is not None and not unit.is_validation:
            self._preconditioner.start_unit()

    def detach_source(self) -> None:
        super().detach_source()
        self._initialize_table = None
        self._pulled_parameters = {}
        if self._preconditioner is not None:
            self._preconditioner.end_unit()

    def buffer_updates(self, unit: Unit) -> None:
        layout = self._layout
        table = unit.job.tables[self.table]
        layout.check_names(self.table)
        for name, parameter in layout.get_parameters().items():
            check_unchanged(self.table, name, parameter, self._pulled_parameters[name])
        changed_buffers = {name: tensor for name, tensor in layout.get_buffers().items()
                           if convert_buffer(name, tensor).tobytes() != self._pulled_buffers[name]}
        buffer_rows = layout.buffers.encode_rows(changed_buffers, np.nan)
        assert self._preconditioner is not None
        gradients = layout.encode_parameters(
            self._preconditioner.list_gradients(layout.list_parameters()))
        if table.optimizer == "adam" and unit.job.adam_equals_adamw:
            layout.mark_gradients(gradients)
        has_gradient = gradients.any(axis=1)
        quantized_count = self._count_quantized_rows(unit)
        for part, bit_count in [(slice(quantized_count), QUANTIZED_BIT_COUNT),
                                (slice(quantized_count, None), 0)]:
            if has_gradient[part].any():
                selection: Any = slice(None) if has_gradient[part].all() else has_gradient[part]
                unit.update(self.table, layout.parameter_keys[part][selection],
                            gradients[part][selection], bit_count=bit_count)
        has_changed = ~np.isnan(buffer_rows).all(axis=1)
        self._assign_values(unit, layout.buffers.keys[has_changed], buffer_rows[has_changed])
        if self._initialize_table is not None:
            # A row whose buffers are all assigned needs no initial values.
            self._initialize_table(
                unit,
                layout.buffers.list_row_indexes(layout.buffers.dtypes.keys() - changed_buffers))
        if table.expiry_run_count > 0 and table.initial_row_count > 0:
            # Any unit may be the job's only one that uses the module, so each renews every row.
            keys = np.concatenate([layout.parameter_keys[~has_gradient],
                                   layout.buffers.keys[~has_changed], layout.header_keys])
            self._assign_values(unit, keys,
                                np.full((len(keys), layout.dimension), np.nan, np.float32))

    def _count_quantized_rows(self, unit: Unit) -> int:
        """Vectors may mix magnitudes, and adam scales each value, so neither may share a scale."""
        row_count = self._layout.layer_row_count
        is_quantized = (unit.job.quantizes_by_default and "wire" not in self._options
                        and unit.job.tables[self.table].optimizer == "muon"
                        and row_count * self._layout.dimension >= MIN_QUANTIZED_WEIGHT_COUNT)
        return row_count if is_quantized else 0

    def _check_parameter_types(self) -> None:
        for name, parameter in self.module.named_parameters():
            if parameter.requires_grad and not parameter.is_floating_point():
                raise ValueError(
                    f"parameter {name!r} of table {self.table!r} has dtype {parameter.dtype}, "
                    "which cannot be trained; keep a real parameter and use torch.view_as_complex, "
                    "or set its requires_grad to False")

    def _check_storage(self, table: TableInfo) -> None:
        """Raises ValueError if the option storage rounds what must be exact, or clamps a value."""
        if not table.narrow_storage:
            return
        names = []
        buffers = self._layout.buffers
        if not buffers.is_bytewise:  # The warm start has rounded the rows of a float32 table.
            names += [name for name, dtype in buffers.dtypes.items() if dtype in FLOAT_TYPES]
        for name, parameter in self._layout.get_parameters().items():
            values = parameter.detach().float()
            stored_values = values.to(getattr(torch, table.narrow_storage)).float()
            if parameter.requires_grad:
                is_preserved = torch.equal(stored_values.isfinite(), values.isfinite())
            else:
                is_preserved = buffers.is_bytewise and torch.equal(stored_values, values)
            if not is_preserved:
                names.append(name)
        if names:
            raise ValueError(f"table {self.table!r} has storage={table.narrow_storage}, which "
                             f"cannot hold the values of {names[0]!r}; omit the option")

    def _assign_values(self, unit: Unit, keys: Keys, rows: Values) -> None:
        """Buffers the values of rows, except those that are NaN."""
        unit._native_unit.assign_values(unit.job.tables[self.table].index, keys, rows)

    def _initialize_rows(self, unit: Unit, keys: Keys, rows: Values) -> None:
        """As Unit.assign with if_absent, but does not send the zeros that follow rows."""
        unit._native_unit.initialize_rows(unit.job.tables[self.table].index, keys, rows)

    def _load_absent_module(self) -> None:
        """Makes a module that --init-model lacks the same in every worker."""
        for parameter in self._layout.list_parameters():
            parameter.detach().fill_(ABSENT_PARAMETER_VALUE)
        for name, tensor in self._layout.get_buffers().items():
            tensor.detach().copy_(self._untrained_buffers[name])

    def _load_stored_rows(self, layout: DenseLayout, header_rows: Values,
                          read_rows: Callable[[Keys], Values]) -> None:
        layout.adopt_header(self.table, header_rows)
        version = get_header_version(header_rows)
        if version == FORMAT_VERSION:
            layout.load_tensors(read_rows(layout.tensor_keys))
            return
        layout.load_parameters(read_rows(layout.parameter_keys))
        if version == 3:
            load_version_3_buffers(layout, read_rows)
        else:
            load_version_2_buffers(list(layout.get_buffers().values()), layout.dimension, read_rows)

    def _load_or_initialize_table(self, unit: Unit, header_rows: Values) -> None:
        layout = self._layout
        pull_rows = functools.partial(unit.pull, self.table)
        # One commit writes the header and all other rows, but a pull may return only some of them.
        version = None
        while (pulled_version := get_header_version(header_rows)) != version:
            version = pulled_version
            unit._native_unit.require_observed_commits()
            header_rows = pull_rows(layout.header_keys)
        if version is not None:
            self._load_stored_rows(layout, header_rows, pull_rows)
        elif unit.job.tables[self.table].initial_row_count > 0 and not self._has_loaded_model:
            load_from_warm_start(self.module, unit, self.table)
        if not unit.is_validation:
            self._check_storage(unit.job.tables[self.table])
        self._has_read_header = version == FORMAT_VERSION
        if self._has_read_header:
            self._initial_buffer_rows = None
            return
        if self._initial_buffer_rows is None:
            self._initial_buffer_rows = layout.buffers.encode_rows(layout.get_buffers(), 0)
        # An earlier attempt may have changed the buffers, and may never be saved.
        layout.buffers.load_buffers(layout.get_buffers(), self._initial_buffer_rows)
        buffer_rows = self._initial_buffer_rows
        parameter_rows = layout.encode_stored_parameters() if version is None else None

        def initialize_table(unit: Unit, row_indexes: NDArray[Any]) -> None:
            self._initialize_rows(unit, layout.buffers.keys[row_indexes], buffer_rows[row_indexes])
            if parameter_rows is not None:
                self._initialize_rows(unit, layout.parameter_keys, parameter_rows)
                self._initialize_rows(unit, layout.header_keys, layout.encode_header_rows())
            else:
                self._assign_values(unit, layout.header_keys, layout.encode_header_rows())

        self._initialize_table = initialize_table
