"""Reads an exported model."""

from __future__ import annotations

import functools
import json
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotps import _native
from spotps.arrays import convert_keys
from spotps.job_info import find_table


class ModelTable:
    """One table of an exported model. Its rows are read into memory at first use."""

    def __init__(self, directory: Path, metadata: dict[str, Any]) -> None:
        specification = metadata["spec"]
        self.name: str = specification["name"]
        self.dimension: int = specification["dimension"]
        self.optimizer: str = specification["optimizer"].split("_", 1)[1].lower().replace("_", "-")
        self.dtype = np.dtype(specification["value_type"].lower())
        self._parts = [np.load(directory / part["file"], mmap_mode="r")
                       for part in metadata["parts"]]

    def __len__(self) -> int:
        return sum(map(len, self._parts))

    @property
    def keys(self) -> NDArray[np.uint64]:
        """The keys, in ascending order."""
        return self._sorted_rows[0]

    @property
    def values(self) -> NDArray[Any]:
        """The rows of keys, with shape [len(keys), dimension]."""
        return self._sorted_rows[1]

    def lookup(self, keys: ArrayLike) -> NDArray[Any]:
        """Returns the rows of keys. A key that was never updated reads as zeros."""
        key_array = convert_keys(keys)
        rows = np.zeros((len(key_array), self.dimension), self.dtype)
        if len(self) > 0:
            order = np.argsort(key_array)  # Ascending searches stay in the cache.
            sorted_keys = key_array[order]
            indexes = np.minimum(np.searchsorted(self.keys, sorted_keys), len(self) - 1)
            is_present = self.keys[indexes] == sorted_keys
            rows[order[is_present]] = self.values.take(indexes[is_present], axis=0)
        return rows

    def read_record(self, key: int) -> Any:
        """Returns the stored record of key, with its optimizer state. Raises KeyError if absent."""
        for part in self._parts:
            for index in np.flatnonzero(part["key"] == convert_keys([key])):
                return part[index]
        raise KeyError(key)

    @functools.cached_property
    def _sorted_rows(self) -> tuple[NDArray[np.uint64], NDArray[Any]]:
        keys = np.concatenate([np.empty(0, np.uint64), *(part["key"] for part in self._parts)])
        values = np.concatenate([np.empty((0, self.dimension), self.dtype),
                                 *(part["values"] for part in self._parts)])
        order = np.argsort(keys)
        return keys[order], values.take(order, axis=0)


class Model:
    """An exported model. model[name] is a table, and metadata is the content of model.json."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.metadata: dict[str, Any] = json.loads((directory / "model.json").read_bytes())
        tables = [ModelTable(directory, table) for table in self.metadata["tables"]]
        self.tables = {table.name: table for table in tables}

    def __getitem__(self, name: str) -> ModelTable:
        return find_table(self.tables, name)


def load_model(directory: str | os.PathLike[str]) -> Model:
    """Opens the `model` directory of a job's output. Raises Error if it is missing or corrupt."""
    _native.verify_model(os.fspath(directory))
    return Model(Path(directory))
