"""Runs trainers. On a GPU their steps are short, so several run at once, each as a CUDA graph."""

import abc
from collections.abc import Sequence

import torch

from benchmarks.quality.deep.examples import DEVICE, Examples
from benchmarks.quality.deep.network import Model

UNCAPTURED_STEP_COUNT = 2  # They allocate what a capture may not.


class Trainer(abc.ABC):
    """One pass over the whole batches of examples, in order."""

    def __init__(self, model: Model, examples: Examples, batch_size: int) -> None:
        self.model, self.examples, self.batch_size = model, examples, batch_size
        self.batch_count = self.step_count = len(examples.labels) // batch_size
        self.step_index = torch.zeros(1, dtype=torch.int64, device=DEVICE)

    def get_batch(self) -> tuple[torch.Tensor, torch.Tensor]:
        """Returns the labels and the key indexes of this step, or else of the last batch."""
        first_row = self.step_index.clamp(max=self.batch_count - 1) * self.batch_size
        rows = first_row + torch.arange(self.batch_size, device=DEVICE)
        return self.examples.labels[rows], self.examples.key_indexes[rows]

    def prepare_step(self, step_index: int) -> None:
        """Does the work that differs between steps, and that a graph therefore cannot repeat."""

    @abc.abstractmethod
    def take_step(self) -> None:
        """Increments step_index. Changes only tensors, in place, and reads none on the host."""


def add_rows(table: torch.Tensor, indexes: torch.Tensor, rows: torch.Tensor) -> torch.Tensor:
    """As table.index_add_, which is several times slower on a CPU."""
    return table.scatter_add_(0, indexes[:, None].expand_as(rows), rows)


def run_trainers(trainers: Sequence[Trainer]) -> None:
    if DEVICE.type == "cuda":
        _run_on_streams(trainers)
    else:
        for trainer in trainers:
            for step_index in range(trainer.step_count):
                trainer.prepare_step(step_index)
                trainer.take_step()
    for trainer in trainers:
        trainer.model.example_count += len(trainer.examples.labels)


def _run_on_streams(trainers: Sequence[Trainer]) -> None:
    torch.set_float32_matmul_precision("high")
    torch.cuda.synchronize()
    graphs = [(torch.cuda.CUDAGraph(), torch.cuda.Stream()) for _ in trainers]
    for trainer, (graph, stream) in zip(trainers, graphs):
        with torch.cuda.stream(stream):
            for _ in range(UNCAPTURED_STEP_COUNT):
                trainer.take_step()
        with torch.cuda.graph(graph, stream=stream):
            trainer.take_step()
    for step_index in range(UNCAPTURED_STEP_COUNT, max(trainer.step_count for trainer in trainers)):
        for trainer, (graph, stream) in zip(trainers, graphs):
            if step_index < trainer.step_count:
                with torch.cuda.stream(stream):
                    trainer.prepare_step(step_index)
                    graph.replay()
    torch.cuda.synchronize()
