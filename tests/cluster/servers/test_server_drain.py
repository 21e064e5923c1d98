"""A drain finishes or is refused, and neither it nor an export waits for a faulty server."""

import resource
import signal

import pytest

from harness import SPOTPS_BINARY, pause_processes, wait_until
from paced_job import find_server
from server_group import MEBIBYTE, ServerGroup, read_data_bytes

DRAIN_TIMEOUT_SECONDS = 30


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def drain_server(group, name):
    """Returns the command's process after its exit."""
    command = group.start_command("drain-server", name)
    wait_until(lambda: not command.is_running(), "the drain's end", DRAIN_TIMEOUT_SECONDS)
    return command


def seal_job_without_submitter(group):
    group.start_integer_job(clock_count=50)
    group.submitter.kill()
    group.set_worker_speed(1000)
    group.wait_for_status(lambda status: status["phase"] == "sealed", "the seal")


def test_drain_of_an_evicted_server_returns(group):
    group.start_servers("abc")
    group.start_integer_job()
    group.kill_servers("c")
    group.wait_for_server("c", replica_count=0)
    group.start_servers("c")
    group.wait_for_server("c", synced_replica_count=8)
    group.wait_for_redundancy()
    group.kill_servers("c")
    group.wait_for_server("c", replica_count=0)
    drain_server(group, "c").wait_for_success()
    group.wait_for_server("c", state="drained")
    group.check_job_finishes()


def test_server_that_is_drained_while_it_hangs_stays_drained_in_the_next_job(group):
    group.start_servers("abcd")
    group.start_integer_job()
    pause_processes([group.servers["d"].pid])
    group.wait_for_server("d", replica_count=0)
    drain_server(group, "d").wait_for_success()
    group.check_job_finishes()
    group.set_worker_speed(1)
    group.job_arguments[-1] = group.directory / "second"
    group.start_submitter()
    group.wait_for_status(lambda status: status["phase"] == "running", "the next job")
    group.servers["d"].send_signal(signal.SIGCONT)
    status = group.wait_for_status(lambda status: find_server(status, "d"), "the server's return")
    assert find_server(status, "d")["state"] == "drained"


def test_drain_that_loses_its_target_fails_with_the_reason(group, tmp_path):
    group.start_servers("ab")
    group.start_servers("c", environment={
        "LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
        "DISK_FAULT_DIRECTORY": str(tmp_path)})
    group.start_integer_job()
    group.worker.kill()
    (tmp_path / "hang").touch()  # No moved replica is synced there.
    assert group.run_command("drain-server", "--no-wait", "a").returncode == 0
    group.kill_servers("c")
    drain = drain_server(group, "a")
    assert drain.wait_for_exit() == 1 and "remain on 1 machine" in drain.read_log()
    group.start_servers("c", environment=None)
    drain_server(group, "a").wait_for_success()


def test_drain_in_a_sealed_job_moves_the_replicas(group):
    group.start_servers("abc")
    seal_job_without_submitter(group)
    drain_server(group, "c").wait_for_success()
    group.kill_servers("bc")
    group.start_submitter()
    group.check_job_finishes()


def test_drain_whose_replicas_fit_nowhere_is_refused(group):
    group.start_servers("abc")
    group.start_integer_job(key_count=1 << 50, keys_per_unit=100_000, compute_time_ms=20)
    group.wait_for_status(lambda status: status["committed_unit_count"] >= 30)
    group.set_worker_speed(0)
    group.wait_for_status(lambda status: status["units_per_second"] == 0, "no commits")
    for label in "ab":
        limit = read_data_bytes(group.servers[label].pid) + 64 * MEBIBYTE
        resource.prlimit(group.servers[label].pid, resource.RLIMIT_DATA,
                         (limit, resource.RLIM_INFINITY))
    group.wait_for_status(lambda status: all(
        find_server(status, name)["free_memory_bytes"] < 200 * MEBIBYTE for name in "ab"))
    command = drain_server(group, "c")
    assert command.wait_for_exit() != 0
    assert "MiB of memory, which the other servers lack" in command.read_log()


def test_export_copies_the_shards_of_a_server_whose_writes_hang(group, tmp_path):
    group.start_servers("ab")
    group.start_servers("c", environment={
        "LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
        "DISK_FAULT_DIRECTORY": str(tmp_path)})
    seal_job_without_submitter(group)
    (tmp_path / "hang").touch()
    group.start_submitter()
    group.check_job_finishes()
