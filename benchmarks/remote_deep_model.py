"""Measures how many workers of examples/deepfm.py are busy on a few remote Parquet row groups.

slow_store.py describes the store. Further options go to `train`.
"""

import collections
import contextlib
import os
import sys
import tempfile
from pathlib import Path

import numpy as np

import spotps
import spotps.torch
from benchmarks.common import SPOTPS_BINARY, make_parser, run_command
from benchmarks.slow_store import STORE_LOCATION, SlowStore, encode_objects
from examples import deepfm

FIELD_COUNT = 39


def count_busy_workers(trace_directory: Path) -> list[int]:
    """Returns the mean number of workers that hold an attempt, for each tenth of the training."""
    intervals_by_worker = []
    for path in trace_directory.glob("*.tsv"):
        event_times = collections.defaultdict(list)
        for _, event_time, event, *attempt in map(str.split, path.read_text().splitlines()):
            if event in ("granted", "committed"):
                event_times[attempt[0]].append(float(event_time))
        intervals = [times for times in event_times.values() if len(times) == 2]
        intervals_by_worker.append(np.sort(np.reshape(intervals, (-1, 2)), axis=0))
    all_times = np.concatenate(intervals_by_worker)
    sample_times = np.linspace(all_times.min(), all_times.max(), 10_000).reshape(10, -1)
    is_busy = [np.searchsorted(times[:, 0], sample_times) >
               np.searchsorted(times[:, 1], sample_times) for times in intervals_by_worker]
    return [round(count) for count in np.sum(is_busy, axis=0).mean(axis=1)]


def main() -> None:
    parser = make_parser(__doc__, "for temporary files", worker_count=64, server_count=4)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--epochs", type=int, default=25)
    arguments, train_options = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    objects = encode_objects(run_command(SPOTPS_BINARY, "generate", "--rows", arguments.rows),
                             "parquet", arguments.rows)
    job = spotps.Job(spotps.torch.make_tables(deepfm.DeepFm(FIELD_COUNT)), data=STORE_LOCATION,
                     server_count=arguments.servers)
    with (contextlib.closing(SlowStore(objects)) as store,
          tempfile.TemporaryDirectory(dir=arguments.directory) as directory):
        os.environ["SPOTPS_TRACE_DIRECTORY"] = directory
        with spotps.LocalCluster(
                job, Path(directory, "out"), worker_count=arguments.workers,
                worker_command=[sys.executable, deepfm.__file__, "--worker"],
                arguments=[f"--epochs={arguments.epochs}", *train_options]) as cluster:
            cluster.wait()
        byte_count = sum(size for _, size in store.take_requests())
        print(f"busy workers: {count_busy_workers(Path(directory))}; each epoch read "
              f"{byte_count / arguments.epochs / store.byte_count:.1f} times the input")


if __name__ == "__main__":
    main()
