"""Scores rows of raw values with an exported model."""

from __future__ import annotations

import datetime
import decimal
import os
import uuid
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from spotps import _native
from spotps.model import Model


def convert_value(value: Any) -> Any:
    """Returns value as None, bool, int, float, str, bytes, or a flat list of these."""
    if value is None or isinstance(value, (str, bytes, int, float)):
        return value
    if isinstance(value, (list, tuple, np.ndarray)):
        return [element for part in map(convert_value, value)
                for element in (part if isinstance(part, list) else [part])]
    if isinstance(value, (np.bool_, np.integer)):
        return value.item()
    if type(value).__name__ in ("NAType", "NaTType"):  # pandas' nulls.
        return None
    if isinstance(value, (np.floating, decimal.Decimal, datetime.date, datetime.time, uuid.UUID)):
        return str(value)
    raise TypeError(f"value is {value!r}; expected text, a number, a boolean, None or a list")


class Predictor:
    """Scores rows with an lr, fm or mf model, as `spotps predict` scores a file. Thread-safe."""

    def __init__(self, model: str | os.PathLike[str] | Model) -> None:
        location = model.directory if isinstance(model, Model) else model
        self._predictor = _native.Predictor(os.fspath(location))

    def predict(self, rows: Iterable[Mapping[Any, Any]]) -> NDArray[np.float32]:
        """Returns a probability, or for mf a rating, for each row.

        A row maps column names, or LIBSVM indexes, to raw values. An omitted column is null, and a
        column that the model lacks is ignored. A row with both may have a misspelled name, and
        raises ValueError, as does a value that does not fit its column.
        """
        row_list = list(rows)
        for index, row in enumerate(row_list):
            if not isinstance(row, (dict, Mapping)):
                raise TypeError(f"row {index} is {row!r}; expected rows to be a list of dicts")
        return self._predictor.predict(row_list, convert_value)
