"""A bad model is kept under another name, and its job ends with exit status 3."""

import json
import shlex
import signal
import sys

import numpy as np
import pytest

from harness import read_export

SMALL_CLUSTER = ["--workers", 2, "--servers", 2, "--coordinator-count", 1]
LOSS_REPORTER = """
import sys
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.update("counts", [0], [[1]])
        unit.set_metrics(100, 100 * (0.7 if unit.clock < 10 else float(sys.argv[1])))
        unit.push()
"""
WORKER_WITHOUT_LOSS = """
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        if not unit.is_validation:
            unit.update("counts", [0], [[1]])
        unit.start_push()
"""


def write_clicks(path, row_count, seed, click_rates=(0.1, 0.4)):
    """Ad i has the click rate click_rates[i]."""
    generator = np.random.default_rng(seed)
    ads = generator.integers(2, size=row_count)
    labels = generator.random(row_count) < np.take(click_rates, ads)
    path.write_text("".join(f"{int(label)} {ad + 1}:1\n" for label, ad in zip(labels, ads)))
    return path


def check_rejection(train, expected_text):
    assert train.wait_for_exit() == 3
    output = train.output_directory
    assert expected_text in train.read_log()
    assert expected_text in json.loads((output / "report.json").read_text())["rejection_reason"]
    assert not (output / "model").exists()
    assert not (output / "cluster").exists()
    assert read_export(output / "rejected-model", float)


def start_custom_job(start_train, later_loss, clock_count, *arguments):
    command = shlex.join([sys.executable, "-c", LOSS_REPORTER, str(later_loss)])
    return start_train("--model", "custom", "--table", "counts:int64:1:add", "--partitions", 2,
                       "--clocks", clock_count, "--worker-command", command, *SMALL_CLUSTER,
                       *arguments)


def test_a_model_of_relabelled_clicks_is_rejected(start_train, tmp_path):
    validation = ["--validation", write_clicks(tmp_path / "validation", 2000, 1), *SMALL_CLUSTER]
    train = start_train("--data", write_clicks(tmp_path / "bad", 20000, 2, (0.01, 0.04)),
                        *validation)
    check_rejection(train, "worse than a constant prediction: on 2000 validation rows")
    start_train("--data", write_clicks(tmp_path / "good", 20000, 2), *validation).wait_for_success()
    assert "rejection_reason" not in train.read_report()


def test_a_model_that_is_worse_than_its_init_model_is_rejected(start_train, tmp_path):
    start_train("--data", write_clicks(tmp_path / "first", 20000, 1), *SMALL_CLUSTER,
                output_directory=tmp_path / "previous").wait_for_success()
    # Half of these labels are shuffled, so the model still beats the constant.
    arguments = ["--data", write_clicks(tmp_path / "second", 100_000, 2, (0.175, 0.325)),
                 "--validation", write_clicks(tmp_path / "validation", 50_000, 3),
                 "--init-model", tmp_path / "previous" / "model", *SMALL_CLUSTER]
    train = start_train(*arguments)
    check_rejection(train, "which it continues: on 50000 validation rows")
    report = train.read_report()
    assert report["validation_init_model_loss"] < report["validation_log_loss"] < \
        report["validation_base_log_loss"]
    start_train(*arguments, "--max-regression", 0.5).wait_for_success()


def test_a_custom_model_without_a_validation_loss_is_rejected(start_train):
    train = start_train("--model", "custom", "--table", "counts:int64:1:add", *SMALL_CLUSTER,
                        "--data", "synthetic:rows=1000", "--validation", "synthetic:rows=100",
                        "--worker-command", shlex.join([sys.executable, "-c", WORKER_WITHOUT_LOSS]))
    check_rejection(train, "no validation unit has reported a loss")


def test_a_model_that_fits_only_the_end_of_its_input_is_rejected(start_train, tmp_path):
    paths = [write_clicks(tmp_path / "day", 300_000, 1),
             write_clicks(tmp_path / "night", 100_000, 2, (0.4, 0.1))]
    # SGD forgets the earlier rows.
    train = start_train("--data", *paths, "--optimizer", "sgd", *SMALL_CLUSTER)
    check_rejection(train, "of its training rows")


@pytest.mark.parametrize("label", [0, 1])
def test_a_model_of_a_constant_label_is_rejected(start_train, tmp_path, label):
    path = write_clicks(tmp_path / "clicks", 100_000, 1, (label, label))
    check_rejection(start_train("--data", path, *SMALL_CLUSTER),
                    f"all 100000 training rows have the label {label}")


def test_a_few_unlucky_validation_rows_do_not_reject_a_model(start_train, tmp_path):
    (tmp_path / "validation").write_text("1 1:1\n0 2:1\n0 2:1\n0 1:1\n" * 2)
    train = start_train("--data", write_clicks(tmp_path / "clicks", 20000, 1), *SMALL_CLUSTER,
                        "--validation", tmp_path / "validation")
    train.wait_for_success()
    report = train.read_report()
    assert report["validation_log_loss"] > 1.3 * report["validation_base_log_loss"]


def test_a_model_is_published_after_its_input_is_deleted(start_train, tmp_path):
    path = write_clicks(tmp_path / "clicks", 20000, 1)
    train = start_train("--data", path, "--epochs", 1, "--unit-size", 2000,
                        "--compute-time-ms", 200, *SMALL_CLUSTER)
    train.wait_until(lambda: "partitions" in train.read_log(), "the job starts")
    train.send_signal(signal.SIGSTOP)
    train.wait_for_status(lambda status: status["phase"] == "sealed", "the job is sealed")
    path.unlink()
    train.send_signal(signal.SIGCONT)
    train.wait_for_success()
    assert "judged by its training loss alone" in train.read_log()


@pytest.mark.parametrize("option, violated_limit, met_limit", [
    ("--max-validation-loss", 0.5, 0.6), ("--max-calibration-error", 0.05, 0.3)])
def test_a_limit_tightens_the_gate(start_train, tmp_path, option, violated_limit, met_limit):
    arguments = ["--data", write_clicks(tmp_path / "clicks", 20000, 1), *SMALL_CLUSTER,
                 "--validation", write_clicks(tmp_path / "validation", 5000, 2, (0.1, 0.5))]
    check_rejection(start_train(*arguments, option, violated_limit), option)
    start_train(*arguments, option, met_limit).wait_for_success()


@pytest.mark.parametrize("later_loss", [5, 194, -1000])
def test_a_custom_model_with_a_diverged_loss_is_rejected(start_train, later_loss):
    check_rejection(start_custom_job(start_train, later_loss, 30), "training diverged")
    start_custom_job(start_train, later_loss, 30, "--max-loss-growth", 1000).wait_for_success()


def test_a_loss_may_settle_below_zero(start_train):
    start_custom_job(start_train, -20, 30).wait_for_success()


def test_an_exploding_loss_stops_the_job_early(start_train):
    train = start_custom_job(start_train, 3e6, 500, "--compute-time-ms", 10)
    check_rejection(train, "training diverged")
    unit_count = len(train.read_commits())
    assert unit_count < 500
    assert read_export(train.output_directory / "rejected-model") == {"counts": {0: (unit_count,)}}
