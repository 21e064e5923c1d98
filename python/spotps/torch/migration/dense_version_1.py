"""Reads the Dense rows of spotps 0.1.0.

Rows 0, 1, ... have the parameters that were trainable, with no record of which those were. They are
taken to be either all parameters or those that are trainable now, whichever the rows agree with.
"""

from __future__ import annotations

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.model import Model
from spotps.torch.dense_layout import fill_tensors
from spotps.torch.dense_rows import Values
from spotps.torch.table_module import list_stored_parameters
from spotps.unit import Unit

Parameters = list[torch.nn.Parameter]


def count_values(parameters: Parameters) -> int:
    return sum(parameter.numel() for parameter in parameters)


def list_candidates(module: torch.nn.Module, rows: Values) -> list[Parameters]:
    """Returns the sets of parameters that need as many rows, the smaller one first."""
    parameters = list(list_stored_parameters(module).values())
    candidates = [[parameter for parameter in parameters if parameter.requires_grad]]
    if len(candidates[0]) < len(parameters):
        candidates.append(parameters)
    return [candidate for candidate in candidates
            if -(-count_values(candidate) // rows.shape[1]) == len(rows)]


def load_only_candidate(table: str, candidates: list[Parameters], rows: Values) -> None:
    if len(candidates) != 1:
        raise ValueError(
            f"table {table!r} has {len(rows)} rows of the parameters that spotps 0.1.0 trained, "
            "which cannot be matched with this module's; freeze exactly the parameters that were "
            "frozen in that job, and call attach_model with its model")
    fill_tensors(candidates[0], rows.reshape(-1)[:count_values(candidates[0])])


def mix_bits(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """One SplitMix64 step."""
    values = values + np.uint64(0x9e3779b97f4a7c15)
    for shift, factor in [(30, 0xbf58476d1ce4e5b9), (27, 0x94d049bb133111eb), (31, 1)]:
        values = (values ^ values >> np.uint64(shift)) * np.uint64(factor)
    return values


def count_trained_values(model: Model, table: str) -> int:
    """Returns the position after the last value that has had a gradient, in the last row."""
    table_index = list(model.tables).index(table)
    last_key, dimension = len(model[table]) - 1, model[table].dimension
    record = model[table].read_record(last_key)
    if "state" in record.dtype.names:
        is_trained = record["state"][:dimension] != 0
    else:
        seed = np.array([int(model.metadata["job_settings"]["seed"])], np.uint64)
        row_seed = mix_bits(mix_bits(mix_bits(seed) + np.uint64(table_index)) ^ np.uint64(last_key))
        bits = mix_bits(row_seed + np.arange(dimension, dtype=np.uint64)).view(np.int16)
        group = model.metadata["tables"][table_index]["spec"]["column_groups"][0]
        initial_values = (bits[:dimension] + 0.5) * group.get("initial_stddev", 0) * 3**0.5 / 2**15
        is_trained = ~np.isclose(record["values"], initial_values, rtol=1e-6, atol=0)
    return last_key * dimension + len(np.trim_zeros(is_trained, "b"))


def load_from_model(module: torch.nn.Module, model: Model, table: str) -> None:
    rows = model[table].values
    candidates = list_candidates(module, rows)
    parameters = list_stored_parameters(module).values()
    if len(rows) > 0 and not all(parameter.requires_grad for parameter in parameters):
        # No trained value is padding, and a last parameter that is frozen now has been trained.
        trained_count = count_trained_values(model, table)
        candidates = [
            candidate for candidate in candidates if trained_count <= count_values(candidate)
            and (all(parameter.requires_grad for parameter in candidate)
                 or trained_count > count_values(candidate[:-1]))][:1]
    load_only_candidate(table, candidates, rows)


def load_from_warm_start(module: torch.nn.Module, unit: Unit, table: str) -> None:
    rows = unit.pull(table, np.arange(unit.job.tables[table].initial_row_count))
    load_only_candidate(table, list_candidates(module, rows), rows)
