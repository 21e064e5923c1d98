"""Faults between the end of a job's training and the start of the next job."""

import signal
import socket

import pytest

from coordinator_faults import split_address
from coordinator_group import offset_address
from harness import SPOTPS_BINARY, pause_processes, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster

REDIRECTION_PORT_OFFSET = 100  # See dns_faults.cc.


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


def seal_job(cluster, arguments):
    submitter, _ = cluster.start_job("out", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    cluster.start_command("worker")
    return cluster.wait_for_status(lambda status: status["phase"] == "sealed")


def test_submitter_that_cannot_reach_the_active_coordinator_exports(cluster, start_spotps):
    arguments = make_job_arguments(5)
    address = seal_job(cluster, arguments)["active_coordinator"]
    with socket.create_server(split_address(offset_address(address, REDIRECTION_PORT_OFFSET))):
        start_spotps("submit", *cluster.connection_arguments, *arguments, "--output",
                     cluster.directory / "out", "--outage-timeout-seconds", 90,
                     environment={"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdns_faults.so"),
                                  "REDIRECTED_ADDRESS": address}).wait_for_success()
    check_job_result(cluster.directory / "out", 5)


def test_export_skips_a_process_with_other_credentials_at_a_lost_address(cluster, start_spotps):
    def stop_server(index):
        cluster.servers[index].kill()
        cluster.wait_for_status(lambda status: not any(
            server["name"] == f"server-{index}" and server["state"] == "live"
            for server in status["servers"]))

    stop_server(2)
    arguments = [*make_job_arguments(5), "--servers", 2]
    address, = [server["address"] for server in seal_job(cluster, arguments)["servers"]
                if server["name"] == "server-1"]
    stop_server(1)
    run_spotps("init", "--output", cluster.directory / "credentials")
    other = start_spotps("coordinator", "--listen", address, "--coordinators", address,
                         "--data-directory", cluster.directory / "other", "--credentials",
                         cluster.directory / "credentials" / "coordinator")
    wait_until(lambda: "listens on" in other.read_log())
    cluster.run_command("submit", *arguments, "--output", cluster.directory / "out")
    check_job_result(cluster.directory / "out", 5)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_worker_that_misses_the_end_exits_with_the_outcome_of_its_job(cluster, is_cancelled):
    submitter, (worker,) = cluster.start_job("first", make_job_arguments(50, 50), worker_count=1)
    cluster.wait_for_first_commit()
    pause_processes([worker.pid])
    if is_cancelled:
        cluster.run_command("cancel")
    else:
        cluster.start_command("worker", "--threads=4")
        submitter.wait_for_success()
    cluster.run_integer_job("second")
    worker.send_signal(signal.SIGCONT)
    assert worker.wait_for_exit() == (1 if is_cancelled else 0), worker.read_log()


def test_removal_of_the_local_cluster_is_durable(start_spotps, tmp_path):
    start_spotps("train", *make_job_arguments(5), "--output", tmp_path / "out", environment={
        "LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")}).wait_for_success()
    durable_names = (tmp_path / "out.synced").read_text().split()
    assert "model" in durable_names and "cluster" not in durable_names
