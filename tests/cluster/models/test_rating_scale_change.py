"""A warm start suits ratings whose scale has changed."""

import json

import numpy as np
import pytest

from harness import run_spotps


def write_ratings(path, row_count, seed, scale, offset=0):
    factors = np.random.default_rng(0).normal(0, 0.6, (700, 4))
    generator = np.random.default_rng(seed)
    users = generator.integers(500, size=row_count)
    items = generator.integers(500, 700, size=row_count)
    ratings = (factors[users] * factors[items]).sum(1) + generator.normal(3, 0.5, row_count)
    np.savetxt(path, np.column_stack([ratings * scale + offset, users, items]), fmt="%.3f,%d,%d",
               header="rating,user,item", comments="")
    return path


@pytest.fixture
def train_model(tmp_path, start_train):
    """train_model(output_name, *arguments) returns the job's report."""
    def run_job(output_name, *arguments):
        start_train("--workers", 1, *arguments,
                    output_directory=tmp_path / output_name).wait_for_success()
        return json.loads((tmp_path / output_name / "report.json").read_text())
    return run_job


def check_warm_start(directory, train_model, scale):
    train_model("first", "--model", "mf", "--data",
                write_ratings(directory / "1.csv", 30_000, 1, 1))
    arguments = ["--model", "mf", "--data", write_ratings(directory / "2.csv", 30_000, 2, scale),
                 "--validation", write_ratings(directory / "validation.csv", 10_000, 3, scale)]
    cold_report = train_model("cold", *arguments)
    warm_report = train_model("warm", *arguments, "--init-model", directory / "first" / "model")
    assert warm_report["validation_rmse"] < 1.05 * cold_report["validation_rmse"]
    output = run_spotps("predict", "--model", directory / "first" / "model",
                        "--data", directory / "validation.csv").stdout
    ratings = np.loadtxt(directory / "validation.csv", delimiter=",", skiprows=1)[:, 0]
    expected_rmse = np.sqrt(np.mean((np.array(output.split(), dtype=float) - ratings) ** 2))
    assert warm_report["validation_init_model_loss"] == pytest.approx(expected_rmse, rel=1e-3)


@pytest.mark.parametrize("scale", [0.05, 20, 100])
def test_warm_start_adapts_to_new_rating_scale(tmp_path, train_model, scale):
    check_warm_start(tmp_path, train_model, scale)


def test_warm_start_adapts_to_far_smaller_ratings(tmp_path, train_model):
    check_warm_start(tmp_path, train_model, 0.01)


def test_warm_start_keeps_a_mean_that_does_not_shrink(tmp_path, train_model):
    train_model("first", "--model", "mf", "--data",
                write_ratings(tmp_path / "1.csv", 30_000, 1, 1, 100))
    report = train_model(
        "warm", "--model", "mf", "--init-model", tmp_path / "first" / "model",
        "--data", write_ratings(tmp_path / "2.csv", 30_000, 2, 0.08, 102.76),
        "--validation", write_ratings(tmp_path / "validation.csv", 10_000, 3, 0.08, 102.76))
    assert report["validation_rmse"] < 0.06
