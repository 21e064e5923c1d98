"""Servers that share a small disk, and a failover of a large fleet on slow disks."""

import os
import signal
from pathlib import Path

import pytest

from harness import SPOTPS_BINARY
from paced_job import MACHINE_ROLES, find_server, signal_pids
from server_group import MEBIBYTE, ServerGroup

DISK_FAULT_ENVIRONMENT = {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")}


@pytest.mark.parametrize("compute_time_ms", [200, 0])
def test_servers_that_share_a_disk_do_not_fill_it(start_process, tmp_path, compute_time_ms):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abcd", environment={
        **DISK_FAULT_ENVIRONMENT, "JOB_DISK_BYTES": str(140 * MEBIBYTE), "JOB_DISK_IS_SHARED": "1"})
    group.start_integer_job(clock_count=30, key_count=1 << 20, keys_per_unit=300_000,
                            compute_time_ms=compute_time_ms)
    group.wait_for_status(lambda status: status["phase"] == "exported", "the export")
    group.check_job_finishes()


def start_job_on_shared_disks(group, labels_by_disk):
    """Returns the path of a file that leaves 10 MiB of the first disk to its servers."""
    environment = {**DISK_FAULT_ENVIRONMENT, "JOB_DISK_BYTES": str(2000 * MEBIBYTE),
                   "JOB_DISK_IS_SHARED": "1"}
    for labels in labels_by_disk:
        for label in labels:
            group.start_servers(label, data_directory=group.directory / labels / label,
                                environment=environment)
    group.start_integer_job(clock_count=10, key_count=1 << 22, keys_per_unit=50_000,
                            compute_time_ms=500)
    group.set_worker_speed(0)
    group.wait_for_status(lambda status: status["units_per_second"] == 0, "no commits")
    labels = labels_by_disk[0]
    disk_directory = group.directory / labels
    job_paths = list(disk_directory.glob("*/job-*/*"))
    filler_path = disk_directory / "filler" / job_paths[0].parent.name / "file"
    filler_path.parent.mkdir(parents=True)
    with filler_path.open("wb") as file:
        file.truncate(1990 * MEBIBYTE - sum(path.stat().st_size for path in job_paths))
    group.wait_for_status(
        lambda status: all(find_server(status, label)["free_disk_bytes"] <= 10 * MEBIBYTE
                           for label in labels), "the servers measure the free space")
    group.set_worker_speed(1000)
    return filler_path


def test_servers_pause_the_job_if_their_shared_disk_is_too_small(start_process, tmp_path):
    group = ServerGroup(start_process, tmp_path)
    filler_path = start_job_on_shared_disks(group, ["abcd"])
    status = group.wait_for_status(lambda status: status["phase"] == "paused", "a pause")
    assert "is out of disk space" in status["failure_reason"]
    assert group.submitter.wait_for_exit() == 4
    assert group.worker.wait_for_exit() == 1

    filler_path.unlink()
    group.start_worker()
    group.start_submitter()
    group.check_job_finishes()


def test_replicas_move_off_a_shared_disk_that_is_too_small(start_process, tmp_path):
    group = ServerGroup(start_process, tmp_path)
    start_job_on_shared_disks(group, ["ab", "cd"])
    group.check_job_finishes()


@pytest.mark.skipif("SPOTPS_LARGE_FLEET" not in os.environ, reason="starts 830 processes")
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a reassignment can take over 10 s")
def test_failover_of_a_large_fleet_evicts_no_healthy_server_and_reassigns_in_time(start_train):
    train = start_train(
        "--model", "integer", "--partitions", 1600, "--clocks", 1000, "--keys", 1_000_000,
        "--keys-per-unit", 2000, "--workers", 800, "--servers", 24, "--compute-time-ms", 4000,
        environment=DISK_FAULT_ENVIRONMENT)
    train.wait_for_commits(2400)
    for server in train.get_processes("server"):
        Path(server["data_directory"] + ".speed").write_text("0.6")
    address = train.wait_for_commits(1600)["active_coordinator"]
    index = train.get_coordinators().split(",").index(address)
    pids = [train.get_process(role, index)["pid"] for role in MACHINE_ROLES]
    signal_pids(pids, signal.SIGSTOP)
    try:
        status = train.wait_for_commits(3200)
    finally:
        signal_pids(pids, signal.SIGKILL)
    assert [server["name"] for server in status["servers"] if server["last_error"]] \
        == [f"server-{index}"]
    assert status["counters"]["max_reassignment_seconds"] <= 10
