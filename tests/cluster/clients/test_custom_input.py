"""Custom jobs with --data, --validation, admission and the limit on units in flight."""

import collections
import gzip
import math

import numpy as np
import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS, read_export, run_spotps

COUNT_TABLE = spotps.Table("sums", "int64", 2)


def run_job(job, output_directory, process_unit, *arguments):
    """Returns the model and the report."""
    with spotps.LocalCluster(job, output_directory, arguments=arguments) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                process_unit(unit)
                unit.start_push()
        return cluster.wait(DEFAULT_TIMEOUT_SECONDS), cluster.read_report()


def count_features(unit):
    """Does what --model integer does."""
    examples = unit.examples
    labels = np.repeat(examples.labels, np.diff(examples.offsets)).astype(np.int64)
    unit.update("sums", examples.keys, np.column_stack([np.ones_like(labels), labels]))


@pytest.mark.parametrize("input_format", ["criteo", "libsvm", "csv", "gzip"])
def test_units_have_every_row_once_in_each_epoch(tmp_path, input_format):
    path = tmp_path / "clicks"
    text = run_spotps("generate", "--rows", 700, "--format",
                      input_format.replace("gzip", "criteo")).stdout.encode()
    path.write_bytes(gzip.compress(text) if input_format == "gzip" else text)

    def process_unit(unit):
        if input_format != "libsvm":
            assert unit.examples.fields.tolist() == list(range(39)) * len(unit.examples)
            assert unit.job.field_count == 39
        count_features(unit)

    model, report = run_job(spotps.Job([COUNT_TABLE], 3, data=path), tmp_path / "out", process_unit,
                            "--epochs=2", "--unit-size=50")
    run_spotps("train", "--model=integer", "--data", path, "--epochs=2", "--workers=1", "--output",
               tmp_path / "expected")
    assert read_export(model.directory) == read_export(tmp_path / "expected" / "model")
    assert report["example_count"] == 1400


def test_examples_have_real_labels_values_and_fields(tmp_path):
    path = tmp_path / "ratings.csv"
    path.write_text("user,price,label,item\nann,1.5,4.5,x\n,2.5,3,y\nbob,none\nann,4,0.5,\n")
    rows = {}

    def record_rows(unit):
        examples = unit.examples
        assert examples.weights.tolist() == [1] * len(examples) != []
        assert (examples.distinct_keys[examples.key_indexes] == examples.keys).all()
        for label, begin, end in zip(examples.labels, examples.offsets, examples.offsets[1:]):
            rows[label] = dict(zip(examples.fields[begin:end], examples.values[begin:end]))

    model, report = run_job(spotps.Job([COUNT_TABLE], 8, data=path), tmp_path / "out", record_rows,
                            "--real-columns=price", "--max-bad-rows=1")
    assert rows == {4.5: {0: 1, 1: 1.5, 2: 1}, 3: {1: 2.5, 2: 1}, 0.5: {0: 1, 1: 4}}
    assert (report["example_count"], report["bad_row_count"]) == (3, 1)
    path.write_text("price,item,user\n7,x,\n")
    (examples,) = spotps.read_examples(path, model, has_labels=False)
    assert dict(zip(examples.fields, examples.values)) == {1: 7, 2: 1}


def test_one_wrong_binary_label_is_an_error(tmp_path):
    path = tmp_path / "clicks.libsvm"
    path.write_text("1 3:1\n0 4:1\n" * 20 + "7 5:1\n")
    result = run_spotps("train", "--model=custom", "--table=w:float32:1:sgd", "--data", path,
                        "--output", tmp_path / "out", check=False)
    assert result.returncode != 0 and "clicks.libsvm:41" in result.stderr


def test_validation_units_read_the_final_model_and_change_nothing(tmp_path):
    def process_unit(unit):
        if unit.is_validation:
            rows = unit.pull_tables({"sums": [0, 0], "other": [1]})
            assert rows["sums"].tolist() == [[3000, 0]] * 2 and rows["other"].tolist() == [[-3000]]
        unit.update("sums", [0], [[len(unit.examples), 0]])
        unit.update("other", [1], [-len(unit.examples)])
        unit.set_loss(len(unit.examples) * (0.375 if unit.is_validation else 0.25))

    job = spotps.Job([COUNT_TABLE, spotps.Table("other")], 4, staleness_bound=100,
                     data="synthetic:rows=3000", validation="synthetic:rows=1001,held_out")
    model, report = run_job(job, tmp_path / "out", process_unit, "--unit-size=100")
    assert model["sums"].values.tolist() == [[3000, 0]]
    assert (report["example_count"], report["training_loss"]) == (3000, 0.25)
    assert (report["validation_example_count"], report["validation_log_loss"]) == (1001, 0.375)
    rate = np.concatenate([rows.labels for rows in spotps.read_examples(job.validation)]).mean()
    assert report["validation_base_log_loss"] == pytest.approx(
        -rate * math.log(rate) - (1 - rate) * math.log(1 - rate))


def test_admission_counts_occurrences_in_the_input(tmp_path):
    keys = np.random.default_rng(0).integers(100, size=300).tolist()
    path = tmp_path / "clicks.libsvm"
    path.write_text("".join(f"{index % 2} {key}:1\n" for index, key in enumerate(keys)))

    def process_unit(unit):
        for table in ["keys", "distinct_keys"]:
            unit_keys = getattr(unit.examples, table)
            unit.update(table, unit_keys, np.ones(len(unit_keys)))

    job = spotps.Job([spotps.Table(name, optimizer="sgd") for name in ["keys", "distinct_keys"]],
                     data=path)
    model, _ = run_job(job, tmp_path / "out", process_unit, "--admission-count=4",
                       "--unit-size=100")
    expected_keys = sorted(key for key, count in collections.Counter(keys).items() if count >= 4)
    assert model["keys"].keys.tolist() == model["distinct_keys"].keys.tolist() == expected_keys


def test_a_deep_pipeline_does_not_make_a_job_without_data_diverge(tmp_path):
    """Gradient descent on (w - 1)^2 / 2 at this rate is unstable with 16 units of delay."""
    table = spotps.Table("w", optimizer="sgd", options={"learning_rate": 0.2})
    with spotps.LocalCluster(spotps.Job([table], 64, 8), tmp_path / "out") as cluster:
        with cluster.connect_worker(pipeline_depth=64) as worker:
            while unit := worker.next_unit():
                units = [unit]
                for unit in units:
                    unit.update("w", [0], unit.pull("w", [0]) - 1)
                    units.extend(iter(lambda: worker.next_unit(block=False), None))
                for push in [unit.start_push() for unit in units]:
                    push.wait()
        assert cluster.wait(DEFAULT_TIMEOUT_SECONDS)["w"].values[0, 0] == pytest.approx(1, abs=1e-4)


def test_input_sorted_by_label_is_shuffled(tmp_path):
    label_means = []
    job = spotps.Job([spotps.Table("w", optimizer="sgd")],
                     data="synthetic:rows=20000,sorted_by_label")
    _, report = run_job(job, tmp_path / "out",
                        lambda unit: label_means.append(unit.examples.labels.mean()),
                        "--unit-size=1000")
    assert label_means == pytest.approx([0.25] * 20, abs=0.05)
    assert report["example_count"] == 20000


def test_reported_loss_is_weighted(tmp_path):
    path = tmp_path / "clicks.csv"
    path.write_text("label,w,ad\n1,3,x\n0,1,y\n")

    def process_unit(unit):
        assert unit.examples.weights.tolist() == [3, 1 if unit.is_validation else 10]
        unit.set_loss(unit.examples.weights @ [0.5, 0.25])

    _, report = run_job(spotps.Job([COUNT_TABLE], data=path, validation=path), tmp_path / "out",
                        process_unit, "--weight-column=w", "--negative-sampling-rate=0.1",
                        "--unit-size=2")
    assert (report["validation_log_loss"], report["validation_mean_label"]) == (1.75 / 4, 3 / 4)
