"""One heavy training row does not ruin a model, and heavy rows that are no outliers count fully."""

import numpy as np
import pytest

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


@pytest.mark.parametrize("cardinalities, epoch_count", [
    ((5, 8), 50), ((50, 200, 20), 50),
    pytest.param((50, 200, 20), 1, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="journal/bugs/dominant-counts-need-epochs.md"))])
def test_counts_of_an_aggregated_log_keep_the_model_calibrated(tmp_path, cardinalities,
                                                               epoch_count):
    """The values have Zipf frequencies, so one row has about half of all events."""
    generator = np.random.default_rng(1)
    events = [np.minimum(generator.zipf(3, 300_000), count) - 1 for count in cardinalities]
    scores = sum(generator.normal(0, 0.6, count)[values]
                 for count, values in zip(cardinalities, events))
    events.append((generator.random(300_000) < compute_sigmoid(scores - 3)).astype(int))
    cells, counts = np.unique(np.stack(events), axis=1, return_counts=True)
    rows = {f"c{index}": values for index, values in enumerate(cells[:-1])}
    path = write_csv(tmp_path / "data.csv", rows | {"label": cells[-1], "w": counts})
    job = FinishedJob(tmp_path / "out", "--data", path, "--weight-column", "w",
                      "--epochs", epoch_count)
    assert job.predict_rows(path) @ counts == pytest.approx(cells[-1] @ counts, rel=0.2)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/dcn-with-heavy-row-weights.md")
def test_dcn_learns_as_much_as_lr_if_a_few_rows_have_most_of_the_weight(tmp_path):
    rows, held_out = draw_clicks(60_000, 200), draw_clicks(30_000, 9999)
    weights = np.where(np.arange(60_000) % 1000 == 500, 10_000, 1)
    path = write_csv(tmp_path / "data.csv", rows | {"w": weights})

    def compute_loss(model):
        job = FinishedJob(tmp_path / model, "--model", model, "--data", path, "--weight-column=w")
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", held_out))
        return compute_log_loss(predictions, held_out["label"])

    assert compute_loss("dcn") < 1.03 * compute_loss("lr")
