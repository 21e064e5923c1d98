"""A model keeps the reading of its input, and `predict` prints one line for each row."""

import gzip
import random

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY, read_export, run_spotps

# Written by spotps 0.1.0 from clicks.csv: `train --shards 2 --servers 2`, `predict` and `convert`.
RELEASE_DIRECTORY = FIXTURE_DIRECTORY / "input-v1"
SMALL_CLUSTER = ["--workers", 1, "--servers", 2, "--coordinator-count", 1]


def predict_text(model_directory, text, *arguments):
    return run_spotps("predict", "--model", model_directory, "--data", "-", *arguments,
                      input=text).stdout.splitlines()


def read_keys(model_directory):
    (rows,) = read_export(model_directory, float).values()
    return set(rows)


@pytest.fixture
def train_text(start_train, tmp_path):
    """train_text(name, text, *arguments) trains on text and returns the model's directory."""
    def train(name, text, *arguments):
        path = tmp_path / f"{name}.txt"
        path.write_text(text)
        start_train("--data", path, *SMALL_CLUSTER, *arguments,
                    output_directory=tmp_path / name).wait_for_success()
        return tmp_path / name / "model"
    return train


@pytest.mark.parametrize("name", ["clicks.csv", "clicks.spotps"])
def test_a_released_model_predicts_as_before(name):
    result = run_spotps("predict", "--model", RELEASE_DIRECTORY / "model",
                        "--data", RELEASE_DIRECTORY / name)
    assert result.stdout == (RELEASE_DIRECTORY / "predictions.txt").read_text()


def test_warm_starts_from_a_released_model_keep_its_keys(train_text):
    model = RELEASE_DIRECTORY / "model"
    for name in ["first", "second"]:
        model = train_text(name, (RELEASE_DIRECTORY / "clicks.csv").read_text(),
                           "--init-model", model)
        assert read_keys(model) == read_keys(RELEASE_DIRECTORY / "model")


def test_a_model_of_a_released_binary_file_scores_its_text(start_train, tmp_path):
    start_train("--data", RELEASE_DIRECTORY / "clicks.spotps", *SMALL_CLUSTER).wait_for_success()
    model = tmp_path / "out" / "model"
    assert read_keys(model) == read_keys(RELEASE_DIRECTORY / "model")
    expected = run_spotps("predict", "--model", model,
                          "--data", RELEASE_DIRECTORY / "clicks.spotps").stdout.splitlines()
    assert predict_text(model, (RELEASE_DIRECTORY / "clicks.csv").read_text()) == expected


def test_predict_reads_any_export_of_the_training_table(train_text, tmp_path):
    generator = random.Random(1)
    rows = [(generator.random() < 0.5, generator.random() - 0.5) for _ in range(2000)]
    text = "".join(f"{int(mobile and price > 0)}|{mobile}|{price}\n" for mobile, price in rows)
    model = train_text("model", text.lower(), "--columns", "label,mobile,price", "--separator", "|")
    expected = predict_text(model, "0|true|0.3\n0|false|0.3\n||\n0|true|-0.3\n")
    assert len(expected) == 4
    assert float(expected[0]) > 0.5 > max(float(expected[1]), float(expected[3]))
    text = "price,Mobile\r\n0.30,True\r\n.3,f\r\n,\r\n-3e-1,1\r\n"
    assert predict_text(model, text) == expected
    (tmp_path / "rows.gz").write_bytes(gzip.compress(text.encode()))
    with (tmp_path / "rows.gz").open() as file:
        result = run_spotps("predict", "--model", model, "--data", "/dev/stdin", stdin=file)
    assert result.stdout.splitlines() == expected
    result = run_spotps("predict", "--model", model, "--data", "-", input=text + "1\n", check=False)
    assert result.returncode != 0
    assert "/dev/stdin:6: found 1 columns" in result.stderr


def test_predict_warns_of_a_column_in_another_format(train_text):
    model = train_text("model", "label,day\n" + "1,2024-01-01\n0,2024-01-02\n" * 20)
    arguments = ["predict", "--model", model, "--data", "-"]
    assert run_spotps(*arguments, input="day\n2024-02-03\n").stderr == ""
    for day in ["01/02/2024", "45292"]:
        result = run_spotps(*arguments, input=f"day\n{day}\n")
        assert f'column "day" has values such as "{day}"' in result.stderr


def test_a_warm_start_refuses_a_renamed_column_and_adds_a_new_one(train_text, tmp_path):
    model = train_text("first", "label,ad_id\n" + "1,7\n0,8\n" * 20)
    (tmp_path / "renamed.csv").write_text("label,adid\n1,7\n0,8\n")
    result = run_spotps("train", "--data", tmp_path / "renamed.csv", "--init-model", model,
                        "--output", tmp_path / "refused", check=False)
    assert result.returncode != 0
    assert 'renamed.csv:1: the feature column "ad_id" is missing' in result.stderr
    extended_model = train_text("second", "label,ad_id,count\n" + "1,7,100\n0,8,101\n" * 20,
                                "--init-model", model, "--numeric-columns", "count")
    assert len(read_keys(extended_model) - read_keys(model)) == 1


def test_predict_applies_the_lists_and_crosses_of_the_model(train_text):
    rows = "1,a,x;p\n0,a,y;p\n0,b,p;x\n1,b,p;y\n"
    model = train_text("model", "label,site,tags\n" + rows * 500,
                       "--list-columns", "tags", "--cross", "site,tags")
    predictions = predict_text(model, "site,tags\na,q;x\na,y\nb,x\nb,y;q\n")
    assert [round(float(prediction)) for prediction in predictions] == [1, 0, 0, 1]


@pytest.mark.parametrize("model_type, option", [("lr", "--negative-sampling-rate=0.1"),
                                                ("lr", "--weight-column=weight"),
                                                ("fm", "--negative-sampling-rate=0.1")])
def test_a_down_sampled_log_gives_calibrated_predictions(train_text, model_type, option):
    generator = np.random.default_rng(1)
    effects = generator.normal(0, 0.5, (3, 200))

    def draw_rows(row_count):
        values = generator.zipf(1.3, (row_count, 3)) % 200
        return values, 1 / (1 + np.exp(3.5 - effects[range(3), values].sum(axis=1)))

    values, probabilities = draw_rows(2_000_000)
    clicks = generator.random(len(values)) < probabilities
    is_kept = clicks | (generator.random(len(values)) < 0.1)
    rows = np.column_stack([clicks, np.where(clicks, 1, 10), values])[is_kept]
    text = "".join(",".join(map(str, row)) + "\n" for row in rows.tolist())
    ignored_columns = [] if "weight" in option else ["--ignore-columns=weight"]
    model = train_text("model", "label,weight,a,b,c\n" + text, "--model", model_type, option,
                       *ignored_columns)
    values, probabilities = draw_rows(50_000)
    lines = predict_text(model, "a,b,c\n" + "".join(f"{a},{b},{c}\n" for a, b, c in values))
    assert np.array(lines, float).sum() / probabilities.sum() == pytest.approx(1, abs=0.02)
