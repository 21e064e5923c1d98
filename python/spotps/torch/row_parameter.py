"""Lets a parameter gain rows while autograd keeps one accumulator for it.

Autograd sums a pass's gradients of a parameter at its accumulator node, runs its hooks there, and
selects that node for inputs=. But it accepts only gradients of the shape that the parameter had
when the node was made. So every use of the parameter goes through one JoinSizes node, which has an
output for each size, and whose hook passes their sum on after autograd has checked the shape.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import torch

MAX_VALUE_COUNT = 1 << 34
# These methods and functions act on the parameter itself, and not on its values.
IDENTITY_METHOD_NAMES = frozenset([
    "__deepcopy__", "__delete__", "__get__", "__hash__", "__len__", "__reduce_ex__", "__repr__",
    "__set__", "detach", "dim", "numel", "register_hook", "register_post_accumulate_grad_hook",
    "retain_grad", "size"])
# PyTorch and libraries find a parameter's accumulator as the input of parameter.view_as(parameter).
ACCUMULATOR_QUERY_NAMES = ("expand_as", "view_as")
BACKWARD_FUNCTION_NAMES = ("backward", "grad")
DIFFERENTIABLE_PROPERTY_NAMES = ("H", "T", "mH", "mT", "real")

# For each RowParameter's id, the function that returns its values for a differentiable use.
view_functions: dict[int, Callable[[], torch.Tensor]] = {}


def pad_rows(tensor: torch.Tensor, row_count: int) -> torch.Tensor:
    return torch.nn.functional.pad(tensor, (0, 0, 0, row_count - len(tensor)))


class JoinSizes(torch.autograd.Function):
    """Returns a tensor without memory for each of row_counts, of which parameter has the first."""

    @staticmethod
    def forward(context: Any, parameter: torch.Tensor,
                row_counts: list[int]) -> tuple[torch.Tensor, ...]:
        context.set_materialize_grads(False)
        context.parameter, context.shape = parameter, parameter.shape
        zero, dimension = parameter.new_zeros(()), parameter.shape[1]
        return tuple(zero.expand(row_count, dimension) for row_count in row_counts)

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor | None) -> tuple[torch.Tensor | None, None]:
        if context.parameter.shape == context.shape:
            return gradients[0], None
        return context.parameter.detach().new_zeros(()).expand(context.shape), None


class AttachValues(torch.autograd.Function):
    """Returns values, whose gradient goes to an output of JoinSizes."""

    @staticmethod
    def forward(context: Any, output: torch.Tensor, values: torch.Tensor) -> torch.Tensor:
        context.set_materialize_grads(False)
        return values.detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor | None) -> tuple[torch.Tensor | None, None]:
        return gradients[0], None


class ExposeAccumulator(torch.autograd.Function):
    """Returns view through a node whose first input is parameter, which gets no gradient."""

    @staticmethod
    def forward(context: Any, parameter: torch.Tensor, view: torch.Tensor) -> torch.Tensor:
        context.set_materialize_grads(False)
        return view.detach()

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor | None) -> tuple[None, torch.Tensor | None]:
        return None, gradients[0]


class GradientPath:
    """The nodes from the uses of a matrix parameter, at any of row_counts, to its accumulator."""

    def __init__(self, parameter: torch.Tensor) -> None:
        self._parameter = parameter
        doubling_count = (MAX_VALUE_COUNT // parameter.detach().numel()).bit_length()
        self.row_counts = [len(parameter) << shift for shift in range(doubling_count)]
        self._outputs: tuple[torch.Tensor, ...] = JoinSizes.apply(parameter, self.row_counts)
        self.join_node: Any = self._outputs[0].grad_fn
        self.join_node.register_hook(functools.partial(sum_gradients, parameter))

    def is_current(self) -> bool:
        """Returns False after Module.to, which gives the parameter a new accumulator."""
        output = self._outputs[0]
        return (output.dtype, output.device) == (self._parameter.dtype, self._parameter.device)

    def view_parameter(self) -> torch.Tensor:
        values = self._parameter.detach()
        view: torch.Tensor = AttachValues.apply(
            self._outputs[self.row_counts.index(len(values))], values)
        return view


def sum_gradients(parameter: torch.Tensor, results: tuple[torch.Tensor],
                  gradients: tuple[torch.Tensor | None, ...]) -> tuple[torch.Tensor | None] | None:
    """A hook of JoinSizes, which replaces the zeros that it returns for a grown parameter."""
    if results[0] is gradients[0]:
        return None
    row_count = len(parameter)
    terms = [term if len(term) == row_count else pad_rows(term, row_count)
             for term in gradients if term is not None]
    # A hook's result must have the shape of what it replaces.
    results[0].data = results[0].new_zeros(()).expand(row_count, results[0].shape[1])
    return (functools.reduce(torch.add, terms) if terms else None,)


def replace_parameters(value: Any) -> Any:
    """Returns value with a view for each RowParameter that takes gradients."""
    if type(value) in (list, tuple):
        return type(value)(map(replace_parameters, value))
    view_parameter = view_functions.get(id(value))
    return view_parameter() if view_parameter is not None and value.requires_grad else value


def acts_on_identity(function: Any) -> bool:
    name = getattr(function, "__name__", "")
    if name == "__get__":
        return getattr(function.__self__, "__name__", "") not in DIFFERENTIABLE_PROPERTY_NAMES
    return name in IDENTITY_METHOD_NAMES or (name.endswith("_") and not name.endswith("__"))


def is_accumulator_query(function: Any, args: Any) -> bool:
    return (getattr(function, "__name__", "") in ACCUMULATOR_QUERY_NAMES
            and len(args) == 2 and args[0] is args[1])


def is_in_function_transform() -> bool:
    """The transforms of torch.func refuse the functions of GradientPath."""
    return bool(getattr(torch._C, "_are_functorch_transforms_active", lambda: False)())


class RowParameter(torch.nn.Parameter):
    """The class of a parameter while it is in view_functions. Operators get its view."""

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (),
                           kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if (torch.is_grad_enabled() and not is_in_function_transform()
                and getattr(function, "__name__", "") not in BACKWARD_FUNCTION_NAMES):
            if is_accumulator_query(function, args):
                return ExposeAccumulator.apply(args[0], replace_parameters(args[0]))
            kept_count = int(acts_on_identity(function))
            args = (*args[:kept_count], *map(replace_parameters, args[kept_count:]))
            kwargs = {name: replace_parameters(value) for name, value in kwargs.items()}
        return torch.nn.Parameter.__torch_function__(function, types, tuple(args), kwargs)
