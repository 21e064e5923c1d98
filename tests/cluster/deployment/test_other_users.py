"""Another local user can neither read nor change a default `train` job, or a copy of its input."""

import gzip
import os
import re
import signal
import socket
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from coordinator_group import ETCD_CLIENT_PORT_OFFSET, offset_address, run_etcdctl
from harness import SPOTPS_BINARY, get_status, make_command, run_spotps, wait_until

OTHER_USER_ID = 61002
LONG_JOB = ["--model", "integer", "--clocks", 100_000, "--compute-time-ms", 20, "--workers", 1]

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def run_as_other_user(*arguments):
    """The program runs through a descriptor, because its directory may be private."""
    with SPOTPS_BINARY.open("rb") as program:
        return subprocess.run(
            make_command(arguments), executable=f"/proc/self/fd/{program.fileno()}", cwd="/",
            pass_fds=[program.fileno()], user=OTHER_USER_ID, capture_output=True, text=True,
            timeout=120)


def create_other_users_socket():
    """A socket belongs to the effective user that creates it."""
    os.seteuid(OTHER_USER_ID)
    try:
        other_socket = socket.socket()
    finally:
        os.seteuid(0)
    other_socket.settimeout(60)
    return other_socket


def split_address(address):
    host, port = address.split(":")
    return host, int(port)


def exchange_bytes(connection, address, request):
    with connection:
        connection.connect(split_address(address))
        connection.sendall(request)
        return connection.recv(4096)


@requires_root
def test_every_port_refuses_another_user(start_train):
    train = start_train(*LONG_JOB)
    train.wait_for_commits()
    for command in ("status", "cancel"):
        result = run_as_other_user(command, "--coordinators", train.get_coordinators())
        assert result.returncode == 1 and "another user" in result.stderr

    coordinator = train.get_coordinators().split(",")[0]
    for address in (offset_address(coordinator, 1), offset_address(coordinator, 39)):
        # A server's port and the membership port answer with a TLS alert before any request.
        assert exchange_bytes(create_other_users_socket(), address, b"").startswith(b"\x15")

    dashboard = re.search(r"dashboard: http://([^/]+)/", train.read_log())[1]
    request = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"
    assert b" 200 " in exchange_bytes(socket.socket(), dashboard, request)[:16]
    assert b" 403 " in exchange_bytes(create_other_users_socket(), dashboard, request)[:16]
    train.wait_for_commits()


def test_etcd_and_the_files_require_the_owners_access(start_train):
    train = start_train(*LONG_JOB)
    train.wait_for_commits()
    assert stat.S_IMODE((train.output_directory / "cluster").stat().st_mode) == 0o700
    endpoint = offset_address(train.get_coordinators().split(",")[0], ETCD_CLIENT_PORT_OFFSET)
    train.wait_until(lambda: run_etcdctl(endpoint, *train.get_etcdctl_options(), "get", "x"))
    assert run_etcdctl(endpoint, "get", "x", timeout_seconds=1) is None
    assert get_status(train.get_coordinators())["phase"] == "running"


@requires_root
def test_node_sends_nothing_to_another_users_listener(start_train, start_spotps):
    """Any user can bind the port of a node that is down."""
    train = start_train(*LONG_JOB)
    train.wait_for_commits()
    variables = Path(f"/proc/{train.get_process('worker', 0)['pid']}/environ").read_text()
    environment = dict(variable.split("=", 1) for variable in variables.split("\0") if variable)
    with create_other_users_socket() as listener:
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        start_spotps("worker", "--coordinators", f"127.0.0.1:{listener.getsockname()[1]}",
                     environment=environment)
        with listener.accept()[0] as connection:
            assert connection.recv(4096) == b""


READ_EXAMPLES = """
import sys, time, spotps
for examples in spotps.read_examples(sys.argv[1]):
    time.sleep(600)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("interface", ["predict", "read_examples"])
def test_copy_of_input_is_private_and_ends_with_its_process(tmp_path, interface, signal_number):
    data_path, temporary_directory = tmp_path / "rows.csv.gz", tmp_path / "temporary"
    rows = "".join(f"{index % 2},user{index % 100}\n" for index in range(50_000))
    data_path.write_bytes(gzip.compress(f"label,user\n{rows}".encode()))
    temporary_directory.mkdir()
    if interface == "predict":
        run_spotps("train", "--model", "lr", "--data", data_path, "--output", tmp_path / "out")
        command = make_command(["predict", "--model", tmp_path / "out/model", "--data", data_path])
    else:
        command = [sys.executable, "-c", READ_EXAMPLES, data_path]
    # Nothing reads the predictions, so the command blocks with its copy open.
    with subprocess.Popen(command, stdout=subprocess.PIPE, umask=0o022, start_new_session=True,
                          env={**os.environ, "TMPDIR": str(temporary_directory)}) as process:
        try:
            wait_until(lambda: any(names for _, _, names in os.walk(temporary_directory)), "a copy")
            modes = [stat.S_IMODE(path.stat().st_mode) for path in temporary_directory.iterdir()]
        finally:
            os.killpg(process.pid, signal_number)
    assert modes == [0o700]
    wait_until(lambda: not any(temporary_directory.iterdir()), "the copy is removed")


@pytest.mark.parametrize("arguments", [["--validaton", "{}"], ["--validaton={}"],
                                       ["--config", "{}"], ["--workers", "{}"]])
def test_usage_error_omits_the_secrets_of_a_url(tmp_path, arguments):
    url = "https://user:SECRET1@localhost/rows.csv?X-Amz-Signature=SECRET2"
    result = run_spotps("train", "--model", "integer", "--output", tmp_path / "out",
                        *(argument.format(url) for argument in arguments), check=False)
    assert result.returncode != 0
    assert "https://localhost/rows.csv" in result.stderr and "SECRET" not in result.stderr
