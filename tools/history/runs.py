"""The history of a built-in integer job, whose attempts cover runs of units.

A custom job without input has no runs, so the record is the workers' traces. They have each grant,
push and answer, but not the values: reads are checked by their times, and the model by its formula.
"""

import math
from pathlib import Path
from typing import Iterator

from check_integer_sums import check_integer_sums

from .outcomes import describe_attempt, list_winners
from .records import Attempt, History, Violation

PARTITION_COUNT = 400
KEY_COUNT = 4_000_000
KEYS_PER_UNIT = 1000
# With so few shards, each has enough rows for a checkpoint of several chunks.
SHARD_COUNT = 8
DENSE_ROW_COUNT = 2
JOB_OPTIONS = ["--model=integer", f"--partitions={PARTITION_COUNT}", f"--keys={KEY_COUNT}",
               f"--keys-per-unit={KEYS_PER_UNIT}", f"--shards={SHARD_COUNT}",
               f"--dense-rows={DENSE_ROW_COUNT}"]
MIN_MEAN_RUN_LENGTH = 2
OUTCOMES_BY_EVENT = {"committed": "saved", "rejected": "rejected", "released": "released"}


def read_trace_events(path: Path) -> list[list[str]]:
    """Returns each line's fields. "joined" is moved before the grants that arrived with it."""
    events: list[list[str]] = []
    for line in path.read_text().split("\n")[:-1]:
        fields, index = line.split("\t"), len(events)
        while fields[2] == "joined" and index > 0 and events[index - 1][2] == "granted":
            index -= 1
        events.insert(index, fields)
    return events


def load_trace(path: Path, history: History, start_time: float, end_time: float) -> None:
    """Appends the attempts of the sessions that joined between start_time and end_time."""
    worker_name, _, pid = path.stem.rpartition(".")
    attempts: dict[str, Attempt] = {}
    is_selected = False
    for time_text, _, event, attempt_id, partition, clock in read_trace_events(path):
        if event == "joined":
            is_selected = start_time <= float(time_text) <= end_time
        # commits.tsv omits the units that load a warm start.
        if attempt_id == "0" or int(clock) < 0 or not is_selected:
            continue
        if attempt_id not in attempts:
            attempts[attempt_id] = Attempt(int(attempt_id), int(partition), int(clock),
                                           worker_name, int(pid), float(time_text))
        elif event == "granted":
            attempts[attempt_id].run_length += 1
        elif event == "push_started":
            attempts[attempt_id].push_time = min(attempts[attempt_id].push_time, float(time_text))
        elif event in OUTCOMES_BY_EVENT:
            attempts[attempt_id].outcome = OUTCOMES_BY_EVENT[event]
            attempts[attempt_id].end_time = float(time_text)
    history.attempts += attempts.values()


def check_push_order(history: History) -> Iterator[Violation]:
    """An attempt pushes after its pull, and so after every commit that the pull must include."""
    last_push_times = [-math.inf] * history.clock_count
    for winner in list_winners(history):
        last_push_times[winner.clock] = max(last_push_times[winner.clock], winner.push_time)
    for attempt in history.attempts:
        required_clock = attempt.clock - history.staleness_bound - 1
        if required_clock >= 0 and attempt.push_time < last_push_times[required_clock]:
            yield Violation("stale_read", f"{describe_attempt(attempt)} finished its pull before "
                            f"clock {required_clock} was pushed")


def check_run_results(history: History, output_directory: Path,
                      binary: Path) -> Iterator[Violation]:
    yield from check_push_order(history)
    try:
        check_integer_sums(output_directory, partition_count=PARTITION_COUNT,
                           clock_count=history.clock_count, key_count=KEY_COUNT,
                           keys_per_unit=KEYS_PER_UNIT, dense_row_count=DENSE_ROW_COUNT,
                           binary=binary)
    except AssertionError as error:
        yield Violation("wrong_model", str(error))
    yield from check_lengths(history)


def check_lengths(history: History) -> Iterator[Violation]:
    mean_length = len(history.commits) / max(1, len(list_winners(history)))
    if mean_length < MIN_MEAN_RUN_LENGTH:
        yield Violation("missing_coverage", f"the mean run length is {mean_length:.1f}; expected "
                        f"at least {MIN_MEAN_RUN_LENGTH}")
