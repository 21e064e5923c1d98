"""Reads the files that workers write into SPOTPS_TRACE_DIRECTORY."""

import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

# A time is infinite if the event did not occur. computing is when the attempt had started and the
# worker had finished the attempt before it: a worker starts an attempt early to overlap its pull.
ATTEMPT_TYPE = np.dtype([
    ("attempt_id", np.uint64), ("partition", np.int64), ("clock", np.int64),
    ("unit_count", np.int64),  # The attempt covers consecutive partitions.
    ("granted", float), ("computing", float), ("computed", float), ("ended", float),
    ("is_committed", bool), ("is_rejected", bool), ("pid", np.int64)])
END_EVENTS = {"committed", "rejected", "released", "failed", "unknown"}
MAX_READER_COUNT = 8


@dataclass(frozen=True)
class WorkerTrace:
    """One worker process."""

    name: str
    pid: int
    joined_time: float
    ended_time: float
    last_time: float
    attempts: NDArray[Any]


def read_trace(path: Path) -> WorkerTrace:
    name, _, pid = path.stem.rpartition(".")
    attempts: dict[str, dict[str, Any]] = {}
    worker_times: dict[str, float] = {}
    event_time = -math.inf
    # The text after the last newline is a line that SIGKILL may have cut short.
    for line in path.read_text().split("\n")[:-1]:
        time_text, _, event, attempt_id, partition, clock = line.split("\t")
        event_time = float(time_text)
        if attempt_id == "0":
            worker_times[event] = event_time
        elif event == "granted":
            first_unit = {"unit": (int(partition), int(clock)), "unit_count": 0, event: event_time}
            attempts.setdefault(attempt_id, first_unit)["unit_count"] += 1
        else:
            attempts[attempt_id][event] = event_time
            if event in END_EVENTS:
                attempts[attempt_id]["ended"] = event_time
    return WorkerTrace(name, int(pid), worker_times.get("joined", math.inf),
                       worker_times.get("ended", math.inf), event_time,
                       make_attempt_array(attempts, int(pid)))


def make_attempt_array(attempts: dict[str, dict[str, Any]], pid: int) -> NDArray[Any]:
    rows = []
    free_time = -math.inf
    for attempt_id, events in sorted(attempts.items(),
                                     key=lambda item: item[1].get("started", math.inf)):
        ended = events.get("ended", math.inf)
        computing = max(events.get("started", math.inf), free_time)
        computed = events.get("push_started", ended)
        if computing > computed:
            computing = events.get("started", math.inf)
        if "started" in events:
            free_time = max(free_time, computed)
        rows.append((int(attempt_id), *events["unit"], events["unit_count"], events["granted"],
                     computing, computed, ended, "committed" in events, "rejected" in events, pid))
    return np.array(rows, dtype=ATTEMPT_TYPE)


def read_traces(directory: Path) -> list[WorkerTrace]:
    paths = sorted(directory.glob("*.tsv"))
    with ProcessPoolExecutor(max(1, min(MAX_READER_COUNT, len(paths) // 32))) as executor:
        return list(executor.map(read_trace, paths, chunksize=8))
