"""A warm start suits ratings whose scale has changed."""

import json

import numpy as np
import pytest


def write_ratings(path, row_count, seed, scale):
    factors = np.random.default_rng(0).normal(0, 0.6, (700, 4))
    generator = np.random.default_rng(seed)
    users = generator.integers(500, size=row_count)
    items = generator.integers(500, 700, size=row_count)
    ratings = (factors[users] * factors[items]).sum(1) + generator.normal(3, 0.5, row_count)
    np.savetxt(path, np.column_stack([ratings * scale, users, items]), fmt="%.3f,%d,%d",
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


@pytest.mark.parametrize("scale", [0.05, 20, 100])
def test_warm_start_adapts_to_new_rating_scale(tmp_path, train_model, scale):
    check_warm_start(tmp_path, train_model, scale)


def test_warm_start_adapts_to_far_smaller_ratings(tmp_path, train_model):
    check_warm_start(tmp_path, train_model, 0.01)
