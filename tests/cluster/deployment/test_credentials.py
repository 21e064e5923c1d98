"""No port of a cluster with credentials serves a client that has none, or the wrong ones."""

import contextlib
import os
import random
import socket
import ssl
import struct

import pytest

from coordinator_group import (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET,
                               MEMBERSHIP_PORT_OFFSET, offset_address)
from harness import TrainProcess, allocate_loopback_host, allocate_port, run_spotps, wait_until
from integer_job import make_job_arguments
from paced_job import PacedJob

FRAME_MAGIC = 0x01535053
HTTP_REQUEST = b"GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
# Field numbers of Message in src/protocol/messages.proto.
COMMIT_REQUEST, PULL_REQUEST, STAGE_REQUEST = 7, 9, 11
WORKER_HELLO, SERVER_HELLO, SHARD_COPY_REQUEST, REPLICA_QUERY = 16, 18, 19, 21
STATUS_REQUEST, SUBMIT_REQUEST, HISTORY_REQUEST, CONTROL_REQUEST = 23, 25, 28, 40
LOG_UPDATE, COORDINATOR_PING = 14, 32
MEMBER_REFUSAL_TAG = b"\x8a\x01"  # MemberReport.refusal, field 17.
PROTOCOL_VERSION_FIELD = bytes([15 << 3, 6])


def encode_frame(header):
    return struct.pack("<III", FRAME_MAGIC, len(header), 0) + header


def encode_request(field_number):
    """Returns a frame whose message has an empty body of that type."""
    tag = field_number << 3 | 2
    body = bytes([tag, 0] if tag < 128 else [tag & 127 | 128, tag >> 7, 0])
    return encode_frame(PROTOCOL_VERSION_FIELD + body)


def connect_to(address, credentials=None):
    """credentials is None for plaintext, "" for TLS without a certificate, or a directory."""
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), timeout=30)
    if credentials is None:
        return connection
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    return context.wrap_socket(connection)


def send_request(address, credentials, request):
    """Returns the start of the reply, which is empty if the peer closes the connection."""
    try:
        with connect_to(address, credentials) as connection:
            connection.sendall(request)
            return connection.recv(65536)
    except (ssl.SSLError, ConnectionError):
        return b""


def is_frame(reply):
    return reply.startswith(struct.pack("<I", FRAME_MAGIC))


def get_listen_address(entry):
    return entry["command"][entry["command"].index("--listen") + 1]


class SecureCluster:
    def __init__(self, directory):
        run_spotps("init", "--output", directory / "foreign")
        self.dashboard = f"127.0.0.1:{allocate_port()}"
        self.train = TrainProcess(
            [*make_job_arguments(100_000), "--tls", "--dashboard", self.dashboard],
            directory / "out", directory / "train.log")
        self.credentials = directory / "out" / "cluster" / "credentials"
        self.untrusted_credentials = [None, "", *(directory / "foreign").iterdir()]

    def get_address(self, role):
        return get_listen_address(self.train.get_process(role, 0))

    def get_active_coordinator(self):
        return self.train.wait_for_commits()["active_coordinator"]

    def list_other_credentials(self, *permitted_roles):
        return self.untrusted_credentials + \
            [path for path in self.credentials.iterdir() if path.name not in permitted_roles]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    secure_cluster = SecureCluster(tmp_path_factory.mktemp("tls"))
    try:
        secure_cluster.train.wait_for_commits()
        yield secure_cluster
        secure_cluster.train.wait_for_commits()
    finally:
        secure_cluster.train.kill()


def check_request_is_refused(cluster, address, request_type, permitted_roles):
    for credentials in cluster.list_other_credentials(*permitted_roles):
        reply = send_request(address, credentials, encode_request(request_type))
        assert not is_frame(reply) or b"credentials may not send" in reply, \
            f"{credentials} got {reply} for request type {request_type}"


def test_coordinator_port_checks_roles(cluster):
    address = cluster.get_active_coordinator()
    assert b"integer" in send_request(address, cluster.credentials / "operator",
                                      encode_request(STATUS_REQUEST))
    for request_type, permitted_roles in [
            (STATUS_REQUEST, ["operator", "coordinator", "server", "monitor"]),
            (SUBMIT_REQUEST, ["operator"]),
            (CONTROL_REQUEST, ["operator"]), (HISTORY_REQUEST, ["operator"]),
            (WORKER_HELLO, ["worker", "operator"]), (COMMIT_REQUEST, ["worker", "operator"]),
            (SERVER_HELLO, ["server"]), (COORDINATOR_PING, ["coordinator"])]:
        check_request_is_refused(cluster, address, request_type, permitted_roles)


def test_server_port_checks_roles(cluster):
    address = cluster.get_address("server")
    run_spotps("status", "--compare-replicas", "--coordinators", cluster.train.get_coordinators(),
               "--credentials", cluster.credentials / "operator")
    for request_type, permitted_roles in [
            (PULL_REQUEST, ["worker", "operator"]), (STAGE_REQUEST, ["worker", "operator"]),
            (SHARD_COPY_REQUEST, ["server", "operator"]), (REPLICA_QUERY, ["server", "operator"]),
            (LOG_UPDATE, ["coordinator"])]:
        check_request_is_refused(cluster, address, request_type, permitted_roles)


def test_membership_port_serves_only_coordinators_and_operators(cluster):
    address = offset_address(cluster.get_address("coordinator"), MEMBERSHIP_PORT_OFFSET)
    assert is_frame(send_request(address, cluster.credentials / "operator", encode_frame(b"")))
    for credentials in cluster.list_other_credentials("coordinator", "operator"):
        reply = send_request(address, credentials, encode_frame(b""))
        role = credentials and credentials.name
        refusal = f"the credentials have role {role}; expected operator".encode()
        refusal_frame = encode_frame(MEMBER_REFUSAL_TAG + bytes([len(refusal)]) + refusal)
        is_trusted = credentials not in cluster.untrusted_credentials
        assert not is_frame(reply) or (is_trusted and reply == refusal_frame), credentials


@pytest.mark.parametrize("port_offset", [ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET])
def test_etcd_ports_serve_only_members(cluster, port_offset):
    address = offset_address(cluster.get_address("coordinator"), port_offset)
    member_credentials = cluster.credentials.parent / "coordinator-1" / "etcd-credentials"
    assert b"etcdserver" in send_request(address, member_credentials, HTTP_REQUEST % b"/version")
    for credentials in cluster.list_other_credentials():
        assert b"HTTP" not in send_request(address, credentials, HTTP_REQUEST % b"/version")


def test_dashboard_serves_only_operators_and_monitors(cluster):
    request = HTTP_REQUEST % b"/status.json"
    wait_until(lambda: b" 200 " in send_request(cluster.dashboard,
                                                cluster.credentials / "operator", request))
    for credentials in cluster.list_other_credentials("operator", "monitor"):
        assert b" 200 " not in send_request(cluster.dashboard, credentials, request), credentials


def test_monitor_reads_the_status_and_changes_nothing(cluster):
    monitor = cluster.credentials / "monitor"
    wait_until(lambda: b" 200 " in send_request(cluster.dashboard, monitor,
                                                HTTP_REQUEST % b"/metrics"))
    arguments = ["--coordinators", cluster.train.get_coordinators(), "--credentials", monitor]
    assert "integer" in run_spotps("status", *arguments).stdout
    result = run_spotps("cancel", *arguments, check=False)
    assert result.returncode == 1 and "monitor credentials may not send" in result.stderr
    training_delay = bytes([STATUS_REQUEST << 3 & 127 | 130, STATUS_REQUEST >> 4, 2, 2 << 3, 1])
    assert b"may not send job_id or training_delay_ms" in send_request(
        cluster.get_active_coordinator(), monitor,
        encode_frame(PROTOCOL_VERSION_FIELD + training_delay))


def test_worker_cannot_enter_the_queue(cluster, tmp_path):
    result = run_spotps("submit", "--model", "integer", "--output", tmp_path / "queued", "--queue",
                        "--coordinators", cluster.train.get_coordinators(), "--credentials",
                        cluster.credentials / "worker", check=False)
    assert result.returncode == 1 and "worker credentials may not send" in result.stderr
    assert not cluster.train.wait_for_status(bool).get("queued_jobs")


def test_commands_with_wrong_credentials_fail_with_the_reason(cluster, tmp_path):
    address = f"{allocate_loopback_host()}:7001"
    listen_arguments = ["--listen", address, "--data-directory", tmp_path]
    for arguments, credentials in [
            (["status"], cluster.credentials / "worker"),
            (["server", *listen_arguments], cluster.credentials / "worker"),
            (["worker"], cluster.credentials / "server"),
            (["worker"], cluster.untrusted_credentials[-1])]:
        result = run_spotps(*arguments, "--coordinators", cluster.train.get_coordinators(),
                            "--credentials", credentials, check=False, timeout_seconds=30)
        assert result.returncode == 1 and \
            ("credentials" in result.stderr or "certificate" in result.stderr), result.stderr
    result = run_spotps("coordinator", *listen_arguments, "--coordinators", address,
                        "--credentials", cluster.credentials / "worker", check=False)
    assert result.returncode == 1 and "does not hold a coordinator's credentials" in result.stderr


@pytest.mark.parametrize("uses_tls", [False, True])
def test_bad_connections_do_not_harm_a_job(start_train, tmp_path, uses_tls):
    job = PacedJob(start_train, tmp_path, options=["--tls"] if uses_tls else [])
    train = job.train
    start_log_length = len(train.read_log())
    cluster = train.read_cluster()
    addresses = [get_listen_address(entry) for entry in train.get_processes("server")]
    for address in cluster["coordinators"].split(","):
        addresses += [offset_address(address, offset) for offset in (
            0, ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, MEMBERSHIP_PORT_OFFSET)]
    worker_credentials = train.output_directory / "cluster" / "credentials" / "worker"
    generator = random.Random(1)
    inputs = [b"", generator.randbytes(5000), encode_frame(generator.randbytes(100)),
              struct.pack("<III", FRAME_MAGIC, 2**32 - 1, 2**32 - 1),
              struct.pack("<III", FRAME_MAGIC, 100, 200 << 20)]
    with contextlib.ExitStack() as connections:
        for address in addresses:
            for credentials in [None, *([worker_credentials] if uses_tls else [])]:
                for data in inputs:
                    with contextlib.suppress(ssl.SSLError, ConnectionError):
                        connections.enter_context(connect_to(address, credentials)).sendall(data)
        job.finish()
    assert "warning" not in train.read_log()[start_log_length:]


@pytest.mark.parametrize("command", ["coordinator", "server"])
def test_listening_beyond_loopback_requires_credentials(tmp_path, command):
    address = f"{allocate_loopback_host()}:7001"
    result = run_spotps(command, "--listen", "0.0.0.0:7001", "--advertise", address,
                        "--coordinators", address, "--data-directory", tmp_path, check=False)
    assert result.returncode == 1 and "requires --credentials" in result.stderr


def test_init_writes_private_files_and_never_overwrites(tmp_path):
    directory = tmp_path / "credentials"
    run_spotps("init", "--output", directory)
    assert sorted(os.listdir(directory)) == ["coordinator", "monitor", "operator", "server",
                                             "worker"]
    assert all(path.stat().st_mode & 0o077 == 0 for path in [directory, *directory.rglob("*")])
    key = (directory / "worker" / "key.pem").read_text()
    assert run_spotps("init", "--output", directory, check=False).returncode == 1
    assert (directory / "worker" / "key.pem").read_text() == key
