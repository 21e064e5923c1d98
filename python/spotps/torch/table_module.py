"""The base of the modules that read a table."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.cluster import Table
from spotps.errors import Error
from spotps.model import Model
from spotps.torch.dense_rows import Values
from spotps.unit import Unit

# The name of the parameter that has a unit's rows of a sparse table.
ROWS_NAME = "table_rows"
# A parameter that was perturbed and restored may differ by this many rounding errors.
MAX_ROUNDING_ERROR_COUNT = 4


class UnstorableStateError(ValueError):
    """The program changes state that its table cannot store, so skipping a batch does not help."""


def list_stored_parameters(module: torch.nn.Module) -> dict[str, torch.nn.Parameter]:
    """Returns the parameters of module by name, without the rows of sparse tables."""
    row_ids = {id(getattr(submodule, ROWS_NAME, None)) for submodule in module.modules()
               if isinstance(submodule, TableModule)}
    return {name: parameter for name, parameter in module.named_parameters()
            if id(parameter) not in row_ids}


def copy_values(tensor: torch.Tensor) -> Values:
    values: Values = tensor.detach().to("cpu", torch.float32, copy=True).numpy()
    return values


def check_unchanged(table: str, name: str, parameter: torch.Tensor, pulled_values: Values) -> None:
    """Raises UnstorableStateError unless parameter has pulled_values.

    A change cannot be stored: its assignment would undo the steps of concurrent units.
    """
    values = parameter.detach().to("cpu", torch.float32).numpy()
    if np.array_equal(values, pulled_values):
        return
    epsilon = max(torch.finfo(parameter.dtype).eps, torch.finfo(torch.float32).eps)
    magnitude = abs(pulled_values).max(initial=1, where=np.isfinite(pulled_values))
    if values.shape != pulled_values.shape or not np.allclose(
            values, pulled_values, 0, MAX_ROUNDING_ERROR_COUNT * epsilon * magnitude, True):
        raise UnstorableStateError(
            f"parameter {name!r} of table {table!r} was changed inside train_unit, but only its "
            "gradient is stored; keep such state in a buffer, apply a constraint such as max_norm "
            "to the output, compute with weight * mask, and initialize parameters before the first "
            "unit")


class TableModule(torch.nn.Module):
    """A module that reads one float32 table, through a unit or from an exported model."""

    def __init__(self, table: str) -> None:
        super().__init__()
        self.table = table
        self._source: Unit | Model | None = None

    def extra_repr(self) -> str:
        return f"table={self.table!r}"

    def make_table(self) -> Table:
        """Returns the definition of the module's table, for a Job."""
        raise NotImplementedError

    def list_known_keys(self, unit: Unit) -> NDArray[np.uint64] | None:
        """Returns the keys that can be pulled before the forward pass, if any."""
        return None

    def attach_unit(self, unit: Unit, rows: dict[str, NDArray[Any]]) -> None:
        """Makes the module read through unit. rows has those of the known keys, by table."""
        self._source = unit

    def attach_model(self, model: Model) -> None:
        self._source = model

    def detach_source(self) -> None:
        self._source = None

    def buffer_updates(self, unit: Unit) -> None:
        """Passes the gradients and changes since attach_unit to unit."""
        raise NotImplementedError

    def _get_source(self) -> Unit | Model:
        if self._source is None:
            raise Error(f"the module of table {self.table!r} is used outside train_unit, and has "
                        "no model from attach_model")
        return self._source
