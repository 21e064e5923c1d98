"""One heavy training row does not ruin a model, and heavy rows that are no outliers count fully."""

import json
import re

import numpy as np
import pytest

from harness import run_spotps
from planted_clicks import FinishedJob, compute_log_loss, compute_sigmoid, draw_clicks, write_csv


@pytest.mark.parametrize("row_index", [3, 19_990])
@pytest.mark.parametrize("model, optimizer", [("lr", "sgd"), ("fm", "sgd"), ("mf", "sgd"),
                                              ("lr", "ftrl"), ("fm", "adagrad")])
def test_one_huge_weight_does_not_ruin_the_model(tmp_path, model, optimizer, row_index):
    rows, held_out = draw_clicks(20_000, 200), draw_clicks(30_000, 9999)
    rows["label"][row_index] = 1

    def compute_loss(weight):
        weights = np.ones(20_000)
        weights[row_index] = weight
        job = FinishedJob(tmp_path / f"out-{weight}", "--model", model, "--optimizer", optimizer,
                          "--data", write_csv(tmp_path / "data.csv", rows | {"w": weights}),
                          "--weight-column", "w")
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", held_out))
        if model == "mf":
            return np.mean((predictions - held_out["label"])**2)
        return compute_log_loss(predictions, held_out["label"])

    assert compute_loss(1e6) < 1.015 * compute_loss(1)


def write_aggregated_log(path, cardinalities):
    """Returns the labels and the counts. The values have Zipf frequencies, so one row has about
    half of all events."""
    generator = np.random.default_rng(1)
    events = [np.minimum(generator.zipf(3, 300_000), count) - 1 for count in cardinalities]
    scores = sum(generator.normal(0, 0.6, count)[values]
                 for count, values in zip(cardinalities, events))
    events.append((generator.random(300_000) < compute_sigmoid(scores - 3)).astype(int))
    cells, counts = np.unique(np.stack(events), axis=1, return_counts=True)
    rows = {f"c{index}": values for index, values in enumerate(cells[:-1])}
    write_csv(path, rows | {"label": cells[-1], "w": counts})
    return cells[-1], counts


@pytest.mark.parametrize("cardinalities, arguments", [
    ((5, 8), ["--epochs=50"]), ((50, 200, 20), ["--epochs=50"]), ((50, 200, 20), []),
    ((50, 200, 20), ["--model=fm"]), ((50, 200, 20), ["--model=dcn", "--hidden-units=32,16"]),
    pytest.param((50, 200, 20), ["--unit-size=256"], marks=pytest.mark.xfail(
        strict=False, raises=AssertionError,
        reason="journal/bugs/dominant-counts-need-epochs.md"))])
def test_counts_of_an_aggregated_log_keep_the_model_calibrated(tmp_path, cardinalities, arguments):
    """--unit-size stands for a log that is too large for one unit."""
    path = tmp_path / "data.csv"
    labels, counts = write_aggregated_log(path, cardinalities)
    job = FinishedJob(tmp_path / "out", "--data", path, "--weight-column", "w", *arguments)
    assert job.predict_rows(path) @ counts == pytest.approx(labels @ counts, rel=0.1)


def test_report_counts_the_rows_of_an_aggregated_log_and_not_their_copies(tmp_path):
    labels, _ = write_aggregated_log(tmp_path / "data.csv", (50, 200, 20))
    job = FinishedJob(tmp_path / "out", "--data", tmp_path / "data.csv", "--weight-column", "w")
    assert job.read_report()["example_count"] == len(labels)


@pytest.mark.parametrize("weight_kind, max_loss_ratio", [("log-normal", 1.08), ("outlier", 1.002)])
def test_importance_weights_of_repeated_rows_are_not_counts(tmp_path, weight_kind, max_loss_ratio):
    """The heaviest row's features occur 60 times, with both labels."""
    rows = draw_clicks(20_000, 1, (50, 200, 20))
    for name in ("c0", "c1", "c2"):
        rows[name][:60] = 0
    rows["label"][:60] = np.arange(60) % 2
    weights = np.ones(20_000)
    if weight_kind == "log-normal":
        weights = np.random.default_rng(2).lognormal(0, 2, 20_000)
    weights[0] = 10_000
    job = FinishedJob(tmp_path / "out", "--weight-column=w",
                      "--data", write_csv(tmp_path / "data.csv", rows | {"w": weights}))
    unweighted_job = FinishedJob(tmp_path / "unweighted", "--ignore-columns=w",
                                 "--data", tmp_path / "data.csv")
    held_out = draw_clicks(30_000, 9, (50, 200, 20))
    path = write_csv(tmp_path / "held-out.csv", held_out)
    loss, unweighted_loss = (compute_log_loss(trained.predict_rows(path), held_out["label"])
                             for trained in (job, unweighted_job))
    assert loss < max_loss_ratio * unweighted_loss


def write_heavy_rows(path):
    """0.1% of the rows have 91% of the weight."""
    weights = np.where(np.arange(60_000) % 1000 == 500, 10_000, 1)
    return write_csv(path, draw_clicks(60_000, 200) | {"w": weights})


def test_dcn_is_refused_if_a_few_rows_have_most_of_the_weight(tmp_path):
    job = FinishedJob(tmp_path / "out", "--model=dcn", "--weight-column=w",
                      "--data", write_heavy_rows(tmp_path / "data.csv"), expected_status=1)
    assert re.search(r"about \d+ rows have an effective row count of \d\d,", job.log)
    assert "--publish-inconclusive" in job.log
    assert not list(job.output_directory.glob("*model"))


@pytest.mark.parametrize("weighted_rows", ["non-clicks", "one click"])
def test_dcn_accepts_weights_of_a_label_and_one_outlier(tmp_path, weighted_rows):
    rows = draw_clicks(5000, 200, bias=-3)
    weights = np.where(rows["label"], 1, 1000 if weighted_rows == "non-clicks" else 1)
    weights[rows["label"].argmax()] = 10**6 if weighted_rows == "one click" else 1
    job = FinishedJob(tmp_path / "out", "--model=dcn", "--hidden-units=8", "--weight-column=w",
                      "--epochs=3",
                      "--data", write_csv(tmp_path / "data.csv", rows | {"w": weights}))
    assert job.read_report()["example_count"] == 3 * 5000


def write_heavy_positives(path, positive_weight):
    """Returns the arguments of a job on 20,000 rows, of which 22% are positive."""
    generator = np.random.default_rng(0)
    first, second = generator.integers(50, size=(2, 20_000))
    labels = (generator.random(20_000) < 0.1 + 0.5 * (first % 2) * (second % 2)).astype(int)
    write_csv(path, {"c0": first, "c1": second, "label": labels,
                     "w": np.where(labels, positive_weight, 1)})
    return ["--model=dcn", "--hidden-units=32,16", "--weight-column=w", "--data", path]


def test_dcn_keeps_the_odds_if_the_rarer_label_has_nearly_all_of_the_weight(tmp_path):
    path = tmp_path / "data.csv"
    job = FinishedJob(tmp_path / "out", *write_heavy_positives(path, 1e4), "--max-regression=inf")
    # In three quarters of the rows, the unweighted odds of a negative are 9 to 1.
    assert 9e-4 / 6 < np.median(1 - job.predict_rows(path)) < 9e-4 * 6


@pytest.mark.parametrize("positive_weight", [1e3, 1e6])
def test_dcn_ranks_as_without_weights_if_they_depend_only_on_the_label(tmp_path, positive_weight):
    def predict_negatives(name, weight):
        path = tmp_path / f"{name}.csv"
        job = FinishedJob(tmp_path / name, *write_heavy_positives(path, weight))
        return job, 1 - job.predict_rows(path)

    _, unweighted = predict_negatives("unweighted", 1)
    job, weighted = predict_negatives("weighted", positive_weight)
    expected = unweighted / (unweighted + positive_weight * (1 - unweighted))
    # Two identical jobs differ by 0.14, with a standard deviation of 0.01.
    assert np.mean(np.abs(np.log(weighted / expected))) < 0.2
    assert job.read_report()["progressive_calibration"] == pytest.approx(1, abs=0.01)


def test_dcn_finishes_if_mispredicted_rows_have_gradients_above_the_wire_limit(tmp_path):
    """The initial model mispredicts most positives. The gate may reject the result."""
    first = FinishedJob(tmp_path / "first", *write_heavy_positives(tmp_path / "first.csv", 1))
    result = run_spotps("train", *write_heavy_positives(tmp_path / "next.csv", 1e10),
                        "--init-model", first.model_directory, "--workers=1",
                        "--coordinator-count=1", "--output", tmp_path / "next", check=False)
    assert result.returncode in (0, 3), result.stderr
    assert json.loads((tmp_path / "next" / "report.json").read_text())["example_count"] == 20_000


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/dcn-with-heavy-row-weights.md")
def test_dcn_learns_as_much_as_lr_if_a_few_rows_have_most_of_the_weight(tmp_path):
    path, held_out = write_heavy_rows(tmp_path / "data.csv"), draw_clicks(30_000, 9999)

    def compute_loss(model):
        job = FinishedJob(tmp_path / model, "--model", model, "--data", path, "--weight-column=w",
                          "--publish-inconclusive")
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", held_out))
        return compute_log_loss(predictions, held_out["label"])

    assert compute_loss("dcn") < 1.03 * compute_loss("lr")
