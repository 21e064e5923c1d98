"""Scores rows of raw values with a user's own network."""

from __future__ import annotations

import copy
import os
from collections.abc import Iterable, Mapping
from typing import Any

import torch

from spotps.model import Model
from spotps.predictor import Featurizer
from spotps.torch.network import attach_model, list_table_modules


def convert_outputs(outputs: Any) -> Any:
    """Returns outputs with a NumPy array in place of each tensor."""
    if isinstance(outputs, torch.Tensor):
        return (outputs.float() if outputs.dtype == torch.bfloat16 else outputs).cpu().numpy()
    if isinstance(outputs, Mapping):
        return {name: convert_outputs(value) for name, value in outputs.items()}
    if isinstance(outputs, (list, tuple)):
        # Only a named tuple has _make.
        return getattr(outputs, "_make", type(outputs))(map(convert_outputs, outputs))
    return outputs


def copy_network(network: torch.nn.Module) -> torch.nn.Module:
    """Returns a deep copy, without the model that is attached to network."""
    replacements: dict[int, Any] = {id(module._source): None
                                    for module in list_table_modules(network)}
    # deepcopy refuses a computed tensor, such as the weight of weight_norm.
    replacements.update({id(value): value.detach().clone() for module in network.modules()
                         for value in vars(module).values()
                         if isinstance(value, torch.Tensor) and not value.is_leaf})
    return copy.deepcopy(network, replacements)


class Predictor:
    """Scores rows with a network that takes Examples, and the model that it was trained into.

    The attribute network is a copy of the argument, in evaluation mode and with the model's
    weights. Threads may share a Predictor if the network's forward changes no state.
    """

    def __init__(self, network: torch.nn.Module, model: Model | str | os.PathLike[str]) -> None:
        if not list_table_modules(network):
            raise ValueError("network has no Dense or embedding module, so it would read nothing "
                             "from model; for a built-in model, use spotps.Predictor")
        self.model = model if isinstance(model, Model) else Model(model)
        self.featurizer = Featurizer(self.model)
        self.network = copy_network(network).eval()
        attach_model(self.network, self.model)

    def predict(self, rows: Iterable[Mapping[Any, Any]]) -> Any:
        """Takes rows as spotps.Predictor does, and returns the network's output as NumPy arrays."""
        with torch.no_grad():
            return convert_outputs(self.network(self.featurizer.encode(rows)))
