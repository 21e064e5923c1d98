"""Cuts a module's parameters into matrices that fit the rows of a muon or adam table."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from spotps._native import max_row_matrix_count

MAX_DEFAULT_DIMENSION = 32768
# The step of each value of a vector, relative to the learning rate: that of a 256 x 256 layer.
VECTOR_STEP_SCALE = 1 / 16
ELEMENTWISE_MODULES = (torch.nn.Embedding, torch.nn.EmbeddingBag, torch.nn.LayerNorm)


@dataclass(frozen=True)
class Block:
    """A part of a layer's matrix, or of a vector."""

    indexes: NDArray[np.int64]  # 2-D; into the concatenation of all parameters.
    step_scale: float
    decay_scale: float  # Positive only if the last column is a bias.

    @property
    def is_layer(self) -> bool:
        return self.decay_scale != 0


@dataclass(frozen=True)
class Matrix:
    """A layer as outputs x inputs, with its bias as the last input; or a vector, as one row."""

    indexes: NDArray[np.int64]
    is_layer: bool
    has_bias: bool = False

    def split_blocks(self, max_size: int) -> Iterator[Block]:
        output_count, input_count = self.indexes.shape
        split_counts = [1, 1]
        while math.prod(shape := [-(-length // count) for length, count
                                  in zip(self.indexes.shape, split_counts)]) > max_size:
            split_counts[shape[1] >= shape[0]] += 1
        for rows in np.array_split(self.indexes, split_counts[0]):
            for indexes in np.array_split(rows, split_counts[1], axis=1):
                if self.is_layer:
                    fraction = max(indexes.shape) / max(output_count, input_count)
                    has_bias = self.has_bias and indexes[0, -1] == rows[0, -1]
                    yield Block(indexes, math.sqrt(output_count / input_count * fraction),
                                1 if has_bias else -1)
                else:
                    yield Block(indexes, VECTOR_STEP_SCALE * math.sqrt(indexes.size), 0)


def list_matrices(module: torch.nn.Module, parameters: Sequence[torch.Tensor],
                  layer_weights: Sequence[torch.Tensor] | None = None) -> list[Matrix]:
    """Returns matrices that cover each value of parameters, which belong to module, once.

    layer_weights are the parameters that form layers. By default the submodules' classes decide.
    """
    layer_ids = None if layer_weights is None else set(map(id, layer_weights))
    indexes = {}
    offset = 0
    for parameter in parameters:
        if parameter.numel() > 0:
            indexes[id(parameter)] = offset + np.arange(parameter.numel()).reshape(parameter.shape)
        offset += parameter.numel()
    matrices = []
    for submodule in module.modules():
        for name, weight in submodule.named_parameters(recurse=False):
            is_layer = (not isinstance(submodule, ELEMENTWISE_MODULES) if layer_ids is None
                        else id(weight) in layer_ids)
            if not is_layer or weight.ndim < 2 or id(weight) not in indexes:
                continue
            columns = [indexes.pop(id(weight)).reshape(len(weight), -1)]
            bias_id = id(getattr(submodule, name.replace("weight", "bias"), None))
            if bias_id in indexes and indexes[bias_id].shape == (len(weight),):
                columns.append(indexes.pop(bias_id))
            matrices.append(Matrix(np.column_stack(columns), is_layer=True,
                                   has_bias=len(columns) > 1))
    return matrices + [Matrix(vector.reshape(1, -1), is_layer=False) for vector in indexes.values()]


def pack_blocks(matrices: Sequence[Matrix], dimension: int) -> list[list[Block]]:
    """Returns the blocks of each table row."""
    rows: list[list[Block]] = []
    free_size = 0
    for matrix in matrices:
        for block in matrix.split_blocks(dimension):
            if block.indexes.size > free_size or len(rows[-1]) == max_row_matrix_count:
                rows.append([])
                free_size = dimension
            rows[-1].append(block)
            free_size -= block.indexes.size
    return rows


def choose_dimension(matrices: Sequence[Matrix]) -> int:
    """Returns a table dimension with large blocks and little padding."""
    value_count = max(sum(matrix.indexes.size for matrix in matrices), 1)
    max_dimension = min(value_count, MAX_DEFAULT_DIMENSION)
    return min(range(max_dimension, max_dimension // 3, -max(max_dimension // 64, 1)),
               key=lambda dimension: dimension * len(pack_blocks(matrices, dimension)))
