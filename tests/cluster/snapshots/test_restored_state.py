"""A restored job has the model of one that was never interrupted."""

import shutil

import numpy as np
import pytest

import spotps
from check_integer_sums import read_commits
from harness import DEFAULT_TIMEOUT_SECONDS, run_spotps, wait_until
from model_files import load_records
from planted_clicks import FinishedJob, draw_clicks, write_csv
from snapshot_files import destroy_disks, list_snapshots, wait_for_snapshots

KEYS = np.arange(100, dtype=np.uint64)
TABLES = [
    spotps.Table("adam", dimension=4, optimizer="adam"),
    spotps.Table("muon", dimension=4, optimizer="muon"),
    spotps.Table("rare", dimension=2, optimizer="adagrad", options={"admission_count": 9}),
    spotps.Table("narrow", dimension=3, optimizer="rowwise-adagrad",
                 options={"storage": "bfloat16", "admission_count": 4})]


def run_units(cluster, unit_count=None):
    """Every unit of a clock has the same gradient, so their order does not matter."""
    with cluster.connect_worker(pipeline_depth=1) as worker:
        for index, unit in enumerate(worker.units()):
            for table in TABLES:
                if table.name != "narrow" or unit.partition == 0:
                    gradients = np.arange(table.dimension) - unit.clock + KEYS[:, None] % 3
                    unit.update(table.name, KEYS, gradients)
            assert unit.push()
            if index + 1 == unit_count:
                break


def test_open_windows_and_unadmitted_keys_are_restored(tmp_path):
    job = spotps.Job(TABLES, partition_count=4, clock_count=5, staleness_bound=0)
    arguments = ["--coordinator-count=1", "--snapshot-interval-seconds=0.05"]
    output = tmp_path / "restored"
    with spotps.LocalCluster(job, output, arguments=arguments) as cluster:
        run_units(cluster, 6)
        wait_until(lambda: list_snapshots(output) and
                   len(read_commits(list_snapshots(output)[-1])) == 6, "a snapshot of 6 units")
    snapshot = spotps.load_model(list_snapshots(output)[-1])
    assert not snapshot["rare"].lookup(KEYS).any() and snapshot["adam"].lookup(KEYS).any()
    shutil.rmtree(output / "cluster")
    for directory, restored_unit_count in [(output, 6), (tmp_path / "expected", 0)]:
        options = [*arguments, *["--restore"] * (directory == output)]
        with spotps.LocalCluster(job, directory, arguments=options) as cluster:
            run_units(cluster)
            cluster.wait(DEFAULT_TIMEOUT_SECONDS)
            assert cluster.read_report()["restored_unit_count"] == restored_unit_count
    for index in range(len(TABLES)):
        assert load_records(output / "model", index).tobytes() == \
            load_records(tmp_path / "expected" / "model", index).tobytes()


@pytest.mark.parametrize("model_arguments", [
    ["--model", "lr"], ["--model", "fm", "--admission-count", 3],
    ["--model", "dcn", "--embedding-dimension", 8, "--cross-rank", 8, "--hidden-units", "16"]],
    ids=["lr", "fm", "dcn"])
def test_warm_started_model_has_the_same_quality(start_train, tmp_path, model_arguments):
    paths = [write_csv(tmp_path / f"{seed}.csv", draw_clicks(row_count, seed))
             for seed, row_count in enumerate([2000, 30_000, 50_000])]
    first_night = FinishedJob(tmp_path / "first", *model_arguments, "--data", paths[0])
    arguments = [*model_arguments, "--data", paths[1], "--validation", paths[2], "--epochs", 1,
                 "--unit-size", 100, "--init-model", first_night.model_directory]
    expected = FinishedJob(tmp_path / "expected", *arguments).read_report()

    arguments += ["--compute-time-ms", 15, "--snapshot-interval-seconds", 0.1]
    train = start_train(*arguments, "--workers", 2, "--coordinator-count", 1)
    train.wait_for_commits(expected["unit_count"] // 3)
    wait_for_snapshots(train)
    destroy_disks(train)
    snapshot = list_snapshots(train.output_directory)[-1]
    predictions = run_spotps("predict", "--model", snapshot, "--data", paths[2]).stdout.split()
    assert len(predictions) == 50_000
    FinishedJob(tmp_path / "continued", *model_arguments, "--data", paths[0], "--init-model",
                snapshot)

    report = FinishedJob(train.output_directory, *arguments).read_report()
    assert 0 < report["restored_unit_count"] < report["unit_count"]
    for name in ["example_count", "row_count", "validation_init_model_loss", "gate_result"]:
        assert report[name] == expected[name]
    assert report["validation_log_loss"] == pytest.approx(expected["validation_log_loss"], rel=0.01)
