"""One heavy training row does not ruin a model, with any optimizer."""

import numpy as np
import pytest

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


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
