"""Workers read each format from object storage themselves, ahead of compute."""

import gzip
import itertools
import os
import signal
import subprocess
import tempfile
import threading
import time

import pytest

from credential_server import CredentialServer
from harness import run_spotps
from input_files import (check_feature_counts, compute_criteo_key, compute_csv_key, count_features,
                         generate_criteo_text)
from storage_server import StorageServer, make_environment
from test_parquet import make_criteo_columns, write_files  # noqa: F401


@pytest.fixture(scope="module")
def criteo_text():
    return generate_criteo_text(12000)


@pytest.fixture
def server():
    with StorageServer() as storage_server:
        yield storage_server


def encode_rows(input_format, text, path, request):
    """Returns the contents of an object with the Criteo rows of text."""
    if input_format == "parquet":
        request.getfixturevalue("write_files")(
            (path, make_criteo_columns(text), {"row_group_size": 700, "compression": "zstd"}))
    elif input_format == "binary":
        path.with_suffix(".tsv").write_text(text)
        run_spotps("convert", "--data", path.with_suffix(".tsv"), "--output", path)
    elif input_format == "zstd":
        subprocess.run(["zstd", "-q", "-o", path], input=text.encode(), check=True)
    elif input_format == "gzip_csv":
        header = ",".join(make_criteo_columns(text))
        return gzip.compress(f"{header}\n{text}".replace("\t", ",").encode(), 1)
    elif input_format == "libsvm":
        rows = (line.split("\t") for line in text.splitlines())
        return "\n".join(" ".join([label, *(f"{compute_criteo_key(*feature)}:1"
                                            for feature in enumerate(cells, 1))])
                         for label, *cells in rows).encode()
    else:
        return text.encode()
    return path.read_bytes()


def run_training(server, directory, *options):
    """Returns the output of `spotps train`."""
    result = run_spotps("train", "--data", "s3://bucket/clicks", "--model", "integer",
                        "--servers", 2, "--output", tempfile.mkdtemp(dir=directory),
                        *options, check=False, env={**os.environ, **make_environment(server.url)})
    return result.stdout + result.stderr


@pytest.mark.parametrize("input_format, order", [
    ("criteo", "shuffle"), ("libsvm", "time"), ("gzip_csv", "time"), ("zstd", "shuffle"),
    ("binary", "shuffle"), ("parquet", "time"), ("parquet", "shuffle")])
def test_feature_counts_are_exact_under_faults_and_token_expiry(
        server, start_train, tmp_path, request, criteo_text, input_format, order):
    lines = criteo_text.splitlines(keepends=True)
    for index, (begin, end) in enumerate(itertools.pairwise([0, 1, 2000, 2100, 7000, None])):
        server.put_object(f"/bucket/clicks/{index}", encode_rows(
            input_format, "".join(lines[begin:end]), tmp_path / f"part{index}", request))
    server.requires_signature = True
    server.select_fault = itertools.cycle(
        [None] * 5 + ["unavailable"] + [None] * 5 + ["truncate"]).__next__
    is_csv = input_format == "gzip_csv"
    with CredentialServer(server) as issuer:
        train = start_train(
            "--data", "s3://bucket/clicks/", "--model", "integer", "--order", order, "--workers", 3,
            "--servers", 2, "--unit-size", 128, "--compute-time-ms", 80, "--restart-delay-ms", 100,
            *(["--format", "csv"] if is_csv else []),
            environment=make_environment(server.url, **issuer.make_instance_environment()))
        active_address = train.wait_for_commits()["active_coordinator"]
        server.token_expiration_times.update(dict.fromkeys(list(server.token_expiration_times), 0))
        train.signal_process("worker", 0, signal.SIGKILL)
        train.signal_process("worker", 1, signal.SIGTERM)
        train.signal_process("server", 0, signal.SIGKILL)
        train.signal_process("coordinator", train.get_coordinators().split(",").index(
            active_address), signal.SIGKILL)
        check_feature_counts(train, count_features(
            criteo_text, compute_csv_key if is_csv else compute_criteo_key))


def test_a_stalled_request_is_hedged(server, tmp_path, criteo_text):
    server.put_object("/bucket/clicks", criteo_text.encode())
    request_times = []
    is_finished = threading.Event()

    def stall_first_header_request(request):
        if request.headers["Range"] == "bytes=0-16383":
            request_times.append(time.monotonic())
            is_finished.wait(60 if len(request_times) == 1 else 0)
    server.select_request_fault = stall_first_header_request
    message = run_training(server, tmp_path)
    is_finished.set()
    assert "Trained on 12000 examples" in message
    stall_timeout_seconds = 10  # A retry, unlike a hedge, follows this timeout.
    assert request_times[1] - request_times[0] < stall_timeout_seconds


def test_a_compressed_object_needs_no_converted_copy(server, start_train, tmp_path, criteo_text):
    server.put_object("/bucket/clicks", gzip.compress(criteo_text.encode(), 1))
    train = start_train("--data", "s3://bucket/clicks", "--model", "integer", "--unit-size", 256,
                        "--compute-time-ms", 80, environment=make_environment(server.url))
    train.wait_for_commits()
    assert not list(tmp_path.rglob("*.spotps"))
    check_feature_counts(train, count_features(criteo_text))


def test_errors_in_a_compressed_object_name_the_line(server, tmp_path):
    rows = [f'{index % 2},"two\nlines {index}"\n' for index in range(5000)]
    rows[100] = rows[4000] = "x,line\n"
    contents = gzip.compress("".join(["label,text\n", *rows]).encode())
    server.put_object("/bucket/clicks", contents)
    assert "s3://bucket/clicks:202:" in run_training(server, tmp_path)
    assert "s3://bucket/clicks:8001:" in run_training(server, tmp_path, "--max-bad-rows", 1)
    assert "Trained on 4998 examples" in run_training(server, tmp_path, "--max-bad-rows", 2)
    server.put_object("/bucket/clicks", contents[:-4])
    assert "is truncated" in run_training(server, tmp_path, "--max-bad-rows", 2)
