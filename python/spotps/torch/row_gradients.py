"""Makes the gradients of looked-up rows follow the gradient of a placeholder parameter."""

from __future__ import annotations

import contextlib
import functools
import itertools
import threading
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

# Initializers such as xavier_uniform_ require two dimensions, and std two values in each.
PLACEHOLDER_SHAPE = (2, 128)
# It adds nothing to a norm, and its own norm is not 0 in float32, so a program can divide by that.
PLACEHOLDER_GRADIENT = 1e-18


@dataclass(eq=False)
class LookupGradient:
    lookup_id: int
    values: torch.Tensor
    flag_index: int = 0  # Of its backward pass, once it is accumulated.


def read_flags(gradient: torch.Tensor) -> NDArray[np.bool_]:
    """Returns which elements differ from the first, which no backward pass sets.

    The others are -0.0, so a flag that underflows to 0.0 stays set, also in a sum.
    """
    values = gradient.detach().cpu().double().numpy().ravel()
    return np.asarray((values != values[0]) | (np.signbit(values) != np.signbit(values[0])))


def is_normalized(gradient: torch.Tensor) -> bool:
    return bool(np.signbit(gradient.flatten()[0].item()))


def normalize_zeros(gradient: torch.Tensor | None) -> None:
    """Makes unset flags -0.0 again after the program has written 0.0."""
    if gradient is not None and not is_normalized(gradient):
        gradient.data[gradient == 0] *= -1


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
        return self._tensor.fill_(-0.0)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._tensor.detach(), "zero_")


class RowGradients:
    """The gradients of one unit's lookups. They accumulate and are discarded with placeholder.grad.

    Each backward pass sets its own element of placeholder.grad, its flag, and its gradients count
    while that is set. So they follow any way to zero, copy, restore or add gradients. Flags are
    reused cyclically.

    placeholder must require a gradient. dense_parameters are the network's stored parameters.
    """

    def __init__(self, placeholder: torch.Tensor, dense_parameters: Sequence[torch.Tensor]) -> None:
        self._placeholder = placeholder
        self._dense_parameters = dense_parameters
        self._lock = threading.Lock()  # Backward passes can be concurrent.
        self._flag_indexes = itertools.cycle(range(1, placeholder.numel()))
        self._running_pass = threading.local()
        # Autograd owns these, and releases them when their pass ends, also with an exception.
        self._pending_gradients: list[weakref.ref[LookupGradient]] = []
        self._accumulated_gradients: list[LookupGradient] = []
        self._accumulated_flags = np.zeros(placeholder.numel(), bool)
        # The gradients that placeholder.grad stood for when it had _selected_flags.
        self._selected_gradients: list[LookupGradient] = []
        self._selected_flags = np.zeros(placeholder.numel(), bool)
        self._has_computed = False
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
            self._select_gradients(self._dense_parameters)
            if not self._selected_gradients:
                normalize_zeros(self._placeholder.grad)
            if accumulator is not self._accumulator:
                self._accumulator = accumulator
                self._cleanup.enter_context(accumulator.register_hook(self._accumulate_gradients))
        return output

    def get_sums(self) -> dict[int, torch.Tensor]:
        """Returns the gradients that placeholder.grad stands for, by the ID of the lookup."""
        self._select_gradients(self._dense_parameters)
        sums: dict[int, torch.Tensor] = {}
        for gradient in self._selected_gradients:
            total = sums.get(gradient.lookup_id)
            sums[gradient.lookup_id] = gradient.values if total is None else total + gradient.values
        return sums

    def has_assigned_gradient(self) -> bool:
        """Whether placeholder.grad stems from torch.autograd.grad(), which returns no rows."""
        return (self._has_computed and not self._accumulated_flags.any()
                and self._placeholder.grad is not None)

    def _select_gradients(self, dense_parameters: Sequence[torch.Tensor]) -> None:
        """Applies the program's changes of placeholder.grad to _selected_gradients.

        A threshold writes 0.0 as a reset does, but leaves dense_parameters a gradient.
        """
        if self._placeholder.grad is None:
            self._clear_selection()
            return
        flags = read_flags(self._placeholder.grad)
        if np.array_equal(flags, self._selected_flags):
            return
        self._selected_flags = flags
        if not (flags & self._accumulated_flags).any() and self._placeholder.grad.any():
            # The program has replaced the gradient, so no pass is known to be discarded.
            self._selected_gradients = list(self._accumulated_gradients)
        elif flags.any() or is_normalized(self._placeholder.grad) or not any(
                parameter.grad is not None and parameter.grad.to_dense().any()
                for parameter in dense_parameters):
            self._selected_gradients = [gradient for gradient in self._accumulated_gradients
                                        if flags[gradient.flag_index]]

    def _clear_selection(self) -> None:
        self._selected_gradients = []
        self._selected_flags = np.zeros_like(self._selected_flags)

    def _add_pending_gradient(self, lookup_id: int, values: torch.Tensor) -> None:
        self._has_computed = True
        gradient = LookupGradient(lookup_id,
                                  values.detach().clone(memory_format=torch.contiguous_format))
        with self._lock:
            self._pending_gradients.append(weakref.ref(gradient))
        engine: Any = torch.autograd.Variable._execution_engine
        engine.queue_callback(lambda: gradient)

    def _prepare_accumulation(self, gradient: torch.Tensor) -> torch.Tensor:
        with self._lock:
            # The dense gradients may already include this pass.
            self._select_gradients(())
            flag_index = self._running_pass.flag_index = next(self._flag_indexes)
            normalize_zeros(self._placeholder.grad)
        values = np.full(gradient.shape, -0.0)
        values.flat[flag_index] = max(PLACEHOLDER_GRADIENT, torch.finfo(gradient.dtype).tiny)
        return torch.from_numpy(values).to(gradient)

    def _accumulate_gradients(self, *_: Any) -> None:
        with self._lock:
            flag_index = self._running_pass.flag_index
            self._accumulated_flags[flag_index] = self._selected_flags[flag_index] = True
            for reference in self._pending_gradients:
                if (gradient := reference()) is not None:
                    gradient.flag_index = flag_index
                    self._accumulated_gradients.append(gradient)
                    self._selected_gradients.append(gradient)
            self._pending_gradients.clear()
        if self._placeholder.grad is not None:
            # zero_grad() has no hook, and that of a submodule leaves the dense gradients.
            attributes = vars(self._placeholder.grad)
            attributes["zero_"] = ObservedZero(self._placeholder.grad, self._clear_selection)
            self._cleanup.callback(attributes.pop, "zero_", None)
