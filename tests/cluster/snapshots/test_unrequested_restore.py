"""A restore without --restore passes the checks of a new job, and no error starts a job."""

import json
import shutil

import pytest

import spotps
from harness import wait_until
from job_commands import make_rows, read_key_counts
from snapshot_files import list_snapshots
from stalled_jobs import (OUTPUT, ROW_COUNT, SLOW_JOB, finish_job, get_job, list_manifests,
                          read_report, stall_job, start_cluster, write_validated_job)

COUNTS = [spotps.Table("counts", "int64", 1)]


def lose_cluster(start_spotps, tmp_path, arguments):
    """Returns a new cluster."""
    cluster = start_cluster(start_spotps, tmp_path / "old")
    for process in [stall_job(cluster, *arguments), cluster.coordinator, *cluster.servers]:
        process.kill()
    return start_cluster(start_spotps, tmp_path / "new")


@pytest.mark.parametrize("prefix", ["out%2Fsnapshots", "day"])
def test_refused_listing_starts_no_job(storage, start_spotps, tmp_path, prefix):
    storage.put_object("/bucket/day/1.libsvm", make_rows(1, ROW_COUNT))
    arguments = ["--model", "integer", "--data", "s3://bucket/day/", *SLOW_JOB, "--output", OUTPUT]
    cluster = lose_cluster(start_spotps, tmp_path, arguments)
    job, manifests = get_job(cluster), list_manifests(storage)
    storage.select_request_fault = \
        lambda request: "deny" if f"prefix={prefix}" in request.path else None
    refusal = finish_job(cluster, *arguments)
    assert refusal.wait_for_exit() == 1 and "AccessDenied" in refusal.read_log()
    assert (get_job(cluster), list_manifests(storage)) == (job, manifests)

    storage.select_request_fault = lambda request: None
    finish_job(cluster, *arguments).wait_for_success()
    assert read_report(storage)["restored_unit_count"] > 0
    assert read_key_counts(OUTPUT) == {1: ROW_COUNT}


@pytest.mark.parametrize("fault", ["link loop", "later format"])
def test_unreadable_local_snapshots_start_no_job(start_spotps, tmp_path, fault):
    output = tmp_path / "out"
    arguments = [*write_validated_job(tmp_path), "--output", output]
    cluster = lose_cluster(start_spotps, tmp_path, arguments)
    if fault == "link loop":
        (output / "snapshots").rename(tmp_path / "snapshots")
        (output / "snapshots").symlink_to("snapshots")
    for snapshot in list_snapshots(output) if fault == "later format" else []:
        manifest = json.loads((snapshot / "model.json").read_text())
        (snapshot / "model.json").write_text(json.dumps({**manifest, "format_version": 1000}))
    job = get_job(cluster)
    assert finish_job(cluster, *arguments).wait_for_exit() == 1
    assert get_job(cluster) == job


def test_deleted_validation_needs_the_option(storage, start_spotps, tmp_path):
    arguments = [*write_validated_job(tmp_path), "--output", OUTPUT]
    cluster = lose_cluster(start_spotps, tmp_path, arguments)
    (tmp_path / "validation.libsvm").unlink()
    refusal = finish_job(cluster, *arguments)
    assert refusal.wait_for_exit() == 1 and "Add --restore" in refusal.read_log()
    finish_job(cluster, *arguments, "--restore").wait_for_success()
    report = read_report(storage)
    assert report["restored_unit_count"] > 0 and report["validation_example_count"] == 100


def run_units(cluster, unit_count=None):
    """The predictions get worse once the model has counted over 200 rows."""
    with cluster.connect_worker(pipeline_depth=1) as worker:
        for index, unit in enumerate(worker.units()):
            confidence = 0.95 if unit.pull("counts", [0])[0, 0] <= 200 else 0.6
            unit.update("counts", [0], [[len(unit.examples)]])
            unit.set_predictions([confidence if label else 1 - confidence
                                  for label in unit.examples.labels])
            assert unit.push()
            if index + 1 == unit_count:
                break


def start_custom_job(job, output, *arguments):
    return spotps.LocalCluster(job, output, worker_count=1, arguments=[
        "--coordinator-count=1", "--unit-size=10", "--snapshot-interval-seconds=0.05", *arguments])


def stall_custom_job(job, output, *arguments):
    with start_custom_job(job, output, *arguments) as cluster:
        run_units(cluster, 5)
        wait_until(lambda: list_snapshots(output), "a snapshot")


def write_custom_job(directory, **options):
    (directory / "rows.libsvm").write_bytes(make_rows(1, 200))
    (directory / "validation").mkdir(exist_ok=True)
    (directory / "validation/monday.libsvm").write_bytes(make_rows(1, 200))
    return spotps.Job(COUNTS, data=directory / "rows.libsvm", validation=directory / "validation",
                      **options)


def test_custom_job_of_train_is_restored_only_on_request(tmp_path, capfd):
    job, output = write_custom_job(tmp_path), tmp_path / "out"
    stall_custom_job(job, output)
    shutil.rmtree(output / "cluster")
    snapshots = list_snapshots(output)
    with pytest.raises(spotps.Error, match="status 1"):
        start_custom_job(job, output).stop()
    message = capfd.readouterr().err
    assert "Add --restore" in message and f"{output}/snapshots" in message
    assert list_snapshots(output) == snapshots and not (output / "cluster").exists()


@pytest.mark.parametrize("keeps_old_file", [False, True])
def test_custom_job_is_judged_on_the_current_validation(tmp_path, keeps_old_file):
    job, output = write_custom_job(tmp_path), tmp_path / "out"
    stall_custom_job(job, output)
    shutil.rmtree(output / "cluster")
    (tmp_path / "validation/tuesday.libsvm").write_bytes(make_rows(1, 300))
    if not keeps_old_file:
        (tmp_path / "validation/monday.libsvm").unlink()
    with start_custom_job(job, output) as cluster:
        run_units(cluster)
        cluster.wait()
        assert cluster.read_report()["validation_example_count"] == 300 + 200 * keeps_old_file


def test_stricter_regression_limit_is_applied_or_refused(tmp_path, capfd):
    with start_custom_job(write_custom_job(tmp_path), tmp_path / "night-1") as cluster:
        run_units(cluster)
        cluster.wait()
    job = write_custom_job(tmp_path, init_model=tmp_path / "night-1/model")
    output = tmp_path / "out"
    stall_custom_job(job, output, "--max-regression=inf")
    with pytest.raises(spotps.Error, match="status 1"):
        start_custom_job(job, output, "--max-regression=0.1").stop()
    assert "--max-regression is 0.1" in capfd.readouterr().err
    with start_custom_job(job, output, "--max-regression=0.1", "--restore") as cluster:
        run_units(cluster)
        with pytest.raises(spotps.Error, match="status 3"):
            cluster.wait()
        assert cluster.read_report()["restored_unit_count"] > 0
