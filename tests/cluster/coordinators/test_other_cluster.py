"""Running processes skip another cluster at a coordinator's address, but follow a replacement of
their own."""

import json
import shutil

import pytest

from coordinator_group import CoordinatorGroup
from harness import allocate_loopback_host, get_status, is_running, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster

CLOCK_COUNT = 1000
FULL_SPEED = 1000


def start_single_coordinator(start_spotps, address, directory, *arguments):
    coordinator = start_spotps("coordinator", "--listen", address, "--coordinators", address,
                               "--data-directory", directory, *arguments)
    wait_until(lambda: "active in term" in coordinator.read_log())
    return coordinator


@pytest.mark.parametrize("uses_credentials, expected_text", [
    (False, "belongs to another cluster"), (True, "refuses the connection")])
def test_job_outlasts_another_cluster_at_a_coordinator_address(start_spotps, tmp_path,
                                                               uses_credentials, expected_text):
    def get_credentials(role, cluster_name="own"):
        return ["--credentials", tmp_path / cluster_name / role] if uses_credentials else []

    for cluster_name in ("own", "other"):
        run_spotps("init", "--output", tmp_path / cluster_name)
    group = CoordinatorGroup(start_spotps, tmp_path)
    group.start(0, 1, 2, arguments=get_credentials("coordinator"))
    connection = ["--coordinators", group.address_list]
    servers = [start_spotps("server", *connection, *get_credentials("server"), "--listen",
                            f"{allocate_loopback_host()}:7001", "--machine", index,
                            "--data-directory", tmp_path / f"server-{index}")
               for index in range(2)]
    worker = start_spotps("worker", *connection, *get_credentials("worker"), "--name", "worker",
                          "--threads", 2, environment={"SPOTPS_SPEED_DIRECTORY": str(tmp_path)})
    submitter = start_spotps("submit", *connection, *get_credentials("operator"),
                             *make_job_arguments(CLOCK_COUNT, 200), "--servers", 2, "--output",
                             tmp_path / "out")
    wait_until(lambda: json.loads(
        run_spotps("status", *connection, *get_credentials("operator"), "--json",
                   check=False).stdout or "{}").get("committed_unit_count"))
    group.kill(0, 1, 2)
    other = start_single_coordinator(start_spotps, group.addresses[0], tmp_path / "other-data",
                                     *get_credentials("coordinator", "other"))
    for client in [*servers, worker, submitter]:
        wait_until(lambda: expected_text in client.read_log() or not client.is_running())
        assert client.is_running(), client.read_log()
    group.start(1, 2, arguments=get_credentials("coordinator"))
    wait_until(lambda: "the etcd member cannot start yet" in group.processes[1].read_log())
    other_etcd_pid = int((tmp_path / "other-data" / "etcd.pid").read_text())
    other.kill()
    (tmp_path / "speed").write_text(f"{FULL_SPEED}\n")
    (tmp_path / "speed").rename(tmp_path / "worker")
    wait_until(lambda: not is_running(other_etcd_pid))
    group.start(0, arguments=get_credentials("coordinator"))
    submitter.wait_for_success()
    worker.wait_for_success()
    assert all(server.is_running() for server in servers)
    check_job_result(tmp_path / "out", CLOCK_COUNT)


@pytest.mark.parametrize("keeps_addresses", [True, False])
def test_idle_servers_follow_a_cluster_that_was_created_again(start_spotps, tmp_path,
                                                              keeps_addresses):
    cluster = StandingCluster(start_spotps, tmp_path)
    cluster.run_integer_job("first")
    wait_until(lambda: not cluster.list_job_directories())
    group = cluster.coordinators
    group.kill(0, 1, 2)
    for index in range(3):
        group.erase_disk(index)
    if not keeps_addresses:  # With a leading 0 in each port, the servers' addresses are aliases.
        group.addresses = [address.replace(":", ":0") for address in group.addresses]
        group.address_list = ",".join(group.addresses)
    group.start(0, 1, 2)
    cluster.wait_for_status(lambda status: len(status["servers"]) == 3)
    cluster.run_integer_job("second")


def test_server_with_an_unused_address_follows_a_cluster_that_was_created_again(start_spotps,
                                                                                tmp_path):
    address, unused_address = (f"{allocate_loopback_host()}:7001" for _ in range(2))
    start_spotps("server", "--coordinators", f"{address},{unused_address}", "--listen",
                 f"{allocate_loopback_host()}:7001", "--data-directory", tmp_path / "server")
    for directory in (tmp_path / "first", tmp_path / "second"):
        coordinator = start_single_coordinator(start_spotps, address, directory)
        wait_until(lambda: (get_status(address) or {}).get("servers"), "the server has joined")
        etcd_pid = int((directory / "etcd.pid").read_text())
        coordinator.kill()
        wait_until(lambda: not is_running(etcd_pid))


@pytest.mark.parametrize("has_job", [False, True])
def test_server_with_an_unused_address_exits_after_the_credentials_are_replaced(start_spotps,
                                                                                tmp_path, has_job):
    address, unused_address = (f"{allocate_loopback_host()}:7001" for _ in range(2))
    credentials = tmp_path / "credentials"
    coordinator_arguments = [address, tmp_path / "data", "--credentials",
                             credentials / "coordinator"]
    run_spotps("init", "--output", credentials)
    coordinator = start_single_coordinator(start_spotps, *coordinator_arguments)
    server = start_spotps("server", "--coordinators", f"{address},{unused_address}", "--listen",
                          f"{allocate_loopback_host()}:7001", "--data-directory",
                          tmp_path / "server", "--credentials", credentials / "server")
    wait_until(lambda: json.loads(
        run_spotps("status", "--coordinators", address, "--credentials", credentials / "operator",
                   "--json", check=False).stdout or "{}").get("servers"), "the server has joined")
    processes = [server]
    if has_job:
        processes.append(start_spotps("submit", "--coordinators", f"{address},{unused_address}",
                                      "--credentials", credentials / "operator",
                                      *make_job_arguments(5), "--output", tmp_path / "out"))
        wait_until(lambda: "staleness bound" in processes[1].read_log(), "the job is submitted")
    etcd_pid = int((tmp_path / "data" / "etcd.pid").read_text())
    coordinator.kill()
    wait_until(lambda: not is_running(etcd_pid))
    shutil.rmtree(credentials)
    run_spotps("init", "--output", credentials)
    start_single_coordinator(start_spotps, *coordinator_arguments)
    for process in processes:
        assert process.wait_for_exit(timeout_seconds=30) == 1
        assert "certificate" in process.read_log().splitlines()[-1]
