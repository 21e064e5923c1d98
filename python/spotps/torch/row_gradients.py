"""Makes the gradients of looked-up rows follow the gradient of a placeholder parameter."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable
from typing import Any

import torch

# It adds nothing to a norm, and its own norm is not 0 in float32, so a program can divide by that.
PLACEHOLDER_GRADIENT = 1e-18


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


class RowGradients:
    """The gradients of one unit's lookups. They accumulate and are discarded with placeholder.grad.

    placeholder must require a gradient.
    """

    def __init__(self, placeholder: torch.Tensor) -> None:
        self._placeholder = placeholder
        self._sums: dict[int, torch.Tensor] = {}  # By the ID of the lookup.
        self._pending_gradients: dict[int, torch.Tensor] = {}  # Of the running backward pass.
        self._has_computed = False
        self._has_accumulated = False
        # This node runs in backward(), and not in torch.autograd.grad(). A reference retains it.
        with torch.enable_grad():
            view_node: Any = placeholder.view_as(placeholder).grad_fn
        self._accumulator = view_node.next_functions[0][0]
        self._cleanup = contextlib.ExitStack()
        self._cleanup.enter_context(placeholder.register_hook(self._prepare_accumulation))
        self._cleanup.enter_context(self._accumulator.register_hook(self._accumulate_gradients))

    def remove_hooks(self) -> None:
        self._cleanup.close()

    def track_rows(self, lookup_id: int, rows: torch.Tensor) -> torch.Tensor:
        """Returns the values of rows, for the forward pass."""
        output: torch.Tensor = ReportGradient.apply(
            self._placeholder, rows, functools.partial(self._add_pending_gradient, lookup_id))
        return output

    def get_sums(self) -> dict[int, torch.Tensor]:
        return {} if self._placeholder.grad is None else self._sums

    def has_assigned_gradient(self) -> bool:
        """Whether placeholder.grad stems from torch.autograd.grad(), which returns no rows."""
        return (self._has_computed and not self._has_accumulated
                and self._placeholder.grad is not None)

    def _add_pending_gradient(self, lookup_id: int, gradient: torch.Tensor) -> None:
        self._has_computed = True
        self._pending_gradients[lookup_id] = gradient.detach().clone(
            memory_format=torch.contiguous_format)
        engine: Any = torch.autograd.Variable._execution_engine
        engine.queue_callback(self._pending_gradients.clear)  # At the end of the pass.

    def _prepare_accumulation(self, gradient: torch.Tensor) -> torch.Tensor:
        self._sums = self.get_sums()
        return torch.full_like(gradient, PLACEHOLDER_GRADIENT)

    def _accumulate_gradients(self, *_: Any) -> None:
        self._has_accumulated = True
        while self._pending_gradients:
            lookup_id, gradient = self._pending_gradients.popitem()
            if lookup_id in self._sums:
                gradient += self._sums[lookup_id]
            self._sums[lookup_id] = gradient
        if self._placeholder.grad is not None:
            # zero_grad() has no hook, and a value of 0 may also result from arithmetic.
            attributes = vars(self._placeholder.grad)
            attributes["zero_"] = functools.partial(self._zero_gradients, self._placeholder.grad)
            self._cleanup.callback(attributes.pop, "zero_", None)

    def _zero_gradients(self, placeholder_gradient: torch.Tensor) -> torch.Tensor:
        self._sums.clear()
        return torch.Tensor.zero_(placeholder_gradient)
