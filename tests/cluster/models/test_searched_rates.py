"""The chosen rates suit duplicated rows."""

import json

import numpy as np
import pytest


def write_table(path, header, row_format, rows):
    path.write_text(header + "\n" + (row_format + "\n") * len(rows) % tuple(rows.ravel().tolist()))
    return path


def generate_clicks(row_count, seed):
    """Returns a label, five keys with signal and a unique request ID for each row."""
    weights = np.random.default_rng(0).normal(0, 0.5, (5, 2000))
    generator = np.random.default_rng(seed)
    keys = (2000 * generator.random((row_count, 5)) ** 3).astype(int)
    labels = generator.logistic(size=row_count) < weights[np.arange(5), keys].sum(1) - 2
    return np.column_stack([labels, keys, generator.integers(10**9, size=row_count)])


def write_clicks(path, rows):
    return write_table(path, "label,a,b,c,d,e,request", ",".join(["%d"] * 7), rows)


@pytest.fixture
def train_model(tmp_path, start_train):
    """train_model(output_name, *arguments) returns the job's report."""
    def run_job(output_name, *arguments):
        start_train("--workers", 1, *arguments,
                    output_directory=tmp_path / output_name).wait_for_success()
        return json.loads((tmp_path / output_name / "report.json").read_text())
    return run_job


def test_duplicated_rows_do_not_raise_learning_rate(tmp_path, train_model):
    rows = generate_clicks(2_000_000, seed=1)
    batches = rows.reshape(-1, 500, rows.shape[1])
    batches[9::10] = batches[8::10]
    arguments = ["--data", write_clicks(tmp_path / "clicks.csv", rows), "--validation",
                 write_clicks(tmp_path / "validation.csv", generate_clicks(100_000, seed=2))]
    loss = train_model("searched", *arguments)["validation_log_loss"]
    reference_loss = train_model("given", *arguments, "--learning-rate", 0.2)["validation_log_loss"]
    assert loss < 1.005 * reference_loss
