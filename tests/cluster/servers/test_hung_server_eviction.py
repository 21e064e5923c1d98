"""Servers with a hung disk lose their replicas, in any fleet and any phase of a job."""

import signal

import pytest

from harness import SPOTPS_BINARY, pause_processes
from server_group import ServerGroup
from test_server_drain import seal_job_without_submitter


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


@pytest.fixture
def fault_environment(tmp_path):
    return {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
            "DISK_FAULT_DIRECTORY": str(tmp_path)}


def test_hung_machine_with_most_servers_is_evicted(group, fault_environment, tmp_path):
    group.start_servers("ab")
    group.start_servers("cde", machine="large", environment=fault_environment)
    group.start_integer_job()
    # A stage in flight could leave some of these servers with a short latency.
    pause_processes([group.worker.pid])
    (tmp_path / "hang").touch()
    group.worker.send_signal(signal.SIGCONT)
    for name in "cde":
        group.wait_for_server(name, replica_count=0)
    group.check_job_finishes()


def test_hung_server_of_a_sealed_job_is_evicted(group, fault_environment, tmp_path):
    group.start_servers("abc")
    group.start_servers("d", environment=fault_environment)
    seal_job_without_submitter(group)
    (tmp_path / "hang").touch()
    group.kill_servers("c")
    group.wait_for_server("c", replica_count=0)
    group.wait_for_redundancy()
    group.start_submitter()
    group.check_job_finishes()


def test_added_server_replaces_a_hung_one(group, fault_environment, tmp_path):
    group.start_servers("ab")
    group.start_servers("c", environment=fault_environment)
    group.start_integer_job()
    (tmp_path / "hang").touch()
    group.kill_servers("b")
    group.wait_for_server("b", replica_count=0)
    group.start_servers("d")
    group.wait_for_server("c", replica_count=0)
    group.check_job_finishes()
