"""A job deletes only its own files, and needs none in an output that it has left."""

import gzip
import json
import shutil
import signal

import pytest

import spotps
from harness import pause_processes, run_spotps, wait_until
from job_commands import RequestBarrier, make_rows, read_key_counts
from snapshot_files import kill_train, wait_for_snapshots
from stalled_jobs import (OUTPUT, SLOW_JOB, finish_job, get_job, list_manifests, list_objects,
                          read_report, stall_job, start_cluster, start_fast_worker,
                          write_validated_job)
from test_resume_faults import LONG_LIST_FILE_COUNT, write_files


@pytest.fixture
def arguments(storage, tmp_path):
    return [*write_validated_job(tmp_path), "--output", OUTPUT]


def start_two_clusters(start_spotps, tmp_path, arguments, snapshot_count):
    """Returns a cluster and its submitter for a job, and for the job that restores it."""
    jobs = []
    for name, count in [("old", 1), ("new", snapshot_count)]:
        cluster = start_cluster(start_spotps, tmp_path / name)
        submitter = stall_job(cluster, *arguments, "--work-directory", tmp_path / name / "work",
                              snapshot_count=count)
        jobs.append((cluster, submitter))
    assert "restores snapshot" in submitter.read_log()
    return jobs


# After three snapshots of its own, the restored job has removed the one that it has restored.
@pytest.mark.parametrize("cancelled_index, snapshot_count", [(0, 0), (0, 3), (1, 1)])
def test_cancel_leaves_the_files_of_the_other_cluster(storage, start_spotps, tmp_path, arguments,
                                                      cancelled_index, snapshot_count):
    jobs = start_two_clusters(start_spotps, tmp_path, arguments, snapshot_count)
    copies = list_objects(storage, "/converted-input/")
    cluster, submitter = jobs.pop(cancelled_index)
    cluster.run_command("cancel").check_returncode()
    assert submitter.wait_for_exit() == 5
    assert list_objects(storage, "/converted-input/") == copies != []
    assert list_manifests(storage)

    (cluster, submitter), = jobs
    submitter.kill()
    (tmp_path / "validation.libsvm").unlink()
    finish_job(cluster, *arguments).wait_for_success()
    assert list_objects(storage, "/converted-input/") == list_objects(storage, "/snapshots/") == []


@pytest.mark.parametrize("snapshot_count", [0, 3])
def test_cancel_of_an_ancestor_does_not_discard_the_job(storage, start_spotps, tmp_path, arguments,
                                                        snapshot_count):
    jobs = start_two_clusters(start_spotps, tmp_path, arguments, snapshot_count)
    for _, submitter in jobs:
        submitter.kill()
    old_cluster = jobs[0][0]
    old_cluster.run_command("cancel").check_returncode()
    finish_job(old_cluster, *arguments).wait_for_success()
    assert read_report(storage)["restored_unit_count"] > 0


def test_cancel_of_a_restored_job_discards_its_ancestor(storage, start_spotps, tmp_path, arguments):
    jobs = start_two_clusters(start_spotps, tmp_path, arguments, snapshot_count=0)
    for _, submitter in jobs:
        submitter.kill()
    new_cluster = jobs[1][0]
    new_cluster.run_command("cancel").check_returncode()
    finish_job(new_cluster, *arguments).wait_for_success()
    assert read_report(storage)["restored_unit_count"] == 0


@pytest.mark.parametrize("restore_count", [1, 2])
def test_cancel_after_train_restore_removes_the_snapshots(storage, start_train, tmp_path,
                                                          restore_count):
    arguments = [*write_validated_job(tmp_path), "--coordinator-count=1", "--servers=2",
                 "--workers=1", "--output", OUTPUT]
    train = start_train(*arguments)
    wait_for_snapshots(train)
    for _ in range(restore_count):
        kill_train(train)
        train = start_train(*arguments, "--restore")
        train.wait_until(lambda: "staleness bound" in train.read_log())
    run_spotps("cancel", "--coordinators", train.get_coordinators())
    assert train.wait_for_exit() == 5
    assert list_manifests(storage) == []


@pytest.mark.parametrize("is_restored", [False, True])
def test_job_moves_without_its_old_output(storage, start_spotps, tmp_path, arguments,
                                          is_restored):
    cluster = start_cluster(start_spotps, tmp_path)
    stall_job(cluster, *arguments).kill()
    if is_restored:
        stall_job(cluster, *arguments, "--restore").kill()
    paths = []

    def deny_request(request):
        is_from_submitter = "submitter-key" in request.headers["Authorization"]
        if is_from_submitter and not (tmp_path / "out/model").exists():
            paths.append(request.path)
        return "deny"

    storage.select_request_fault = deny_request
    submitter = cluster.start_submitter(*arguments[:-1], tmp_path / "out",
                                        *cluster.get_job_id_arguments(),
                                        environment={"AWS_ACCESS_KEY_ID": "submitter-key"})
    start_fast_worker(cluster)
    submitter.wait_for_success()
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert (report["restored_unit_count"] > 0) == is_restored
    assert report["validation_example_count"] == 100
    assert paths == []


def test_job_takes_its_copy_of_deleted_validation_along(storage, start_spotps, tmp_path, arguments):
    cluster = start_cluster(start_spotps, tmp_path)
    stall_job(cluster, *arguments).kill()
    (tmp_path / "validation.libsvm").unlink()
    arguments = [*arguments[:-1], tmp_path / "out", *cluster.get_job_id_arguments()]
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running())
    submitter.kill()
    storage.objects.clear()
    finish_job(cluster, *arguments).wait_for_success()
    assert json.loads((tmp_path / "out/report.json").read_text())["validation_example_count"] == 100


def test_long_file_list_is_made_again_for_another_output(storage, start_spotps, tmp_path):
    write_files(tmp_path / "input", LONG_LIST_FILE_COUNT, bytes)
    arguments = ["--model", "integer", "--data", tmp_path / "input", *SLOW_JOB]
    cluster = start_cluster(start_spotps, tmp_path)
    cluster.abandon_job(*arguments, "--output", OUTPUT)
    assert list_objects(storage, "/.workload-")
    storage.select_request_fault = lambda request: "deny"
    arguments += ["--output", tmp_path / "out", "--job-id", get_job(cluster)[0]]
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running())
    start_fast_worker(cluster)
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == dict.fromkeys(range(LONG_LIST_FILE_COUNT), 1)


def test_cancelled_job_removes_its_files_after_another_has_started(storage, start_spotps, tmp_path,
                                                                   arguments):
    cluster = start_cluster(start_spotps, tmp_path)
    submitter = stall_job(cluster, *arguments)
    pause_processes([submitter.pid])
    cluster.run_command("cancel").check_returncode()
    cluster.abandon_job("--model", "integer", "--output", tmp_path / "other")
    submitter.send_signal(signal.SIGCONT)
    assert submitter.wait_for_exit() == 5
    assert list_manifests(storage) == list_objects(storage, "/converted-input/") == []


def move_job(cluster, arguments, directory):
    """Returns the submitter of the job, which now has directory/new as its only output."""
    submitter = cluster.start_submitter(*arguments, "--output", directory / "new",
                                        *cluster.get_job_id_arguments())
    wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running())
    shutil.rmtree(directory / "old")
    return submitter


def test_compressed_input_is_converted_again_in_another_output(start_spotps, tmp_path):
    (tmp_path / "rows.libsvm.gz").write_bytes(gzip.compress(make_rows(1, 100)))
    arguments = ["--model", "integer", "--data", tmp_path / "rows.libsvm.gz"]
    cluster = start_cluster(start_spotps, tmp_path)
    cluster.abandon_job(*arguments, "--output", tmp_path / "old")
    submitter = move_job(cluster, arguments, tmp_path)
    cluster.start_worker()
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "new") == {1: 100}


@pytest.mark.parametrize("is_source_deleted", [False, True])
def test_custom_job_takes_its_converted_validation_along(start_spotps, tmp_path, is_source_deleted):
    (tmp_path / "rows.libsvm").write_bytes(make_rows(1, 100))
    validation_path = tmp_path / "validation.libsvm.gz"
    validation_path.write_bytes(gzip.compress(make_rows(1, 40)))
    arguments = ["--model", "custom", "--table", "counts:int64:1:add", "--data",
                 tmp_path / "rows.libsvm", "--validation", validation_path]
    cluster = start_cluster(start_spotps, tmp_path)
    cluster.abandon_job(*arguments, "--output", tmp_path / "old")
    if is_source_deleted:
        validation_path.unlink()
    submitter = move_job(cluster, arguments, tmp_path)
    with spotps.Worker(cluster.address) as worker:
        for unit in worker.units():
            unit.set_predictions([0.9 if label else 0.1 for label in unit.examples.labels])
            unit.push()
    submitter.wait_for_success()
    assert json.loads((tmp_path / "new/report.json").read_text())["validation_example_count"] == 40


def test_second_submitter_leaves_a_snapshot_in_progress(storage, start_spotps, tmp_path, arguments):
    cluster = start_cluster(start_spotps, tmp_path)
    paths = []

    def is_first_manifest(request):
        if request.command != "PUT" or not request.path.endswith("/model.json") or paths:
            return False
        paths.append(request.path)
        return True

    storage.select_request_fault = manifest_barrier = RequestBarrier(is_first_manifest)
    submitter = stall_job(cluster, *arguments, snapshot_count=0)
    cluster.start_worker()
    manifest_barrier.wait_for_request()
    directory = paths[0].removesuffix("model.json")
    object_paths = list_objects(storage, directory)

    # The second submitter removes obsolete snapshots before it writes its first one.
    storage.select_request_fault = record_barrier = RequestBarrier(
        lambda request: request.command == "PUT" and request.path.endswith("/job.pb"))
    cluster.start_submitter(*arguments, "--work-directory", tmp_path / "other-machine")
    record_barrier.wait_for_request()
    assert submitter.is_running() and list_objects(storage, directory) == object_paths != []
