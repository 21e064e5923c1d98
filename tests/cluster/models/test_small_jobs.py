"""A small job's model depends only on its rows and options."""

import gzip
import shlex
import sys

import numpy as np
import pytest

from model_files import load_feature_keys, load_records, write_libsvm
from planted_clicks import FinishedJob, draw_clicks, select_rows, write_csv

KEY_UPDATER = """
import numpy as np
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        keys = unit.examples.keys
        unit.update("w", keys, np.ones(len(keys), np.float32))
        unit.push()
"""


@pytest.mark.parametrize("model, data", [
    ("lr", "rows=20000"), ("fm", "rows=20000"),
    ("mf", "rows=100000,ratings=1,users=500,items=200,rank=4")])
def test_model_is_the_same_on_any_number_of_servers(tmp_path, model, data):
    first, second = (FinishedJob(tmp_path / str(count), "--model", model, "--data",
                                 f"synthetic:{data}", server_count=count) for count in (2, 5))
    assert first.read_report()["partition_count"] == 1
    assert np.array_equal(load_records(first.model_directory), load_records(second.model_directory))


def test_small_units_run_one_at_a_time(tmp_path):
    job = FinishedJob(tmp_path / "out", "--data", "synthetic:rows=20000", "--unit-size", 32)
    assert job.read_report()["partition_count"] == 1


def test_small_job_with_many_epochs_runs_one_unit_at_a_time(tmp_path):
    job = FinishedJob(tmp_path / "out", "--data", "synthetic:rows=20000", "--epochs", 50)
    assert job.read_report()["partition_count"] == 1


def test_dividing_the_rows_among_files_hardly_changes_the_model(tmp_path):
    rows = draw_clicks(30_000, 1)
    path = write_csv(tmp_path / "all.csv", rows)
    paths = [write_csv(tmp_path / f"part-{index}.csv", select_rows(rows, indexes))
             for index, indexes in enumerate(np.split(np.arange(30_000), [7, 9000, 20_000]))]
    expected = FinishedJob(tmp_path / "one", "--data", path).predict_rows(path)
    predictions = FinishedJob(tmp_path / "four", "--data", *paths).predict_rows(path)
    assert np.abs(predictions - expected).mean() < 0.002


def write_counted_keys(path):
    """Key k occurs k // 10,000 times, in rows that are spread over the file."""
    keys = np.concatenate([np.tile(np.arange(1000) + 10_000 * count, count) for count in (1, 2, 3)])
    return write_libsvm(path, [[key] for key in np.random.default_rng(1).permutation(keys)])


@pytest.mark.parametrize("arguments", [
    ["--model", "mf", "--epochs", 4], ["--epochs", 3, "--order", "time"],
    ["--epochs", 7, "--order", "shuffle"],
    ["--epochs", 3, "--unit-size", 70, "--partitions", 4]], ids=str)
@pytest.mark.parametrize("is_compressed", [False, True])
def test_admission_counts_occurrences_in_the_input(tmp_path, arguments, is_compressed):
    path = write_counted_keys(tmp_path / "train.svm")
    if is_compressed:
        path.write_bytes(gzip.compress(path.read_bytes()))
    job = FinishedJob(tmp_path / "out", "--data", path, "--admission-count", 3, *arguments)
    assert load_feature_keys(job.model_directory) == set(range(30_000, 31_000))


@pytest.mark.parametrize("arguments", [
    ["--epochs", 3], ["--epochs", 5, "--order", "shuffle", "--unit-size", 70, "--partitions", 4]],
    ids=str)
@pytest.mark.parametrize("is_compressed", [False, True])
def test_custom_job_admits_keys_by_their_occurrences_in_the_input(tmp_path, arguments,
                                                                  is_compressed):
    path = write_counted_keys(tmp_path / "train.svm")
    if is_compressed:
        path.write_bytes(gzip.compress(path.read_bytes()))
    job = FinishedJob(tmp_path / "out", "--model", "custom", "--table", "w:float32:1:sgd",
                      "--data", path, "--admission-count", 3, *arguments,
                      "--worker-command", shlex.join([sys.executable, "-c", KEY_UPDATER]))
    assert load_feature_keys(job.model_directory) == set(range(30_000, 31_000))


def test_custom_job_admits_keys_of_a_table_that_is_unfrozen_in_the_first_epoch(tmp_path):
    source = KEY_UPDATER.replace("unit.update", "if unit.clock > 0: unit.update")
    job = FinishedJob(tmp_path / "out", "--model", "custom", "--table", "w:float32:1:sgd",
                      "--data", write_counted_keys(tmp_path / "train.svm"), "--epochs", 3,
                      "--admission-count", 3, "--partitions", 2, "--unit-size", 500,
                      "--worker-command", shlex.join([sys.executable, "-c", source]))
    assert load_feature_keys(job.model_directory) == set(range(30_000, 31_000))
