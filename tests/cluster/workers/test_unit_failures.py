"""Outages, bad workers and bad units on real processes."""

import re
import sys
import threading

import pytest

import spotps
from harness import run_spotps
from input_files import check_feature_counts, count_features, generate_criteo_text
from integer_job import check_job_result, make_integer_arguments
from storage_server import StorageServer, make_environment

BAD_UNIT_NAME = "unit (partition 1, clock 2)"
UNIT_COUNT = 40
# Runs {fault} in one unit while the file in its first argument exists.
WORKER_SCRIPT = """
import os, signal, sys, time
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        if (unit.partition, unit.clock) == (1, 2) and os.path.exists(sys.argv[1]):
            {fault}
        unit.update("counts", [7], [1])
        unit.push()
"""


@pytest.fixture(scope="module")
def criteo_text():
    return generate_criteo_text(8000)


@pytest.fixture
def bucket(criteo_text):
    with StorageServer() as server:
        server.requires_signature = True
        server.objects["/bucket/clicks.tsv"] = (criteo_text.encode(), '"1"')
        yield server


def make_counting_arguments(location):
    return ["--model", "integer", "--data", location, "--workers", 2, "--servers", 2,
            "--unit-size", 100, "--compute-time-ms", 100]


def make_custom_arguments(tmp_path, fault):
    (tmp_path / "worker.py").write_text(WORKER_SCRIPT.format(fault=fault))
    (tmp_path / "fault").touch()
    return ["--model", "custom", "--table", "counts:int64:1:add", "--partitions", 4, "--clocks",
            UNIT_COUNT // 4, "--workers", 3, "--servers", 2, "--restart-delay-ms", 0,
            "--worker-command", f"{sys.executable} {tmp_path / 'worker.py'} {tmp_path / 'fault'}"]


def test_job_survives_a_briefly_absent_input_directory(start_train, tmp_path, criteo_text):
    input_directory = tmp_path / "clicks"
    input_directory.mkdir()
    lines = criteo_text.splitlines(keepends=True)
    for index in range(0, len(lines), 50):
        (input_directory / f"{index:04}.tsv").write_text("".join(lines[index:index + 50]))
    train = start_train(*make_counting_arguments(input_directory))
    train.wait_for_commits()
    input_directory.rename(tmp_path / "absent")
    train.wait_for_status(lambda status: re.search(r"retrying unit .* for ([4-9]|\d\d+) of",
                                                   status["wait_reason"]))
    (tmp_path / "absent").rename(input_directory)
    check_feature_counts(train, count_features(criteo_text))


@pytest.mark.parametrize("fault, expected_text", [("deny_absent_key", "AccessDenied"),
                                                  ("unavailable", "503")])
def test_long_outage_pauses_the_job_and_loses_no_work(start_train, bucket, criteo_text, fault,
                                                      expected_text):
    arguments = [*make_counting_arguments("s3://bucket/clicks.tsv"), "--outage-timeout-ms", 4000]
    train = start_train(*arguments, environment=make_environment(bucket.url))
    committed_count = train.wait_for_commits(8)["committed_unit_count"]
    objects, bucket.objects = bucket.objects, {}
    bucket.select_fault = lambda: fault
    assert train.wait_for_exit() == 4
    assert all(text in train.read_log() for text in ["paused", "s of retries", expected_text])

    bucket.objects = objects
    bucket.select_fault = lambda: None
    train = start_train(*arguments, environment=make_environment(bucket.url))
    assert train.wait_for_status(bool)["committed_unit_count"] >= committed_count
    check_feature_counts(train, count_features(criteo_text))


def test_workers_without_credentials_that_join_first_are_excluded(start_train, start_spotps, bucket,
                                                                  criteo_text):
    arguments = make_counting_arguments("s3://bucket/clicks.tsv")
    arguments[arguments.index("--workers") + 1] = 0
    train = start_train(*arguments, environment=make_environment(bucket.url))
    coordinators = train.get_coordinators()
    bad_workers = [
        start_spotps("worker", "--coordinators", coordinators, "--name", f"bad-{index}",
                     environment=make_environment(bucket.url, AWS_SECRET_ACCESS_KEY="wrong"))
        for index in range(4)]
    train.wait_for_status(lambda status: "SignatureDoesNotMatch" in status["wait_reason"])

    start_spotps("worker", "--coordinators", coordinators, "--compute-time-ms", 1000,
                 environment=make_environment(bucket.url))
    status = train.wait_for_status(lambda status: status["excluded_worker_count"] == 4)
    assert sorted(worker["name"] for worker in status["excluded_workers"]) == \
        [f"bad-{index}" for index in range(4)]
    assert "SignatureDoesNotMatch" in status["excluded_workers"][0]["reason"]
    status_lines = run_spotps("status", "--coordinators", coordinators).stdout.splitlines()
    assert any("bad-0" in line and "SignatureDoesNotMatch" in line for line in status_lines)

    start_spotps("worker", "--coordinators", coordinators, "--compute-time-ms", 0,
                 environment=make_environment(bucket.url))
    check_feature_counts(train, count_features(criteo_text))
    for worker in bad_workers:
        assert "is excluded" in worker.read_log() and "SignatureDoesNotMatch" in worker.read_log()


@pytest.mark.parametrize("fault, options, expected_text", [
    ("os.kill(os.getpid(), signal.SIGKILL)", [], "lost its worker"),
    ("time.sleep(3600)", ["--outage-timeout-ms", 3000], "hangs")])
def test_bad_unit_pauses_the_job_until_it_is_repaired(start_train, tmp_path, fault, options,
                                                      expected_text):
    arguments = [*make_custom_arguments(tmp_path, fault), *options]
    train = start_train(*arguments)
    assert train.wait_for_exit() == 4
    assert f"{BAD_UNIT_NAME} {expected_text}" in train.read_log()
    (tmp_path / "fault").unlink()
    train = start_train(*arguments)
    train.wait_for_success()
    assert train.read_export() == {"counts": {7: (UNIT_COUNT,)}}


def test_read_that_hangs_pauses_the_job_and_names_the_file(start_train, bucket):
    train = start_train(*make_counting_arguments("s3://bucket/clicks.tsv"),
                        "--outage-timeout-ms", 1000, environment=make_environment(bucket.url))
    train.wait_for_commits()
    test_ended = threading.Event()
    bucket.select_fault = lambda: test_ended.wait() and "disconnect"
    try:
        assert train.wait_for_exit() == 4
    finally:
        test_ended.set()
    assert "hangs" in train.read_log()
    assert "the unit reads s3://bucket/clicks.tsv from byte" in train.read_log()


def test_first_long_units_run_once(start_train):
    train = start_train(*make_integer_arguments(2, 1), "--workers", 4, "--servers", 2,
                        "--compute-time-ms", 6000)
    train.wait_for_success()
    assert train.read_report()["backup_attempt_count"] == 0
    check_job_result(train.output_directory, clock_count=1, partition_count=2)


def test_unit_that_a_thread_pool_holds_is_not_failed(tmp_path):
    script = """
import concurrent.futures, time
import spotps
spotps.worker.UNPUSHED_UNIT_TIMEOUT_SECONDS = 0.05
def run_unit(unit):
    time.sleep(0.5)
    unit.update("counts", [7], [1])
    unit.push()
with spotps.Worker(pipeline_depth=2) as worker, concurrent.futures.ThreadPoolExecutor(2) as pool:
    for future in [pool.submit(run_unit, unit) for unit in worker.units()]:
        future.result()
"""
    job = spotps.Job([spotps.Table("counts", "int64")], partition_count=2, clock_count=2)
    with spotps.LocalCluster(job, tmp_path / "out", worker_count=1,
                             worker_command=[sys.executable, "-c", script]) as cluster:
        assert cluster.wait()["counts"].lookup([7]).tolist() == [[4]]
