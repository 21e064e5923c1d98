"""spotps.Predictor returns what `spotps predict` prints."""

import csv
import datetime
import decimal
import io
import random
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY, run_spotps


def train_model(directory, text, *arguments):
    (directory / "input").write_text(text)
    run_spotps("train", "--data", directory / "input", "--workers", 1, "--servers", 2,
               "--coordinator-count", 1, "--output", directory / "out", *arguments)
    return directory / "out" / "model"


def predict_text(model, text):
    lines = run_spotps("predict", "--model", model, "--data", "-", input=text).stdout.split()
    assert len(set(lines)) > 1
    return np.array(lines, np.float32).tolist()


def read_csv_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def format_csv(rows):
    file = io.StringIO()
    writer = csv.DictWriter(file, rows[0])
    writer.writeheader()
    writer.writerows({**row, "tags": ";".join(row["tags"])} for row in rows)
    return file.getvalue()


@pytest.fixture(scope="module")
def typed_rows():
    draw = random.Random(1).randrange
    rows = [{"id": index, "w": 1 + draw(2), "site": ["news", "é", None][draw(3)],
             "user": 2**63 + draw(-5, 5), "price": draw(1000) / 8, "mobile": draw(2) == 1,
             "day": datetime.date(2024, 1, 1 + draw(3)), "tags": ["a", "b", "c"][draw(4):],
             "share": draw(10) / 10} for index in range(2000)]
    return [{"label": int(draw(5) < row["mobile"] + len(row["tags"])), **row} for row in rows]


@pytest.fixture(scope="module")
def table_model(tmp_path_factory, typed_rows):
    return train_model(tmp_path_factory.mktemp("table"), format_csv(typed_rows), "--model", "fm",
                       "--ignore-columns", "id", "--weight-column", "w", "--list-columns", "tags",
                       "--real-columns", "share", "--cross", "site,tags", "--cross", "mobile,price")


def test_text_and_typed_values_equal_the_command(table_model, typed_rows):
    text = format_csv(typed_rows)
    other_types = [types.MappingProxyType({
        **row, "site": row["site"].encode() if row["site"] else np.nan,
        "user": np.uint64(row["user"]), "price": decimal.Decimal(row["price"]),
        "mobile": np.bool_(row["mobile"]), "tags": np.array(row["tags"]),
        "share": np.float32(row["share"]), "request": "unused"}) for row in typed_rows]
    sparse_rows = [{name.upper(): value for name, value in row.items() if value is not None}
                   for row in typed_rows]
    expected = predict_text(table_model, text)
    predictor = spotps.Predictor(spotps.load_model(table_model))
    for rows in [read_csv_rows(text), typed_rows, other_types, sparse_rows]:
        assert predictor.predict(rows).tolist() == expected
    assert predictor.predict([]).shape == (0,)


def test_threads_share_a_predictor(table_model, typed_rows):
    predictor = spotps.Predictor(table_model)
    expected = predictor.predict(typed_rows).tolist()
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(lambda first: predictor.predict(typed_rows[first:]), range(64))
    assert [result.tolist() for result in results] == [expected[first:] for first in range(64)]


@pytest.mark.parametrize("row, error_type, message", [
    ({"price": "1,5"}, ValueError, 'row 1: column "price" is "1,5"'),
    ({"sight": "news"}, ValueError, 'no column "sight", and its column "site" is missing'),
    ({"site": {"a": 1}}, TypeError, "value is {'a': 1}"),
    ("site", TypeError, "row 1 is 'site'"),
])
def test_an_error_names_its_cause_and_leaves_no_state(table_model, typed_rows, row, error_type,
                                                      message):
    predictor = spotps.Predictor(table_model)
    expected = predictor.predict(typed_rows[:3]).tolist()
    with pytest.raises(error_type, match=message):
        predictor.predict([typed_rows[0], row])
    assert predictor.predict(typed_rows[:3]).tolist() == expected


def test_criteo_rows_equal_the_command(tmp_path):
    text = run_spotps("generate", "--rows", 500, "--format", "csv").stdout
    model = train_model(tmp_path, text, "--cross", "I1,C2")
    predictions = spotps.Predictor(model).predict(read_csv_rows(text))
    assert predictions.tolist() == predict_text(model, text)


@pytest.mark.parametrize("model_type, flag", [("lr", "--real-values"), ("mf", "--ratings")])
def test_libsvm_rows_equal_the_command(tmp_path, model_type, flag):
    text = run_spotps("generate", "--rows", 500, flag).stdout
    model = train_model(tmp_path, text, "--model", model_type)
    rows = [dict(token.split(":") for token in line.split()[1:]) for line in text.splitlines()]
    number_rows = [{int(index): float(value) for index, value in row.items()} for row in rows]
    predictor = spotps.Predictor(model)
    assert predictor.predict(rows + number_rows).tolist() == 2 * predict_text(model, text)
    with pytest.raises(ValueError, match="expects a 64-bit integer index"):
        predictor.predict([{"site": 1}])


def test_a_released_model_keeps_its_reading():
    text = (FIXTURE_DIRECTORY / "input-v1" / "clicks.csv").read_text()
    model = FIXTURE_DIRECTORY / "input-v1" / "model"
    predictor = spotps.Predictor(model)
    assert predictor.predict(read_csv_rows(text)).tolist() == predict_text(model, text)
    with pytest.raises(ValueError, match="expects the text"):
        predictor.predict([{"mobile": True}])
