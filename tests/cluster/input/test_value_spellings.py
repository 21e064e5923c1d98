"""The spellings that have one key from reading version 3, and separate keys in released models."""

import csv
import datetime
import decimal
import gzip
import json
import shutil

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY
from parquet_files import write_parquet_files
from planted_clicks import FinishedJob
from test_value_keys import read_keys, run_convert

LIST_OPTIONS = ["--list-columns", "value"]
UNPRINTABLE_ELEMENTS = ["a\xa0b", "a\u3000b", "a\U000e0067", "a\x01b", "a\\xa0"]
SPELLINGS = [
    ("100000", "1e+05", []), ("15000", "15e3", []), ("10000000000000000", "1e+16", []),
    ("0", "-0.0", []), ("0", "-0", []),
    ("2024-01-31 23:00:00", "2024-01-31T23:00Z", []),
    ("2024-01-31 23:00:00", "2024-02-01T01:00+02:00", []),
    ("2024-01-31", "2024-01-31 00:00:00", []), ("01:00:00", "03:00:00+02", []),
    (json.dumps(['55" tv', "b"]), r'{"55\" tv",b}', LIST_OPTIONS),
    (json.dumps(["men's", "b"]), r"['men\'s', b]", LIST_OPTIONS),
    (json.dumps(["a\\b"]), str(["a\\b"]), LIST_OPTIONS),
    (json.dumps(UNPRINTABLE_ELEMENTS), str(UNPRINTABLE_ELEMENTS), LIST_OPTIONS),
    (json.dumps(["a", "b"]), json.dumps(["a", "b"], indent=2), LIST_OPTIONS),
    ("[7, 126]", "[  7 126]", LIST_OPTIONS), ("[1, 0.25]", "[1.   0.25  nan]", LIST_OPTIONS),
    (str(list(range(40))), str(np.arange(40)), LIST_OPTIONS),
]


def write_values(path, values):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([["label", "value"], *([1, value] for value in values)])
    return path


def copy_released_model(directory, **schema_fields):
    """Returns a model of release 0.3.0 whose only column is named "value"."""
    model = shutil.copytree(FIXTURE_DIRECTORY / "reading-v2" / "model", directory / "model")
    manifest = json.loads((model / "model.json").read_text())
    manifest["input_schema"] |= {"feature_columns": ["dmFsdWU="], "alphabets": [], **schema_fields}
    (model / "model.json").write_text(json.dumps(manifest))
    return model


@pytest.mark.parametrize("first, second, options", SPELLINGS)
def test_two_spellings_have_one_key(tmp_path, first, second, options):
    keys = read_keys(write_values(tmp_path / "rows.csv", [first, second]), *options)
    assert keys[:len(keys) // 2] == keys[len(keys) // 2:]


@pytest.mark.parametrize("first, second, options", SPELLINGS)
def test_released_model_keeps_separate_keys(tmp_path, first, second, options):
    column = {"name": "dmFsdWU=", "has_times" if ":" in second else "buckets_fractions": True}
    model = copy_released_model(tmp_path, inferred_columns=[] if options else [column],
                                list_columns=options[1:])
    keys = read_keys(write_values(tmp_path / "rows.csv", [first, second]), "--model", model)
    assert keys[:len(keys) // 2] != keys[len(keys) // 2:]


@pytest.mark.parametrize("values", [
    ["12e34567", "12e34568", "1e000005", "00001e05", "10000e01", "1000e002", "00100000"],
    ["10:00-11:00", "09:00-12:00", "21:00:00"],
    ["NA", "None", "EU", "N/A"], ["NA", "None"]])
def test_distinct_values_have_distinct_keys(tmp_path, values):
    assert len(set(read_keys(write_values(tmp_path / "rows.csv", values)))) == len(values)


def test_only_complete_arrays_of_numbers_are_split_at_spaces(tmp_path):
    path = write_values(tmp_path / "rows.csv", ["[los angeles]", "[top 10]", "[...]", "{1 2}"])
    assert len(read_keys(path, *LIST_OPTIONS)) == 4
    result = run_convert(write_values(path, [np.arange(2000)]), *LIST_OPTIONS, check=False)
    assert "rows.csv:2: NumPy has omitted elements" in result.stderr


def test_missing_whole_numbers_are_no_features(tmp_path):
    path = write_values(tmp_path / "rows.csv", [25, "NA", "N/A", "#N/A", "None", 30])
    assert len(read_keys(path)) == 2
    model = copy_released_model(
        tmp_path, inferred_columns=[{"name": "dmFsdWU=", "buckets_fractions": True}])
    assert len(read_keys(path, "--model", model)) == 6


def test_null_criteo_tokens_are_no_features(tmp_path):
    cells = ["1", *[""] * 13, "\\N", "NULL", "NaN", *["0123abcd"] * 23]
    (tmp_path / "rows.tsv").write_text("\t".join(cells) + "\n")
    assert len(read_keys(tmp_path / "rows.tsv")) == 23


@pytest.mark.parametrize("value, text", [
    (datetime.date(1, 1, 1), "0001-01-01"),
    (datetime.datetime(999, 1, 1, 5), "0999-01-01 05:00:00"),
    (decimal.Decimal("0E-18"), "0"), (decimal.Decimal("1E-9"), "1E-9")])
def test_parquet_value_has_the_key_of_its_text(tmp_path, value, text):
    paths = [tmp_path / "rows.parquet", write_values(tmp_path / "rows.csv", [text])]
    write_parquet_files((paths[0], {"label": [1], "value": [value]}, {}))
    assert len({read_keys(path, "--categorical-columns", "value")[0] for path in paths}) == 1
    model = copy_released_model(tmp_path)
    assert len({read_keys(path, "--model", model)[0] for path in paths}) == 2


@pytest.mark.parametrize("values", [
    [datetime.date(year, 1, 1) for year in (1, 999, 2024)],
    [datetime.datetime(year, 1, 1, 5) for year in (1, 999, 2024)],
    [decimal.Decimal(text) for text in ("0E-18", "-1E-18", "1.5E-17")]],
    ids=["date", "timestamp", "decimal"])
@pytest.mark.parametrize("file_name", ["rows.parquet", "rows.csv"])
def test_predictor_has_the_keys_of_a_released_model(tmp_path, values, file_name):
    write_parquet_files((tmp_path / "rows.parquet", {"label": [1] * 3, "value": values}, {}))
    write_values(tmp_path / "rows.csv", values)
    path = tmp_path / file_name
    job = FinishedJob(tmp_path / "out", "--data", path,
                      "--init-model", copy_released_model(tmp_path))
    predictor = spotps.Predictor(job.model_directory)
    predictions = predictor.predict({"value": value} for value in values)
    assert predictions == pytest.approx(job.predict_rows(path), abs=1e-6)
    assert predictions.min() > predictor.predict([{"value": None}])[0] + 1e-3


@pytest.mark.parametrize("is_released", [False, True], ids=["new", "released"])
def test_predictor_finds_the_spelling_of_a_typed_value_in_a_text_column(tmp_path, is_released):
    values = [0.0005, -0.0002, 1e16, np.float32(1e20), np.float32(3e16), datetime.time(5, 0, 0, 10),
              datetime.datetime(2024, 1, 1, 5, 0, 0, 120000), datetime.datetime(2024, 1, 2)]
    path = write_values(tmp_path / "rows.csv", map(str, values))
    arguments = (["--init-model", copy_released_model(tmp_path)] if is_released
                 else ["--categorical-columns", "value"])
    job = FinishedJob(tmp_path / "out", "--data", path, *arguments)
    predictor = spotps.Predictor(job.model_directory)
    predictions = predictor.predict({"value": value} for value in values)
    assert predictions == pytest.approx(job.predict_rows(path), abs=1e-6)
    assert predictions.min() > predictor.predict([{"value": None}])[0] + 1e-4


@pytest.mark.parametrize("value, texts", [
    (0.0005, ["0.0005", "5e-04", "5.0E-4"]), (-1e-9, ["-0.000000001", "-1e-09", "-1e-9"]),
    (1e16, ["10000000000000000", "1e+16"])])
def test_number_in_a_text_column_has_one_key_with_and_without_exponent(tmp_path, value, texts):
    path = write_values(tmp_path / "rows.csv", [*texts, "one-1", "two"] * 20)
    job = FinishedJob(tmp_path / "out", "--data", path, "--categorical-columns", "value")
    keys = read_keys(path, "--model", job.model_directory)
    assert len(set(keys[:len(texts)])) == 1 and len(set(keys)) == 3
    parquet_path = tmp_path / "rows.parquet"
    write_parquet_files((parquet_path, {"label": [1] * len(texts), "value": texts},
                         {"use_dictionary": False}))
    assert read_keys(parquet_path, "--model", job.model_directory) == keys[:len(texts)]
    assert spotps.Predictor(job.model_directory).predict([{"value": value}])[0] == pytest.approx(
        job.predict_rows(path)[0], abs=1e-6)


@pytest.mark.parametrize("convert_value", [lambda value: value, lambda value: {"field": [value]}],
                         ids=["scalar", "nested"])
def test_predictor_scores_a_duration_as_predict_does(tmp_path, convert_value):
    path = tmp_path / "rows.parquet"
    durations = [convert_value(datetime.timedelta(seconds=seconds)) for seconds in (-60, 20)]
    write_parquet_files((path, {"label": [0, 1] * 100, "value": durations * 100}, {}))
    job = FinishedJob(tmp_path / "out", "--data", path)
    values = [-6 * 10**7, np.timedelta64(-6 * 10**7, "us"), np.timedelta64(-6 * 10**10, "ns"),
              np.timedelta64(-1, "m"), np.timedelta64(-6, "10s"), datetime.timedelta(seconds=-60)]
    predictions = spotps.Predictor(job.model_directory).predict(
        [{"Value": convert_value(value)} for value in values])
    assert predictions.tolist() == pytest.approx([job.predict_rows(path)[0]] * 6, abs=1e-6)


def test_model_without_a_unit_takes_a_duration_only_as_a_count(tmp_path):
    predictor = spotps.Predictor(copy_released_model(tmp_path))
    assert predictor.predict([{"value": np.timedelta64(7, "s")}]) == \
        predictor.predict([{"value": 7}])
    with pytest.raises(TypeError, match="does not know the unit"):
        predictor.predict([{"value": datetime.timedelta(seconds=7)}])


def write_durations(directory, units, **options):
    """Writes the same rows in each unit, and returns the paths."""
    paths = [directory / f"{unit}.parquet" for unit in units]
    values = [datetime.timedelta(seconds=seconds) for seconds in (-60, 20)]
    write_parquet_files(*((path, {"label": [0, 1] * 100, "value": values * 100},
                           {"types": {"value": f"duration[{path.stem}]"}, **options})
                          for path in paths))
    return paths


@pytest.mark.parametrize("trained_file_count", [1, 3])
def test_duration_has_one_key_in_files_with_different_units(tmp_path, trained_file_count):
    paths = write_durations(tmp_path, ["us", "ns", "s"])
    job = FinishedJob(tmp_path / "out", "--data", *paths[:trained_file_count])
    keys = [read_keys(path, "--model", job.model_directory) for path in paths]
    assert keys[0] == keys[1] == keys[2]
    (table,) = spotps.load_model(job.model_directory).tables.values()
    assert len(table) == 3  # With the intercept.
    expected_predictions = spotps.Predictor(job.model_directory).predict(
        [{"value": datetime.timedelta(seconds=seconds)} for seconds in (-60, 20)])
    assert expected_predictions[0] < 0.2 < 0.8 < expected_predictions[1]
    for path in paths:
        assert job.predict_rows(path)[:2] == pytest.approx(expected_predictions, abs=1e-6)


@pytest.mark.parametrize("input_kind", ["parquet", "changed", "csv", "converted"])
def test_warm_start_keeps_the_unit_of_durations(tmp_path, input_kind):
    first_path, path = write_durations(tmp_path, ["s", "ns"])
    first_job = FinishedJob(tmp_path / "first", "--data", first_path)
    if input_kind in ("csv", "converted"):
        path = tmp_path / "rows.csv"
        path.write_text("label,value\n" + "0,-60\n1,20\n" * 100)
    if input_kind == "converted":
        run_convert(path)
        path = f"{path}.spotps"
    options = ["--accept-column-changes", "value"] if input_kind == "changed" else []
    job = FinishedJob(tmp_path / "second", "--data", path, *options,
                      "--init-model", first_job.model_directory)
    predictions = spotps.Predictor(job.model_directory).predict(
        [{"value": 20}, {"value": datetime.timedelta(seconds=20)}])
    assert predictions[0] == predictions[1] > 0.8


@pytest.mark.parametrize("is_converted", [False, True])
def test_warm_start_gives_no_unit_to_counts_of_an_unknown_unit(tmp_path, is_converted):
    first_path, path = write_durations(tmp_path, ["s", "ns"])
    if is_converted:
        run_convert(path)
        path = f"{path}.spotps"
    counts_path = tmp_path / "counts.parquet"
    write_parquet_files((counts_path, {"label": [0, 1] * 100, "value": [-60, 20] * 100}, {}))
    first_job = FinishedJob(tmp_path / "first", "--data", counts_path)
    job = FinishedJob(tmp_path / "second", "--data", path, "--accept-column-changes", "value",
                      "--init-model", first_job.model_directory)
    assert (read_keys(first_path, "--model", job.model_directory)
            == read_keys(first_path, "--model", first_job.model_directory))


def test_dictionary_of_durations_is_read_in_the_unit_of_the_model(tmp_path):
    (first_path,) = write_durations(tmp_path, ["s"])
    (path,) = write_durations(tmp_path, ["ns"], dictionary_columns=["value"])
    options = ["--model", FinishedJob(tmp_path / "out", "--data", first_path).model_directory]
    assert read_keys(path, *options) == read_keys(first_path, *options)


def test_file_that_was_converted_with_another_unit_is_refused(tmp_path):
    first_path, path = write_durations(tmp_path, ["s", "ns"])
    job = FinishedJob(tmp_path / "out", "--data", first_path)
    run_convert(path)
    result = run_convert(f"{path}.spotps", "--model", job.model_directory, check=False)
    assert 'column "value" counts durations in units of 1 ns' in result.stderr


def test_predictor_scores_the_bytes_of_a_uuid_as_predict_does(tmp_path):
    path = tmp_path / "rows.parquet"
    values = [bytes(range(240, 256)), bytes(range(16))]
    write_parquet_files((path, {"label": [0, 1] * 100, "request": values * 100}, {}))
    job = FinishedJob(tmp_path / "out", "--data", path)
    predictions = spotps.Predictor(job.model_directory).predict(
        [{"request": value} for value in values])
    assert predictions == pytest.approx(job.predict_rows(path)[:2], abs=1e-6)


def test_released_model_refuses_a_file_that_was_converted_with_new_keys(tmp_path):
    path = write_values(tmp_path / "rows.csv", [25, "NA"])
    run_convert(path)
    result = run_convert(f"{path}.spotps", "--model", copy_released_model(tmp_path), check=False)
    assert "has the keys of reading version 3" in result.stderr
    assert "convert every file with this release" in result.stderr


@pytest.mark.parametrize("encode_text", [bytes, gzip.compress], ids=["plain", "gzip"])
@pytest.mark.parametrize("row_count", [10_000, 2_000_000])
def test_rare_cell_shows_the_reading_version_of_a_converted_file(tmp_path, row_count, encode_text):
    model = copy_released_model(tmp_path)
    for rare_value in [26, "NA"]:
        values = [25] * row_count
        values[row_count // 2 + 1] = rare_value
        path = write_values(tmp_path / "rows.csv", values)
        path.write_bytes(encode_text(path.read_bytes()))
        run_convert(path)
        result = run_convert(f"{path}.spotps", "--model", model, check=rare_value != "NA")
    assert "has the keys of reading version 3" in result.stderr


@pytest.mark.parametrize("encode_text", [bytes, gzip.compress], ids=["plain", "gzip"])
@pytest.mark.parametrize("token, is_refused", [("\\N", True), ("0a0b0c0d", False)])
def test_null_token_shows_the_reading_version_of_converted_criteo(tmp_path, encode_text, token,
                                                                  is_refused):
    row = "\t".join(["1"] * 14 + [token] * 26) + "\n"
    (tmp_path / "rows").write_bytes(encode_text(row.encode() * 10))
    run_convert(tmp_path / "rows")
    model = copy_released_model(tmp_path, format="FORMAT_CRITEO", feature_columns=[],
                                inferred_columns=[], profiles=[], label_column="")
    result = run_convert(tmp_path / "rows.spotps", "--model", model, check=not is_refused)
    assert ("has the keys of reading version 3" in result.stderr) == is_refused


def test_warm_start_on_null_durations_keeps_their_unit(tmp_path):
    paths = [tmp_path / "1.parquet", tmp_path / "2.parquet"]
    write_parquet_files(*(
        (path, {"label": [1, 0, 0, 0] * 100, "site": ["a"] * 400,
                "value": ([value] + [None] * 99) * 4}, {"types": {"value": "duration[us]"}})
        for path, value in zip(paths, [datetime.timedelta(seconds=10), None])))
    first_job = FinishedJob(tmp_path / "first", "--data", paths[0])
    job = FinishedJob(tmp_path / "second", "--data", paths[1],
                      "--init-model", first_job.model_directory)
    predictions = spotps.Predictor(job.model_directory).predict(
        [{"site": "a", "value": np.timedelta64(10**10, "ns")}])
    assert predictions[0] == pytest.approx(job.predict_rows(paths[0])[0], abs=1e-6)
