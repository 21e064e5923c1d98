"""Which commands are given a job or a published model, and what a resume needs."""

import gzip
import itertools
import json
import os
import random
import re
import shutil
import signal
import stat
import subprocess
import sys
import threading
from urllib.parse import parse_qs, urlsplit

import pytest

from harness import SPOTPS_BINARY, run_spotps, wait_until
from input_files import generate_criteo_text
from job_commands import JobCluster, RequestBarrier, make_rows, read_json_object, \
    read_key_counts, use_storage
from storage_server import StorageServer

CUSTOM_JOB = ["--model", "custom", "--table", "counts:int64:1:add", "--partitions", 1, "--clocks",
              1]
WORKER_PROGRAM = """
import sys, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.update("counts", [int(sys.argv[1])], [1])
        unit.push()
"""
SECRET_URL = "http://user:secret-password@{}/day?signature=secret-signature"


@pytest.fixture
def storage(monkeypatch, tmp_path):
    """Serves /export?day=N as the object /day-N."""
    def select_day(request):
        if days := parse_qs(urlsplit(request.path).query).get("day"):
            request.path = f"/day-{days[0]}"

    with StorageServer() as server:
        use_storage(server, monkeypatch, tmp_path)
        server.select_request_fault = select_day
        yield server


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


@pytest.fixture
def make_arguments(tmp_path):
    return lambda *locations: ["--model", "integer", "--data", *locations, "--output",
                               tmp_path / "out"]


def write_parts(directory, row_counts, encode=gzip.compress):
    """part-N has the key N."""
    directory.mkdir()
    for index, row_count in enumerate(row_counts):
        (directory / f"part-{index}").write_bytes(encode(make_rows(index, row_count)))
    return directory


def test_custom_job_without_data_is_not_given_to_the_next_night(cluster, start_process, tmp_path):
    cluster.abandon_job(*CUSTOM_JOB, "--output", tmp_path / "day-1")
    start_process([sys.executable, "-c", WORKER_PROGRAM, 1],
                  {"SPOTPS_COORDINATORS": cluster.address}).wait_for_success()
    assert cluster.run_submitter(*CUSTOM_JOB, "--output", tmp_path / "day-2").wait_for_exit() == 6
    cluster.run_submitter(*CUSTOM_JOB, "--output", tmp_path / "day-1").wait_for_success()
    assert read_key_counts(tmp_path / "day-1") == {1: 1}


def test_other_worker_command_has_not_published_the_model(tmp_path):
    (tmp_path / "worker.py").write_text(WORKER_PROGRAM)

    def train_day(day):
        return run_spotps("train", *CUSTOM_JOB, "--workers", 1, "--coordinator-count", 1,
                          "--worker-command", f"{sys.executable} {tmp_path}/worker.py {day}",
                          "--output", tmp_path / "out", check=False)

    assert train_day(1).returncode == 0
    refusal = train_day(2)
    assert refusal.returncode == 1 and "--worker-command" in refusal.stderr
    assert "already published" in train_day(1).stderr


def test_other_query_is_not_given_the_sealed_job(storage, cluster, make_arguments, tmp_path):
    storage.put_object("/day-1", make_rows(1))
    cluster.seal_job(*make_arguments(f"{storage.url}/export?day=1&X-Amz-Signature=old"))
    next_night = cluster.run_submitter(*make_arguments(f"{storage.url}/export?day=2"))
    assert next_night.wait_for_exit() == 6 and not (tmp_path / "out" / "model").exists()
    cluster.run_submitter(
        *make_arguments(f"{storage.url}/export?X-Amz-Signature=new&day=1")).wait_for_success()


def test_other_query_has_not_published_the_model(storage, cluster, make_arguments, tmp_path):
    def run_job(query):
        return cluster.run_job(*make_arguments(f"{storage.url}/export?{query}")).wait_for_exit()

    for day in (1, 2):
        storage.objects[f"/day-{day}"] = (make_rows(day), "")  # Without a version.
    assert run_job("day=1&sv=1&se=monday&sig=old") == 0
    assert run_job("day=2&sv=1&se=monday&sig=old") == 1
    assert run_job("day=1&sv=1&se=tuesday&sig=new") == 0


def test_model_of_release_0_3_0_is_recognized(storage, cluster):
    storage.put_object("/bucket/day/part", make_rows(1))
    arguments = ["--model", "integer", "--data", "s3://bucket/day/", "--output", "s3://bucket/out"]
    cluster.run_job(*arguments).wait_for_success()
    manifest = read_json_object(storage, "/bucket/out/model/model.json")
    del manifest["checksum"]
    # What release 0.3.0 has recorded for this command.
    manifest["job_settings"] = {"input-fingerprint": "cde24c796e272455",
                                "options-fingerprint": "78645fbe6dfb96b0"}
    storage.put_object("/bucket/out/model/model.json", json.dumps(manifest).encode())
    assert "already published" in cluster.run_submitter(*arguments).read_log()
    assert cluster.run_submitter(*arguments, "--seed", 2).wait_for_exit() == 1


def test_urls_of_which_one_has_no_rows_are_resumed(storage, cluster, make_arguments, tmp_path):
    for day, row_count in enumerate([10, 0, 20]):
        storage.put_object(f"/day-{day}", gzip.compress(make_rows(day, row_count)))
    arguments = make_arguments(*[f"{storage.url}/export?day={day}" for day in range(3)])
    cluster.seal_job(*arguments)
    cluster.run_submitter(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10, 2: 20}


def test_night_continues_the_model_that_is_published_during_its_planning(storage, cluster,
                                                                         tmp_path):
    def make_night(day):
        storage.put_object(f"/day-{day}", make_rows(day))
        return ["--model", "integer", "--data", f"{storage.url}/day-{day}", "--init-model",
                tmp_path / "models/*/model", "--output", tmp_path / f"models/{day}"]

    cluster.run_job(*make_night(1)).wait_for_success()
    # The listing, which reads one byte, precedes the selection of the model.
    storage.select_request_fault = barrier = RequestBarrier(
        lambda request: request.path == "/day-3" and request.headers["Range"] != "bytes=0-0")
    last_night = cluster.start_submitter(*make_night(3))
    barrier.wait_for_request()
    cluster.run_job(*make_night(2)).wait_for_success()
    barrier.release_requests()
    cluster.start_worker()
    last_night.wait_for_success()
    assert read_key_counts(tmp_path / "models/3") == {1: 10, 2: 10, 3: 10}


@pytest.mark.parametrize("earlier_days", [[], [1]], ids=["new cluster", "used cluster"])
def test_night_continues_the_model_that_is_published_after_its_last_listing(
        storage, cluster, tmp_path, earlier_days):
    def make_night(day):
        (tmp_path / f"day-{day}").write_bytes(make_rows(day))
        return ["--model", "integer", "--data", tmp_path / f"day-{day}", "--init-model",
                "s3://bucket/models/*/model", "--output", f"s3://bucket/models/{day}"]

    for day in earlier_days:
        cluster.run_job(*make_night(day)).wait_for_success()
    # The pattern is evaluated before and after the planning. Of each evaluation's two listings,
    # only the first can have matches.
    listing_numbers = itertools.count(1)
    storage.select_request_fault = barrier = RequestBarrier(
        lambda request: request.path.endswith("/model/model/model.json")
        and next(listing_numbers) == 2)
    last_night = cluster.start_submitter(*make_night(3))
    barrier.wait_for_request()
    last_night.send_signal(signal.SIGSTOP)
    barrier.release_requests()
    cluster.run_job(*make_night(2)).wait_for_success()
    last_night.send_signal(signal.SIGCONT)
    cluster.start_worker()
    last_night.wait_for_success()
    assert read_key_counts("s3://bucket/models/3") == dict.fromkeys([*earlier_days, 2, 3], 10)


def test_other_order_of_the_locations_is_other_input(cluster, make_arguments, tmp_path):
    directory = write_parts(tmp_path / "input", [10, 20], encode=bytes)
    paths = [directory / "part-1", directory / "part-0"]
    cluster.seal_job(*make_arguments(*paths))
    for locations in (paths[::-1], [directory], [paths[0], directory]):
        assert cluster.run_submitter(*make_arguments(*locations)).wait_for_exit() == 6
    cluster.run_submitter(*make_arguments(*paths)).wait_for_success()


def test_other_output_does_not_take_the_job_of_an_exporting_submitter(storage, cluster, tmp_path):
    arguments = ["--model", "integer", "--data", write_parts(tmp_path / "input", [10], bytes)]
    storage.select_request_fault = barrier = RequestBarrier(
        lambda request: request.command == "PUT" and "report" in request.path)
    submitter = cluster.start_submitter(*arguments, "--output", "s3://bucket/out")
    cluster.start_worker()
    barrier.wait_for_request()
    second_submitter = cluster.run_submitter(*arguments, "--output", tmp_path / "other")
    barrier.release_requests()
    assert submitter.wait_for_exit() == 0
    assert second_submitter.wait_for_exit() == 6


@pytest.mark.parametrize("max_loss, expected_status", [(10, 0), (1e-9, 3)])
def test_other_output_leaves_the_job_to_its_returning_command(storage, cluster, tmp_path, max_loss,
                                                              expected_status):
    (tmp_path / "input").write_bytes(b"1 1:1\n0 2:1\n" * 1000)
    arguments = ["--data", tmp_path / "input", "--validation", tmp_path / "input", "--output"]
    cluster.seal_job(*arguments, "s3://bucket/out")

    def make_barrier(prefix):
        return RequestBarrier(lambda request: request.command == "PUT" and prefix in request.path)

    other_barrier, own_barrier = make_barrier("/other/report"), make_barrier("/out/report")
    storage.select_request_fault = lambda request: other_barrier(request) or own_barrier(request)
    other_submitter = cluster.start_submitter(*arguments, "s3://bucket/other",
                                              "--max-validation-loss", max_loss,
                                              *cluster.get_job_id_arguments())
    other_barrier.wait_for_request()
    own_submitter = cluster.start_submitter(*arguments, "s3://bucket/out")
    own_barrier.wait_for_request()
    other_barrier.release_requests()
    assert other_submitter.wait_for_exit() == expected_status
    own_barrier.release_requests()
    own_submitter.wait_for_success()
    cluster.wait_for_phase("exported")


def test_first_night_finishes_with_an_output_outside_its_pattern(cluster, tmp_path):
    arguments = ["--model", "integer", "--data", write_parts(tmp_path / "input", [10]),
                 "--init-model", tmp_path / "models/*/model", "--output"]
    assert cluster.run_submitter(*arguments, tmp_path / "other").wait_for_exit() == 1
    cluster.seal_job(*arguments, tmp_path / "models/1")
    cluster.run_submitter(*arguments, tmp_path / "other",
                          *cluster.get_job_id_arguments()).wait_for_success()
    assert read_key_counts(tmp_path / "other") == {0: 10}


@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["text", "gzip"])
def test_command_on_a_copy_does_not_redirect_the_running_job(cluster, make_arguments, tmp_path,
                                                             encode):
    arguments = make_arguments(write_parts(tmp_path / "input", [10, 20], encode))
    copy = shutil.copytree(tmp_path / "input", tmp_path / "copy")
    cluster.abandon_job(*arguments)
    submitter = cluster.start_submitter("--model", "integer", "--data", copy, "--output",
                                        tmp_path / "other", *cluster.get_job_id_arguments())
    wait_until(lambda: "resuming job" in submitter.read_log(), "the resume")
    submitter.kill()
    shutil.rmtree(copy)
    (tmp_path / "input" / "part-2").write_bytes(encode(make_rows(2)))
    cluster.run_job(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10, 1: 20}


@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["text", "gzip"])
@pytest.mark.parametrize("is_moved_back", [False, True])
def test_moved_input_resumes_the_job(cluster, make_arguments, tmp_path, encode, is_moved_back):
    directory = write_parts(tmp_path / "input", [10, 20], encode)
    cluster.abandon_job(*make_arguments(directory))
    job_id_arguments = cluster.get_job_id_arguments()
    for name in ["moved", "input"][:1 + is_moved_back]:
        directory = directory.rename(tmp_path / name)
        assert cluster.run_submitter(*make_arguments(directory)).wait_for_exit() == 6
        submitter = cluster.start_submitter(*make_arguments(directory), *job_id_arguments)
        wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running())
        assert submitter.is_running()
        submitter.kill()
    cluster.run_job(*make_arguments(directory), *job_id_arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10, 1: 20}


@pytest.mark.parametrize("directory_name, key", [("moved/day=1", 2), ("day=2", 1)])
def test_file_with_other_rows_or_partitions_has_not_been_moved(cluster, make_arguments, tmp_path,
                                                               directory_name, key):
    for name, row_key in [("day=1", 1), (directory_name, key)]:
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "part").write_bytes(make_rows(row_key))
    cluster.seal_job(*make_arguments(tmp_path / "day=1"))
    assert cluster.run_submitter(*make_arguments(tmp_path / directory_name)).wait_for_exit() == 6


def test_listing_with_a_moved_and_a_new_file_is_other_input(cluster, make_arguments, tmp_path):
    directory = write_parts(tmp_path / "day-1", [10], encode=bytes)
    arguments = make_arguments(tmp_path / "day-*" / "part-*")
    cluster.seal_job(*arguments)
    new_path = directory.rename(tmp_path / "day-2") / "part-1"
    new_path.write_bytes(make_rows(1))
    submitter = cluster.run_submitter(*arguments)
    assert submitter.wait_for_exit() == 6
    assert "lacks 1 of its 1 files and has new ones" in submitter.read_log()
    cluster.run_submitter(*arguments, *cluster.get_job_id_arguments()).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10}


def test_job_with_two_paths_of_a_file_finishes_with_another_output(cluster, tmp_path):
    """Release 0.3.0 has planned such jobs."""
    directory = write_parts(tmp_path / "input", [10], encode=bytes)
    shutil.copy2(directory / "part-0", directory / "link")
    arguments = ["--model", "integer", "--data", directory, "--output"]
    cluster.seal_job(*arguments, tmp_path / "out")
    (directory / "link").unlink()
    (directory / "link").symlink_to("part-0")
    cluster.run_submitter(*arguments, tmp_path / "other",
                          *cluster.get_job_id_arguments()).wait_for_success()


def test_job_that_has_inherited_less_finishes_with_another_output(cluster, tmp_path):
    """Release 0.2.0 has not recorded what a warm start inherits."""
    (tmp_path / "input").write_bytes(b"1 1:1\n0 2:1\n" * 1000)
    arguments = ["--data", tmp_path / "input", "--epochs", 1]
    cluster.run_job(*arguments, "--admission-count", 2, "--output",
                    tmp_path / "initial").wait_for_success()
    manifest_path = tmp_path / "initial" / "model" / "model.json"
    manifest_text = manifest_path.read_text()
    manifest = json.loads(manifest_text)
    del manifest["checksum"], manifest["job_settings"]["admission-count"]
    manifest_path.write_text(json.dumps(manifest))
    arguments += ["--init-model", manifest_path.parent, "--output"]
    cluster.seal_job(*arguments, tmp_path / "out")
    manifest_path.write_text(manifest_text)
    arguments += [tmp_path / "other", *cluster.get_job_id_arguments()]
    assert cluster.run_submitter(*arguments, "--admission-count", 3).wait_for_exit() == 6
    cluster.run_submitter(*arguments).wait_for_success()


@pytest.mark.parametrize("encode", [bytes, lambda rows: gzip.compress(rows, 0, mtime=0)],
                         ids=["text", "gzip"])
def test_other_bytes_with_the_same_size_and_time_have_not_been_published(
        cluster, make_arguments, tmp_path, encode):
    directory = write_parts(tmp_path / "input", [10, 0, 20], encode)
    (directory / "link").symlink_to("part-2")

    def run_with_key(key):
        (directory / "part-0").write_bytes(encode(make_rows(key)))
        os.utime(directory / "part-0", (1e9, 1e9))
        return cluster.run_job(*make_arguments(directory)).wait_for_exit()

    assert [run_with_key(key) for key in (5, 6, 5)] == [0, 1, 0]


def test_file_without_rows_is_not_a_new_file(cluster, make_arguments, tmp_path):
    arguments = make_arguments(write_parts(tmp_path / "input", [10, 0, 20]))
    cluster.seal_job(*arguments)
    (tmp_path / "input" / "part-0").unlink()
    cluster.run_submitter(*arguments).wait_for_success()


@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["text", "gzip"])
def test_file_that_has_gained_its_first_rows_has_changed(cluster, make_arguments, tmp_path, encode):
    arguments = make_arguments(write_parts(tmp_path / "input", [10, 0], encode))
    cluster.seal_job(*arguments)
    (tmp_path / "input" / "part-1").write_bytes(encode(make_rows(1)))
    refusal = cluster.run_submitter(*arguments)
    assert refusal.wait_for_exit() == 6 and "part-1 changed" in refusal.read_log()


def test_file_that_changes_after_it_was_read_is_an_error(cluster, make_arguments, tmp_path):
    arguments = make_arguments(write_parts(tmp_path / "input", [10, 20]))
    path = tmp_path / "input" / "part-0"
    submitter = cluster.start_submitter(*arguments)
    cluster.wait_for_phase("running")  # The workers read only the conversion.
    contents = path.read_bytes()
    path.write_bytes(gzip.compress(make_rows(7, 5000)))
    cluster.start_worker()
    assert submitter.wait_for_exit() == 1
    for expected_text in [f"{path} changed", "Restore the file", "spotps cancel"]:
        assert expected_text in submitter.read_log()
    assert cluster.get_status()["phase"] == "sealed"
    path.write_bytes(contents)
    cluster.run_submitter(*arguments).wait_for_success()


@pytest.mark.parametrize("fault", [(403, "AccessDenied"), (400, "ExpiredToken")], ids=str)
def test_gate_accepts_a_sealed_job_whose_url_has_expired(storage, cluster, tmp_path, fault):
    storage.put_object("/day", generate_criteo_text(5000).encode())
    arguments = ["--data", f"{storage.url}/day?X-Amz-Signature=1", "--output", tmp_path / "out"]
    cluster.seal_job(*arguments)
    storage.select_fault = lambda: fault
    cluster.run_submitter(*arguments).wait_for_success()


def test_sealed_job_finishes_if_deleted_objects_are_denied(storage, cluster, make_arguments):
    storage.put_object("/bucket/day/part", make_rows(1))
    cluster.seal_job(*make_arguments("s3://bucket/day/"))
    storage.objects.clear()
    storage.select_fault = lambda: "deny_absent_key"
    cluster.run_submitter(*make_arguments("s3://bucket/day/")).wait_for_success()


def test_resume_waits_for_the_coordinator_before_it_needs_input(cluster, make_arguments, tmp_path):
    arguments = make_arguments(write_parts(tmp_path / "input", [10]))
    cluster.seal_job(*arguments)
    shutil.rmtree(tmp_path / "input")
    cluster.coordinator.kill()
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "cannot open" in submitter.read_log(), "a new plan has failed")
    cluster.start_coordinator()
    submitter.wait_for_success()


def test_later_conversion_of_lost_input_is_adopted(cluster, make_arguments, tmp_path):
    """Among 500 files, a conversion of 1 MB exceeds its share of the bytes that are hashed."""
    arguments = make_arguments(write_parts(tmp_path / "input", [1] * 500))
    generator = random.Random(1)
    keys = [generator.randrange(1000, 2**60) for _ in range(100_000)]
    (tmp_path / "input" / "large").write_bytes(
        gzip.compress("".join(f"1 {key}:1\n" for key in keys).encode(), 1))
    cluster.abandon_job(*arguments)
    # This is what a resume leaves that ends after it has converted the input again.
    for path in (tmp_path / "out" / "converted-input").iterdir():
        path.write_bytes(path.read_bytes())
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "resuming job" in submitter.read_log(), "the resume")
    cluster.start_worker()
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == dict.fromkeys([*range(500), *keys], 1)


@pytest.mark.parametrize("url", [SECRET_URL, SECRET_URL.partition("?")[0]])
def test_error_about_init_model_omits_secrets(storage, tmp_path, url):
    refusal = run_spotps("train", "--data", "synthetic:rows=100", "--output", tmp_path / "out",
                         "--init-model", url.format(urlsplit(storage.url).netloc), check=False)
    assert refusal.returncode == 1 and "--init-model http://" in refusal.stderr
    assert "secret-" not in refusal.stderr


@pytest.mark.parametrize("options", [[], ["--tls"]], ids=["plain", "tls"])
def test_other_users_cannot_read_the_secrets_of_a_url(storage, start_train, options):
    storage.put_object("/day", make_rows(1))
    train = start_train("--model", "integer", "--workers", 0, "--coordinator-count", 1, *options,
                        "--data", SECRET_URL.format(urlsplit(storage.url).netloc))
    train.wait_for_status(lambda status: status["phase"] == "running")
    train.kill()

    def list_readable_files(directory):
        for path in directory.iterdir():
            if path.is_dir() and path.stat().st_mode & (stat.S_IXGRP | stat.S_IXOTH):
                yield from list_readable_files(path)
            elif path.is_file() and path.stat().st_mode & (stat.S_IRGRP | stat.S_IROTH):
                yield path

    assert b"secret-" in (train.output_directory / "cluster" / "job.pb").read_bytes()
    assert [path for path in list_readable_files(train.output_directory)
            if b"secret-" in path.read_bytes()] == []


def sign_long_list(storage, directory, seed):
    """Returns the arguments of a job whose list of URLs is stored in --output."""
    generator = random.Random(seed)
    lines = ["[submit]"]
    for index in range(200):
        storage.put_object(f"/part-{index}", make_rows(1))
        lines.append(
            f"data = {storage.url}/part-{index}?Signature={generator.randbytes(3000).hex()}")
    (directory / "job.conf").write_text("\n".join(lines))
    return ["--config", directory / "job.conf", "--model", "integer", "--output", directory / "out"]


def test_long_list_of_signed_urls_is_encrypted_and_obeys_the_umask(storage, cluster, tmp_path):
    """Workers of another user must be able to open the file."""
    arguments = sign_long_list(storage, tmp_path, seed=1)
    cluster.abandon_job(*arguments)
    (list_path,) = (tmp_path / "out").glob(".workload-*")
    assert list_path.stat().st_mode & 0o044 == (tmp_path / "job.conf").stat().st_mode & 0o044
    zstd_magic = bytes.fromhex("28b52ffd")
    assert zstd_magic not in list_path.read_bytes()[:32]
    cluster.run_job(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 2000}
    assert not list_path.exists()


@pytest.mark.parametrize("status_code", [400, 403, 410])
def test_running_submitter_publishes_after_its_url_is_deleted(storage, cluster, tmp_path,
                                                              status_code):
    storage.put_object("/day", make_rows(1))
    submitter = cluster.start_submitter("--model", "integer", "--data", f"{storage.url}/day",
                                        "--output", tmp_path / "out")
    cluster.wait_for_phase("running")
    submitter.send_signal(signal.SIGSTOP)
    cluster.start_worker().wait_for_success()
    storage.select_request_fault = lambda request: (status_code, None)
    submitter.send_signal(signal.SIGCONT)
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_sealed_job_finishes_if_its_url_answers_410(storage, cluster, tmp_path):
    storage.put_object("/day", make_rows(1))
    arguments = ["--model", "integer", "--data", f"{storage.url}/day", "--output", tmp_path / "out"]
    cluster.seal_job(*arguments)
    storage.select_request_fault = lambda request: (410, None)
    cluster.run_submitter(*arguments).wait_for_success()


@pytest.mark.parametrize("output_name", ["day/out", "day"])
def test_files_of_an_output_below_the_data_are_no_input(cluster, tmp_path, output_name):
    (tmp_path / "day" / "logs").mkdir(parents=True)
    (tmp_path / "day" / "logs" / "clicks.gz").write_bytes(gzip.compress(make_rows(1)))
    arguments = ["--model", "integer", "--data", tmp_path / "day", "--output",
                 tmp_path / output_name]
    cluster.abandon_job(*arguments)
    cluster.run_command("cancel").check_returncode()
    assert any((tmp_path / output_name / "converted-input").iterdir())
    cluster.run_job(*arguments).wait_for_success()
    assert read_key_counts(tmp_path / output_name) == {1: 10}
    cluster.run_submitter(*arguments).wait_for_success()


def test_train_recognizes_its_model_below_the_data(tmp_path):
    (tmp_path / "clicks").write_bytes(make_rows(1))
    command = ["train", "--model", "integer", "--workers", 1, "--coordinator-count", 1, "--data",
               tmp_path, "--output", tmp_path / "out"]
    run_spotps(*command)
    assert "already published" in run_spotps(*command).stderr


def test_resumed_train_recognizes_its_model_below_the_data(start_train, tmp_path):
    day = write_parts(tmp_path / "day", [10], encode=bytes)
    arguments = ["--model", "integer", "--coordinator-count", 1, "--data", day]
    train = start_train(*arguments, "--workers", 0, output_directory=day / "out")
    train.wait_for_status(lambda status: status["phase"] == "running")
    train.kill()
    for _ in range(2):
        run_spotps("train", *arguments, "--workers", 1, "--output", train.output_directory)
    assert read_key_counts(train.output_directory) == {0: 10}


def test_published_command_is_recognized_with_a_renewed_token(storage, cluster, tmp_path):
    def run_with_token(token, rows):
        storage.put_object("/day", rows)
        return cluster.run_job("--model", "integer", "--data", f"{storage.url}/day?token={token}",
                               "--output", tmp_path / "out").wait_for_exit()

    assert run_with_token(1, make_rows(1)) == 0
    assert run_with_token(2, make_rows(1)) == 0
    assert run_with_token(3, make_rows(2)) == 1


def test_lost_list_of_urls_is_made_again_with_new_signatures(storage, cluster, tmp_path):
    cluster.abandon_job(*sign_long_list(storage, tmp_path, seed=1))
    shutil.rmtree(tmp_path / "out")
    arguments = sign_long_list(storage, tmp_path, seed=2)
    storage.put_object("/part-7", make_rows(2))
    assert cluster.run_submitter(*arguments).wait_for_exit() == 6
    storage.put_object("/part-7", make_rows(1))
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running())
    cluster.start_worker()
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 2000}


def run_training(*arguments):
    return run_spotps("train", "--workers", 1, "--servers", 2, *arguments, check=False).returncode


@pytest.mark.parametrize("preceding_row_count, following_row_count", [
    (0, 0), (0, 10_000), (10_000, 0), (10_000, 10_000), (800_000, 800_000)])
def test_other_query_with_the_same_etag_is_another_command(storage, tmp_path, preceding_row_count,
                                                           following_row_count):
    for day in (1, 2):
        rows = make_rows(7, preceding_row_count) + make_rows(day)
        storage.objects[f"/day-{day}"] = (rows + make_rows(7, following_row_count), '"v1"')
    assert [run_training("--model", "integer", "--data", f"{storage.url}/export?day={day}",
                         "--output", tmp_path / "out") for day in (1, 2)] == [0, 1]


@pytest.mark.parametrize("location, is_deleted", [("export?day=1", True), ("export", False)])
def test_other_query_with_the_same_etag_is_not_given_the_sealed_job(
        storage, cluster, make_arguments, tmp_path, location, is_deleted):
    for name, key in [("/export", 1), ("/day-1", 1), ("/day-2", 2)]:
        storage.objects[name] = (make_rows(key), '"v1"')
    cluster.seal_job(*make_arguments(f"{storage.url}/{location}"))
    first_day = storage.objects.pop("/day-1") if is_deleted else storage.objects["/day-1"]
    next_night = cluster.run_submitter(*make_arguments(f"{storage.url}/export?day=2"))
    assert next_night.wait_for_exit() == 6
    storage.objects["/day-1"] = first_day
    # The job has a hash only of a URL with a query.
    job_id_arguments = [] if "?" in location else cluster.get_job_id_arguments()
    cluster.run_submitter(*make_arguments(f"{storage.url}/export?day=1&token=2"),
                          *job_id_arguments).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10}


def make_padded_rows(key):
    return make_rows(7, 10_000) + make_rows(key) + make_rows(7, 10_000)


@pytest.mark.parametrize("location", ["export?day=1", "export?Signature=1"])
def test_sealed_job_with_a_deleted_url_is_not_given_to_another_query(
        storage, cluster, make_arguments, tmp_path, location):
    storage.objects = dict.fromkeys(["/export", "/day-1"], (make_padded_rows(1), '"v1"'))
    cluster.seal_job(*make_arguments(f"{storage.url}/{location}"))
    storage.objects = {"/day-2": (make_padded_rows(2), '"v1"')}
    next_night = cluster.run_submitter(*make_arguments(f"{storage.url}/export?day=2"))
    assert next_night.wait_for_exit() == 6
    cluster.run_submitter(*make_arguments(f"{storage.url}/{location}")).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10, 7: 20_000}


@pytest.mark.parametrize("tag", ["", '""', 'W/""'])
def test_url_without_a_version_is_compared_by_its_contents(storage, cluster, make_arguments, tag):
    arguments = make_arguments(f"{storage.url}/latest")

    def run_with_key(key):
        storage.objects["/latest"] = (make_padded_rows(key), tag)
        return cluster.run_submitter(*arguments).wait_for_exit()

    storage.objects["/latest"] = (make_padded_rows(1), tag)
    cluster.seal_job(*arguments)
    assert [run_with_key(key) for key in (2, 1, 1, 2)] == [6, 0, 0, 1]


def test_check_of_urls_without_a_version_holds_few_segments(storage, cluster, make_arguments):
    segment_bytes = 4 << 20
    max_segment_count = 32
    row = b"1 1:1".ljust(1023) + b"\n"
    paths = [f"/part-{index}" for index in range(16)]
    storage.objects = dict.fromkeys(paths, (row * (2 * segment_bytes // len(row) + 1), ""))
    submitter = cluster.start_submitter(*make_arguments(*[storage.url + path for path in paths]))
    cluster.wait_for_phase("running")
    submitter.send_signal(signal.SIGSTOP)
    cluster.start_worker().wait_for_success()
    segments = set()  # A slow request is repeated, with the same segment.
    has_exceeded_limit = threading.Event()

    def record_segment(request):
        offset = int(re.match(r"bytes=(\d+)", request.headers["Range"])[1])
        segments.add((request.path, offset // segment_bytes))
        if len(segments) > max_segment_count:
            has_exceeded_limit.set()
        return True

    storage.select_request_fault = barrier = RequestBarrier(record_segment)
    submitter.send_signal(signal.SIGCONT)
    barrier.wait_for_request()
    is_bounded = not has_exceeded_limit.wait(timeout=2)
    barrier.release_requests()
    submitter.wait_for_success()
    assert is_bounded and len(segments) == 3 * len(paths)


@pytest.mark.parametrize("query, expected_download_count", [
    ("token=1", 1), ("X-Amz-Signature=1&x-id=GetObject&response-content-disposition=inline", 0)])
def test_url_is_hashed_at_most_once(storage, cluster, make_arguments, query,
                                    expected_download_count):
    storage.put_object("/day", make_rows(1))
    arguments = make_arguments(f"{storage.url}/day?{query}")
    submitter = cluster.start_submitter(*arguments)
    cluster.wait_for_phase("running")
    submitter.kill()
    commands = [submitter, cluster.run_job(*arguments), cluster.run_submitter(*arguments)]
    log = "".join(command.read_log() for command in commands)
    assert "already published" in log and log.count("hashing") == expected_download_count


def test_token_of_a_url_without_an_etag_can_be_renewed(storage, cluster, make_arguments, tmp_path):
    def run_with_query(query):
        arguments = make_arguments(f"{storage.url}/export?{query}")
        return cluster.run_submitter(*arguments).wait_for_exit()

    for day in (1, 2):
        storage.objects[f"/day-{day}"] = (make_rows(day), "")
    cluster.seal_job(*make_arguments(f"{storage.url}/export?day=1&token=1"))
    queries = ["day=2&token=2", "day=1&token=2", "day=1&token=3", "day=2&token=3"]
    assert [run_with_query(query) for query in queries] == [6, 0, 0, 1]
    assert read_key_counts(tmp_path / "out") == {1: 10}


def test_job_without_a_sample_or_a_version_accepts_a_new_token(storage, cluster, make_arguments):
    storage.objects["/day"] = (make_rows(1), "")
    cluster.seal_job(*make_arguments(f"{storage.url}/day?Signature=1"))
    storage.select_request_fault = lambda request: None if "token" in request.path else "deny"
    cluster.run_submitter(*make_arguments(f"{storage.url}/day?token=2")).wait_for_success()


@pytest.mark.parametrize("tag", ['"v1"', ""])
def test_expired_url_of_an_earlier_release_is_renewed_only_with_the_job_id(storage, start_train,
                                                                           tag):
    for day in (1, 2):
        storage.objects[f"/day-{day}"] = (make_rows(day), tag)
    arguments = ["--model", "integer", "--coordinator-count", 1, "--data"]
    train = start_train(*arguments, f"{storage.url}/export?day=1&token=1", "--workers", 0)
    job_id = train.wait_for_status(lambda status: status["phase"] == "running")["job_id"]
    train.kill()
    spec_path = train.output_directory / "cluster" / "job.pb"
    hash_tag = b"\x81\x02"  # Of InputFile.url_content_hash, which no earlier release has.
    spec, hash_count = re.subn(b"(token=1.*?" + hash_tag + b").{8}",
                               lambda match: match[1] + bytes(8), spec_path.read_bytes(), 1, re.S)
    assert hash_count == 1
    spec_path.write_bytes(spec)
    select_day = storage.select_request_fault
    storage.select_request_fault = \
        lambda request: "deny" if "token=1" in request.path else select_day(request)
    for day in (2, 1):
        url = f"{storage.url}/export?day={day}&token=2"
        refusal = start_train(*arguments, url, "--workers", 1)
        assert refusal.wait_for_exit() == 6 and f"--job-id {job_id}" in refusal.read_log()
    start_train(*arguments, url, "--workers", 1, "--job-id", job_id).wait_for_success()
    assert read_key_counts(train.output_directory) == {1: 10}


def test_model_of_release_0_3_0_is_not_given_to_a_url_without_its_job_id(storage, cluster,
                                                                         make_arguments, tmp_path):
    for day in (1, 2):
        storage.objects[f"/day-{day}"] = (make_rows(day), '"v1"')
    cluster.run_job(*make_arguments(f"{storage.url}/export?day=1")).wait_for_success()
    manifest_path = tmp_path / "out" / "model" / "model.json"
    manifest = json.loads(manifest_path.read_text())
    del manifest["checksum"]
    manifest["job_settings"] = {name: manifest["job_settings"][name]
                                for name in ("input-fingerprint", "options-fingerprint")}
    manifest_path.write_text(json.dumps(manifest))
    for location in ("export?day=2", "export?day=1"):
        arguments = make_arguments(f"{storage.url}/{location}")
        refusal = cluster.run_submitter(*arguments)
        assert refusal.wait_for_exit() == 1
        assert f"--job-id {manifest['job_id']}" in refusal.read_log()
    cluster.run_submitter(*arguments, "--job-id", manifest["job_id"]).wait_for_success()


def test_renewed_token_of_the_data_needs_no_validation_url(storage, tmp_path):
    def run_with_token(token, validation_day=1):
        return run_training("--model", "lr", "--data", f"{storage.url}/input?token={token}",
                            "--validation", f"{storage.url}/export?day={validation_day}",
                            "--output", tmp_path / "out")

    for name in ("/input", "/day-1"):
        storage.put_object(name, b"1 1:1\n0 2:1\n" * 1000)
    assert run_with_token(1) == 0
    del storage.objects["/day-1"]
    assert [run_with_token(2), run_with_token(2, validation_day=2)] == [0, 1]


def test_published_command_needs_no_validation_url(storage, tmp_path):
    rows = b"1 1:1\n0 2:1\n" * 1000
    (tmp_path / "input").write_bytes(rows)
    storage.put_object("/validation", rows)
    arguments = ["--model", "lr", "--data", tmp_path / "input", "--output", tmp_path / "out",
                 "--validation", f"{storage.url}/validation?X-Amz-Signature=1&x-id=GetObject"]
    first_status = run_training(*arguments)
    storage.select_request_fault = lambda request: (403, None)
    assert [first_status, run_training(*arguments)] == [0, 0]


@pytest.mark.parametrize("validation", ["s3://bucket/day/input", "s3://bucket/day/"])
def test_files_of_a_bucket_output_below_the_data_are_no_input(storage, validation):
    storage.put_object("/bucket/day/input", b"1 1:1\n0 2:1\n" * 1000)
    arguments = ["--model", "lr", "--data", "s3://bucket/day/", "--output", "s3://bucket/day/out",
                 "--validation", validation]
    first_status = run_training(*arguments, "--max-validation-loss", 1e-9)
    assert [first_status, run_training(*arguments)] == [3, 0]


def test_only_reports_with_a_job_id_are_no_input(storage):
    for name in ("commits-20270109.tsv", "commits-9876543210987654321.tsv",
                 "report-9876543210987654321.json"):
        storage.put_object(f"/bucket/day/{name}", make_rows(1))
    assert run_training("--model", "integer", "--data", "s3://bucket/day/", "--output",
                        "s3://bucket/day") == 0
    assert read_json_object(storage, "/bucket/day/model/model.json")["example_count"] == 10


def test_files_of_an_output_below_the_validation_are_no_input(tmp_path):
    (tmp_path / "held-out").mkdir()
    for path in (tmp_path / "input", tmp_path / "held-out" / "part"):
        path.write_bytes(gzip.compress(b"1 1:1\n0 2:1\n" * 1000))
    output = tmp_path / "held-out" / "out"
    assert run_training("--model", "lr", "--data", tmp_path / "input", "--validation",
                        tmp_path / "held-out", "--output", output) == 0
    assert json.loads((output / "report.json").read_text())["validation_example_count"] == 2000


@pytest.mark.parametrize("next_night", [1, 2], ids=["repetition", "next night"])
def test_train_that_is_killed_in_its_cleanup_blocks_no_later_command(
        storage, start_spotps, tmp_path, next_night):
    def make_command(night):
        return ["train", "--model", "integer", "--data", "s3://bucket/input", "--workers", 1,
                "--coordinator-count", 1, "--output", f"s3://bucket/models/{night}",
                "--work-directory", tmp_path / "work"]

    storage.put_object("/bucket/input", make_rows(1))
    barrier = RequestBarrier(lambda request: "report.json" in request.path)
    storage.select_request_fault = barrier
    train = start_spotps(*make_command(1))
    barrier.wait_for_request()
    state_directory = tmp_path / "work" / "cluster"
    for index in range(20_000):  # These prolong the deletion.
        (state_directory / "server-0" / f"padding-{index}").touch()
    barrier.release_requests()
    wait_until(lambda: not (state_directory / "layout.json").exists(), "the deletion has begun")
    train.kill()
    run_spotps(*make_command(next_night))
    assert not state_directory.exists()


@pytest.fixture
def fault_environment(tmp_path):
    return {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
            "DISK_FAULT_DIRECTORY": str(tmp_path)}


@pytest.fixture
def start_hung_export(fault_environment, make_arguments, tmp_path):
    """start_hung_export(cluster, fault of disk_faults.cc) returns the submitter of a sealed job."""
    def start(cluster, fault):
        submitter = cluster.start_submitter(
            *make_arguments(write_parts(tmp_path / "input", [10], encode=bytes)),
            "--outage-timeout-seconds", 5, environment=fault_environment)
        cluster.wait_for_phase("running")
        (tmp_path / fault).touch()
        cluster.start_worker().wait_for_success()
        return submitter
    return start


def test_submitter_gives_up_on_a_hung_output(start_hung_export, cluster, make_arguments, tmp_path):
    submitter = start_hung_export(cluster, "hang-mount")
    assert submitter.wait_for_exit() == 1
    for seconds in (3, 5):
        assert f"has not answered a read for {seconds} s" in submitter.read_log()
    cluster.run_submitter(*make_arguments(tmp_path / "input")).wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10}


def test_submitter_gives_up_on_an_output_that_hangs_during_the_planning(
        cluster, fault_environment, make_arguments, tmp_path):
    (tmp_path / "hang-mount").touch()
    submitter = cluster.start_submitter(*make_arguments(write_parts(tmp_path / "input", [10])),
                                        "--outage-timeout-seconds", 3,
                                        environment=fault_environment)
    assert submitter.wait_for_exit(timeout_seconds=60) == 1
    assert "has not answered a read for 3 s" in submitter.read_log()


def test_export_that_makes_progress_does_not_time_out(
        start_hung_export, start_spotps, fault_environment, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path, server_environment=fault_environment)
    start_hung_export(cluster, "slow-mount").wait_for_success()
    assert read_key_counts(tmp_path / "out") == {0: 10}


def test_submitter_gives_up_on_an_output_whose_writes_hang(start_hung_export, cluster):
    assert start_hung_export(cluster, "hang").wait_for_exit(timeout_seconds=12) == 1


@pytest.fixture
def mounted_output(tmp_path):
    """Mounts a new file system at the output directory."""
    image_path, output_directory = tmp_path / "image", tmp_path / "out"
    output_directory.mkdir()
    for command in (["mkfs.ext4", "-q", image_path, "16M"],
                    ["mount", "-o", "loop", image_path, output_directory]):
        if not shutil.which(command[0]) or subprocess.run(command).returncode != 0:
            pytest.skip("cannot mount a loop device")
    yield output_directory
    subprocess.run(["fsfreeze", "--unfreeze", output_directory])
    subprocess.run(["umount", "--lazy", output_directory], check=True)


@pytest.mark.skipif(os.environ.get("SPOTPS_LONG_TESTS") != "1",
                    reason="requires SPOTPS_LONG_TESTS=1")
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired,
                   reason="journal/bugs/hung-output-blocks-submit.md")
def test_submitter_gives_up_on_a_frozen_output(cluster, mounted_output, make_arguments, tmp_path):
    arguments = make_arguments(write_parts(tmp_path / "input", [10], encode=bytes))
    cluster.seal_job(*arguments)
    subprocess.run(["fsfreeze", "--freeze", mounted_output], check=True)
    submitter = cluster.start_submitter(*arguments, "--outage-timeout-seconds", 3)
    wait_until(lambda: "repeat the command once it does" in submitter.read_log(), "the error")
    assert submitter.wait_for_exit(timeout_seconds=5) == 1


def test_suspended_submitter_reports_the_takeover_of_its_job(cluster, tmp_path):
    arguments = ["--model", "integer", "--data", write_parts(tmp_path / "input", [10], bytes),
                 "--output"]
    submitter = cluster.start_submitter(*arguments, tmp_path / "out")
    cluster.wait_for_phase("running")
    submitter.send_signal(signal.SIGSTOP)
    cluster.run_job(*arguments, tmp_path / "other",
                    *cluster.get_job_id_arguments()).wait_for_success()
    submitter.send_signal(signal.SIGCONT)
    assert submitter.wait_for_exit() == 1 and "another command has ended" in submitter.read_log()
    assert not (tmp_path / "out" / "model").exists()
    cluster.run_job(*arguments, tmp_path / "out").wait_for_success()
    assert read_key_counts(tmp_path / "other") == read_key_counts(tmp_path / "out") == {0: 10}
