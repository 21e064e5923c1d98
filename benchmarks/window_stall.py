"""Measures how long the step of a large dense table delays other pulls and pushes.

In each clock of a custom job, one unit pulls and pushes all dense weights in 8 bits. Every other
unit pulls and pushes 64 small rows. A window closes with each clock. Other arguments are passed to
`train`.
"""

import argparse
import shlex
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import spotps
from benchmarks.common import SPOTPS_BINARY, make_parser, run_command

BLOCK_SHAPE = (128, 256)
DENSE_DIMENSION = BLOCK_SHAPE[0] * BLOCK_SHAPE[1]
SMALL_SHAPE = (64, 16)
PARTITION_COUNT = 1000
COMPUTE_SECONDS = 0.01
WARM_UP_CLOCK_COUNT = 2
BIT_COUNT = 8


def run_worker(arguments: argparse.Namespace) -> None:
    """Writes the start, the end of the pull and the commit time of each small unit."""
    generator = np.random.default_rng()
    dense_keys = np.arange(round(arguments.weights / DENSE_DIMENSION), dtype=np.uint64)
    gradients = generator.standard_normal((len(dense_keys), DENSE_DIMENSION), np.float32)
    with spotps.Worker() as worker, open(arguments.times_path, "a", 1) as times_file:
        for unit in worker.units():
            if unit.clock == 0:
                part = slice(unit.partition, None, PARTITION_COUNT)
                descriptors = np.tile([*BLOCK_SHAPE, 1, -1], (len(dense_keys[part]), 1))
                unit.assign("dense", dense_keys[part], np.hstack([gradients[part], descriptors]))
            elif unit.partition == PARTITION_COUNT // 2:
                unit.pull("dense", dense_keys, bit_count=BIT_COUNT)
                unit.update("dense", dense_keys, gradients, bit_count=BIT_COUNT)
                unit.push()
                continue
            keys = generator.integers(1 << 20, size=SMALL_SHAPE[0])
            start_time = time.monotonic()
            rows = unit.pull("small", keys)
            pull_time = time.monotonic()
            unit.update("small", keys, rows + 1)
            if unit.push() and unit.clock >= WARM_UP_CLOCK_COUNT:
                print(start_time, pull_time, time.monotonic(), file=times_file)
            time.sleep(COMPUTE_SECONDS)


def main() -> None:
    parser = make_parser(__doc__, "for the job's files", worker_count=8, server_count=3)
    parser.add_argument("--weights", type=float, default=2e7)
    parser.add_argument("--optimizer", default="muon")
    parser.add_argument("--clocks", type=int, default=12)
    parser.add_argument("--times-path", help=argparse.SUPPRESS)
    arguments, train_arguments = parser.parse_known_args()
    if arguments.times_path:
        return run_worker(arguments)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory:
        times_path = Path(directory, "times")
        command = [sys.executable, "-m", "benchmarks.window_stall",
                   f"--weights={arguments.weights}", f"--times-path={times_path}"]
        run_command(SPOTPS_BINARY, "train", "--model=custom", "--no-in-flight-limit",
                    f"--clocks={arguments.clocks}",
                    f"--table=dense:float32:{DENSE_DIMENSION}:{arguments.optimizer}",
                    f"--table=small:float32:{SMALL_SHAPE[1]}:adagrad",
                    f"--partitions={PARTITION_COUNT}", f"--workers={arguments.workers}",
                    f"--servers={arguments.servers}", f"--worker-command={shlex.join(command)}",
                    f"--output={directory}/out", *train_arguments, is_quiet=True)
        start_times, pull_times, commit_times = np.loadtxt(times_path).T
    print("ms of small units", *(f"{name:>7}" for name in ["p50", "p99", "p99.9", "max"]))
    for name, seconds in [("pull", pull_times - start_times), ("push", commit_times - pull_times),
                          ("between commits", np.diff(np.sort(commit_times)))]:
        print(f"{name:17}", *(f"{1000 * value:7.1f}"
                              for value in np.percentile(seconds, [50, 99, 99.9, 100])))


if __name__ == "__main__":
    main()
