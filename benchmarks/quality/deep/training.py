"""What the reference and the simulated rules share."""

import abc

import torch

from benchmarks.quality.deep.examples import DEVICE, Batch, Examples
from benchmarks.quality.deep.network import Model


class Trainer(abc.ABC):
    """One pass over the whole batches of examples, in order."""

    def __init__(self, model: Model, examples: Examples, batch_size: int) -> None:
        self.model, self.examples, self.batch_size = model, examples, batch_size
        self.step_count = examples.row_count // batch_size
        self.step_index = torch.zeros(1, dtype=torch.int64, device=DEVICE)

    def train_model(self) -> None:
        for batch in self.examples.read_batches(self.batch_size):
            if self.step_index < self.step_count:
                self.take_step(batch)
        self.model.example_count += self.examples.row_count

    @abc.abstractmethod
    def take_step(self, batch: Batch) -> None:
        """Increments step_index."""


def add_rows(table: torch.Tensor, indexes: torch.Tensor, rows: torch.Tensor) -> torch.Tensor:
    """As table.index_add_, which is several times slower on a CPU."""
    return table.scatter_add_(0, indexes[:, None].expand_as(rows), rows)
