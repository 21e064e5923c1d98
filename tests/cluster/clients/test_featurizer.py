"""Featurizer gives raw rows the examples that a job reads, also for columns that share a table."""

import pickle

import pytest

import spotps
from custom_jobs import run_custom_job
from harness import run_spotps

SCHEMA = """labels: [click]
columns:
  item: {type: categorical, table: items}
  history: {type: list, table: items}
  price: {type: real}
  request_id: {type: passthrough}
crosses: [[item, history]]
"""
ARRAY_NAMES = ["offsets", "keys", "values", "fields", "key_indexes", "distinct_keys", "weights"]
ROWS = [{"item": index % 7, "history": [index % 5, index % 3 + 5], "price": index % 4 + 0.5,
         "request_id": f"r{index}"} for index in range(300)]


def train_custom_model(directory, text, arguments=()):
    def touch_keys(unit):
        unit.update("rows", unit.examples.keys, unit.examples.values[:, None])

    (directory / "rows").write_text(text)
    job = spotps.Job([spotps.Table("rows", optimizer="add")], data=directory / "rows")
    return run_custom_job(job, directory / "out", touch_keys, arguments)[0]


def check_same_examples(actual, path, model):
    (expected,) = spotps.read_examples(path, model)
    assert actual.field_count == expected.field_count and not actual.labels.any()
    for name in ARRAY_NAMES:
        assert getattr(actual, name).tolist() == getattr(expected, name).tolist(), name


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("featurizer")
    (directory / "schema.yaml").write_text(SCHEMA)
    train_custom_model(directory, "click,item,history,price,request_id\n" + "".join(
        f"{index % 2},{row['item']},{row['history'][0]}|{row['history'][1]},{row['price']},r\n"
        for index, row in enumerate(ROWS)), [f"--schema={directory}/schema.yaml"])
    return directory


def test_rows_have_the_examples_of_their_file(directory):
    model = spotps.load_model(directory / "out/model")
    featurizer = pickle.loads(pickle.dumps(spotps.Featurizer(model)))
    assert featurizer.columns == ["item", "history", "price"]
    check_same_examples(featurizer.encode(ROWS), directory / "rows", model)
    assert len(featurizer.encode([])) == 0
    with pytest.raises(ValueError, match='row 1: .*"itme"'):
        featurizer.encode([ROWS[0], {"itme": 1}])


@pytest.mark.parametrize("text, row", [("1 3:2 7:1\n0 3:2 7:1\n", {3: 2, 7: 1}),
                                       ("1 0:3:2 2:7:1\n0 0:3:2 2:7:1\n", {"0:3": 2, "2:7": 1})],
                         ids=["libsvm", "libffm"])
def test_indexed_rows_have_the_examples_of_their_file(tmp_path, text, row):
    model = train_custom_model(tmp_path, text * 20)
    check_same_examples(spotps.Featurizer(model).encode([row] * 40), tmp_path / "rows", model)


def test_columns_of_one_table_share_keys_but_not_fields_or_crosses(directory):
    examples = spotps.Featurizer(directory / "out/model").encode(
        [{"item": 1, "history": [2]}, {"item": 2, "history": [1]}])
    first_keys, second_keys = examples.keys.reshape(2, 3).tolist()
    assert first_keys[:2] == second_keys[1::-1] and first_keys[2] != second_keys[2]
    assert examples.fields.tolist() == [0, 1, 3] * 2


def test_table_is_stored_and_cannot_change(directory, tmp_path):
    model = directory / "out/model"
    assert run_spotps("schema", "--model", model).stdout.count("table: items") == 2
    (tmp_path / "schema.yaml").write_text(SCHEMA.replace(", table: items", "", 1))
    for schema_directory, error in [(tmp_path, "reads otherwise"), (directory, "wrote 300 rows")]:
        assert error in run_spotps("convert", "--model", model, "--data", directory / "rows",
                                   "--schema", schema_directory / "schema.yaml", "--output",
                                   tmp_path / "converted", check=False).stderr
    run_spotps("convert", "--data", directory / "rows", "--schema", tmp_path / "schema.yaml",
               "--output", tmp_path / "other")
    with pytest.raises(ValueError, match='expects categorical of table "items"'):
        next(spotps.read_examples(tmp_path / "other", spotps.load_model(model)))
