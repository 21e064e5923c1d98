"""A worker on the public Python API that records each request before it, and each answer after it.

Usage: python3 -m history.worker HISTORY_DIRECTORY FINISH_FILE LARGE_UPDATE_PROBABILITY
The job's last unit is held until FINISH_FILE exists, so that idle replicas can be compared.
While a file called "pause" exists beside it, units fail permanently, which pauses the job.
"""

import os
import sys
import time
from pathlib import Path
from typing import Callable

import numpy as np

import spotps

from . import workload
from .records import Recorder, Rows

PIPELINED_PUSH_PROBABILITY = 0.5
SPARSE_UPDATE_PROBABILITY = 0.1
# The client reuses a pull's sorted keys for an update of those keys, and sorts any others.
PULLED_KEYS_PROBABILITY = 0.7
RELEASE_PROBABILITY = 0.01
UNQUANTIZED_PUSH_PERIOD = 8
# A slow unit makes other workers reach the staleness bound, and provokes backup attempts.
SLOW_UNIT_PROBABILITY = 0.005
SLOW_UNIT_SECONDS = 0.4
FINISH_POLL_SECONDS = 0.05


class RecordingWorker:
    def __init__(self, worker: spotps.Worker, recorder: Recorder, finish_path: Path,
                 large_update_probability: float) -> None:
        self._worker = worker
        self._recorder = recorder
        self._finish_path = finish_path
        self._large_update_probability = large_update_probability
        self._pending_pushes: list[tuple[int, Callable[[], bool]]] = []

    def run_units(self) -> None:
        while True:
            unit = self._worker.next_unit(block=False)
            if unit is None:
                self._record_answers()
                unit = self._worker.next_unit()
            if unit is None:
                return
            self._run_unit(unit)

    def _run_unit(self, unit: spotps.Unit) -> None:
        generator = np.random.default_rng(unit.attempt_id)
        self._recorder.write_event("start", unit.attempt_id, partition=unit.partition,
                                   clock=unit.clock)
        if self._finish_path.with_name(workload.PAUSE_FILE_NAME).exists():
            unit.fail("the history check pauses the job", is_permanent=True)
            self._recorder.write_event("released", unit.attempt_id)
            return
        is_sparse = generator.random() < SPARSE_UPDATE_PROBABILITY
        # A later table is pulled after an update, which must stay invisible.
        for table in generator.permutation(list(workload.CHECKED_TABLES)).tolist():
            keys = workload.draw_read_keys(generator, unit.clock)
            dimension = self._pull_rows(unit, table, keys)
            if generator.random() >= PULLED_KEYS_PROBABILITY:
                keys = workload.draw_read_keys(generator, unit.clock)
            rows = Rows(*workload.draw_update(generator, table, keys, is_sparse))
            bit_count = 0
            if table == workload.WINDOW_TABLE:
                self._pull_rows(unit, table, keys, workload.PULL_BIT_COUNT)
                bit_count = int(generator.integers(2, 9))
                rows.values = workload.draw_window_values(generator, len(rows.keys), bit_count)
                if unit.attempt_id % UNQUANTIZED_PUSH_PERIOD == 0:
                    bit_count = 0
            self._recorder.write_rows("update", unit.attempt_id, table, rows)
            unit.update(table, rows.keys, workload.expand_rows(rows.values, dimension),
                        bit_count=bit_count)
        if not is_sparse:
            unit.update(workload.MUON_TABLE, *workload.draw_muon_update(generator))
            keys = workload.draw_read_keys(generator, unit.clock)
            unit.update(workload.DITHERED_TABLE, keys, unit.pull(workload.DITHERED_TABLE, keys))
            is_large = generator.random() < self._large_update_probability
            draw_update = workload.draw_large_update if is_large else workload.draw_bulk_update
            unit.update(workload.BULK_TABLE, *draw_update(generator))
        if generator.random() < SLOW_UNIT_PROBABILITY:
            time.sleep(SLOW_UNIT_SECONDS)
        self._record_answers()
        self._hold_last_unit(unit)
        if generator.random() < RELEASE_PROBABILITY:
            unit.release()
            self._recorder.write_event("released", unit.attempt_id)
            return
        self._recorder.write_event("push", unit.attempt_id)
        if generator.random() < PIPELINED_PUSH_PROBABILITY:
            self._pending_pushes.append((unit.attempt_id, unit.start_push().wait))
        else:
            self._record_answer(unit.attempt_id, unit.push())

    def _pull_rows(self, unit: spotps.Unit, table: str, keys: workload.Array,
                   bit_count: int = 0) -> int:
        """Returns the table's dimension."""
        values = unit.pull(table, keys, bit_count=bit_count)
        self._recorder.write_rows("pull", unit.attempt_id, table,
                                  Rows(keys, workload.reduce_rows(values)), bit_count > 0)
        return int(values.shape[1])

    def _hold_last_unit(self, unit: spotps.Unit) -> None:
        if (unit.partition, unit.clock) == (0, self._worker.job.clock_count - 1):
            while not self._finish_path.exists():
                time.sleep(FINISH_POLL_SECONDS)

    def _record_answers(self) -> None:
        while self._pending_pushes:
            attempt_id, wait_for_answer = self._pending_pushes.pop()
            self._record_answer(attempt_id, wait_for_answer())

    def _record_answer(self, attempt_id: int, is_saved: bool) -> None:
        self._recorder.write_event("saved" if is_saved else "rejected", attempt_id)


def main() -> None:
    history_directory, finish_path = map(Path, sys.argv[1:3])
    with spotps.Worker() as worker:
        job_directory = history_directory / str(worker.job.job_id)
        job_directory.mkdir(parents=True, exist_ok=True)
        recorder = Recorder(job_directory, os.environ["SPOTPS_WORKER_NAME"])
        RecordingWorker(worker, recorder, finish_path, float(sys.argv[3])).run_units()


if __name__ == "__main__":
    main()
