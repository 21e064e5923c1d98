"""Trains a DeepFM click model on a local cluster, and prints its held-out log-loss.

    examples/deepfm.py --data 'clicks/*.tsv' --validation heldout.tsv --workers 8 --output out

Kill any worker (out/cluster.json has the process IDs): every row is still applied exactly once.
"""

import argparse
import sys

import torch
from torch.nn.functional import binary_cross_entropy_with_logits

import spotps
import spotps.torch


class DeepFm(torch.nn.Module):
    def __init__(self, field_count: int, factor_count: int = 8) -> None:
        super().__init__()
        self.linear = spotps.torch.FieldEmbedding("linear", 1)
        self.factors = spotps.torch.FieldEmbedding("factors", factor_count)
        self.deep = spotps.torch.Dense("dense", torch.nn.Sequential(
            torch.nn.Linear(field_count * factor_count, 64), torch.nn.ReLU(),
            torch.nn.Linear(64, 32), torch.nn.ReLU(), torch.nn.Linear(32, 1)))

    def forward(self, examples: spotps.Examples) -> torch.Tensor:
        factors = self.factors(examples)
        interactions = (factors.sum(1).square().sum(1) - factors.square().sum((1, 2))) / 2
        logits: torch.Tensor = (self.linear(examples).sum((1, 2)) + interactions
                                + self.deep(factors.flatten(1)).squeeze(1))
        return logits


def run_worker() -> None:
    torch.set_num_threads(1)
    with spotps.Worker() as worker:
        torch.manual_seed(worker.job.seed)
        network = DeepFm(worker.job.field_count)
        for unit in worker.units():
            examples = unit.examples
            with spotps.torch.train_unit(network, unit):
                logits = network(examples)
                loss = binary_cross_entropy_with_logits(
                    logits, torch.from_numpy(examples.labels),
                    torch.from_numpy(examples.weights), reduction="sum")
                if not unit.is_validation:
                    (loss / (examples.weights.mean() or 1)).backward()
            unit.set_predictions(logits.detach().sigmoid())
            unit.start_push()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--data", default="synthetic:rows=5e5,pairwise")
    parser.add_argument("--validation", default="synthetic:rows=5e4,pairwise,held_out")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--output", required=True, help="the job's output directory")
    arguments = parser.parse_args()
    network = DeepFm(next(spotps.read_examples(arguments.data)).field_count)
    job = spotps.Job(spotps.torch.make_tables(network), data=arguments.data,
                     validation=arguments.validation)
    with spotps.LocalCluster(job, arguments.output, worker_count=arguments.workers,
                             worker_command=[sys.executable, __file__, "--worker"]) as cluster:
        cluster.wait()
    print(f"held-out log-loss {cluster.read_report()['validation_log_loss']:.5f}")


if __name__ == "__main__":
    run_worker() if sys.argv[1:] == ["--worker"] else main()
