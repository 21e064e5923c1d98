"""Inputs on which default settings once gave a poor model."""

import json
import subprocess

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY, SPOTPS_BINARY, run_spotps


def run_train(directory, *arguments):
    """Returns the model's directory."""
    output_directory = directory / "out"
    run_spotps("train", "--workers", 3, "--servers", 2, "--coordinator-count", 1,
               "--output", output_directory, *arguments)
    return output_directory / "model"


def predict_rows(model_directory, path):
    output = run_spotps("predict", "--model", model_directory, "--data", path).stdout
    return np.array(output.split(), dtype=float)


def compute_sequential_loss(directory):
    return json.loads(subprocess.check_output(
        [SPOTPS_BINARY.with_name("sequential_reference"), "--data", directory / "train.svm",
         "--validation", directory / "test.svm", "--max-keys", "100000",
         "--setting", "0.3,1", "0.45,1", "0.7,1"]))["loss"]


def draw_implicit_feedback(random, positive_count):
    """Each true (user, context, item) row gets two negative rows with a uniformly drawn item."""
    def draw_zipf(size):
        weights = 1 / np.arange(3, size + 3) ** 1.05
        return random.choice(size, positive_count, p=weights / weights.sum())

    item_count = positive_count // 12
    items = np.r_[draw_zipf(item_count), random.integers(item_count, size=2 * positive_count)]
    return random.permutation(np.column_stack([
        np.repeat([1, 0, 0], positive_count), np.tile(draw_zipf(positive_count // 30), 3),
        np.tile(draw_zipf(positive_count // 20), 3) + 10 ** 6, items + 2 * 10 ** 6]))


@pytest.mark.parametrize("model", ["lr", "fm"])
@pytest.mark.parametrize("is_sorted_by_user", [False, True])
def test_short_rows_of_implicit_feedback(tmp_path, model, is_sorted_by_user):
    test_rows, rows = np.split(draw_implicit_feedback(np.random.default_rng(1), 50_000), [20_000])
    if is_sorted_by_user:
        rows = rows[np.argsort(rows[:, 1], kind="stable")]
    np.savetxt(tmp_path / "train.svm", rows, fmt="%d %d:1 %d:1 %d:1")
    np.savetxt(tmp_path / "test.svm", test_rows, fmt="%d %d:1 %d:1 %d:1")
    model_directory = run_train(tmp_path, "--model", model, "--data", tmp_path / "train.svm")
    predictions = predict_rows(model_directory, tmp_path / "test.svm")
    loss = -np.log(np.where(test_rows[:, 0], predictions, 1 - predictions)).mean()
    assert loss < 1.01 * compute_sequential_loss(tmp_path)


def test_noisy_ratings_beat_user_and_item_offsets(tmp_path):
    random = np.random.default_rng(1)
    users, items = (np.array([[600], [1000]]) * random.random((2, 50_000)) ** 2).astype(int)
    user_terms, item_terms = random.normal(size=(2, 1000, 4))
    ratings = (3.5 + 0.4 * (user_terms[users, 0] + item_terms[items, 0])
               + 0.2 * (user_terms[users, 1:] * item_terms[items, 1:]).sum(axis=1)
               + random.normal(0, 0.9, len(users))).round().clip(1, 5)
    rows, test_rows = np.split(np.column_stack([users, items, ratings]).astype(int), [40_000])
    for name, part in (("train.csv", rows), ("test.csv", test_rows)):
        np.savetxt(tmp_path / name, part, fmt="%d", delimiter=",", header="user,item,rating",
                   comments="")
    mean_rating = rows[:, 2].mean()
    offsets = np.zeros((2, 1000))
    for side in [0, 1] * 10:  # Alternating ridge regression with the planted prior.
        residuals = rows[:, 2] - mean_rating - offsets[1 - side, rows[:, 1 - side]]
        offsets[side] = (np.bincount(rows[:, side], residuals, 1000)
                         / (np.bincount(rows[:, side], minlength=1000) + 6))
    offset_predictions = mean_rating + offsets[0, test_rows[:, 0]] + offsets[1, test_rows[:, 1]]

    model_directory = run_train(tmp_path, "--model", "mf", "--data", tmp_path / "train.csv")
    predictions = predict_rows(model_directory, tmp_path / "test.csv")
    assert np.linalg.norm(predictions - test_rows[:, 2]) < np.linalg.norm(
        offset_predictions - test_rows[:, 2])


@pytest.mark.parametrize("order_arguments, expected_rate",
                         [([], 0.3), (["--order", "shuffle"], 0.2)])
def test_order_decides_which_click_rate_a_drifting_log_gives(tmp_path, order_arguments,
                                                             expected_rate):
    random = np.random.default_rng(1)
    features = random.integers(20, size=(100_000, 3)) + [0, 20, 40]
    rates = np.linspace(0.1, 0.3, len(features)) * (features[:, 0] + 0.5) / 10
    labels = random.random(len(rates)) < rates
    path = tmp_path / "day.svm"
    np.savetxt(path, np.column_stack([labels, features]), fmt="%d %d:1 %d:1 %d:1")
    model_directory = run_train(tmp_path, "--data", path, "--unit-size", 250, "--partitions", 4,
                                *order_arguments)
    assert predict_rows(model_directory, path).mean() == pytest.approx(expected_rate, rel=0.1)


@pytest.mark.parametrize("name", ["criteo-lr", "csv-fm"])
def test_warm_start_keeps_a_released_model(tmp_path, name):
    directory = FIXTURE_DIRECTORY / "models-v1" / name
    settings = json.loads((directory / "model" / "model.json").read_text())["model_settings"]
    arguments = ["--learning-rate", 1e-9]
    if name == "csv-fm":
        arguments += ["--model", "fm", "--factors", settings["factor_count"],
                      "--factor-learning-rate", 1e-9]
    model_directory = run_train(tmp_path, "--data", directory / "input.txt",
                                "--init-model", directory / "model", *arguments)
    assert predict_rows(model_directory, directory / "input.txt") == pytest.approx(
        np.loadtxt(directory / "predictions.txt"), abs=1e-4)


def test_negative_sampling_rate_restores_the_click_rate(tmp_path):
    random = np.random.default_rng(1)
    sites = random.integers(2, size=1_000_000)
    labels = random.random(len(sites)) < np.array([0.01, 0.04])[sites]
    rows = np.column_stack([labels, sites])[labels | (random.random(len(sites)) < 0.05)]
    np.savetxt(tmp_path / "sampled.svm", rows, fmt="%d %d:1")
    (tmp_path / "sites.svm").write_text("0 0:1\n0 1:1\n")
    model_directory = run_train(tmp_path, "--data", tmp_path / "sampled.svm",
                                "--negative-sampling-rate", 0.05)
    assert predict_rows(model_directory, tmp_path / "sites.svm") == pytest.approx([0.01, 0.04],
                                                                                  rel=0.06)


def test_small_input_gives_the_same_model_in_every_run(tmp_path):
    data = "synthetic:rows=40000,pairwise=1,max_cardinality=100"
    first, second = (predict_rows(run_train(tmp_path / name, "--model", "fm", "--data", data), data)
                     for name in ("first", "second"))
    assert np.array_equal(first, second)


def test_validation_on_training_rows_does_not_change_the_model(tmp_path):
    path = tmp_path / "input" / "train.svm"
    path.parent.mkdir()
    np.savetxt(path, draw_implicit_feedback(np.random.default_rng(1), 3000),
               fmt="%d %d:1 %d:1 %d:1")
    plain_model = run_train(tmp_path / "plain", "--data", path.parent)
    validated_model = run_train(tmp_path / "validated", "--data", path.parent, "--validation", path)
    assert np.array_equal(predict_rows(plain_model, path), predict_rows(validated_model, path))


def test_columns_of_zeros_or_tiny_values_do_not_disturb_factors(tmp_path):
    random = np.random.default_rng(1)
    sites = random.integers(2, size=20_000)
    labels = random.random(len(sites)) < np.array([0.2, 0.7])[sites]
    path = tmp_path / "train.svm"
    np.savetxt(path, np.column_stack([labels, sites]), fmt="%d %d:0.1 5:0 6:1e-25")
    model_directory = run_train(tmp_path, "--model", "fm", "--data", path, "--unit-size", 400)
    assert predict_rows(model_directory, path) == pytest.approx(0.2 + 0.5 * sites, abs=0.03)
