"""Reads the Dense buffers of spotps 0.2.0 and 0.3.0, whose parameters have today's layout.

The buffers are concatenated: floating-point ones as float32, and the others byte by byte.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence

import numpy as np
import torch

from spotps.torch.dense_layout import fill_tensors
from spotps.torch.dense_rows import FIRST_VERSION_2_BUFFER_KEY, Keys, Values, make_keys

STORED_INFINITY = 2.0**127


def decode_buffer(values: Values, tensor: torch.Tensor) -> None:
    if tensor.is_floating_point():
        is_infinite = abs(values) == STORED_INFINITY
        fill_tensors([tensor], np.where(is_infinite, np.copysign(np.inf, values), values))
    else:
        fill_tensors([tensor], values.astype(np.uint8).view(tensor.detach().cpu().numpy().dtype))


def load_version_2_buffers(buffers: Sequence[torch.Tensor], dimension: int,
                           read_rows: Callable[[Keys], Values]) -> None:
    sizes = [tensor.numel() * (1 if tensor.is_floating_point() else tensor.element_size())
             for tensor in buffers]
    values = read_rows(make_keys(FIRST_VERSION_2_BUFFER_KEY, sum(sizes), dimension)).reshape(-1)
    for tensor, buffer_values in zip(buffers, np.split(values, np.cumsum(sizes))):
        decode_buffer(buffer_values, tensor)
