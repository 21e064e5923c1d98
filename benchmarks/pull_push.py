"""Measures pull + push throughput through the client library, and checks the model.

Each unit pulls 25,000 distinct, unsorted, Zipf-distributed 64-bit keys and pushes a fixed gradient
for each to an AdaGrad table, with two replicas and fdatasync. A key counts once, though it is both
pulled and pushed. All processes share 16 cores and the disk of --directory. The time runs from the
first grant to the last commit. Other arguments, such as --tls, are passed to `train`.
"""

import argparse
import json
import os
import resource
import sys
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import spotps
from benchmarks.common import BUILD_DIRECTORY, limit_cores, make_parser

WORKER_COMMANDS = {
    "cpp": [str(BUILD_DIRECTORY / "pull_push_worker")],
    "python": [sys.executable, str(Path(__file__).parent / "workers/pull_push_worker.py")],
}
KEYS_PER_UNIT = 25_000
BATCH_COUNT = 1280  # Units cycle through this many sets of keys, 11.6M distinct keys in all.
# A quantized row is exact if its largest value is the largest code. The other gradients are 1.
FIRST_GRADIENTS = {"float32": 1, "bfloat16": 1, "int8": 127, "int4": 7}
RANK_COUNT = 10**8
# Odd, so multiplying by it maps ranks to distinct keys that use all 64 bits.
KEY_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def generate_batch(generator: np.random.Generator) -> NDArray[np.uint64]:
    ranks = np.unique((RANK_COUNT ** generator.random(2 * KEYS_PER_UNIT)).astype(np.uint64))
    return generator.choice(ranks, KEYS_PER_UNIT, replace=False) * KEY_MULTIPLIER


def prepare_key_file(directory: Path) -> Path:
    path = directory / f"pull-push-{BATCH_COUNT}x{KEYS_PER_UNIT}.keys"
    if not path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        generator = np.random.default_rng(1)
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as key_file:
            for _ in range(BATCH_COUNT):
                key_file.write(generate_batch(generator).tobytes())
            key_file.flush()
            os.fsync(key_file.fileno())
        os.rename(key_file.name, path)
    return path


def check_answer(model: spotps.Model, directory: Path, key_path: Path, unit_count: int,
                 keys_per_unit: int = KEYS_PER_UNIT, first_gradient: int = 1) -> None:
    """All gradients are equal, so a key's AdaGrad accumulators count the units that updated it."""
    batches = np.fromfile(key_path, np.uint64).reshape(-1, keys_per_unit)
    use_counts = np.bincount(np.arange(unit_count) % len(batches), minlength=len(batches))
    # A sum of count * key modulo 2**64 exposes any lost or repeated update.
    expected_sum = (batches.sum(axis=1) * use_counts.astype(np.uint64)).sum(keepdims=True)
    squares = np.array([first_gradient**2] + [1] * (model["weights"].dimension - 1), np.float64)
    sums = np.zeros(1, np.uint64)
    for part in model.metadata["tables"][0]["parts"]:
        records = np.load(directory / part["file"])
        state = records["state"].reshape(len(records), -1)
        counts = np.rint(state / (squares if state.shape[1] > 1 else squares.mean()))
        sums = sums + (counts.astype(np.uint64) * records["key"][:, None]).sum(axis=0)
    if (sums != expected_sum).any():
        sys.exit(f"the sums of count * key are {sums}; expected {expected_sum}")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = make_parser(__doc__, "for 256 MB of cached keys and for the job's files",
                         worker_count=24, server_count=4)
    parser.add_argument("--language", choices=WORKER_COMMANDS, default="cpp")
    parser.add_argument("--dimension", type=int, default=1)
    parser.add_argument("--keys-per-unit", type=int, default=KEYS_PER_UNIT,
                        choices=[100, 1000, 5000, KEYS_PER_UNIT])
    parser.add_argument("--wire", choices=FIRST_GRADIENTS, default="float32")
    parser.add_argument("--narrow-rows", action="store_true",
                        help="rowwise-adagrad with storage=float16, as in dcn")
    parser.add_argument("--units", type=int, help="default: 24,000 / dimension ** 0.25")
    parser.add_argument("--pipeline-depth", type=int, default=2, help="pulls in flight per worker")
    return parser.parse_known_args()


def make_job(arguments: argparse.Namespace) -> spotps.Job:
    options = {"wire": arguments.wire, **({"storage": "float16"} if arguments.narrow_rows else {})}
    optimizer = "rowwise-adagrad" if arguments.narrow_rows else "adagrad"
    table = spotps.Table("weights", "float32", arguments.dimension, optimizer, options)
    partition_count = max(4, arguments.pipeline_depth) * arguments.workers
    unit_count = arguments.units or int(24_000 / arguments.dimension**0.25)
    return spotps.Job([table], partition_count, max(unit_count // partition_count, 1),
                      server_count=arguments.servers)


def main() -> None:
    arguments, train_arguments = parse_arguments()
    train_arguments.append("--no-in-flight-limit")
    key_path = prepare_key_file(arguments.directory)
    core_count = limit_cores()
    job = make_job(arguments)
    assert job.partition_count is not None and job.clock_count is not None
    unit_count = job.partition_count * job.clock_count
    command = [*WORKER_COMMANDS[arguments.language], str(key_path), str(arguments.keys_per_unit),
               str(arguments.pipeline_depth), str(FIRST_GRADIENTS[arguments.wire])]
    with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as run_directory:
        output_directory = Path(run_directory) / "out"
        with spotps.LocalCluster(job, output_directory, worker_command=command,
                                 worker_count=arguments.workers,
                                 arguments=train_arguments) as cluster:
            model = cluster.wait()
        check_answer(model, output_directory / "model", key_path, unit_count,
                     arguments.keys_per_unit, FIRST_GRADIENTS[arguments.wire])
        report = json.loads((output_directory / "report.json").read_text())
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    key_count = unit_count * arguments.keys_per_unit
    print(f"{unit_count} units, {report['row_count']} rows, exact; "
          f"{report['training_seconds']:.2f} s on {core_count} cores")
    print(f"{(usage.ru_utime + usage.ru_stime) / key_count * 1e9:.0f} CPU ns per key, start-up and "
          f"export included; {usage.ru_oublock * 512 / key_count:.1f} disk bytes per key")
    print(f"{key_count / report['training_seconds'] / 1e6:.2f}M keys/s")


if __name__ == "__main__":
    main()
