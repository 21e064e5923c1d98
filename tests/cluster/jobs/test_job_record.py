"""The identical command resumes a job from its record. Any other must name it with --job-id."""

import os
import shutil

import pytest

from harness import run_spotps, wait_until
from job_commands import JobCluster, make_rows, read_key_counts


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


@pytest.fixture
def arguments(tmp_path):
    """The one file of the glob has the key 1."""
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "day-1").write_bytes(make_rows(1))
    return ["--model", "integer", "--data", tmp_path / "input" / "day-*", "--output",
            tmp_path / "out"]


def test_resume_does_not_need_a_listing(storage, cluster, tmp_path):
    storage.put_object("/bucket/day/part", make_rows(1))
    arguments = ["--model", "integer", "--data", "s3://bucket/day/", "--output", tmp_path / "out"]
    cluster.abandon_job(*arguments)
    storage.select_request_fault = lambda request: "deny" if "list-type" in request.path else None
    cluster.run_job(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_resume_that_ignores_a_late_file_can_be_repeated(cluster, arguments, tmp_path):
    cluster.seal_job(*arguments)
    late_path = tmp_path / "input" / "day-2"
    late_path.write_bytes(make_rows(2))
    resume = cluster.run_submitter(*arguments)
    assert resume.wait_for_exit() == 0 and f"such as {late_path}" in resume.read_log()
    assert read_key_counts(tmp_path / "out") == {1: 10}
    cluster.run_submitter(*arguments).wait_for_success()
    late_path.write_bytes(make_rows(3))  # No command has been admitted with this input.
    assert cluster.run_submitter(*arguments).wait_for_exit() == 1
    late_path.unlink()
    cluster.run_submitter(*arguments).wait_for_success()


def test_resume_after_a_touch_can_be_repeated(cluster, arguments, tmp_path):
    cluster.seal_job(*arguments)
    os.utime(tmp_path / "input" / "day-1", (1, 1))
    for _ in range(2):
        cluster.run_submitter(*arguments).wait_for_success()


def test_model_does_not_record_the_listing_of_an_earlier_resume(cluster, arguments, tmp_path):
    path = tmp_path / "input" / "day-2"
    path.write_bytes(make_rows(2))
    cluster.abandon_job(*arguments)
    path.rename(tmp_path / "absent")
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "resuming job" in submitter.read_log(), "the resume")
    submitter.kill()
    (tmp_path / "absent").rename(path)
    for _ in range(2):
        cluster.run_job(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10, 2: 10}
    path.unlink()
    assert cluster.run_submitter(*arguments).wait_for_exit() == 1


def test_glob_with_other_files_gets_the_model_only_with_the_job_id(cluster, arguments, tmp_path):
    cluster.seal_job(*arguments)
    option, job_id = cluster.get_job_id_arguments()
    (tmp_path / "input" / "day-1").unlink()
    (tmp_path / "input" / "day-2").write_bytes(make_rows(2))
    for expected_status in (6, 1):  # Before and after the publication.
        refusal = cluster.run_submitter(*arguments)
        assert refusal.wait_for_exit() == expected_status
        assert f"--job-id {job_id}" in refusal.read_log()
        cluster.run_submitter(*arguments, option, job_id).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_glob_is_not_given_a_job_whose_files_were_archived(cluster, arguments, tmp_path):
    cluster.abandon_job(*arguments)
    (tmp_path / "input").rename(tmp_path / "archive")
    named_command = [*arguments[:3], tmp_path / "archive", *arguments[4:],
                     *cluster.get_job_id_arguments()]
    submitter = cluster.start_submitter(*named_command)
    wait_until(lambda: "resuming job" in submitter.read_log(), "the resume")
    submitter.kill()
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "day-1").write_bytes(make_rows(2))
    assert cluster.run_submitter(*arguments).wait_for_exit() == 6
    cluster.run_job(*named_command).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_job_id_does_not_move_a_file_to_other_bytes(cluster, arguments, tmp_path):
    cluster.abandon_job(*arguments)
    (tmp_path / "input").rename(tmp_path / "other")
    (tmp_path / "other" / "day-1").write_bytes(make_rows(2))
    arguments[3] = tmp_path / "other"
    assert cluster.run_job(*arguments, *cluster.get_job_id_arguments()).wait_for_exit() == 4


def test_other_output_needs_the_job_id(cluster, arguments, tmp_path):
    cluster.abandon_job(*arguments)
    arguments[-1] = tmp_path / "other"
    assert cluster.run_submitter(*arguments).wait_for_exit() == 6
    cluster.run_job(*arguments, *cluster.get_job_id_arguments()).wait_for_success()
    assert read_key_counts(tmp_path / "other") == {1: 10}
    assert cluster.get_status()["phase"] == "exported"


@pytest.mark.parametrize("options", [["--seed", 2], ["--format", "criteo"],
                                     ["--validation", "held-out"]], ids=str)
def test_job_id_does_not_change_the_settings(cluster, arguments, options):
    cluster.seal_job(*arguments)
    refusal = cluster.run_submitter(*arguments, *options, *cluster.get_job_id_arguments())
    assert refusal.wait_for_exit() == 6 and options[0][2:] in refusal.read_log()


def test_job_id_neither_starts_a_job_nor_accepts_another(cluster, arguments, tmp_path):
    def run_with_other_id():
        return cluster.run_submitter(*arguments, "--job-id", 7).wait_for_exit()

    assert run_with_other_id() == 1
    assert run_spotps("train", *arguments, "--job-id", 7, check=False).returncode == 1
    cluster.seal_job(*arguments)
    assert run_with_other_id() == 6
    cluster.run_submitter(*arguments).wait_for_success()
    assert run_with_other_id() == 1


def test_train_resumes_its_job_in_a_moved_output(start_train, arguments, tmp_path):
    arguments = [*arguments[:-2], "--coordinator-count", 1]
    train = start_train(*arguments, "--workers", 0)
    train.wait_for_status(lambda status: status["phase"] == "running")
    train.kill()
    shutil.move(train.output_directory, tmp_path / "moved")
    result = run_spotps("train", *arguments, "--workers", 1, "--output", tmp_path / "moved")
    assert "resuming job" in result.stderr and read_key_counts(tmp_path / "moved") == {1: 10}
