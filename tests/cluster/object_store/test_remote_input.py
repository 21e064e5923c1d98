"""HTTP(S) and S3 input, from a mock and, if `minio` is on PATH, from a real S3 server."""

import gzip
import itertools
import os
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, run_spotps
from input_files import check_feature_counts, count_features, generate_criteo_text
from minio_server import MinioServer, requires_minio
from storage_server import StorageServer, make_environment


@pytest.fixture(scope="module")
def criteo_text():
    return generate_criteo_text(9000)


@pytest.fixture
def server():
    with StorageServer() as storage_server:
        yield storage_server


def make_objects(text):
    """Returns {key: contents}; the objects under clicks/ that are not hidden add up to text."""
    lines = text.encode().splitlines(keepends=True)
    return {"clicks/day=1/a b+c&d.tsv": b"".join(lines[:3000]),
            "clicks/day=1/empty.tsv": b"",
            "clicks/day=2/é.tsv": b"".join(lines[3000:6000]),
            "clicks/day=3/part.tsv.gz": gzip.compress(b"".join(lines[6000:]), 1),
            "clicks/_SUCCESS": b"marker", "clicks/_temporary/part.tsv": b"marker",
            "clicks-old/part.tsv": b"other prefix"}


def run_convert(location, directory, environment):
    """Returns the standard error of `spotps convert`."""
    return run_spotps("convert", "--data", location, "--output", directory / "binary", check=False,
                      env={**os.environ, **environment}).stderr


def check_s3_locations(directory, environment):
    for location, expected_message in [
            ("s3://bucket/clicks/", "wrote 9000 rows"),
            ("s3://bucket/clicks/day=[12]", "wrote 6000 rows"),
            ("s3://bucket/clicks/*/*.gz", "wrote 3000 rows"),
            ("s3://bucket/clicks/day=1/a b+c&d.tsv", "wrote 3000 rows"),
            ("s3://bucket/clicks/day=1/empty.tsv", "no usable rows"),
            ("s3://bucket/absent", "no file matches s3://bucket/absent")]:
        assert expected_message in run_convert(location, directory, environment)
    for variables, expected_message in [
            ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
            ({"AWS_ACCESS_KEY_ID": ""}, "the request was anonymous")]:
        assert expected_message in run_convert("s3://bucket/clicks/", directory,
                                               {**environment, **variables})


def test_s3_training_is_exact_while_requests_fail(server, start_train, tmp_path, criteo_text):
    server.requires_signature = True
    for key, contents in make_objects(criteo_text).items():
        server.put_object(f"/bucket/{key}", contents)
    check_s3_locations(tmp_path, make_environment(server.url))
    faults = itertools.cycle([None, "unavailable", None, None, "truncate", None, "disconnect"])
    server.select_fault = lambda: next(faults)
    train = start_train("--data", "s3://bucket/clicks", "--model", "integer",
                        environment=make_environment(server.url))
    check_feature_counts(train, count_features(criteo_text))


@pytest.mark.parametrize("faults, location, expected_message", [
    (["request_timeout", None, None, None], "clicks/", "wrote 9000 rows"),
    (["shorten_range"], "clicks/", "wrote 9000 rows"),
    (["deny_absent_key"], "clicks", "wrote 9000 rows"),
    (["deny_absent_key"], "absent", "no file matches s3://bucket/absent"),
    (["deny"], "absent", "HTTP status 403 (AccessDenied")])
def test_documented_s3_responses(server, tmp_path, criteo_text, faults, location, expected_message):
    for key, contents in make_objects(criteo_text).items():
        server.put_object(f"/bucket/{key}", contents)
    server.select_fault = itertools.cycle(faults).__next__
    assert expected_message in run_convert(f"s3://bucket/{location}", tmp_path,
                                           make_environment(server.url))


@pytest.mark.parametrize("library", ["system", "recent"])
def test_requests_are_signed_with_each_libcurl(server, tmp_path, criteo_text, library):
    environment = make_environment(server.url)
    if library == "recent":
        result = subprocess.run([REPOSITORY_DIRECTORY / "tools/conda-environment", "find",
                                 "libcurl"], capture_output=True, text=True)
        if result.returncode != 0:
            pytest.skip("requires `tools/conda-environment install libcurl`")
        environment["LD_LIBRARY_PATH"] = f"{result.stdout.strip()}/lib"
    server.requires_signature = True
    for key, contents in {**make_objects(criteo_text), "a/../b": criteo_text.encode()}.items():
        server.put_object(f"/bucket/{key}", contents)
    check_s3_locations(tmp_path, environment)
    assert "wrote 9000 rows" in run_convert("s3://bucket/a/../b", tmp_path, environment)


def test_a_redirected_s3_request_is_signed_for_its_new_host(server, tmp_path, criteo_text):
    server.requires_signature = True
    for key, contents in make_objects(criteo_text).items():
        server.put_object(f"/bucket/{key}", contents)
    with StorageServer() as first_server:
        first_server.redirect_url = server.url
        assert "wrote 9000 rows" in run_convert("s3://bucket/clicks/", tmp_path,
                                                make_environment(first_server.url))


@pytest.mark.parametrize("contents", [
    b"", b"1 1:1\nx 1:1\n", b"a,b\n", gzip.compress(b"1 1:1\nx 1:1\n"),
    gzip.compress(b"1 1:1\n")[:-4]], ids=["empty", "row", "header", "gzip_row", "truncated"])
def test_input_errors_omit_the_signature_of_a_url(server, tmp_path, contents):
    server.put_object("/clicks", contents)
    message = run_convert(f"{server.url}/clicks?signature=secret", tmp_path,
                          make_environment(server.url))
    assert "error: " in message and "/clicks" in message
    assert "secret" not in message


def test_an_object_with_content_encoding_gzip_is_read_as_stored(server, tmp_path, criteo_text):
    server.put_object("/bucket/clicks/part.tsv", gzip.compress(criteo_text.encode(), 1))
    server.select_fault = lambda: "transcode"
    for location in ["s3://bucket/clicks/", f"{server.url}/bucket/clicks/part.tsv"]:
        assert "wrote 9000 rows" in run_convert(location, tmp_path, make_environment(server.url))


def test_https_requires_a_trusted_certificate(start_train, tmp_path, criteo_text):
    certificate_path = tmp_path / "certificate.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", certificate_path,
                    "-out", certificate_path], check=True, capture_output=True)
    with StorageServer(certificate_path) as server:
        server.put_object("/clicks.tsv", criteo_text.encode())
        url = f"{server.url}/redirect/clicks.tsv"
        assert "SSL certificate problem" in run_convert(url, tmp_path, make_environment(server.url))
        train = start_train("--data", url, "--model", "integer", environment=make_environment(
            server.url, AWS_CA_BUNDLE=str(certificate_path)))
        check_feature_counts(train, count_features(criteo_text))


@pytest.mark.parametrize("fault", [None, "ignore_if_match"])
def test_an_object_that_changes_is_an_error(server, tmp_path, criteo_text, fault):
    server.put_object("/clicks.tsv", criteo_text.encode())
    request_indexes = itertools.count()

    def replace_object_later():
        if next(request_indexes) == 20:
            server.put_object("/clicks.tsv", criteo_text.replace("a", "b").encode())
        return fault
    server.select_fault = replace_object_later
    assert "clicks.tsv changed during the job" in run_convert(
        f"{server.url}/clicks.tsv", tmp_path, make_environment(server.url))


@pytest.mark.parametrize("path, fault, expected_message", [
    ("/absent.tsv", None, "absent.tsv: HTTP status 404"),
    ("/clicks.tsv", "ignore_range", "does not support Range requests"),
    ("/clicks.tsv", "unavailable", "HTTP status 503 (after")])
def test_http_errors_name_the_cause(server, tmp_path, path, fault, expected_message):
    server.put_object("/clicks.tsv", b"1 1:1\n")
    server.select_fault = lambda: fault
    message = run_convert(f"{server.url}{path}?signature=secret", tmp_path,
                          make_environment(server.url, SPOTPS_OUTAGE_TIMEOUT_MS="1000"))
    assert expected_message in message
    assert "secret" not in message


@requires_minio
def test_training_from_minio_is_exact_across_its_restart(start_process, start_train, tmp_path,
                                                         criteo_text):
    minio = MinioServer(start_process, tmp_path)
    for key, contents in make_objects(criteo_text).items():
        assert minio.send_request("PUT", f"/bucket/{key}", contents)[0] == 200
    environment = minio.environment
    check_s3_locations(tmp_path, environment)
    train = start_train("--data", "s3://bucket/clicks", "--model", "integer", "--workers", 2,
                        "--unit-size", 256, "--compute-time-ms", 100, environment=environment)
    train.wait_for_commits()
    minio.restart_process()
    check_feature_counts(train, count_features(criteo_text))
