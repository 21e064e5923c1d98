"""Reads the Dense buffers of spotps 0.4.0 and 0.5.0, whose rows had other keys."""

from __future__ import annotations

from collections.abc import Callable

from spotps.torch.dense_buffers import BufferLayout
from spotps.torch.dense_layout import DenseLayout
from spotps.torch.dense_rows import FIRST_VERSION_3_BUFFER_KEY, Keys, Values, invert_mix, make_keys


def load_version_3_buffers(layout: DenseLayout, read_rows: Callable[[Keys], Values]) -> None:
    buffers = layout.get_buffers()
    stored_layout = BufferLayout(buffers, list(layout.buffers.dtypes.values()), layout.dimension,
                                 is_bytewise=False)
    keys = make_keys(FIRST_VERSION_3_BUFFER_KEY, len(stored_layout.keys), 1)
    stored_layout.load_buffers(
        buffers, read_rows(invert_mix(keys) if stored_layout.has_group_wider_than_row() else keys))
