"""The quality gate rejects shuffled labels if the mean feature count rises."""

import numpy as np
import pytest

from planted_clicks import FinishedJob, draw_clicks, write_csv


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/longer-rows-hide-shuffled-labels.md")
def test_shuffled_labels_in_longer_rows_are_rejected(tmp_path):
    def write_rows(seed, fill_rate, is_shuffled=False):
        generator = np.random.default_rng(1000 + seed)
        rows = draw_clicks(20_000, seed)
        rows["tag"] = np.where(generator.random(20_000) < fill_rate, "a", "")
        if is_shuffled:
            generator.shuffle(rows["label"])
        return write_csv(tmp_path / f"{seed}.csv", rows)

    first_job = FinishedJob(tmp_path / "first", "--data", write_rows(1, 0.3))
    for fill_rate in (0.3, 0.9):
        FinishedJob(tmp_path / f"fill-{fill_rate}", "--data", write_rows(2, fill_rate, True),
                    "--validation", write_rows(3, fill_rate),
                    "--init-model", first_job.model_directory, expected_status=3)
