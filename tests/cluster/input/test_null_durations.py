"""A column takes the unit of its first durations."""

import pytest

from parquet_files import write_parquet_files
from test_value_keys import predict_file, read_keys, run_convert, train_model


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    """By name: Parquet files with a null column or the same durations, and their conversions."""
    directory = tmp_path_factory.mktemp("durations")
    write_parquet_files(*(
        (directory / name, {"label": [0, 1] * 400, "site": ["a"] * 800, "value": values * 400},
         {"types": {"value": type_name}})
        for name, values, type_name in [("null", [None, None], "null"),
                                        ("s", [-60, 20], "duration[s]"),
                                        ("ns", [-60 * 10**9, 20 * 10**9], "duration[ns]"),
                                        ("counts", [-60, 20], "int64")]))
    for path in list(directory.iterdir()):
        run_convert(path)
    return {path.name: path for path in directory.iterdir()}


@pytest.mark.parametrize("suffix, arguments", [
    ("", []), (".spotps", []), ("", ["--numeric-columns", "value"])],
    ids=["parquet", "converted", "numeric"])
def test_column_without_values_gains_the_unit_of_a_warm_start(tmp_path, paths, suffix, arguments):
    model = train_model(tmp_path / "first", paths["null" + suffix], *arguments)
    for name in ("null", "s"):
        model = train_model(tmp_path / name, paths[name + suffix], "--init-model", model)
    assert predict_file(model, paths["ns"]) == predict_file(model, paths["s"])


@pytest.mark.parametrize("suffix", ["", ".spotps"], ids=["parquet", "converted"])
def test_counts_gain_no_unit_after_a_night_without_values(tmp_path, paths, suffix):
    model = train_model(tmp_path / "first", paths["counts" + suffix])
    for name in ("null", "ns"):
        model = train_model(tmp_path / name, paths[name + suffix], "--init-model", model,
                            "--accept-column-changes", "value")
    assert predict_file(model, paths["s"]) == predict_file(model, paths["counts"])


def test_later_converted_file_gives_a_null_column_its_unit(paths):
    keys = read_keys(paths["null.spotps"], "--data", paths["s.spotps"], paths["ns"])
    assert set(keys) == set(read_keys(paths["s"]))


def test_two_converted_units_after_a_null_column_are_refused(paths):
    result = run_convert(paths["null.spotps"], "--data", paths["s.spotps"], paths["ns.spotps"],
                         check=False)
    assert 'column "value" counts durations in units of 1 ns' in result.stderr
