"""Servers that share a small disk, and a failover of a large fleet on slow disks."""

import os
import signal
from pathlib import Path

import pytest

from harness import SPOTPS_BINARY
from paced_job import MACHINE_ROLES, signal_pids
from server_group import MEBIBYTE, ServerGroup

DISK_FAULT_ENVIRONMENT = {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")}


@pytest.mark.parametrize("compute_time_ms", [200, pytest.param(0, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="pushes can fill the disk before grants stop"))])
def test_servers_that_share_a_disk_do_not_fill_it(start_process, tmp_path, compute_time_ms):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abcd", environment={
        **DISK_FAULT_ENVIRONMENT, "JOB_DISK_BYTES": str(140 * MEBIBYTE), "JOB_DISK_IS_SHARED": "1"})
    group.start_integer_job(clock_count=30, key_count=1 << 20, keys_per_unit=300_000,
                            compute_time_ms=compute_time_ms)
    group.wait_for_status(lambda status: status["phase"] == "exported", "the export")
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
