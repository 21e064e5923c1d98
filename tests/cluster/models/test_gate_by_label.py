"""The gate has enough rows of each label to judge it, and compares a first network with lr."""

import json

import numpy as np
import pytest

from harness import run_spotps
from planted_clicks import FinishedJob, draw_clicks, write_csv

NETWORK = ["--model", "dcn", "--hidden-units", "16", "--label-column", "label,conversion"]
REJECTION_TEXT = 'label "conversion": the labels of --data are unrelated'


def write_night(path, row_count, seed, fault=None, labeled_row_count=None):
    """8% of the rows are clicks, and 4% of those are conversions."""
    rows = draw_clicks(row_count, seed, (30, 10), bias=-2.7)
    scores = -3.5 + np.random.default_rng(5).normal(0, 0.8, 30)[rows["c0"]]
    generator = np.random.default_rng(100 + seed)
    if fault == "shuffled":
        generator.shuffle(scores)
    conversions = (generator.random(row_count) < 1 / (1 + np.exp(-scores))).astype(int)
    if fault in (0, 1):
        conversions[:] = fault
    is_labeled = (rows["label"] == 1) & (np.arange(row_count) < (labeled_row_count or row_count))
    return write_csv(path, rows | {"conversion": np.where(is_labeled, conversions.astype(str), "")})


@pytest.fixture(scope="module")
def warm_start(tmp_path_factory):
    directory = tmp_path_factory.mktemp("first")
    job = FinishedJob(directory / "out", *NETWORK, "--epochs", 4,
                      "--data", write_night(directory / "night.csv", 300_000, 1))
    return [*NETWORK, "--unit-size", 5000, "--init-model", job.model_directory]


def test_sound_conversions_are_published(tmp_path, warm_start):
    FinishedJob(tmp_path / "out", *warm_start,
                "--data", write_night(tmp_path / "night.csv", 300_000, 2))


@pytest.mark.parametrize("fault", ["shuffled", 0, 1])
def test_broken_conversions_are_rejected(tmp_path, warm_start, fault):
    job = FinishedJob(tmp_path / "out", *warm_start,
                      "--data", write_night(tmp_path / "night.csv", 300_000, 2, fault),
                      expected_status=3)
    assert REJECTION_TEXT in job.log


@pytest.mark.parametrize("fault, validation_fault, labeled_row_count", [
    ("shuffled", None, 100), ("shuffled", "shuffled", None), (0, 0, None)])
def test_validation_that_shows_no_gain_keeps_the_check_of_the_labels(
        tmp_path, warm_start, fault, validation_fault, labeled_row_count):
    """On the few clicks among 100 rows, the constant beats every model by chance."""
    job = FinishedJob(
        tmp_path / "out", *warm_start,
        "--data", write_night(tmp_path / "night.csv", 300_000, 2, fault), "--validation",
        write_night(tmp_path / "held-out.csv", 50_000, 3, validation_fault, labeled_row_count),
        expected_status=3)
    assert REJECTION_TEXT in job.log


@pytest.mark.parametrize("has_validation", [False, True])
def test_dead_network_is_rejected(tmp_path, has_validation):
    arguments = ["--model", "dcn", "--hidden-units", ",".join(["1"] * 8), "--seed", 1,
                 "--data", write_csv(tmp_path / "night.csv", draw_clicks(30_000, 1))]
    if has_validation:
        arguments += ["--validation", write_csv(tmp_path / "held-out.csv", draw_clicks(20_000, 2))]
    job = FinishedJob(tmp_path / "first", *arguments, expected_status=3)
    assert "for logistic regression" in job.read_report()["rejection_reason"]
    job = FinishedJob(tmp_path / "forced", *arguments, "--max-regression", "inf")
    job = FinishedJob(tmp_path / "continued", *arguments, "--init-model", job.model_directory,
                      expected_status=3)
    assert "for logistic regression" in job.read_report()["rejection_reason"]


@pytest.mark.parametrize("sampling_rate", [1, 0.3])
def test_rows_without_the_weight_column_are_reported_as_unweighted(tmp_path, sampling_rate):
    rows = draw_clicks(3000, 1)
    paths = {True: write_csv(tmp_path / "weighted.csv", rows | {"w": 1 + np.arange(3000) % 3}),
             False: write_csv(tmp_path / "unweighted.csv", rows)}
    for is_weighted, path in paths.items():
        job = FinishedJob(tmp_path / f"out-{is_weighted}", "--weight-column", "w",
                          "--data", paths[True], "--validation", path,
                          "--negative-sampling-rate", sampling_rate,
                          "--validation-negative-sampling-rate", sampling_rate)
        assert job.read_report()["validation_is_weighted"] is is_weighted
        assert ("the validation is unweighted" in job.log) != is_weighted
        command = ["evaluate", "--model", job.model_directory, "--data", path,
                   "--negative-sampling-rate", sampling_rate]
        assert json.loads(run_spotps(*command, "--json").stdout)["is_weighted"] is is_weighted
        assert ("unweighted" in run_spotps(*command).stdout) != is_weighted


def test_counts_of_an_aggregated_log_are_judged_as_its_events(tmp_path):
    """The values have Zipf frequencies, so one row has about half of all events."""
    def write_counts(seed, effect_sign=1):
        generator, effects = np.random.default_rng(seed), np.random.default_rng(0)
        events = [np.minimum(generator.zipf(3, 200_000), 50) - 1 for _ in range(3)]
        scores = effect_sign * sum(effects.normal(0, 0.6, 50)[values] for values in events)
        events.append((generator.random(200_000) < 1 / (1 + np.exp(3 - scores))).astype(int))
        cells, counts = np.unique(np.stack(events), axis=1, return_counts=True)
        return write_csv(tmp_path / f"{seed}.csv",
                         dict(zip(["c0", "c1", "c2", "label"], cells)) | {"w": counts})

    arguments = ["--weight-column", "w", "--validation", write_counts(1)]
    first = FinishedJob(tmp_path / "first", *arguments, "--data", write_counts(2))
    assert first.read_report()["validation_is_weighted"]
    FinishedJob(tmp_path / "second", *arguments, "--data", write_counts(3),
                "--init-model", first.model_directory)
    job = FinishedJob(tmp_path / "inverted", *arguments, "--data", write_counts(4, -1),
                      expected_status=3)
    assert job.read_report()["gate_result"] == "fail"
