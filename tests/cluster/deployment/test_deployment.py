"""Roles that are started one by one, from a configuration file, as on separate machines."""

import contextlib
import os
import signal
import socket
import ssl

import pytest

from coordinator_group import run_etcdctl
from harness import allocate_loopback_host, allocate_port, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments


def run_fleet_job(start_spotps, directory, addresses, settings, coordinator_settings=""):
    """Runs a job on coordinators at addresses, and checks that only the worker then exits."""
    configuration = directory / "spotps.conf"
    configuration.write_text(
        f"# Shared by all roles.\ncoordinators = {','.join(addresses)}\n{settings}\n"
        f"[coordinator]\n{coordinator_settings}\n"
        f"[server]\nlisten = {allocate_loopback_host()}:0\n"
        f"[submit]\nservers = 2\nclocks = 999\noutput = \"{directory / 'out'}\"\n")
    environment = {"SPOTPS_CONFIG": str(configuration)}
    processes = [start_spotps("worker", environment=environment)]
    for index, address in enumerate(addresses):
        processes.append(start_spotps("coordinator", "--listen", address, "--data-directory",
                                      directory / f"coordinator-{index}", environment=environment))
    for index in range(2):
        processes.append(start_spotps("server", "--machine", index, "--data-directory",
                                      directory / f"server-{index}", environment=environment))
    run_spotps("submit", "--config", configuration, *make_job_arguments(5))
    check_job_result(directory / "out", 5)
    os.rename(directory / "out", directory / f"out-{processes[0].pid}")
    processes[0].wait_for_success()
    assert all(process.is_running() for process in processes[1:])
    for process in processes[1:]:
        process.send_signal(signal.SIGTERM)
    for process in processes[1:]:
        process.wait_for_success()


def test_fleet_runs_a_job_each_night_on_the_same_disks(start_spotps, tmp_path):
    run_spotps("init", "--output", tmp_path / "credentials")
    settings = "".join(
        f"[{command}]\ncredentials = {tmp_path / 'credentials' / role}\n" for command, role in
        [("coordinator",) * 2, ("server",) * 2, ("worker",) * 2, ("submit", "operator")])
    for _ in range(2):  # The coordinators have new addresses on the second night.
        addresses = [f"{allocate_loopback_host()}:7001" for _ in range(3)]
        run_fleet_job(start_spotps, tmp_path, addresses, settings)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_coordinators_use_an_existing_etcd(start_process, start_spotps, tmp_path, uses_tls):
    # The certificates of `spotps init` are valid for 127.0.0.1, and serve as the user's own.
    run_spotps("init", "--output", tmp_path / "credentials")
    credentials = tmp_path / "credentials" / "operator"
    endpoint = f"127.0.0.1:{allocate_port()}"
    client_url = f"{'https' if uses_tls else 'http'}://{endpoint}"
    certificate, key, authority = \
        (credentials / name for name in ("certificate.pem", "key.pem", "ca.pem"))
    start_process([
        "etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", client_url,
        "--advertise-client-urls", client_url,
        "--listen-peer-urls", f"http://{allocate_loopback_host()}:7001",
        *(["--cert-file", certificate, "--key-file", key, "--trusted-ca-file", authority,
           "--client-cert-auth"] if uses_tls else [])])
    tls_arguments = ["--cert", certificate, "--key", key, "--cacert", authority] if uses_tls else []
    wait_until(lambda: run_etcdctl(client_url, *tls_arguments, "put", "other", "value"))

    unused_endpoint = f"{allocate_loopback_host()}:7001"
    addresses = [f"{allocate_loopback_host()}:7001" for _ in range(2)]
    run_fleet_job(start_spotps, tmp_path, addresses, "",
                  f"etcd-endpoints = {unused_endpoint},{endpoint}\netcd-key-prefix = team/\n" +
                  (f"etcd-credentials = {credentials}" if uses_tls else ""))
    all_keys, own_keys = (run_etcdctl(client_url, *tls_arguments, "get", "--prefix", prefix)
                          for prefix in ("", "team/"))
    assert all_keys["count"] == own_keys["count"] + 1
    assert not (tmp_path / "coordinator-0").exists()


@pytest.mark.parametrize("host, expected_name", [("localhost", "localhost"), ("127.0.0.1", None)])
def test_an_existing_etcd_receives_the_server_name(start_spotps, tmp_path, host, expected_name):
    run_spotps("init", "--output", tmp_path / "credentials")
    server_names = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.sni_callback = lambda connection, name, _: server_names.append(name)
    address = f"{allocate_loopback_host()}:7001"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        start_spotps("coordinator", "--listen", address, "--coordinators", address,
                     "--etcd-endpoints", f"{host}:{listener.getsockname()[1]}",
                     "--etcd-credentials", tmp_path / "credentials" / "operator")
        while not server_names:
            # The handshake fails after the callback, because this server has no certificate.
            with listener.accept()[0] as connection, contextlib.suppress(OSError):
                context.wrap_socket(connection, server_side=True)
    assert server_names == [expected_name]


@pytest.mark.parametrize("text, expected_text", [
    ("\nstalenes = 3", "spotps.conf:2: --stalenes is not an option of any command"),
    ("[trian]\nstaleness = 3", "spotps.conf:2: [trian] is not a command"),
    ("[train]\nlisten = 127.0.0.1:1", "spotps.conf:2: --listen is not an option of train"),
    ("staleness 3", "spotps.conf:1: the line is \"staleness 3\""),
    ("[train]\r\nstaleness = 3s\r\n", "spotps.conf:2: --staleness is \"3s\""),
])
def test_configuration_error_names_the_line(tmp_path, text, expected_text):
    (tmp_path / "spotps.conf").write_text(text)
    result = run_spotps("train", "--config", tmp_path / "spotps.conf", "--output", tmp_path / "out",
                        check=False)
    assert result.returncode != 0 and expected_text in result.stderr


def test_configuration_precedence(tmp_path):
    host = allocate_loopback_host()
    configuration = tmp_path / "spotps.conf"

    def get_error(*arguments, **variables):
        return run_spotps("status", "--config", configuration, "--timeout-seconds", 0.1, *arguments,
                          check=False, env={**os.environ, **variables}).stderr

    configuration.write_text(f"coordinators = {host}:7001\n[worker]\ncoordinators = {host}:7002")
    assert f"{host}:7001" in get_error()
    configuration.write_text(f"coordinators = {host}:7001\n[status]\ncoordinators = {host}:7002")
    assert f"{host}:7002" in get_error()
    assert f"{host}:7003" in get_error(SPOTPS_COORDINATORS=f"{host}:7003")
    assert f"{host}:7004" in get_error("--coordinators", f"{host}:7004",
                                       SPOTPS_COORDINATORS=f"{host}:7003")
