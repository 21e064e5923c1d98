"""What a warm start takes from its model."""

import json
import shutil

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY
from planted_clicks import FinishedJob, draw_clicks, write_csv


def write_ratings(path, row_count, seed):
    user_terms, item_terms = np.random.default_rng(0).normal(0, 0.6, (2, 600, 5))
    generator = np.random.default_rng(seed)
    users, items = generator.integers([[600], [200]], size=(2, row_count))
    ratings = (generator.normal(3.5, 0.3, row_count) + user_terms[users, 0] + item_terms[items, 0]
               + (user_terms[users, 1:] * item_terms[items, 1:]).sum(axis=1))
    return write_csv(path, {"user": users, "item": items, "rating": ratings.round(3)})


def test_small_nights_of_sound_ratings_do_not_degrade_the_model(tmp_path):
    arguments = ["--model", "mf",
                 "--validation", write_ratings(tmp_path / "held-out.csv", 10_000, 1)]
    warm_start = []
    errors = []
    for night, row_count in enumerate([60_000, 6000, 6000]):
        job = FinishedJob(tmp_path / f"out-{night}", *arguments, *warm_start, "--data",
                          write_ratings(tmp_path / f"night-{night}.csv", row_count, night + 2))
        warm_start = ["--init-model", job.model_directory]
        errors.append(job.read_report()["validation_rmse"])
    assert max(errors) < 1.01 * errors[0]


def write_night(path, row_count, seed, has_shuffled_labels=False):
    rows = draw_clicks(row_count, seed)
    if has_shuffled_labels:
        np.random.default_rng(seed).shuffle(rows["label"])
    return write_csv(path, rows)


@pytest.mark.parametrize("model", ["lr", "fm"])
def test_night_of_shuffled_labels_is_rejected(tmp_path, model):
    arguments = ["--model", model,
                 "--validation", write_night(tmp_path / "held-out.csv", 20_000, 1)]
    first = FinishedJob(tmp_path / "first", *arguments,
                        "--data", write_night(tmp_path / "first.csv", 50_000, 2))
    arguments += ["--init-model", first.model_directory]
    FinishedJob(tmp_path / "sound", *arguments,
                "--data", write_night(tmp_path / "sound.csv", 50_000, 3))
    job = FinishedJob(tmp_path / "shuffled", *arguments, "--data",
                      write_night(tmp_path / "shuffled.csv", 50_000, 3, has_shuffled_labels=True),
                      expected_status=3)
    assert "the labels of --data are unrelated" in job.log


def test_warm_start_raises_a_rate_that_is_far_too_low(tmp_path):
    first = FinishedJob(tmp_path / "first", "--data",
                        write_night(tmp_path / "first.csv", 50_000, 1, has_shuffled_labels=True))
    second = FinishedJob(tmp_path / "second", "--init-model", first.model_directory,
                         "--data", write_night(tmp_path / "second.csv", 50_000, 2))
    assert first.read_column_groups()[0]["learning_rate"] < 0.05
    assert second.read_column_groups()[0]["learning_rate"] > 0.1


def test_warm_start_changes_the_penalties_of_an_inherited_optimizer(tmp_path):
    data = ["--data", write_night(tmp_path / "night.csv", 5000, 1)]
    first = FinishedJob(tmp_path / "first", *data, "--optimizer", "ftrl", "--l1", 1)
    group = FinishedJob(tmp_path / "second", *data, "--init-model", first.model_directory,
                        "--l1", 2, "--l2", 3).read_column_groups()[0]
    assert (group["l1"], group["l2"]) == (2, 3)
    assert "--l1 requires --optimizer ftrl" in FinishedJob(
        tmp_path / "cold", *data, "--l1", 2, expected_status=1).log


def test_warm_start_drops_the_rates_of_release_0_1(tmp_path):
    directory = shutil.copytree(FIXTURE_DIRECTORY / "models-v1" / "criteo-lr", tmp_path / "old")
    manifest_path = directory / "model" / "model.json"
    manifest = json.loads(manifest_path.read_text())
    manifest["job_settings"] |= {"learning-rate": "0.5", "damping": "3"}
    manifest_path.write_text(json.dumps(manifest))
    job = FinishedJob(tmp_path / "out", "--data", directory / "input.txt",
                      "--init-model", directory / "model")
    assert "keeping the model's" not in job.log
    assert job.read_column_groups()[0]["learning_rate"] != 0.5


def test_rate_returns_after_a_drifting_night(tmp_path):
    first = FinishedJob(tmp_path / "first",
                        "--data", write_night(tmp_path / "first.csv", 50_000, 2))
    paths = [write_csv(tmp_path / f"drift-{index}.csv",
                       draw_clicks(10_000, 10 + index, weight_seed=index // 3))
             for index in range(5)]
    drifting = FinishedJob(tmp_path / "drifting", "--data", *paths,
                           "--init-model", first.model_directory)
    warm_start = ["--init-model", drifting.model_directory]
    last = FinishedJob(tmp_path / "last", *warm_start,
                       "--data", write_night(tmp_path / "last.csv", 50_000, 3))
    first_rate, drifting_rate, last_rate = (
        job.read_column_groups()[0]["learning_rate"] for job in (first, drifting, last))
    assert last_rate < 1.3 * first_rate < drifting_rate

    shuffled = FinishedJob(
        tmp_path / "shuffled", *warm_start,
        "--data", write_night(tmp_path / "shuffled.csv", 50_000, 3, has_shuffled_labels=True),
        "--validation", write_csv(tmp_path / "held-out.csv", draw_clicks(20_000, 1, weight_seed=1)),
        expected_status=3)
    assert "the labels of --data are unrelated" in shuffled.log
