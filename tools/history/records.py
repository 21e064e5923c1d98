"""The history of a job: one file of JSON lines for each worker process, and the job's results."""

import base64
import json
import math
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from spotps.faults.records import AppliedFault

from .workload import CHECKED_DIMENSION, CHECKED_TABLES, WINDOW_TABLE, Array, reduce_rows

FORMAT_VERSION = 1


@dataclass
class Rows:
    keys: Array
    values: Array
    momenta: Array | None = None  # In a model's WINDOW_TABLE.


@dataclass
class Attempt:
    """Times are CLOCK_MONOTONIC seconds. outcome is saved, rejected, released or unknown."""

    attempt_id: int
    partition: int
    clock: int
    worker_name: str
    pid: int
    start_time: float
    push_time: float = math.inf
    end_time: float = math.inf
    outcome: str = "unknown"
    updates: dict[str, Rows] = field(default_factory=dict)
    run_length: int = 1

    def list_units(self) -> list[tuple[int, int]]:
        return [(self.partition + offset, self.clock) for offset in range(self.run_length)]


@dataclass
class Read:
    """saved_count is how many of process_saved_ids the worker had seen before the read."""

    attempt: Attempt
    table: str
    rows: Rows
    end_time: float
    process_saved_ids: list[int]
    saved_count: int
    is_quantized: bool = False


@dataclass
class History:
    """commits is commits.tsv. outages are the intervals in which the whole cluster was down."""

    partition_count: int
    clock_count: int
    staleness_bound: int
    attempts: list[Attempt] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    commits: list[tuple[int, int, int]] = field(default_factory=list)
    initial_model: dict[str, Rows] = field(default_factory=dict)
    final_model: dict[str, Rows] = field(default_factory=dict)
    faults: list[AppliedFault] = field(default_factory=list)
    outages: list[tuple[float, float]] = field(default_factory=list)


@dataclass(frozen=True)
class Violation:
    kind: str
    description: str


class Recorder:
    """Each event is one unbuffered write, so SIGKILL can only truncate the last line."""

    def __init__(self, directory: Path, worker_name: str) -> None:
        self._path = directory / f"{worker_name}.{time.monotonic_ns()}.jsonl"
        self._file = self._path.open("xb", buffering=0)
        self.write_event("process", 0, format_version=FORMAT_VERSION, worker_name=worker_name,
                         pid=os.getpid())

    def write_event(self, event: str, attempt_id: int, **fields: Any) -> None:
        document = {"event": event, "attempt_id": attempt_id, "time": time.monotonic(), **fields}
        line = json.dumps(document).encode() + b"\n"
        if self._file.write(line) != len(line):
            raise OSError(f"short write to {self._path}")

    def write_rows(self, event: str, attempt_id: int, table: str, rows: Rows,
                   is_quantized: bool = False) -> None:
        self.write_event(event, attempt_id, table=table, is_quantized=is_quantized,
                         keys=base64.b64encode(rows.keys.tobytes()).decode(),
                         values=base64.b64encode(rows.values.tobytes()).decode())


def decode_rows(event: dict[str, Any]) -> Rows:
    values = np.frombuffer(base64.b64decode(event["values"]), CHECKED_TABLES[event["table"]])
    return Rows(np.frombuffer(base64.b64decode(event["keys"]), np.uint64),
                values.reshape(-1, CHECKED_DIMENSION))


def load_process_events(path: Path, history: History) -> None:
    """Appends one process's attempts and reads to history."""
    attempts: dict[int, Attempt] = {}
    saved_ids: list[int] = []
    process: dict[str, Any] = {}
    for event in map(json.loads, path.read_bytes().split(b"\n")[:-1]):
        attempt_id = event["attempt_id"]
        if event["event"] == "process":
            process = event
            if event["format_version"] != FORMAT_VERSION:
                raise ValueError(f"{path}: format_version is {event['format_version']}; "
                                 f"expected {FORMAT_VERSION}")
        elif event["event"] == "start":
            attempts[attempt_id] = Attempt(attempt_id, event["partition"], event["clock"],
                                           process["worker_name"], process["pid"], event["time"])
            history.attempts.append(attempts[attempt_id])
        elif event["event"] == "pull":
            history.reads.append(Read(attempts[attempt_id], event["table"], decode_rows(event),
                                      event["time"], saved_ids, len(saved_ids),
                                      event["is_quantized"]))
        elif event["event"] == "update":
            attempts[attempt_id].updates[event["table"]] = decode_rows(event)
        elif event["event"] == "push":
            attempts[attempt_id].push_time = event["time"]
        else:
            attempts[attempt_id].outcome = event["event"]
            attempts[attempt_id].end_time = event["time"]
            if event["event"] == "saved":
                saved_ids.append(attempt_id)


def read_model(directory: Path) -> dict[str, Rows]:
    """Reads the checked tables with NumPy alone, as docs/model-format.md describes."""
    model = {}
    for table in json.loads((directory / "model.json").read_text())["tables"]:
        if table["spec"]["name"] in CHECKED_TABLES:
            records = np.concatenate([np.load(directory / part["file"]) for part in table["parts"]])
            model[table["spec"]["name"]] = Rows(records["key"], reduce_rows(records["values"]))
            if table["spec"]["name"] == WINDOW_TABLE:
                dimension = records["values"].shape[1]
                model[WINDOW_TABLE].momenta = reduce_rows(records["state"][:, -dimension:])
    return model


def read_faults(path: Path) -> list[AppliedFault]:
    return [AppliedFault(**entry) for entry in json.loads(path.read_text())["faults"]]
