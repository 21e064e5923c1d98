"""A value has one key in every format and in serving, and a released model keeps its keys."""

import datetime
import decimal
import json

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY, run_spotps
from model_files import load_feature_keys
from parquet_files import write_parquet_files

RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "reading-v1"
HOUR = datetime.datetime(2024, 1, 1, 5)
INT96 = {"use_deprecated_int96_timestamps": True}


def train_model(output_directory, *arguments):
    run_spotps("train", "--workers", 1, "--servers", 2, "--coordinator-count", 1,
               "--output", output_directory, "--data", *arguments)
    return output_directory / "model"


def run_convert(data, *arguments, check=True):
    return run_spotps("convert", "--data", data, "--output", f"{data}.spotps", *arguments,
                      check=check)


def read_keys(data, *arguments):
    run_convert(data, *arguments)
    return [key for examples in spotps.read_examples(f"{data}.spotps")
            for key in examples.keys.tolist()]


def predict_file(model, data):
    lines = run_spotps("predict", "--model", model, "--data", data).stdout.split()
    return np.array(lines, np.float32).tolist()


@pytest.mark.parametrize("first, first_options, second, arguments", [
    (decimal.Decimal("0E-9"), {}, 0, []),
    (datetime.datetime(9999, 12, 31), INT96, datetime.datetime(9999, 12, 31), []),
    (HOUR, {}, "2024-01-01T05:00:00.000Z", []),
    (HOUR, {}, "2023-12-31 23:30:00-05:30", []),
    (12345678, {}, "1.2345678E7", []),
    (["café \"a\""], {}, json.dumps(["café \"a\""]), ["--list-columns", "value"]),
], ids=["decimal", "int96", "iso", "offset", "exponent", "json"])
def test_two_encodings_of_a_value_have_one_key(tmp_path, first, first_options, second, arguments):
    write_parquet_files((tmp_path / "data" / "a", {"label": [1], "value": [first]}, first_options),
                        (tmp_path / "data" / "b", {"label": [1], "value": [second]}, {}))
    first_key, second_key = read_keys(tmp_path / "data", *arguments)
    assert first_key == second_key


@pytest.mark.parametrize("value, text", [(HOUR, "2024-01-01%2005%3A00%3A00.000000"), (7, "07")])
def test_a_directory_name_has_the_key_of_its_value(tmp_path, value, text):
    write_parquet_files((tmp_path / "data" / "a", {"label": [1], "value": [value]}, {}),
                        (tmp_path / "data" / f"value={text}" / "b", {"label": [1]}, {}))
    first_key, second_key = read_keys(tmp_path / "data")
    assert first_key == second_key


def make_row(index):
    zone = datetime.timezone(datetime.timedelta(hours=2))
    return {"zoned": HOUR.replace(hour=index, tzinfo=zone),
            "fractional": HOUR.replace(hour=index, microsecond=500_000),
            "ratio": float(np.float32([0.1, 0.7, 2.3, 9.9][index])),
            "geo": {"city": f"c{index}", "area": {"code": index}} if index else None,
            "items": [{"id": item, "kind": "k"} for item in range(index)]}


@pytest.mark.parametrize("name", [*make_row(0), "hour"])
def test_the_predictor_equals_the_command_on_parquet_values(tmp_path, name):
    labels = [index // 4 % 5 <= index % 4 for index in range(400)]
    column_name = "site" if name == "hour" else name
    rows = [{column_name: make_row(index).get(name, index)} for index in range(4)]
    path = tmp_path / "data" / ("hour=07/part" if name == "hour" else "part")
    write_parquet_files(
        (path, {"label": labels, column_name: [row[column_name] for row in rows] * 100}, {}))
    model = train_model(tmp_path / "out", tmp_path / "data",
                        *(["--categorical-columns", name] if name == "ratio" else []))
    expected = predict_file(model, tmp_path / "data")[:4]
    assert len(set(expected)) == 4
    predictor = spotps.Predictor(model)
    for hour in [7, "07"]:
        assert predictor.predict({**row, "hour": hour} for row in rows).tolist() == expected
    assert {column.split(".")[0] for column in predictor.columns} == {column_name, name}


def test_a_model_of_release_0_2_keeps_its_keys(tmp_path):
    write_parquet_files()
    model, data = RELEASE_DIRECTORY / "model", RELEASE_DIRECTORY / "data"
    expected = np.array((RELEASE_DIRECTORY / "predictions.txt").read_text().split(), np.float32)
    assert predict_file(model, data) == expected.tolist()
    next_model = train_model(tmp_path / "out", data, "--init-model", model, "--expiry-runs", 1)
    assert load_feature_keys(next_model) == load_feature_keys(model)


@pytest.mark.parametrize("value, description, ignored_columns", [
    ({"type": 0, "size": 9, "indices": [3, 7], "values": [1.0, 1.0]}, "a Spark ML vector",
     "features.type,features.size,features.indices,features.values"),
    ([0.25, 1.5], "an array of fractional numbers", "features")])
def test_a_vector_is_refused(tmp_path, value, description, ignored_columns):
    data = tmp_path / "data"
    write_parquet_files((data, {"label": [1], "site": ["a"], "features": [value]}, {}))
    result = run_convert(data, check=False)
    assert result.returncode == 1 and f'column "features" is {description}' in result.stderr
    assert f"--ignore-columns {ignored_columns}" in result.stderr
    assert len(read_keys(data, "--ignore-columns", ignored_columns)) == 1
    values_column = ignored_columns.split(",")[-1]
    assert run_convert(data, "--real-columns", values_column, check=False).returncode == 1
    assert len(read_keys(data, "--list-columns", values_column)) > 1


@pytest.mark.parametrize("field_name, index_name, key_count", [
    ("row", None, 1), ("index", "index", 1), ("__null_dask_index__", "__null_dask_index__", 1),
    ("user", "user", 2)])
def test_an_unnamed_pandas_index_is_skipped(tmp_path, field_name, index_name, key_count):
    metadata = {"index_columns": [field_name],
                "columns": [{"name": index_name, "field_name": field_name}]}
    write_parquet_files((tmp_path / "data", {"label": [1], "site": ["a"], field_name: [5]},
                         {"metadata": {"pandas": json.dumps(metadata)}}))
    assert len(read_keys(tmp_path / "data")) == key_count
    assert len(read_keys(tmp_path / "data", "--ignore-columns", field_name)) == 1


def test_a_legacy_list_of_structs_has_the_standard_column_name(tmp_path):
    """pyarrow cannot write the legacy encoding, which differs from a standard list of integers only
    in the names of two schema elements."""
    standard, legacy = tmp_path / "data" / "a", tmp_path / "data" / "b"
    write_parquet_files((standard, {"label": [1], "items": [[{"element": 7}]]}, {}),
                        (legacy, {"label": [1], "items": [[7]]}, {"store_schema": False}))
    contents = legacy.read_bytes()
    renamed = contents.replace(b"\x04list", b"\x05array")
    footer_size = int.from_bytes(contents[-8:-4], "little") + len(renamed) - len(contents)
    legacy.write_bytes(renamed[:-8] + footer_size.to_bytes(4, "little") + b"PAR1")
    first_key, second_key = read_keys(tmp_path / "data")
    assert first_key == second_key


def test_read_examples_takes_column_options(tmp_path):
    data = tmp_path / "data.csv"
    data.write_text("y,id,count,tags\n1,9,17,a;b\n")
    (examples,) = spotps.read_examples(data, label_column="y", ignore_columns="id",
                                       numeric_columns=["count"], list_columns=["tags"],
                                       crosses=["count,tags"])
    assert examples.keys.tolist() == read_keys(
        data, "--label-column", "y", "--ignore-columns", "id", "--numeric-columns", "count",
        "--list-columns", "tags", "--cross", "count,tags")
