"""`--model dcn` on ordinary logs: new values, rare labels, drift, groups and late columns."""

import gzip
import json
import re
import tarfile

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY, run_spotps
from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, select_rows, write_csv
from storage_server import StorageServer

CARDINALITIES = (50, 200, 20)


def train_network(directory, name, rows, *arguments):
    return FinishedJob(directory / name, "--model=dcn", "--hidden-units=32,16", *arguments,
                       "--data", write_csv(directory / f"{name}.csv", rows))


def predict_rows(job, rows):
    return job.predict_rows(write_csv(job.output_directory.with_suffix(".scored.csv"), rows))


def measure_loss(job, rows):
    """On heavy-tailed columns, lr predicts exactly 0 for a click, whose loss would be infinite."""
    return compute_log_loss(predict_rows(job, rows).clip(1e-7, 1 - 1e-7), rows["label"])


def draw_day(seed, date, versions=(1, 2, 3), row_count=40_000):
    """The labels depend on neither the date nor the version."""
    return draw_clicks(row_count, seed, CARDINALITIES) | {
        "date": [date] * row_count, "version": np.resize([f"v{n}" for n in versions], row_count)}


@pytest.mark.parametrize("arguments", [[], ["--admission-count=2"]])
def test_new_date_and_version_cost_nothing_after_each_night(tmp_path, arguments):
    for day in (1, 2):
        job = train_network(tmp_path, f"night-{day}", draw_day(day, f"2027-01-0{day}"), *arguments)
        arguments = ["--init-model", job.model_directory]
        reported_loss = measure_loss(job, draw_day(9, f"2027-01-0{day}"))
        assert measure_loss(job, draw_day(9, f"2027-01-0{day + 1}", [4])) < 1.003 * reported_loss


def test_rare_label_is_calibrated(tmp_path):
    rows = draw_clicks(400_000, 1, CARDINALITIES, bias=-7.3)
    assert 300 < rows["label"].sum() < 600
    predictions = predict_rows(train_network(tmp_path, "out", rows),
                               draw_clicks(50_000, 2, CARDINALITIES))
    assert predictions.mean() == pytest.approx(rows["label"].mean(), rel=0.1)


def test_each_label_follows_a_late_drift(tmp_path):
    def draw_rows(seed, shifts):
        rows = draw_clicks(len(shifts), seed, CARDINALITIES, bias=-1.5 + shifts)
        return rows | {"sale": draw_clicks(len(shifts), seed, CARDINALITIES, bias=-0.5 - shifts,
                                           weight_seed=1)["label"]}

    schema_path = tmp_path / "schema.yaml"
    schema_path.write_text("labels: [label, sale]\ncolumns:\n" + "".join(
        f"  c{index}: {{type: categorical}}\n" for index in range(len(CARDINALITIES))))
    job = train_network(tmp_path, "out", draw_rows(1, 0.7 * (np.arange(300_000) >= 270_000)),
                        "--schema", schema_path)
    later_rows = draw_rows(2, np.full(50_000, 0.7))
    assert predict_rows(job, later_rows).reshape(-1, 2).mean(axis=0) == pytest.approx(
        [later_rows["label"].mean(), later_rows["sale"].mean()], rel=0.08)


def test_many_cross_layers_learn_heavy_tailed_columns(tmp_path):
    def draw_rows(seed):
        generator = np.random.default_rng(seed + 100)
        logarithms = (0.9 * generator.normal(size=30_000)
                      + 0.44 * generator.normal(size=(20, 30_000)))
        scores = np.random.default_rng(3).normal(0, 0.15, 20) @ logarithms
        return draw_clicks(30_000, seed, CARDINALITIES, bias=scores - 2) | {
            f"x{index}": np.exp(3 * values).round(5) for index, values in enumerate(logarithms)}

    arguments = ["--real-columns", ",".join(f"x{index}" for index in range(20))]
    job = train_network(tmp_path, "out", draw_rows(1), *arguments, "--cross-layers=12")
    linear_job = FinishedJob(tmp_path / "linear", "--data", tmp_path / "out.csv", *arguments)
    assert measure_loss(job, draw_rows(2)) < 1.02 * measure_loss(linear_job, draw_rows(2))


ROW_INDEXES = np.arange(6000)
SIXTHS = ROW_INDEXES // 1000
DATES = np.array([f"2027-01-0{day}" for day in range(1, 7)])


@pytest.mark.parametrize("columns, validation_rows, expected_order", [
    ({"country": SIXTHS}, None, "shuffle"),
    ({"country": SIXTHS}, slice(None, None, 3), "shuffle"),
    ({"period": DATES[SIXTHS], "country": ROW_INDEXES // 250 % 4}, None, "shuffle"),
    ({"country": SIXTHS, "day": ROW_INDEXES // 250 % 4}, None, "shuffle"),
    ({"advertiser": ROW_INDEXES // 40}, slice(None, None, 3), "shuffle"),
    ({"country": ROW_INDEXES % 6}, None, "time"),
    ({"period": DATES[SIXTHS]}, None, "time"),
    ({"eventHour": SIXTHS}, slice(None, None, 3), "time"),
    ({"hour": ROW_INDEXES // 250, "version": ROW_INDEXES // 3100}, None, "time"),
    ({"hour": ROW_INDEXES // 250, "host": ROW_INDEXES // 3100}, None, "time"),
    ({"app_version": ROW_INDEXES // 3100}, None, "time"),
    ({"batch": SIXTHS}, slice(-500, None), "time"),
    ({"request": ROW_INDEXES // 40}, None, "time")])
def test_only_groups_other_than_times_are_shuffled(tmp_path, columns, validation_rows,
                                                   expected_order):
    arguments = []
    if validation_rows is not None:
        arguments = ["--validation", write_csv(tmp_path / "held-out.csv", select_rows(
            draw_clicks(6000, 2, (5, 8)) | columns, validation_rows))]
    job = train_network(tmp_path, "out", draw_clicks(6000, 1, (5, 8)) | columns, *arguments)
    assert job.read_report()["input_order"] == expected_order


@pytest.mark.parametrize("option", ["--ignore-columns=ts", "--real-columns=ts"])
@pytest.mark.parametrize("times, expected_order", [
    (7000 + ROW_INDEXES + ROW_INDEXES % 3 * 5, "time"), (ROW_INDEXES % 1000, "shuffle"),
    (ROW_INDEXES // 3000, "shuffle")])
def test_groups_keep_their_order_if_a_timestamp_rises(tmp_path, option, times, expected_order):
    rows = draw_clicks(6000, 1, (5, 8)) | {"host": SIXTHS, "ts": times}
    job = train_network(tmp_path, "out", rows, option)
    assert job.read_report()["input_order"] == expected_order


LOG_INDEXES = np.arange(60_000)


@pytest.mark.parametrize("groups, shifts, expected_order", [
    (LOG_INDEXES // 24_000 > 0, 0.7 * (LOG_INDEXES >= 45_000), "time"),
    (LOG_INDEXES // 20_000, LOG_INDEXES / 40_000, "time"),
    (LOG_INDEXES // 20_000, LOG_INDEXES % 20_000 / 20_000, "shuffle"),
    (LOG_INDEXES // 10_000, LOG_INDEXES // 10_000 / 4, "shuffle")],
    ids=["late step", "trend", "trend in each group", "ordered effects"])
def test_groups_keep_their_order_if_the_labels_drift_through_them(tmp_path, groups, shifts,
                                                                  expected_order):
    rows = draw_clicks(60_000, 1, (5, 8), bias=shifts - 2) | {"source": groups}
    assert train_network(tmp_path, "out", rows).read_report()["input_order"] == expected_order


def test_new_value_of_shuffled_groups_is_predicted_as_the_last_group(tmp_path):
    hosts = LOG_INDEXES // 10_000
    job = train_network(tmp_path, "out",
                        draw_clicks(60_000, 1, (5, 8), bias=hosts / 4 - 2) | {"host": hosts})
    assert job.read_report()["input_order"] == "shuffle"
    later_rows = draw_clicks(30_000, 2, (5, 8), bias=5 / 4 - 2) | {"host": [6] * 30_000}
    assert predict_rows(job, later_rows).mean() == pytest.approx(later_rows["label"].mean(),
                                                                 rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/shuffled-groups-miss-their-drift.md")
def test_shuffled_groups_follow_a_late_drift_within_each(tmp_path):
    shifts = 0.7 * (LOG_INDEXES % 20_000 >= 17_000)
    job = train_network(tmp_path, "out", draw_clicks(60_000, 1, (5, 8), bias=shifts - 2) | {
        "country": LOG_INDEXES // 20_000})
    later_rows = draw_clicks(60_000, 2, (5, 8), bias=0.7 - 2) | {"country": LOG_INDEXES % 3}
    assert predict_rows(job, later_rows).mean() == pytest.approx(later_rows["label"].mean(),
                                                                 rel=0.1)


@pytest.mark.parametrize("empty_count", [0, 50])
def test_empty_cell_costs_nothing_in_a_column_that_was_nearly_always_filled(tmp_path, empty_count):
    def draw_rows(seed, cells):
        return draw_clicks(30_000, seed, CARDINALITIES) | {"app": cells}

    job = train_network(tmp_path, "out", draw_rows(
        1, np.random.default_rng(3).permutation([""] * empty_count
                                                + ["v1"] * (30_000 - empty_count))))
    assert (measure_loss(job, draw_rows(2, [""] * 30_000))
            < 1.003 * measure_loss(job, draw_rows(2, ["v1"] * 30_000)))


def test_rare_empty_cell_is_learnt_if_its_labels_differ(tmp_path):
    def draw_rows(seed, is_empty):
        return draw_clicks(len(is_empty), seed, (5, 8), bias=2 * is_empty - 2) | {
            "app": np.where(is_empty, "", "v1")}

    job = train_network(tmp_path, "out", draw_rows(1, LOG_INDEXES % 32 == 0))
    empty_rows = draw_rows(2, np.ones(10_000, bool))
    assert predict_rows(job, empty_rows).mean() == pytest.approx(empty_rows["label"].mean(),
                                                                 rel=0.15)


def draw_flagged_rows(seed, is_empty):
    """An empty flag raises the logit by 2."""
    return draw_clicks(len(is_empty), seed, (5, 8), bias=2 * is_empty - 2) | {
        "flag": np.where(is_empty, "", "yes")}


def test_rare_empty_cell_is_learnt_if_only_a_further_label_differs(tmp_path):
    def draw_rows(seed, is_empty):
        rows = draw_flagged_rows(seed, is_empty)
        return rows | {"click": draw_clicks(len(is_empty), seed, (5, 8))["label"]}

    job = train_network(tmp_path, "out", draw_rows(1, LOG_INDEXES % 20 == 0),
                        "--label-column=click,label")
    empty_rows = draw_rows(2, np.ones(10_000, bool))
    output = run_spotps("predict", "--model", job.model_directory,
                        "--data", write_csv(tmp_path / "empty.csv", empty_rows)).stdout
    assert np.loadtxt(output.splitlines())[:, 1].mean() == pytest.approx(
        empty_rows["label"].mean(), rel=0.25)


def test_warm_start_without_empty_cells_keeps_their_learnt_effect(tmp_path):
    job = train_network(tmp_path, "mixed", draw_flagged_rows(1, LOG_INDEXES % 2 == 0))
    for night in (2, 3):
        job = train_network(tmp_path, f"filled-{night}",
                            draw_flagged_rows(night, np.zeros(10_000, bool)),
                            "--init-model", job.model_directory)
    empty_mean, filled_mean = (
        predict_rows(job, draw_flagged_rows(9, np.full(10_000, is_empty))).mean()
        for is_empty in (True, False))
    assert empty_mean > 2 * filled_mean


def test_empty_cell_is_learnt_if_it_follows_the_sampled_start_of_a_gzip_file(tmp_path):
    is_empty = (LOG_INDEXES >= 45_000) & (LOG_INDEXES % 2 == 0)
    path = write_csv(tmp_path / "data.csv",
                     draw_flagged_rows(1, is_empty) | {"padding": ["x" * 1500] * len(is_empty)})
    with StorageServer() as server:  # The sample has the first 64 MiB of a remote file.
        server.put_object("/bucket/data.csv.gz", gzip.compress(path.read_bytes(), 0))
        job = FinishedJob(tmp_path / "out", "--model=dcn", "--hidden-units=32,16",
                          "--ignore-columns=padding", "--data", f"{server.url}/bucket/data.csv.gz")
    empty_rows = draw_flagged_rows(2, np.ones(10_000, bool))
    assert predict_rows(job, empty_rows).mean() == pytest.approx(empty_rows["label"].mean(),
                                                                 rel=0.15)


@pytest.mark.parametrize("model", ["dcn", "lr"])
def test_column_whose_first_value_was_an_outlier_is_learnt(tmp_path, model):
    def draw_rows(seed):
        values = np.random.default_rng(seed + 100).lognormal(0, 0.7, 20_000)
        return draw_clicks(20_000, seed, (5, 8), bias=1.5 * np.log(values) - 2) | {"x": values}

    def train_night(name, rows, *arguments):
        if model == "dcn":
            return train_network(tmp_path, name, rows, *arguments)
        return FinishedJob(tmp_path / name, *arguments,
                           "--data", write_csv(tmp_path / f"{name}.csv", rows))

    job = train_night("empty", draw_rows(1) | {"x": [""] * 20_000}, "--real-columns=x")
    for name, rows in [("outlier", draw_rows(2) | {"x": [999_999_999] + [""] * 19_999}),
                       ("filled", draw_rows(3))]:
        job = train_night(name, rows, "--init-model", job.model_directory)
    cold = train_night("cold", draw_rows(3), "--real-columns=x")
    assert measure_loss(job, draw_rows(4)) < 1.03 * measure_loss(cold, draw_rows(4))


@pytest.mark.parametrize("first_cell, unit", [("", 1e-6), (0, 1e8)])
def test_real_column_is_scaled_by_the_first_job_that_has_its_values(tmp_path, first_cell, unit):
    def draw_rows(seed):
        values = np.random.default_rng(seed + 100).lognormal(0, 0.7, 20_000)
        return draw_clicks(20_000, seed, (5, 8), bias=1.5 * np.log(values) - 2) | {
            "x": unit * values}

    first = train_network(tmp_path, "first", draw_rows(1) | {"x": [first_cell] * 20_000},
                          "--real-columns=x")
    warm = train_network(tmp_path, "warm", draw_rows(2), "--init-model", first.model_directory)
    cold = train_network(tmp_path, "cold", draw_rows(2), "--real-columns=x")
    assert measure_loss(warm, draw_rows(3)) < 1.02 * measure_loss(cold, draw_rows(3))


def test_model_of_release_0_5_keeps_its_predictions_and_continues(tmp_path):
    """0.5.0 trained the fixture on draw_day(1, "2027-01-01"), and predicted later_rows."""
    with tarfile.open(FIXTURE_DIRECTORY / "dcn-0.5.0.tar.gz") as archive:
        archive.extractall(tmp_path)
    later_rows = draw_day(9, "2027-01-02", [3, 4], row_count=100)
    output = run_spotps("predict", "--model", tmp_path / "model", "--data",
                        write_csv(tmp_path / "later.csv", later_rows)).stdout
    assert np.array(output.split(), dtype=float) == pytest.approx(
        np.loadtxt(tmp_path / "predictions.txt"), abs=1e-6)

    job = train_network(tmp_path, "next", draw_day(2, "2027-01-02"),
                        "--init-model", tmp_path / "model")
    reported_loss = measure_loss(job, draw_day(9, "2027-01-02"))
    assert measure_loss(job, draw_day(9, "2027-01-03")) < 1.003 * reported_loss


def test_help_states_the_default_rates(tmp_path):
    job = train_network(tmp_path, "out", draw_clicks(2000, 1, (5, 8)))
    tables = json.loads((job.model_directory / "model.json").read_text())["tables"]
    help_text = " ".join(run_spotps("train", "--help").stdout.split())
    for option, table in zip(["--learning-rate", "--dense-learning-rate"], tables):
        stated_rate = re.search(rf"{option} FLOAT [^-]*?\[([\d.]+)\]", help_text)[1]
        assert table["spec"]["column_groups"][0]["learning_rate"] == pytest.approx(
            float(stated_rate))
