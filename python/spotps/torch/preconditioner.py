"""Preconditions the gradients of linear layers for muon, as --model dcn does.

A gradient is multiplied by the inverse second moments of its layer's inputs. The servers' steps
then shrink in the directions in which delayed steps oscillate. See
journal/custom-preconditioner.md.
"""

from __future__ import annotations

import contextlib
from collections.abc import Sequence

import torch
from torch.nn.functional import pad

MAX_BLOCK_SIZE = 128  # Of the inputs whose correlations are estimated.
MAX_SAMPLE_ROW_COUNT = 512
MAX_SAMPLE_INTERVAL = 16  # In units.
# A layer with fewer gains nothing, and learns its bias too slowly if its inputs are small.
MIN_OUTPUT_COUNT = 8
RIDGE = 0.1  # Added to the eigenvalues, as a fraction of their mean.


def is_compiling() -> bool:
    return bool(getattr(getattr(torch, "compiler", None), "is_compiling", bool)())


class LayerPreconditioner:
    """The bias is one more column, whose input is 1."""

    def __init__(self, layer: torch.nn.Linear) -> None:
        self.layer = layer
        self.is_compiled = False
        self._sample: torch.Tensor | None = None
        self._moments: torch.Tensor | None = None  # These two are [blocks, size, size].
        self._multipliers: torch.Tensor | None = None

    def sample_inputs(self, _: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> None:
        """A forward pre-hook."""
        if is_compiling():
            self.is_compiled = True
        elif inputs and not torch.jit.is_tracing():
            # The conversion refuses tensors without plain values, such as those inside vmap.
            with contextlib.suppress(RuntimeError, TypeError):
                rows = inputs[0].detach().reshape(-1, inputs[0].shape[-1])
                rows = rows[::max(-(-len(rows) // MAX_SAMPLE_ROW_COUNT), 1)]
                self._sample = torch.from_numpy(rows.to("cpu", torch.float32).numpy().copy())

    def multiply_gradients(self, gradients: Sequence[torch.Tensor]) -> Sequence[torch.Tensor]:
        """gradients are those of the weight and, if the layer has one, of the bias."""
        if self._sample is not None:
            self._add_sample(pad(self._sample, (0, len(gradients) - 1), value=1))
            self._sample = None
        if self._multipliers is None:
            return gradients
        matrix = torch.column_stack(list(gradients)).detach().to("cpu", torch.float32)
        products = (split_columns(matrix) @ self._multipliers).transpose(0, 1).flatten(1)
        # A column without a gradient, such as a frozen bias, must not get one.
        products = products[:, :matrix.shape[1]] * (matrix != 0).any(0)
        return list(products.tensor_split([gradients[0].shape[1]], 1))[:len(gradients)]

    def _add_sample(self, rows: torch.Tensor) -> None:
        blocks = split_columns(rows)
        moments = blocks.transpose(1, 2) @ blocks
        if self._moments is not None:  # The sums are those of about the last two full samples.
            moments += self._moments * (1 - len(rows) / (2 * MAX_SAMPLE_ROW_COUNT))
        mean = float(moments.diagonal(0, 1, 2).sum()) / rows.shape[1]
        if torch.finfo(moments.dtype).tiny < mean < torch.finfo(moments.dtype).max:
            self._moments = moments
            scaled_moments = moments / mean
            scaled_moments.diagonal(0, 1, 2).add_(RIDGE)
            self._multipliers = torch.linalg.inv(scaled_moments)


def split_columns(matrix: torch.Tensor) -> torch.Tensor:
    """Returns [blocks, rows, size], padded with zeros. A bias does not add a block."""
    block_count = max(-(-(matrix.shape[1] - 1) // MAX_BLOCK_SIZE), 1)
    padded_matrix = pad(matrix, (0, -matrix.shape[1] % block_count))
    return torch.stack(padded_matrix.chunk(block_count, 1))


class Preconditioner:
    """Estimates the moments from this worker's units, so a lost worker loses nothing."""

    def __init__(self, module: torch.nn.Module, is_enabled: bool) -> None:
        # A subclass may compute anything, even when its weight is read.
        layers = {id(layer.weight): layer for layer in module.modules()
                  if is_enabled and type(layer) is torch.nn.Linear and layer.in_features > 0
                  and layer.out_features >= MIN_OUTPUT_COUNT}
        self._layers = [LayerPreconditioner(layer) for layer in layers.values()]
        self._hooks: list[torch.utils.hooks.RemovableHandle] = []
        self._unit_count = 0
        self._next_sample_unit_count = 0

    def start_unit(self) -> None:
        self._unit_count += 1
        if self._unit_count < self._next_sample_unit_count:
            return
        # The moments change fastest at the start of a job.
        self._next_sample_unit_count = (
            self._unit_count + min(self._unit_count // 4, MAX_SAMPLE_INTERVAL))
        # Each new hook would compile the layer again.
        self._hooks = [entry.layer.register_forward_pre_hook(entry.sample_inputs)
                       for entry in self._layers if not entry.is_compiled]

    def end_unit(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def list_gradients(self, parameters: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        """Returns what to push for each parameter. Does not change their grad."""
        gradients = {id(parameter): torch.zeros_like(parameter) if parameter.grad is None
                     else parameter.grad.to_dense() for parameter in parameters}
        with torch.autocast("cpu", enabled=False):
            for entry in self._layers:
                if id(entry.layer.weight) in gradients:
                    ids = [id(tensor) for tensor in (entry.layer.weight, entry.layer.bias)
                           if id(tensor) in gradients]
                    gradients.update(
                        zip(ids, entry.multiply_gradients([gradients[key] for key in ids])))
        return [gradients[id(parameter)] for parameter in parameters]
