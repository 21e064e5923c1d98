"""A truncated commit log of each earlier release passes verification, and its job finishes.

This file also makes the archives, with BUILD, an earlier release:

    SPOTPS_BINARY=BUILD/spotps PYTHONPATH=tools:tests/cluster \\
        /usr/bin/python3 tests/cluster/coordinators/test_released_logs.py RELEASE
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from coordinator_group import CoordinatorGroup
from harness import (FIXTURE_DIRECTORY, BackgroundProcess, allocate_loopback_host, is_running,
                     make_command, wait_until)
from integer_job import check_job_result, make_integer_arguments

PARTITION_COUNT = 8
CLOCK_COUNT = 600


def get_archive_path(release):
    return FIXTURE_DIRECTORY / "upgrade" / f"{release}-truncated-log.tar.zst"


def start_job(start_spotps, directory, server_arguments=()):
    """Returns the coordinators and the submitter."""
    group = CoordinatorGroup(start_spotps, directory)
    group.start(0, 1, 2)
    connection = ["--coordinators", group.address_list]
    for index in range(2):
        start_spotps("server", *connection, "--listen", f"{allocate_loopback_host()}:7001",
                     "--name", f"server-{index}", "--machine", index, "--data-directory",
                     directory / f"server-{index}", *server_arguments)
    start_spotps("worker", *connection)
    return group, start_spotps(
        "submit", *connection, *make_integer_arguments(PARTITION_COUNT, CLOCK_COUNT), "--servers",
        2, "--shards", 2, "--compute-time-ms", 5, "--output", directory / "out")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_job_with_a_truncated_log_finishes(start_spotps, tmp_path, release):
    subprocess.run(["tar", "--no-same-owner", "-C", tmp_path, "-xf", get_archive_path(release)],
                   check=True)
    group, submitter = start_job(start_spotps, tmp_path)
    submitter.wait_for_success()
    assert "resuming" in submitter.read_log()
    check_job_result(tmp_path / "out", CLOCK_COUNT, PARTITION_COUNT)
    assert any("the freshest of 3 logs" in process.read_log() for process in group.processes)


def make_archive(release, directory):
    processes = []

    def start_spotps(*arguments):
        processes.append(BackgroundProcess(make_command(arguments), directory / "processes.log"))
        return processes[-1]

    group, _ = start_job(start_spotps, directory, ["--checkpoint-interval-ms", 300])
    wait_until(lambda: (group.run_etcdctl(0, "get", "--prefix", "spotps/history/") or {})
               .get("count"), "a history page")
    etcd_pids = [group.get_etcd_pid(index) for index in range(3)]
    for process in processes:
        process.kill()
    wait_until(lambda: not any(map(is_running, etcd_pids)))
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-C", directory,
                    "--exclude=*.log", "--exclude=*.tmp", "--exclude=*.spare",
                    "--use-compress-program=zstd -19 --long", "-cf", get_archive_path(release),
                    "."], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        make_archive(sys.argv[1], Path(temporary_directory))
