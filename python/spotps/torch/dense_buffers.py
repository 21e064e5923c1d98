"""The rows of a Dense module's buffers. This is a stored format; see docs/model-format.md.

A buffer is a sequence of groups, each of which is decoded on its own. A pull may return two shards
as of different commits, so all the rows lie in one shard.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps.torch.dense_rows import FIRST_BUFFER_HASH, Values, invert_mix, make_keys

# Tables hold only finite values. A group of float32 values therefore ends with a bit mask of those
# that are not finite, which are stored without this bit. Types other than float32 and float64 are
# stored byte by byte, and so are all types in a table of 2-byte values, which hold a byte exactly.
HIGHEST_EXPONENT_BIT = np.uint32(1 << 30)
FLOAT_TYPES = (np.float32, np.float64)
MAX_GROUP_FLOAT_COUNT = 8
# A float64 is three normal float32 values: its sign with the high 23 bits of its fraction, the low
# 29 bits, and its exponent. wire=bfloat16 then rounds only the fraction, as for a float32.
FLOAT64_GROUP_SIZE = 3
FLOAT64_FIXED_BITS = np.array([0x3f80_0000, 0x2000_0000, 0x4000_0000], np.uint32)
SIGN_BIT = np.uint32(1 << 31)


def convert_buffer(name: str, tensor: torch.Tensor) -> NDArray[Any]:
    """Returns a flat array of the same values, which may share the tensor's memory."""
    if tensor.is_floating_point() and tensor.element_size() < 4:
        tensor = tensor.float()
    try:
        array: NDArray[Any] = tensor.detach().cpu().resolve_conj().numpy()
    except TypeError as error:
        raise ValueError(f"buffer {name!r} cannot be stored: {error}") from None
    return np.ascontiguousarray(array).reshape(-1)


def encode_float64_groups(array: NDArray[np.float64]) -> Values:
    low, high = array.view(np.uint32).reshape(-1, 2).T
    words = np.stack([high & SIGN_BIT | (high & 0xf_ffff) << 3 | low >> 29, low & 0x1fff_ffff,
                      (high >> 20 & 0x7ff) << 16], axis=1)
    groups: Values = (words | FLOAT64_FIXED_BITS).view(np.float32)
    return groups


def decode_float64_groups(groups: Values) -> NDArray[np.float64]:
    limit = np.nextafter(np.float32(2), np.float32(0))  # wire=bfloat16 rounds it to 2.
    leading = groups[:, 0].clip(-limit, limit).view(np.uint32)
    _, trailing, exponent = groups.view(np.uint32).T
    low = leading << 29 | trailing & 0x1fff_ffff
    high = leading & SIGN_BIT | (exponent >> 16 & 0x7ff) << 20 | leading >> 3 & 0xf_ffff
    values: NDArray[np.float64] = np.stack([low, high], axis=1).view(np.float64)
    return values.reshape(-1)


def encode_groups(array: NDArray[Any], group_size: int, is_bytewise: bool) -> Values:
    if is_bytewise or array.dtype not in FLOAT_TYPES:
        return array.view(np.uint8).reshape(-1, group_size).astype(np.float32)
    if array.dtype == np.float64:
        return encode_float64_groups(array)
    floats = np.pad(array, (0, -len(array) % (group_size - 1))).reshape(-1, group_size - 1)
    is_nonfinite = ~np.isfinite(floats)
    floats.view(np.uint32)[is_nonfinite] ^= HIGHEST_EXPONENT_BIT
    return np.hstack([floats, np.packbits(is_nonfinite, axis=1, bitorder="little")])


def decode_groups(groups: Values, dtype: np.dtype[Any], is_bytewise: bool) -> NDArray[Any]:
    """The inverse of encode_groups, with its padding."""
    if is_bytewise or dtype not in FLOAT_TYPES:
        return groups.astype(np.uint8).reshape(-1).view(dtype)
    if dtype == np.float64:
        return decode_float64_groups(groups)
    max_float = np.finfo(np.float32).max  # wire=bfloat16 rounds it to infinity.
    floats: Values = groups[:, :-1].clip(-max_float, max_float)
    is_nonfinite = np.unpackbits(groups[:, -1:].astype(np.uint8), axis=1, count=floats.shape[1],
                                 bitorder="little").view(bool)
    floats.view(np.uint32)[is_nonfinite] ^= HIGHEST_EXPONENT_BIT
    return floats.reshape(-1)


def place_groups(group_count: int, group_size: int, offset: int,
                 dimension: int) -> NDArray[np.int64]:
    """Returns the position, at least offset, of each group's values among those of all rows."""
    row_size = dimension if group_size <= dimension else group_size
    row_capacity = row_size // group_size
    first_row, first_column = divmod(offset, row_size)
    first_slot = row_capacity - (row_size - first_column) // group_size
    rows, slots = np.divmod(first_slot + np.arange(group_count), row_capacity)
    starts = (first_row + rows) * row_size + row_size % group_size + slots * group_size
    positions: NDArray[np.int64] = starts[:, None] + np.arange(group_size)
    return positions


class BufferLayout:
    """The positions of buffers that are stored with dtypes."""

    def __init__(self, buffers: Mapping[str, torch.Tensor], dtypes: Sequence[np.dtype[Any]],
                 dimension: int, is_bytewise: bool) -> None:
        self.dtypes = dict(zip(buffers, dtypes))
        self.is_bytewise = is_bytewise
        self._dimension = dimension
        self._sizes = {name: tensor.numel() for name, tensor in buffers.items()}
        self._positions = {}
        offset = 0
        for name, dtype in self.dtypes.items():
            group_count, group_size = self._sizes[name], dtype.itemsize
            if dtype == np.float32 and not is_bytewise:
                float_count = min(max(dimension - 1, 1), MAX_GROUP_FLOAT_COUNT)
                group_count, group_size = -(-group_count // float_count), float_count + 1
            elif dtype == np.float64 and not is_bytewise:
                group_size = FLOAT64_GROUP_SIZE
            self._positions[name] = place_groups(group_count, group_size, offset, dimension)
            offset = int(self._positions[name].max(initial=offset - 1)) + 1
        self.keys = invert_mix(make_keys(FIRST_BUFFER_HASH, offset, dimension))

    def has_group_wider_than_row(self) -> bool:
        return any(positions.shape[1] > self._dimension for positions in self._positions.values())

    def list_row_indexes(self, names: Iterable[str]) -> NDArray[Any]:
        """Returns the indexes of the rows that have values of the named buffers."""
        has_values = np.zeros(len(self.keys), bool)
        for name in names:
            has_values[self._positions[name] // self._dimension] = True
        return np.flatnonzero(has_values)

    def encode_rows(self, buffers: Mapping[str, torch.Tensor], fill_value: float) -> Values:
        """Returns the rows of keys, with fill_value outside the given buffers."""
        rows = np.full((len(self.keys), self._dimension), fill_value, np.float32)
        for name, tensor in buffers.items():
            positions = self._positions[name]
            rows.reshape(-1)[positions] = encode_groups(self._convert_to_stored_type(name, tensor),
                                                        positions.shape[1], self.is_bytewise)
        return rows

    def load_buffers(self, buffers: Mapping[str, torch.Tensor], rows: Values) -> None:
        """Copies the rows of keys into buffers."""
        for name, tensor in buffers.items():
            array = decode_groups(rows.take(self._positions[name]), self.dtypes[name],
                                  self.is_bytewise)
            tensor.detach().copy_(torch.from_numpy(array[:self._sizes[name]]).view(tensor.shape))

    def _convert_to_stored_type(self, name: str, tensor: torch.Tensor) -> NDArray[Any]:
        array = convert_buffer(name, tensor)
        if len(array) != self._sizes[name]:
            raise ValueError(f"buffer {name!r} has {len(array)} values; expected the "
                             f"{self._sizes[name]} that its table stores")
        if array.dtype == self.dtypes[name]:
            return array
        with np.errstate(all="ignore"):
            stored_array = array.astype(self.dtypes[name])
        if array.dtype.kind == stored_array.dtype.kind and array.dtype.kind in "fc":
            # Arithmetic has promoted the buffer. Rounding is allowed, but not overflow.
            is_preserved = np.array_equal(np.isfinite(stored_array), np.isfinite(array))
        else:
            is_preserved = np.array_equal(stored_array, array, equal_nan=True)
        if not is_preserved:
            raise ValueError(f"buffer {name!r} has {array.dtype} values that do not fit "
                             f"{stored_array.dtype}, which its table stores")
        return stored_array
