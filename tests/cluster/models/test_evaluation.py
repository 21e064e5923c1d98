"""`evaluate`, --slice-by, --keep-columns and set_predictions, against the figures' definitions."""

import gzip
import json

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job
from dashboard_page import fetch_metrics, read_dashboard_url
from harness import run_spotps, wait_until
from parquet_files import write_parquet_files

SMALL_CLUSTER = ["--coordinator-count=1", "--servers=2", "--workers=1"]
FIGURE_NAMES = ["example_count", "log_loss", "auc", "calibration"]
COLUMN_OPTIONS = ["--weight-column=w", "--ignore-columns=id,country"]


def make_columns(seed, row_count):
    generator = np.random.default_rng(seed)
    items = generator.integers(0, 40, row_count)
    return {"id": [f"r{index}" for index in range(row_count)],
            "click": (generator.random(row_count) < (items + 1) / 50).astype(int).tolist(),
            "item": [f"i{item}" for item in items],
            "site": [f"s{site}" for site in generator.integers(0, 30, row_count)],
            "country": generator.choice(["de", "fr", "us"], row_count).tolist(),
            "w": generator.integers(1, 4, row_count).tolist()}


def write_csv(path, columns):
    path.write_text("".join(",".join(map(str, row)) + "\n"
                            for row in [list(columns), *zip(*columns.values())]))
    return path


def compute_figures(labels, predictions, weights):
    clicks, others = labels == 1, labels == 0
    order = (1 + np.sign(predictions[clicks, None] - predictions[others])) / 2
    return {"example_count": len(labels),
            "log_loss": -np.average(np.log(np.where(clicks, predictions, 1 - predictions)),
                                    weights=weights),
            "auc": np.average(order, weights=np.outer(weights[clicks], weights[others])),
            "calibration": predictions @ weights / (labels @ weights)}


def check_quality(quality, columns, predictions, tolerance):
    labels, weights, countries = (np.array(columns[name]) for name in ["click", "w", "country"])
    assert list(quality["slices"]) == ["de", "fr", "us"] and list(quality["labels"]) == ["click"]
    for fields, rows in [(quality, slice(None)), (quality["labels"]["click"], slice(None)),
                         *((fields, countries == value)
                           for value, fields in quality["slices"].items())]:
        assert {name: fields[name] for name in FIGURE_NAMES} == pytest.approx(
            compute_figures(labels[rows], predictions[rows], weights[rows]), abs=tolerance)


def select_validation(report):
    return {name.removeprefix("validation_"): value for name, value in report.items()
            if name.startswith("validation_")}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has the held-out rows in every format, and a job that has validated them."""
    directory = tmp_path_factory.mktemp("evaluation")
    columns = make_columns(2, 3000)
    path = write_csv(directory / "held.csv", columns)
    (directory / "held.gz").write_bytes(gzip.compress(path.read_bytes()))
    write_parquet_files((directory / "held.parquet", columns, {"row_group_size": 700}))
    run_spotps("train", "--data", write_csv(directory / "train.csv", make_columns(1, 20_000)),
               *COLUMN_OPTIONS, "--validation", directory / "held.gz", "--slice-by=country",
               *SMALL_CLUSTER, "--output", directory / "out")
    return directory


def run_scoring(command, directory, name, *arguments, check=True):
    return run_spotps(command, "--model", directory / "out/model", "--data", directory / name,
                      *arguments, check=check)


@pytest.mark.parametrize("name", ["held.csv", "held.gz", "held.parquet"])
def test_evaluation_and_report_match_the_definitions(directory, name):
    predictions = np.array(run_scoring("predict", directory, name).stdout.split(), dtype=float)
    quality = json.loads(run_scoring("evaluate", directory, name, "--slice-by=country",
                                     "--json").stdout)
    report = json.loads((directory / "out/report.json").read_text())
    for fields in [quality, select_validation(report)]:
        check_quality(fields, make_columns(2, 3000), predictions, 1e-7)
    table = run_scoring("evaluate", directory, name, "--slice-by=Country").stdout.splitlines()
    assert len(table) == 5 and table[1].split("\t")[4] == f"{quality['auc']:.6f}"


@pytest.mark.parametrize("name", ["held.csv", "held.gz", "held.parquet", "held.spotps"])
def test_kept_columns_precede_the_predictions(directory, name):
    option = "--keep-columns=id,item,click"
    if name == "held.spotps":
        run_scoring("convert", directory, "held.csv", *COLUMN_OPTIONS, option, "--output",
                    directory / name)
    columns = make_columns(2, 3000)
    predictions = run_scoring("predict", directory, name).stdout.split()
    assert run_scoring("predict", directory, name, option).stdout.splitlines() == [
        "\t".join(map(str, row))
        for row in zip(columns["id"], columns["item"], columns["click"], predictions)]
    result = run_scoring("predict", directory, name, "--keep-columns=absent", check=False)
    assert result.returncode == 1 and result.stdout == ""
    assert name in result.stderr and "absent" in result.stderr


def test_converted_file_offers_each_of_its_kept_columns(directory):
    run_scoring("convert", directory, "held.csv", *COLUMN_OPTIONS, "--keep-columns=id,country,site",
                "--output", directory / "kept.spotps")
    for command, option in [("evaluate", "--slice-by=country"),
                            ("predict", "--keep-columns=Site,id")]:
        assert (run_scoring(command, directory, "kept.spotps", option).stdout
                == run_scoring(command, directory, "held.csv", option).stdout)


def test_evaluation_never_assumes_the_sampling_rate_of_a_validation(directory, tmp_path):
    validation_option = "--validation-negative-sampling-rate=0.9"
    run_spotps("train", "--data", directory / "train.csv", *COLUMN_OPTIONS, "--validation",
               directory / "held.csv", validation_option, *SMALL_CLUSTER, "--output",
               tmp_path / "out")
    path = directory / "held.csv"
    for result in [run_scoring("evaluate", tmp_path, path, check=False),
                   run_scoring("evaluate", directory, path, validation_option, check=False)]:
        assert result.returncode == 1 and "pass its --negative-sampling-rate" in result.stderr
    predictions = np.array(run_scoring("predict", tmp_path, path).stdout.split(), dtype=float)
    for rate in [1, 0.25]:
        columns = make_columns(2, 3000)
        columns["w"] = np.where(columns["click"], 1, 1 / rate) * columns["w"]
        result = run_scoring("evaluate", tmp_path, path, f"--negative-sampling-rate={rate}",
                             "--slice-by=country", "--json")
        check_quality(json.loads(result.stdout), columns, predictions, 1e-7)


def test_kept_cells_are_escaped_and_a_bad_row_keeps_its_line(directory):
    (directory / "odd.csv").write_text('id,item,site,w\n"a\tb\nc\\",i1,s1,1\nx,y\n,i1,s1,1\n')
    lines = run_scoring("predict", directory, "odd.csv", "--keep-columns=id,site",
                        "--max-bad-rows=1").stdout.splitlines()
    assert [line.split("\t")[:2] for line in lines] == [[r"a\tb\nc\\", "s1"], ["", ""], ["", "s1"]]
    assert lines[1] == "\t\tnan"


@pytest.mark.parametrize("model", ["lr", "fm", "dcn"])
def test_progressive_figures_cover_a_small_pass(tmp_path, model):
    run_spotps("train", "--model", model, "--data",
               write_csv(tmp_path / "train.csv", make_columns(1, 40_000)), *COLUMN_OPTIONS,
               *SMALL_CLUSTER, "--output", tmp_path / "out")
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert report["progressive_example_count"] == report["example_count"]
    assert report["progressive_log_loss"] == pytest.approx(report["training_loss"], rel=0.01)
    assert report["progressive_calibration"] == pytest.approx(1, abs=0.05)
    # The planted probabilities have an AUC of 0.77.
    assert 0.7 < report["loss_curve"][-1]["auc"] < 0.82


def test_metrics_have_the_progressive_figures(start_train, directory):
    train = start_train("--data", directory / "train.csv", *COLUMN_OPTIONS, *SMALL_CLUSTER,
                        "--unit-size=100", "--compute-time-ms=300")
    url = read_dashboard_url(train)
    series = 'spotps_auc{rows="recent",label_index="0"}'
    assert 0 < wait_until(lambda: fetch_metrics(url).get(series)) < 1
    assert train.get_status()["progressive_quality"][0]["log_loss"] > 0


def run_counting_job(tmp_path, name, columns, predict_rows, init_model=None, arguments=()):
    """Counts each key's rows and clicks. Returns the report, also of a rejected model."""
    def process_unit(unit):
        examples = unit.examples
        keys = examples.keys[examples.fields == 0]
        counts = unit.pull("counts", keys)
        unit.set_predictions(predict_rows((counts[:, 0] + 1) / (counts[:, 1] + 2), unit))
        unit.update("counts", keys, np.stack([examples.labels, np.ones(len(keys))], axis=1))

    job = spotps.Job([spotps.Table("counts", dimension=2, optimizer="add")], init_model=init_model,
                     data=write_csv(tmp_path / f"{name}.csv", columns),
                     validation=write_csv(tmp_path / "held.csv", make_columns(2, 6000)))
    try:
        run_custom_job(job, tmp_path / name, process_unit, [*COLUMN_OPTIONS, *arguments])
    except spotps.Error:
        pass
    return json.loads((tmp_path / name / "report.json").read_text())


def test_custom_model_has_the_figures_of_a_built_in_one(tmp_path):
    columns, held_columns = make_columns(1, 5000), make_columns(2, 6000)
    report = run_counting_job(tmp_path, "out", columns, lambda rates, unit: rates,
                              arguments=["--slice-by=country", "--max-calibration-error=0.1",
                                         "--unit-size=100"])
    items, labels = np.array(columns["item"]), np.array(columns["click"])
    rates = {item: (labels[items == item].sum() + 1) / ((items == item).sum() + 2)
             for item in set(items)}
    check_quality(select_validation(report), held_columns,
                  np.array([rates[item] for item in held_columns["item"]]), 1e-4)
    assert report["gate_result"] == "pass" and report["progressive_example_count"] == 5000
    assert report["validation_loss"] == pytest.approx(report["validation_log_loss"])


def test_gate_compares_a_custom_model_with_its_init_model(tmp_path):
    def run_night(name, columns, arguments=()):
        return run_counting_job(tmp_path, name, columns, lambda rates, unit: rates,
                                None if name == "first" else tmp_path / "first/model", arguments)

    first = run_night("first", make_columns(1, 2000))
    shuffled_columns = make_columns(3, 40_000) | {"click": make_columns(4, 40_000)["click"]}
    for name, columns, result in [("sound", make_columns(3, 2000), "pass"),
                                  ("shuffled", shuffled_columns, "fail")]:
        report = run_night(name, columns)
        assert report["validation_example_count"] == 6000 and report["gate_result"] == result
        assert report["validation_init_model_loss"] == pytest.approx(first["validation_log_loss"])
    assert "which it continues" in report["rejection_reason"]
    assert run_night("forced", shuffled_columns, ["--max-regression=inf"])["gate_result"] == "pass"


def test_invalid_predictions_are_refused(tmp_path):
    def predict_rows(rates, unit):
        for values, text in [(rates[1:], "probabilities; expected"), (rates + 1, "in \\[0, 1\\]"),
                             (rates * np.nan, "nan")]:
            with pytest.raises(ValueError, match=text):
                unit.set_predictions(values)
        return rates

    assert run_counting_job(tmp_path, "out", make_columns(1, 2000), predict_rows)["validation_auc"]


def test_custom_job_refuses_more_slices_than_it_can_log(tmp_path):
    path = write_csv(tmp_path / "rows.csv", make_columns(1, 200))
    result = run_spotps("train", "--model=custom", "--table=sums:int64:1:add", "--data", path,
                        "--validation", path, "--slice-by=id", "--output", tmp_path / "out",
                        check=False)
    assert result.returncode == 1 and "at most 100 values" in result.stderr
