"""Small versions of benchmarks/quality: real clusters against the sequential reference."""

import json
import signal
import subprocess

import numpy as np
import pytest

from harness import SPOTPS_BINARY, run_spotps
from model_files import load_records
from paced_job import FULL_SPEED, WORKER_COUNT, PacedJob

REFERENCE_SETTINGS = {
    "lr": ["0.03,1", "0.07,1", "0.1,4"],
    "fm": ["0.07,4,0.02,3,0.003,0", "0.07,4,0.035,3,0.005,0"],
    "mf": ["0.1,1,0.06,0.1,0.03,0.003", "0.1,1,0.06,0.1,0.03,0.01"],
}
SMALL_CLUSTER = ["--workers", 3, "--servers", 2, "--coordinator-count", 1]


def compute_reference(model, data, validation):
    return json.loads(subprocess.check_output(
        [SPOTPS_BINARY.with_name("sequential_reference"), "--model", model, "--data", data,
         "--validation", validation, "--epochs", "20" if model == "mf" else "1",
         "--max-keys", "4000000", "--setting", *REFERENCE_SETTINGS[model]]))


def run_train(output_directory, *arguments):
    """Returns the report."""
    run_spotps("train", *SMALL_CLUSTER, "--output", output_directory, *arguments)
    return json.loads((output_directory / "report.json").read_text())


@pytest.mark.parametrize("model, parameters, max_excess", [
    ("lr", "rows=200000", 0.002),
    ("lr", "rows=100000,sorted_by_label=1", 0.005),
    ("lr", "rows=100000,uneven_lengths=1", 0.005),
    ("fm", "rows=100000,pairwise=1,real_values=1", 0.005),
    ("mf", "rows=100000,ratings=1,users=500,items=200,rank=4", 0.01),
])
def test_loss_matches_sequential_training_through_revocations(start_train, tmp_path, model,
                                                              parameters, max_excess):
    data = f"synthetic:seed=11,{parameters}"
    validation = f"{data},held_out=1,rows=50000,soft_labels={int(model != 'mf')}"
    job = PacedJob(start_train, tmp_path, ["--model", model, "--data", data, "--validation",
                                           validation], ["--coordinator-count", 1])
    job.train.wait_for_status(lambda status: status["worker_count"] == WORKER_COUNT)
    job.train.signal_process("worker", 0, signal.SIGKILL)
    job.train.signal_process("worker", 1, signal.SIGTERM)
    job.train.wait_for_status(lambda status: status["counters"]["revocation_count"] >= 2,
                              "both revocations")
    job.set_speed(FULL_SPEED)
    job.train.wait_for_success()

    report = job.train.read_report()
    reference = compute_reference(model, data.replace(",sorted_by_label=1", ""), validation)
    loss = report["validation_rmse" if model == "mf" else "validation_log_loss"]
    assert loss <= reference["loss"] * (1 + max_excess)


@pytest.mark.parametrize("parameters",
                         ["drift=0.8,max_cardinality=20000", "ad_log=1,click_rate=0.1"],
                         ids=["late keys", "drifting day"])
def test_many_rows_in_flight_keep_the_sequential_gain(tmp_path, parameters):
    data = f"synthetic:seed=11,rows=2000000,{parameters}"
    validation = f"{data},held_out=1,rows=50000,soft_labels=1"
    report = run_train(tmp_path / "out", "--data", data, "--validation", validation)
    reference = compute_reference("lr", data, validation)
    assert reference["base_loss"] - report["validation_log_loss"] >= 0.98 * (
        reference["base_loss"] - reference["loss"])


@pytest.mark.parametrize("optimizer", ["sgd", "adagrad", "ftrl"])
def test_other_optimizers_learn(tmp_path, optimizer):
    penalty_arguments = ["--l1", 1, "--l2", 1] if optimizer == "ftrl" else []
    report = run_train(tmp_path / "out", "--data", "synthetic:rows=50000", "--optimizer", optimizer,
                       "--validation", "synthetic:rows=20000,held_out=1", *penalty_arguments)
    assert report["validation_log_loss"] < 0.93 * report["validation_base_log_loss"]
    zero_fraction = np.mean(load_records(tmp_path / "out" / "model")["values"] == 0)
    assert zero_fraction > 0.5 if optimizer == "ftrl" else zero_fraction < 0.01


def test_ratings_of_any_scale_sorted_by_user_are_fitted(tmp_path):
    generator = np.random.default_rng(1)
    products = generator.normal(size=(150, 2)) @ generator.normal(size=(2, 100))
    data_path = tmp_path / "ratings.csv"
    data_path.write_text("user,item,rating\n" + "".join(
        f"{user},{item},{1e5 + 300 * product:.1f}\n"
        for (user, item), product in np.ndenumerate(products)))
    report = run_train(tmp_path / "out", "--model", "mf", "--data", data_path,
                       "--validation", data_path)
    assert report["validation_rmse"] < 0.15 * report["validation_base_rmse"]


@pytest.mark.parametrize("option", ["--model=lr", "--model=fm", "--optimizer=sgd"])
def test_values_of_any_scale_are_fitted(tmp_path, option):
    generator = np.random.default_rng(1)
    values = generator.normal(size=(20000, 3))
    labels = generator.logistic(size=len(values)) < values.sum(axis=1)
    data_path = tmp_path / "data.csv"
    np.savetxt(data_path, np.column_stack([labels, values * [1e-3, 1e-3, 1e6]]), fmt="%g",
               delimiter=",", header="click,a,b,price", comments="")
    report = run_train(tmp_path / "out", option, "--data", data_path,
                       "--validation", data_path, "--real-columns", "a,b,price")
    planted_loss = np.logaddexp(0, np.where(labels, -1, 1) * values.sum(axis=1)).mean()
    # Without any one of the three columns the loss is over 10% higher.
    assert report["validation_log_loss"] < 1.05 * planted_loss


@pytest.mark.parametrize("arguments, expected_text", [
    (["--optimizer", "adagrad", "--learning-rate", 100], "of its training rows"),
    (["--model", "fm", "--optimizer", "sgd", "--factor-learning-rate", 1000], "overflowed"),
], ids=["finite", "overflow"])
def test_divergence_fails_the_job_without_a_model(tmp_path, arguments, expected_text):
    result = run_spotps("train", "--data", "synthetic:rows=20000,max_cardinality=50",
                        "--max-loss-growth", "inf",
                        *SMALL_CLUSTER, "--output", tmp_path / "out", *arguments, check=False)
    assert result.returncode != 0
    assert "training diverged" in result.stderr and expected_text in result.stderr
    assert not (tmp_path / "out" / "model").exists()
