"""Files that were converted separately have the keys of their text, or are refused."""

import gzip
import random

import pytest

import spotps
from harness import run_spotps
from parquet_files import write_parquet_files
from test_value_keys import predict_file, read_keys, run_convert, train_model

TIMESTAMPS = ["2024-01-01T10:00:00Z", "2024-01-02T11:00:00Z"]
NORMAL_TIMESTAMPS = ["2024-01-01 10:00:00", "2024-01-02 11:00:00"]


def convert_cells(path, cells, *arguments):
    """Writes a CSV file whose label depends on the cell, and returns the converted file."""
    rows = "".join(f"{index % 2},a,{cell}\n" for index, cell in enumerate(cells))
    path.write_text("label,site,value\n" + rows * 100)
    run_convert(path, *arguments)
    return f"{path}.spotps"


def convert_days(directory, days, *arguments):
    return [convert_cells(directory / f"{index}.csv", cells, *arguments)
            for index, cells in enumerate(days)]


def check_text_predictions(model, converted_paths):
    for path in converted_paths:
        assert predict_file(model, path.removesuffix(".spotps")) == predict_file(model, path)


@pytest.mark.parametrize("days, arguments", [
    ([["", ""], ["N", "Y"]], []), ([["", ""], TIMESTAMPS], []),
    ([["", ""], ["7", "8", "NA"]], []), ([["NA", "NA"], ["N", "Y", "NA"]], []),
    ([["7", "8"], ["1.5", "1.5.2"]], []), ([["False", "True"], ["0", "1", "2"]], []),
    ([["0", "1"], ["False", "True", "Unknown"]], []),
    ([NORMAL_TIMESTAMPS, [TIMESTAMPS[0], "day 2"]], []),
    ([["a", "b"], ["a;c", "b;d"]], ["--list-columns", "value"])])
def test_model_of_converted_files_has_the_keys_of_their_text(tmp_path, days, arguments):
    paths = convert_days(tmp_path, days, *arguments)
    check_text_predictions(train_model(tmp_path / "out", *paths), paths)


@pytest.mark.parametrize("cell", ["Y", TIMESTAMPS[0]])
def test_warm_start_on_a_converted_null_column_keeps_its_type(tmp_path, cell):
    paths = convert_days(tmp_path, [[""] * 39 + [cell], ["", ""]])
    model = train_model(tmp_path / "first", paths[0])
    check_text_predictions(train_model(tmp_path / "second", paths[1], "--init-model", model), paths)


@pytest.mark.parametrize("days", [
    [["", ""], ["N", "Y"], ["f", "t"]], [["", ""], ["N", "Y"], ["N", "Y", "U"]],
    [TIMESTAMPS, [TIMESTAMPS[0], "day 2"]], [[TIMESTAMPS[0], "day 2"], TIMESTAMPS],
    [["a", "b", "NA"], ["7", "8", "NA"]]])
def test_converted_files_with_two_keys_for_one_cell_are_refused(tmp_path, days):
    paths = convert_days(tmp_path, days)
    result = run_spotps("convert", "--output", tmp_path / "all", "--data", *paths, check=False)
    assert f'{paths[-1]} was converted with other options: column "value"' in result.stderr


@pytest.mark.parametrize("model_cells, cells, is_refused", [
    (["False", "True"], ["0", "1", "2"], True), (["a", "NA"], ["7", "8", "NA"], True),
    (["7", "8", "NA"], ["7", "a-1", "NA"], False)])
def test_converted_file_is_scored_as_its_text_or_refused(tmp_path, model_cells, cells, is_refused):
    paths = convert_days(tmp_path, [model_cells, cells])
    model = train_model(tmp_path / "out", paths[0])
    if is_refused:
        result = run_spotps("predict", "--model", model, "--data", paths[1], check=False)
        assert "spotps convert --model" in result.stderr
        convert_cells(tmp_path / "1.csv", cells, "--model", model)
    check_text_predictions(model, paths)


def test_converted_partition_keeps_its_keys_beside_a_stored_column(tmp_path):
    directory = tmp_path / "table"
    write_parquet_files(*((directory / f"value=0{7 + label}" / "part",
                           {"label": [label] * 100, "site": ["a"] * 100}, {}) for label in (0, 1)))
    run_convert(directory)
    paths = convert_days(tmp_path, [["7", "8"], ["07", "08"]])
    model = train_model(tmp_path / "out", paths[0], f"{directory}.spotps")
    check_text_predictions(model, [paths[0], f"{directory}.spotps"])
    result = run_convert(paths[1], "--data", f"{directory}.spotps", check=False)
    assert "leading zeros" in result.stderr


@pytest.mark.parametrize("first_cells, later_cells", [
    (["0.5", "0.75"], [index / 100 for index in range(100, 2100)]), ([""], ["Y", "yes", "Y", "N"])],
    ids=["numbers", "booleans"])
def test_compressed_file_is_not_typed_from_its_start(tmp_path, first_cells, later_cells):
    text = "label,padding,value\n" + "".join(
        f"1,{'x' * 50},{cells[index % len(cells)]}\n"
        for cells in (first_cells, later_cells) for index in range(60_000))
    (tmp_path / "rows.csv").write_text(text)
    (tmp_path / "rows.csv.gz").write_bytes(gzip.compress(text.encode()))
    assert set(read_keys(tmp_path / "rows.csv.gz")) == set(read_keys(tmp_path / "rows.csv"))


def convert_without_value_column(path, *arguments):
    path.write_text("label,site\n" + "0,a\n1,a\n" * 3000)
    run_convert(path, *arguments)
    return f"{path}.spotps"


@pytest.mark.parametrize("cells", [["x", "y"], ["0.5", "2.5"], ["N", "Y"]])
def test_column_that_a_converted_file_lacks_stays_in_the_model(tmp_path, cells):
    paths = [convert_without_value_column(tmp_path / "first.csv"), *convert_days(tmp_path, [cells])]
    model = train_model(tmp_path / "first", *paths)
    check_text_predictions(model, paths)
    model = train_model(tmp_path / "second", paths[0], "--init-model", model)
    check_text_predictions(model, paths)
    assert len(set(predict_file(model, paths[1]))) == 2


def test_further_column_with_two_types_is_refused(tmp_path):
    paths = [convert_without_value_column(tmp_path / "first.csv"),
             *convert_days(tmp_path, [["x", "y"], ["0.5", "2.5"]])]
    result = run_spotps("convert", "--output", tmp_path / "all", "--data", *paths, check=False)
    assert f'{paths[-1]} was converted with other options: column "value"' in result.stderr


def test_two_list_separators_require_the_option(tmp_path):
    paths = convert_days(tmp_path, [["a|b", "c|d"], ["video games", "e"]],
                         "--list-columns", "value")
    arguments = ["convert", "--output", tmp_path / "all", "--data", *paths]
    assert "--list-separator" in run_spotps(*arguments, check=False).stderr
    run_spotps(*arguments, "--list-separator", "|")


def test_large_floats_of_any_converted_file_or_of_the_model_are_kept(tmp_path):
    paths = []
    for index, values in enumerate([[1.0, 2.0], [2.0**30, 2.0**32]]):
        path = tmp_path / f"{index}.parquet"
        write_parquet_files((path, {"label": [0, 1] * 100, "value": values * 100},
                             {"types": {"value": "float32"}}))
        run_convert(path)
        paths.append(f"{path}.spotps")
    (tmp_path / "text.csv").write_text("value\n1073741800\n4294967300\n")
    model = train_model(tmp_path / "first", *paths)
    assert predict_file(model, tmp_path / "text.csv") == predict_file(model, paths[1])[:2]
    model = train_model(tmp_path / "second", paths[0], "--init-model", model)
    assert predict_file(model, tmp_path / "text.csv") == predict_file(model, paths[1])[:2]


@pytest.mark.parametrize("suffix", ["", ".spotps"], ids=["text", "converted"])
def test_night_without_values_keeps_the_checks_of_a_column(tmp_path, suffix):
    paths = convert_days(tmp_path, [[""] * 38 + TIMESTAMPS, ["", ""], [""] * 39 + ["unknown"]])
    model = train_model(tmp_path / "first", paths[0])
    model = train_model(tmp_path / "second", tmp_path / f"1.csv{suffix}", "--init-model", model)
    result = run_spotps("train", "--data", paths[2], "--init-model", model,
                        "--output", tmp_path / "third", check=False)
    assert "timestamps have other keys" in result.stderr


def test_rows_without_features_are_read(tmp_path):
    (tmp_path / "rows.svm").write_text("1\n0\n" * 100)
    assert sum(map(len, spotps.read_examples(str(tmp_path / "rows.svm")))) == 200


def make_prices(row_count):
    generator = random.Random(0)
    return [round(generator.lognormvariate(0, 1), 2) for _ in range(row_count)]


@pytest.mark.parametrize("make_cells", [
    lambda: ["unknown"] * 40_000 + make_prices(360_000),
    lambda: ["1.5", "1.6"] * 20_000 + ["2.0.1", "2.0.2"] * 180_000,
    lambda: sorted(make_prices(400_000))], ids=["late_prices", "versions", "sorted_prices"])
def test_compressed_file_has_the_sample_of_its_text(tmp_path, make_cells):
    text = "label,padding,value\n" + "".join(f"1,{'x' * 60},{cell}\n" for cell in make_cells())
    (tmp_path / "rows.csv").write_text(text)
    (tmp_path / "rows.csv.gz").write_bytes(gzip.compress(text.encode(), compresslevel=1))
    assert set(read_keys(tmp_path / "rows.csv.gz")) == set(read_keys(tmp_path / "rows.csv"))


@pytest.mark.parametrize("headers, arguments, is_merged", [
    (["site", "site,x", "site,y"], [], False), (["site", "site,x", "site,y"], [], True),
    (["s,u", "u,s"], [], True), (["s,u", "s,u,x"], ["--cross", "s,u"], True)],
    ids=["separate", "merged", "reordered", "cross"])
def test_converted_column_has_one_field_index(tmp_path, headers, arguments, is_merged):
    def list_features(examples):
        return list(zip(examples.fields.tolist(), examples.keys.tolist(), strict=True))

    text_paths = [tmp_path / f"{index}.csv" for index in range(len(headers))]
    for path, header in zip(text_paths, headers, strict=True):
        path.write_text(f"label,{header}\n" + f"0,{header}\n1,{header}\n" * 50)
        run_convert(path, *arguments)
    paths = [f"{path}.spotps" for path in text_paths]
    if is_merged:
        run_spotps("convert", "--output", tmp_path / "all.spotps", "--data", *paths)
        paths = [str(tmp_path / "all.spotps")]
    trained_features = set()
    job = spotps.Job([spotps.Table("rows")], data=paths)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                trained_features.update(list_features(unit.examples))
                unit.push()
        model = cluster.wait()
    assert trained_features == {
        feature for path in text_paths for examples in spotps.read_examples(str(path), model)
        for feature in list_features(examples)}


def test_exact_identifiers_after_converted_floats_are_not_rounded(tmp_path):
    path = tmp_path / "floats.parquet"
    write_parquet_files((path, {"label": [0, 1] * 100, "value": [2.0**30, 2.0**32] * 100},
                         {"types": {"value": "float32"}}))
    run_convert(path)
    paths = convert_days(tmp_path, [["1073741801", "1073741800"]])
    check_text_predictions(train_model(tmp_path / "out", f"{path}.spotps", *paths), paths)


@pytest.mark.parametrize("encode", [gzip.compress, bytes], ids=["gzip", "plain"])
def test_long_rows_of_several_files_are_sampled(tmp_path, encode):
    def read_price_keys(text):
        directory = tmp_path / f"input-{len(text)}"
        directory.mkdir()
        rows = "label,price,text\n" + f"0,1000,{text}\n1,1000.5,{text}\n" * 10
        for index in range(8):
            (directory / f"part-{index}").write_bytes(encode(rows.encode()))
        return read_keys(directory, "--ignore-columns", "text")

    assert read_price_keys("x" * 36_000) == read_price_keys("x")


@pytest.mark.parametrize("file_count", [1, 2])
def test_optional_column_stays_optional_in_a_converted_warm_start(tmp_path, file_count):
    paths = [convert_without_value_column(tmp_path / "first.csv"),
             convert_cells(tmp_path / "second.csv", ["x", "y"] * 30)]
    model = train_model(tmp_path / "first", *paths)
    model = train_model(tmp_path / "second", *paths[::-1][:file_count], "--init-model", model)
    check_text_predictions(model, paths)


def test_warm_start_keeps_only_an_optional_column(tmp_path):
    paths = [tmp_path / "first.csv", tmp_path / "second.csv"]
    paths[0].write_text("label,site\n" + "1,a\n0,b\n" * 100)
    paths[1].write_text("label,site,value\n" + "1,a,x\n0,b,y\n" * 100)
    model = train_model(tmp_path / "first", *paths)
    train_model(tmp_path / "second", paths[1], "--init-model", model, "--ignore-columns", "site")
