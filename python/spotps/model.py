"""Reads an exported model."""

from __future__ import annotations

import functools
import io
import json
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotps import _native
from spotps.arrays import convert_keys
from spotps.job_info import find_table

PART_HEADER_BYTE_COUNT = 256


def is_url(location: str | os.PathLike[str]) -> bool:
    """Also true for a URL whose double slash pathlib has removed."""
    return os.fspath(location).partition("/")[0].endswith(":")


def view_records(part_file: NDArray[np.uint8]) -> NDArray[Any]:
    header = io.BytesIO(part_file[np.lib.format.MAGIC_LEN:PART_HEADER_BYTE_COUNT].tobytes())
    read_header = getattr(np.lib.format, "read_array_header_1_0")  # It lacks annotations.
    _, _, record_type = read_header(header)
    return part_file[PART_HEADER_BYTE_COUNT:].view(np.dtype(record_type))


def read_values(records: NDArray[Any]) -> NDArray[Any]:
    """Returns the values of a part's records. Those stored with 16 bits become float32."""
    values: NDArray[Any]
    if "bfloat16_values" in (records.dtype.names or ()):
        values = records["bfloat16_values"].astype(np.uint32) << 16
        return values.view(np.float32)
    values = records["values"]
    return values.astype(np.float32) if values.dtype == np.float16 else values


class ModelTable:
    """One table of an exported model. keys and values make a sorted copy; lookup makes none."""

    # None in a table that was pickled without its model.
    _stored_model: _native.StoredModel | None = None

    def __init__(self, stored_model: _native.StoredModel, table_index: int,
                 files: dict[str, NDArray[np.uint8]], metadata: dict[str, Any]) -> None:
        self._stored_model = stored_model
        self._table_index = table_index
        specification = metadata["spec"]
        self.name: str = specification["name"]
        self.dimension: int = specification["dimension"]
        self.optimizer: str = specification["optimizer"].split("_", 1)[1].lower().replace("_", "-")
        self.dtype = np.dtype(specification["value_type"].lower())
        self._parts = [view_records(files[part["file"]]) for part in metadata["parts"]]

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items()
                if name not in ("_stored_model", "_sorted_rows")}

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
        if self._stored_model is not None:
            self._stored_model.read_rows(self._table_index, key_array, rows.view(np.uint8))
        elif len(self) > 0:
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
                                 *map(read_values, self._parts)])
        order = np.argsort(keys)
        return keys[order], values.take(order, axis=0)


class Model:
    """A private copy of an exported model, which its pickle contains too.

    model[name] is a table, and metadata is the content of model.json.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._stored_model = _native.StoredModel(os.fspath(directory))
        self.directory: str | Path = os.fspath(directory) if is_url(directory) else Path(directory)
        self.metadata: dict[str, Any] = json.loads(self._stored_model.format_manifest())
        self.tables = self._view_tables()

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_stored_model": self._stored_model.format_manifest()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update({"directory": "", **state})  # 0.1.0 stored no directory.
        # A pickle of a release before 0.5.0 has the manifest only as metadata.
        manifest = state.get("_stored_model") or json.dumps(self.metadata)
        records = {part["file"]: part_records.view(np.uint8)
                   for table in json.loads(manifest)["tables"] for part, part_records
                   in zip(table["parts"], self.tables[table["spec"]["name"]]._parts)}
        self._stored_model = _native.StoredModel(str(self.directory), manifest, records)
        self.tables = self._view_tables()

    def _view_tables(self) -> dict[str, ModelTable]:
        files = self._stored_model.view_part_files()
        tables = json.loads(self._stored_model.format_manifest())["tables"]
        return {table["spec"]["name"]: ModelTable(self._stored_model, index, files, table)
                for index, table in enumerate(tables)}

    def __getitem__(self, name: str) -> ModelTable:
        return find_table(self.tables, name)


def load_model(directory: str | os.PathLike[str]) -> Model:
    """Copies a model from a directory or s3:// URL. Raises Error if it is missing or corrupt."""
    return Model(directory)
