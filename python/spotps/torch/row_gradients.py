"""Makes the gradients of looked-up rows follow the gradient of a placeholder parameter."""

from __future__ import annotations

import contextlib
import functools
import threading
from collections.abc import Callable
from typing import Any

import torch

# It adds nothing to a norm, and its own norm is not 0 in float32, so a program can divide by that.
PLACEHOLDER_GRADIENT = 1e-18
GradientSums = dict[int, torch.Tensor]  # By the ID of the lookup.


def add_gradient(sums: GradientSums, lookup_id: int, gradient: torch.Tensor) -> None:
    sums[lookup_id] = sums[lookup_id] + gradient if lookup_id in sums else gradient


def compute_direction(generation: int, gradient: torch.Tensor) -> torch.Tensor:
    """Returns a tensor like gradient that starts with 1 and is no mean of other generations'."""
    angles = (generation + 1) * torch.arange(gradient.numel()).reshape(gradient.shape)
    return ((2 + angles.double().cos()) / 3).to(gradient)


class ReportGradient(torch.autograd.Function):
    """Returns a copy of rows that depends on placeholder, and passes its gradient to callback."""

    @staticmethod
    def forward(context: Any, placeholder: torch.Tensor,
                rows: torch.Tensor, callback: Callable[[torch.Tensor], None]) -> torch.Tensor:
        context.placeholder, context.callback = placeholder, callback
        return rows.clone()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor, None, None]:
        context.callback(gradients[0])
        return torch.full_like(context.placeholder, PLACEHOLDER_GRADIENT), None, None


class ObservedZero:
    """Replaces tensor.zero_, and also calls callback. A copy of the tensor has no callback."""

    def __init__(self, tensor: torch.Tensor, callback: Callable[[], None]) -> None:
        self._tensor, self._callback = tensor, callback

    def __call__(self) -> torch.Tensor:
        self._callback()
        return torch.Tensor.zero_(self._tensor)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._tensor.detach(), "zero_")


class RowGradients:
    """The gradients of one unit's lookups. They accumulate and are discarded with placeholder.grad.

    The backward passes between two resets of placeholder.grad form a generation. Each gives
    placeholder.grad another direction, which identifies a gradient that the program has restored.

    placeholder must require a gradient.
    """

    def __init__(self, placeholder: torch.Tensor) -> None:
        self._placeholder = placeholder
        self._lock = threading.Lock()  # Backward passes can be concurrent.
        self._generations: list[GradientSums] = [{}]
        # The lookup IDs of the running backward passes, by their gradients' identity.
        self._pending_gradients: dict[torch.Tensor, int] = {}
        self._has_computed = False
        self._has_accumulated = False
        self._accumulator: Any = None
        self._cleanup = contextlib.ExitStack()
        self._cleanup.enter_context(placeholder.register_hook(self._prepare_accumulation))

    def remove_hooks(self) -> None:
        self._cleanup.close()

    def track_rows(self, lookup_id: int, rows: torch.Tensor) -> torch.Tensor:
        """Returns the values of rows, for the forward pass."""
        output: torch.Tensor = ReportGradient.apply(
            self._placeholder, rows, functools.partial(self._add_pending_gradient, lookup_id))
        # This node runs in backward(), and not in torch.autograd.grad(). A reference retains it
        # until the placeholder's dtype or device changes.
        output_node: Any = output.grad_fn
        accumulator = output_node.next_functions[0][0]
        with self._lock:
            if accumulator is not self._accumulator:
                self._accumulator = accumulator
                self._cleanup.enter_context(accumulator.register_hook(self._accumulate_gradients))
        return output

    def get_sums(self) -> GradientSums:
        """Returns the generation that placeholder.grad stems from, or else the sum of all."""
        if self._placeholder.grad is None:
            return {}
        if len(self._generations) == 1 or not self._placeholder.grad.any():
            return self._generations[-1]
        direction = self._placeholder.grad / self._placeholder.grad.flatten()[0]
        tolerance = max(1e-3, 4 * torch.finfo(direction.dtype).eps)
        total_sums: GradientSums = {}
        for generation, sums in reversed(list(enumerate(self._generations))):
            if torch.allclose(direction, compute_direction(generation, direction), atol=tolerance):
                return sums
            for lookup_id, gradient in sums.items():
                add_gradient(total_sums, lookup_id, gradient)
        return total_sums

    def has_assigned_gradient(self) -> bool:
        """Whether placeholder.grad stems from torch.autograd.grad(), which returns no rows."""
        return (self._has_computed and not self._has_accumulated
                and self._placeholder.grad is not None)

    def _add_pending_gradient(self, lookup_id: int, gradient: torch.Tensor) -> None:
        self._has_computed = True
        gradient = gradient.detach().clone(memory_format=torch.contiguous_format)
        with self._lock:
            self._pending_gradients[gradient] = lookup_id
        engine: Any = torch.autograd.Variable._execution_engine
        # It runs at the end of the pass.
        engine.queue_callback(functools.partial(self._discard_pending_gradient, gradient))

    def _discard_pending_gradient(self, gradient: torch.Tensor) -> None:
        with self._lock:
            self._pending_gradients.pop(gradient, None)

    def _prepare_accumulation(self, gradient: torch.Tensor) -> torch.Tensor:
        with self._lock:
            if self._placeholder.grad is None:
                self._start_generation()
            scale = max(PLACEHOLDER_GRADIENT, torch.finfo(gradient.dtype).tiny)
            return scale * compute_direction(len(self._generations) - 1, gradient)

    def _accumulate_gradients(self, *_: Any) -> None:
        self._has_accumulated = True
        with self._lock:
            for gradient, lookup_id in self._pending_gradients.items():
                add_gradient(self._generations[-1], lookup_id, gradient)
            self._pending_gradients.clear()
        if self._placeholder.grad is not None:
            # zero_grad() has no hook, and a value of 0 may also result from arithmetic.
            attributes = vars(self._placeholder.grad)
            attributes["zero_"] = ObservedZero(self._placeholder.grad, self._start_generation)
            self._cleanup.callback(attributes.pop, "zero_", None)

    def _start_generation(self) -> None:
        if self._generations[-1]:
            self._generations.append({})
