"""Input rows as NumPy arrays."""

from __future__ import annotations

import json
import os
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, NamedTuple, Union

import numpy as np
from numpy.typing import NDArray

from spotps import _native
from spotps.model import Model

Locations = Union[str, "os.PathLike[str]", Sequence[Union[str, "os.PathLike[str]"]]]
Names = Union[str, Sequence[str]]
Fields = Union[str, int, Sequence[Union[str, int]]]


class FieldInfo(NamedTuple):
    name: str  # A column, or the columns of a cross joined by commas; "" for LIBSVM.
    is_real: bool = False  # A real column, or a sequence with real elements.
    max_length: int = 0  # Not 0 for a sequence.


class Examples:
    """Rows in compressed sparse row form: row i has the features offsets[i] to offsets[i + 1].

    labels and weights have an element for each row; keys, values, fields and key_indexes have one
    for each feature. field_count is the number of fields in the whole input.
    """

    def __init__(self, native_examples: _native.Examples) -> None:
        self._native_examples = native_examples
        self.field_count = native_examples.field_count

    def __getstate__(self) -> dict[str, Any]:
        # Pickle protocols 0 and 1 abort in a pybind11 class, so pickle receives only its arrays.
        return {**vars(self), "_native_examples": self._native_examples.copy_arrays(),
                "_selections": {}}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _native_examples=_native.Examples(state["_native_examples"]))

    def __len__(self) -> int:
        return self._native_examples.get_row_count()

    @property
    def label_count(self) -> int:
        return self._native_examples.label_count

    @cached_property
    def labels(self) -> NDArray[np.float32]:
        """With several labels, the shape is [rows, label_count], and a missing label is NaN."""
        labels = self._native_examples.copy_labels()
        return labels if self.label_count == 1 else labels.reshape(-1, self.label_count)

    @cached_property
    def weights(self) -> NDArray[np.float32]:
        return self._native_examples.copy_weights()

    @cached_property
    def offsets(self) -> NDArray[np.int64]:
        return self._native_examples.copy_offsets().astype(np.int64)

    @cached_property
    def keys(self) -> NDArray[np.uint64]:
        return self._native_examples.copy_keys()

    @cached_property
    def values(self) -> NDArray[np.float32]:
        return self._native_examples.copy_values()

    @cached_property
    def fields(self) -> NDArray[np.int64]:
        return self._native_examples.copy_fields().astype(np.int64)

    @cached_property
    def distinct_keys(self) -> NDArray[np.uint64]:
        return self._native_examples.copy_distinct_keys()

    @cached_property
    def key_indexes(self) -> NDArray[np.int64]:
        """distinct_keys[key_indexes] equals keys."""
        return self._native_examples.copy_key_indexes().astype(np.int64)

    @cached_property
    def field_infos(self) -> tuple[FieldInfo, ...]:
        """By field index."""
        infos = [FieldInfo(name.decode(errors="surrogateescape"), is_real, max_length)
                 for name, is_real, max_length in self._native_examples.list_fields()]
        return (*infos[:self.field_count], *[FieldInfo("")] * (self.field_count - len(infos)))

    def select_fields(self, fields: Fields) -> Examples:
        """Returns the rows with only these fields, in this order. Each is a name or an index."""
        key = tuple(list_fields(fields))
        if key not in self._selections:
            indexes = np.array([self._find_field(field) for field in key], np.uint32)
            self._selections[key] = Examples(self._native_examples.select_fields(indexes))
        return self._selections[key]

    @cached_property
    def _selections(self) -> dict[tuple[str | int, ...], Examples]:
        return {}

    @cached_property
    def _field_indexes(self) -> dict[str | int, int]:
        return {name: index for index, info in enumerate(self.field_infos)
                for name in (info.name.lower() or index, index)}

    def _find_field(self, field: str | int) -> int:
        index = self._field_indexes.get(field.lower() if isinstance(field, str) else field)
        if index is None:
            names = ", ".join(info.name for info in self.field_infos if info.name)
            raise ValueError(f"field is {field!r}; expected an index below {self.field_count}"
                             + (f" or one of: {names}" if names else ""))
        return index

    def sum_rows_by_field(self, rows: NDArray[np.float32]) -> NDArray[np.float32]:
        """Maps the rows of distinct_keys to [len(self), field_count, dimension]: the sum of each
        field's rows, each times its feature's value. An empty field gives zeros."""
        sums = np.empty((len(self), self.field_count, rows.shape[-1]), np.float32)
        self._native_examples.sum_rows_by_field(rows.shape[-1], rows, sums)
        return sums

    def sum_gradients_by_key(self, gradients: NDArray[np.float32]) -> NDArray[np.float32]:
        """Maps the gradient of sum_rows_by_field's result to that of its argument."""
        sums = np.empty((len(self.distinct_keys), gradients.shape[-1]), np.float32)
        self._native_examples.sum_gradients_by_key(gradients.shape[-1], gradients, sums)
        return sums


def list_fields(fields: Fields) -> list[str | int]:
    """A single name is not split, because that of a cross has commas."""
    return [fields] if isinstance(fields, (str, int)) else list(fields)


def list_locations(locations: Locations) -> list[str]:
    if isinstance(locations, (str, os.PathLike)):
        return [os.fspath(locations)]
    return [os.fspath(location) for location in locations]


def list_names(names: Names) -> list[str]:
    return names.split(",") if isinstance(names, str) else list(names)


def read_examples(data: Locations, model: Model | None = None, *, row_count: int = 4096,
                  has_labels: bool = True, label_column: Names = "", weight_column: str = "",
                  columns: Names = (), feature_columns: Names = (), ignore_columns: Names = (),
                  categorical_columns: Names = (), numeric_columns: Names = (),
                  real_columns: Names = (), list_columns: Names = (), list_separator: str = "",
                  crosses: Sequence[Names] = (), unlabeled: bool = False, quoting: str = "",
                  multiline_rows: bool = False,
                  plain_directories: bool = False,
                  negative_sampling_rate: float | None = None) -> Iterator[Examples]:
    """Yields the rows of data in order, about row_count at a time. data is as `--data`.

    With model, the columns are read as in its training. If has_labels is false, the label column
    may be absent, and labels is unspecified. The other arguments are the input options of
    `spotps predict`; names are a sequence, or one string with commas. Labeled rows require
    negative_sampling_rate if the model's job had a `--validation-negative-sampling-rate`.
    """
    if negative_sampling_rate is not None and not 1e-6 <= negative_sampling_rate <= 1:
        raise ValueError(f"negative_sampling_rate is {negative_sampling_rate}; expected 1e-6 to 1")
    if quoting not in ("", "double", "backslash", "r", "none"):
        raise ValueError(f"quoting is {quoting!r}; expected 'double', 'backslash', 'r' or 'none'")
    schema = {
        "quoting": f"QUOTING_{quoting.upper() or 'DETECT'}", "multiline_rows": multiline_rows,
        "has_plain_directories": plain_directories,
        "negative_sampling_rate": float(negative_sampling_rate or 0),
        "label_column": ",".join(list_names(label_column)), "weight_column": weight_column,
        "headerless_columns": list_names(columns), "selected_columns": list_names(feature_columns),
        "ignored_columns": list_names(ignore_columns),
        "categorical_columns": list_names(categorical_columns),
        "numeric_columns": list_names(numeric_columns), "real_columns": list_names(real_columns),
        "list_columns": list_names(list_columns), "list_separator": list_separator,
        "row_start": "ROW_START_FEATURE" if unlabeled else "ROW_START_UNDECLARED",
        "crosses": [{"columns": list_names(cross)} for cross in crosses]}
    reader = _native.InputReader(list_locations(data), model._stored_model if model else None,
                                 has_labels and not unlabeled, json.dumps(schema))
    while (native_examples := reader.read_examples(row_count)) is not None:
        if native_examples.get_row_count() > 0:
            yield Examples(native_examples)
