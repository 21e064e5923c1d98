"""Resuming a job while its input cannot be checked, or after the submitter's files are lost."""

import gzip
import os
import random
import shutil
import time

import pytest

from harness import read_export
from standing_cluster import StandingCluster

# With these long random paths, the compressed list of this many files exceeds an etcd value.
LONG_LIST_FILE_COUNT = 400
NAMES_PER_PATH = 10


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


def abandon_job(cluster, arguments, phase):
    submitter, _ = cluster.start_job("out", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    if phase == "sealed":
        cluster.start_command("worker", "--threads=2").wait_for_success()
    assert cluster.wait_for_status()["phase"] == phase


@pytest.mark.parametrize("new_name", ["tuesday", "monday"])
def test_store_error_does_not_hide_replaced_input(storage, cluster, tmp_path, new_name):
    storage.objects["/bucket/day/monday"] = (b"1 1:1\n", '"old"')
    arguments = ["--model", "integer", "--data", "s3://bucket/day/"]
    abandon_job(cluster, arguments, "sealed")
    storage.objects = {f"/bucket/day/{new_name}": (b"1 2:1\n", '"new"')}

    def submit_with_fault(fault, duration_seconds):
        """Only the kind of request that would reveal the new input fails."""
        end_time = time.monotonic() + duration_seconds
        storage.select_request_fault = lambda request: fault if time.monotonic() < end_time and \
            ("list-type" in request.path) == (new_name == "tuesday") else None
        return cluster.run_command("submit", *arguments, "--output", tmp_path / "out", check=False)

    result = submit_with_fault("deny", 3600)
    assert result.returncode == 1 and "AccessDenied" in result.stderr
    assert submit_with_fault("unavailable", 5).returncode != 0
    assert submit_with_fault(None, 0).returncode == 6
    assert not (tmp_path / "out" / "model").exists()
    assert cluster.wait_for_status()["phase"] == "sealed"


def test_stale_copy_of_a_sampled_file_is_not_trained_on(start_train, start_spotps, tmp_path):
    """Among 500 files, one of 1.2 MB is large enough that release 0.3.0 only sampled it."""
    (tmp_path / "input").mkdir()
    for index in range(500):
        (tmp_path / "input" / f"small-{index}").write_text("0 1:1\n")
    path = tmp_path / "input" / "large"
    path.write_text("1 1:1\n" * 200_000)
    train = start_train("--model", "integer", "--data", path.parent, "--workers", 0,
                        "--outage-timeout-ms", 1000)
    train.wait_for_status(lambda status: status["phase"] == "running")
    path.write_text("1 1:1\n" * 5000 + "1 2:1\n" + "1 1:1\n" * 194_999)
    os.utime(path, (0, time.time() - 86_400))
    start_spotps("worker", "--threads=2", "--coordinators", train.get_coordinators())
    assert train.wait_for_exit() == 4 and "large changed during the job" in train.read_log()


def write_files(directory, file_count, encode):
    """File i has one row, with the key i."""
    generator = random.Random(1)
    for index in range(file_count):
        path = directory.joinpath(*(
            "d" + os.fsdecode(bytes(generator.choices(range(48, 127), k=240)))
            for _ in range(NAMES_PER_PATH)))
        path.parent.mkdir(parents=True)
        path.write_bytes(encode(f"{index % 2} {index}:1\n".encode()))


@pytest.mark.parametrize("file_count, encode, phase, output_name", [
    (LONG_LIST_FILE_COUNT, bytes, "sealed", "out"),
    (LONG_LIST_FILE_COUNT, gzip.compress, "running", "out"),
    (4, gzip.compress, "sealed", "other"),
    (4, gzip.compress, "running", "out"),
])
def test_job_is_finished_after_its_output_is_lost(cluster, tmp_path, file_count, encode, phase,
                                                  output_name):
    write_files(tmp_path / "input", file_count, encode)
    arguments = ["--model", "integer", "--data", tmp_path / "input"]
    abandon_job(cluster, arguments, phase)
    job_id = cluster.wait_for_status()["job_id"]
    assert any((tmp_path / "out").glob(".workload-*")) == (file_count == LONG_LIST_FILE_COUNT)
    shutil.rmtree(tmp_path / "out")
    if output_name != "out":
        arguments += ["--job-id", job_id]
    submitter, _ = cluster.start_job(output_name, arguments, worker_count=0)
    cluster.wait_for_status(
        lambda _: "resuming job" in submitter.read_log() or not submitter.is_running())
    cluster.start_command("worker", "--threads=2")
    submitter.wait_for_success()
    assert f"resuming job {job_id}" in submitter.read_log()
    assert read_export(tmp_path / output_name / "model")["sums"] == \
        {index: (1, index % 2) for index in range(file_count)}


def test_lost_file_list_is_not_replaced_by_other_files(cluster, tmp_path):
    write_files(tmp_path / "input", LONG_LIST_FILE_COUNT, bytes)
    arguments = ["--data", tmp_path / "input"]
    abandon_job(cluster, arguments, "sealed")
    arguments += ["--output", tmp_path / "out"]
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "input" / "late").write_text("1 9999:1\n")
    refusal = cluster.run_command("submit", *arguments, check=False)
    assert refusal.returncode == 6 and "file list is lost" in refusal.stderr

    shutil.rmtree(tmp_path / "input")
    cluster.run_command("submit", *arguments)
    (weights,) = read_export(tmp_path / "out" / "model", float).values()
    assert set(weights) == {*range(LONG_LIST_FILE_COUNT), 2**64 - 1}


@pytest.mark.parametrize("changed_input", ["local", "url"])
def test_lost_file_list_is_not_replaced_by_other_bytes(storage, cluster, tmp_path, changed_input):
    def write_keys(local=1, url=1):
        path = tmp_path / "input" / "latest"
        path.write_text(f"1 {local}:1\n")
        os.utime(path, (1e9, 1e9))
        storage.objects["/latest"] = (b"1 %d:1\n" % url, "")

    write_files(tmp_path / "input", LONG_LIST_FILE_COUNT, bytes)
    write_keys()
    arguments = ["--model", "integer", "--data", tmp_path / "input", f"{storage.url}/latest"]
    abandon_job(cluster, arguments, "sealed")
    arguments += ["--output", tmp_path / "out"]
    shutil.rmtree(tmp_path / "out")
    write_keys(**{changed_input: 2})
    refusal = cluster.run_command("submit", *arguments, check=False)
    assert refusal.returncode == 6 and "file list is lost" in refusal.stderr
    write_keys()
    cluster.run_command("submit", *arguments)
