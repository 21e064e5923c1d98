"""`spotps schema` prints what training infers, and --schema reads input by such a file."""

import datetime
import json
import random

import pytest
import yaml

from harness import run_spotps
from model_files import load_feature_keys
from parquet_files import write_parquet_files
from test_input_consistency import run_train
from test_random_tables import DIALECTS, make_table, write_csv
from test_value_keys import predict_file, read_keys, run_convert, train_model

ROWS = "click,item,price,tags,request\n" + "".join(
    f"{index % 2},{index % 10},{index}.5,a|t{index % 2},r{index}\n" for index in range(400))
SCHEMA = """\
labels: [click]
columns:
  tags:    {type: list, pooling: sum}
  item:    {type: categorical}
  price:   {type: real}
  request: {type: passthrough}
"""


def write_file(path, text):
    path.write_text(text)
    return path


def check_round_trip(path, *options):
    """Returns the file of the printed schema."""
    text = run_spotps("schema", "--data", path, *options).stdout
    schema_path = write_file(path.with_name("schema.yaml"), text)
    assert read_keys(path, "--schema", schema_path) == read_keys(path, *options) != []
    assert run_spotps("schema", "--data", path, "--schema", schema_path).stdout == text
    return schema_path


def test_printed_schema_has_the_inferred_types(tmp_path):
    path = write_file(tmp_path / "rows", ROWS)
    text = run_spotps("schema", "--data", "-", "--list-columns=tags", "--ignore-columns=request",
                      "--cross=item,tags", input=ROWS).stdout
    assert yaml.safe_load(text) == {
        "format": "csv", "labels": ["click"], "crosses": [["item", "tags"]],
        "dialect": {"separator": ",", "list_separator": "|", "sampled_quotes": "unknown"},
        "columns": {"item": {"type": "categorical", "buckets_fractions": True, "drops_na": True},
                    "price": {"type": "numeric", "mantissa_bits": 3}, "tags": {"type": "list"},
                    "request": {"type": "passthrough"}}}
    assert run_spotps("schema", "--data", path).stdout in \
        run_train(tmp_path / "out", "--data", path).stderr


@pytest.mark.parametrize("seed", range(3))
def test_printed_schema_gives_the_same_keys(tmp_path, seed):
    table = make_table(random.Random(seed))
    write_parquet_files((tmp_path / "parquet", table, {}))
    check_round_trip(tmp_path / "parquet")
    for name, dialect in DIALECTS.items():
        if dialect.quoting == "none":
            continue
        options = write_csv(tmp_path / name, table, dialect)
        if "\\n" in str(table):
            options = [*options, "--multiline-rows"]
            options += ["--quoting", dialect.quoting] * ("--quoting" not in options)
        check_round_trip(tmp_path / name, "--list-columns", "tags", *options)


@pytest.mark.parametrize("text, options", [
    (b"1:2 3:1\n0:1 4:1\n", []),
    (b"1" + b"\t7" * 13 + b"\t0000000a" * 26 + b"\n", ["--cross", "I1,C1"]),
    (b'label,null,"a: b",#c,7,caf\xe9,caf\xc3\xa9,~\n1,a,b,c,d,e,f,g\n', []),
    (b"y,w,a,b\n1,2,1.5;2.5,3\n", ["--label-column=y", "--weight-column=w", "--list-columns=a",
                                   "--numeric-columns=a", "--real-columns=b"]),
], ids=["libsvm", "criteo", "names", "options"])
def test_printed_schema_of_other_input_gives_the_same_keys(tmp_path, text, options):
    (tmp_path / "rows").write_bytes(text)
    schema_path = check_round_trip(tmp_path / "rows", *options)
    assert read_keys(tmp_path / "rows.spotps", "--schema", schema_path) == \
        read_keys(tmp_path / "rows", *options)


def test_printed_schema_covers_partitions_units_and_optional_columns(tmp_path):
    columns = {"label": [0, 1], "wait": [datetime.timedelta(seconds=count) for count in (1, 2)]}
    write_parquet_files((tmp_path / "data/hour=07/part", columns, {}),
                        (tmp_path / "data/hour=08/part", columns | {"ad": ["a", "b"]}, {}))
    columns = yaml.safe_load(check_round_trip(tmp_path / "data").read_text())["columns"]
    assert columns["wait"]["duration_unit"] == "us" and columns["ad"]["optional"]
    assert columns["hour"]["drops_leading_zeros"]


def test_schema_file_replaces_inference(tmp_path):
    path = write_file(tmp_path / "rows", ROWS)
    schema_path = write_file(tmp_path / "schema.yaml", SCHEMA)
    expected_keys = read_keys(path, "--list-columns=tags", "--categorical-columns=item",
                              "--real-columns=price", "--ignore-columns=request")
    assert read_keys(path, "--schema", schema_path) == expected_keys
    write_file(schema_path, "labels: [click]\ncolumns: {price: {type: categorical}}")
    assert len(set(read_keys(path, "--schema", schema_path))) == 400


def test_one_schema_serves_conversions_warm_starts_and_predictions(tmp_path):
    path = write_file(tmp_path / "rows", ROWS)
    options = ["--schema", check_round_trip(path, "--list-columns=tags")]
    model = train_model(tmp_path / "first", path, *options)
    run_convert(path, *options)
    printed_schema = yaml.safe_load(run_spotps("schema", "--model", model).stdout)
    assert printed_schema == yaml.safe_load(options[1].read_text())
    for data in [path, tmp_path / "rows.spotps"]:
        assert predict_file(model, data) == predict_file(model, path)
        assert run_spotps("predict", "--model", model, "--data", data, *options).stdout == \
            run_spotps("predict", "--model", model, "--data", data).stdout
        next_model = train_model(tmp_path / f"{data.name}.out", data, "--init-model", model,
                                 *options)
        assert sorted(load_feature_keys(next_model)) == sorted(load_feature_keys(model))
        assert len(json.loads((next_model / "model.json").read_text())
                   ["input_schema"]["feature_columns"]) == 4
    result = run_train(tmp_path / "other", "--data", path, "--init-model", model, "--schema",
                       write_file(tmp_path / "other.yaml", SCHEMA.replace("real", "numeric")),
                       check=False)
    assert 'declares column "item", which the model reads otherwise' in result.stderr


@pytest.mark.parametrize("old_text, new_text, expected_text", [
    ("real", "float", 'schema.yaml:5: type is "float"; expected one of categorical'),
    ("[click]", "[click, Click]", 'schema.yaml:1: the labels are "click,Click"; expected'),
    ("[click]", "[click, price]", 'schema.yaml:5: column "price" is also the label'),
    ("[click]", "", "schema.yaml:1: labels is"),
    ("categorical", "real, table: items", 'schema.yaml:4: the key "table" does not apply'),
    ("list, pooling: sum", "sequence", 'schema.yaml:3: tags is "{type: sequence}"; a sequence req'),
    ("list,", "sequence, max_length: 0,", 'schema.yaml:3: max_length is "0"; expected an integer'),
    ("list,", "list, max_length: 5,", 'schema.yaml:3: max_length is "5"; it requires type: seq'),
    ("sum", "max", 'schema.yaml:3: pooling is "max"; expected one of sum, mean'),
    ("sum", "mean, elements: real", 'schema.yaml:3: pooling is "mean"; with elements: real'),
    ("real", "real, drops_na: true", 'schema.yaml:5: the key "drops_na" does not apply'),
    ("real", "numeric, mantissa_bits: 24", 'schema.yaml:5: mantissa_bits is "24"'),
    ("{type: real}", "real", 'schema.yaml:5: price is "real"; expected a type'),
    ("price", "Item", 'schema.yaml:5: a key is "Item"; expected distinct keys'),
    ("price", "click", 'schema.yaml:5: column "click" is also the label'),
    ("columns", "colums", 'schema.yaml:2: the key "colums" does not apply'),
    ("columns:", "crosses: [[item, ad]]\ncolumns:", 'schema.yaml:2: a cross is "[item, ad]"'),
    ("columns:", "dialect: {separator: ab}\ncolumns:", 'schema.yaml:2: separator is "ab"'),
    ("real}", "real", "schema.yaml:6: invalid YAML"),
    ("labels: [click]\n", "", "schema.yaml:1: expected labels"),
    (SCHEMA, "", "schema.yaml:1: found 0 YAML documents"),
    (SCHEMA, "{labels: [click]},", "schema.yaml:1: expected 1 YAML document, but more text"),
    ("columns:", "---\ncolumns:", "schema.yaml:2: expected 1 YAML document, but more text"),
    ("item", "ad", 'rows:1: the feature column "ad" is missing (--schema declares it)')])
def test_wrong_schema_file_is_refused(tmp_path, old_text, new_text, expected_text):
    schema_path = write_file(tmp_path / "schema.yaml", SCHEMA.replace(old_text, new_text))
    result = run_convert(write_file(tmp_path / "rows", ROWS), "--schema", schema_path, check=False)
    assert result.returncode != 0 and expected_text in result.stderr


def test_declared_list_with_another_separator_is_refused(tmp_path):
    result = run_convert(write_file(tmp_path / "rows", ROWS.replace("|", ";")), "--schema",
                         write_file(tmp_path / "schema.yaml", SCHEMA), check=False)
    assert "--schema has no list_separator" in result.stderr
