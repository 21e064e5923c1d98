"""Faults delay snapshots and never the training; snapshots in a bucket."""

import json
import signal

import pytest

from harness import wait_until
from integer_job import make_job_arguments
from job_commands import JobCluster, RequestBarrier, make_rows, read_key_counts
from minio_server import MinioServer, requires_minio
from snapshot_files import (check_snapshot_sums, destroy_disks, kill_train, list_snapshots,
                            wait_for_snapshots)

INTERVAL = ["--snapshot-interval-seconds", 0.2]
OUTPUT_URL = "s3://bucket/night"


def list_snapshot_objects(storage):
    return [path for path in list(storage.objects) if "/snapshots/" in path]


def make_bucket_job(directory):
    """Returns the arguments of a job whose model counts 2,000 rows of key 7."""
    (directory / "rows.libsvm").write_bytes(make_rows(7, 2000))
    return ["--model", "integer", "--data", directory / "rows.libsvm", "--unit-size", 10,
            "--compute-time-ms", 20, *INTERVAL, "--output", OUTPUT_URL]


def start_cluster(start_spotps, directory, server_environment=None):
    directory.mkdir()
    return JobCluster(start_spotps, directory, server_environment)


def test_snapshots_go_on_after_the_loss_of_a_server_and_of_a_coordinator(start_train):
    train = start_train(*make_job_arguments(10_000, 5), *INTERVAL, "--restart-delay-ms", -1)
    wait_for_snapshots(train)
    train.signal_process("server", 1, signal.SIGKILL)
    wait_for_snapshots(train, 2)
    for role in ["etcd", "coordinator"]:
        train.signal_process(role, 0, signal.SIGKILL)
    wait_for_snapshots(train, 2)
    kill_train(train)
    for snapshot in list_snapshots(train.output_directory):
        check_snapshot_sums(snapshot)


def test_training_ends_while_the_store_holds_every_snapshot(start_spotps, storage, tmp_path):
    barrier = RequestBarrier(lambda request: request.command == "PUT" and
                             "/snapshots/" in request.path)
    storage.select_request_fault = barrier
    cluster = JobCluster(start_spotps, tmp_path)
    try:
        cluster.run_job(*make_bucket_job(tmp_path)).wait_for_success()
        barrier.wait_for_request()
        assert read_key_counts(OUTPUT_URL) == {7: 2000}
    finally:
        barrier.release_requests()


@pytest.mark.parametrize("store_type", ["mock", "unreachable for servers",
                                        pytest.param("minio", marks=requires_minio)])
def test_new_cluster_restores_from_a_bucket_and_the_old_one_does_not_publish(
        start_spotps, start_process, storage, monkeypatch, tmp_path, store_type):
    if store_type == "minio":
        for name, value in MinioServer(start_process, tmp_path).environment.items():
            monkeypatch.setenv(name, value)
    environment = {"AWS_ENDPOINT_URL_S3": "http://127.0.0.1:1"} \
        if store_type == "unreachable for servers" else None
    arguments = make_bucket_job(tmp_path)
    old_cluster = start_cluster(start_spotps, tmp_path / "old", environment)
    old_worker = old_cluster.start_worker()
    old_submitter = old_cluster.start_submitter(*arguments, "--work-directory", tmp_path / "work")
    wait_for_snapshots(old_submitter, 3)
    old_worker.kill()
    old_submitter.send_signal(signal.SIGSTOP)

    submitter = start_cluster(start_spotps, tmp_path / "new", environment).run_job(*arguments)
    submitter.wait_for_success()
    assert "restores snapshot s3://bucket/night/snapshots/" in submitter.read_log()
    assert read_key_counts(OUTPUT_URL) == {7: 2000}
    old_submitter.send_signal(signal.SIGCONT)
    old_cluster.start_worker()
    assert old_submitter.wait_for_exit() != 0 and "has published" in old_submitter.read_log()
    old_cluster.run_submitter(*arguments).wait_for_success()
    assert old_cluster.get_status()["phase"] == "cancelled"
    assert read_key_counts(OUTPUT_URL) == {7: 2000}
    assert not list_snapshot_objects(storage)


def restore_beside_paused_cluster(start_spotps, directory, arguments):
    """Returns the old cluster and its paused submitter, and the new ones. Neither has a worker."""
    old_cluster = start_cluster(start_spotps, directory / "old")
    old_worker = old_cluster.start_worker()
    old_submitter = old_cluster.start_submitter(*arguments, "--work-directory", directory / "work")
    wait_for_snapshots(old_submitter, 2)
    old_worker.kill()
    old_submitter.send_signal(signal.SIGSTOP)

    new_cluster = start_cluster(start_spotps, directory / "new")
    new_submitter = new_cluster.start_submitter(*arguments)
    new_cluster.wait_for_phase("running")
    assert "restores snapshot" in new_submitter.read_log()
    return old_cluster, old_submitter, new_cluster, new_submitter


def test_old_cluster_returns_during_the_load_of_its_snapshot(start_spotps, storage, tmp_path):
    old_cluster, old_submitter, new_cluster, new_submitter = \
        restore_beside_paused_cluster(start_spotps, tmp_path, make_bucket_job(tmp_path))
    new_submitter.send_signal(signal.SIGSTOP)
    old_submitter.send_signal(signal.SIGCONT)
    old_worker = old_cluster.start_worker()
    wait_for_snapshots(old_submitter, 3)
    old_worker.kill()
    new_submitter.send_signal(signal.SIGCONT)
    new_cluster.start_worker()
    assert new_submitter.wait_for_exit() == 0


@pytest.mark.parametrize("has_head_start", [True, False])
def test_old_cluster_returns_while_the_restored_job_runs(start_spotps, storage, tmp_path,
                                                         has_head_start):
    """Both write snapshots to one output. With has_head_start, the old one publishes first."""
    arguments = make_bucket_job(tmp_path)
    old_cluster, old_submitter, new_cluster, new_submitter = \
        restore_beside_paused_cluster(start_spotps, tmp_path, arguments)
    wait_until(lambda: new_cluster.get_status()["min_clock"] >= 0, "the load")
    old_submitter.send_signal(signal.SIGCONT)
    old_cluster.start_worker()
    if has_head_start:
        old_submitter.wait_for_success()
    new_cluster.start_worker()
    assert sorted(process.wait_for_exit() for process in (old_submitter, new_submitter)) == [0, 1]
    assert read_key_counts(OUTPUT_URL) == {7: 2000}
    commits = storage.objects["/bucket/night/commits.tsv"][0].splitlines()
    assert len({tuple(line.split()[:2]) for line in commits}) == len(commits)
    for cluster in (old_cluster, new_cluster):
        cluster.run_submitter(*arguments).wait_for_success()
        assert cluster.get_status()["phase"] in ("cancelled", "exported")
    assert read_key_counts(OUTPUT_URL) == {7: 2000}
    assert not list_snapshot_objects(storage)


def test_replaced_jobs_submitter_keeps_the_snapshots(start_spotps, storage, tmp_path):
    arguments = make_bucket_job(tmp_path)
    cluster = JobCluster(start_spotps, tmp_path)
    worker = cluster.start_worker()
    old_submitter = cluster.start_submitter(*arguments, "--work-directory", tmp_path / "work")
    wait_for_snapshots(old_submitter, 2)
    worker.kill()
    submitter = cluster.start_submitter(*arguments, "--restore")
    assert old_submitter.wait_for_exit() == 5
    wait_until(lambda: cluster.get_status()["phase"] == "running", "the restored job")
    assert list_snapshot_objects(storage)
    cluster.start_worker()
    submitter.wait_for_success()
    assert read_key_counts(OUTPUT_URL) == {7: 2000}
    assert json.loads(storage.objects["/bucket/night/report.json"][0])["restored_unit_count"] > 0
    assert not list_snapshot_objects(storage)


def test_snapshot_has_no_secret_of_the_input(start_train, storage):
    storage.put_object("/bucket/rows.libsvm", make_rows(7, 2000))
    arguments = ["--model", "integer", "--unit-size", 10, "--compute-time-ms", 20, "--workers", 2,
                 "--coordinator-count", 1, *INTERVAL, "--data"]
    url = f"{storage.url}/bucket/rows.libsvm?token="
    train = start_train(*arguments, url + "first-secret")
    wait_for_snapshots(train)
    destroy_disks(train)
    for path in train.output_directory.glob("snapshots/*/*.*"):
        assert path.is_dir() or b"secret" not in path.read_bytes()
    train = start_train(*arguments, url + "second-secret")
    train.wait_for_success()
    assert train.read_report()["restored_unit_count"] > 0
    assert read_key_counts(train.output_directory) == {7: 2000}
