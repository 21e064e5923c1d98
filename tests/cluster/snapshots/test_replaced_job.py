"""--restore replaces a job completely, or changes nothing."""

import json
import shutil

import pytest

import spotps
from harness import run_spotps, wait_until
from job_commands import RequestBarrier, make_rows
from snapshot_files import kill_train, list_snapshots, wait_for_snapshots
from stalled_jobs import (OUTPUT, finish_job, get_job, list_manifests, list_objects, read_report,
                          stall_job, start_cluster, start_fast_worker, write_validated_job)


def test_refused_restore_leaves_the_job(storage, start_spotps, tmp_path):
    cluster = start_cluster(start_spotps, tmp_path)
    arguments = [*write_validated_job(tmp_path), "--output", OUTPUT]
    stall_job(cluster, *arguments).kill()
    job, manifests = get_job(cluster), list_manifests(storage)
    other_path = tmp_path / "other.libsvm"
    other_path.write_bytes(make_rows(2, 50))
    other_arguments = [other_path if word == tmp_path / "validation.libsvm" else word
                       for word in arguments]
    assert cluster.run_submitter(*other_arguments, "--restore").wait_for_exit() == 6
    assert (get_job(cluster), list_manifests(storage)) == (job, manifests)
    assert list_objects(storage, "/restored") == []


def test_refused_restore_leaves_the_nodes_of_train(start_train, tmp_path):
    arguments = [*write_validated_job(tmp_path), "--coordinator-count", 1, "--servers", 2]
    train = start_train(*arguments)
    wait_for_snapshots(train)
    job_id = train.wait_for_status(lambda status: True)["job_id"]
    kill_train(train)
    (tmp_path / "other.libsvm").write_bytes(make_rows(2, 50))
    refusal = run_spotps("train", *arguments, "--validation", tmp_path / "other.libsvm",
                         "--restore", "--output", train.output_directory, check=False)
    assert refusal.returncode == 6, refusal.stderr
    train = start_train(*arguments)
    train.wait_until(lambda: " clocks, " in train.read_log() or "resuming" in train.read_log())
    assert f"resuming job {job_id}" in train.read_log()


@pytest.mark.parametrize("is_killed", [False, True])
def test_no_queued_job_starts_during_a_restore(storage, start_spotps, tmp_path, is_killed):
    cluster = start_cluster(start_spotps, tmp_path)
    arguments = [*write_validated_job(tmp_path), "--queue", "--output", OUTPUT]
    stall_job(cluster, *arguments).kill()
    job = get_job(cluster)
    queued = cluster.start_submitter("--model", "integer", "--clocks", 2, "--queue", "--output",
                                     tmp_path / "queued")
    wait_until(lambda: cluster.get_status()["queued_jobs"], "the queued job")

    # Another machine checks the copy of --validation in the bucket, after its planning.
    barrier = RequestBarrier(lambda request: "/converted-input/" in request.path)
    storage.select_request_fault = barrier
    arguments += ["--restore", "--work-directory", tmp_path / "other-machine"]
    submitter = cluster.start_submitter(*arguments)
    barrier.wait_for_request()
    assert get_job(cluster) == job
    if is_killed:
        submitter.kill()
        submitter = cluster.start_submitter(*arguments)
    barrier.release_requests()
    wait_until(lambda: get_job(cluster) != job, "the restored job")
    start_fast_worker(cluster)
    submitter.wait_for_success()
    queued.wait_for_success()
    assert read_report(storage)["restored_unit_count"] > 0
    assert "waiting for the cluster" in queued.read_log()


def test_submitter_of_a_replaced_job_leaves_its_files(storage, start_spotps, tmp_path):
    cluster = start_cluster(start_spotps, tmp_path)
    arguments = [*write_validated_job(tmp_path), "--output", OUTPUT]
    old_submitter = stall_job(cluster, *arguments)
    copies = list_objects(storage, "/converted-input/")
    arguments += ["--work-directory", tmp_path / "other-machine"]
    submitter = cluster.start_submitter(*arguments, "--restore")
    assert old_submitter.wait_for_exit() == 5
    assert "cancelled by --restore" in old_submitter.read_log()
    assert list_manifests(storage) and list_objects(storage, "/converted-input/") == copies != []
    submitter.kill()
    finish_job(cluster, *arguments).wait_for_success()
    assert read_report(storage)["restored_unit_count"] > 0


def test_job_with_the_largest_specification_is_restored(tmp_path):
    names = [f"{index:056}" for index in range(4096)]
    job = spotps.Job([spotps.Table(name, "int64", 1) for name in names], partition_count=1,
                     clock_count=4, server_count=2)
    arguments = ["--coordinator-count=1", "--shards=2", "--snapshot-interval-seconds=0.05"]

    def run_units(cluster, unit_count=None):
        with cluster.connect_worker(pipeline_depth=1) as worker:
            for index, unit in enumerate(worker.units()):
                unit.update(names[-1], [0], [[1]])
                assert unit.push()
                if index + 1 == unit_count:
                    break

    output = tmp_path / "out"
    with spotps.LocalCluster(job, output, arguments=arguments) as cluster:
        run_units(cluster, 1)
        wait_until(lambda: list_snapshots(output), "a snapshot")
    shutil.rmtree(output / "cluster")
    with spotps.LocalCluster(job, output, arguments=[*arguments, "--restore"]) as cluster:
        run_units(cluster)
        assert cluster.wait()[names[-1]].lookup([0]).tolist() == [[4]]
    assert json.loads((output / "report.json").read_text())["restored_unit_count"] == 1


@pytest.mark.parametrize("is_cluster_lost", [False, True])
def test_job_id_of_a_restored_job_selects_its_first_snapshot(storage, start_spotps, tmp_path,
                                                             is_cluster_lost):
    cluster = start_cluster(start_spotps, tmp_path)
    arguments = [*write_validated_job(tmp_path), "--output", OUTPUT]
    stall_job(cluster, *arguments).kill()
    stall_job(cluster, *arguments, "--restore", snapshot_count=0).kill()
    arguments += ["--restore", *cluster.get_job_id_arguments()]
    if is_cluster_lost:
        cluster = start_cluster(start_spotps, tmp_path / "new")
    for _ in range(2):
        finish_job(cluster, *arguments).wait_for_success()
    assert read_report(storage)["restored_unit_count"] > 0


def test_repeated_command_ends_a_restored_job_whose_predecessor_has_published(
        storage, start_spotps, tmp_path):
    cluster = start_cluster(start_spotps, tmp_path)
    arguments = [*write_validated_job(tmp_path), "--output", OUTPUT]
    old_submitter = stall_job(cluster, *arguments)
    barrier = RequestBarrier(
        lambda request: request.command == "PUT" and request.path.endswith("/model/model.json"))
    storage.select_request_fault = barrier
    worker = start_fast_worker(cluster)
    barrier.wait_for_request()
    worker.kill()
    # The publication removes the snapshot before the restored job has loaded it.
    load_barrier = RequestBarrier(
        lambda request: request.command == "GET" and "/snapshots/" in request.path
        and request.path.endswith(".npy") and list_objects(storage, "/restored-by-"))
    storage.select_request_fault = load_barrier
    submitter = stall_job(cluster, *arguments, "--restore", "--work-directory",
                          tmp_path / "other-machine", snapshot_count=0)
    barrier.release_requests()
    old_submitter.wait_for_success()
    load_barrier.release_requests()
    assert submitter.wait_for_exit() != 0 and get_job(cluster)[1] == "paused"
    cluster.run_submitter(*arguments).wait_for_success()
    assert get_job(cluster)[1] == "cancelled"
