"""Scores or encodes rows of raw values with an exported model."""

from __future__ import annotations

import datetime
import decimal
import os
import uuid
from collections.abc import Iterable, Mapping
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from spotps import _native
from spotps.examples import Examples
from spotps.model import Model

NativeReader = TypeVar("NativeReader", _native.Predictor, _native.Featurizer)


class DecimalText(str):
    """The text of a typed number, to which --decimal-separator does not apply."""

    has_decimal_point = True


class TimeText(str):
    """The text of a typed date or time."""

    has_padded_year = True


def convert_duration(value: np.timedelta64 | datetime.timedelta, unit_ns: int) -> float | None:
    """Returns value as Parquet stores it: as a count of unit_ns, which is 0 if unknown."""
    if isinstance(value, datetime.timedelta):
        if unit_ns == 0:
            raise TypeError(f"value is {value!r}, and the model does not know the unit of its "
                            "column; expected an integer count or a numpy.timedelta64 of that unit")
        microseconds = (value.days * 86_400 + value.seconds) * 10**6 + value.microseconds
        nanoseconds = 1000 * microseconds + int(getattr(value, "nanoseconds", 0))  # Of pandas.
    elif np.isnat(value):
        return None
    elif unit_ns == 0 or np.datetime_data(value.dtype)[0] == "generic":
        return int(value.astype(np.int64))
    else:
        value_unit = np.ones((), value.dtype).astype("timedelta64[ns]", casting="safe")
        nanoseconds = int(value.astype(np.int64)) * int(value_unit.astype(np.int64))
    return nanoseconds / unit_ns if nanoseconds % unit_ns else nanoseconds // unit_ns


def convert_scalar(value: Any) -> Any:
    """Returns value as the Parquet reader gives it: None, bool, a number, str or bytes."""
    if value is None or isinstance(value, (str, bytes, int, float)):
        return value
    if isinstance(value, (np.bool_, np.integer)):
        return value.item()
    if isinstance(value, np.float32) and 2**24 <= abs(value) < 2**63:
        return value  # Its type shows that an identifier may have been rounded.
    if isinstance(value, np.floating):
        return float(value) if float(value).is_integer() else DecimalText(np.float32(value))
    if type(value).__name__ in ("NAType", "NaTType"):  # pandas' nulls.
        return None
    if isinstance(value, np.datetime64):
        if np.datetime_data(value.dtype)[0] in ("h", "m"):
            value = value.astype("datetime64[s]")
        return None if np.isnat(value) else TimeText(_native.normalize_time(str(value)))
    if isinstance(value, (datetime.date, datetime.time)):
        return TimeText(_native.normalize_time(str(value)))
    if isinstance(value, decimal.Decimal):
        return DecimalText(f"{value:f}" if "E+" in str(value) else value)
    if isinstance(value, uuid.UUID):
        return str(value)
    raise TypeError(f"value is {value!r}; expected text, a number, a boolean, None or a list")


def list_rows(rows: Iterable[Mapping[Any, Any]]) -> list[Mapping[Any, Any]]:
    row_list = list(rows)
    for index, row in enumerate(row_list):
        if not isinstance(row, (dict, Mapping)):
            raise TypeError(f"row {index} is {row!r}; expected rows to be a list of dicts")
    return row_list


class RowReader(Generic[NativeReader]):
    """Reads rows of raw values by a model's schema. It and its pickle hold a copy of the model."""

    _native_class: type[NativeReader]

    def __init__(self, model: str | os.PathLike[str] | Model) -> None:
        self._model = model if isinstance(model, Model) else Model(model)
        self._reader: NativeReader = self._native_class(self._model._stored_model,
                                                        str(self._model.directory))
        self._lowercase_columns = {name.lower() for name in self.columns}
        self._duration_units = {name.lower(): unit_ns for name, unit_ns
                                in zip(self.columns, self._reader.list_duration_units())}

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_reader"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        RowReader.__init__(self, self._model)

    @property
    def columns(self) -> list[str]:
        """The model's feature columns; none for LIBSVM. A field of a struct is "parent.field".

        Bytes that are not UTF-8 are escaped as by the error handler "surrogateescape".
        """
        return self._reader.list_columns()

    def _flatten_value(self, name: str, value: Any) -> dict[str, Any]:
        """Returns a scalar or a flat list of scalars for each column that value fills."""
        cells: dict[str, Any] = {}
        if isinstance(value, (list, tuple, np.ndarray)):
            if all(isinstance(element, (str, int)) for element in value):
                return {name: list(value)}
            for element in value:
                for column, part in self._flatten_value(name, element).items():
                    cells.setdefault(column, []).extend(part if isinstance(part, list) else
                                                        [] if part is None else [part])
        elif isinstance(value, Mapping) and name.lower() not in self._lowercase_columns:
            for field, member in value.items():
                cells.update(self._flatten_value(f"{name}.{field}", member))
        elif isinstance(value, (np.timedelta64, datetime.timedelta)):
            cells[name] = convert_duration(value, self._duration_units.get(name.lower(), 0))
        else:
            cells[name] = convert_scalar(value)
        return cells or {name: None}


class Predictor(RowReader[_native.Predictor]):
    """Scores rows with a built-in model, as `spotps predict` scores a file. Thread-safe."""

    _native_class = _native.Predictor

    @property
    def labels(self) -> list[str]:
        """The names of the model's labels, in the order of its predictions."""
        return self._reader.list_labels()

    def predict(self, rows: Iterable[Mapping[Any, Any]]) -> NDArray[np.float32]:
        """Returns a probability, or for mf a rating, for each row; [rows, labels] if several.

        A row maps column names, or LIBSVM indexes, to raw values; a struct is a dict. An omitted
        column is null, and a column that the model lacks is ignored. A row with both may have a
        misspelled name, and raises ValueError, as does a value that does not fit its column.
        """
        predictions = self._reader.predict(list_rows(rows), self._flatten_value)
        label_count = len(self.labels)
        return predictions if label_count == 1 else predictions.reshape(-1, label_count)


class Featurizer(RowReader[_native.Featurizer]):
    """Turns rows into the Examples that the model's job would have read from them. Thread-safe."""

    _native_class = _native.Featurizer

    def encode(self, rows: Iterable[Mapping[Any, Any]]) -> Examples:
        """Takes rows as Predictor.predict does. Every label is 0, and every weight 1."""
        return Examples(self._reader.encode(list_rows(rows), self._flatten_value))
