"""Servers that are drained, replaced, added, restarted on other disks or on slow links."""

import contextlib
import os
import signal
import sys
import time

import pytest

from coordinator_group import CoordinatorGroup
from fault_runs import PYTHON_ENVIRONMENT
from harness import (SPOTPS_BINARY, allocate_loopback_host, allocate_port, get_status,
                     pause_processes, run_spotps, wait_until)
from paced_job import find_server, is_redundant
from throttling_proxy import ThrottlingProxy

RECOVERY_TIMEOUT_SECONDS = 15
DIMENSION = 128
JOB_ARGUMENTS = ["--model=custom", f"--table=rows:int64:{DIMENSION}:add", "--partitions=1"]
# Pulls nothing. Unit 0 adds argv[1] rows, and each later unit one row.
WORKER_SOURCE = f"""
import sys, time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        row_count = int(sys.argv[1]) if unit.clock == 0 else 1
        values = numpy.random.default_rng(0).integers(0, 2**63, (row_count, {DIMENSION}))
        unit.update("rows", numpy.arange(row_count), values)
        unit.push()
        time.sleep(0.05)
"""


class Cluster:
    """Three coordinators, and the servers that a test starts."""

    def __init__(self, start_process, start_spotps, directory, uses_tls=False):
        self.directory = directory
        self._uses_tls = uses_tls
        if uses_tls:
            run_spotps("init", "--output", directory / "credentials")
        self.coordinators = CoordinatorGroup(start_spotps, directory)
        self.coordinators.start(0, 1, 2, arguments=self._list_credentials("coordinator"))
        self.host = allocate_loopback_host()
        self._start_process = start_process
        self._start_spotps = start_spotps

    def _list_credentials(self, role):
        return ["--credentials", self.directory / "credentials" / role] if self._uses_tls else []

    def start_command(self, command, *arguments, role="operator", **options):
        return self._start_spotps(command, "--coordinators", self.coordinators.address_list,
                                  *self._list_credentials(role), *arguments, **options)

    def run_command(self, command, *arguments):
        self.start_command(command, *arguments).wait_for_success()

    def start_server(self, name, *arguments, disk=None, address=None, environment=None):
        return self.start_command(
            "server", "--name", name, "--machine", name, "--threads=2", "--listen",
            address or f"{self.host}:0", "--data-directory", self.directory / (disk or name),
            *arguments, role="server", environment=environment)

    def start_proxied_server(self, name):
        """Returns the ThrottlingProxy whose address the server advertises."""
        port = allocate_port(self.host)
        proxy = ThrottlingProxy((self.host, port))
        self.start_server(name, "--advertise", proxy.address, address=f"{self.host}:{port}")
        return proxy

    def start_worker(self, row_count):
        environment = {**PYTHON_ENVIRONMENT, "SPOTPS_COORDINATORS": self.coordinators.address_list}
        if self._uses_tls:
            environment["SPOTPS_CREDENTIALS"] = str(self.directory / "credentials" / "worker")
        return self._start_process([sys.executable, "-c", WORKER_SOURCE, row_count], environment)

    def start_job(self, server_count, row_count=100, output_name="out"):
        """Starts a job that outlasts the test, and returns its worker after the first commit."""
        self.start_command("submit", *JOB_ARGUMENTS, "--clocks=100000", "--shards=6", "--servers",
                           server_count, "--output", self.directory / output_name)
        worker = self.start_worker(row_count)
        self.wait_for_status(lambda status: status["phase"] == "running" and is_redundant(status))
        return worker

    def wait_for_status(self, predicate=bool, description="a status", **options):
        def find_status():
            status = get_status(self.coordinators.address_list, *self._list_credentials("operator"))
            return status if status and predicate(status) else None
        return wait_until(find_status, description, **options)

    def wait_for_loss(self, name):
        return self.wait_for_status(lambda status: find_server(status, name)["state"] == "lost")

    def wait_for_recovery(self):
        self.wait_for_status(is_redundant, "two copies of every shard",
                             timeout_seconds=RECOVERY_TIMEOUT_SECONDS)


@pytest.fixture
def cluster(start_process, start_spotps, tmp_path):
    return Cluster(start_process, start_spotps, tmp_path)


def test_job_continues_when_servers_return_from_empty_disks_to_their_own(cluster):
    servers = [cluster.start_server(name) for name in "ab"]
    cluster.start_job(2)
    for server in servers:
        server.kill()
    unit_count = cluster.wait_for_loss("b")["committed_unit_count"]
    servers = [cluster.start_server(name, disk=f"{name}-empty") for name in "ab"]
    cluster.wait_for_status(lambda status: "no intact copy" in status["wait_reason"] and all(
        server["state"] == "live" for server in status["servers"]))
    with contextlib.suppress(AssertionError):
        cluster.wait_for_status(lambda status: status["committed_unit_count"] > unit_count + 1,
                                timeout_seconds=10)

    for server in servers:
        server.kill()
    for name in "ab":
        cluster.start_server(name)
    cluster.wait_for_status(is_redundant)


def test_replacement_survives_a_pause_after_the_replaced_server_returns(cluster):
    cluster.start_server("a")
    replaced = cluster.start_server("b")
    cluster.start_job(2)
    pause_processes([replaced.pid])
    cluster.wait_for_loss("b")
    replacement = cluster.start_server("b", disk="replacement")
    cluster.wait_for_status(is_redundant)
    replaced.send_signal(signal.SIGCONT)

    pause_processes([replacement.pid])
    cluster.wait_for_status(lambda status: not is_redundant(status))
    with contextlib.suppress(AssertionError):
        wait_until(lambda: not replaced.is_running(), timeout_seconds=10)
    replacement.send_signal(signal.SIGCONT)
    cluster.wait_for_recovery()


def test_next_job_places_no_replica_on_a_drained_server(cluster):
    for name in "abc":
        cluster.start_server(name)
    cluster.start_job(3)
    cluster.run_command("drain-server", "c")
    cluster.run_command("cancel")
    cluster.wait_for_status(lambda status: status["phase"] == "cancelled")
    wait_until(lambda: not list(cluster.directory.glob("*/job-*")), "the servers end the job")

    cluster.start_job(3, output_name="next")
    assert not find_server(cluster.wait_for_status(), "c").get("replica_count")


def test_replicas_are_copied_once_over_a_slow_link(cluster):
    row_count = 24_000
    max_byte_count = 3 * row_count * DIMENSION * 8 // 2
    with cluster.start_proxied_server("a") as proxy:
        server = cluster.start_server("b")
        cluster.start_job(2, row_count).kill()
        server.kill()
        cluster.wait_for_loss("b")
        sizes = []
        proxy.transform_bytes = lambda data: sizes.append(len(data)) or data
        proxy.bytes_per_second = 4e6

        cluster.start_server("b", disk="b-empty")
        cluster.wait_for_status(lambda status: is_redundant(status) or sum(sizes) > max_byte_count)
        assert sum(sizes) <= max_byte_count


def test_server_that_cannot_reach_its_peers_leaves_the_shards_replicated(
        start_process, start_spotps, tmp_path, monkeypatch):
    cluster = Cluster(start_process, start_spotps, tmp_path, uses_tls=True)
    # Only for server c do the lookups of the other servers' host name block.
    host_name = f"{cluster.host}.test"
    monkeypatch.setenv("LD_PRELOAD", str(SPOTPS_BINARY.parent / "libdns_faults.so"))
    monkeypatch.setenv("DNS_FAULT_DIRECTORY", str(tmp_path / "absent"))
    (tmp_path / host_name).touch()
    for name in "ab":
        cluster.start_server(name, "--advertise", f"{host_name}:0")
    cluster.start_job(2)
    cluster.start_server("c", environment={"DNS_FAULT_DIRECTORY": str(tmp_path)})
    cluster.wait_for_status(lambda status: find_server(status, "c").get("replica_count"))

    samples = []

    def stays_redundant(status):
        samples.append((time.monotonic(), is_redundant(status)))
        last_failure_time = max((sample_time for sample_time, is_passing in samples
                                 if not is_passing), default=samples[0][0])
        return samples[-1][0] - last_failure_time >= 3
    cluster.wait_for_status(stays_redundant, "two copies of every shard for 3 s",
                            timeout_seconds=RECOVERY_TIMEOUT_SECONDS)


def test_job_starts_without_servers_that_have_just_become_silent(cluster):
    servers = [cluster.start_server(name) for name in "abcde"]
    cluster.start_worker(1)
    cluster.wait_for_status(lambda status: len(status.get("servers", [])) == 5)
    pause_processes([server.pid for server in servers[3:]])
    cluster.start_command("submit", *JOB_ARGUMENTS, "--clocks=100000", "--shards=30",
                          "--servers=5", "--output", cluster.directory / "out")
    cluster.wait_for_status(lambda status: int(status["committed_unit_count"]) > 0,
                            "the first commit", timeout_seconds=20)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="requires four idle cores")
def test_small_model_with_4096_shards_regains_its_replicas(cluster):
    servers = [cluster.start_server(name) for name in "abc"]
    cluster.start_command("submit", *JOB_ARGUMENTS, "--clocks=100000", "--shards=4096",
                          "--servers=3", "--output", cluster.directory / "out")
    cluster.start_worker(1)
    cluster.wait_for_status(lambda status: int(status["committed_unit_count"]) > 10)
    servers[2].send_signal(signal.SIGKILL)
    cluster.wait_for_loss("c")
    cluster.wait_for_recovery()
    cluster.run_command("status", "--compare-replicas")


def test_large_pull_completes_over_slow_links(cluster, start_process):
    # Each server sends about 1 MB, which takes 10 s.
    source = ("import spotps\nfor unit in spotps.Worker().units():\n"
              "    unit.pull('rows', list(range(2000)))\n    unit.push()\n")
    with cluster.start_proxied_server("a") as first, cluster.start_proxied_server("b") as second:
        first.bytes_per_second = second.bytes_per_second = 100_000
        cluster.start_command("submit", *JOB_ARGUMENTS, "--clocks=100", "--servers=2",
                              "--output", cluster.directory / "out")
        address_list = cluster.coordinators.address_list
        start_process([sys.executable, "-c", source],
                      {**PYTHON_ENVIRONMENT, "SPOTPS_COORDINATORS": address_list})
        cluster.wait_for_status(lambda status: status["worker_count"] == 1)
        cluster.wait_for_status(lambda status: int(status["committed_unit_count"]) > 0,
                                "the first commit", timeout_seconds=90)


def test_job_starts_without_servers_that_became_silent_while_it_waited(cluster):
    servers = [cluster.start_server(name) for name in "abcd"]
    cluster.start_worker(1)
    cluster.start_command("submit", *JOB_ARGUMENTS, "--clocks=100000", "--shards=30",
                          "--servers=5", "--output", cluster.directory / "out")
    cluster.wait_for_status(lambda status: "4 of 5" in status["wait_reason"] and all(
        int(server["free_disk_bytes"]) > 0 for server in status["servers"]), "four reports")
    pause_processes([server.pid for server in servers[:2]])
    time.sleep(2)  # Two servers that become silent together are lost after 5 s.
    cluster.start_server("e")
    cluster.wait_for_status(lambda status: int(status["committed_unit_count"]) > 0,
                            "the first commit", timeout_seconds=20)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes 30 s")
def test_large_push_completes_over_a_slow_uplink(cluster):
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(cluster.start_proxied_server(name)) for name in "abc"]
        # Two replicas of 8 MB take 22 s on the shared link.
        for proxy in proxies:
            proxy.bytes_per_second, proxy.link_lock = 750_000, proxies[0].link_lock
        cluster.start_command("submit", *JOB_ARGUMENTS, "--clocks=100000", "--servers=3",
                              "--output", cluster.directory / "out")
        cluster.start_worker(8000)
        cluster.wait_for_status(lambda status: int(status["committed_unit_count"]) > 0,
                                "the first commit", timeout_seconds=90)
