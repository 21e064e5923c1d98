"""Several labels, from the readers to the gate."""

import gzip
import json
import pickle
import re

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job
from dashboard_page import fetch_metrics, read_dashboard_url
from harness import run_spotps, wait_until
from parquet_files import write_parquet_files
from planted_clicks import FinishedJob, compute_log_loss, compute_sigmoid, write_csv
from standing_cluster import StandingCluster

LABELS = ["click", "conversion"]
LABEL_OPTION = ["--label-column", "click,conversion"]
NETWORK = ["--model", "dcn", "--embedding-dimension", 8, "--cross-layers", 1, "--cross-rank", 8,
           "--hidden-units", "32,16"]
SLOW_JOB = ["--workers=1", "--servers=2", "--coordinator-count=1", "--unit-size=100",
            "--compute-time-ms=300"]


class Log:
    """A conversion is known only after a click, and a tenth of the clicks are unknown too."""

    def __init__(self, row_count, seed):
        effects = np.random.default_rng(0).normal(size=(2, 2, 12))
        random = np.random.default_rng(seed)
        self.user, self.item = random.integers(12, size=(2, row_count))
        self.probabilities = compute_sigmoid(
            effects[:, 0, self.user] + effects[:, 1, self.item] - [[0], [1]]).T
        self.labels = (random.random((row_count, 2)) < self.probabilities).astype(float)
        self.labels[self.labels[:, 0] == 0, 1] = np.nan
        self.labels[random.random(row_count) < 0.1, 0] = np.nan

    def make_columns(self, missing_value=""):
        click, conversion = ([missing_value if np.isnan(label) else int(label) for label in labels]
                             for labels in self.labels.T)
        return {"user": self.user.tolist(), "conversion": conversion, "item": self.item.tolist(),
                "click": click}

    def write(self, path):
        return write_csv(path, self.make_columns())

    def compute_losses(self, predictions):
        return [compute_log_loss(predictions[is_present, index], self.labels[is_present, index])
                for index, is_present in enumerate(~np.isnan(self.labels.T))]

    def count_labels(self):
        return (~np.isnan(self.labels)).sum(axis=0).tolist()


def read_labels(path, **options):
    batches = list(spotps.read_examples(path, row_count=100, **options))
    return np.concatenate([pickle.loads(pickle.dumps(batch)).labels for batch in batches]), batches


@pytest.mark.parametrize("form", ["csv", "quoted", "gzip", "parquet", "binary", "criteo"])
def test_every_format_has_all_labels_and_no_feature_of_them(tmp_path, form):
    log = Log(3000, 1)
    path = log.write(tmp_path / "rows.csv")
    expected_keys = np.concatenate([batch.keys for batch in spotps.read_examples(
        write_csv(tmp_path / "features.csv", {"user": log.user, "item": log.item}),
        has_labels=False)])
    if form == "quoted":
        write_csv(path, log.make_columns('"NA"'))
    elif form == "gzip":
        path.write_bytes(gzip.compress(path.read_bytes()))
    elif form == "parquet":
        write_parquet_files((path, log.make_columns(None), {"row_group_size": 700}))
    elif form == "criteo":
        names = [f"I{index}" for index in range(1, 14)] + [f"C{index}" for index in range(1, 27)]
        columns = log.make_columns()
        write_csv(path, {name: columns[name] for name in LABELS} | dict.fromkeys(names, log.user))
    if form in ("binary", "criteo"):
        run_spotps("convert", "--data", path, *LABEL_OPTION, "--output", tmp_path / "rows.bin",
                   "--format", "criteo" if form == "criteo" else "csv")
        path = tmp_path / "rows.bin"
    labels, batches = read_labels(path, label_column=LABELS)
    np.testing.assert_array_equal(labels, log.labels)
    keys = np.concatenate([batch.keys for batch in batches])
    assert len(keys) == 39 * 3000 if form == "criteo" else keys.tolist() == expected_keys.tolist()


def test_row_of_empty_cells_is_skipped_but_not_a_row_without_labels(tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("a,b,x\n1,,p\n,,\n,,q\n\\N,true,r\n")
    np.testing.assert_array_equal(read_labels(path, label_column="a,b")[0],
                                  [[1, np.nan], [np.nan, np.nan], [np.nan, 1]])


def test_sampling_rate_weighs_only_rows_whose_first_label_is_0(tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("a,b,x\n1,0,p\n0,1,q\n,0,r\n")
    run_spotps("convert", "--data", path, "--label-column=a,b", "--negative-sampling-rate=0.25",
               "--output", tmp_path / "rows.bin")
    assert next(spotps.read_examples(tmp_path / "rows.bin")).weights.tolist() == [1, 4, 1]


def test_name_with_a_comma_is_one_label(tmp_path):
    path = tmp_path / "rows.tsv"
    path.write_text("a,b\tx\n1\tp\n0\tq\n")
    assert read_labels(path, label_column="a,b")[0].tolist() == [1, 0]


@pytest.mark.parametrize("arguments, message", [
    (["--model", "lr", *LABEL_OPTION], "--model lr trains one label"),
    ([*NETWORK, "--label-column", "click,sale"], 'the label column "sale" is missing'),
    ([*NETWORK, "--label-column", "click,Click"], "expected at most 16 different names"),
    ([*NETWORK, *LABEL_OPTION, "--real-columns", "conversion"], "which is the label"),
    ([*NETWORK, *LABEL_OPTION, "--weight-column", "conversion"], "which is the label"),
    ([*NETWORK, "--label-column", "click,item"], 'rows.csv:3: column "item": label is "8"')])
def test_wrong_labels_are_refused_before_training(tmp_path, arguments, message):
    result = run_spotps("train", "--data", Log(100, 1).write(tmp_path / "rows.csv"), *arguments,
                        "--output", tmp_path / "out", check=False)
    assert result.returncode == 1 and message in result.stderr


@pytest.fixture(scope="module")
def first_night(tmp_path_factory):
    directory = tmp_path_factory.mktemp("first-night")
    held_out = Log(8000, 2)
    path = held_out.write(directory / "held-out.csv")
    job = FinishedJob(directory / "out", *NETWORK, *LABEL_OPTION, "--validation", path, "--data",
                      Log(30_000, 1).write(directory / "train.csv"))
    return job, held_out, path


def test_every_scorer_has_each_label_of_a_model_near_the_planted_one(first_night):
    job, held_out, path = first_night
    output = run_spotps("predict", "--model", job.model_directory, "--data", path,
                        "--keep-columns", "user").stdout
    table = np.array([line.split("\t") for line in output.splitlines()], dtype=float)
    assert table[:, 0].tolist() == held_out.user.tolist()
    predictions = table[:, 1:]
    losses = held_out.compute_losses(predictions)
    assert losses == pytest.approx(held_out.compute_losses(held_out.probabilities), rel=0.02)

    report = job.read_report()
    evaluation = json.loads(run_spotps("evaluate", "--model", job.model_directory, "--data", path,
                                       "--slice-by", "item", "--json").stdout)
    for labels in (report["validation_labels"], evaluation["labels"]):
        assert list(labels) == LABELS
        assert [labels[name]["log_loss"] for name in LABELS] == pytest.approx(losses, rel=1e-5)
        assert [labels[name]["example_count"] for name in LABELS] == held_out.count_labels()
    assert sum(figures["labels"]["conversion"]["example_count"]
               for figures in evaluation["slices"].values()) == held_out.count_labels()[1]
    assert [report["progressive_labels"][name]["example_count"]
            for name in LABELS] == Log(30_000, 1).count_labels()

    model = spotps.load_model(job.model_directory)
    predictor = spotps.Predictor(model)
    rows = [{"user": user, "item": item, "conversion": 1}
            for user, item in zip(held_out.user, held_out.item)]
    assert predictor.labels == LABELS and predictor.columns == ["user", "item"]
    assert predictor.predict(rows) == pytest.approx(predictions, abs=1e-6)
    assert predictor.predict([]).shape == (0, 2)
    network = pytest.importorskip("spotps.torch").load_network(model)
    assert network(spotps.Featurizer(model).encode(rows)).detach().numpy() == pytest.approx(
        predictions, abs=1e-5)


def test_prediction_needs_no_label_and_marks_a_bad_row(first_night, tmp_path):
    path = tmp_path / "rows.csv.gz"
    path.write_bytes(gzip.compress(b"user,item\n1,2\n1,2,3\n1,2\n"))
    lines = run_spotps("predict", "--model", first_night[0].model_directory, "--data", path,
                       "--max-bad-rows", 1).stdout.splitlines()
    assert lines[1] == "nan\tnan" and lines[0] == lines[2] and lines[0].count("\t") == 1


@pytest.mark.parametrize("labels", ["click", "conversion,click", "click,conversion,item"])
@pytest.mark.parametrize("is_converted", [False, True])
def test_other_labels_than_the_models_are_refused(first_night, tmp_path, labels, is_converted):
    job, _, path = first_night
    input_arguments = ["--data", write_csv(tmp_path / "rows.csv", {
        "user": [1, 2], "item": [0, 1], "click": [0, 1], "conversion": [0, 1]}),
        "--label-column", labels]
    if is_converted:
        run_spotps("convert", *input_arguments, "--output", tmp_path / "rows.bin")
        input_arguments = ["--data", tmp_path / "rows.bin"]
    for arguments in (["evaluate", "--model", job.model_directory],
                      ["train", *NETWORK, "--init-model", job.model_directory, "--output",
                       tmp_path / "out"]):
        result = run_spotps(*arguments, *input_arguments, check=False)
        assert result.returncode == 1 and 'the model are "click,conversion"' in result.stderr


def test_warm_start_inherits_the_labels(first_night, tmp_path):
    first_job, held_out, path = first_night
    job = FinishedJob(tmp_path / "out", *NETWORK, "--init-model", first_job.model_directory,
                      "--data", Log(10_000, 3).write(tmp_path / "train.csv"), "--validation", path)
    labels = job.read_report()["validation_labels"]
    for name, figures in first_job.read_report()["validation_labels"].items():
        assert labels[name]["init_model_loss"] == pytest.approx(figures["log_loss"], rel=1e-4)
        assert labels[name]["log_loss"] < 1.02 * figures["log_loss"]


def test_workers_predict_each_label_of_many_validation_rows(first_night, start_spotps, tmp_path):
    initial_model = first_night[0].model_directory
    path = Log(110_000, 4).write(tmp_path / "held-out.csv")
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join([*lines[:500], "1,7,1,1\n", *lines[500:]]))
    submitter, _ = StandingCluster(start_spotps, tmp_path).start_job("out", [
        *NETWORK, "--servers=3", "--init-model", initial_model, "--validation", path,
        "--max-bad-rows=1", "--data", Log(5000, 3).write(tmp_path / "train.csv")])
    submitter.wait_for_success()
    assert "the workers have predicted 110001 validation rows" in submitter.read_log()
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    for model, figure in [(tmp_path / "out/model", "log_loss"), (initial_model, "init_model_loss")]:
        labels = json.loads(run_spotps("evaluate", "--model", model, "--data", path,
                                       "--max-bad-rows", 1, "--json").stdout)["labels"]
        for name, figures in report["validation_labels"].items():
            assert figures[figure] == pytest.approx(labels[name]["log_loss"], rel=1e-5)


@pytest.mark.parametrize("fault, has_validation, message", [
    ("flipped", True, "unrelated or opposed"), ("flipped", False, "unrelated or opposed"),
    ("missing", False, "it is missing in all measured training rows")])
def test_gate_rejects_a_fault_of_the_second_label(first_night, tmp_path, fault, has_validation,
                                                  message):
    first_job, _, path = first_night
    log = Log(10_000, 3)
    log.labels[:, 1] = 1 - log.labels[:, 1] if fault == "flipped" else np.nan
    job = FinishedJob(tmp_path / "out", *NETWORK, "--init-model", first_job.model_directory,
                      "--data", log.write(tmp_path / "train.csv"),
                      *(["--validation", path] if has_validation else []), expected_status=3)
    assert 'label "conversion": ' in job.log and message in job.log


@pytest.mark.parametrize("is_grouped", [True, False], ids=["grouped", "constant"])
def test_input_grouped_by_the_second_label_is_shuffled(first_night, tmp_path, is_grouped):
    log = Log(12_000, 3)
    log.labels[:, 0] = np.random.default_rng(1).random(12_000) < log.probabilities[:, 0]
    log.labels[:, 1] = is_grouped * (np.random.default_rng(2).random(12_000) < 0.3)
    log.labels[:, 1] = np.sort(log.labels[:, 1].reshape(4, -1)).ravel()
    job = FinishedJob(tmp_path / "out", *NETWORK, *LABEL_OPTION, "--data",
                      log.write(tmp_path / "train.csv"))
    assert job.read_report()["input_order"] == ("shuffle" if is_grouped else "time")
    conversions = job.predict_rows(first_night[2])[1::2]
    assert conversions.mean() == pytest.approx(log.labels[:, 1].mean(), abs=0.05)


def test_summary_names_a_label_without_validation_rows(tmp_path):
    held_out = Log(1000, 2)
    held_out.labels[:, 1] = np.nan
    job = FinishedJob(tmp_path / "out", *NETWORK, *LABEL_OPTION, "--data",
                      Log(5000, 1).write(tmp_path / "train.csv"), "--validation",
                      held_out.write(tmp_path / "held-out.csv"))
    assert "Validation of click: log-loss" in job.log
    assert "Validation of conversion: none" in job.log


def test_metrics_name_each_label(start_train, tmp_path):
    train = start_train(*NETWORK, *LABEL_OPTION, "--data", Log(5000, 1).write(tmp_path / "a.csv"),
                        *SLOW_JOB)
    url = read_dashboard_url(train)
    series = 'spotps_auc{rows="recent",label_index="1",label="conversion"}'
    assert 0 < wait_until(lambda: fetch_metrics(url).get(series)) < 1
    assert train.get_status()["label_names"] == LABELS


def test_dashboard_has_a_figure_for_each_label(start_train, browser_page, tmp_path):
    train = start_train(*NETWORK, *LABEL_OPTION, "--data", Log(5000, 1).write(tmp_path / "a.csv"),
                        *SLOW_JOB)
    browser_page.browser.get(read_dashboard_url(train))
    wait_until(lambda: any(re.fullmatch(r"Log-loss of conversion0\.\d+AUC 0\..*", text)
                           for text in browser_page.select("#figures section")))


def run_counting_job(tmp_path, name, log, init_model=None):
    """Predicts each label's rate by item. Returns the report, also of a rejected model."""
    def process_unit(unit):
        examples = unit.examples
        keys = examples.keys[examples.fields == 1]
        counts = unit.pull("counts", keys)
        with pytest.raises(ValueError, match="rows, labels"):
            unit.set_predictions(np.full((2, len(keys), 1), 0.5))
        unit.set_predictions((counts[:, :2] + 1) / (counts[:, 2:] + 2))
        unit.update("counts", keys, np.hstack([examples.labels == 1, examples.labels >= 0]) * 1.0)

    job = spotps.Job([spotps.Table("counts", dimension=4)], init_model=init_model,
                     data=log.write(tmp_path / f"{name}.csv"),
                     validation=Log(30_000, 2).write(tmp_path / "held-out.csv"))
    try:
        run_custom_job(job, tmp_path / name, process_unit, [*LABEL_OPTION, "--unit-size=1000"])
    except spotps.Error:
        pass
    return json.loads((tmp_path / name / "report.json").read_text())


def test_custom_job_reports_and_compares_each_label(tmp_path):
    log, held_out = Log(5000, 1), Log(30_000, 2)
    report = run_counting_job(tmp_path, "first", log)
    rates = np.array([(np.nansum(labels, axis=0) + 1) / ((labels >= 0).sum(axis=0) + 2)
                      for labels in (log.labels[log.item == item] for item in range(12))])
    losses = held_out.compute_losses(rates[held_out.item])
    assert report["gate_result"] == "pass"
    assert [report["validation_labels"][name]["log_loss"]
            for name in LABELS] == pytest.approx(losses, rel=1e-5)

    log = Log(20_000, 3)
    log.labels[:, 1] = 1 - log.labels[:, 1]
    report = run_counting_job(tmp_path, "second", log, tmp_path / "first" / "model")
    assert report["gate_result"] == "fail" and 'label "conversion": ' in report["rejection_reason"]
    assert report["validation_labels"]["conversion"]["init_model_loss"] == pytest.approx(losses[1])
