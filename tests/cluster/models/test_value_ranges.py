"""A model stores the trained range of each real feature, and every scorer clamps to it."""

import gzip
import json

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY
from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, select_rows, write_csv
from storage_server import StorageServer


def draw_rows(seed, scale=1.0, row_count=20_000):
    values = np.random.default_rng(seed + 100).uniform(-2, 2, row_count)
    return draw_clicks(row_count, seed, (50, 20), bias=values - 1.5) | {"x": scale * values}


def train_model(directory, name, rows, *arguments, **options):
    return FinishedJob(directory / name, "--real-columns", "x", *arguments,
                       "--data", write_csv(directory / f"{name}.csv", rows), **options)


def measure_loss(job, rows):
    path = write_csv(job.output_directory.with_suffix(".held-out.csv"), rows)
    return compute_log_loss(job.predict_rows(path), rows["label"])


def read_ranges(job):
    manifest = json.loads((job.model_directory / "model.json").read_text())
    return manifest["model_settings"]["value_ranges"]


@pytest.mark.parametrize("model", ["lr", "fm"])
@pytest.mark.parametrize("later_value", [1, -1e9])  # A batch of ones stores no values.
def test_every_scorer_clamps(tmp_path, model, later_value):
    rows = draw_rows(1, 1e-6)
    later_rows = draw_rows(2, row_count=20) | {"x": np.full(20, later_value)}
    later_path = write_csv(tmp_path / "later.csv", later_rows)
    job = train_model(tmp_path, "out", rows, "--model", model)
    bound = rows["x"].max() if later_value > 0 else rows["x"].min()
    expected = job.predict_rows(
        write_csv(tmp_path / "bound.csv", later_rows | {"x": np.full(20, bound)}))
    assert 0.001 < expected.min() and expected.max() < 0.999
    assert np.array_equal(job.predict_rows(later_path), expected)
    named_rows = [{"c0": int(c0), "c1": int(c1), "x": later_value}
                  for c0, c1 in zip(later_rows["c0"], later_rows["c1"])]
    assert spotps.Predictor(job.model_directory).predict(named_rows) == pytest.approx(expected)

    report = train_model(tmp_path, "next", rows, "--model", model, "--validation", later_path,
                         "--init-model", job.model_directory).read_report()
    expected_loss = compute_log_loss(expected, later_rows["label"])
    assert report["validation_init_model_loss"] == pytest.approx(expected_loss, rel=1e-4)
    assert report["validation_log_loss"] == pytest.approx(expected_loss, rel=0.1)


@pytest.mark.parametrize("arguments", [[], ["--model", "fm"], ["--optimizer", "sgd"]])
def test_one_huge_value_changes_neither_the_loss_nor_the_scale(tmp_path, arguments):
    rows = draw_rows(1)
    expected = measure_loss(train_model(tmp_path, "plain", rows, *arguments), draw_rows(2))
    rows["x"][10] = 1e15
    job = train_model(tmp_path, "outlier", rows, *arguments)
    assert measure_loss(job, draw_rows(2)) < 1.002 * expected
    assert read_ranges(job)["listed"][0]["max_value"] <= 32


@pytest.mark.parametrize("model", ["lr", "fm"])
@pytest.mark.parametrize("first_scale, second_scale", [
    (1e-12, 1), (0, 1),
    pytest.param(1, 0.01, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="journal/bugs/changed-unit-is-not-relearnt.md"))])
def test_warm_start_survives_a_change_of_units(tmp_path, model, first_scale, second_scale):
    first = train_model(tmp_path, "first", draw_rows(1, first_scale), "--model", model)
    rows, held_out = draw_rows(2, second_scale), draw_rows(3, second_scale)
    cold = train_model(tmp_path, "cold", rows, "--model", model)
    warm = train_model(tmp_path, "warm", rows, "--model", model,
                       "--init-model", first.model_directory,
                       "--validation", write_csv(tmp_path / "held-out.csv", held_out))
    assert measure_loss(warm, held_out) < 1.005 * measure_loss(cold, held_out)


def test_warm_start_that_a_larger_unit_ruins_is_rejected(tmp_path):
    first = train_model(tmp_path, "first", draw_rows(1))
    job = train_model(tmp_path, "second", draw_rows(2, 100), "--init-model", first.model_directory,
                      expected_status=3)
    assert "worse than a constant prediction" in job.log


def remove_stored_ranges(job):
    """Leaves the model as releases before 0.5.0 wrote it."""
    path = job.model_directory / "model.json"
    manifest = json.loads(path.read_text())
    del manifest["checksum"], manifest["model_settings"]["value_ranges"]
    path.write_text(json.dumps(manifest | {"format_version": 2}))


@pytest.mark.parametrize("has_ranges", [True, False])
@pytest.mark.parametrize("change", ["narrow range", "sentinel"])
def test_one_unusual_night_does_not_lose_a_trained_column(tmp_path, change, has_ranges):
    first = train_model(tmp_path, "first", draw_rows(1))
    if not has_ranges:
        remove_stored_ranges(first)
    rows = draw_rows(2)
    if change == "narrow range":
        rows = select_rows(rows, np.abs(rows["x"]) < 0.2)
    else:
        rows["x"][::100] = 9999
    second = train_model(tmp_path, "second", rows, "--init-model", first.model_directory)
    assert measure_loss(second, draw_rows(3)) < 1.005 * measure_loss(first, draw_rows(3))


def test_tiny_column_has_a_range_even_after_a_model_without_ranges(tmp_path):
    first = train_model(tmp_path, "first", draw_rows(1, 0))
    remove_stored_ranges(first)
    second = train_model(tmp_path, "second", draw_rows(2, 1e-9),
                         "--init-model", first.model_directory)
    assert read_ranges(second)["listed"][0]["max_value"] == pytest.approx(2e-9, rel=0.01)


def test_warm_start_keeps_the_range_of_earlier_inputs(tmp_path):
    first = train_model(tmp_path, "first", draw_rows(1))
    rows = draw_rows(2)
    rows["x"] = np.clip(1.2 * rows["x"], -1, None)
    second = train_model(tmp_path, "second", rows, "--init-model", first.model_directory)
    third = train_model(tmp_path, "third", draw_rows(3, row_count=10),
                        "--init-model", second.model_directory)
    for job in (second, third):
        (entry,) = read_ranges(job)["listed"]
        assert (entry["min_value"], entry["max_value"]) == pytest.approx((-2, 2.4), abs=0.01)


def test_rare_libsvm_features_share_one_limit(tmp_path):
    generator = np.random.default_rng(1)
    keys, values = generator.integers(20_000, size=60_000), generator.uniform(0, 5, 60_000)
    data, later = tmp_path / "train.svm", tmp_path / "later.svm"
    labels = (generator.random(60_000) < 0.3 + 0.4 * (keys % 2)).astype(int)
    data.write_text("".join(map("{} {}:{}\n".format, labels, keys, values)))
    job = FinishedJob(tmp_path / "out", "--data", data)
    later.write_text("".join(f"0 {keys[0]}:{value}\n" for value in (2, values.max(), 1e9)))
    inside, at_limit, outside = job.predict_rows(later)
    assert read_ranges(job)["listed"] == []
    assert inside != at_limit == outside


def test_warm_start_of_a_released_model_leaves_unlisted_features_unclamped(tmp_path):
    directory = FIXTURE_DIRECTORY / "models-v1" / "criteo-lr"
    job = FinishedJob(tmp_path / "out", "--data", directory / "input.txt",
                      "--init-model", directory / "model")
    assert read_ranges(job) == {"listed": [], "unlisted_limit": 0}


def test_column_that_grows_through_a_large_remote_gzip_is_learnt(tmp_path):
    """Planning samples only the first eighth of the file."""
    rows = draw_rows(1, row_count=80_000)
    rows = select_rows(rows, np.argsort(rows["x"])) | {"padding": np.full(80_000, "p" * 900)}
    arguments = ["--real-columns", "x", "--order", "time", "--learning-rate", 0.1]
    path = write_csv(tmp_path / "rows.csv", rows)
    local = FinishedJob(tmp_path / "local", *arguments, "--data", path)
    with StorageServer() as server:
        server.put_object("/bucket/rows.csv.gz", gzip.compress(path.read_bytes(), 0))
        remote = FinishedJob(tmp_path / "remote", *arguments,
                             "--data", f"{server.url}/bucket/rows.csv.gz")
    held_out = draw_rows(2) | {"padding": rows["padding"][:20_000]}
    assert measure_loss(remote, held_out) < 1.02 * measure_loss(local, held_out)


@pytest.mark.parametrize("value_count", [10, 100])
def test_elements_of_a_mean_list_do_not_displace_a_real_column(tmp_path, value_count):
    generator = np.random.default_rng(1)
    rows = draw_clicks(10_000, 1, (5,)) | {
        "x": [1000 + row if row < value_count else "" for row in range(10_000)],
        "history": ["|".join(map(str, items)) for items in generator.integers(
            5000, size=(10_000, 80))]}
    schema_path = tmp_path / "schema.yaml"
    schema_path.write_text("labels: [label]\ncolumns:\n  c0: {type: categorical}\n"
                           "  x: {type: real}\n  history: {type: list, pooling: mean}\n")
    job = FinishedJob(tmp_path / "out", "--schema", schema_path,
                      "--data", write_csv(tmp_path / "data.csv", rows))
    assert [entry["max_value"] for entry in read_ranges(job)["listed"]] == [999 + value_count]


def test_late_sparse_column_takes_its_own_limit_once(tmp_path):
    arguments = []
    for day, (value, expected_limits) in enumerate([("", []), (1000, [1000]), (1e9, [4000])]):
        rows = draw_clicks(5000, day, (5,)) | {"x": [value] * 10 + [""] * 4990}
        job = train_model(tmp_path, f"night-{day}", rows, *arguments)
        assert [entry["max_value"] for entry in read_ranges(job)["listed"]] == expected_limits
        arguments = ["--init-model", job.model_directory]
