"""Trains a click and conversion model on the user's history. See docs/ranking.md."""

import argparse
import sys
from pathlib import Path
from typing import Any

import torch
from torch.nn.functional import binary_cross_entropy_with_logits

import spotps
import spotps.torch

DIMENSION = 8
# Items are learned through products of two rows, which the defaults would grow too slowly.
ITEM_OPTIONS: dict[str, Any] = {"initial_stddev": 0.3, "learning_rate": 0.3}


class Towers(torch.nn.Module):
    """Everything after the lookups, so that it can be exported as one graph."""

    def __init__(self) -> None:
        super().__init__()
        self.layers = torch.nn.Sequential(
            torch.nn.Linear(5 * DIMENSION + 1, 32), torch.nn.ReLU(), torch.nn.Linear(32, 2))

    def forward(self, item: torch.Tensor, history: torch.Tensor, lengths: torch.Tensor,
                context: torch.Tensor, price: torch.Tensor) -> torch.Tensor:
        matches = history * item  # The padding is zeros.
        is_latest = torch.arange(history.shape[1]) == lengths[:, None] - 1
        logits: torch.Tensor = self.layers(torch.cat([
            item.flatten(1), matches.sum(1) / lengths.clamp(min=1)[:, None],
            (matches * is_latest[:, :, None]).sum(1), context.flatten(1), price.log1p() - 3], 1))
        return logits


class Ranker(torch.nn.Module):
    """Maps Examples to the logits of click and conversion."""

    def __init__(self) -> None:
        super().__init__()
        self.item = spotps.torch.FieldEmbedding("items", DIMENSION, fields=["item"], **ITEM_OPTIONS)
        self.history = spotps.torch.SequenceEmbedding("items", DIMENSION, field="history",
                                                      **ITEM_OPTIONS)
        self.context = spotps.torch.FieldEmbedding("context", DIMENSION, fields=["tags", "country"])
        self.towers = spotps.torch.Dense("towers", Towers())

    def forward(self, examples: spotps.Examples) -> torch.Tensor:
        logits: torch.Tensor = self.towers(
            self.item(examples), *self.history(examples), self.context(examples),
            spotps.torch.make_real_tensor(examples, ["price"]))
        return logits


def run_worker() -> None:
    torch.set_num_threads(1)
    with spotps.Worker() as worker:
        torch.manual_seed(worker.job.seed)
        network = Ranker()
        for unit in worker.units():
            labels, mask = spotps.torch.make_label_tensors(unit.examples)
            with spotps.torch.train_unit(network, unit):
                logits = network(unit.examples)
                if not unit.is_validation:
                    weights = mask * torch.from_numpy(unit.examples.weights)[:, None]
                    binary_cross_entropy_with_logits(logits, labels, weights,
                                                     reduction="sum").backward()
            unit.set_predictions(logits.detach().sigmoid())
            unit.start_push()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", required=True)
    parser.add_argument("--validation", required=True)
    parser.add_argument("--init-model")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--output", required=True, help="the job's output directory")
    arguments = parser.parse_args()
    job = spotps.Job(spotps.torch.make_tables(Ranker()), data=arguments.data,
                     validation=arguments.validation, init_model=arguments.init_model,
                     schema=Path(__file__).with_name("schema.yaml"))
    with spotps.LocalCluster(job, arguments.output, worker_count=arguments.workers,
                             worker_command=[sys.executable, __file__, "--worker"]) as cluster:
        cluster.wait()


if __name__ == "__main__":
    run_worker() if sys.argv[1:] == ["--worker"] else main()
