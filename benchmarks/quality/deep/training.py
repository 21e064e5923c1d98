"""What the reference and the simulated rules share."""

import abc

import torch

from benchmarks.quality.deep.examples import DEVICE, Examples
from benchmarks.quality.deep.network import Model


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

    def train_model(self) -> None:
        for _ in range(self.step_count):
            self.take_step()
        self.model.example_count += len(self.examples.labels)

    @abc.abstractmethod
    def take_step(self) -> None:
        """Increments step_index."""


def add_rows(table: torch.Tensor, indexes: torch.Tensor, rows: torch.Tensor) -> torch.Tensor:
    """As table.index_add_, which is several times slower on a CPU."""
    return table.scatter_add_(0, indexes[:, None].expand_as(rows), rows)
