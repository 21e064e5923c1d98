"""A warm start's labels are checked against the model that it continues."""

import numpy as np
import pytest

from planted_clicks import FinishedJob, draw_clicks, select_rows, write_csv

ROW_COUNT = 20_000
REJECTION_TEXT = "the labels of --data are unrelated"


def draw_night(seed, fill_rate=0.3, **options):
    tags = np.where(np.random.default_rng(1000 + seed).random(ROW_COUNT) < fill_rate, "a", "")
    return draw_clicks(ROW_COUNT, seed, **options) | {"tag": tags, "w": np.ones(ROW_COUNT)}


@pytest.fixture(scope="module")
def warm_start(tmp_path_factory):
    directory = tmp_path_factory.mktemp("first")
    job = FinishedJob(directory / "out", "--weight-column", "w",
                      "--data", write_csv(directory / "night.csv", draw_night(1)))
    return ["--init-model", job.model_directory]


@pytest.mark.parametrize("has_validation", [False, True])
@pytest.mark.parametrize("change", ["none", "longer rows", "more epochs", "uneven weights"])
def test_only_shuffled_labels_are_rejected(tmp_path, warm_start, change, has_validation):
    fill_rate = 0.9 if change == "longer rows" else 0.3
    rows = draw_night(2, fill_rate)
    arguments = [*warm_start, "--epochs", 3 if change == "more epochs" else 1]
    if change == "uneven weights":
        rows["w"] = 1 + np.random.default_rng(3).pareto(1.1, ROW_COUNT)
    if has_validation:
        arguments += ["--validation",
                      write_csv(tmp_path / "held-out.csv", draw_night(3, fill_rate))]
    FinishedJob(tmp_path / "sound", *arguments, "--data", write_csv(tmp_path / "sound.csv", rows))
    np.random.default_rng(4).shuffle(rows["label"])
    job = FinishedJob(tmp_path / "shuffled", *arguments,
                      "--data", write_csv(tmp_path / "shuffled.csv", rows), expected_status=3)
    assert REJECTION_TEXT in job.log


@pytest.mark.parametrize("drift", ["click rate", "most effects", "new values", "few rows"])
def test_ordinary_drift_is_published(tmp_path, warm_start, drift):
    rows = draw_night(2, bias=-4 if drift == "click rate" else -1.5)
    if drift == "most effects":
        for name in ("c0", "c1", "c2"):
            rows[name] = rows[name].max() - rows[name]
    elif drift == "new values":
        for name in ("c0", "c1", "c2", "c3"):
            rows[name] += 5000
    elif drift == "few rows":
        rows = select_rows(rows, slice(50))
    FinishedJob(tmp_path / "out", *warm_start, "--data", write_csv(tmp_path / "night.csv", rows))


@pytest.mark.parametrize("arguments", [[], ["--learning-rate", 0.3]])
def test_model_without_signal_does_not_reject_the_next_night(tmp_path, arguments):
    rows = draw_clicks(ROW_COUNT, 1)
    np.random.default_rng(4).shuffle(rows["label"])
    first = FinishedJob(tmp_path / "first", *arguments,
                        "--data", write_csv(tmp_path / "1.csv", rows))
    FinishedJob(tmp_path / "second", "--init-model", first.model_directory,
                "--data", write_csv(tmp_path / "2.csv", draw_clicks(ROW_COUNT, 2)))


def test_aggregated_night_is_judged_by_its_counts(tmp_path):
    """Nearly every pair of values has one row of each label, so only the weights have signal."""
    def write_counts(seed):
        rows = draw_clicks(300_000, seed, (50, 40))
        cells, counts = np.unique(np.stack(list(rows.values())), axis=1, return_counts=True)
        return write_csv(tmp_path / f"{seed}.csv", dict(zip(rows, cells)) | {"w": counts})

    first = FinishedJob(tmp_path / "first", "--weight-column", "w", "--data", write_counts(1))
    FinishedJob(tmp_path / "second", "--init-model", first.model_directory,
                "--data", write_counts(2))


def test_inverted_labels_need_the_override_or_validation_rows(tmp_path, warm_start):
    def write_inverted_night(seed):
        rows = draw_night(seed)
        return write_csv(tmp_path / f"{seed}.csv", rows | {"label": 1 - rows["label"]})

    arguments = [*warm_start, "--data", write_inverted_night(2)]
    job = FinishedJob(tmp_path / "rejected", *arguments, expected_status=3)
    assert REJECTION_TEXT in job.log and "--max-regression inf" in job.log
    FinishedJob(tmp_path / "overridden", *arguments, "--max-regression", "inf")
    FinishedJob(tmp_path / "validated", *arguments, "--validation", write_inverted_night(3))


def test_equal_ratings_are_rejected_only_after_ratings_that_vary(tmp_path):
    def train_night(name, rows, *arguments, **options):
        return FinishedJob(tmp_path / name, "--model", "mf", "--epochs", 2, *arguments,
                           "--data", write_csv(tmp_path / f"{name}.csv", rows), **options)

    equal_rows = draw_clicks(5000, 2) | {"label": np.ones(5000, int)}
    first = train_night("varying", draw_clicks(ROW_COUNT, 1))
    job = train_night("rejected", equal_rows, "--init-model", first.model_directory,
                      expected_status=3)
    assert REJECTION_TEXT in job.log
    first = train_night("equal", draw_clicks(5000, 1) | {"label": equal_rows["label"]})
    train_night("published", equal_rows, "--init-model", first.model_directory)


def test_shuffled_ratings_are_rejected(tmp_path):
    first = FinishedJob(tmp_path / "first", "--model", "mf",
                        "--data", write_csv(tmp_path / "1.csv", draw_clicks(ROW_COUNT, 1)))
    rows = draw_clicks(ROW_COUNT, 2)
    np.random.default_rng(4).shuffle(rows["label"])
    job = FinishedJob(tmp_path / "second", "--model", "mf", "--init-model", first.model_directory,
                      "--data", write_csv(tmp_path / "2.csv", rows), expected_status=3)
    assert REJECTION_TEXT in job.log
