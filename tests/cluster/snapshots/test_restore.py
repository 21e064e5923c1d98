"""A job continues from its newest snapshot, on a new cluster or with --restore."""

import shutil
import subprocess

import pytest

from check_integer_sums import read_commits
from harness import run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments
from job_commands import JobCluster, make_rows, read_key_counts
from paced_job import FULL_SPEED
from snapshot_files import (check_is_restored, check_snapshot_sums, destroy_disks, kill_train,
                            list_snapshots, wait_for_snapshots)

CLOCK_COUNT = 60
JOB = [*make_job_arguments(CLOCK_COUNT, 30), "--snapshot-interval-seconds", 0.2]
SMALL_CLUSTER = ["--coordinator-count", 1, "--servers", 2]


def test_train_survives_two_losses_of_every_disk(start_train, tmp_path):
    """The job takes a minute at the emulated speed, so it outlasts the snapshots under any load."""
    clock_count = 1000
    job = [*make_job_arguments(clock_count, 30), "--snapshot-interval-seconds", 0.2]
    first = start_train(*job, "--servers", 3)
    output = first.output_directory
    wait_for_snapshots(first, 3)
    destroy_disks(first)
    assert 2 <= len(list_snapshots(output)) <= 3
    first_commits = [check_snapshot_sums(snapshot) for snapshot in list_snapshots(output)][-1]

    second = start_train(*job, *SMALL_CLUSTER)
    wait_for_snapshots(second, 2)
    kill_train(second)
    shutil.rmtree(output / "cluster")
    commits = check_snapshot_sums(list_snapshots(output)[-1])
    assert (commits[:len(first_commits)] == first_commits).all()

    # The restored job itself is resumed once.
    third = start_train(*job, "--coordinator-count", 1, "--servers", 5)
    wait_for_snapshots(third, 3)
    kill_train(third)
    for index in range(2):
        (tmp_path / f"worker-{index}").write_text(f"{FULL_SPEED}\n")
    start_train(*job, "--coordinator-count", 1, "--servers", 5,
                environment={"SPOTPS_SPEED_DIRECTORY": str(tmp_path)}).wait_for_success()
    check_job_result(output, clock_count)
    check_is_restored(output, commits)


@pytest.mark.parametrize("pattern", ["table0-*.npy", "job.pb", "all-rows.json", "commits.tsv",
                                     "model.json"])
def test_corrupt_snapshot_is_named_and_the_previous_one_is_used(start_train, pattern):
    arguments = [*make_job_arguments(20, 30), "--snapshot-interval-seconds", 0.05, *SMALL_CLUSTER]
    train = start_train(*arguments)
    wait_for_snapshots(train, 2)
    destroy_disks(train)
    *_, previous, newest = list_snapshots(train.output_directory)
    path = next(newest.glob(pattern))
    contents = bytearray(path.read_bytes())
    contents[-20] ^= 0x40
    path.write_bytes(contents)
    commits = read_commits(previous)

    train = start_train(*arguments)
    train.wait_for_success()
    assert f"snapshot {newest} is corrupt" in train.read_log() and str(path) in train.read_log()
    check_job_result(train.output_directory, 20)
    check_is_restored(train.output_directory, commits)


def test_train_waits_for_its_servers_disks_unless_restore_is_passed(start_train):
    train = start_train(*JOB, *SMALL_CLUSTER)
    wait_for_snapshots(train)
    destroy_disks(train, ["server"])
    commits = read_commits(list_snapshots(train.output_directory)[-1])

    train = start_train(*JOB, *SMALL_CLUSTER)
    train.wait_until(lambda: "resuming job" in train.read_log())
    train.wait_for_status(lambda status: "shard" in status["wait_reason"])
    kill_train(train)
    refusal = run_spotps("train", *JOB, *SMALL_CLUSTER, "--seed", 2, "--restore", "--output",
                         train.output_directory, check=False)
    assert refusal.returncode != 0 and "no usable snapshot" in refusal.stderr

    start_train(*JOB, *SMALL_CLUSTER, "--restore").wait_for_success()
    check_job_result(train.output_directory, CLOCK_COUNT)
    check_is_restored(train.output_directory, commits)


def test_train_without_its_log_and_without_a_snapshot_starts_again(start_train, tmp_path):
    arguments = [*make_job_arguments(1000, 30), *SMALL_CLUSTER]
    train = start_train(*arguments)
    train.wait_for_commits()
    destroy_disks(train, ["coordinator", "etcd"])
    for index in range(2):
        (tmp_path / f"worker-{index}").write_text(f"{FULL_SPEED}\n")
    train = start_train(*arguments, environment={"SPOTPS_SPEED_DIRECTORY": str(tmp_path)})
    train.wait_for_success()
    assert "starts from the beginning" in train.read_log()
    check_job_result(train.output_directory, 1000)


def test_snapshot_of_other_input_is_not_restored(start_train, tmp_path):
    path = tmp_path / "rows.libsvm"
    path.write_bytes(make_rows(1, 1000))
    arguments = ["--model", "integer", "--data", path, "--unit-size", 10, "--workers", 2,
                 "--compute-time-ms", 40, "--snapshot-interval-seconds", 0.1, *SMALL_CLUSTER]
    train = start_train(*arguments)
    wait_for_snapshots(train)
    kill_train(train)
    shutil.rmtree(train.output_directory / "cluster")
    path.write_bytes(make_rows(2, 1000))

    train = start_train(*arguments)
    train.wait_for_success()
    assert "is not of this command's job" in train.read_log()
    assert read_key_counts(train.output_directory) == {2: 1000}
    assert train.read_report()["restored_unit_count"] == 0


def test_history_is_complete_after_the_loss_of_the_restored_snapshot(start_train):
    train = start_train(*JOB, *SMALL_CLUSTER)
    wait_for_snapshots(train)
    destroy_disks(train)
    unit_count = len(read_commits(list_snapshots(train.output_directory)[-1]))
    train = start_train(*JOB[:-1], 0, *SMALL_CLUSTER)
    train.wait_for_status(lambda status: status["committed_unit_count"] > unit_count)
    shutil.rmtree(train.output_directory / "snapshots")
    train.wait_for_success()
    assert len(train.read_commits()) == 4 * CLOCK_COUNT
    assert (train.read_commits()[:, 2] == 0).sum() == unit_count


def start_job_until_snapshot(cluster, output):
    """Returns the submitter. The job then has no worker."""
    worker = cluster.start_worker()
    submitter = cluster.start_submitter(*JOB, "--output", output)
    wait_for_snapshots(submitter, 2)
    worker.kill()
    return submitter


def test_submit_restores_on_the_same_cluster_only_with_the_option(start_spotps, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path)
    output = tmp_path / "out"
    start_job_until_snapshot(cluster, output).kill()
    job_id = cluster.get_status()["job_id"]
    commits = read_commits(list_snapshots(output)[-1])

    other_job = cluster.run_submitter(*JOB, "--seed", 2, "--restore", "--output", output)
    assert other_job.wait_for_exit() == 6
    (output / "snapshots").rename(tmp_path / "snapshots")
    assert "no usable snapshot" in \
        cluster.run_submitter(*JOB, "--restore", "--output", output).read_log()
    assert (cluster.get_status()["job_id"], cluster.get_status()["phase"]) == (job_id, "running")
    (tmp_path / "snapshots").rename(output / "snapshots")

    submitter = cluster.start_submitter(*JOB, "--restore", "--output", output)
    wait_until(lambda: cluster.get_status()["job_id"] != job_id, "the restored job")
    submitter.kill()
    cluster.run_job(*JOB, "--output", output).wait_for_success()
    check_job_result(output, CLOCK_COUNT)
    check_is_restored(output, commits)


@pytest.mark.parametrize("has_submitter", [True, False])
def test_cancelled_job_is_not_restored(start_spotps, tmp_path, has_submitter):
    cluster = JobCluster(start_spotps, tmp_path)
    output = tmp_path / "out"
    submitter = start_job_until_snapshot(cluster, output)
    if not has_submitter:
        submitter.kill()
    assert cluster.run_command("cancel").returncode == 0
    if has_submitter:
        assert submitter.wait_for_exit() == 5 and not (output / "snapshots").exists()
        return
    submitter = cluster.start_submitter(*JOB, "--output", output)
    cluster.wait_for_phase("running")
    assert cluster.get_status()["committed_unit_count"] == 0
    assert "that job has ended" in submitter.read_log()


def test_earlier_releases_cannot_parse_the_job_that_their_restore_would_replace(start_train):
    train = start_train("--model=integer", "--coordinator-count=1", "--workers=0")
    train.wait_for_status(lambda status: status["phase"] == "running")
    kill_train(train)
    with (train.output_directory / "cluster" / "job.pb").open("rb") as file:
        assert subprocess.run(["protoc", "--decode_raw"], stdin=file).returncode == 1
    start_train("--model=integer", "--coordinator-count=1", "--workers=1").wait_for_success()
