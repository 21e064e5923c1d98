"""The key ranges of a Dense table. This is a stored format; see docs/model-format.md."""

import numpy as np
from numpy.typing import NDArray

Keys = NDArray[np.uint64]
Values = NDArray[np.float32]

# Version 1 has the keys from 0.
FIRST_PARAMETER_KEY = 1 << 32
FIRST_VERSION_2_BUFFER_KEY = 2 << 32
FIRST_HEADER_KEY = 3 << 32
FIRST_VERSION_3_BUFFER_KEY = 4 << 32
FIRST_BUFFER_HASH = 5 << 32


def make_keys(first_key: int, value_count: int, dimension: int) -> Keys:
    return np.arange(first_key, first_key + -(-value_count // dimension), dtype=np.uint64)


def invert_mix(hashes: Keys) -> Keys:
    """Returns the keys with these values of mix64, whose upper 32 bits decide their shard."""
    keys = hashes
    for shift, factor in [(31, 1), (27, 0x94d049bb133111eb), (30, 0xbf58476d1ce4e5b9)]:
        keys = keys * np.uint64(pow(factor, -1, 2**64))
        keys = keys ^ keys >> np.uint64(shift) ^ keys >> np.uint64(2 * shift)
    return keys - np.uint64(0x9e3779b97f4a7c15)
