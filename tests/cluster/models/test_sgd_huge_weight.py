"""One heavy training row does not ruin a model of SGD."""

import numpy as np
import pytest

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


@pytest.mark.xfail(reason="journal/bugs/one-huge-weight-ruins-sgd-model.md", strict=True)
def test_one_huge_weight_does_not_ruin_a_model_of_sgd(tmp_path):
    weights = np.ones(20_000)
    weights[np.random.default_rng(1200).choice(20_000, 1)] = 1e6
    path = write_csv(tmp_path / "data.csv", draw_clicks(20_000, 200) | {"w": weights})
    job = FinishedJob(tmp_path / "out", "--data", path, "--weight-column", "w",
                      "--optimizer", "sgd")
    held_out = draw_clicks(30_000, 9999)
    predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", held_out))
    loss = compute_log_loss(predictions, held_out["label"])
    assert loss < 0.52, f"log-loss {loss}"
