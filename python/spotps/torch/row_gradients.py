"""Makes the gradients of looked-up rows follow the gradient of a placeholder parameter."""

from __future__ import annotations

import contextlib
import functools
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

FLAG_COUNT = 256
# Initializers such as xavier_uniform_ require two dimensions, and std two values in each.
PLACEHOLDER_SHAPE = (2, FLAG_COUNT)
# It adds nothing to a norm, and its own norm is not 0 in float32, so a program can divide by that.
PLACEHOLDER_GRADIENT = 1e-18


@dataclass(eq=False)
class LookupGradient:
    lookup_id: int
    values: torch.Tensor
    flag_index: int = 0  # Of its backward pass, once it is accumulated.


def make_empty_gradient() -> torch.Tensor:
    """Returns unset flags, which are -0.0, alternating with guards, which are 0.0."""
    return torch.from_numpy(np.tile([-0.0, 0.0], FLAG_COUNT).reshape(PLACEHOLDER_SHAPE))


def read_flags(gradient: torch.Tensor) -> NDArray[np.bool_]:
    """Returns which flags are set. One that underflows or is overwritten with 0.0 stays set.

    Backward passes, copies, sums and scaling change neither flag 0 nor a guard. After a function
    that does, no pass is known to be discarded, so all flags count as set.
    """
    values = gradient.detach().cpu().double().numpy().ravel()
    flags, guards = (values[::2] != 0) | ~np.signbit(values[::2]), values[1::2]
    return np.asarray(flags | (flags[0] or guards.any() or np.signbit(guards).any()))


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
        self._tensor.detach().copy_(make_empty_gradient())
        return self._tensor

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._tensor.detach(), "zero_")


class RowGradients:
    """The gradients of one unit's lookups. They accumulate and are discarded with placeholder.grad.

    Each backward pass sets its own element of placeholder.grad, its flag, and its gradients count
    while that is set. So they follow a gradient that is copied, restored or added. Flags are reused
    cyclically.

    placeholder must require a gradient.
    """

    def __init__(self, placeholder: torch.Tensor) -> None:
        self._placeholder = placeholder
        self._lock = threading.Lock()  # Backward passes can be concurrent.
        self._last_flag_index = 0
        self._running_pass = threading.local()
        # Autograd owns these, and releases them when their pass ends, also with an exception.
        self._pending_gradients: list[weakref.ref[LookupGradient]] = []
        self._accumulated_gradients: list[LookupGradient] = []
        # The gradients that placeholder.grad stood for when it had _selected_flags.
        self._selected_gradients: list[LookupGradient] = []
        self._selected_flags = np.zeros(FLAG_COUNT, bool)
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

    def get_sums(self) -> dict[int, torch.Tensor]:
        """Returns the gradients that placeholder.grad stands for, by the ID of the lookup."""
        self._select_gradients()
        sums: dict[int, torch.Tensor] = {}
        for gradient in self._selected_gradients:
            total = sums.get(gradient.lookup_id)
            sums[gradient.lookup_id] = gradient.values if total is None else total + gradient.values
        return sums

    def has_assigned_gradient(self) -> bool:
        """Whether placeholder.grad stems from torch.autograd.grad(), which returns no rows."""
        return (self._has_computed and not self._has_accumulated
                and self._placeholder.grad is not None)

    def _select_gradients(self) -> None:
        """Applies the program's changes of placeholder.grad to _selected_gradients."""
        if self._placeholder.grad is None:
            self._clear_selection()
            return
        flags = read_flags(self._placeholder.grad)
        if np.array_equal(flags, self._selected_flags):
            return
        self._selected_flags = flags
        self._selected_gradients = [gradient for gradient in self._accumulated_gradients
                                    if flags[gradient.flag_index]]

    def _clear_selection(self) -> None:
        self._selected_gradients = []
        self._selected_flags = np.zeros_like(self._selected_flags)

    def _add_pending_gradient(self, lookup_id: int, values: torch.Tensor) -> None:
        self._has_computed = True
        with torch.no_grad():  # A tensor of is_grads_batched=True does not support detach().
            gradient = LookupGradient(lookup_id,
                                      values.clone(memory_format=torch.contiguous_format))
        with self._lock:
            self._pending_gradients.append(weakref.ref(gradient))
        engine: Any = torch.autograd.Variable._execution_engine
        engine.queue_callback(lambda: gradient)

    def _prepare_accumulation(self, gradient: torch.Tensor) -> torch.Tensor:
        with self._lock:
            self._select_gradients()
            if self._selected_flags[0] and self._placeholder.grad is not None:
                self._placeholder.grad.data.add_(0.0)  # Sets all flags; this pass resets guards.
            # A gradient with all flags would not show that the program adds a saved one.
            if self._selected_flags.sum() < FLAG_COUNT // 2:
                self._last_flag_index = self._last_flag_index % (FLAG_COUNT - 1) + 1
            flag_index = self._running_pass.flag_index = self._last_flag_index
        values = make_empty_gradient()
        values.view(-1, 2)[flag_index, 0] = max(PLACEHOLDER_GRADIENT,
                                                torch.finfo(gradient.dtype).tiny)
        return values.to(gradient)

    def _accumulate_gradients(self, *_: Any) -> None:
        with self._lock:
            flag_index = self._running_pass.flag_index
            self._has_accumulated = self._selected_flags[flag_index] = True
            for reference in self._pending_gradients:
                if (gradient := reference()) is not None:
                    gradient.flag_index = flag_index
                    self._accumulated_gradients.append(gradient)
                    self._selected_gradients.append(gradient)
            self._pending_gradients.clear()
        if self._placeholder.grad is not None:
            # zero_grad() has no hook, and a threshold writes the same zeros.
            attributes = vars(self._placeholder.grad)
            attributes["zero_"] = ObservedZero(self._placeholder.grad, self._clear_selection)
            # torch.save stores a tensor's attributes, and torch.load refuses a function.
            attributes["__getstate__"] = dict
            for name in ("zero_", "__getstate__"):
                self._cleanup.callback(attributes.pop, name, None)
