"""A job whose model is published does not hold the cluster."""

import shutil
import time

import pytest

from job_commands import JobCluster, RequestBarrier, make_rows, use_storage
from storage_server import StorageServer
from test_publication import is_write_of, make_night_arguments


@pytest.fixture
def storage(monkeypatch, tmp_path):
    with StorageServer() as server:
        use_storage(server, monkeypatch, tmp_path)
        server.put_object("/bucket/day-1/part", make_rows(1))
        yield server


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
