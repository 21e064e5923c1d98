"""The stacked low-rank DCN-v2 of --model dcn, in PyTorch."""

import itertools
from dataclasses import dataclass

import torch

from benchmarks.quality.deep.examples import DEVICE, Examples

EVALUATION_BATCH_SIZE = 8192
# Of matrix products in training. Weights, optimizers and evaluation use float32.
PRODUCT_DTYPE = (torch.bfloat16 if DEVICE.type == "cuda" or torch.cpu._is_avx512_bf16_supported()
                 else torch.float32)


@dataclass(frozen=True)
class Shape:
    """The options of `spotps train` with the same names."""

    embedding_dimension: int = 16
    cross_layers: int = 3
    cross_rank: int = 64
    hidden_units: tuple[int, ...] = (512, 256, 128)


class Network(torch.nn.Module):
    """Maps embeddings [rows, fields, dimension] to logits."""

    def __init__(self, field_count: int, shape: Shape, logit_offset: float) -> None:
        super().__init__()
        self.logit_offset = logit_offset
        width = field_count * shape.embedding_dimension
        self.cross_layers = torch.nn.ModuleList(
            torch.nn.Sequential(torch.nn.Linear(width, shape.cross_rank, bias=False),
                                torch.nn.Linear(shape.cross_rank, width))
            for _ in range(shape.cross_layers))
        widths = (width, *shape.hidden_units)
        self.hidden_layers = torch.nn.ModuleList(
            itertools.starmap(torch.nn.Linear, itertools.pairwise(widths)))
        self.output_layer = torch.nn.Linear(widths[-1], 1)

    def forward(self, embeddings: torch.Tensor) -> torch.Tensor:
        inputs = activations = embeddings.flatten(1)
        for layer in self.cross_layers:
            activations = torch.addcmul(activations, inputs, layer(activations))
        for layer in self.hidden_layers:
            activations = layer(activations).relu_()
        with torch.autocast(DEVICE.type, enabled=False):
            return self.output_layer(activations.float()).squeeze(1) + self.logit_offset


@dataclass
class Model:
    """What a warm start continues from."""

    network: Network
    embeddings: torch.Tensor
    accumulators: torch.Tensor  # AdaGrad's, for each value or for each row.
    example_count: int = 0


def create_model(examples: Examples, shape: Shape, initial_stddev: float, is_rowwise: bool,
                 seed: int) -> Model:
    torch.manual_seed(seed)
    network = Network(examples.field_count, shape,
                      torch.tensor(examples.mean_label).logit().item()).to(DEVICE)
    embeddings = torch.randn(examples.key_count, shape.embedding_dimension, device=DEVICE)
    return Model(network, initial_stddev * embeddings,
                 torch.zeros_like(embeddings[:, :1] if is_rowwise else embeddings))


def compute_loss_sum(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels, reduction="sum")


def compute_gradients(network: Network, embeddings: torch.Tensor,
                      labels: torch.Tensor) -> torch.Tensor:
    """Sets the network's gradients of the summed loss, and returns one row for each embedding."""
    inputs = embeddings.detach().to(PRODUCT_DTYPE).requires_grad_()
    network.zero_grad()
    with torch.autocast(DEVICE.type, torch.bfloat16, enabled=PRODUCT_DTYPE == torch.bfloat16,
                        cache_enabled=False):
        logits = network(inputs.view(len(labels), -1))
    compute_loss_sum(logits, labels).backward()
    assert inputs.grad is not None
    return inputs.grad.float()


@torch.no_grad()
def evaluate_model(model: Model, examples: Examples) -> dict[str, float]:
    """A key that has had no gradient adds nothing."""
    embeddings = model.embeddings * (model.accumulators.sum(1, keepdim=True) > 0)
    labels, logits = (torch.cat(parts).double() for parts in zip(*(
        (labels, model.network(embeddings[key_indexes]))
        for labels, key_indexes in examples.read_batches(EVALUATION_BATCH_SIZE))))
    return {"log_loss": compute_loss_sum(logits, labels).item() / len(logits),
            "mean_prediction": logits.sigmoid().mean().item(), "mean_label": examples.mean_label}
