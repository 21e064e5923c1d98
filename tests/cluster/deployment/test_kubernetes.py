"""What the Kubernetes manifests rely on: probes, the autoscaler's metric, and SIGTERM to PID 1."""

import contextlib
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import urllib.parse
from pathlib import Path

import pytest
import yaml

from coordinator_group import CoordinatorGroup
from harness import (REPOSITORY_DIRECTORY, allocate_loopback_host, make_command, pause_processes,
                     read_trace_events, run_spotps, wait_until)
from integer_job import make_job_arguments

IN_PID_NAMESPACE = ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--pid", "--fork",
                    "--kill-child"]
ENDLESS_JOB = make_job_arguments(10**6)


def run_probe(manifest_name, node_name, coordinators, *arguments):
    """Runs the manifest's readiness probe, with node_name as the value of its last option."""
    text = (REPOSITORY_DIRECTORY / "packaging" / "kubernetes" / manifest_name).read_text()
    container, = next(yaml.safe_load_all(text))["spec"]["template"]["spec"]["containers"]
    _, _, command, node_option = container["readinessProbe"]["exec"]["command"][-1].split()
    return run_spotps(command, node_option.partition("=")[0], node_name, "--coordinators",
                      coordinators, *arguments, check=False)


def test_coordinator_is_ready_only_while_its_member_votes_in_a_quorum(start_spotps, tmp_path):
    group = CoordinatorGroup(start_spotps, tmp_path)

    def probe_member(index):
        return run_probe("coordinators.yaml", group.addresses[index], group.address_list)

    assert probe_member(0).returncode == 1
    group.start(0, 1)
    wait_until(lambda: "is stopped" in probe_member(0).stderr)
    group.start(2)
    wait_until(lambda: all(probe_member(index).returncode == 0 for index in range(3)))
    for index in range(3):  # A rolling restart that follows the probe never loses the quorum.
        group.kill(index)
        group.write_keys((index + 1) % 3)
        group.start(index)
        wait_until(lambda: probe_member(index).returncode == 0)
    group.kill(1, 2)
    wait_until(lambda: "has no leader" in probe_member(0).stderr)


def test_server_is_ready_only_while_every_shard_is_replicated(start_train):
    train = start_train(*ENDLESS_JOB, "--servers", 2, "--tls")
    credentials = train.output_directory / "cluster" / "credentials"

    def probe_server(name):
        return run_probe("servers.yaml", name, train.get_coordinators(), "--credentials",
                         credentials / "server")

    wait_until(lambda: "has not joined" in probe_server("server-9").stderr)
    wait_until(lambda: probe_server("server-0").returncode == 0)
    train.wait_for_commits()  # Before the first shard map, no shard can be under-replicated.
    # The restarted server cannot sync while its only peer is paused.
    peer_pid = train.get_process("server", 1)["pid"]
    pause_processes([peer_pid])
    wait_until(lambda: "server-1 is lost" in probe_server("server-1").stderr)
    train.signal_process("server", 0, signal.SIGKILL)
    wait_until(lambda: "under-replicated" in probe_server("server-0").stderr)
    os.kill(peer_pid, signal.SIGCONT)
    wait_until(lambda: all(probe_server(f"server-{index}").returncode == 0 for index in range(2)))


def make_trigger_reader(address, credentials):
    """Returns a function that reads the metric as keda.yaml describes, or None after an error."""
    path = REPOSITORY_DIRECTORY / "packaging" / "kubernetes" / "autoscaling" / "keda.yaml"
    _, authentication, scaled_object = yaml.safe_load_all(path.read_text())
    files = {entry["parameter"]: credentials / entry["name"].removeprefix("spotps-") / entry["key"]
             for entry in authentication["spec"]["secretTargetRef"]}
    context = ssl.create_default_context(cafile=files["ca"])
    context.load_cert_chain(files["cert"], files["key"])
    trigger = scaled_object["spec"]["triggers"][0]["metadata"]
    url = urllib.parse.urlsplit(trigger["url"])

    def read_metric():
        connection = http.client.HTTPConnection(url.netloc)
        with contextlib.suppress(ConnectionError), contextlib.closing(connection):
            connection.sock = context.wrap_socket(socket.create_connection(address),
                                                  server_hostname=url.hostname)
            connection.request("GET", url.path)
            return json.load(connection.getresponse()).get(trigger["valueLocation"])
    return read_metric


def test_autoscaler_starts_from_zero_workers_and_returns_to_zero(start_spotps, tmp_path):
    host, credentials = allocate_loopback_host(), tmp_path / "credentials"
    run_spotps("init", "--output", credentials, "--dashboard-host=spotps-dashboard.default.svc")
    read_metric = make_trigger_reader((host, 7480), credentials)

    def start_role(role, *arguments):
        return start_spotps(*arguments, "--coordinators", f"{host}:7001", "--credentials",
                            credentials / role)

    def start_job(name):
        return start_role("operator", "submit", "--model=integer", "--partitions=6", "--clocks=2",
                          "--servers=2", "--queue", "--output", tmp_path / name)

    start_role("coordinator", "coordinator", "--listen", f"{host}:7001", "--dashboard",
               f"{host}:7480", "--data-directory", tmp_path / "coordinator")
    for index in range(2):
        start_role("server", "server", "--listen", f"{host}:0", "--machine", index,
                   "--data-directory", tmp_path / f"server-{index}")
    wait_until(lambda: read_metric() == 0, "an idle cluster")
    first_job = start_job("first")
    wait_until(lambda: read_metric() == 12, "one worker for each unit")
    first_job.kill()
    start_role("worker", "worker", "--stay")
    wait_until(lambda: read_metric() == 0, "a sealed job")
    second_job = start_job("second")
    wait_until(lambda: read_metric() == 1, "a queued job")
    for job in [start_job("first"), second_job]:
        job.wait_for_success()
    wait_until(lambda: read_metric() == 0, "an idle cluster")


@pytest.fixture
def start_as_pid_1(start_process):
    """Returns a BackgroundProcess and the PID that spotps has outside its namespace."""
    if subprocess.run([*IN_PID_NAMESPACE, "true"], capture_output=True).returncode != 0:
        pytest.skip("requires PID namespaces")

    def start(*arguments, environment=None):
        process = start_process([*IN_PID_NAMESPACE, *make_command(arguments)], environment)
        children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        return process, int(wait_until(children_path.read_text))
    return start


def test_nodes_stop_cleanly_on_sigterm_as_pid_1(start_as_pid_1, start_spotps, tmp_path):
    address = f"{allocate_loopback_host()}:7001"
    environment = {"SPOTPS_COORDINATORS": address, "SPOTPS_TRACE_DIRECTORY": str(tmp_path / "t")}
    commands = [["worker"],
                *(["server", "--listen", f"{allocate_loopback_host()}:0", "--machine", index,
                   "--data-directory", tmp_path / f"server-{index}"] for index in range(2)),
                ["coordinator", "--listen", address, "--data-directory", tmp_path / "coordinator"]]
    nodes = [start_as_pid_1(*command, environment=environment) for command in commands]
    start_spotps("submit", *ENDLESS_JOB, "--servers", 2, "--output", tmp_path / "out",
                 environment=environment)
    wait_until(lambda: read_trace_events(tmp_path / "t", "committed"), "the worker commits")
    for process, pid in nodes:
        os.kill(pid, signal.SIGTERM)
        process.wait_for_success()


def test_command_without_a_handler_exits_on_sigterm_as_pid_1(start_as_pid_1):
    with socket.create_server((allocate_loopback_host(), 0)) as silent_coordinator:
        address = "{}:{}".format(*silent_coordinator.getsockname())
        process, pid = start_as_pid_1("status", "--coordinators", address, "--timeout-seconds", 600)
        with silent_coordinator.accept()[0]:
            os.kill(pid, signal.SIGTERM)
            assert process.wait_for_exit() == 128 + signal.SIGTERM
