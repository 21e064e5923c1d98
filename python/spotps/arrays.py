"""Converts arguments to the arrays that the client reads, copying only if the layout differs."""

import operator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spotps.job_info import TableInfo

KEY_MASK = 2**64 - 1


def convert_keys(keys: ArrayLike) -> NDArray[np.uint64]:
    """Returns contiguous uint64 keys. A negative key stands for its two's complement."""
    if isinstance(keys, (list, tuple, range)):
        # NumPy would round a list that mixes small keys and keys above 2**63 to float64.
        return np.fromiter(map(convert_key, keys), np.uint64, len(keys))
    array = np.asarray(keys)
    if array.ndim != 1:
        raise ValueError(f"keys has shape {array.shape}; expected one dimension")
    if array.dtype.kind not in "iu" and array.size > 0:
        raise TypeError(f"keys has dtype {array.dtype}; expected an integer type")
    if array.dtype == np.int64:
        array = array.view(np.uint64)
    return np.require(array, np.uint64, ["C", "A"])


def convert_key(key: Any) -> int:
    integer = operator.index(key)
    if not -2**63 <= integer <= KEY_MASK:
        raise ValueError(f"a key is {integer}; expected a 64-bit integer")
    return integer & KEY_MASK


def convert_updates(table: TableInfo, key_count: int, values: ArrayLike) -> NDArray[Any]:
    """Returns contiguous values of the table's type."""
    array = np.asarray(values)
    expected_shape = (key_count, table.dimension)
    is_flat = array.shape == (key_count,) and (table.dimension == 1 or key_count == 0)
    if array.shape not in (expected_shape, (key_count, table.update_dimension)) and not is_flat:
        raise ValueError(
            f"values for table {table.name!r} has shape {array.shape}; expected {expected_shape}")
    if array.size > 0 and not np.can_cast(array.dtype, table.dtype, "same_kind"):
        raise TypeError(
            f"values for table {table.name!r} has dtype {array.dtype}; expected {table.dtype}")
    return np.require(array, table.dtype, ["C", "A"])


def convert_stored_rows(table: TableInfo, key_count: int, values: ArrayLike) -> NDArray[Any]:
    """Returns values padded with zeros to whole stored rows."""
    array = np.asarray(values)
    rows = np.zeros((key_count, table.stored_row_bytes // table.dtype.itemsize), table.dtype)
    if (array.ndim != 2 or len(array) != key_count
            or not table.dimension <= array.shape[1] <= rows.shape[1]):
        raise ValueError(f"values for table {table.name!r} has shape {array.shape}; expected "
                         f"{key_count} rows of {table.dimension} to {rows.shape[1]} values")
    np.copyto(rows[:, :array.shape[1]], array, "same_kind")
    return rows
