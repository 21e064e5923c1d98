"""The table rows of a Dense module. This is a stored format; see docs/model-format.md."""

from __future__ import annotations

import hashlib
import itertools
import json
import operator
from collections.abc import Iterable, Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from spotps._native import copy_segments, max_row_matrix_count
from spotps.torch.dense_buffers import BufferLayout, convert_buffer
from spotps.torch.dense_rows import FIRST_HEADER_KEY, FIRST_PARAMETER_KEY, Keys, Values, make_keys
from spotps.torch.matrix_packing import Block, list_matrices, pack_blocks
from spotps.torch.table_module import UnstorableStateError, list_stored_parameters

# The header has a byte in each value: the magic number, the version, and a digest of the names and
# shapes. From version 3 there follow a digest of the parameters' positions, whether each parameter
# is a layer's weight, and the NumPy kind and item size of each buffer. Version 4 ends with whether
# all buffers are stored byte by byte.
HEADER_MAGIC = b"SPD"
FORMAT_VERSION = 4
DIGEST_SIZE = 8
SHAPE_DIGEST_OFFSET = len(HEADER_MAGIC) + 1
POSITION_DIGEST_OFFSET = SHAPE_DIGEST_OFFSET + DIGEST_SIZE
LAYER_FLAG_OFFSET = POSITION_DIGEST_OFFSET + DIGEST_SIZE
WINDOWED_OPTIMIZERS = ("muon", "adam")
# Is not zero, but changes none of adam's moments.
NEGLIGIBLE_GRADIENT = 1e-30


def compute_digest(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=DIGEST_SIZE).digest()


def get_header_version(header_rows: Values) -> int | None:
    """Returns None for rows without a header."""
    *magic, version = header_rows.reshape(-1)[:SHAPE_DIGEST_OFFSET].tolist()
    is_header = magic == list(HEADER_MAGIC) and version in range(2, 256)
    return int(version) if is_header else None


def list_float_parameters(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    return {name: tensor for name, tensor in list_stored_parameters(module).items()
            if tensor.is_floating_point()}


def list_state_names(module: torch.nn.Module) -> tuple[list[str], list[str]]:
    """Returns the names that are stored as parameters, and those that are stored as buffers."""
    parameters = list_float_parameters(module)
    persistent_names = module.state_dict().keys()
    return list(parameters), [
        name for name in [*list_stored_parameters(module), *dict(module.named_buffers())]
        if name in persistent_names and name not in parameters]


def concatenate_tensors(tensors: Iterable[torch.Tensor]) -> Values:
    flat_tensors = [tensor.detach().reshape(-1).to("cpu", torch.float32) for tensor in tensors]
    values: Values = torch.cat(flat_tensors or [torch.empty(0)]).numpy()
    return values


def fill_tensors(tensors: Sequence[torch.Tensor], values: Values) -> None:
    """The inverse of concatenate_tensors."""
    chunks = torch.from_numpy(values).split_with_sizes([tensor.numel() for tensor in tensors])
    with torch.no_grad():
        for tensor, chunk in zip(tensors, chunks):
            tensor.copy_(chunk.view(tensor.shape))


class DenseLayout:
    """Three ranges of keys: the parameters, frozen or not; the buffers; and a header that
    determines the other two."""

    def __init__(self, module: torch.nn.Module, dimension: int, optimizer: str,
                 is_bytewise: bool = False) -> None:
        self._module = module
        self.dimension = dimension
        self._is_windowed = optimizer in WINDOWED_OPTIMIZERS
        self._parameter_names, self._buffer_names = list_state_names(module)
        shapes = [[name, *operator.attrgetter(name)(module).shape]
                  for name in self._parameter_names + self._buffer_names]
        self._shape_digest = compute_digest(json.dumps(shapes).encode())
        self._arrange_parameters()
        buffers = self.get_buffers()
        self.buffers = BufferLayout(
            buffers, [convert_buffer(*entry).dtype for entry in buffers.items()], dimension,
            is_bytewise)
        self.header_keys = make_keys(FIRST_HEADER_KEY, len(self._encode_header()), dimension)

    @property
    def tensor_keys(self) -> Keys:
        return np.concatenate([self.parameter_keys, self.buffers.keys])

    def list_parameters(self) -> list[torch.Tensor]:
        return [operator.attrgetter(name)(self._module) for name in self._parameter_names]

    def get_parameters(self) -> dict[str, torch.Tensor]:
        return dict(zip(self._parameter_names, self.list_parameters()))

    def check_names(self, table: str) -> None:
        """Raises UnstorableStateError if the module has gained state that has no rows."""
        names = {*self._parameter_names, *self._buffer_names}
        for name in itertools.chain(*list_state_names(self._module)):
            if name not in names:
                raise UnstorableStateError(
                    f"{name!r} of table {table!r} was None or missing when the module's first unit "
                    "started, so it cannot be stored; give it an initial tensor, or register a "
                    "buffer that is only a cache with persistent=False")

    def get_buffers(self) -> dict[str, torch.Tensor]:
        return {name: operator.attrgetter(name)(self._module) for name in self._buffer_names}

    def adopt_header(self, table: str, header_rows: Values) -> None:
        """Takes the layout of a whole header. Raises ValueError for another module's."""
        version = get_header_version(header_rows)
        if version not in range(2, FORMAT_VERSION + 1):
            raise ValueError(f"table {table!r} has Dense format version {version}; expected at "
                             f"most {FORMAT_VERSION}")
        header = header_rows.astype(np.uint8).tobytes()
        if header[SHAPE_DIGEST_OFFSET:POSITION_DIGEST_OFFSET] != self._shape_digest:
            raise ValueError(f"table {table!r} stores a module whose parameters or buffers have "
                             f"other names or shapes than those of {self._module}")
        if version == 2:
            return
        position_digest = header[POSITION_DIGEST_OFFSET:LAYER_FLAG_OFFSET]
        if position_digest != self._position_digest:
            self._arrange_parameters([parameter for parameter, is_layer
                                      in zip(self.list_parameters(), header[LAYER_FLAG_OFFSET:])
                                      if is_layer])
        if position_digest != self._position_digest:
            raise ValueError(f"table {table!r} stores a module whose shared parameters belong to "
                             f"other classes of submodules than those of {self._module}")
        codes = header[LAYER_FLAG_OFFSET + len(self._parameter_names):]
        dtypes = [np.dtype(f"{chr(kind)}{size}")
                  for _, kind, size in zip(self._buffer_names, codes[::2], codes[1::2])]
        is_bytewise = self.buffers.is_bytewise if version == 3 else bool(codes[2 * len(dtypes)])
        self.buffers = BufferLayout(self.get_buffers(), dtypes, self.dimension, is_bytewise)

    def encode_stored_parameters(self) -> Values:
        """Returns the rows of parameter_keys, with the state that the optimizer starts from."""
        return np.hstack([self.encode_parameters(self.list_parameters()), self._descriptors])

    def encode_parameters(self, tensors: Iterable[torch.Tensor]) -> Values:
        """Returns the rows of parameter_keys for the parameters, or for their gradients."""
        rows = np.zeros((len(self.parameter_keys), self.dimension), np.float32)
        copy_segments(concatenate_tensors(tensors), self._value_offsets, rows, self._row_offsets,
                      self._segment_lengths)
        return rows

    def mark_gradients(self, rows: Values) -> None:
        """Makes each block of a parameter that has a grad nonzero in rows, so that it steps."""
        has_gradient = np.array([each.grad is not None for each in self.list_parameters()], bool)
        positions = self._corner_positions[has_gradient[self._corner_parameter_indexes]]
        rows.put(positions[rows.take(positions) == 0], NEGLIGIBLE_GRADIENT)

    def encode_header_rows(self) -> Values:
        values = np.frombuffer(self._encode_header(), np.uint8).astype(np.float32)
        return np.pad(values, (0, -len(values) % self.dimension)).reshape(-1, self.dimension)

    def load_parameters(self, rows: Values) -> None:
        """Copies the rows of parameter_keys into the module."""
        values = np.empty(int(self._segment_lengths.sum()), np.float32)
        copy_segments(rows, self._row_offsets, values, self._value_offsets, self._segment_lengths)
        fill_tensors(self.list_parameters(), values)

    def load_tensors(self, rows: Values) -> None:
        """Copies the rows of tensor_keys into the module."""
        self.load_parameters(rows)
        self.buffers.load_buffers(self.get_buffers(), rows[len(self.parameter_keys):])

    def _encode_header(self) -> bytes:
        codes = [code for dtype in self.buffers.dtypes.values()
                 for code in (ord(dtype.kind), dtype.itemsize)]
        return bytes([*HEADER_MAGIC, FORMAT_VERSION, *self._shape_digest, *self._position_digest,
                      *self._layer_flags, *codes, self.buffers.is_bytewise])

    def _arrange_parameters(self, layer_weights: Sequence[torch.Tensor] | None = None) -> None:
        parameters = self.list_parameters()
        offsets = np.cumsum([0, *(tensor.numel() for tensor in parameters)])
        # The position of each parameter value among the values of the parameter rows.
        positions = np.arange(offsets[-1], dtype=np.int64)
        self._descriptors = np.zeros((-(-offsets[-1] // self.dimension), 0), np.float32)
        layer_offsets = set()
        self.layer_row_count = 0  # Of the first rows, which have only the matrices of layers.
        corners = []  # A value of each block's weights, and one of its bias.
        if self._is_windowed:
            matrices = list_matrices(self._module, parameters, layer_weights)
            layer_offsets = {matrix.indexes[0, 0] for matrix in matrices if matrix.is_layer}
            rows = pack_blocks(matrices, self.dimension)
            self._place_blocks(rows, positions)
            corners = [block.indexes[0, column] for block in itertools.chain(*rows)
                       for column in (0, -1)]
        self._corner_positions = positions[corners]
        self._corner_parameter_indexes = np.searchsorted(offsets, corners, "right") - 1
        self._layer_flags = [offset in layer_offsets for offset in offsets[:-1]]
        self._position_digest = compute_digest(positions.tobytes())
        # A segment is consecutive both among the parameter values and in the rows.
        starts = np.flatnonzero(np.diff(positions, prepend=-2) != 1)
        self._value_offsets, self._row_offsets, self._segment_lengths = np.array(
            [starts, positions[starts], np.diff(starts, append=len(positions))], np.uint64)
        self.parameter_keys = make_keys(FIRST_PARAMETER_KEY, len(self._descriptors), 1)

    def _place_blocks(self, rows: Sequence[Sequence[Block]], positions: NDArray[np.int64]) -> None:
        self._descriptors = np.zeros((len(rows), 4 * max_row_matrix_count), np.float32)
        for row_index, blocks in enumerate(rows):
            position = row_index * self.dimension
            for descriptor, block in zip(self._descriptors[row_index].reshape(-1, 4), blocks):
                descriptor[:] = *block.indexes.shape, block.step_scale, block.decay_scale
                positions[block.indexes.ravel()] = position + np.arange(block.indexes.size)
                position += block.indexes.size
            if all(block.is_layer for block in blocks):  # list_matrices puts the layers first.
                self.layer_row_count = row_index + 1
