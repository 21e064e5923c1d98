"""What a scheduler relies on: repeated commands, `--init-model PATTERN` and the output's lock."""

import fcntl
import shutil

import pytest

from harness import read_export, run_spotps
from standing_cluster import StandingCluster


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


def write_night(tmp_path, night):
    """Returns the arguments of a job that counts the key `night` once."""
    (tmp_path / f"input-{night}").mkdir()
    (tmp_path / f"input-{night}" / "rows").write_text(f"1 {night}:1\n")
    return ["--model", "integer", "--data", tmp_path / f"input-{night}"]


def run_job(cluster, output_name, arguments):
    submitter, workers = cluster.start_job(output_name, arguments, worker_count=1)
    for process in [submitter, *workers]:
        process.wait_for_success()
    return sorted(read_export(cluster.directory / output_name / "model")["sums"])


@pytest.mark.parametrize("command", ["train", "submit"])
def test_repeated_command_succeeds_only_with_the_same_options_and_input(request, tmp_path, command):
    arguments = [command, *write_night(tmp_path, 1), "--output", tmp_path / "out"]
    if command == "submit":
        cluster = request.getfixturevalue("cluster")
        cluster.start_command("worker")
        arguments += cluster.connection_arguments
    run_spotps(*arguments)
    manifest = (tmp_path / "out" / "model" / "model.json").read_text()
    assert "already published" in run_spotps(*arguments).stderr

    for other_arguments in [("--epochs", 2), ("--init-model", tmp_path / "other")]:
        refusal = run_spotps(*arguments, *other_arguments, check=False)
        assert refusal.returncode == 1 and "had other options" in refusal.stderr
    for name in ["late", "rows"]:
        (tmp_path / "input-1" / name).write_text("1 2:1\n")
        refusal = run_spotps(*arguments, check=False)
        assert refusal.returncode == 1 and "files of --data have been" in refusal.stderr
        (tmp_path / "input-1" / name).unlink()
    assert (tmp_path / "out" / "model" / "model.json").read_text() == manifest


@pytest.mark.parametrize("pattern", ["night-*/model", "night-*", "*/*"])
def test_pattern_continues_the_last_published_model(cluster, tmp_path, pattern):
    def run_night(night):
        return run_job(cluster, f"models/night-{night}", [
            *write_night(tmp_path, night), "--init-model", tmp_path / "models" / pattern])

    assert run_night(1) == [1]
    assert run_night(2) == [1, 2]
    for name in ["rejected-model", "model.partial"]:
        shutil.copytree(tmp_path / "models/night-1/model", tmp_path / "models/night-3" / name)
    assert run_night(4) == [1, 2, 4]


def test_pattern_that_will_never_match_is_refused(tmp_path):
    refusal = run_spotps("train", *write_night(tmp_path, 1), "--output", tmp_path / "models/1",
                         "--init-model", tmp_path / "modles/*/model", check=False)
    assert refusal.returncode == 1 and "matches no published model" in refusal.stderr


def test_resumed_job_keeps_its_model_although_a_later_one_matches(cluster, tmp_path):
    run_job(cluster, "models/1", write_night(tmp_path, 1))
    run_job(cluster, "unrelated", write_night(tmp_path, 2))
    arguments = [*write_night(tmp_path, 3), "--init-model", tmp_path / "models/*/model"]
    for server in cluster.servers:
        server.kill()
    submitter, _ = cluster.start_job("models/3", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running"
                            or not submitter.is_running())
    submitter.kill()
    (tmp_path / "unrelated").rename(tmp_path / "models/2")
    for index in range(3):
        cluster.start_server(index)
    # Without a worker, the submitter must find the model.
    submitter, _ = cluster.start_job("models/3", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["min_clock"] == 0)
    cluster.start_command("worker", "--threads=2")
    submitter.wait_for_success()
    assert sorted(read_export(tmp_path / "models/3/model")["sums"]) == [1, 3]


def test_output_is_locked_by_a_regular_file(start_train, tmp_path):
    """NFS shows the locks of files to its other clients, but not those of directories."""
    arguments = ["--model", "integer", "--workers", 0, "--coordinator-count", 1]
    train = start_train(*arguments)
    train.read_cluster()
    with (train.output_directory / ".lock").open("a") as lock_file:
        with pytest.raises(BlockingIOError):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        train.kill()
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        refusal = run_spotps("train", *arguments, "--output", train.output_directory, check=False)
    assert refusal.returncode == 1 and "in use" in refusal.stderr
