"""Running out of memory, disk space or file descriptors stops at most one server, and `status`
names the resource."""

import contextlib
import resource
import socket
import struct
from pathlib import Path

import pytest

from check_integer_sums import check_integer_sums
from harness import (SPOTPS_BINARY, allocate_loopback_host, get_status, make_command, run_spotps,
                     wait_until)
from paced_job import find_server, is_redundant

MEBIBYTE = 1 << 20
KEY_COUNT = 1 << 23
PARTITION_COUNT = 4
FRAME_PREFIX = struct.Struct("<4sII")
EMPTY_PULL_REQUEST = b"\x78\x02\x4a\x00"  # With protocol_version 2.


class LimitedCluster:
    """One coordinator, and servers with limits of their own. Nothing is restarted."""

    def __init__(self, start_process, directory):
        self.start_process = start_process
        self.directory = directory
        self.address = f"{allocate_loopback_host()}:7001"
        self.servers = {}
        self.start_coordinator()

    def start_coordinator(self):
        self.coordinator = self.start_role("coordinator", "--listen", self.address,
                                           "--data-directory", self.directory / "coordinator")

    def start_role(self, command, *arguments, limits=(), environment=None):
        return self.start_process(
            ["prlimit", *limits, "--",
             *make_command([command, "--coordinators", self.address, *arguments])], environment)

    def start_servers(self, names, limits=(), disk_bytes=1 << 40):
        for name in names:
            self.servers[name] = self.start_role(
                "server", "--name", name, "--machine", name, "--threads", 1, "--listen",
                f"{allocate_loopback_host()}:7001", "--data-directory", self.directory / name,
                "--checkpoint-interval-ms", 500, limits=["--stack=1048576", *limits],
                environment={"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
                             "DISK_FAULT_DIRECTORY": str(self.directory),
                             "JOB_DISK_BYTES": str(disk_bytes)})

    def start_worker(self):
        return self.start_role("worker", "--name", "worker",
                               environment={"SPOTPS_SPEED_DIRECTORY": str(self.directory)})

    def set_worker_speed(self, speed):
        (self.directory / "speed").write_text(f"{speed}\n")
        (self.directory / "speed").rename(self.directory / "worker")

    def submit_job(self, server_count, clock_count, keys_per_unit, key_count=KEY_COUNT):
        self.job_size = {"clock_count": clock_count, "keys_per_unit": keys_per_unit}
        self.submitter = self.start_role(
            "submit", "--model", "integer", "--partitions", PARTITION_COUNT, "--clocks",
            clock_count, "--keys", key_count, "--keys-per-unit", keys_per_unit, "--servers",
            server_count, "--shards", 20, "--workers", 1, "--compute-time-ms", 20, "--output",
            self.directory / "out")

    def wait_for_status(self, predicate, description):
        def find_status():
            self.check_servers_run()
            status = get_status(self.address)
            return status and predicate(status) and status
        return wait_until(find_status, description, timeout_seconds=60)

    def wait_for_units(self, unit_count):
        return self.wait_for_status(lambda status: status["committed_unit_count"] >= unit_count,
                                    f"{unit_count} committed units")

    def get_status_text(self):
        return run_spotps("status", "--coordinators", self.address).stdout

    def check_servers_run(self):
        for name, server in self.servers.items():
            assert server.is_running(), f"server {name} has exited:\n{server.read_log()}"

    def check_job_finishes(self):
        self.set_worker_speed(1000)
        self.submitter.wait_for_success()
        check_integer_sums(self.directory / "out", partition_count=PARTITION_COUNT,
                           key_count=KEY_COUNT, binary=SPOTPS_BINARY, **self.job_size)


@pytest.fixture
def cluster(start_process, tmp_path):
    return LimitedCluster(start_process, tmp_path)


def read_data_bytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmData:")[2].split()[0]) << 10


def test_replicas_of_a_lost_server_do_not_move_where_they_cannot_fit(cluster):
    cluster.start_servers("abcde")
    cluster.start_worker()
    cluster.submit_job(server_count=5, clock_count=1000, keys_per_unit=100_000, key_count=1 << 50)
    cluster.wait_for_units(60)
    cluster.set_worker_speed(0)
    status = cluster.wait_for_status(lambda status: status["units_per_second"] == 0, "no commits")
    # A coordinator that saw only some of the limits would move replicas to the other servers.
    cluster.coordinator.kill()
    for server in cluster.servers.values():
        limit = int(1.12 * read_data_bytes(server.pid))
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
    cluster.start_coordinator()
    cluster.wait_for_status(
        lambda status: [0 < server.get("free_memory_bytes", 0) < 150 * MEBIBYTE
                        for server in status["servers"]] == [True] * 5, "the new limits")

    cluster.servers.pop("a").kill()
    cluster.wait_for_status(lambda status: "MiB of memory, which the other servers lack"
                            in status["wait_reason"], "status names the resource")
    cluster.start_servers("a")
    cluster.wait_for_status(is_redundant, "the server has returned")
    for server in cluster.servers.values():
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
    cluster.set_worker_speed(1)
    cluster.wait_for_units(status["committed_unit_count"] + 5)


@pytest.mark.parametrize("resource_name, options", [
    ("memory", {"limits": [f"--data={160 * MEBIBYTE}"]}),
    ("disk space", {"disk_bytes": 72 * MEBIBYTE})])
def test_model_that_cannot_fit_pauses_and_resumes_on_more_servers(cluster, resource_name, options):
    job = {"server_count": 2, "clock_count": 80, "keys_per_unit": 20_000}
    cluster.start_servers("ab", **options)
    cluster.start_worker()
    cluster.submit_job(**job)
    status = cluster.wait_for_status(lambda status: status["phase"] == "paused", "a pause")
    assert "the model does not fit" in status["failure_reason"]
    assert f"is out of {resource_name}" in status["failure_reason"]
    assert status["committed_unit_count"] > 0
    assert cluster.submitter.wait_for_exit() == 4

    cluster.start_servers("cd")
    cluster.start_worker()
    cluster.submit_job(**job)
    cluster.check_job_finishes()


def test_status_shows_the_error_of_each_server_with_a_full_disk(cluster, tmp_path):
    cluster.start_servers("ab")
    cluster.start_worker()
    cluster.submit_job(server_count=2, clock_count=250, keys_per_unit=10)
    cluster.wait_for_units(1)
    (tmp_path / "full").touch()
    assert [cluster.servers.pop(name).wait_for_exit() for name in "ab"] == [1, 1]
    status = cluster.wait_for_status(
        lambda status: all(server["state"] == "lost" for server in status["servers"]), "losses")
    assert "No space left on device" in status["wait_reason"]
    for name in "ab":
        assert f"cannot write {tmp_path / name}" in find_server(status, name)["last_error"]
        assert f"cannot write {tmp_path / name}" in cluster.get_status_text()
    (tmp_path / "full").unlink()
    cluster.start_servers("ab")
    cluster.check_job_finishes()


def test_excess_connections_leave_descriptors_for_files_and_other_servers(cluster):
    cluster.start_servers("ab", limits=["--nofile=128"])
    cluster.start_worker()
    cluster.submit_job(server_count=2, clock_count=1000, keys_per_unit=10)
    with contextlib.ExitStack() as connections:
        for server in cluster.wait_for_units(1)["servers"] * 150:
            connection = connections.enter_context(
                socket.create_connection(server["address"].split(":")))
            connection.sendall(
                FRAME_PREFIX.pack(b"SPS\x01", len(EMPTY_PULL_REQUEST), 0) + EMPTY_PULL_REQUEST)
        cluster.start_servers("c")
        cluster.wait_for_status(
            lambda status: find_server(status, "c").get("synced_replica_count"), "a copied replica")
        cluster.check_job_finishes()


def test_workers_beyond_the_descriptor_limit_wait_for_admission(cluster):
    cluster.start_servers("ab", limits=["--nofile=96"])
    workers = [cluster.start_worker() for _ in range(18)]
    cluster.submit_job(server_count=2, clock_count=100_000, keys_per_unit=10)
    status = cluster.wait_for_units(100)
    late_worker = cluster.start_worker()
    assert "limit on file descriptors (ulimit -Hn) is 96" in cluster.get_status_text()
    wait_until(lambda: "is not admitted yet" in late_worker.read_log(), "the refusal")
    for worker in workers:
        worker.kill()
    status = cluster.wait_for_status(lambda status: status["worker_count"] <= 1, "the kills")
    cluster.wait_for_units(status["committed_unit_count"] + 20)
