"""`predict`, `export`, the report's validation figures, and the errors of their options."""

import gzip
import json
import shutil
import subprocess

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY, make_command, read_export, run_spotps
from model_files import INTERCEPT_KEY, load_records, write_libsvm

# Written by the first version of the format. Never regenerate them.
VERSION_1_DIRECTORY = FIXTURE_DIRECTORY / "models-v1"
CSV_DIRECTORY = VERSION_1_DIRECTORY / "csv-fm"
CRITEO_DIRECTORY = VERSION_1_DIRECTORY / "criteo-lr"


def run_predict(model, data, *arguments):
    output = run_spotps("predict", "--model", model, "--data", data, *arguments).stdout
    return np.array(output.split(), float)


@pytest.mark.parametrize("directory", [CSV_DIRECTORY, CRITEO_DIRECTORY], ids=["csv", "criteo"])
def test_version_1_model_gives_its_recorded_predictions(directory):
    expected = np.loadtxt(directory / "predictions.txt")
    assert np.ptp(expected) > 0.01
    np.testing.assert_allclose(run_predict(directory / "model", directory / "input.txt"), expected,
                               rtol=1e-5)


@pytest.mark.parametrize("tls_arguments", [[], ["--tls"]], ids=["plaintext", "tls"])
def test_version_1_model_starts_a_job(tmp_path, tls_arguments, monkeypatch):
    monkeypatch.setenv("SPOTPS_CREDENTIALS", str(tmp_path))  # The loader must not use it.
    (tmp_path / "row.tsv").write_text("1" + "\t" * 39 + "\n")
    run_spotps("train", "--data", tmp_path / "row.tsv", "--format", "criteo", *tls_arguments,
               "--init-model", CRITEO_DIRECTORY / "model", "--output", tmp_path / "out")
    previous = load_records(CRITEO_DIRECTORY / "model")
    current = load_records(tmp_path / "out" / "model")
    assert current[:-1].tobytes() == previous[:-1].tobytes()


def test_export_and_numpy_read_the_same_bits():
    records = load_records(CSV_DIRECTORY / "model")
    rows = read_export(CSV_DIRECTORY / "model", np.float32)["weights"]
    assert rows == {int(record["key"]): tuple(record["values"]) for record in records}


def test_csv_columns_are_found_by_name_and_need_no_label(tmp_path):
    rows = [line.split(",") for line in (CSV_DIRECTORY / "input.txt").read_text().splitlines()]
    with gzip.open(tmp_path / "rows.csv.gz", "wt") as file:
        file.writelines(f"{price};{site}\n" for _, site, price, _ in rows)
    np.testing.assert_allclose(run_predict(CSV_DIRECTORY / "model", tmp_path / "rows.csv.gz"),
                               np.loadtxt(CSV_DIRECTORY / "predictions.txt"), rtol=1e-5)


def test_skipped_row_keeps_its_line(tmp_path):
    lines = (CRITEO_DIRECTORY / "input.txt").read_text().splitlines(keepends=True)
    (tmp_path / "rows.tsv").write_text("".join([*lines[:3], "1\tbroken\n", *lines[3:]]))
    expected = np.insert(np.loadtxt(CRITEO_DIRECTORY / "predictions.txt"), 3, np.nan)
    np.testing.assert_allclose(
        run_predict(CRITEO_DIRECTORY / "model", tmp_path / "rows.tsv", "--max-bad-rows", 1),
        expected, rtol=1e-5)
    result = run_spotps("predict", "--model", CRITEO_DIRECTORY / "model",
                        "--data", tmp_path / "rows.tsv", check=False)
    assert result.returncode == 1 and "rows.tsv:4" in result.stderr


def test_predictions_and_report_match_numpy(tmp_path):
    generator = np.random.default_rng(1)
    keys = generator.integers(0, 500, (200_000, 4)) * 4 + np.arange(4)
    keys[::3, 0] %= 1000  # Correlates with the label.
    write_libsvm(tmp_path / "train.libsvm", keys[:30_000])
    keys[::5, 1] += 2000  # Keys that the model lacks.
    held_out = write_libsvm(tmp_path / "held-out.libsvm", keys)
    run_spotps("train", "--data", tmp_path / "train.libsvm", "--validation", held_out,
               "--spot-price", 9, "--on-demand-price", 36, "--output", tmp_path / "out")

    records = load_records(tmp_path / "out" / "model")
    assert records["key"][-1] == INTERCEPT_KEY
    weights = np.zeros(4000)
    weights[records["key"][:-1]] = records["values"][:-1, 0]
    expected = 1 / (1 + np.exp(-records["values"][-1, 0] - weights[keys].sum(axis=1)))
    np.testing.assert_allclose(run_predict(tmp_path / "out" / "model", held_out), expected,
                               rtol=1e-5)

    is_click = np.arange(len(keys)) % 3 == 0
    lower_counts = np.searchsorted(np.sort(expected[~is_click]), expected[is_click])
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["example_count"] == 30_000
    assert report["parameter_count"] == len(records)
    assert report["validation_example_count"] == len(keys)
    assert report["validation_log_loss"] == pytest.approx(
        -np.log(np.where(is_click, expected, 1 - expected)).mean(), rel=1e-5)
    assert report["validation_log_loss"] < report["validation_base_log_loss"]
    assert report["validation_auc"] == pytest.approx(
        lower_counts.mean() / (~is_click).sum(), abs=1e-4)
    assert report["validation_calibration"] == pytest.approx(
        expected.sum() / is_click.sum(), rel=1e-5)
    assert report["cost"]["saved"] == pytest.approx(report["worker_seconds"] * 27 / 3600)


def test_output_errors():
    command = make_command(["export", "--model", CRITEO_DIRECTORY / "model"])
    with open("/dev/full", "w") as full_device:
        result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "No space left" in result.stderr
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    process.stdout.close()
    assert process.stderr.read() == b""
    process.wait()


CRITEO_JOB = ["train", "--data", CRITEO_DIRECTORY / "input.txt", "--output", "out"]
CSV_JOB = ["train", "--data", CSV_DIRECTORY / "input.txt", "--output", "out", "--model", "fm"]


@pytest.mark.parametrize("arguments, expected_text", [
    (["export", "--model", "absent"], "absent/model.json"),
    (["export", "--model", CSV_DIRECTORY], f"its model is {CSV_DIRECTORY}/model"),
    (["export", "--model", CSV_DIRECTORY / "model", "--format", "xml"], "--format"),
    (["export", "--model", "corrupt"], "table0-shard0001.npy is corrupt"),
    (["predict", "--model", CSV_DIRECTORY / "model", "--data", "absent.csv"], "absent.csv"),
    (["predict", "--model", CSV_DIRECTORY / "model", "--data", "no-price.csv"], "price"),
    (["predict", "--model", CSV_DIRECTORY / "model", "--data", CRITEO_DIRECTORY / "input.txt",
      "--format", "criteo"], "trained on csv"),
    ([*CRITEO_JOB, "--validation", "absent.tsv"], "--validation"),
    ([*CRITEO_JOB, "--validation", "late-error.tsv"], "late-error.tsv:20001"),
    ([*CRITEO_JOB, "--init-model", CSV_DIRECTORY / "model"], "its model is fm, but --model is lr"),
    ([*CRITEO_JOB, "--init-model", CRITEO_DIRECTORY / "model", "--optimizer", "ftrl"],
     "in the initial model"),
    ([*CSV_JOB, "--init-model", CSV_DIRECTORY / "model", "--factors", 2, "--real-columns", "price"],
     'trained with "price" as numeric'),
    (["predict", "--model", CSV_DIRECTORY / "model", "--data", CRITEO_DIRECTORY / "input.txt"],
     "input.txt:1: the input has format criteo"),
    ([*CRITEO_JOB, "--spot-price", 1], "--on-demand-price"),
    ([*CRITEO_JOB, "--spot-price", "nan", "--on-demand-price", 1], "--spot-price"),
    (["train", "--model", "integer", "--validation", "no-price.csv", "--output", "out"],
     "expected lr, fm, mf"),
])
def test_error_names_its_cause_and_writes_nothing(tmp_path, arguments, expected_text):
    shutil.copytree(CRITEO_DIRECTORY / "model", tmp_path / "corrupt")
    with (tmp_path / "corrupt" / "table0-shard0001.npy").open("r+b") as part:
        part.seek(300)
        part.write(b"damage")
    (tmp_path / "no-price.csv").write_text("site,clicked\nnews,1\n")
    rows = ("1" + "\t" * 39 + "\n") * 20_000
    (tmp_path / "late-error.tsv").write_text(rows + "1-2" + "\t" * 39 + "\n" + rows)
    result = run_spotps(*arguments, check=False, cwd=tmp_path)
    assert result.returncode != 0 and expected_text in result.stderr, result.stderr
    assert result.stdout == "" and not (tmp_path / "out").exists()
