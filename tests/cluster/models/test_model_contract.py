"""A warm start keeps its model's columns, fields and settings, and refuses broken columns."""

import json
import random
import signal

import pytest

import spotps
from harness import run_spotps
from model_files import load_feature_keys, write_libsvm
from parquet_files import write_parquet_files

SMALL_CLUSTER = ["--workers", 1, "--servers", 2, "--coordinator-count", 1]
HOUR_COUNT = 24
BROKEN_HOUR = 13


def train_model(output_directory, *arguments):
    run_spotps("train", *SMALL_CLUSTER, "--output", output_directory, "--data", *arguments)
    return output_directory / "model"


def plan_warm_start(model, data, *arguments):
    """`convert --model` reads its input as a warm start does, without a cluster."""
    return run_spotps("convert", "--model", model, "--data", data, "--output",
                      data.parent / "binary", *arguments, check=False)


def make_hour_columns(seed, row_count=200):
    draw = random.Random(seed).randrange
    generators = {
        "label": lambda: draw(2), "site": lambda: draw(10),
        "user": lambda: 2**62 + 7919 * draw(20), "tags": lambda: ["a", "b", "c"][draw(3):],
        "coupon": lambda: "x" if draw(100) == 0 else None}
    return {name: [generate() for _ in range(row_count)] for name, generate in generators.items()}


def write_day(directory, change_columns=lambda columns: {}, changed_hours=range(HOUR_COUNT)):
    """change_columns(columns) returns the columns to add or replace in changed_hours."""
    hours = [make_hour_columns(hour) for hour in range(HOUR_COUNT)]
    for hour in changed_hours:
        hours[hour].update(change_columns(hours[hour]))
    write_parquet_files(*((directory / f"hour={hour}" / "part", columns, {})
                          for hour, columns in enumerate(hours)))
    return directory


def map_column(name, convert_value):
    return lambda columns: {name: list(map(convert_value, columns[name]))}


@pytest.fixture(scope="module")
def first_model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("first")
    data = write_day(directory / "day=1", lambda columns: {"session": columns["site"]})
    return train_model(directory / "out", data, "--ignore-columns", "session")


def test_a_warm_start_has_only_the_columns_of_its_model(first_model, tmp_path):
    def add_columns(columns):
        return {"session": columns["site"], "dwell": columns["label"]}
    late_partition = write_day(tmp_path / "day=1", add_columns) / "hour=23"
    result = run_spotps("train", *SMALL_CLUSTER, "--output", tmp_path / "out", "--init-model",
                        first_model, "--data", late_partition,
                        write_day(tmp_path / "day=2", add_columns))
    assert load_feature_keys(tmp_path / "out" / "model") == load_feature_keys(first_model)
    assert 'the model lacks: "session", "dwell", "day"' in result.stderr


def test_feature_columns_adds_and_drops_columns(first_model, tmp_path):
    data = write_day(tmp_path / "day=2", lambda columns: {"device": columns["site"]})
    model = train_model(tmp_path / "2", data, "--init-model", first_model,
                        "--feature-columns", "device,user,site")
    assert spotps.Predictor(model).columns == ["site", "user", "device"]
    assert len(load_feature_keys(model) - load_feature_keys(first_model)) == 10
    next_model = train_model(tmp_path / "3", data, "--init-model", model)
    assert spotps.Predictor(next_model).columns == ["site", "user", "device"]
    assert '"devise", which is not a column' in plan_warm_start(
        model, data, "--feature-columns", "devise").stderr


@pytest.mark.parametrize("changed_hours", [range(HOUR_COUNT), [BROKEN_HOUR]], ids=["day", "hour"])
@pytest.mark.parametrize("name, convert_value, cause", [
    ("site", lambda value: None, "is null"), ("tags", ",".join, "is the text"),
    ("user", float, "is the double")], ids=["null", "list", "double"])
def test_a_broken_column_is_refused(first_model, tmp_path, changed_hours, name, convert_value,
                                    cause):
    data = write_day(tmp_path / "day=2", map_column(name, convert_value), changed_hours)
    result = run_spotps("train", *SMALL_CLUSTER, "--output", tmp_path / "out", "--data", data,
                        "--init-model", first_model, "--max-bad-rows", 10_000, check=False)
    assert result.returncode == 1
    assert f'hour={changed_hours[0]}/part: column "{name}" {cause}' in result.stderr
    for option in ["--ignore-columns", "--accept-column-changes"]:
        assert f"{option} {name}" in result.stderr
        assert plan_warm_start(first_model, data, option, name).returncode == 0


@pytest.mark.parametrize("name, convert_value, arguments", [
    ("user", str, []), ("site", float, []), ("tags", "|".join, []), ("tags", json.dumps, []),
    ("tags", ",".join, ["--list-separator", ","]), ("coupon", lambda value: None, [])])
def test_a_harmless_change_keeps_the_keys(first_model, tmp_path, name, convert_value, arguments):
    data = write_day(tmp_path / "day=2", map_column(name, convert_value))
    model = train_model(tmp_path / "out", data, "--init-model", first_model, *arguments)
    assert load_feature_keys(model) == load_feature_keys(first_model)


def test_a_night_of_new_identifiers_is_accepted(first_model, tmp_path):
    generator = random.Random(1)
    data = write_day(tmp_path / "day=2", map_column("user", lambda _: generator.getrandbits(63)))
    assert plan_warm_start(first_model, data).returncode == 0


def test_scoring_refuses_rounded_identifiers(first_model, tmp_path):
    data = write_day(tmp_path / "day=2", map_column("user", float), [BROKEN_HOUR])
    result = run_spotps("predict", "--model", first_model, "--data", data, check=False)
    assert result.returncode == 1 and 'column "user" is the double' in result.stderr
    with pytest.raises(ValueError, match='column "user" is the double'):
        spotps.Predictor(first_model).predict([{"user": 2.0**62}])


def read_table_spec(model):
    return json.loads((model / "model.json").read_text())["tables"][0]["spec"]


def test_settings_hold_until_an_option_changes_them(start_train, tmp_path):
    data = write_libsvm(tmp_path / "data", [[1, 2]] * 200 + [[1, 3]])
    model = train_model(tmp_path / "1", data, "--admission-count", 3, "--expiry-runs", 2,
                        "--learning-rate", 0.125)
    expected_spec = read_table_spec(model)

    arguments = [*SMALL_CLUSTER, "--data", data, "--init-model", model, "--unit-size", 10,
                 "--compute-time-ms", 100]
    interrupted = start_train(*arguments)
    interrupted.wait_until(lambda: "partitions" in interrupted.read_log(), "the job starts")
    interrupted.send_signal(signal.SIGKILL)
    interrupted.wait_for_exit()
    start_train(*arguments).wait_for_success()

    model = train_model(tmp_path / "3", data, "--init-model", tmp_path / "out" / "model")
    assert load_feature_keys(model) == {1, 2}
    assert read_table_spec(model) == expected_spec
    spec = read_table_spec(train_model(tmp_path / "4", data, "--init-model", model,
                                       "--expiry-runs", 0))
    assert (spec["admission_count"], spec["expiry_run_count"]) == (3, 0)


def read_fields(output_directory, text, init_model, *arguments):
    """Runs a custom job on CSV text. Returns its JobInfo, and each key's field index."""
    path = output_directory.with_suffix(".csv")
    path.write_text(text)
    job = spotps.Job([spotps.Table("sums", "int64", 1)], 1, data=path, init_model=init_model)
    fields = {}
    with spotps.LocalCluster(job, output_directory, arguments=arguments) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                fields.update(zip(unit.examples.keys.tolist(), unit.examples.fields.tolist()))
                unit.push()
        cluster.wait()
    return worker.job, fields


def test_a_field_keeps_its_index(tmp_path):
    _, first_fields = read_fields(tmp_path / "1", "label,a,b,c\n1,x,y,z\n", None, "--cross=b,c")
    job, fields = read_fields(tmp_path / "2", "label,d,c,b\n1,w,z,y\n", tmp_path / "1" / "model",
                              "--ignore-columns=a", "--categorical-columns=d")
    assert [fields.get(key) for key in first_fields] == [None, 1, 2, 3]
    assert sorted(fields.values()) == [1, 2, 3, 4]
    assert job.field_names == ("a", "b", "c", "b,c", "d") and job.field_count == 5
