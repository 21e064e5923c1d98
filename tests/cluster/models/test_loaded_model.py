"""A loaded model never changes, whatever happens to its files or its path."""

import copy
import json
import os
import pickle
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY, SPOTPS_BINARY
from storage_server import StorageServer, make_environment

MODELS_DIRECTORY = FIXTURE_DIRECTORY / "models-v1"
MODEL_DIRECTORY = MODELS_DIRECTORY / "csv-fm" / "model"
OTHER_MODEL_DIRECTORY = MODELS_DIRECTORY / "criteo-lr" / "model"
INPUT_PATH = MODELS_DIRECTORY / "csv-fm" / "input.txt"
ROWS = [{"site": "news", "price": 900}, {"site": "unknown", "price": 3}]
PROTOCOLS = range(pickle.HIGHEST_PROTOCOL + 1)


def overwrite_files(link):
    for path in link.iterdir():
        with path.open("r+b") as file:
            file.write(b"\x3f" * path.stat().st_size)


def truncate_files(link):
    for path in link.iterdir():
        os.truncate(path, 0)


def copy_other_model(link):
    shutil.copytree(OTHER_MODEL_DIRECTORY, link, dirs_exist_ok=True)


def delete_model(link):
    shutil.rmtree(link.resolve())


def redirect_link(link):
    link.unlink()
    link.symlink_to(OTHER_MODEL_DIRECTORY)


def change_working_directory(link):
    os.chdir(OTHER_MODEL_DIRECTORY.parent)


@pytest.fixture
def model_link(tmp_path, monkeypatch):
    """A relative symbolic link to a copy of the model."""
    monkeypatch.chdir(tmp_path)
    Path("model").symlink_to(shutil.copytree(MODEL_DIRECTORY, tmp_path / "files"))
    return Path("model")


def describe_model(model):
    (table,) = model.tables.values()
    return (table.keys.tolist(), table.values.tolist(), model.metadata,
            spotps.Predictor(model).predict(ROWS).tolist(),
            next(spotps.read_examples(INPUT_PATH, model)).keys.tolist())


@pytest.mark.parametrize("change_model", [overwrite_files, truncate_files, copy_other_model,
                                          delete_model, redirect_link, change_working_directory])
def test_model_and_predictor_keep_their_answers(model_link, change_model):
    expected = describe_model(spotps.load_model(MODEL_DIRECTORY))
    expected_predictions = spotps.Predictor(MODEL_DIRECTORY).predict(ROWS).tolist()
    model, predictor = spotps.load_model(model_link), spotps.Predictor(model_link)
    change_model(model_link)
    assert describe_model(pickle.loads(pickle.dumps(model))) == describe_model(model) == expected
    assert predictor.predict(ROWS).tolist() == expected_predictions
    assert pickle.loads(pickle.dumps(predictor)).predict(ROWS).tolist() == expected_predictions


@pytest.mark.parametrize("change_model", [overwrite_files, truncate_files])
def test_export_prints_the_model_that_it_opened(tmp_path, change_model):
    job = spotps.Job([spotps.Table("rows", "int64", 1, "add")], 1, 1)
    keys = np.arange(1_000_000)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster, cluster.connect_worker() as worker:
        for unit in worker.units():
            unit.update("rows", keys, keys + 1)
            unit.push()
        directory = cluster.wait().directory
    # With one CPU, export formats few blocks ahead of the full pipe.
    command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), SPOTPS_BINARY, "export",
               "--model", directory, "--format", "tsv"]
    expected = subprocess.check_output(command)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        first_line = process.stdout.readline()
        change_model(directory)
        is_unchanged = first_line + process.stdout.read() == expected
    assert is_unchanged and process.returncode == 0


def test_warm_start_refuses_a_model_that_is_replaced_during_planning(tmp_path, model_link):
    other_directory = shutil.copytree(MODEL_DIRECTORY, tmp_path / "other")
    metadata = json.loads((other_directory / "model.json").read_text())
    (other_directory / "model.json").write_text(json.dumps({**metadata, "job_id": "7"}))

    def replace_model(handler):
        with tempfile.TemporaryDirectory(dir=tmp_path) as directory:
            os.symlink(other_directory, f"{directory}/link")
            os.replace(f"{directory}/link", model_link)

    with StorageServer() as server:
        server.put_object("/bucket/input.csv", INPUT_PATH.read_bytes())
        server.select_request_fault = replace_model
        train = subprocess.run(
            [SPOTPS_BINARY, "train", "--data", "s3://bucket/input.csv", "--model", "fm",
             "--init-model", model_link, "--output", "out"],
            env=make_environment(server.url), capture_output=True, text=True)
    assert "was replaced while the job was planned" in train.stderr
    assert train.returncode != 0 and not Path("out/model").exists()


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_predictor_is_pickled_with_its_model(protocol):
    predictor = spotps.Predictor(MODEL_DIRECTORY)
    for restored in pickle.loads(pickle.dumps(predictor, protocol)), copy.deepcopy(predictor):
        assert restored.columns == predictor.columns
        assert restored.predict(ROWS).tolist() == predictor.predict(ROWS).tolist()


def test_pickle_with_a_corrupt_row_is_refused():
    model = spotps.load_model(MODEL_DIRECTORY)
    (table,) = model.tables.values()
    record = table.read_record(table.keys[0]).tobytes()
    pickled = pickle.dumps(spotps.Predictor(model))
    with pytest.raises(spotps.Error, match="is corrupt"):
        pickle.loads(pickled.replace(record, record[::-1]))


def test_model_pickled_by_an_earlier_release_has_its_rows():
    model = spotps.load_model(MODEL_DIRECTORY)
    restored = spotps.Model.__new__(spotps.Model)
    restored.__setstate__(copy.deepcopy({"metadata": model.metadata, "tables": model.tables}))
    assert describe_model(restored) == describe_model(model)


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_examples_are_pickled(protocol):
    examples = next(spotps.read_examples("synthetic:rows=40,real_values"))
    restored = pickle.loads(pickle.dumps(examples, protocol))
    assert (len(restored), restored.field_count) == (40, 39)
    for name in ["labels", "weights", "offsets", "keys", "values", "fields", "distinct_keys",
                 "key_indexes"]:
        np.testing.assert_array_equal(getattr(restored, name), getattr(examples, name))
    rows = np.random.default_rng(1).random((len(examples.distinct_keys), 2), np.float32)
    np.testing.assert_array_equal(restored.sum_rows_by_field(rows),
                                  examples.sum_rows_by_field(rows))
