"""Warm start, admission and expiry over consecutive runs."""

import json
import signal

import numpy as np
import pytest

from harness import read_export, run_spotps, wait_until
from model_files import INTERCEPT_KEY, load_feature_keys, load_records, write_libsvm


def run_train(output_directory, data, *arguments):
    """Returns the model's directory."""
    run_spotps("train", "--data", data, "--workers", 2, "--coordinator-count", 1,
               "--output", output_directory, *arguments)
    return output_directory / "model"


@pytest.mark.parametrize("model_arguments", [
    ["--model", "lr", "--optimizer", "ftrl"], ["--model", "fm", "--factors", 4]], ids=["lr", "fm"])
def test_warm_start_keeps_values_and_optimizer_state(tmp_path, model_arguments):
    first_data = write_libsvm(tmp_path / "1.libsvm", [[row, 5000, 5001] for row in range(3000)])
    second_data = write_libsvm(tmp_path / "2.libsvm", [[5000, 6000]] * 30)
    first_model = run_train(tmp_path / "1", first_data, *model_arguments, "--servers", 3)
    second_model = run_train(tmp_path / "2", second_data, *model_arguments, "--servers", 2,
                             "--shards", 7, "--init-model", first_model)

    first, second = load_records(first_model), load_records(second_model)
    assert np.all(np.any(first["state"] != 0, axis=1))
    is_trained_again = np.isin(first["key"], np.array([5000, INTERCEPT_KEY], np.uint64))
    carried = second[second["key"] != 6000]
    assert carried[~is_trained_again].tobytes() == first[~is_trained_again].tobytes()
    assert np.all(carried["values"][is_trained_again, 0] != first["values"][is_trained_again, 0])
    assert len(second) == len(first) + 1
    assert json.loads((second_model / "model.json").read_text())["example_count"] == 3030


def test_warm_start_continues_the_adagrad_accumulator(tmp_path):
    data = write_libsvm(tmp_path / "data.libsvm", [[7]] + [[8]] * 59)
    accumulators = []
    arguments = ["--optimizer", "adagrad"]
    for run in range(2):
        model = run_train(tmp_path / str(run), data, *arguments)
        arguments = ["--optimizer", "adagrad", "--init-model", model]
        accumulators.append(load_records(model)["state"][0, 0])
    # Key 7 has one gradient in each run, and the two are similar.
    assert 1.7 < accumulators[1] / accumulators[0] < 2.1


def test_interrupted_warm_start_loads_every_row_once(start_train, tmp_path):
    arguments = ["--model", "integer", "--workers", 2, "--partitions", 2, "--clocks", 4,
                 "--keys", 2**60, "--keys-per-unit", 150_000]
    start_train(*arguments, output_directory=tmp_path / "1").wait_for_success()
    arguments += ["--init-model", tmp_path / "1" / "model", "--compute-time-ms", 500]
    interrupted = start_train(*arguments)
    interrupted.wait_until(lambda: "partitions" in interrupted.read_log(), "the job starts")
    interrupted.send_signal(signal.SIGKILL)
    interrupted.wait_for_exit()
    resumed = start_train(*arguments)
    wait_until(lambda: "resuming job" in resumed.read_log(), "the job resumes")
    resumed.wait_for_success()

    first, second = load_records(tmp_path / "1" / "model"), load_records(tmp_path / "out" / "model")
    assert len(first) > 1_000_000
    assert np.array_equal(second["key"], first["key"])
    assert np.array_equal(second["values"][:, 0], 2 * first["values"][:, 0])
    assert len(resumed.read_commits()) == 8


def test_feature_is_admitted_at_its_nth_occurrence(tmp_path):
    # Key k occurs k times, in rows that are far apart.
    rows = [[100] + [key for key in range(1, 7) if row in range(0, 1000 * key, 1000)]
            for row in range(6000)]
    data = write_libsvm(tmp_path / "data.libsvm", rows)
    model = run_train(tmp_path / "1", data, "--admission-count", 4, "--unit-size", 200)
    assert load_feature_keys(model) == {4, 5, 6, 100}
    assert set(read_export(model, float)["weights"]) == {4, 5, 6, 100, INTERCEPT_KEY}

    # An admitted feature stays admitted, however rare it is in the next run.
    data = write_libsvm(tmp_path / "next.libsvm", [[100, 4]] + [[100]] * 20)
    next_model = run_train(tmp_path / "2", data, "--admission-count", 4, "--init-model", model)
    assert load_feature_keys(next_model) == {4, 5, 6, 100}
    assert load_records(next_model)["values"][0] != load_records(model)["values"][0]


def test_feature_expires_after_n_runs_without_it(tmp_path):
    arguments = []
    for run, (keys, expected_keys) in enumerate([
            ([1, 2, 3], {1, 2, 3}), ([1], {1, 2, 3}), ([1, 2], {1, 2}), ([1], {1, 2})]):
        data = write_libsvm(tmp_path / f"{run}.libsvm", [keys] * 30)
        model = run_train(tmp_path / str(run), data, "--expiry-runs", 2, *arguments)
        assert load_feature_keys(model) == expected_keys, f"run {run}"
        arguments = ["--init-model", model]
