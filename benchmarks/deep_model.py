"""Compares the DeepFM of examples/ on a cluster with the same network in sequential PyTorch.

    benchmarks/deep_model generate 25600000 train.csv
    benchmarks/deep_model generate 500000 test.csv --held-out
    benchmarks/deep_model sequential train.csv test.csv --dense-rate 0.003 --embedding-rate 0.1
    benchmarks/deep_model cluster train.csv test.csv --workers 4 --units-in-flight 1600

Further arguments of `cluster` go to `spotps train`.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import resource
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

import spotps
import spotps.torch
from examples.deepfm import DeepFm

CARDINALITIES = [10, 30, 100, 300, 1000, 3000, 10_000, 30_000]
CHUNK_ROW_COUNT = 100_000


def generate_clicks(arguments: argparse.Namespace) -> None:
    """Writes Zipf-distributed fields, with labels from a random three-layer network."""
    torch.manual_seed(arguments.seed)
    cardinalities = torch.tensor(CARDINALITIES)
    teacher = torch.nn.Sequential(
        torch.nn.Embedding(sum(CARDINALITIES), 2), torch.nn.Flatten(),
        torch.nn.Linear(2 * len(CARDINALITIES), 16), torch.nn.Tanh(),
        torch.nn.Linear(16, 16), torch.nn.Tanh(), torch.nn.Linear(16, 1)).requires_grad_(False)
    for layer in teacher[2::2]:
        layer.weight *= 5

    def draw_rows(row_count: int) -> tuple[torch.Tensor, torch.Tensor]:
        values = ((cardinalities + 1) ** torch.rand(row_count, len(cardinalities))).long()
        values = values.minimum(cardinalities) - 1
        return values, teacher(values + cardinalities.cumsum(0) - cardinalities)

    stddev, mean = torch.std_mean(draw_rows(CHUNK_ROW_COUNT)[1])
    torch.manual_seed(2 * arguments.seed + 1000 + arguments.held_out)
    line_format = ",".join(["%d"] * (1 + len(CARDINALITIES))) + "\n"
    with open(arguments.path, "w") as file:
        print("label", *(f"f{index}" for index in range(len(CARDINALITIES))), sep=",", file=file)
        for first_row in range(0, arguments.rows, CHUNK_ROW_COUNT):
            values, logits = draw_rows(min(CHUNK_ROW_COUNT, arguments.rows - first_row))
            labels = torch.bernoulli((1.8 * (logits - mean) / stddev - 1.5).sigmoid())
            cells = torch.hstack([labels.long(), values]).flatten().tolist()
            file.write(line_format * len(values) % tuple(cells))


def parse_inputs(paths: list[str]) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Returns each input's [rows, fields] consecutive IDs, 0 for an empty field, and labels."""
    key_ids: dict[int, int] = {}
    inputs = []
    for path in paths:
        id_chunks, label_chunks = [], []
        for examples in spotps.read_examples(path, row_count=CHUNK_ROW_COUNT):
            distinct_ids = np.array([key_ids.setdefault(key, len(key_ids) + 1)
                                     for key in examples.distinct_keys.tolist()])
            ids = np.zeros((len(examples), examples.field_count), np.int32)
            row_indexes = np.repeat(np.arange(len(examples)), np.diff(examples.offsets))
            ids[row_indexes, examples.fields] = distinct_ids[examples.key_indexes]
            id_chunks.append(torch.from_numpy(ids))
            label_chunks.append(torch.from_numpy(examples.labels))
        inputs.append((torch.cat(id_chunks), torch.cat(label_chunks)))
    return inputs


def train_sequentially(arguments: argparse.Namespace) -> dict[str, Any]:
    """Sparse AdaGrad for the embeddings, and Adam with linear decay for the layers."""
    (ids, labels), (validation_ids, validation_labels) = parse_inputs(
        [arguments.data, arguments.validation])
    torch.manual_seed(1)
    network: Any = DeepFm(ids.shape[1])
    network.deep = network.deep.module
    id_count = 1 + max(int(ids.max()), int(validation_ids.max()))
    network.linear, network.factors = [
        torch.nn.Embedding.from_pretrained(values, freeze=False, sparse=True)
        for values in [torch.zeros(id_count, 1), 0.01 * torch.randn(id_count, 8)]]
    optimizers = [
        torch.optim.Adam(network.deep.parameters(), arguments.dense_rate),
        torch.optim.Adagrad([network.linear.weight, network.factors.weight],
                            arguments.embedding_rate, initial_accumulator_value=1)]
    start_seconds = time.process_time()
    for first_row in range(0, len(ids), arguments.batch_size):
        rows = slice(first_row, first_row + arguments.batch_size)
        optimizers[0].param_groups[0]["lr"] = arguments.dense_rate * (1 - first_row / len(ids))
        network.zero_grad(set_to_none=True)
        binary_cross_entropy_with_logits(network(ids[rows].long()), labels[rows],
                                         reduction="sum").backward()
        for optimizer in optimizers:
            optimizer.step()
    cpu_seconds = time.process_time() - start_seconds
    with torch.no_grad():
        logits = torch.cat([network(chunk) for chunk in validation_ids.split(CHUNK_ROW_COUNT)])
    return {"log_loss": binary_cross_entropy_with_logits(logits, validation_labels).item(),
            "examples_per_cpu_second": round(len(ids) / cpu_seconds)}


class DelayCounter(spotps.torch.TableModule):
    """Sums the commits, and the commits that each has read; their mean delay follows."""

    def list_known_keys(self, unit: spotps.Unit) -> Any:
        return np.zeros(1, np.uint64)

    def attach_unit(self, unit: spotps.Unit, rows: dict[str, Any]) -> None:
        self._read_count = rows[self.table][0, 0]

    def buffer_updates(self, unit: spotps.Unit) -> None:
        unit.update(self.table, [0], [[1, self._read_count]])


def run_worker(arguments: argparse.Namespace) -> None:
    """Stands for many workers: it delays each push until it has computed held_unit_count more
    units, or is granted no more."""
    held_units: collections.deque[spotps.Unit] = collections.deque()
    with spotps.Worker(pipeline_depth=arguments.held_unit_count + 1) as worker:
        torch.manual_seed(worker.job.seed)
        network = DeepFm(worker.job.field_count)
        network.add_module("delay", DelayCounter("delay"))
        start_seconds = time.process_time()
        while (unit := worker.next_unit(block=not held_units)) or held_units:
            if unit:
                with spotps.torch.train_unit(network, unit):
                    loss = binary_cross_entropy_with_logits(
                        network(unit.examples), torch.from_numpy(unit.examples.labels),
                        reduction="sum")
                    if not unit.is_validation:
                        loss.backward()
                unit.set_loss(loss.item())
                held_units.append(unit)
            if not unit or len(held_units) > arguments.held_unit_count:
                held_units.popleft().start_push()
            if not unit:
                time.sleep(0.005)
    print("cpu_seconds", time.process_time() - start_seconds)


def wait_for_model(cluster: spotps.LocalCluster, interval_seconds: float) -> spotps.Model:
    """Revokes a worker after every interval_seconds; the cluster replaces it."""
    while True:
        with contextlib.suppress(TimeoutError):
            return cluster.wait(interval_seconds)
        cluster_path = Path(cluster.output_directory) / "cluster.json"
        processes = json.loads(cluster_path.read_text())["processes"]
        pid = next(entry["pid"] for entry in processes if entry["role"] == "worker")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)


def train_on_cluster(arguments: argparse.Namespace, train_arguments: list[str]) -> dict[str, Any]:
    network = DeepFm(next(spotps.read_examples(arguments.data)).field_count)
    tables = [*spotps.torch.make_tables(network), spotps.Table("delay", "int64", 2)]
    tables = [table for table in tables
              if not any(word.startswith(f"--table={table.name}:") for word in train_arguments)]
    # The held units are in flight, and so are some that are being granted or committed.
    job = spotps.Job(tables, arguments.units_in_flight * 21 // 20 or None, data=arguments.data,
                     validation=arguments.validation)
    command = [sys.executable, __file__, "worker",
               str(arguments.units_in_flight // arguments.workers)]
    with tempfile.TemporaryDirectory() as directory:
        with spotps.LocalCluster(job, directory, worker_command=command, arguments=train_arguments,
                                 worker_count=arguments.workers) as cluster:
            model = wait_for_model(cluster, arguments.revocation_interval_seconds)
        unit_count, read_count = model["delay"].lookup([0])[0].tolist()
        report = cluster.read_report()
        worker_seconds = sum(float(seconds) for path in Path(directory).glob("logs/worker-*.log")
                             for seconds in re.findall(r"cpu_seconds (\S+)", path.read_text()))
    cluster_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    return {"log_loss": report["validation_log_loss"],
            "mean_delay_units": round((unit_count - 1) / 2 - read_count / unit_count),
            "examples_per_worker_cpu_second": round(report["example_count"] / worker_seconds),
            "examples_per_cluster_cpu_second": round(report["example_count"] / cluster_seconds),
            "wall_seconds": round(report["wall_seconds"], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    generate, sequential, cluster, worker = map(
        commands.add_parser, ["generate", "sequential", "cluster", "worker"])
    generate.add_argument("rows", type=int)
    generate.add_argument("path")
    generate.add_argument("--seed", type=int, default=1)
    generate.add_argument("--held-out", action="store_true")
    for command in [sequential, cluster]:
        command.add_argument("data")
        command.add_argument("validation")
    sequential.add_argument("--batch-size", type=int, default=512)
    sequential.add_argument("--dense-rate", type=float, default=0.003)
    sequential.add_argument("--embedding-rate", type=float, default=0.1)
    cluster.add_argument("--workers", type=int, default=4)
    cluster.add_argument("--units-in-flight", type=int, default=0)
    cluster.add_argument("--revocation-interval-seconds", type=float)
    worker.add_argument("held_unit_count", type=int)
    arguments, train_arguments = parser.parse_known_args()
    torch.set_num_threads(1)
    if arguments.command == "cluster":
        print(json.dumps(train_on_cluster(arguments, train_arguments)))
    elif arguments.command == "sequential":
        print(json.dumps(train_sequentially(parser.parse_args())))
    else:
        {"generate": generate_clicks, "worker": run_worker}[arguments.command](parser.parse_args())


if __name__ == "__main__":
    main()
