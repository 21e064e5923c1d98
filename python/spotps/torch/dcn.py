"""A model of `--model dcn` as an ordinary PyTorch module."""

from __future__ import annotations

import os
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from spotps import _native
from spotps.examples import Examples
from spotps.model import Model


def make_linear(input_count: int, weights: NDArray[Any], biases: NDArray[Any]) -> torch.nn.Linear:
    layer = torch.nn.Linear(input_count, len(weights) // input_count, bias=len(biases) > 0,
                            device="meta")
    layer.weight = torch.nn.Parameter(torch.from_numpy(weights).view(-1, input_count))
    if len(biases) > 0:
        layer.bias = torch.nn.Parameter(torch.from_numpy(biases))
    return layer


class DcnLayers(torch.nn.Module):
    """Maps the fields' concatenated embeddings, [rows, width], to the logits, [rows].

    With several labels, the logits are [rows, labels].
    """

    def __init__(self, layers: list[torch.nn.Linear], cross_layer_count: int,
                 logit_offsets: list[float]) -> None:
        super().__init__()
        self.cross_layers = torch.nn.ModuleList(
            torch.nn.Sequential(*layers[2 * index:2 * index + 2])
            for index in range(cross_layer_count))
        modules = [module for layer in layers[2 * cross_layer_count:]
                   for module in (layer, torch.nn.ReLU())]
        self.mlp = torch.nn.Sequential(*modules[:-1])
        self.register_buffer("logit_offsets", torch.tensor(logit_offsets, dtype=torch.float32))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        states = inputs
        for layer in self.cross_layers:
            states = inputs * layer(states) + states
        logits: torch.Tensor = self.mlp(states) + self.logit_offsets
        return logits.squeeze(1)


class DcnNetwork(torch.nn.Module):
    """Maps Examples to each label's probability. It copies only the model's dense layers."""

    def __init__(self, model: Model) -> None:
        super().__init__()
        self._serialized_settings, layers, intercepts, default_embeddings = (
            _native.read_dcn_layers(model._stored_model))
        settings = model.metadata["model_settings"]["dcn"]
        self.field_count: int = sum(settings["field_group_sizes"])
        self.model = model
        self._default_embeddings = default_embeddings.reshape(self.field_count, -1)
        self._is_filled_field = np.isin(np.arange(self.field_count),
                                        settings.get("filled_field_indexes", []))
        logit_offsets = [settings["logit_offset"], *settings.get("further_logit_offsets", [])]
        self.layers = DcnLayers([make_linear(*layer) for layer in layers],
                                settings["cross_layer_count"],
                                (intercepts + logit_offsets).tolist())

    def forward(self, examples: Examples) -> torch.Tensor:
        return torch.sigmoid(self.layers(self.embed_examples(examples)))

    def embed_examples(self, examples: Examples) -> torch.Tensor:
        """Returns the input of self.layers."""
        fields, values = _native.map_dcn_features(self._serialized_settings,
                                                  examples._native_examples)
        table = self.model["embeddings"]
        rows = np.repeat(np.arange(len(examples)), np.diff(examples.offsets))
        parameter = next(self.layers.parameters())
        embeddings = table.lookup(examples.keys)
        embeddings = np.where(embeddings.any(axis=1, keepdims=True), embeddings,
                              self._default_embeddings[fields])
        terms = torch.from_numpy(embeddings * values[:, None]).to(parameter)
        sum_indexes = torch.from_numpy(rows * self.field_count + fields).to(parameter.device)
        dimension = table.dimension
        sums = terms.new_zeros(len(examples) * self.field_count, dimension)
        sums = sums.index_add(0, sum_indexes, terms).view(-1, self.field_count, dimension)
        empty_inputs = torch.from_numpy(self._default_embeddings * self._is_filled_field[:, None])
        return torch.where((sums != 0).any(2, keepdim=True), sums, empty_inputs.to(sums)).flatten(1)


def load_network(model: Model | str | os.PathLike[str]) -> DcnNetwork:
    """Returns a module that gives a dcn model's predictions for the rows of read_examples.

    model may be a location, though read_examples needs a Model.
    Raises ValueError for another type of model.
    """
    network = DcnNetwork(model if isinstance(model, Model) else Model(model))
    network.eval()
    return network
