"""A published model is complete and has its own reports, and an error never discards a job."""

import itertools
import os
import shutil
import signal
import time

import pytest

from harness import get_status, run_spotps, wait_until
from job_commands import (JobCluster, RequestBarrier, fail_first_request, make_rows,
                          read_json_object, read_key_counts)

SMALL_CLUSTER = ["--coordinator-count", 1, "--servers", 2, "--shards", 2, "--workers", 1]


@pytest.fixture
def storage(storage):
    for day in (1, 2, 3):
        storage.put_object(f"/bucket/day-{day}/part", make_rows(day, 10 * day))
    return storage


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def make_night_arguments(day):
    return ["--model", "integer", "--data", f"s3://bucket/day-{day}/", "--init-model",
            "s3://bucket/models/*/model", "--output", f"s3://bucket/models/{day}"]


def is_write_of(request, suffix):
    return request.command == "PUT" and request.path.endswith(suffix)


def test_truncated_completion_of_an_upload_is_retried(storage, start_spotps, tmp_path):
    # These servers cannot upload, so the shards pass through the submitter.
    cluster = JobCluster(start_spotps, tmp_path, {"AWS_ENDPOINT_URL_S3": f"{storage.url}/other"})
    failed_paths = fail_first_request(
        storage, lambda request: request.command == "POST" and "uploadId" in request.path,
        "cut_completion")
    cluster.run_job("--model", "integer", "--partitions", 2, "--clocks", 2, "--keys", 10**15,
                    "--keys-per-unit", 420_000, "--output", "s3://bucket/out").wait_for_success()
    assert failed_paths
    for part in read_json_object(storage, "/bucket/out/model/model.json")["tables"][0]["parts"]:
        assert f"/bucket/out/model/{part['file']}" in storage.objects


def test_model_with_a_lost_part_is_not_published(storage, cluster):
    def delete_parts(request):
        if is_write_of(request, "report.json"):
            storage.objects = {path: entry for path, entry in storage.objects.items()
                               if not path.endswith(".npy")}
    storage.select_request_fault = delete_parts
    assert cluster.run_job(*make_night_arguments(1)).wait_for_exit() == 1
    assert "/bucket/models/1/model/model.json" not in storage.objects
    storage.select_request_fault = lambda request: None
    cluster.run_submitter(*make_night_arguments(1)).wait_for_success()
    assert read_key_counts("s3://bucket/models/1") == {1: 10}


def test_incomplete_model_is_not_reported_as_published(cluster, tmp_path):
    arguments = ["--model", "integer", "--clocks", 1, "--output", tmp_path / "out"]
    cluster.run_job(*arguments).wait_for_success()
    part_path = next((tmp_path / "out" / "model").glob("*.npy"))
    part_path.unlink()
    repetition = cluster.run_submitter(*arguments)
    assert repetition.wait_for_exit() == 1 and part_path.name in repetition.read_log()


def test_export_does_not_publish_a_recreated_partial_directory(storage, cluster, tmp_path):
    output = tmp_path / "out"
    storage.put_object("/input", run_spotps("generate", "--rows", 20000).stdout.encode())
    arguments = ["--data", f"{storage.url}/input", "--output", output]
    cluster.seal_job(*arguments)
    # The check of the input delays the publication.
    submitters = []
    barrier = storage.select_request_fault = RequestBarrier(
        lambda request: any("exporting the model" in entry.read_log() for entry in submitters))
    submitters.append(submitter := cluster.start_submitter(*arguments))
    wait_until(lambda: [path.suffix for path in output.glob("model.partial/*")] == [".npy"] * 2,
               "the parts are written")
    shutil.rmtree(output)
    (output / "model.partial").mkdir(parents=True)  # As the export of a repeated command does.
    barrier.release_requests()
    assert submitter.wait_for_exit() == 1
    assert [path.name for path in output.glob("model*")] == ["model.partial"]
    assert cluster.get_status()["phase"] == "sealed"
    cluster.run_submitter(*arguments).wait_for_success()
    assert run_spotps("export", "--model", output / "model").stdout


def test_status_412_keeps_the_sealed_job(storage, cluster):
    storage.select_request_fault = \
        lambda request: (412, "PreconditionFailed") if is_write_of(request, ".npy") else None
    assert cluster.run_job(*make_night_arguments(1)).wait_for_exit() == 1
    assert cluster.get_status()["phase"] == "sealed"
    storage.select_request_fault = lambda request: None
    cluster.run_submitter(*make_night_arguments(1)).wait_for_success()
    assert read_key_counts("s3://bucket/models/1") == {1: 10}


def test_store_that_answers_412_to_every_write_is_refused_before_training(storage, cluster):
    storage.select_request_fault = \
        lambda request: (412, "PreconditionFailed") if request.command == "PUT" else None
    assert cluster.run_job(*make_night_arguments(1)).wait_for_exit() == 1
    assert cluster.get_status()["phase"] == "no_job"


REJECTED_REPORT = b'{"job_id": "1", "rejection_reason": "a regression"}'
UNPUBLISHED_REPORT = b'{"job_id": "1"}'


@pytest.fixture
def start_night(start_spotps, tmp_path):
    """start_night(day) starts `train` with an output that all days share."""
    return lambda day: start_spotps(
        "train", *SMALL_CLUSTER, "--model", "integer", "--data", f"s3://bucket/day-{day}/",
        "--unit-size", 5, "--output", "s3://bucket/out", "--work-directory",
        tmp_path / f"work-{day}")


def put_earlier_reports(storage, report):
    storage.put_object("/bucket/out/report.json", report)
    storage.put_object("/bucket/out/commits.tsv", b"")


def check_reports_describe_model(storage):
    report = read_json_object(storage, "/bucket/out/report.json")
    assert report["job_id"] == read_json_object(storage, "/bucket/out/model/model.json")["job_id"]
    assert storage.objects["/bucket/out/commits.tsv"][0].count(b"\n") == report["unit_count"]


@pytest.mark.parametrize("delayed_name, earlier_report, is_loser_first", list(itertools.product(
    ["report.json", "commits.tsv", "model.json"], [None, REJECTED_REPORT, UNPUBLISHED_REPORT],
    [False, True])))
def test_reports_belong_to_the_published_job(storage, start_night, delayed_name, earlier_report,
                                             is_loser_first):
    """The loser's write of delayed_name, if it has one, takes effect after the winner's exit."""
    def start_until_write(day, names):
        barrier = RequestBarrier(lambda request: is_write_of(request, names))
        storage.select_request_fault = barrier
        train = start_night(day)
        barrier.wait_for_request()
        storage.select_request_fault = lambda request: None
        return train, barrier

    if earlier_report:
        put_earlier_reports(storage, earlier_report)
    if is_loser_first:
        loser, loser_barrier = start_until_write(3, (delayed_name, "model.json"))
    winner, winner_barrier = start_until_write(1, "model.json")
    if not is_loser_first:
        loser, loser_barrier = start_until_write(3, (delayed_name, "model.json"))
    winner_barrier.release_requests()
    winner.wait_for_success()
    # The store now stays as if the loser were killed during the delayed write.
    next_barrier = storage.select_request_fault = RequestBarrier(lambda request: True)
    loser_barrier.release_requests()
    next_barrier.wait_for_request()
    try:
        check_reports_describe_model(storage)
    finally:
        next_barrier.release_requests()
    assert loser.wait_for_exit() == 1
    check_reports_describe_model(storage)


def test_repeated_command_replaces_the_reports_of_an_unpublished_job(storage, start_night):
    put_earlier_reports(storage, UNPUBLISHED_REPORT)
    storage.select_request_fault = \
        lambda request: "deny" if is_write_of(request, "commits.tsv") else None
    assert start_night(1).wait_for_exit() == 1
    storage.select_request_fault = lambda request: None
    start_night(1).wait_for_success()
    check_reports_describe_model(storage)


@pytest.mark.parametrize("request_count", [1, 2, 3])
def test_report_that_is_replaced_during_its_read_is_read_again(storage, start_night, request_count):
    """Another command replaces report.json after request_count of the export's requests for it."""
    request_indexes = itertools.count()

    def replace_report(request):
        has_parts = any(path.startswith("/bucket/out/model/") for path in list(storage.objects))
        if has_parts and request.path.endswith("/report.json") and \
                next(request_indexes) == request_count:
            storage.put_object("/bucket/out/report.json", UNPUBLISHED_REPORT + b"\n")

    put_earlier_reports(storage, UNPUBLISHED_REPORT)
    storage.select_request_fault = replace_report
    start_night(1).wait_for_success()
    check_reports_describe_model(storage)


def test_store_without_if_match_replaces_a_rejected_report(storage, start_night):
    put_earlier_reports(storage, REJECTED_REPORT)
    storage.select_request_fault = lambda request: \
        "reject_conditions" if is_write_of(request, ("report.json", "commits.tsv")) else None
    start_night(1).wait_for_success()
    check_reports_describe_model(storage)


def test_duplicate_command_trains_once(storage, cluster, tmp_path):
    first = cluster.start_submitter(*make_night_arguments(1))
    cluster.wait_for_phase("running")
    barrier = storage.select_request_fault = RequestBarrier(
        lambda request: "day-1" in request.path and
        request.headers["x-amz-security-token"] == "duplicate")
    duplicate = cluster.start_submitter(*make_night_arguments(1), "--work-directory",
                                        tmp_path / "other",
                                        environment={"AWS_SESSION_TOKEN": "duplicate"})
    barrier.wait_for_request()
    cluster.start_worker()
    first.wait_for_success()
    job_id = cluster.get_status()["job_id"]
    cluster.start_worker()
    barrier.release_requests()
    duplicate.wait_for_success()
    assert cluster.get_status()["job_id"] == job_id


def test_slower_of_two_submitters_of_one_job_succeeds(storage, cluster, tmp_path):
    slower = cluster.start_submitter(*make_night_arguments(1), "--work-directory", tmp_path / "b")
    wait_until(lambda: "partitions" in slower.read_log(), "the job is submitted")
    slower.send_signal(signal.SIGSTOP)
    cluster.run_job(*make_night_arguments(1)).wait_for_success()
    slower.send_signal(signal.SIGCONT)
    slower.wait_for_success()


def test_repeated_command_ends_a_sealed_duplicate(storage, cluster, tmp_path):
    cluster.seal_job(*make_night_arguments(1))
    run_spotps("train", *SMALL_CLUSTER, *make_night_arguments(1), "--work-directory",
               tmp_path / "other")
    cluster.run_submitter(*make_night_arguments(1)).wait_for_success()
    cluster.run_job(*make_night_arguments(2)).wait_for_success()


def test_repeated_train_keeps_another_job_in_its_work_directory(storage, start_spotps, tmp_path):
    def make_train_command(day, worker_count):
        return ["train", *SMALL_CLUSTER[:-1], worker_count, *make_night_arguments(day),
                "--work-directory", tmp_path / "work"]

    run_spotps(*make_train_command(1, 1))
    second_night = start_spotps(*make_train_command(2, 0))
    wait_until(lambda: "partitions" in second_night.read_log(), "the job is submitted")
    second_night.send_signal(signal.SIGTERM)
    second_night.wait_for_exit()
    assert "already published" in run_spotps(*make_train_command(1, 1)).stderr
    assert "resuming job" in run_spotps(*make_train_command(2, 1)).stderr


@pytest.mark.parametrize("job_id", ["", "0"])
def test_cancel_refuses_a_job_id_that_names_no_job(cluster, tmp_path, job_id):
    cluster.abandon_job("--model", "integer", "--output", tmp_path / "out")
    refusal = cluster.run_command("cancel", "--job-id", job_id)
    assert refusal.returncode >= 100 and "--job-id" in refusal.stderr
    assert get_status(cluster.address)["phase"] == "running"


def test_submitter_reports_a_cancel_after_the_next_job_has_started(cluster):
    submitter = cluster.start_submitter(*make_night_arguments(1))
    cluster.wait_for_phase("running")
    submitter.send_signal(signal.SIGSTOP)
    cluster.run_command("cancel").check_returncode()
    cluster.abandon_job(*make_night_arguments(2))
    submitter.send_signal(signal.SIGCONT)
    assert submitter.wait_for_exit() == 5


@pytest.mark.parametrize("marker", ["list-type", "continuation-token"])
def test_status_404_of_a_listing_is_no_empty_listing(storage, cluster, marker):
    cluster.run_job(*make_night_arguments(1)).wait_for_success()
    storage.select_request_fault = \
        lambda request: (404, None) if marker in request.path and "models" in request.path else None
    assert cluster.run_job(*make_night_arguments(2)).wait_for_exit() == 1
    storage.select_request_fault = lambda request: None
    cluster.run_job(*make_night_arguments(2)).wait_for_success()
    assert read_key_counts("s3://bucket/models/2") == {1: 10, 2: 20}


def test_status_404_of_a_gateway_is_no_deleted_object(storage, cluster, tmp_path):
    arguments = ["--model", "integer", "--data", "s3://bucket/day-1/part", "--output",
                 tmp_path / "out"]
    cluster.seal_job(*arguments)
    storage.put_object("/bucket/day-1/part", make_rows(2))
    storage.select_request_fault = \
        lambda request: None if "list-type" in request.path else (404, None)
    assert cluster.run_submitter(*arguments).wait_for_exit() == 1
    assert cluster.get_status()["phase"] == "sealed"


def test_first_night_in_a_bucket_that_denies_absent_keys(storage, cluster):
    storage.select_fault = lambda: "deny_absent_key"
    cluster.run_job(*make_night_arguments(1)).wait_for_success()
    assert read_key_counts("s3://bucket/models/1") == {1: 10}


@pytest.mark.parametrize("fault", ["cut_headers", (400, "ThrottlingException")], ids=str)
@pytest.mark.parametrize("marker", ["list-type", "day-1/part"])
def test_transient_fault_of_a_read_is_retried(storage, tmp_path, fault, marker):
    failed_paths = fail_first_request(storage, lambda request: marker in request.path, fault)
    run_spotps("convert", "--data", "s3://bucket/day-1/", "--output", tmp_path / "binary")
    assert failed_paths


def test_reads_of_the_submitter_follow_its_outage_timeout(storage, cluster):
    storage.select_request_fault = \
        lambda request: "unavailable" if request.path.endswith("day-1/part") else None
    submitter = cluster.start_submitter(*make_night_arguments(1), "--outage-timeout-seconds", 3,
                                        environment={"SPOTPS_OUTAGE_TIMEOUT_MS": "600000"})
    wait_until(lambda: not submitter.is_running(), "the submitter gives up", timeout_seconds=60)
    assert submitter.wait_for_exit() == 1 and "HTTP status 503" in submitter.read_log()


@pytest.mark.parametrize("method, suffix", [("GET", "day-1/part"), ("PUT", "model.json")])
def test_submitter_waits_for_a_hung_store_only_for_its_outage_timeout(storage, cluster, method,
                                                                      suffix):
    storage.select_request_fault = barrier = RequestBarrier(
        lambda request: request.command == method and request.path.endswith(suffix))
    start_time = time.monotonic()
    submitter = cluster.run_job(*make_night_arguments(1), "--outage-timeout-seconds", 3)
    barrier.release_requests()
    assert submitter.wait_for_exit() == 1 and time.monotonic() - start_time < 10


def test_submitter_spends_one_outage_timeout_on_consecutive_requests(storage, cluster):
    failed_requests = set()

    def select_fault(request):
        if failed_requests or request.command == "DELETE":
            failed_requests.add((request.command, request.path))
        return "unavailable" if failed_requests else None

    storage.select_request_fault = select_fault
    cluster.run_submitter(*make_night_arguments(1), "--outage-timeout-seconds", 1)
    assert len(failed_requests) == 1


@pytest.mark.parametrize("method, suffix", [("GET", "day-1/part"), ("PUT", "model.json")])
def test_submitter_waits_for_a_store_that_answers_within_its_outage_timeout(storage, cluster,
                                                                            method, suffix):
    def delay_request(request):
        if request.command == method and request.path.endswith(suffix):
            time.sleep(3.5)

    storage.select_request_fault = delay_request
    cluster.run_job(*make_night_arguments(1), "--outage-timeout-seconds", 5).wait_for_success()


def test_pattern_selects_the_last_of_models_and_outputs(cluster, tmp_path):
    def run_night(day, output_name):
        cluster.run_job("--model", "integer", "--data", f"s3://bucket/day-{day}/", "--init-model",
                        tmp_path / "models/*", "--output",
                        tmp_path / "models" / output_name).wait_for_success()

    run_night(1, "first")
    os.rename(tmp_path / "models/first/model", tmp_path / "models/1")
    run_night(2, "2")
    run_night(3, "3")
    assert read_key_counts(tmp_path / "models/3") == {1: 10, 2: 20, 3: 30}
