"""The validation figures and the labels of a custom job."""

import json

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

TABLES = [spotps.Table("unused")]


def write_ratings(path, labels, weights=None):
    weights = np.ones(len(labels)) if weights is None else weights
    path.write_text("label,w,item\n" + "".join(
        f"{label},{weight},a\n" for label, weight in zip(labels, weights)))
    return path


def validate_ratings(directory, report_loss, labels=np.arange(1000) % 5, weights=None):
    """Returns the report, also of a rejected model."""
    path = write_ratings(directory / "ratings.csv", labels, weights)
    try:
        run_custom_job(spotps.Job(TABLES, data=path, validation=path), directory / "out",
                       lambda unit: unit.is_validation and report_loss(unit),
                       ["--weight-column=w", "--unit-size=100"])
    except spotps.Error:
        pass
    return json.loads((directory / "out" / "report.json").read_text())


def test_row_weights_count_between_validation_units(tmp_path):
    labels, weights = np.repeat([2, 3, 7], 400), np.repeat([1, 20, 0], 400)
    report = validate_ratings(
        tmp_path, lambda unit: unit.set_loss(unit.examples.labels**2 @ unit.examples.weights),
        labels, weights)
    assert report["validation_example_count"] == len(labels)
    assert report["validation_loss"] == pytest.approx(np.average(labels**2, weights=weights))
    assert report["validation_mean_label"] == pytest.approx(np.average(labels, weights=weights))


@pytest.mark.parametrize("report_loss, expected_loss", [
    (lambda unit: unit.set_loss(0), 0),
    (lambda unit: unit.clock % 2 and unit.set_loss(len(unit.examples)), 1),
    (lambda unit: unit.set_metrics(len(unit.examples)), None)], ids=["zero", "some", "none"])
def test_only_reported_losses_count(tmp_path, report_loss, expected_loss):
    report = validate_ratings(tmp_path, report_loss)
    assert report.get("validation_loss") == expected_loss
    assert (tmp_path / "out" / "model").exists() == (expected_loss is not None)


@pytest.mark.parametrize("click_weight, expected_mean_label", [(1, 0.25), (3, 0.5)])
def test_omitted_label_sum_is_that_of_the_validation_rows(tmp_path, click_weight,
                                                          expected_mean_label):
    labels = (np.arange(1000) % 4 == 0).astype(int)
    report = validate_ratings(
        tmp_path, lambda unit: unit.set_metrics(len(unit.examples), 0.1 * len(unit.examples)),
        labels, np.where(labels, click_weight, 1))
    assert report["validation_mean_label"] == pytest.approx(expected_mean_label)
    assert (tmp_path / "out" / "model").exists()


@pytest.mark.parametrize("labels, arguments", [([-1, 0, 1], ["--label-type=real"]),
                                               ([-2, 0, 2], [])], ids=["given", "detected"])
def test_read_examples_uses_the_label_type_of_the_model(tmp_path, labels, arguments):
    job = spotps.Job(TABLES, data=write_ratings(tmp_path / "train.csv", labels * 20))
    model, _ = run_custom_job(job, tmp_path / "out", lambda unit: None,
                              [*arguments, "--unit-size=60"])
    (examples,) = spotps.read_examples(write_ratings(tmp_path / "test.csv", [-1, 0, 1]), model)
    assert examples.labels.tolist() == [-1, 0, 1]


@pytest.mark.parametrize("arguments, expected_losses",
                         [([], {2}), (["--max-regression=0.1"], {1, 2})])
def test_program_without_predictions_scores_its_init_model_on_request(tmp_path, arguments,
                                                                      expected_losses):
    path = write_ratings(tmp_path / "ratings.csv", np.arange(100) % 5)
    losses = set()

    def report_night(unit):
        if unit.is_validation:
            night = int(unit.pull("rows", [0])[0, 0]) // 100
            assert night == 1 or not unit.reads_init_model
            losses.add(night)
            unit.set_loss(night * len(unit.examples))
        else:
            unit.update("rows", [0], [[len(unit.examples)]])

    for name, init_model in [("first", None), ("second", tmp_path / "first/model")]:
        losses.clear()
        job = spotps.Job([spotps.Table("rows", "int64", optimizer="add")], data=path,
                         validation=path, init_model=init_model)
        _, report = run_custom_job(job, tmp_path / name, report_night,
                                   ["--ignore-columns=w", *arguments])
    assert losses == expected_losses and report["validation_loss"] == pytest.approx(2)
    assert report.get("validation_init_model_loss") == (pytest.approx(1) if arguments else None)
