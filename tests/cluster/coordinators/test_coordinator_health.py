"""`status`, `ready`, `recover` and the metrics report the coordinators' real state."""

import contextlib
import os
import shutil
import signal
import socket
from urllib.parse import urlsplit

import pytest

from coordinator_group import CoordinatorGroup
from dashboard_page import fetch_metrics, fetch_text
from harness import (SPOTPS_BINARY, allocate_loopback_host, get_status, is_running,
                     pause_processes, run_spotps, wait_until)
from integer_job import make_job_arguments
from standing_cluster import StandingCluster


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


@pytest.fixture
def credentials(tmp_path):
    run_spotps("init", "--output", tmp_path / "credentials")
    return tmp_path / "credentials"


@pytest.fixture
def start_single(start_spotps, tmp_path):
    """start_single(*arguments) starts a cluster of one coordinator, and returns its address."""
    def start(*arguments):
        address = f"{allocate_loopback_host()}:7001"
        coordinator = start_spotps("coordinator", "--listen", address, "--coordinators", address,
                                   "--data-directory", tmp_path / "coordinator", *arguments)
        wait_until(lambda: "active in term" in coordinator.read_log())
        return address
    return start


def test_hung_etcd_member_is_reported_and_replaced(cluster):
    cluster.wait_for_status(lambda status: status["live_coordinator_count"] == 3)
    hung_pid = cluster.coordinators.get_etcd_pid((cluster.find_active_index() + 1) % 3)
    os.kill(hung_pid, signal.SIGSTOP)
    status = cluster.wait_for_status(lambda status: status["live_coordinator_count"] == 2)
    assert status["health"] == "degraded"
    wait_until(lambda: not is_running(hung_pid), "the member is replaced")
    cluster.wait_for_status(lambda status: status["health"] == "healthy")


def test_only_an_unfinished_job_counts_as_waiting(start_single, start_spotps, tmp_path):
    host = allocate_loopback_host()
    address = start_single("--dashboard", f"{host}:8001")

    def read_waiting_metric(phase):
        def find_metrics():
            metrics = fetch_metrics(f"http://{host}:8001/")
            return metrics.get(f'spotps_job_phase{{phase="{phase}"}}') and metrics
        return wait_until(find_metrics)["spotps_job_waiting"]

    assert read_waiting_metric("no_job") == 0
    for index in range(2):
        start_spotps("server", "--coordinators", address, "--listen", f"{host}:{7001 + index}",
                     "--machine", index, "--data-directory", tmp_path / f"server-{index}")
    start_spotps("worker", "--coordinators", address)
    rows = "".join(f"{index % 2} {index % 50}:1\n" for index in range(600_000))
    (tmp_path / "rows.svm").write_text(rows + "malformed row\n" + rows)
    assert run_spotps("submit", "--coordinators", address, "--model=integer", "--servers=2",
                      "--data", tmp_path / "rows.svm", "--output", tmp_path / "out",
                      check=False).returncode == 4
    assert read_waiting_metric("paused") == 1
    assert get_status(address)["health"] == "waiting"


def test_idle_connections_do_not_delay_the_metrics(start_single):
    url = f"http://{allocate_loopback_host()}:8001/"
    start_single("--dashboard", urlsplit(url).netloc)
    with contextlib.ExitStack() as connections:
        for _ in range(800):
            connections.enter_context(socket.create_connection((urlsplit(url).hostname, 8001)))
        assert "spotps_coordinator_up" in fetch_text(url + "metrics", timeout_seconds=8)


def test_deposed_coordinator_sends_no_status_after_a_pause(cluster):
    index = cluster.find_active_index()
    address, process = cluster.coordinators.addresses[index], cluster.coordinators.processes[index]
    pause_processes([process.pid])
    cluster.wait_for_status(lambda status: status["active_coordinator"] != address)
    # Without a quorum, the coordinator cannot learn of its successor when it continues.
    etcd_pids = [cluster.coordinators.get_etcd_pid(member) for member in range(3)]
    pause_processes(etcd_pids)
    process.send_signal(signal.SIGCONT)
    status = get_status(address, "--timeout-seconds", 1)
    assert status is None or status["active_coordinator"] != address \
        or "etcd has confirmed no write" in status["wait_reason"]


@pytest.mark.parametrize("fault", ["slow lookup", "silent first address"])
def test_coordinator_starts_and_is_ready_despite_its_name(start_spotps, credentials, tmp_path,
                                                          monkeypatch, fault):
    host, silent_host = allocate_loopback_host(), allocate_loopback_host()
    address = f"{host}.test:7001"
    with contextlib.ExitStack() as sockets:
        for port in (7001, 7014, 7040):  # A full backlog drops further connection requests.
            sockets.enter_context(socket.create_server((silent_host, port), backlog=0))
            sockets.enter_context(socket.create_connection((silent_host, port)))
        monkeypatch.setenv("LD_PRELOAD", str(SPOTPS_BINARY.parent / "libdns_faults.so"))
        monkeypatch.setenv("DNS_FAULT_DIRECTORY", str(tmp_path))
        monkeypatch.setenv(*(["DNS_DELAY_MS", "2500"] if fault == "slow lookup"
                             else ["DNS_FIRST_ADDRESS", silent_host]))
        start_spotps("coordinator", "--listen", f"{host}:7001", "--advertise", address,
                     "--coordinators", address, "--data-directory", tmp_path / "coordinator",
                     "--credentials", credentials / "coordinator")
        wait_until(lambda: run_spotps("ready", "--coordinators", address, "--etcd-member", address,
                                      "--credentials", credentials / "operator",
                                      check=False).returncode == 0)


@pytest.mark.parametrize("has_cluster_tls", [True, False])
def test_peer_is_denied_at_once_if_only_one_side_has_credentials(start_single, credentials,
                                                                 has_cluster_tls):
    address = start_single(*["--credentials", credentials / "coordinator"] * has_cluster_tls)
    result = run_spotps("worker", "--coordinators", address, "--coordinator-timeout-ms", 30_000,
                        *["--credentials", credentials / "worker"] * (not has_cluster_tls),
                        check=False)
    assert result.returncode == 1 and "no active coordinator" not in result.stderr
    assert ("denied" if not has_cluster_tls else "requires --credentials") in result.stderr


def test_recover_requires_an_operator_and_a_silent_machine(start_spotps, credentials, tmp_path):
    run_spotps("init", "--output", tmp_path / "other")
    group = CoordinatorGroup(start_spotps, tmp_path)
    group.start(0, arguments=["--credentials", credentials / "coordinator"])
    group.start(1, arguments=["--credentials", tmp_path / "other" / "coordinator"])
    group.wait_for_log_line(0, "cannot start yet")
    group.wait_for_log_line(1, "listens on")

    def run_recover(role):
        return run_spotps("recover", "--coordinators", group.address_list, "--credentials",
                          credentials / role, "--lost", ",".join(group.addresses[1:]), check=False)

    assert "may be running" in run_recover("operator").stderr
    group.processes[1].kill()
    group.processes[0].kill()
    group.erase_disk(1)
    group.start(0, 1, 2, arguments=["--credentials", credentials / "coordinator"])
    for index in range(3):
        wait_until(lambda: run_spotps("ready", "--coordinators", group.address_list,
                                      "--etcd-member", group.addresses[index], "--credentials",
                                      credentials / "operator", check=False).returncode == 0)
    group.kill(1, 2)
    wait_until(lambda: "nothing to recover" not in run_recover("coordinator").stderr)
    assert "have role coordinator; expected operator" in run_recover("coordinator").stderr


def test_restore_of_an_ended_job_pauses_it_until_it_is_cancelled(cluster):
    group = cluster.coordinators
    arguments = make_job_arguments(5, compute_time_ms=0)
    submitter, _ = cluster.start_job("first", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running" and
                            len(cluster.list_job_directories()) == 3)
    for index in range(3):
        group.save_disk(index)
    cluster.start_command("worker")
    submitter.wait_for_success()
    wait_until(lambda: not cluster.list_job_directories() and all(
        (cluster.directory / f"server-{index}" / "ended-jobs").exists() for index in range(3)))
    group.kill(0, 1, 2)
    for index in range(3):
        cluster.servers[index].kill()
        group.restore_disk(index)
    shutil.rmtree(cluster.directory / "first")
    group.start(0, 1, 2)
    group.wait_for_voters()
    for index in range(3):
        cluster.start_server(index)
    status = cluster.wait_for_status(lambda status: status["phase"] == "paused" and all(
        server["last_error"] for server in status["servers"]))
    assert "etcd was rolled back" in status["failure_reason"]
    result = cluster.run_command("submit", *arguments, "--output", cluster.directory / "first",
                                 check=False)
    assert result.returncode == 4 and "etcd was rolled back" in result.stderr
    cluster.run_command("cancel")
    for index in range(3):
        assert cluster.servers[index].wait_for_exit() == 1
        cluster.start_server(index)
    cluster.run_integer_job("second")


def test_restore_with_older_server_disks_pauses_the_job(start_spotps, tmp_path):
    def start_with_timeout(command, *arguments, **options):
        return start_spotps(command, *arguments,
                            *["--outage-timeout-ms=5000"] * (command == "coordinator"), **options)

    def restart_servers(change_directory):
        for server in cluster.servers:
            server.kill()
        for index in range(3):
            change_directory(tmp_path / f"server-{index}", tmp_path / f"server-backup-{index}")
            cluster.start_server(index)

    def restore_directory(directory, backup_directory):
        directory.rename(f"{directory}.latest")
        backup_directory.rename(directory)

    cluster = StandingCluster(start_with_timeout, tmp_path)
    cluster.start_job("out", make_job_arguments(100_000, compute_time_ms=10))
    cluster.wait_for_first_commit()
    restart_servers(shutil.copytree)
    unit_count = cluster.wait_for_status()["committed_unit_count"]
    cluster.wait_for_status(lambda status: status["committed_unit_count"] > unit_count + 100)
    cluster.coordinators.kill(0, 1, 2)
    restart_servers(restore_directory)
    cluster.coordinators.start(0, 1, 2)
    cluster.wait_for_status()
    wait_until(lambda: cluster.wait_for_status()["phase"] == "paused", "the pause",
               timeout_seconds=20)

    def restore_latest_directory(directory, _):
        shutil.rmtree(directory)
        shutil.move(f"{directory}.latest", directory)

    unit_count = cluster.wait_for_status()["committed_unit_count"]
    restart_servers(restore_latest_directory)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    cluster.start_command("worker")
    cluster.wait_for_status(lambda status: status["committed_unit_count"] > unit_count)
