"""The table rows of a Dense module. This is a stored format; see docs/model-format.md."""

from __future__ import annotations

import hashlib
import json
import operator
from collections.abc import Iterable, Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from spotps._native import max_row_matrix_count
from spotps.torch.matrix_packing import list_matrices, pack_blocks

Keys = NDArray[np.uint64]
Values = NDArray[np.float32]

HEADER_MAGIC = b"SPD\x02"  # The last byte is the format version.
# Version 1 has the keys from 0.
FIRST_PARAMETER_KEY, FIRST_BUFFER_KEY, FIRST_HEADER_KEY = 1 << 32, 2 << 32, 3 << 32
WINDOWED_OPTIMIZERS = ("muon", "adam")
STORED_INFINITY = 2.0**127  # Tables hold only finite values.


def make_keys(first_key: int, value_count: int, dimension: int) -> Keys:
    return np.arange(first_key, first_key + -(-value_count // dimension), dtype=np.uint64)


def list_float_parameters(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    return {name: tensor for name, tensor in module.named_parameters()
            if tensor.is_floating_point()}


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


def encode_buffer(tensor: torch.Tensor) -> torch.Tensor:
    """Integers and booleans are stored byte by byte, which is exact."""
    if tensor.is_floating_point():
        return tensor.float().clamp(-STORED_INFINITY, STORED_INFINITY)
    return torch.tensor(np.frombuffer(tensor.detach().cpu().numpy().tobytes(), np.uint8))


def decode_buffer(values: Values, tensor: torch.Tensor) -> None:
    if tensor.is_floating_point():
        is_infinite = abs(values) == STORED_INFINITY
        fill_tensors([tensor], np.where(is_infinite, np.copysign(np.inf, values), values))
    else:
        fill_tensors([tensor], values.astype(np.uint8).view(tensor.detach().cpu().numpy().dtype))


class DenseLayout:
    """Three ranges of keys: the parameters, frozen or not; the buffers; and a header that
    identifies their names and shapes."""

    def __init__(self, module: torch.nn.Module, dimension: int, optimizer: str) -> None:
        self._module = module
        self._dimension = dimension
        parameters = list_float_parameters(module)
        persistent_names = module.state_dict().keys()
        self._parameter_names = list(parameters)
        self._buffer_names = [
            name for name, _ in [*module.named_parameters(), *module.named_buffers()]
            if name in persistent_names and name not in parameters]
        self._buffer_sizes = [encode_buffer(tensor).numel() for tensor in self._list_buffers()]
        shapes = [[name, *operator.attrgetter(name)(module).shape]
                  for name in self._parameter_names + self._buffer_names]
        digest = hashlib.blake2b(json.dumps(shapes).encode(), digest_size=8).digest()
        self._header = list(HEADER_MAGIC + digest)

        # The position of each parameter value among the values of the parameter rows.
        self._positions = np.arange(sum(tensor.numel() for tensor in parameters.values()))
        self._descriptors = np.zeros((-(-len(self._positions) // dimension), 0), np.float32)
        if optimizer in WINDOWED_OPTIMIZERS:
            self._arrange_matrices()
        self.parameter_keys = make_keys(FIRST_PARAMETER_KEY, len(self._descriptors), 1)
        self.buffer_keys = make_keys(FIRST_BUFFER_KEY, sum(self._buffer_sizes), dimension)
        self.header_keys = make_keys(FIRST_HEADER_KEY, len(self._header), dimension)
        self.tensor_keys: Keys = np.concatenate([self.parameter_keys, self.buffer_keys])
        self.keys: Keys = np.concatenate([self.tensor_keys, self.header_keys])

    def list_parameters(self) -> list[torch.Tensor]:
        return [operator.attrgetter(name)(self._module) for name in self._parameter_names]

    def has_header(self, table: str, header_rows: Values) -> bool:
        """Returns false for rows without a header. Raises ValueError for another module's."""
        header = header_rows.reshape(-1)[:len(self._header)].tolist()
        if header[:3] == self._header[:3] and header != self._header:
            raise ValueError(f"table {table!r} stores a module whose parameters or buffers have "
                             f"other names or shapes than those of {self._module}")
        return bool(header == self._header)

    def encode_stored_rows(self) -> Values:
        """Returns the rows of keys, with the state that the table's optimizer starts from."""
        rows = np.vstack([self.encode_parameters(self.list_parameters()), self.encode_buffers(),
                          self._pad_rows(np.array(self._header, np.float32))])
        rows = np.pad(rows, [(0, 0), (0, self._descriptors.shape[1])])
        rows[:len(self._descriptors), self._dimension:] = self._descriptors
        return rows

    def encode_parameters(self, tensors: Iterable[torch.Tensor]) -> Values:
        """Returns the rows of parameter_keys for the parameters, or for their gradients."""
        rows = np.zeros((len(self.parameter_keys), self._dimension), np.float32)
        rows.reshape(-1)[self._positions] = concatenate_tensors(tensors)
        return rows

    def encode_buffers(self) -> Values:
        return self._pad_rows(concatenate_tensors(map(encode_buffer, self._list_buffers())))

    def load_tensors(self, rows: Values) -> None:
        """Copies the rows of tensor_keys into the module."""
        values = rows.reshape(-1)
        fill_tensors(self.list_parameters(), values.take(self._positions))
        offset = len(self.parameter_keys) * self._dimension
        for tensor, size in zip(self._list_buffers(), self._buffer_sizes):
            decode_buffer(values[offset:offset + size], tensor)
            offset += size

    def _list_buffers(self) -> list[torch.Tensor]:
        return [operator.attrgetter(name)(self._module) for name in self._buffer_names]

    def _pad_rows(self, values: Values) -> Values:
        return np.pad(values, (0, -len(values) % self._dimension)).reshape(-1, self._dimension)

    def _arrange_matrices(self) -> None:
        rows = pack_blocks(list_matrices(self._module, self.list_parameters()), self._dimension)
        self._descriptors = np.zeros((len(rows), 4 * max_row_matrix_count), np.float32)
        for row_index, blocks in enumerate(rows):
            position = row_index * self._dimension
            for descriptor, block in zip(self._descriptors[row_index].reshape(-1, 4), blocks):
                descriptor[:] = *block.indexes.shape, block.step_scale, block.decay_scale
                self._positions[block.indexes.ravel()] = position + np.arange(block.indexes.size)
                position += block.indexes.size
