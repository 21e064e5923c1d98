"""A truncated commit log of each earlier release passes verification, and its job finishes.

This file also makes the archives, with BUILD, an earlier release:

    SPOTPS_BINARY=BUILD/spotps PYTHONPATH=tools:tests/cluster \\
        /usr/bin/python3 tests/cluster/coordinators/test_released_logs.py RELEASE

With 0.4.0 it makes the archive of a cluster that has recovered by itself from one disk.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from coordinator_group import CoordinatorGroup
from harness import (FIXTURE_DIRECTORY, BackgroundProcess, allocate_loopback_host, get_status,
                     make_command, wait_until)
from integer_job import check_job_result, make_integer_arguments

PARTITION_COUNT = 8
CLOCK_COUNT = 600


def get_archive_path(release):
    name = "provisional-branch" if release == "0.4.0" else "truncated-log"
    return FIXTURE_DIRECTORY / "upgrade" / f"{release}-{name}.tar.zst"


def extract_archive(release, directory):
    """Omits etcd.pid, whose PID may now belong to an unrelated process."""
    subprocess.run(["tar", "--no-same-owner", "--exclude=etcd.pid", "-C", directory, "-xf",
                    get_archive_path(release)], check=True)


def start_servers(start_spotps, group, directory, arguments=()):
    for index in range(2):
        start_spotps("server", "--coordinators", group.address_list, "--listen",
                     f"{allocate_loopback_host()}:7001", "--name", f"server-{index}", "--machine",
                     index, "--data-directory", directory / f"server-{index}", *arguments)


def start_job(start_spotps, directory, server_arguments=()):
    """Returns the coordinators and the submitter. An archive's job had another --output."""
    job_id_arguments = [f"--job-id={path.name.removeprefix('job-')}"
                        for path in directory.glob("server-0/job-*")]
    group = CoordinatorGroup(start_spotps, directory)
    group.start(0, 1, 2)
    connection = ["--coordinators", group.address_list]
    start_servers(start_spotps, group, directory, server_arguments)
    start_spotps("worker", *connection)
    return group, start_spotps(
        "submit", *connection, *make_integer_arguments(PARTITION_COUNT, CLOCK_COUNT), "--servers",
        2, "--shards", 2, "--compute-time-ms", 5, "--output", directory / "out",
        *job_id_arguments)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_job_with_a_truncated_log_finishes(start_spotps, tmp_path, release):
    extract_archive(release, tmp_path)
    group, submitter = start_job(start_spotps, tmp_path)
    submitter.wait_for_success()
    assert "resuming" in submitter.read_log()
    check_job_result(tmp_path / "out", CLOCK_COUNT, PARTITION_COUNT)
    assert any("the latest of 3 logs" in process.read_log() for process in group.processes)


def test_provisional_branch_does_not_supersede_returning_disks(start_spotps, tmp_path):
    extract_archive("0.4.0", tmp_path)
    for index in (0, 1):
        CoordinatorGroup(start_spotps, tmp_path).restore_disk(index)
    group, submitter = start_job(start_spotps, tmp_path)
    wait_until(lambda: "logs have diverged" in submitter.read_log(), "the submitter says why")
    group.kill(2)
    group.erase_disk(2)
    group.start(2)
    submitter.wait_for_success()
    assert "resuming" in submitter.read_log()
    check_job_result(tmp_path / "out", CLOCK_COUNT, PARTITION_COUNT)
    assert group.run_etcdctl(0, "get", "--prefix", "test/")["count"] == 6


def start_provisional_branch(start_spotps, group, directory, processes):
    """Leaves the disks of coordinators 0 and 1, which have a longer log, as *.old."""
    def wait_for_status(predicate):
        return wait_until(lambda: (status := get_status(group.address_list))
                          and predicate(status) and status)

    for process in processes[3:]:
        process.kill()
    group.write_keys(2)
    group.kill(2)
    log_index = wait_for_status(bool)["log_index"]
    server = start_spotps("server", "--coordinators", group.address_list, "--listen",
                          f"{allocate_loopback_host()}:7001", "--name", "server-2", "--machine", 0,
                          "--data-directory", directory / "server-2")
    wait_for_status(lambda status: status["log_index"] > log_index)
    server.kill()
    group.write_keys(0)
    group.kill(0, 1)
    for data_directory in group.data_directories[:2]:
        os.rename(data_directory, f"{data_directory}.old")
    group.start(0, 1, 2)
    group.wait_for_voters()
    checkpoints = set(directory.glob("server-?/job-*/shard-*"))
    start_servers(start_spotps, group, directory)

    def list_replicas(paths):
        return {(path.parent, path.name.split("-")[1]) for path in paths}

    def has_checkpointed_all_replicas():
        paths = set(directory.glob("server-?/job-*/shard-*"))
        return list_replicas(paths) == list_replicas(paths - checkpoints)
    wait_until(has_checkpointed_all_replicas)
    wait_for_status(lambda status: status["is_log_provisional"]
                    and status["under_replicated_shard_count"] == 0)


def make_archive(release, directory):
    processes = []

    def start_spotps(*arguments):
        processes.append(BackgroundProcess(make_command(arguments), directory / "processes.log"))
        return processes[-1]

    group, _ = start_job(start_spotps, directory, ["--checkpoint-interval-ms", 300])
    wait_until(lambda: (group.run_etcdctl(0, "get", "--prefix", "spotps/history/") or {})
               .get("count"), "a history page")
    if release == "0.4.0":
        start_provisional_branch(start_spotps, group, directory, processes)
    group.kill(0, 1, 2)
    for process in processes:
        process.kill()
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-C", directory,
                    "--exclude=*.log", "--exclude=*.tmp", "--exclude=*.spare",
                    "--exclude=server-2", "--exclude=retained-*",
                    "--use-compress-program=zstd -19 --long", "-cf", get_archive_path(release),
                    "."], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        make_archive(sys.argv[1], Path(temporary_directory))
