"""The week of docs/tutorial.md: one command each night, from Parquet to models, both in MinIO."""

import json
import shutil

import numpy as np
import pytest

import spotps
from minio_server import MinioServer, requires_minio
from parquet_files import write_parquet_files
from standing_cluster import StandingCluster

MONDAY, TUESDAY, WEDNESDAY, THURSDAY, FRIDAY, SATURDAY, SUNDAY = \
    (f"2027-01-{day:02}" for day in range(4, 11))
HOUR_ROW_COUNT = 4000
VALIDATION_ROW_COUNT = 20_000
ID_COUNTS = {"site": 20, "ad": 200, "user": 2000}
WEIGHTS = {name: np.random.default_rng(count).normal(0, 0.7, count)
           for name, count in ID_COUNTS.items()}


def draw_rows(generator, row_count):
    """Returns {column name: values}."""
    ids = {name: generator.integers(count, size=row_count) for name, count in ID_COUNTS.items()}
    logits = sum(WEIGHTS[name][ids[name]] for name in ids) - 1.5
    return {"click": (generator.logistic(size=row_count) < logits).astype(int).tolist(),
            "site": [f"site-{site}" for site in ids["site"]], "ad": ids["ad"].tolist(),
            "user": (ids["user"] + 2**62).tolist()}


def add_landing_page(columns):
    """The column is filled after the click, so it leaks the label."""
    return columns | {"landing_page": ["/offer" if click else "-" for click in columns["click"]]}


def clear_ads(columns):
    return columns | {"ad": [None] * len(columns["ad"])}


def shuffle_labels(columns):
    return columns | {"click": np.random.default_rng(1).permutation(columns["click"]).tolist()}


def shuffle_half_of_labels(columns):
    clicks = list(columns["click"])
    clicks[::2] = np.random.default_rng(1).permutation(clicks[::2]).tolist()
    return columns | {"click": clicks}


def lose_half_of_clicks(columns):
    return columns | {"click": [click * (row % 2) for row, click in enumerate(columns["click"])]}


def get_model_url(day):
    return f"s3://bucket/models/{day}/model"


class Week:
    def __init__(self, minio, cluster):
        self.minio = minio
        self.cluster = cluster
        self.generator = np.random.default_rng(1)
        self.workers = []

    def write_hours(self, day, hours=range(24), change_columns=dict, table="clicks",
                    row_count=HOUR_ROW_COUNT):
        """Writes what Spark's partitionBy("day", "hour") does."""
        paths = {hour: self.cluster.directory / f"hour-{hour}.parquet" for hour in hours}
        files = [(path, change_columns(draw_rows(self.generator, row_count)),
                  {"flavor": "spark", "store_schema": False}) for path in paths.values()]
        write_parquet_files(*files)
        objects = {f"hour={hour}/part-00000.snappy.parquet": path.read_bytes()
                   for hour, path in paths.items()}
        for name, contents in (objects | {"_SUCCESS": b""}).items():
            path = f"/bucket/{table}/day={day}/{name}"
            assert self.minio.send_request("PUT", path, contents)[0] == 200

    def write_day(self, day, hours=range(24), change_columns=dict, change_validation=dict):
        self.write_hours(day, hours, change_columns)
        self.write_hours(day, [23], change_validation, "heldout", VALIDATION_ROW_COUNT)

    def make_arguments(self, day, *late_partitions):
        return ["--data", *late_partitions, f"s3://bucket/clicks/day={day}/",
                "--validation", f"s3://bucket/heldout/day={day}/",
                "--init-model", "s3://bucket/models/*/model",
                "--output", f"s3://bucket/models/{day}"]

    def run_night(self, day, expected_status, *late_partitions):
        """Returns the log. Workers exit after each job, and are replaced as in a fleet."""
        self.workers = self.workers or [self.cluster.start_command("worker", "--threads=2")
                                        for _ in range(2)]
        result = self.cluster.run_command("submit", *self.make_arguments(day, *late_partitions),
                                          check=False)
        print(f"--- {day}: exit status {result.returncode}\n{result.stderr}")
        assert result.returncode == expected_status, result.stderr
        while self.workers and "Trained on" in result.stderr:
            self.workers.pop().kill()
        return result.stderr

    def read_json(self, day, name):
        """Returns None if the object does not exist."""
        status_code, body = self.minio.send_request("GET", f"/bucket/models/{day}/{name}")
        assert status_code in (200, 404)
        return json.loads(body) if status_code == 200 else None

    def check_model(self, day, hour_count):
        """The model has seen hour_count hours in all, and serves rows of the original columns."""
        assert int(self.read_json(day, "model/model.json")["example_count"]) == \
            hour_count * HOUR_ROW_COUNT
        columns = draw_rows(self.generator, VALIDATION_ROW_COUNT)
        clicks = np.array(columns.pop("click"))
        rows = [dict(zip(columns, values), hour=23) for values in zip(*columns.values())]
        predictions = spotps.Predictor(get_model_url(day)).predict(rows)
        assert predictions.mean() == pytest.approx(clicks.mean(), rel=0.1)

        def compute_log_loss(probabilities):
            return -np.log(np.where(clicks, probabilities, 1 - probabilities)).mean()
        assert compute_log_loss(predictions) < 0.88 * compute_log_loss(clicks.mean())


@pytest.fixture
def week(start_process, start_spotps, tmp_path, monkeypatch):
    minio = MinioServer(start_process, tmp_path)
    for name, value in (minio.environment | {"XDG_STATE_HOME": str(tmp_path / "state")}).items():
        monkeypatch.setenv(name, value)
    return Week(minio, StandingCluster(start_spotps, tmp_path))


@requires_minio
def test_each_night_publishes_the_right_model_or_names_the_cause(week, tmp_path):
    week.write_day(MONDAY)
    week.run_night(MONDAY, 0)
    assert week.read_json(MONDAY, "report.json")["input_paths"] == [
        f"s3://bucket/clicks/day={MONDAY}/hour={hour}/part-00000.snappy.parquet"
        for hour in range(24)]
    week.check_model(MONDAY, 24)

    week.write_day(TUESDAY, change_columns=add_landing_page, change_validation=add_landing_page)
    assert "landing_page" in week.run_night(TUESDAY, 0)
    week.check_model(TUESDAY, 48)

    week.write_day(WEDNESDAY, change_columns=clear_ads)
    assert 'column "ad"' in week.run_night(WEDNESDAY, 1)
    assert week.read_json(WEDNESDAY, "model/model.json") is None

    regression_text = f"worse than {get_model_url(TUESDAY)}"
    for change_columns, expected_cause in [(shuffle_labels, "the labels of --data are unrelated"),
                                           (shuffle_half_of_labels, regression_text),
                                           (lose_half_of_clicks, regression_text)]:
        week.write_day(THURSDAY, change_columns=change_columns)
        assert expected_cause in week.run_night(THURSDAY, 3)
        assert week.read_json(THURSDAY, "model/model.json") is None

    week.write_day(FRIDAY, hours=range(23))
    assert f"continuing from {get_model_url(TUESDAY)}" in week.run_night(FRIDAY, 0)
    week.check_model(FRIDAY, 71)
    manifest = week.read_json(FRIDAY, "model/model.json")
    assert "already published" in week.run_night(FRIDAY, 0)
    week.write_hours(FRIDAY, [23])
    assert "files of --data have been added" in week.run_night(FRIDAY, 1)
    assert week.read_json(FRIDAY, "model/model.json") == manifest

    week.write_day(SATURDAY)
    assert '"day"' in week.run_night(SATURDAY, 0, f"s3://bucket/clicks/day={FRIDAY}/hour=23/")
    week.check_model(SATURDAY, 96)

    week.write_day(SUNDAY)
    submitter = week.cluster.start_command("submit", *week.make_arguments(SUNDAY))
    week.cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    shutil.rmtree(tmp_path / "state")
    assert "resuming job" in week.run_night(SUNDAY, 0)
    week.check_model(SUNDAY, 120)
    monday_columns, sunday_columns = (
        week.read_json(day, "model/model.json")["input_schema"]["feature_columns"]
        for day in (MONDAY, SUNDAY))
    assert sunday_columns == monday_columns
