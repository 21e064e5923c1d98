"""A job whose input has changed and been restored publishes the model of the recorded contents."""

import pytest

from harness import wait_until
from job_commands import JobCluster, make_rows, read_key_counts

ROW_COUNT = 30_000


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def test_workers_refuse_other_bytes_of_a_url_without_a_version(storage, cluster, tmp_path):
    contents = make_rows(1, ROW_COUNT)
    storage.objects["/latest"] = (contents, "")
    arguments = ["--model=integer", f"--data={storage.url}/latest", "--output", tmp_path / "out"]
    submitter = cluster.start_submitter(*arguments)
    cluster.wait_for_phase("running")
    storage.objects["/latest"] = (contents[:-60] + make_rows(2), "")
    cluster.start_command("worker", "--threads=1", "--stay")
    assert submitter.wait_for_exit() != 0 and "changed during the job" in submitter.read_log()
    storage.objects["/latest"] = (contents, "")
    cluster.run_submitter(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: ROW_COUNT}


def test_job_id_exports_a_sealed_job_whose_object_has_a_new_etag(storage, cluster, tmp_path):
    storage.put_object("/bucket/rows", make_rows(1))
    arguments = ["--model=integer", "--data=s3://bucket/rows", "--output", tmp_path / "out"]
    cluster.seal_job(*arguments)
    storage.objects["/bucket/rows"] = (make_rows(1), '"as with SSE-KMS"')
    assert cluster.run_submitter(*arguments).wait_for_exit() == 6
    cluster.run_submitter(*arguments, *cluster.get_job_id_arguments()).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_queued_command_resumes_its_job_once_the_input_is_restored(cluster, tmp_path):
    path = tmp_path / "rows"
    path.write_bytes(make_rows(1))
    arguments = ["--queue", "--model=integer", "--data", path, "--output", tmp_path / "out"]
    cluster.seal_job(*arguments)
    path.write_bytes(make_rows(1, 5))
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "of the queue" in submitter.read_log())
    path.write_bytes(make_rows(1))
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}
