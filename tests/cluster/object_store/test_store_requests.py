"""Retries, connections, endpoints and conditional writes, against loopback mocks."""

import itertools
import os
import subprocess
import sys
import threading
import time

import pytest

from credential_server import IDENTITY_TOKEN, ROLE_ARN, CredentialServer
from harness import run_spotps
from input_files import generate_criteo_text
from integer_job import make_job_arguments
from storage_server import REGION, StorageServer, make_environment

INPUT_URL = "s3://bucket/clicks/"
MANIFEST_PATH = "/bucket/out/model/model.json"
SMALL_JOB = [*make_job_arguments(2, 0), "--shards", 2, "--servers", 2]
# Its one part has about 20 MB, which takes a multipart upload.
LARGE_JOB = ["--model", "integer", "--partitions", 2, "--clocks", 1, "--keys", 10**15,
             "--keys-per-unit", 420_000, "--shards", 1, "--workers", 2, "--servers", 2]
FORK_PROGRAM = """
import os, spotps
def count_rows(name):
    return sum(map(len, spotps.read_examples(f"s3://bucket/{name}/")))
assert count_rows("clicks") == 100
if os.fork() == 0:
    os._exit(0 if count_rows("child") == 1 else 1)
assert os.wait()[1] == 0 and count_rows("clicks") == 100
"""


@pytest.fixture
def storage(monkeypatch, tmp_path):
    with StorageServer() as server:
        server.requires_signature = True
        server.put_object("/bucket/clicks/part", generate_criteo_text(100).encode())
        # If an endpoint is ignored, the request fails at this proxy and does not reach AWS.
        variables = make_environment(server.url, XDG_STATE_HOME=str(tmp_path), no_proxy="127.0.0.1",
                                     https_proxy=server.url)
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        yield server


def run_convert(directory, location=INPUT_URL, **variables):
    return run_spotps("convert", "--data", location, "--output", directory / "binary", check=False,
                      env=os.environ | variables).stderr


def start_outage_at_next_request(storage, duration_seconds):
    request_times = []

    def select_fault():
        request_times.append(time.monotonic())
        return "unavailable" if request_times[-1] - request_times[0] < duration_seconds else None
    storage.select_fault = select_fault


def test_a_listing_outlasts_an_outage(storage, tmp_path):
    start_outage_at_next_request(storage, 6)
    message = run_convert(tmp_path)
    assert "wrote 100 rows" in message
    assert "HTTP status 503; retrying for up to" in message


def test_the_check_of_the_output_outlasts_an_outage(storage):
    start_outage_at_next_request(storage, 6)
    run_spotps("train", *SMALL_JOB, "--output", "s3://bucket/out")
    assert MANIFEST_PATH in storage.objects


@pytest.mark.parametrize("has_web_identity, responses", [
    (False, [(429, "")] * 2), (False, [(None, "")] * 2),
    (True, [(400, "<ErrorResponse><Error><Code>InvalidIdentityToken</Code></Error>"
                  "</ErrorResponse>")])])
def test_a_transient_error_of_a_credential_service_is_retried(storage, tmp_path, has_web_identity,
                                                              responses):
    (tmp_path / "token").write_text(IDENTITY_TOKEN)
    with CredentialServer(storage) as issuer:
        issuer.injected_responses = list(responses)
        variables = issuer.make_instance_environment()
        if has_web_identity:
            variables |= {"AWS_WEB_IDENTITY_TOKEN_FILE": f"{tmp_path}/token",
                          "AWS_ROLE_ARN": ROLE_ARN, "AWS_ENDPOINT_URL_STS": issuer.url}
        assert "wrote 100 rows" in run_convert(tmp_path, **variables)
        assert issuer.injected_responses == []


def test_throttling_slows_the_process(storage, tmp_path):
    for index in range(40):
        storage.put_object(f"/bucket/many/{index}", b"1 1:1\n")
    lock = threading.Lock()
    accepted_times, rejected_times = [0], []

    def limit_rate():
        with lock:
            is_rejected = time.monotonic() - accepted_times[-1] < 0.02
            (rejected_times if is_rejected else accepted_times).append(time.monotonic())
        return "unavailable" if is_rejected else None
    storage.select_fault = limit_rate
    message = run_convert(tmp_path, "s3://bucket/many/", SPOTPS_OUTAGE_TIMEOUT_MS="3000")
    assert "wrote 40 rows" in message
    assert len(rejected_times) < 2 * len(accepted_times)


def test_a_slow_multipart_completion_is_awaited(storage):
    completion_paths = []

    def select_fault(request):
        if request.command == "POST" and "uploadId" in request.path:
            completion_paths.append(request.path)
            return "slow_completion" if len(completion_paths) == 1 else None
    storage.select_request_fault = select_fault
    run_spotps("train", *LARGE_JOB, "--output", "s3://bucket/out")
    assert len(completion_paths) == 1


def test_a_slow_or_truncated_response_is_resumed_from_its_offset(storage):
    run_spotps("train", "--data", "synthetic:rows=20000", "--shards", 1, "--servers", 2,
               "--workers", 1, "--output", "s3://bucket/out")
    command = ["export", "--model", "s3://bucket/out/model"]
    expected_rows = run_spotps(*command).stdout
    [size] = [len(contents) for path, (contents, _) in storage.objects.items() if ".npy" in path]
    for fault in ["slow_body", "truncate"]:
        ranges = []

        def select_fault(request):
            if request.path.endswith(".npy") and request.headers["Range"] != "bytes=0-0":
                ranges.append(request.headers["Range"].removeprefix("bytes=").split("-"))
                return fault if len(ranges) == 1 else None
        storage.select_request_fault = select_fault
        assert run_spotps(*command, timeout_seconds=30).stdout == expected_rows
        assert int(ranges[1][0]) >= size // 2


def test_a_late_response_is_requested_again(storage, tmp_path):
    request_indexes = itertools.count()
    is_repeated = threading.Event()

    def select_fault():
        if next(request_indexes) > 0:
            is_repeated.set()
        return None if is_repeated.wait(8) else "deny"
    storage.select_fault = select_fault
    assert "wrote 100 rows" in run_convert(tmp_path)


def test_a_bucket_in_another_region_is_followed(storage, tmp_path):
    authorizations = []

    def select_fault(request):
        authorizations.append(request.headers["Authorization"])
        return "check_region"
    storage.select_request_fault = select_fault
    assert "wrote 100 rows" in run_convert(tmp_path, AWS_REGION="ap-south-1")
    assert "/ap-south-1/" in authorizations[0]
    assert all(f"/{REGION}/" in authorization for authorization in authorizations[-2:])


@pytest.mark.parametrize("configuration", [
    "[default]\nregion = {region}\nendpoint_url = {url}\n",
    "[default]\nregion = {region}\nendpoint_url = {url}/other\nservices = team\n"
    "[services team]\nsts =\n  endpoint_url = {url}/sts\ns3 =\n  endpoint_url = {url}/\n"],
    ids=["profile", "services"])
def test_the_endpoint_of_a_profile_is_used(storage, tmp_path, configuration):
    (tmp_path / "config").write_text(configuration.format(url=storage.url, region=REGION))
    assert "wrote 100 rows" in run_convert(tmp_path, AWS_CONFIG_FILE=f"{tmp_path}/config",
                                           AWS_ENDPOINT_URL_S3="", AWS_REGION="")


def test_the_child_of_a_fork_has_its_own_connections(storage):
    storage.put_object("/bucket/child/part", b"1 1:1\n")
    requests = []
    storage.select_request_fault = \
        lambda request: requests.append((request.path, request.connection))
    subprocess.run([sys.executable, "-c", FORK_PROGRAM], check=True, timeout=60)
    parent_connections, child_connections = (
        [connection for path, connection in requests if name in path]
        for name in ["clicks", "child"])
    assert set(parent_connections).isdisjoint(child_connections)
    assert len(set(parent_connections)) < len(parent_connections)


def test_the_password_of_a_url_is_redacted(storage, tmp_path):
    storage.requires_signature = False
    storage.select_request_fault = lambda request: \
        None if request.headers["Authorization"] == "Basic dXNlcjpodW50ZXIy" else "deny"
    url = storage.url.replace("//", "//user:hunter2@") + "/bucket/clicks/part"
    for bad_url in [url + "-absent", url.replace("2@", "2/x@"), url.replace("http", "ftp")]:
        message = run_convert(tmp_path, bad_url)
        assert "/bucket/clicks/part" in message and "hunter" not in message
    result = run_spotps("train", "--data", url, "--model", "integer", "--workers", 1,
                        "--servers", 2, "--output", tmp_path / "out")
    assert "hunter" not in result.stderr
    assert [path for path in (tmp_path / "out").rglob("*")
            if path.is_file() and b"hunter" in path.read_bytes()] == []


def test_a_new_connection_does_not_read_the_ca_bundle_again(tmp_path):
    bundle_path = tmp_path / "certificate.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", bundle_path,
                    "-out", bundle_path], check=True, capture_output=True)
    with StorageServer(bundle_path) as server:
        for index in range(6):  # The listing has three pages, each on a new connection.
            server.put_object(f"/bucket/clicks/_hidden-{index}", b"")
        server.select_fault = lambda: bundle_path.unlink(missing_ok=True) or "close_connection"
        assert "no file matches" in run_convert(
            tmp_path, **make_environment(server.url, AWS_CA_BUNDLE=str(bundle_path)))


@pytest.mark.parametrize("fault", ["ignore_conditions", "reject_conditions"])
def test_a_store_without_conditional_writes_is_refused_before_training(storage, fault):
    storage.select_fault = lambda: fault
    result = run_spotps("train", *SMALL_JOB, "--output", "s3://bucket/out", check=False)
    assert result.returncode == 1
    assert "enforces neither If-None-Match" in result.stderr and "partitions" not in result.stderr
    assert list(storage.objects) == ["/bucket/clicks/part"]


def test_a_denied_conditional_write_is_reported_as_denied(storage):
    faults = iter(["deny"])
    storage.select_request_fault = lambda request: request.command == "PUT" and next(faults, None)
    result = run_spotps("train", *SMALL_JOB, "--output", "s3://bucket/out", check=False)
    assert result.returncode == 1
    assert "AccessDenied" in result.stderr and "enforces neither" not in result.stderr


@pytest.mark.parametrize("status_code", [507, 520, 522, 524, 529])
def test_nonstandard_server_errors_are_retried(storage, status_code):
    faults = iter([(status_code, None)])
    storage.select_fault = lambda: next(faults, None)
    program = f"import spotps; assert sum(map(len, spotps.read_examples('{INPUT_URL}'))) == 100"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_cloud_storage_keeps_the_model_of_another_job(storage):
    def publish_other_model_first(request):
        if request.command == "PUT" and request.path == MANIFEST_PATH:
            storage.objects.setdefault(MANIFEST_PATH, other_manifest)
        return "cloud_storage"
    storage.select_request_fault = publish_other_model_first
    run_spotps("train", *SMALL_JOB, "--output", "s3://bucket/other")
    other_manifest = storage.objects["/bucket/other/model/model.json"]
    result = run_spotps("train", *SMALL_JOB, "--output", "s3://bucket/out", check=False)
    assert storage.objects[MANIFEST_PATH] == other_manifest
    assert result.returncode == 1 and "and another --output" in result.stderr


@pytest.mark.parametrize("fault", ["object_lock", "deny_absent_key"])
def test_a_model_is_published_in_a_restricted_bucket(storage, fault):
    storage.select_fault = lambda: fault
    run_spotps("train", *LARGE_JOB, "--output", "s3://bucket/out")
    assert b"-server" in storage.objects[MANIFEST_PATH][0]
