"""The report's figures equal a computation from `predict`, and the gate judges by them."""

import gzip

import numpy as np
import pytest

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, select_rows, write_csv


def test_figures_equal_those_of_the_predictions_under_fractional_weights(tmp_path):
    def draw_weighted_clicks(seed):
        weights = np.random.default_rng(seed).lognormal(0, 2, 20_000)
        return draw_clicks(20_000, seed) | {"w": weights}

    path = write_csv(tmp_path / "train.csv", draw_weighted_clicks(1))
    for seed in (2, 3):
        rows = draw_weighted_clicks(seed)
        held_out = write_csv(tmp_path / f"held-out-{seed}.csv", rows)
        job = FinishedJob(tmp_path / f"out-{seed}", "--data", path, "--weight-column", "w",
                          "--validation", held_out)
        predictions, labels, weights = job.predict_rows(held_out), rows["label"], rows["w"]
        order = np.argsort(predictions)
        lower_weights = np.cumsum((weights * (1 - labels))[order])
        mean_label = np.average(labels, weights=weights)
        expected = {
            "log_loss": compute_log_loss(predictions, labels, weights),
            "base_log_loss": compute_log_loss(mean_label, labels, weights),
            "mean_label": mean_label, "mean_prediction": np.average(predictions, weights=weights),
            "calibration": weights @ predictions / (weights @ labels),
            "auc": np.average(lower_weights, weights=(weights * labels)[order]) / lower_weights[-1]}
        report = job.read_report()
        assert {name: report[f"validation_{name}"] for name in expected} == \
            pytest.approx(expected, rel=1e-3)
        deciles = report["validation_calibration_deciles"]
        row_counts = [decile["example_count"] for decile in deciles]
        assert sum(row_counts) == 20_000
        assert [decile["mean_prediction"] for decile in deciles] == pytest.approx(
            [np.average(predictions[group], weights=weights[group])
             for group in np.split(order, np.cumsum(row_counts)[:-1])], rel=1e-3)


def test_tied_predictions_give_fewer_calibration_groups(tmp_path):
    rows = draw_clicks(20_000, 2)
    for index in range(4):
        rows[f"c{index}"][:12_000] += 5000  # The model has none of these features.
    report = FinishedJob(
        tmp_path / "out", "--data", write_csv(tmp_path / "train.csv", draw_clicks(20_000, 1)),
        "--validation", write_csv(tmp_path / "held-out.csv", rows)).read_report()
    row_counts = [decile["example_count"] for decile in report["validation_calibration_deciles"]]
    assert sum(row_counts) == 20_000 and min(row_counts) >= 1000


@pytest.mark.parametrize("click_file_name", ["a.csv", "c.csv", "e.csv"])
def test_sound_model_is_published_if_its_clicks_have_their_own_file(tmp_path, click_file_name):
    rows = draw_clicks(2_000_000, 1, (10, 10), bias=-8.7)
    directory = tmp_path / "input"
    directory.mkdir()
    write_csv(directory / click_file_name, select_rows(rows, rows["label"] == 1))
    for name, indexes in zip(["b.csv", "d.csv"],
                             np.array_split(np.flatnonzero(rows["label"] == 0), 2)):
        write_csv(directory / name, select_rows(rows, indexes))
    report = FinishedJob(tmp_path / "out", "--data", directory).read_report()
    assert "rejection_reason" not in report


@pytest.fixture
def first_night(tmp_path):
    return FinishedJob(tmp_path / "first", "--data",
                       write_csv(tmp_path / "first.csv", draw_clicks(50_000, 1)))


@pytest.mark.parametrize("is_compressed", [False, True])
def test_init_model_is_scored_with_the_columns_that_the_job_drops(tmp_path, first_night,
                                                                  is_compressed):
    rows = draw_clicks(20_000, 3)
    held_out = write_csv(tmp_path / "held-out.csv", rows)
    expected_loss = compute_log_loss(first_night.predict_rows(held_out), rows["label"])
    # `predict` reads the first of these rows, and the job neither.
    lines = held_out.read_bytes().splitlines(keepends=True)
    text = b"".join([*lines[:100], b"1,1,1,1,maybe\n", b"1,1\n", *lines[100:]])
    held_out.write_bytes(gzip.compress(text) if is_compressed else text)
    job = FinishedJob(tmp_path / "second", "--init-model", first_night.model_directory,
                      "--data", write_csv(tmp_path / "second.csv", draw_clicks(50_000, 2)),
                      "--validation", held_out, "--feature-columns", "c3", "--max-bad-rows", 2,
                      expected_status=3)
    assert job.read_report()["validation_init_model_loss"] == pytest.approx(expected_loss, rel=1e-4)


def test_validation_may_lack_the_columns_that_the_job_drops(tmp_path, first_night):
    rows = draw_clicks(20_000, 3)
    del rows["c0"]
    job = FinishedJob(tmp_path / "second", "--init-model", first_night.model_directory,
                      "--data", write_csv(tmp_path / "second.csv", draw_clicks(50_000, 2)),
                      "--validation", write_csv(tmp_path / "held-out.csv", rows),
                      "--ignore-columns", "c0")
    assert "--init-model is scored without the features that this job drops" in job.log
