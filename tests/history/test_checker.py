"""Alters a correct history in one way at a time, and expects the checker to name the violation."""

from copy import deepcopy

import numpy as np
import pytest

from history import workload
from history.checker import check_history
from history.outcomes import check_refused_pushes
from history.records import Attempt, History, Read, Recorder, Rows, load_process_events
from history.restores import ClusterLoss, discard_lost_attempts
from history.runs import check_push_order, load_trace
from spotps.faults.records import AppliedFault

PARTITION_COUNT = 2
CLOCK_COUNT = 5
KEYS = workload.COMMON_KEYS
TABLES = list(workload.CHECKED_TABLES)


def make_attempt(attempt_id, partition, clock, start_time, outcome):
    """Partition p runs on worker-p, whose process ID is p."""
    attempt = Attempt(attempt_id, partition, clock, f"worker-{partition}", partition, start_time,
                      start_time + 0.2, start_time + 0.3, outcome)
    generator = np.random.default_rng(attempt_id)
    for table, dtype in workload.CHECKED_TABLES.items():
        values = (generator.standard_normal((len(KEYS), workload.CHECKED_DIMENSION)) * 1e6)
        values[:, 0] = 1
        attempt.updates[table] = Rows(KEYS, values.astype(dtype))
    return attempt


def sum_updates(attempts, table):
    values = np.zeros((len(KEYS), workload.CHECKED_DIMENSION), workload.CHECKED_TABLES[table])
    for attempt in attempts:
        values += attempt.updates[table].values
    return Rows(KEYS, values)


def make_history(staleness_bound=1):
    """Attempt i commits at time i, in order; the last attempt is a rejected one of unit (0, 1)."""
    winners = [make_attempt(index, index % PARTITION_COUNT, index // PARTITION_COUNT, index,
                            "saved") for index in range(PARTITION_COUNT * CLOCK_COUNT)]
    history = History(PARTITION_COUNT, CLOCK_COUNT, staleness_bound,
                      [*winners, make_attempt(99, 0, 1, 1.5, "rejected")])
    history.commits = [(winner.partition, winner.clock, winner.attempt_id) for winner in winners]
    history.final_model = {table: sum_updates(winners, table) for table in TABLES}
    return history


def add_read(history, reader_id, table, attempts, saved_ids=()):
    """The read includes all earlier commits, except that its last key includes only attempts."""
    rows = sum_updates(history.attempts[:reader_id], table)
    rows.values[-1] = sum_updates(attempts, table).values[-1]
    history.reads.append(Read(history.attempts[reader_id], table, rows, reader_id + 0.1,
                              list(saved_ids), len(saved_ids)))


def delay_attempts(history, first_id, seconds):
    for attempt in history.attempts[first_id:-1]:
        attempt.start_time += seconds
        attempt.push_time += seconds
        attempt.end_time += seconds


def find_kinds(history):
    return {violation.kind for violation in check_history(history)}


def test_common_keys_cover_every_shard():
    assert set(workload.get_shards(KEYS).tolist()) == set(range(workload.SHARD_COUNT))


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize("staleness_bound", [0, 1, 3])
def test_read_at_the_bound_passes_and_one_commit_less_is_stale(table, staleness_bound):
    history = make_history(staleness_bound)
    required_count = (4 - staleness_bound) * PARTITION_COUNT
    add_read(history, 9, table, history.attempts[:required_count])
    assert find_kinds(history) == set()
    add_read(history, 9, table, history.attempts[:required_count - 1])
    assert find_kinds(history) == {"stale_read"}


def test_omitted_old_unit_is_stale_even_after_a_newer_commit():
    history = make_history(staleness_bound=1)
    history.commits[1], history.commits[2] = history.commits[2], history.commits[1]
    add_read(history, 4, workload.INTEGER_TABLE, history.attempts[:1])
    assert "stale_read" in find_kinds(history)


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize("indexes, saved_ids, expected_kind", [
    pytest.param([0, 1, -1], [], "uncommitted_read", id="rejected attempt"),
    pytest.param([0, 1, 1], [], "uncommitted_read", id="applied twice"),
    pytest.param([0, 1, 3], [], "uncommitted_read", id="skipped commit"),
    pytest.param([0, 1], [0, 2], "own_push_missing", id="own push"),
    pytest.param([0, 1, 2, 3, 4], [], "read_before_push", id="own buffered update"),
])
def test_wrong_read_is_reported(table, indexes, saved_ids, expected_kind):
    history = make_history()
    add_read(history, 4, table, [history.attempts[index] for index in indexes], saved_ids)
    is_allowed = (table, expected_kind) == (workload.WINDOW_TABLE, "own_push_missing")
    assert find_kinds(history) == (set() if is_allowed else {expected_kind})


@pytest.mark.parametrize("indexes, expected_kinds", [
    pytest.param(range(6), set(), id="at the bound"),
    pytest.param(range(5), {"stale_read"}, id="stale"),
    pytest.param([*range(6), 5], {"uncommitted_read"}, id="applied twice"),
    pytest.param([*range(4), 5], {"uncommitted_read"}, id="lost update"),
])
def test_quantized_read_is_compared_with_rounded_sums(indexes, expected_kinds):
    history = make_history()
    add_read(history, 9, workload.WINDOW_TABLE, [history.attempts[index] for index in indexes])
    read = history.reads[0]
    read.rows.values, read.is_quantized = workload.round_pulled_rows(read.rows.values), True
    assert find_kinds(history) == expected_kinds


def test_wrong_optimizer_state_is_reported():
    history = make_history()
    rows = history.final_model[workload.WINDOW_TABLE]
    rows.momenta = rows.values.copy()
    assert find_kinds(history) == set()
    rows.momenta[7, 0] -= 1
    assert find_kinds(history) == {"wrong_model"}


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize("indexes", [
    pytest.param(range(9), id="lost update"),
    pytest.param([*range(10), 9], id="applied twice"),
    pytest.param([*range(10), -1], id="rejected attempt too"),
    pytest.param([0, 1, -1, *range(3, 10)], id="another attempt on one shard"),
])
def test_wrong_final_row_is_reported(table, indexes):
    history = make_history()
    wrong_rows = sum_updates([history.attempts[index] for index in indexes], table)
    history.final_model[table].values[7] = wrong_rows.values[7]
    assert find_kinds(history) == {"wrong_model"}


@pytest.mark.parametrize("keys", [KEYS[1:], [*KEYS, KEYS[0]], [*KEYS, np.uint64(5)]],
                         ids=["missing", "repeated", "never updated"])
def test_wrong_set_of_final_keys_is_reported(keys):
    history = make_history()
    values = history.final_model[workload.INTEGER_TABLE].values
    values = values[1:] if len(keys) < len(KEYS) else np.append(values, values[:1], axis=0)
    history.final_model[workload.INTEGER_TABLE] = Rows(np.array(keys), values)
    assert find_kinds(history) == {"wrong_model"}


def test_ignored_warm_start_is_reported():
    history = make_history()
    history.initial_model = deepcopy(history.final_model)
    assert find_kinds(history) == {"wrong_model"}


@pytest.mark.parametrize("index, changes, expected_kind", [
    (-1, {"outcome": "saved"}, "lost_acknowledgement"),
    (3, {"outcome": "rejected"}, "committed_rejection"),
    (3, {"outcome": "released", "push_time": float("inf")}, "commit_without_push"),
    (-1, {"attempt_id": 0}, "reused_attempt_id"),
])
def test_answer_that_contradicts_the_commits_is_reported(index, changes, expected_kind):
    history = make_history()
    vars(history.attempts[index]).update(changes)
    assert expected_kind in find_kinds(history)


@pytest.mark.parametrize("index", [3, -1], ids=["committed", "not committed"])
def test_unanswered_push_may_have_either_outcome(index):
    history = make_history()
    vars(history.attempts[index]).update(outcome="unknown", end_time=float("inf"))
    assert find_kinds(history) == set()


def test_unit_with_two_commits_or_none_is_reported():
    history = make_history()
    history.commits.append((0, 1, 99))
    assert "commit_count" in find_kinds(history)
    del history.commits[-2:]
    assert "commit_count" in find_kinds(history)


@pytest.mark.parametrize("delay_seconds, expected_kinds", [
    (7, set()), (11, {"slow_reassignment", "clock_stall"})])
def test_reassignment_is_limited_to_ten_seconds(delay_seconds, expected_kinds):
    history = make_history()
    history.faults = [AppliedFault("pause", "worker-0", pid=0, start_time=1.6)]
    delay_attempts(history, 2, delay_seconds)
    assert find_kinds(history) == expected_kinds


def test_stall_is_reported_unless_the_whole_cluster_was_down():
    history = make_history()
    delay_attempts(history, 4, 20)
    assert find_kinds(history) == {"clock_stall"}
    history.outages = [(4, 22)]
    assert find_kinds(history) == set()


def test_records_are_read_back_up_to_a_truncated_last_line(tmp_path):
    recorder = Recorder(tmp_path, "worker-0")
    rows = make_attempt(7, 0, 0, 0, "saved").updates[workload.FLOAT_TABLE]
    recorder.write_event("start", 7, partition=1, clock=2)
    recorder.write_rows("update", 7, workload.FLOAT_TABLE, rows)
    recorder.write_event("push", 7)
    recorder.write_event("saved", 7)
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-5])
    history = History(PARTITION_COUNT, CLOCK_COUNT, 0)
    load_process_events(path, history)
    (attempt,) = history.attempts
    assert (attempt.partition, attempt.clock, attempt.outcome) == (1, 2, "unknown")
    assert np.array_equal(attempt.updates[workload.FLOAT_TABLE].values, rows.values)


def test_push_that_is_saved_during_a_pause_is_reported():
    history = make_history()
    assert list(check_refused_pushes(history, 3.25, 4.25)) == []
    assert [item.kind for item in check_refused_pushes(history, 3.25, 4.5)] == \
        ["commit_in_stopped_job"]


def test_push_before_the_last_push_of_a_required_clock_is_reported():
    history = make_history(staleness_bound=1)
    assert list(check_push_order(history)) == []
    history.attempts[4].push_time = 1
    assert [item.kind for item in check_push_order(history)] == ["stale_read"]


def test_run_is_loaded_from_a_trace_and_must_commit_all_its_units(tmp_path):
    path = tmp_path / "worker-0.12.tsv"
    path.write_text("1\t0\tjoined\t0\t0\t0\n" + "".join(
        f"{time}\t0\t{event}\t7\t{partition}\t0\n"
        for time, event in enumerate(["granted", "push_started", "committed"], start=2)
        for partition in range(3)))
    history = History(3, 1, 0, commits=[(partition, 0, 7) for partition in range(3)])
    load_trace(path, history, 2, 9)
    assert history.attempts == []
    load_trace(path, history, 0, 9)
    assert check_history(history, has_values=False) == []
    history.commits[2] = (2, 0, 8)
    assert {item.kind for item in check_history(history, has_values=False)} == \
        {"lost_acknowledgement", "commit_without_push"}


def test_run_that_is_granted_with_the_welcome_keeps_its_length(tmp_path):
    path = tmp_path / "worker-0.12.tsv"
    path.write_text("1\t0\tgranted\t7\t0\t0\n1\t0\tgranted\t7\t1\t0\n1\t0\tjoined\t0\t0\t0\n")
    history = History(2, 1, 0)
    load_trace(path, history, 0, 9)
    assert [attempt.run_length for attempt in history.attempts] == [2]


@pytest.mark.parametrize("column", [0, 2, 3, 64, workload.WIDE_DIMENSION - 1])
def test_wrong_column_of_a_wide_row_is_reported(column):
    history = make_history()
    rows = history.final_model[workload.FLOAT_TABLE]
    wide_values = workload.expand_rows(rows.values, workload.WIDE_DIMENSION)
    assert np.array_equal(workload.reduce_rows(wide_values), rows.values)
    wide_values[7, column] *= 2
    rows.values = workload.reduce_rows(wide_values)
    assert find_kinds(history) == {"wrong_model"}


def test_every_quantization_group_of_a_wide_row_has_every_column():
    for group in np.split(workload.SOURCE_COLUMNS, range(64, workload.WIDE_DIMENSION, 64)):
        assert set(group) == set(range(workload.CHECKED_DIMENSION))


@pytest.mark.parametrize("snapshot_indexes, expected_kinds", [
    pytest.param([0, 1, 2, 3], set(), id="a prefix"),
    pytest.param([0, 1, 3], {"restored_history", "lost_acknowledgement"}, id="a gap"),
])
def test_snapshot_must_be_a_prefix_of_the_commits(snapshot_indexes, expected_kinds):
    history = make_history()
    history.attempts.insert(4, make_attempt(50, 0, 2, 3.4, "saved"))  # The restore gives it up.
    loss = ClusterLoss(3.9, [history.commits[index] for index in snapshot_indexes])
    assert {item.kind for item in discard_lost_attempts(history, [loss])} == expected_kinds
    assert bool(find_kinds(history)) == bool(expected_kinds)
