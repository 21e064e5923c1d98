"""Connects all table modules of a network to a job, a unit or a model."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.cluster import Table
from spotps.model import Model
from spotps.torch.atomic_updates import buffer_atomically
from spotps.torch.dense import Dense
from spotps.torch.table_module import ROWS_NAME, TableModule, list_stored_parameters
from spotps.unit import Unit


def list_table_modules(network: torch.nn.Module) -> list[TableModule]:
    return [module for module in network.modules() if isinstance(module, TableModule)]


def check_parameters_are_stored(network: torch.nn.Module, modules: list[TableModule]) -> None:
    """Raises ValueError for a parameter that would stay untrained or share another's rows."""
    dense_modules = [module for module in modules if isinstance(module, Dense)]
    stored_ids = {id(parameter) for module in dense_modules for parameter in module.parameters()}
    for name, parameter in list_stored_parameters(network).items():
        if parameter.requires_grad and id(parameter) not in stored_ids:
            raise ValueError(f"parameter {name!r} is in no table; wrap its module in "
                             "spotps.torch.Dense, or set its requires_grad to False")
    row_ids = [id(getattr(module, ROWS_NAME)) for module in modules if hasattr(module, ROWS_NAME)]
    if len(set(row_ids)) < len(row_ids):
        raise ValueError(f"two embeddings share the parameter {ROWS_NAME!r}; to share rows, use "
                         "one module twice, or give both modules the same table")
    tables = [module.table for module in modules]
    for module in dense_modules:
        if tables.count(module.table) > 1:
            raise ValueError(f"table {module.table!r} is shared; a Dense module needs its own")


def list_unstored_statistics(network: torch.nn.Module, modules: list[TableModule]) -> list[str]:
    """Returns the names of the running means outside Dense that have their initial value.

    Other buffers may be constant, pretrained or local to a worker, and then need no table.
    """
    stored_ids = {id(buffer) for module in modules if isinstance(module, Dense)
                  for buffer in module.buffers()}
    return [name for name, buffer in network.named_buffers()
            if name.rpartition(".")[2] == "running_mean" and id(buffer) not in stored_ids
            and (isinstance(buffer, torch.nn.UninitializedBuffer) or not buffer.any())]


def make_tables(network: torch.nn.Module) -> list[Table]:
    """Returns the tables of network's modules, for a Job."""
    tables: dict[str, Table] = {}
    for module in list_table_modules(network):
        table = module.make_table()
        if tables.setdefault(table.name, table) != table:
            raise ValueError(f"two modules define one table as {tables[table.name]} and {table}")
    return list(tables.values())


def allow_single_row(network: torch.nn.Module, cleanup: contextlib.ExitStack) -> None:
    """Until cleanup, batch normalization of one value per channel uses the running statistics.

    PyTorch refuses such a batch in training mode, and a program does not choose its units.
    """
    def select_mode(module: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> None:
        if module.training and inputs and inputs[0].numel() == inputs[0].shape[1]:
            cleanup.callback(module.train)
            module.eval()

    for module in network.modules():
        if isinstance(module, torch.nn.modules.batchnorm._BatchNorm):
            cleanup.enter_context(module.register_forward_pre_hook(select_mode))


def pull_known_rows(modules: list[TableModule], unit: Unit) -> list[dict[str, NDArray[Any]]]:
    """Returns the rows of each module's known keys by table. It pulls each row once."""
    module_keys = [module.list_known_keys(unit) for module in modules]
    known_keys: dict[str, NDArray[np.uint64]] = {}
    for module, keys in zip(modules, module_keys):
        if keys is None:
            continue
        if module.table in known_keys and known_keys[module.table] is not keys:
            keys = np.union1d(known_keys[module.table], keys)
        known_keys[module.table] = keys
    rows = unit.pull_tables(known_keys)

    def select_rows(table: str, keys: NDArray[np.uint64]) -> NDArray[Any]:
        table_keys = known_keys[table]
        return rows[table] if keys is table_keys else rows[table][np.searchsorted(table_keys, keys)]

    return [{} if keys is None else {module.table: select_rows(module.table, keys)}
            for module, keys in zip(modules, module_keys)]


@contextlib.contextmanager
def train_unit(network: torch.nn.Module, unit: Unit) -> Iterator[None]:
    """Makes network read through unit, and at the end buffers its gradients as unit's updates.

    In a validation unit, network is in evaluation mode.
    """
    modules = list_table_modules(network)
    check_parameters_are_stored(network, modules)
    unstored_names = list_unstored_statistics(network, modules)
    module_rows = pull_known_rows(modules, unit)
    with contextlib.ExitStack() as cleanup:
        if unit.is_validation:
            for submodule in network.modules():
                cleanup.callback(setattr, submodule, "training", submodule.training)
            network.eval()
        elif unit.job.field_count > 0 and len(unit.examples) == 1:
            allow_single_row(network, cleanup)
        for module, rows in zip(modules, module_rows):
            cleanup.callback(module.detach_source)
            module.attach_unit(unit, rows)
        yield
        if not unit.is_validation:
            for name in unstored_names:
                if network.get_buffer(name).any():
                    raise ValueError(f"buffer {name!r} is in no table, and training changes it; "
                                     "wrap its module in spotps.torch.Dense")
            with buffer_atomically(unit) as recording_unit:
                for module in modules:
                    module.buffer_updates(recording_unit)


def attach_model(network: torch.nn.Module, model: Model) -> None:
    """Makes network read from an exported model, for inference."""
    for module in list_table_modules(network):
        module.attach_model(model)
