"""One heavy validation row does not decide the searched rate."""

import numpy as np

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


def test_one_huge_validation_weight_does_not_set_the_rate_of_sgd(tmp_path):
    path = write_csv(tmp_path / "data.csv", draw_clicks(20_000, 100) | {"w": np.ones(20_000)})
    held_out = draw_clicks(30_000, 9999)
    held_out_path = write_csv(tmp_path / "held-out.csv", held_out)

    def compute_loss(weight):
        weights = np.ones(10_000)
        weights[np.random.default_rng(1130).choice(10_000, 1)] = weight
        validation = write_csv(tmp_path / "v.csv", draw_clicks(10_000, 130) | {"w": weights})
        job = FinishedJob(tmp_path / f"out-{weight}", "--data", path, "--weight-column", "w",
                          "--optimizer", "sgd", "--validation", validation,
                          "--publish-inconclusive")
        return compute_log_loss(job.predict_rows(held_out_path), held_out["label"])

    loss, control_loss = compute_loss(1e6), compute_loss(1)
    assert loss < 1.02 * control_loss, f"log-loss {loss}, control {control_loss}"
