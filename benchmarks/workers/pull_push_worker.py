"""The Python worker of pull_push.py.

Usage: pull_push_worker.py KEY_FILE KEYS_PER_UNIT PIPELINE_DEPTH FIRST_GRADIENT
"""

import sys
from collections import deque

import numpy as np

import spotps


def run_units(worker: spotps.Worker, key_path: str, key_count: int, pipeline_depth: int,
              first_gradient: float) -> None:
    batches = np.asarray(np.memmap(key_path, np.uint64, "r")).reshape(-1, key_count)
    gradients = np.ones((key_count, worker.job.tables["weights"].dimension), np.float32)
    gradients[:, 0] = first_gradient
    started_units: deque[tuple[spotps.Unit, int, spotps.PendingPull]] = deque()
    while True:
        if len(started_units) < pipeline_depth and (
                unit := worker.next_unit(block=not started_units)):
            index = (unit.clock * worker.job.partition_count + unit.partition) % len(batches)
            started_units.append((unit, index, unit.start_pull("weights", batches[index])))
            continue
        if not started_units:
            return
        unit, index, pull = started_units.popleft()
        pull.wait()
        unit.update("weights", batches[index], gradients)
        unit.start_push()


if __name__ == "__main__":
    with spotps.Worker(pipeline_depth=int(sys.argv[3])) as connected_worker:
        run_units(connected_worker, sys.argv[1], int(sys.argv[2]), int(sys.argv[3]),
                  float(sys.argv[4]))
