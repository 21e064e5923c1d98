"""The key ranges of a Dense table. This is a stored format; see docs/model-format.md."""

import numpy as np
from numpy.typing import NDArray

Keys = NDArray[np.uint64]
Values = NDArray[np.float32]

# Version 1 has the keys from 0.
FIRST_PARAMETER_KEY = 1 << 32
FIRST_VERSION_2_BUFFER_KEY = 2 << 32
FIRST_HEADER_KEY = 3 << 32
FIRST_BUFFER_KEY = 4 << 32


def make_keys(first_key: int, value_count: int, dimension: int) -> Keys:
    return np.arange(first_key, first_key + -(-value_count // dimension), dtype=np.uint64)
