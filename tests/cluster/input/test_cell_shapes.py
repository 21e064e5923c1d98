"""A cell that does not fit its column is refused, whether the column is declared or inferred."""

import json

import pytest

import spotps
from harness import run_spotps
from parquet_files import write_parquet_files
from test_column_roles import get_error, get_warm_start_error, read_schema, write_schema
from test_value_keys import predict_file, read_keys, run_convert, train_model

LABELS = [0, 1] * 100


def write_cells(path, cells):
    path.write_text("label\tvalue\n" + "".join(
        f"{index % 2}\t{cells[index % len(cells)]}\n" for index in range(400)))
    return path


def declare_column(directory, column_type, **settings):
    return ["--schema", write_schema(
        directory, {"labels": ["label"], "columns": {"value": {"type": column_type}}, **settings})]


@pytest.mark.parametrize("column_type", ["real", "numeric", "categorical"])
def test_list_in_a_column_of_single_values_is_refused(tmp_path, column_type):
    scalars, singletons, vectors = tmp_path / "scalars", tmp_path / "single", tmp_path / "vectors"
    write_parquet_files(*((path, {"label": LABELS, "value": values * 100}, {}) for path, values in [
        (scalars, [0.25, 0.75]), (singletons, [[0.25], [0.75]]),
        (vectors, [[0.25], [0.75, 0.25]])]))
    options = declare_column(tmp_path, column_type)
    model = train_model(tmp_path / "out", scalars, *options)
    expected_text = 'row 2: column "value" is a list of several values'
    assert expected_text in run_convert(vectors, *options, check=False).stderr
    assert expected_text in get_error("predict", "--model", model, "--data", vectors)
    assert expected_text in get_warm_start_error(tmp_path, model, vectors)
    assert predict_file(model, singletons) == predict_file(model, scalars)
    with pytest.raises(ValueError, match="list of several values"):
        spotps.Predictor(model).predict([{"value": [0.75, 0.25]}])


def test_released_model_still_sums_a_list_in_a_real_column(tmp_path):
    sums, lists = tmp_path / "sums", tmp_path / "lists"
    write_parquet_files((sums, {"label": LABELS, "value": [0.25, 1.0] * 100}, {}),
                        (lists, {"label": LABELS, "value": [[0.25], [0.75, 0.25]] * 100}, {}))
    model = train_model(tmp_path / "out", sums, "--real-columns=value")
    manifest = json.loads((model / "model.json").read_text())
    del manifest["checksum"], manifest["input_schema"]["has_explicit_lists"]
    (model / "model.json").write_text(json.dumps(manifest | {"format_version": 2}))
    assert predict_file(model, lists) == predict_file(model, sums)


def test_options_make_a_column_a_list(tmp_path):
    lists = tmp_path / "lists"
    write_parquet_files((lists, {"label": LABELS, "value": [["a"], ["b", "c"]] * 100}, {}))
    assert read_keys(lists, "--categorical-columns=value") == read_keys(lists)
    model = train_model(tmp_path / "first", write_cells(tmp_path / "text", ["a", "b"]))
    model = train_model(tmp_path / "second", lists, "--init-model", model, "--list-columns=value",
                        "--accept-column-changes=value")
    assert read_schema(model)["columns"]["value"] == {"type": "list"}


@pytest.mark.parametrize("is_declared", [False, True])
def test_list_with_another_separator_is_refused(tmp_path, is_declared):
    options = declare_column(tmp_path, "list") if is_declared else ["--list-columns=value"]
    model = train_model(tmp_path / "first", write_cells(tmp_path / "1", ["a|b", "c|d"]), *options)
    # A night of single elements keeps the check.
    model = train_model(tmp_path / "second", write_cells(tmp_path / "2", ["a", "c"]),
                        "--init-model", model, *options)
    for cell in ["a,b", "a b"]:
        path = write_cells(tmp_path / "3", [cell, "c"])
        assert "expected a list" in get_error("predict", "--model", model, "--data", path)
        assert "expected a list" in get_warm_start_error(tmp_path, model, path, *options)
        with pytest.raises(ValueError, match="expected a list"):
            spotps.Predictor(model).predict([{"value": cell}])
        result = run_spotps("predict", "--model", model, "--data", path, "--list-separator",
                            cell[1])
        assert result.stdout == run_spotps("predict", "--model", model, "--data",
                                           write_cells(tmp_path / "4", ["a|b", "c"])).stdout
    path = write_cells(tmp_path / "5", ["video games", "c|d"])
    train_model(tmp_path / "third", path, "--init-model", model, *options)


def test_predictor_accepts_a_new_element_whose_parts_are_unknown(tmp_path):
    predictor = spotps.Predictor(train_model(
        tmp_path / "out", write_cells(tmp_path / "1", ["a|b", "c|d"]), "--list-columns=value"))
    for cell in ["video games", "Washington, D.C."]:
        assert predictor.predict([{"value": cell}]) == predictor.predict([{"value": [cell]}])
    for cell in ["video a", "video games, a", "a;video games"]:
        with pytest.raises(ValueError, match="expected a list"):
            predictor.predict([{"value": cell}])


def test_schema_removes_the_list_separator_of_the_model(tmp_path):
    path = write_cells(tmp_path / "1", ["a;b", "c;d"])
    model = train_model(tmp_path / "first", path,
                        *declare_column(tmp_path, "list", dialect={"list_separator": ";"}))
    options = declare_column(tmp_path, "list")
    assert "has no list_separator" in get_warm_start_error(tmp_path, model, path, *options)
    model = train_model(tmp_path / "second", write_cells(tmp_path / "2", ["a|b", "c|d"]),
                        "--init-model", model, *options)
    assert read_schema(model)["dialect"]["list_separator"] == "|"


@pytest.mark.parametrize("is_declared", [False, True])
def test_typed_column_in_another_format_is_reported(tmp_path, is_declared):
    options = declare_column(tmp_path, "categorical") if is_declared else \
        ["--categorical-columns=value"]
    path = write_cells(tmp_path / "1", ["2026-03-01", "2026-03-02"])
    arguments = ["predict", "--model", train_model(tmp_path / "out", path, *options), "--data"]
    assert "form differs" not in run_spotps(*arguments, path).stderr
    path = write_cells(tmp_path / "2", ["01/03/2026", "02/03/2026"])
    assert "form differs" in run_spotps(*arguments, path).stderr
