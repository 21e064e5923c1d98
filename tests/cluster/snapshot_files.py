"""Finds and checks the snapshots in a local --output."""

import json
import shutil

from check_integer_sums import compute_expected_rows, read_commits, read_nonzero_rows
from harness import SPOTPS_BINARY, is_running, wait_until
from integer_job import KEY_COUNT, KEYS_PER_UNIT


def list_snapshots(output_directory):
    """Returns the complete ones, oldest first."""
    return sorted(path.parent for path in output_directory.glob("snapshots/*/model.json"))


def wait_for_snapshots(process, snapshot_count=1):
    """Waits until a `train` or `submit` has logged snapshot_count more."""
    def count_snapshots():
        assert process.is_running(), process.read_log()
        return process.read_log().count(" MiB in ")
    expected_count = count_snapshots() + snapshot_count
    wait_until(lambda: count_snapshots() >= expected_count, "a snapshot")


def kill_train(train):
    processes = train.read_cluster()["processes"]
    train.kill()
    wait_until(lambda: not any(is_running(entry["pid"]) for entry in processes), "the nodes' end")
    return processes


def destroy_disks(train, roles=("coordinator", "etcd", "server")):
    for entry in kill_train(train):
        if entry["role"] in roles:
            shutil.rmtree(entry["data_directory"], ignore_errors=True)


def check_snapshot_sums(snapshot):
    """Returns the commits of a snapshot of make_job_arguments, whose rows must be their sum."""
    commits = read_commits(snapshot)
    assert read_nonzero_rows(SPOTPS_BINARY, snapshot) == \
        compute_expected_rows(commits, KEY_COUNT, KEYS_PER_UNIT)
    return commits


def check_is_restored(output_directory, restored_commits):
    report = json.loads((output_directory / "report.json").read_text())
    assert report["restored_unit_count"] == len(restored_commits) > 0
    assert (read_commits(output_directory)[:len(restored_commits)] == restored_commits).all()
    assert not (output_directory / "snapshots").exists()
