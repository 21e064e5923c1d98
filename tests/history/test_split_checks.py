"""The checks of jobs with input accept a correct history and name each violation."""

from dataclasses import replace

import numpy as np
import pytest

from history.counted_input import CountedInput
from history.reader_faults import InputRequest, measure_repeated_reads
from history.records import Attempt, History
from history.timing import check_delays, measure_unit_stalls


def list_kinds(violations):
    return [violation.kind for violation in violations]


def test_repeated_or_missing_row_is_reported():
    counted_input = CountedInput(seed=1, row_count=100, object_count=3)
    records = np.array(list(zip(counted_input.keys, 2 * counted_input.counts)),
                       [("key", np.uint64), ("values", np.int64, 2)])[::-1]
    assert list_kinds(counted_input.check_counts(records, pass_count=2)) == []
    assert list_kinds(counted_input.check_counts(records[1:], pass_count=2)) == ["wrong_model"]
    records["values"][5, 0] += 1
    assert list_kinds(counted_input.check_counts(records, pass_count=2)) == ["wrong_model"]


@pytest.mark.parametrize("changed_fields, expected_kinds", [
    ({}, []),
    ({"time": 11}, ["slow_reassignment"]),
    ({"path": "/other"}, ["slow_reassignment"]),
    ({"first_offset": 100}, ["slow_reassignment"]),
])
def test_hung_read_must_be_repeated_in_time(changed_fields, expected_kinds):
    requests = [InputRequest("worker-0", "/input", 0, 99, 0, "hung_reader"),
                replace(InputRequest("worker-1", "/input", 0, 199, 9, None), **changed_fields)]
    delays = measure_repeated_reads(requests, History(1, 1, 0))
    assert list_kinds(check_delays(delays)) == expected_kinds


@pytest.mark.parametrize("commit_times, expected_kinds", [([0, 9, 18], []),
                                                          ([0, 11, 5], ["unit_stall"])])
def test_oldest_unit_must_advance(commit_times, expected_kinds):
    history = History(3, 1, 0)
    for time, partition in sorted(zip(commit_times, range(3))):
        history.attempts.append(
            Attempt(partition, partition, 0, "worker-0", 0, time, time, time, "saved"))
        history.commits.append((partition, 0, partition))
    assert list_kinds(check_delays(measure_unit_stalls(history))) == expected_kinds
