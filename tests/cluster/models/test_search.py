"""The search chooses settings for the whole job, although it sees only a sample."""

import numpy as np

from planted_clicks import FinishedJob


def write_user_clicks(path, row_count, seed):
    """Clicks depend on one of 60,000 users. The other 38 fields have no signal."""
    generator = np.random.default_rng(seed)
    users = generator.integers(60_000, size=row_count)
    scores = np.random.default_rng(0).normal(-1.5, 1.2, 60_000)[users]
    with path.open("w") as file:
        for rows in np.array_split(np.arange(row_count), 20):
            contexts = generator.integers(20, size=(len(rows), 38)) + 20 * np.arange(38)
            cells = np.column_stack([generator.logistic(size=len(rows)) < scores[rows], contexts,
                                     1000 + users[rows]])
            file.write(("%d" + " %d:1" * 39 + "\n") * len(rows) % tuple(cells.ravel().tolist()))
    return path


def test_default_job_learns_keys_that_are_rare_in_the_sample(tmp_path):
    arguments = ["--data", write_user_clicks(tmp_path / "train.svm", 900_000, 1),
                 "--validation", write_user_clicks(tmp_path / "held-out.svm", 30_000, 2)]
    default_loss, fixed_loss = (
        FinishedJob(tmp_path / name, *arguments, *options).read_report()["validation_log_loss"]
        for name, options in (("default", []), ("fixed", ["--learning-rate", 0.4])))
    assert default_loss < 1.005 * fixed_loss
