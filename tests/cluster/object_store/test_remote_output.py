"""Models in S3: on a mock with faults and, if `minio` is on PATH, on a real server."""

import collections
import json
import os
import random
import re
import signal
import threading
import time

import numpy as np
import pytest

import spotps
from credential_server import CredentialServer
from harness import (allocate_loopback_host, get_status, pause_processes, read_export, run_spotps,
                     wait_until)
from integer_job import check_job_result, make_job_arguments
from minio_server import MinioServer, requires_minio
from storage_server import StorageServer, make_environment

CLOCK_COUNT = 10
JOB = [*make_job_arguments(CLOCK_COUNT, 0), "--shards", 6]
# Its one part has about 40 MB, which takes a multipart upload.
LARGE_JOB = ["--model", "integer", "--partitions", 2, "--clocks", 2, "--keys", 10**15,
             "--keys-per-unit", 420_000, "--shards", 1, "--workers", 2, "--servers", 2]
OUTPUT_URL = "s3://bucket/night 1"
MANIFEST_PATH = "/bucket/night 1/model/model.json"


@pytest.fixture
def storage(monkeypatch, tmp_path):
    with StorageServer() as server:
        server.requires_signature = True
        for name, value in make_environment(server.url, XDG_STATE_HOME=str(tmp_path)).items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture
def start_cluster(start_spotps, tmp_path):
    """start_cluster(server_environment) returns the coordinator's address and the servers."""
    def start(server_environment=None):
        host = allocate_loopback_host()
        connection = ["--coordinators", f"{host}:7001"]
        start_spotps("coordinator", "--listen", f"{host}:7001", *connection,
                     "--data-directory", tmp_path / "coordinator")
        servers = [start_spotps("server", "--listen", f"{host}:0", *connection, "--machine", index,
                                "--data-directory", tmp_path / f"server-{index}",
                                environment=server_environment) for index in range(3)]
        start_spotps("worker", *connection)
        return connection[1], servers
    return start


class RequestHold:
    """Delays the PUT requests whose path ends with suffix, from the first until release."""

    def __init__(self, storage, suffix):
        self.is_holding = True
        self.held_count = 0
        self.released = threading.Event()

        def hold_request(request):
            if self.is_holding and request.command == "PUT" and request.path.endswith(suffix):
                self.held_count += 1
                self.released.wait(120)
        storage.select_request_fault = hold_request

    def wait_for_requests(self, count=1):
        """Lets later requests pass."""
        wait_until(lambda: self.held_count >= count, "the held requests")
        self.is_holding = False


def list_part_names(storage):
    manifest = json.loads(storage.objects[MANIFEST_PATH][0])
    return [part["file"] for part in manifest["tables"][0]["parts"]]


def check_bucket_result(storage, directory, prefix="/bucket/night 1/"):
    """Checks a download of the output, which must be a valid local output."""
    for path, (contents, _) in list(storage.objects.items()):
        if path.startswith(prefix):
            local_path = directory / "download" / path.removeprefix(prefix)
            local_path.parent.mkdir(parents=True, exist_ok=True)
            local_path.write_bytes(contents)
    check_job_result(directory / "download", CLOCK_COUNT)


def seal_job(storage, command):
    """Leaves the job sealed. A server that lags at the seal would get no shard to export."""
    storage.select_request_fault = \
        lambda request: (403, "AccessDenied") if ".npy" in request.path else None
    assert "cannot write" in run_spotps(*command, check=False).stderr
    time.sleep(1)


def test_other_replicas_replace_a_failed_upload(storage, start_cluster, tmp_path):
    def refuse_first_server(request):
        if request.command != "PUT" or "-server0." not in request.path:
            return None
        # The submitter checks the size of each part that it accepts.
        wait_until(lambda: len(checked_paths) >= 4, "the other servers' parts")
        return 403, "AccessDenied"

    def select_fault(request):
        if request.command == "GET" and request.path.endswith(".npy"):
            checked_paths.add(request.path)
        return refuse_first_server(request)
    checked_paths = set()
    command = ["submit", "--coordinators", start_cluster()[0], *JOB, "--output", OUTPUT_URL]
    seal_job(storage, command)
    storage.select_request_fault = select_fault
    result = run_spotps(*command)
    assert "other servers write the shards of server" in result.stderr
    assert all(re.search(r"-server[12]\.", name) for name in list_part_names(storage))
    check_bucket_result(storage, tmp_path)


def test_backup_replaces_a_slow_upload_which_is_deleted(storage, start_cluster):
    """Each of the three shards has about 22 MB, which takes a multipart upload."""
    def hold_first_server(request):
        if request.command == "PUT" and "-server0." in request.path:
            released.wait(120)
    released = threading.Event()
    command = ["submit", "--coordinators", start_cluster()[0], "--model=integer", "--partitions=2",
               "--clocks=2", "--keys", 10**15, "--keys-per-unit=700000", "--shards=3",
               "--servers=3", "--output", OUTPUT_URL]
    seal_job(storage, command)
    storage.select_request_fault = hold_first_server
    result = run_spotps(*command)
    assert "also writes shard" in result.stderr and "warning" not in result.stderr
    names = list_part_names(storage)
    assert len(names) == 3 and all(re.search(r"-server[12]\.", name) for name in names)
    wait_until(lambda: not storage.uploads, "the deletion of the slow upload")
    released.set()
    assert run_spotps("export", "--model", f"{OUTPUT_URL}/model").stdout.count("\n") > 2_700_000


def test_servers_upload_through_latency_errors_and_expiring_tokens(storage, tmp_path):
    generator = random.Random(1)
    part_requests = []

    def select_fault(request):
        time.sleep(generator.uniform(0.03, 0.1))
        if request.command == "PUT" and request.path.endswith(".npy"):
            part_requests.append(request.path)
            if len(part_requests) == 1:
                storage.token_expiration_times.clear()
                return None
        return generator.choice([None] * 12 + ["unavailable", "disconnect", "drop_response"])
    storage.select_request_fault = select_fault
    with CredentialServer(storage) as issuer:
        environment = os.environ | issuer.make_instance_environment()
        run_spotps("train", *JOB, "--output", OUTPUT_URL, cwd=tmp_path, env=environment)
        repetition = run_spotps("train", *JOB, "--output", OUTPUT_URL, check=False, env=environment)
        refusal = run_spotps("train", *JOB, "--staleness", 7, "--output", OUTPUT_URL, check=False,
                             env=environment)
    assert repetition.returncode == 0 and "already published" in repetition.stderr
    assert refusal.returncode == 1 and "already exists" in refusal.stderr
    assert not (tmp_path / "s3:").exists()
    assert storage.expired_request_count > 0
    assert all("-server" in name for name in list_part_names(storage))
    assert len(storage.objects) == len(list_part_names(storage)) + 3
    check_bucket_result(storage, tmp_path)


def test_a_multipart_upload_survives_a_stall_and_lost_responses(storage):
    request_counts = collections.Counter()
    finished = threading.Event()

    def select_fault(request):
        if "uploadId" not in request.path:
            return None
        request_counts[request.command] += 1
        fault = {("PUT", 1): "disconnect", ("PUT", 2): "drop_response", ("POST", 1): "late_error",
                 ("POST", 2): "drop_response"}.get((request.command,
                                                    request_counts[request.command]))
        if fault == "disconnect":
            finished.wait(120)
        return fault
    storage.select_request_fault = select_fault
    run_spotps("train", *LARGE_JOB, "--output", OUTPUT_URL)
    finished.set()
    assert request_counts == {"PUT": 5, "POST": 3}
    assert run_spotps("export", "--model", f"{OUTPUT_URL}/model").stdout.count("\n") > 1_600_000


@pytest.mark.parametrize("cause", ["credentials", "endpoint"])
def test_the_submitter_writes_for_servers_without_access(storage, start_cluster, tmp_path, cause):
    with StorageServer() as other_storage:
        address, _ = start_cluster({"AWS_ACCESS_KEY_ID": ""} if cause == "credentials" else
                                   {"AWS_ENDPOINT_URL_S3": other_storage.url})
        result = run_spotps("submit", "--coordinators", address, *JOB, "--output", OUTPUT_URL)
        assert other_storage.objects == {}
    assert "pass through this machine" in result.stderr
    assert all("-submitter-" in name for name in list_part_names(storage))
    check_bucket_result(storage, tmp_path)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_server_is_lost_during_its_upload(storage, start_cluster, start_spotps, tmp_path,
                                            signal_number):
    address, servers = start_cluster()
    hold = RequestHold(storage, ".npy")
    submitter = start_spotps("submit", "--coordinators", address, *JOB, "--output", OUTPUT_URL)
    hold.wait_for_requests(6)
    servers[0].send_signal(signal_number)
    hold.released.set()
    submitter.wait_for_success()
    assert len(storage.objects) == len(list_part_names(storage)) + 3
    check_bucket_result(storage, tmp_path)


@pytest.mark.parametrize("suffix", [".npy", "commits.tsv", "model.json"])
def test_delayed_writes_of_a_dead_submitter_change_nothing(storage, start_cluster, start_spotps,
                                                           tmp_path, suffix):
    command = ["submit", "--coordinators", start_cluster()[0], *JOB, "--output", OUTPUT_URL]
    hold = RequestHold(storage, suffix)
    submitter = start_spotps(*command)
    hold.wait_for_requests()
    submitter.kill()
    assert MANIFEST_PATH not in storage.objects
    run_spotps(*command, "--work-directory", tmp_path / "other-machine")
    objects = dict(storage.objects)
    hold.released.set()
    check_bucket_result(storage, tmp_path)
    assert objects.items() <= storage.objects.items()


def test_a_submitter_dies_after_publishing(storage, start_cluster, start_spotps, tmp_path):
    address, _ = start_cluster()
    command = ["submit", "--coordinators", address, *JOB, "--output", OUTPUT_URL]
    hold = RequestHold(storage, "model.json")
    submitter = start_spotps(*command)
    hold.wait_for_requests()
    submitter.kill()
    hold.released.set()
    wait_until(lambda: MANIFEST_PATH in storage.objects, "the manifest")
    run_spotps(*command)
    assert get_status(address)["phase"] == "exported"
    check_bucket_result(storage, tmp_path)


def test_a_model_is_not_replaced_by_another_job(storage, start_cluster, start_spotps, tmp_path):
    command = ["submit", "--coordinators", start_cluster()[0], *JOB, "--output"]
    hold = RequestHold(storage, "model.json")
    submitter = start_spotps(*command, OUTPUT_URL)
    hold.wait_for_requests()
    run_spotps("train", *JOB, "--output", OUTPUT_URL, "--work-directory", tmp_path / "other-job")
    hold.released.set()
    assert submitter.wait_for_exit() == 1
    job_id = re.search(r"with --job-id (\d+) and another --output", submitter.read_log())[1]
    check_bucket_result(storage, tmp_path)
    run_spotps(*command, tmp_path / "out", "--job-id", job_id)
    check_job_result(tmp_path / "out", CLOCK_COUNT)


@pytest.mark.parametrize("suffix, is_published", [("report.json", False), ("model.json", True)])
def test_cancel_says_whether_the_model_may_exist(storage, start_cluster, start_spotps, suffix,
                                                 is_published):
    address, _ = start_cluster()
    hold = RequestHold(storage, suffix)
    submitter = start_spotps("submit", "--coordinators", address, *JOB, "--output", OUTPUT_URL)
    hold.wait_for_requests()
    result = run_spotps("cancel", "--coordinators", address)
    hold.released.set()
    assert submitter.wait_for_exit() == (0 if is_published else 5)
    assert ("may exist" in result.stdout + result.stderr) == is_published
    assert (MANIFEST_PATH in storage.objects) == is_published


def test_a_wait_for_the_coordinator_during_the_export_is_logged(storage, start_cluster,
                                                                start_spotps, background_processes):
    address, _ = start_cluster()
    coordinator = background_processes[0]
    hold = RequestHold(storage, "report.json")
    submitter = start_spotps("submit", "--coordinators", address, *JOB, "--output", OUTPUT_URL)
    hold.wait_for_requests()
    pause_processes([coordinator.pid])
    hold.released.set()
    wait_until(lambda: f"{address} did not answer" in
               submitter.read_log().partition("exporting the model")[2], "the warning")
    coordinator.send_signal(signal.SIGCONT)
    submitter.wait_for_success()
    assert MANIFEST_PATH in storage.objects


def test_a_bucket_without_write_permission_is_refused_before_training(storage):
    storage.select_request_fault = lambda request: "deny" if request.command == "PUT" else None
    result = run_spotps("train", *JOB, "--output", OUTPUT_URL, check=False)
    assert result.returncode == 1
    assert "AccessDenied" in result.stderr and "partitions" not in result.stderr


def test_a_rejected_model_has_another_manifest(storage):
    result = run_spotps("train", "--data", "synthetic:rows=2000", "--output", OUTPUT_URL,
                        "--validation", "synthetic:rows=100", "--max-validation-loss", 0.001,
                        check=False)
    assert result.returncode == 3
    assert MANIFEST_PATH not in storage.objects
    assert read_export(result.stderr.partition("The rejected model is ")[2].strip(), float)


@pytest.mark.parametrize("server_type", ["mock", pytest.param("minio", marks=requires_minio)])
def test_two_nights_in_a_bucket(storage, start_process, monkeypatch, tmp_path, server_type):
    if server_type == "minio":
        for name, value in MinioServer(start_process, tmp_path).environment.items():
            monkeypatch.setenv(name, value)
    validation_path = tmp_path / "validation.tsv"
    run_spotps("generate", "--rows", 3000, "--held-out", "--output", validation_path)
    arguments = ["train", "--model", "fm", "--admission-count", 2, "--validation", validation_path]
    run_spotps(*arguments, "--data", "synthetic:rows=20000", "--output", OUTPUT_URL)
    result = run_spotps(*arguments, "--data", "synthetic:rows=5000,first_row=20000",
                        "--init-model", f"{OUTPUT_URL}/model", "--output", "s3://bucket/night+2/")
    model_url = "s3://bucket/night+2/model"
    [first_rows], [second_rows] = (read_export(url, float).values()
                                   for url in [f"{OUTPUT_URL}/model", model_url])
    assert first_rows.keys() < second_rows.keys()
    # The gate has scored rows from the servers; they must be those of the published files.
    predictions = np.array(run_spotps("predict", "--model", model_url, "--data", validation_path)
                           .stdout.split(), dtype=float)
    labels = np.array([line[0] == "1" for line in validation_path.read_text().splitlines()])
    loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    reported_loss = float(result.stderr.partition("Validation log-loss ")[2].split()[0])
    assert reported_loss == pytest.approx(loss, abs=1e-5)


def test_python_publishes_and_loads_a_model(storage, tmp_path):
    job = spotps.Job([spotps.Table("counts", "int64")], partition_count=2, clock_count=2)
    with pytest.raises(ValueError, match="work_directory"):
        spotps.LocalCluster(job, OUTPUT_URL)
    with spotps.LocalCluster(job, OUTPUT_URL, work_directory=tmp_path / "work") as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                unit.update("counts", [7], [[1]])
                unit.push()
        assert cluster.wait()["counts"].lookup([7, 8]).tolist() == [[4], [0]]
        assert cluster.read_report()["unit_count"] == 4


@requires_minio
def test_minio_assembles_parts_and_keeps_an_existing_manifest(start_process, tmp_path):
    minio = MinioServer(start_process, tmp_path)
    environment = os.environ | minio.environment
    run_spotps("train", *LARGE_JOB, "--output", OUTPUT_URL, "--work-directory", tmp_path / "work",
               env=environment)
    assert minio.send_request("PUT", MANIFEST_PATH, b"{}", {"If-None-Match": "*"})[0] == 412
    assert b"-server" in minio.send_request("GET", MANIFEST_PATH)[1]
    export = run_spotps("export", "--model", f"{OUTPUT_URL}/model", env=environment)
    assert export.stdout.count("\n") > 1_600_000
