"""A warm start with new columns and several epochs does not overfit."""

import numpy as np

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


def test_new_columns_with_unchanged_epoch_count_do_not_overfit(tmp_path):
    def draw_rows(seed):
        generator = np.random.default_rng(100 + seed)
        return draw_clicks(20_000, seed) | {f"e{index}": generator.integers(3000, size=20_000)
                                            for index in range(30)}

    held_out = draw_rows(9)
    labels = held_out.pop("label")
    held_out_path = write_csv(tmp_path / "held-out.csv", held_out)
    first_job = FinishedJob(tmp_path / "1", "--data", write_csv(tmp_path / "1.csv", draw_rows(1)),
                            "--epochs", 5, "--feature-columns", "c0,c1,c2,c3")
    second_job = FinishedJob(tmp_path / "2", "--data", write_csv(tmp_path / "2.csv", draw_rows(2)),
                             "--epochs", 5, "--feature-columns", ",".join(held_out),
                             "--init-model", first_job.model_directory)
    first_loss, loss = (compute_log_loss(job.predict_rows(held_out_path), labels)
                        for job in (first_job, second_job))
    assert loss < 1.02 * first_loss, f"log-loss {first_loss} -> {loss}"
