"""A warm start's learning rates suit the features of its own job."""

import numpy as np

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


def test_new_columns_do_not_ruin_a_warm_start(tmp_path):
    def draw_rows(seed):
        values = np.random.default_rng(100 + seed).integers(3000, size=(30, 20_000))
        return draw_clicks(20_000, seed) | {f"e{index}": values[index] for index in range(30)}

    held_out = draw_rows(9)
    held_out_path = write_csv(tmp_path / "held-out.csv", held_out)
    labels = held_out.pop("label")
    first_job = FinishedJob(tmp_path / "first", "--feature-columns", "c0,c1,c2,c3",
                            "--data", write_csv(tmp_path / "1.csv", draw_rows(1)))
    second_job = FinishedJob(tmp_path / "second", "--feature-columns", ",".join(held_out),
                             "--data", write_csv(tmp_path / "2.csv", draw_rows(2)),
                             "--init-model", first_job.model_directory)
    first_loss, second_loss = (compute_log_loss(job.predict_rows(held_out_path), labels)
                               for job in (first_job, second_job))
    assert second_loss < 1.02 * first_loss


def test_more_epochs_do_not_overfit_a_warm_start(tmp_path):
    held_out = draw_clicks(20_000, 9)
    held_out_path = write_csv(tmp_path / "held-out.csv", held_out)
    paths = [write_csv(tmp_path / f"{seed}.csv", draw_clicks(20_000, seed)) for seed in (1, 2)]
    first_job = FinishedJob(tmp_path / "first", "--model", "fm", "--data", paths[0])
    second_job = FinishedJob(tmp_path / "second", "--model", "fm", "--data", paths[1],
                             "--epochs", 5, "--init-model", first_job.model_directory)
    first_loss, second_loss = (compute_log_loss(job.predict_rows(held_out_path), held_out["label"])
                               for job in (first_job, second_job))
    assert second_loss < 1.02 * first_loss
