"""Values in the text that NumPy, pandas and Arrow write have the keys of their typed forms."""

import json

import numpy as np
import pytest

import spotps
from harness import run_spotps
from parquet_files import write_parquet_files
from test_value_keys import predict_file, read_keys, train_model
from test_value_spellings import LIST_OPTIONS, copy_released_model, write_values


@pytest.mark.parametrize("elements", [
    [None, "a", "b"], ["c", None, None, "men's"], ["a", None, None], [None, None], [1, None, 2],
    [True, None], [np.nan, "a", np.nan, None], [None] * 30 + ["None a"]])
def test_numpy_list_has_the_keys_of_its_non_null_elements(tmp_path, elements):
    texts = [np.array(elements, object),
             json.dumps([element for element in elements if element not in (None, np.nan)])]
    actual, expected = (read_keys(write_values(tmp_path / "rows.csv", [text, "z"]), *LIST_OPTIONS)
                        for text in texts)
    assert actual == expected


def test_null_word_remains_part_of_an_unquoted_element(tmp_path):
    path = write_values(tmp_path / "rows.csv", ["[None of these]", '["None of these"]'])
    first_key, second_key = read_keys(path, *LIST_OPTIONS)
    assert first_key == second_key
    model = copy_released_model(tmp_path, inferred_columns=[], list_columns=["value"])
    write_values(path, ["[None 'a' 'b']", "[\"None 'a' 'b'\"]"])
    first_key, second_key = read_keys(path, "--model", model)
    assert first_key == second_key


def test_model_of_a_parquet_list_reads_numpy_arrays_of_numbers(tmp_path):
    path = tmp_path / "rows.parquet"
    write_parquet_files(
        (path, {"label": [0, 1, 0] * 100, "value": [[7, 126], [3, None], [None, None]] * 100}, {}))
    model = train_model(tmp_path / "out", path)
    text_path = write_values(tmp_path / "rows.csv", ["[  7 126]", "[ 3. nan]", "[nan nan]"] * 100)
    assert predict_file(model, text_path) == predict_file(model, path)


def test_only_timestamps_with_other_keys_are_reported(tmp_path):
    path = write_values(tmp_path / "rows.csv", ["2024-01-31 23:00:00"] * 100)
    model = train_model(tmp_path / "out", path)
    for text, is_reported in [("2024-01-31T23:00:00.000Z", False), ("01/31/2024 23:00", True)]:
        result = run_spotps("predict", "--model", model, "--data", write_values(path, [text]))
        assert ("form differs" in result.stderr) == is_reported


LARGE_FLOATS = [2**30, -2**32] * 100
ARROW_TEXTS = ["1073741800", "-4294967300"] * 100
PANDAS_TEXTS = ["1.0737418e+09", "-4.2949673e+09"] * 100


def write_large_floats(directory):
    path = directory / "rows.parquet"
    write_parquet_files((path, {"label": [0, 1] * 100, "value": list(map(float, LARGE_FLOATS))},
                         {"types": {"value": "float32"}}))
    return path


@pytest.mark.parametrize("arguments", [[], ["--categorical-columns", "value"]])
def test_model_of_large_floats_reads_their_shortest_text(tmp_path, arguments):
    path, text_path = write_large_floats(tmp_path), tmp_path / "rows.csv"
    first_model = train_model(tmp_path / "first", path, *arguments)
    text_path.write_text("label,value\n" + f"0,{ARROW_TEXTS[0]}\n1,{ARROW_TEXTS[1]}\n" * 100)
    second_model = train_model(tmp_path / "second", text_path, "--init-model", first_model)
    for model in (first_model, second_model):
        expected = predict_file(model, path)
        for values in (LARGE_FLOATS, ARROW_TEXTS, PANDAS_TEXTS,
                       [f"{text}.0" for text in ARROW_TEXTS]):
            assert predict_file(model, write_values(text_path, values)) == expected
            assert spotps.Predictor(model).predict(
                {"value": value} for value in values).tolist() == expected


def test_large_floats_merge_no_identifiers_or_released_keys(tmp_path):
    path = write_large_floats(tmp_path)
    text_path = write_values(tmp_path / "rows.csv", range(2**30 - 50, 2**30 + 50))
    assert len(set(read_keys(text_path, "--model", train_model(tmp_path / "new", path)))) == 100
    model = train_model(tmp_path / "released", path, "--init-model", copy_released_model(tmp_path))
    assert len(set(read_keys(write_values(text_path, [2**30, 1073741800]), "--model", model))) == 2


def test_model_of_the_shortest_text_reads_large_floats_or_refuses_them(tmp_path):
    text_path = write_values(tmp_path / "rows.csv", PANDAS_TEXTS)
    model = train_model(tmp_path / "out", text_path)
    path = write_large_floats(tmp_path)
    result = run_spotps("predict", "--model", model, "--data", path, check=False)
    assert result.stdout == "" and "--accept-column-changes value" in result.stderr
    (tmp_path / "schema.yaml").write_text(run_spotps("schema", "--data", path).stdout)
    model = train_model(tmp_path / "declared", text_path, "--schema", tmp_path / "schema.yaml")
    assert predict_file(model, path) == predict_file(model, text_path)
