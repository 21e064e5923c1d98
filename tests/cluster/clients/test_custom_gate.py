"""The quality gate judges a custom model as it does a built-in one."""

import json

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job
from harness import DEFAULT_TIMEOUT_SECONDS
from planted_clicks import compute_sigmoid, draw_clicks, select_rows, write_csv

CARDINALITIES = (50, 20)


def draw_night(row_count, seed, bias=-1.5):
    return draw_clicks(row_count, seed, CARDINALITIES, bias)


def invert_effects(rows):
    """Reverses the order of the labels among the rows sorted by their click rate."""
    scores = sum((np.bincount(rows[name], rows["label"]) / np.bincount(rows[name]))[rows[name]]
                 for name in ("c0", "c1"))
    order = np.argsort(scores, kind="stable")
    labels = rows["label"].copy()
    labels[order] = rows["label"][order[::-1]]
    return rows | {"label": labels}


def train_unit(unit, reports_predictions=True, bias=-1.5):
    """Logistic regression, with one weight for each label."""
    examples = unit.examples
    labels = examples.labels.reshape(len(examples), -1)
    logits = examples.sum_rows_by_field(unit.pull("weights", examples.distinct_keys)).sum(1)
    probabilities = compute_sigmoid(logits[:, :labels.shape[1]].astype(float) + bias)
    weights = examples.weights[:, None]
    if reports_predictions:
        unit.set_predictions(probabilities.reshape(examples.labels.shape))
    else:
        losses = -weights * np.log(np.where(labels == 1, probabilities, 1 - probabilities))
        unit.set_loss(losses[~np.isnan(labels)].sum())
    gradients = np.zeros_like(logits)
    gradients[:, :labels.shape[1]] = np.nan_to_num(weights * (probabilities - labels))
    unit.update("weights", examples.keys, np.repeat(gradients, np.diff(examples.offsets), axis=0))


def run_night(directory, rows, validation_rows, *arguments, init_model=None,
              process_unit=train_unit):
    """Returns the report, also of a rejected model."""
    directory.mkdir()
    job = spotps.Job([spotps.Table("weights", "float32", 2, "adagrad", {"learning_rate": 0.3})],
                     data=write_csv(directory / "data.csv", rows), init_model=init_model,
                     validation=write_csv(directory / "validation.csv", validation_rows))
    try:
        run_custom_job(job, directory / "out", process_unit, ["--unit-size=1000", *arguments])
    except spotps.Error:
        assert (directory / "out/rejected-model").exists()
    return json.loads((directory / "out/report.json").read_text())


@pytest.mark.parametrize("reports_predictions", [True, False])
def test_sampled_non_clicks_do_not_hide_inverted_effects(tmp_path, reports_predictions):
    def draw_sampled_night(seed):
        rows = draw_night(2_000_000, seed, bias=-7)
        is_sampled = np.random.default_rng(100 + seed).random(len(rows["label"])) < 0.01
        return select_rows(rows, (rows["label"] == 1) | is_sampled)

    rows, validation_rows = draw_sampled_night(1), draw_sampled_night(2)
    for result, night in [("pass", rows), ("fail", invert_effects(rows))]:
        report = run_night(
            tmp_path / result, night, validation_rows, "--negative-sampling-rate=0.01",
            "--validation-negative-sampling-rate=0.01",
            process_unit=lambda unit: train_unit(unit, reports_predictions, bias=-7))
        assert report["gate_result"] == result


def test_one_heavy_row_makes_the_gate_inconclusive(tmp_path):
    rows, validation_rows = (draw_night(10_000, seed) | {"w": np.ones(10_000)} for seed in (1, 2))
    validation_rows["w"][np.flatnonzero(validation_rows["label"])[0]] = 10_000
    for name, arguments in [("rejected-model", []), ("model", ["--publish-inconclusive"])]:
        report = run_night(tmp_path / name, rows, validation_rows, "--weight-column=w", *arguments)
        assert report["gate_result"] == "inconclusive" and report["validation_is_weighted"]
        assert (tmp_path / name / "out" / name).exists()


def test_summed_loss_of_several_labels_is_judged(tmp_path):
    def run_labeled_night(name, rows, *arguments, **options):
        def add_conversions(rows):
            is_missing = np.arange(len(rows["label"])) % 3 == 0
            return rows | {"conversion": np.where(is_missing, "", rows["label"].astype(str))}

        return run_night(tmp_path / name, add_conversions(rows),
                         add_conversions(draw_night(40_000, 9)), "--label-column=label,conversion",
                         *arguments, process_unit=lambda unit: train_unit(unit, False), **options)

    assert run_labeled_night("sound", draw_night(20_000, 1))["gate_result"] == "pass"
    report = run_labeled_night("inverted", invert_effects(draw_night(20_000, 2)))
    assert "worse than a constant" in report["rejection_reason"]
    rows = draw_night(100_000, 3)
    np.random.default_rng(4).shuffle(rows["label"])
    report = run_labeled_night("shuffled", rows, "--max-regression=0.1",
                               init_model=tmp_path / "sound/out/model")
    assert "which it continues" in report["rejection_reason"]


@pytest.mark.parametrize("option", ["--ignore-columns=c0", "--feature-columns=c1"])
def test_init_model_is_scored_with_the_dropped_features(tmp_path, option):
    validation_rows = draw_night(20_000, 9)
    first = run_night(tmp_path / "first", draw_night(20_000, 1), validation_rows, "--cross=c0,c1")
    fields = {False: set(), True: set()}

    def record_fields(unit):
        fields[unit.reads_init_model].update(unit.examples.fields.tolist())
        train_unit(unit)

    report = run_night(tmp_path / "second", draw_night(20_000, 2), validation_rows, option,
                       init_model=tmp_path / "first/out/model", process_unit=record_fields)
    assert fields == {False: {1}, True: {0, 1, 2}}
    assert report["validation_init_model_loss"] == pytest.approx(first["validation_log_loss"])
    assert "which it continues" in report["rejection_reason"]

    del validation_rows["c0"]
    report = run_night(tmp_path / "third", draw_night(20_000, 2), validation_rows, option,
                       init_model=tmp_path / "first/out/model")
    assert report["gate_result"] == "pass"


@pytest.mark.parametrize("fault", ["shuffled", "constant"])
def test_labels_that_are_broken_in_the_validation_too_are_rejected(tmp_path, fault):
    run_night(tmp_path / "first", draw_night(20_000, 1), draw_night(2000, 9))
    nights = [draw_night(20_000, 2), draw_night(5000, 3)]
    for rows in nights:
        np.random.default_rng(4).shuffle(rows["label"])
        rows["label"] *= fault == "shuffled"
    report = run_night(tmp_path / "second", *nights, init_model=tmp_path / "first/out/model")
    assert "the labels of --validation are unrelated" in report["rejection_reason"]


def test_shuffled_night_is_rejected_if_its_units_report_only_a_loss(tmp_path):
    def run_loss_night(name, nights, *arguments, **options):
        return run_night(tmp_path / name, *nights, *arguments,
                         process_unit=lambda unit: train_unit(unit, False), **options)

    run_loss_night("first", [draw_night(20_000, 1), draw_night(40_000, 9)])
    options = {"init_model": tmp_path / "first/out/model"}
    nights = [draw_night(60_000, 2), draw_night(40_000, 3)]
    for rows in nights:
        np.random.default_rng(4).shuffle(rows["label"])
    assert "has no gain" in run_loss_night("shuffled", nights, **options)["rejection_reason"]
    for name, sound_nights, arguments in [
            ("forced", nights, ["--max-regression=inf"]),
            ("few rows", [draw_night(20_000, 2), draw_night(200, 3)], []),
            ("lower rate", [draw_night(60_000, seed, bias=-4.5) for seed in (2, 3)], [])]:
        assert run_loss_night(name, sound_nights, *arguments, **options)["gate_result"] == "pass"


def test_shuffled_training_labels_are_rejected_with_few_validation_rows(tmp_path):
    def add_weights(rows):
        return rows | {"w": np.random.default_rng(5).lognormal(0, 1, len(rows["label"]))}

    run_night(tmp_path / "first", add_weights(draw_night(20_000, 1)),
              add_weights(draw_night(20_000, 9)), "--weight-column=w")
    for result in ("pass", "fail"):
        rows = add_weights(draw_night(20_000, 2))
        if result == "fail":
            np.random.default_rng(4).shuffle(rows["label"])
        report = run_night(tmp_path / result, rows, add_weights(draw_night(1000, 3)),
                           "--weight-column=w", init_model=tmp_path / "first/out/model")
        assert report["gate_result"] == result
    assert "the labels of --data are unrelated" in report["rejection_reason"]


def test_init_model_that_cannot_be_scored_is_no_pass(tmp_path):
    def predict_nan(unit):
        if unit.reads_init_model:
            unit.set_predictions(np.full(len(unit.examples), np.nan))
        else:
            train_unit(unit)

    nights = [draw_night(5000, 1), draw_night(2000, 9)]
    run_night(tmp_path / "first", *nights)
    report = run_night(tmp_path / "second", *nights, init_model=tmp_path / "first/out/model",
                       process_unit=predict_nan)
    assert report["gate_result"] == "inconclusive"
    assert "and 0 with --init-model" in report["rejection_reason"]


def test_predictions_give_the_loss_if_later_metrics_have_none(tmp_path):
    def set_metrics_last(unit):
        train_unit(unit)
        unit.set_metrics(len(unit.examples))

    report = run_night(tmp_path / "night", draw_night(5000, 1), draw_night(2000, 9),
                       process_unit=set_metrics_last)
    assert report["validation_loss"] == pytest.approx(report["validation_log_loss"])


def test_validation_without_the_weight_column_is_reported_as_unweighted(tmp_path):
    report = run_night(tmp_path / "night", draw_night(5000, 1) | {"w": np.arange(5000) % 3},
                       draw_night(2000, 9), "--weight-column=w")
    assert report["validation_is_weighted"] is False


@pytest.mark.parametrize("has_weight_norm", [False, True])
def test_new_worker_scores_init_model_without_an_added_module(tmp_path, has_weight_norm):
    torch = pytest.importorskip("torch")
    spotps_torch = pytest.importorskip("spotps.torch")

    def make_network(has_tower):
        torch.manual_seed(1)
        network = torch.nn.ModuleDict({"linear": spotps_torch.FieldEmbedding("linear", 1)})
        if has_tower:
            layer = torch.nn.Linear(1, 1)
            network["tower"] = spotps_torch.Dense(
                "tower", torch.nn.utils.weight_norm(layer) if has_weight_norm else layer)
        return network

    def process_unit(network, unit):
        with spotps_torch.train_unit(network, unit):
            logits = network["linear"](unit.examples).sum(1)
            logits = (logits + network["tower"](logits) if "tower" in network else logits)[:, 0]
            if not unit.is_validation:
                torch.nn.functional.binary_cross_entropy_with_logits(
                    logits, torch.from_numpy(unit.examples.labels), reduction="sum").backward()
        unit.set_predictions(logits.detach().sigmoid())

    paths = {"data": write_csv(tmp_path / "data.csv", draw_night(4000, 1, bias=0)),
             "validation": write_csv(tmp_path / "validation.csv", draw_night(2000, 9, bias=0))}
    network = make_network(False)
    _, first = run_custom_job(spotps.Job(spotps_torch.make_tables(network), **paths),
                              tmp_path / "first", lambda unit: process_unit(network, unit),
                              ["--unit-size=500"])
    job = spotps.Job(spotps_torch.make_tables(make_network(True)), **paths,
                     init_model=tmp_path / "first/model")
    with spotps.LocalCluster(job, tmp_path / "second", arguments=["--unit-size=500"]) as cluster:
        for scores_init_model in [False, True]:
            network = make_network(True)
            with cluster.connect_worker() as worker:
                for unit in worker.units():
                    if unit.reads_init_model and not scores_init_model:
                        break
                    process_unit(network, unit)
                    unit.push()
        cluster.wait(DEFAULT_TIMEOUT_SECONDS)
        assert cluster.read_report()["validation_init_model_loss"] == pytest.approx(
            first["validation_log_loss"])
