"""A job whose model is published does not hold the cluster."""

import contextlib
import shutil
import time

import pytest

from harness import wait_until
from job_commands import JobCluster, RequestBarrier, make_rows, read_key_counts
from test_publication import is_write_of, make_night_arguments

JOB_ARGUMENTS = ["--model", "integer", "--data", "s3://bucket/day-1/"]
OWN_ARGUMENTS = [*JOB_ARGUMENTS, "--output", "s3://bucket/out"]


@pytest.fixture
def storage(storage):
    storage.put_object("/bucket/day-1/part", make_rows(1))
    return storage


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def test_submitter_ends_its_job_after_an_outage_within_its_timeout(storage, cluster):
    barrier = RequestBarrier(lambda request: is_write_of(request, "model.json"))
    storage.select_request_fault = barrier
    cluster.start_worker()
    submitter = cluster.start_submitter(*make_night_arguments(1), "--outage-timeout-seconds", 100)
    barrier.wait_for_request()
    cluster.coordinator.kill()
    barrier.release_requests()
    time.sleep(33)  # Exceeds the minimum timeout of the request that ends a job.
    cluster.start_coordinator()
    submitter.wait_for_success()
    assert cluster.get_status()["phase"] == "exported"


def test_repeated_command_ends_a_published_job_that_a_restore_has_revived(cluster, tmp_path):
    cluster.abandon_job(*make_night_arguments(1))
    cluster.coordinator.kill()
    shutil.copytree(tmp_path / "coordinator", tmp_path / "backup")
    cluster.start_coordinator()
    cluster.run_job(*make_night_arguments(1)).wait_for_success()
    cluster.coordinator.kill()
    (tmp_path / "coordinator").rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(tmp_path / "coordinator")
    cluster.start_coordinator()
    assert cluster.get_status()["phase"] in ("running", "paused")
    cluster.run_submitter(*make_night_arguments(1)).wait_for_success()
    assert cluster.get_status()["phase"] == "cancelled"


def test_repeated_command_leaves_a_revived_job_to_an_attached_submitter(storage, start_spotps,
                                                                        tmp_path):
    cluster = JobCluster(start_spotps, tmp_path / "nodes")

    @contextlib.contextmanager
    def stop_nodes():
        for node in (cluster.coordinator, *cluster.servers):
            node.kill()
        yield
        cluster.start_coordinator()
        cluster.start_servers()

    cluster.abandon_job(*OWN_ARGUMENTS)
    with stop_nodes():
        shutil.copytree(tmp_path / "nodes", tmp_path / "backup")
    cluster.run_job(*OWN_ARGUMENTS).wait_for_success()
    with stop_nodes():
        (tmp_path / "nodes").rename(tmp_path / "replaced")
        (tmp_path / "backup").rename(tmp_path / "nodes")
    other_submitter = cluster.start_submitter(*JOB_ARGUMENTS, "--output", tmp_path / "other",
                                              *cluster.get_job_id_arguments())
    wait_until(lambda: "resuming job" in other_submitter.read_log(), "the job is resumed")
    cluster.run_submitter(*OWN_ARGUMENTS).wait_for_success()
    cluster.start_worker()
    other_submitter.wait_for_success()
    assert read_key_counts(tmp_path / "other") == {1: 10}


def export_published_job_again(storage, cluster):
    """Publishes a job that stays sealed, and holds a second submitter's export of it."""
    own_barrier = RequestBarrier(lambda request: is_write_of(request, "model.json"))
    storage.select_request_fault = own_barrier
    cluster.start_worker()
    submitter = cluster.start_submitter(*OWN_ARGUMENTS)
    own_barrier.wait_for_request()
    cluster.coordinator.kill()
    own_barrier.release_requests()
    wait_until(lambda: "Model: " in submitter.read_log(), "the model is published")
    submitter.kill()
    cluster.start_coordinator()

    other_barrier = RequestBarrier(
        lambda request: request.command == "PUT" and "/other/report" in request.path)
    storage.select_request_fault = other_barrier
    other_submitter = cluster.start_submitter(*JOB_ARGUMENTS, "--output", "s3://bucket/other",
                                              *cluster.get_job_id_arguments())
    other_barrier.wait_for_request()
    return other_submitter, other_barrier


def test_repeated_command_leaves_a_sealed_job_to_an_exporting_submitter(storage, cluster):
    other_submitter, other_barrier = export_published_job_again(storage, cluster)
    cluster.run_submitter(*OWN_ARGUMENTS).wait_for_success()
    other_barrier.release_requests()
    other_submitter.wait_for_success()
    assert cluster.get_status()["phase"] == "exported"


def test_exporting_submitter_keeps_its_job_across_a_failover(storage, cluster, tmp_path):
    other_submitter, other_barrier = export_published_job_again(storage, cluster)
    cluster.coordinator.kill()
    cluster.start_coordinator()
    cluster.get_status()
    repetitions = []
    for index in range(16):
        repetitions.append(
            cluster.start_submitter(*OWN_ARGUMENTS, "--work-directory", tmp_path / f"work-{index}"))
        time.sleep(0.06)
    for repetition in repetitions:
        repetition.wait_for_success()
    other_barrier.release_requests()
    other_submitter.wait_for_success()


def test_repeated_command_exits_without_a_coordinator(storage, cluster):
    storage.select_request_fault = barrier = RequestBarrier(
        lambda request: is_write_of(request, "model.json"))
    cluster.start_worker()
    submitter = cluster.start_submitter(*OWN_ARGUMENTS)
    barrier.wait_for_request()
    cluster.coordinator.kill()
    barrier.release_requests()
    wait_until(lambda: "Model: " in submitter.read_log(), "the model is published")
    submitter.kill()
    cluster.run_submitter(*OWN_ARGUMENTS, "--outage-timeout-seconds", 3600).wait_for_success()
    cluster.start_coordinator()
    cluster.run_submitter(*OWN_ARGUMENTS).wait_for_success()
    assert cluster.get_status()["phase"] == "exported"
