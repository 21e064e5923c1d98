"""`predict --output` writes the lines of a local `predict` once, whatever fails meanwhile."""

import gzip
import os
import random
import signal
import time

import numpy as np
import pytest

from harness import FIXTURE_DIRECTORY, REPOSITORY_DIRECTORY, run_spotps, wait_until
from job_commands import JobCluster, RequestBarrier, use_storage
from storage_server import StorageServer

ROW_COUNT = 40_000
SLOW_WORKER = ["--threads=1", "--compute-time-ms=50"]


def make_csv(row_count, seed):
    generator = random.Random(seed)
    return "label,id,site,price,sale\n" + "".join(
        f"{int(generator.random() < 0.1 + 0.1 * (site % 5))},r{index},s{site},"
        f"{generator.random():.3f},{int(site % 7 == 0)}\n"
        for index in range(row_count) for site in [generator.randrange(300 * seed)])


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has the models fm and dcn, and rows.csv, of whose sites they know half."""
    directory = tmp_path_factory.mktemp("models")
    (directory / "training.csv").write_text(make_csv(5000, seed=1))
    (directory / "rows.csv").write_text(make_csv(ROW_COUNT, seed=2))
    for name, arguments in [("fm", ["--expiry-runs=1", "--admission-count=2"]),
                            ("dcn", ["--hidden-units=16", "--cross-rank=4",
                                     "--label-column=label,sale"])]:
        run_spotps("train", "--model", name, *arguments, "--data", directory / "training.csv",
                   "--feature-columns=site,price", "--workers=1", "--output", directory / name)
    return directory


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


def make_arguments(directory, model="fm", data=None):
    return ["--model", directory / model / "model", "--data", data or directory / "rows.csv",
            "--keep-columns=id"]


def start_prediction(cluster, arguments, output):
    return cluster.start_command("predict", "--servers=2", *arguments, "--output", output)


def wait_for_more_commits(cluster):
    count = cluster.get_status()["committed_unit_count"]
    wait_until(lambda: cluster.get_status()["committed_unit_count"] > count, "a commit")


def check_output(output, arguments):
    assert set(os.listdir(output)) - {".lock"} == {"_predictions.json", "predictions.tsv"}
    is_equal = (output / "predictions.tsv").read_text() == run_spotps("predict", *arguments).stdout
    assert is_equal


def test_wait_for_a_second_machine_names_the_option_and_counts_no_loader(cluster, directory,
                                                                         tmp_path):
    cluster.servers[1].kill()
    cluster.start_command("server", "--listen=127.0.0.1:0", "--machine=0", "--data-directory",
                          tmp_path / "colocated")
    command = start_prediction(cluster, make_arguments(directory), tmp_path / "out")
    wait_until(lambda: "--machine" in command.read_log().partition("through this machine")[2])
    assert cluster.get_status()["worker_count"] == 0
    assert "warm" not in command.read_log()


def test_rows_are_written_once_although_workers_and_the_command_are_lost(cluster, directory,
                                                                         tmp_path):
    arguments, output = make_arguments(directory), tmp_path / "out"
    command = start_prediction(cluster, arguments, output)
    killed, paused = [cluster.start_command("worker", *SLOW_WORKER) for _ in range(2)]
    wait_until(lambda: cluster.get_status()["worker_count"] == 2, "both workers")
    wait_for_more_commits(cluster)
    killed.kill()
    paused.send_signal(signal.SIGSTOP)
    command.kill()
    cluster.coordinator.kill()
    cluster.start_coordinator()
    status = cluster.get_status()
    assert status["committed_unit_count"] < status["total_unit_count"]
    assert not (output / "predictions.tsv").exists()
    for other_arguments, other_output in [(make_arguments(directory, "dcn"), output),
                                          (arguments[:-1], output), (arguments, tmp_path / "new")]:
        assert start_prediction(cluster, other_arguments, other_output).wait_for_exit() == 6
    assert cluster.run_submitter("--data", directory / "rows.csv", "--output",
                                 output).wait_for_exit() == 6

    command = start_prediction(cluster, arguments, output)
    cluster.start_command("worker", *SLOW_WORKER)
    wait_for_more_commits(cluster)
    paused.send_signal(signal.SIGCONT)
    command.wait_for_success()
    assert "resuming job" in command.read_log()
    check_output(output, arguments)

    start_prediction(cluster, arguments, output).wait_for_success()
    assert cluster.get_status()["job_id"] == status["job_id"]
    refused = start_prediction(cluster, make_arguments(directory, "dcn"), output)
    assert refused.wait_for_exit() == 1 and "already exists" in refused.read_log()
    check_output(output, arguments)


def test_queued_jobs_score_each_kind_of_model_and_input(cluster, directory, tmp_path):
    lines = (directory / "rows.csv").read_text().splitlines(keepends=True)
    lines[20_000:20_002] = ["malformed\n", '0,"a\tb\nc",s1,9e9,0\n']
    (tmp_path / "rows.gz").write_bytes(gzip.compress("".join(lines).encode()))
    old_models = FIXTURE_DIRECTORY / "models-v1"
    jobs = [[*make_arguments(directory, "fm", tmp_path / "rows.gz"), "--max-bad-rows=1"],
            *(["--model", path.parent / "model", "--data", path]
              for path in sorted(old_models.glob("*/input.txt"))),
            make_arguments(directory, "dcn")]
    commands = [start_prediction(cluster, [*arguments, "--queue"], tmp_path / str(index))
                for index, arguments in enumerate(jobs)]
    cluster.start_command("worker", "--stay", "--threads=2")
    for command in commands:
        command.wait_for_success()
    for index, arguments in enumerate(jobs[:-1]):
        check_output(tmp_path / str(index), arguments)
    # The rounding of a matrix product depends on its number of rows.
    actual, expected = (np.array(text.split()).reshape(ROW_COUNT, 3) for text in [
        (tmp_path / str(len(jobs) - 1) / "predictions.tsv").read_text(),
        run_spotps("predict", *jobs[-1]).stdout])
    assert (actual[:, 0] == expected[:, 0]).all()
    np.testing.assert_allclose(actual[:, 1:].astype(float), expected[:, 1:].astype(float),
                               atol=1e-6)


def test_bucket_has_no_predictions_until_the_upload_completes(cluster, directory, tmp_path,
                                                              monkeypatch):
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        # With these IDs, the upload has four parts.
        storage.put_object("/bucket/rows.csv", (directory / "rows.csv").read_bytes().replace(
            b",r", b"," + b"r" * 1400))
        arguments = make_arguments(directory, data="s3://bucket/rows.csv")
        barrier = RequestBarrier(lambda request: request.path.endswith("/_predictions.json")
                                 and request.command == "PUT")
        storage.select_request_fault = barrier
        command = start_prediction(cluster, arguments, "s3://bucket/out")
        cluster.start_worker().wait_for_success()
        barrier.wait_for_request()
        command.kill()
        assert "/bucket/out/predictions.tsv" not in storage.objects
        barrier.release_requests()
        storage.select_request_fault = lambda request: (
            time.sleep(0.5) if "partNumber=2&" in request.path else None)  # It ends last.
        start_prediction(cluster, arguments, "s3://bucket/out").wait_for_success()
        assert sorted(storage.objects) == ["/bucket/out/_predictions.json",
                                           "/bucket/out/predictions.tsv", "/bucket/rows.csv"]
        is_equal = (storage.objects["/bucket/out/predictions.tsv"][0].decode()
                    == run_spotps("predict", *arguments).stdout)
        assert is_equal and cluster.get_status()["phase"] == "exported"


@pytest.mark.parametrize("delayed_name", ["predictions.tsv", "_predictions.json"])
@pytest.mark.parametrize("has_stale_record", [False, True])
def test_only_one_of_two_clusters_publishes(cluster, start_spotps, directory, tmp_path, monkeypatch,
                                            delayed_name, has_stale_record):
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        if has_stale_record:  # Its predictions.tsv has been removed.
            storage.put_object("/bucket/out/_predictions.json", b'{"job_id": "7", "settings": {}}')
        clusters = [cluster, JobCluster(start_spotps, tmp_path / "second")]
        arguments = [make_arguments(directory), make_arguments(directory)[:-1]]

        def start_command(index):
            return start_prediction(
                clusters[index], [*arguments[index], "--work-directory", tmp_path / str(index)],
                "s3://bucket/out")
        barrier = RequestBarrier(lambda request: request.command == "PUT"
                                 and request.path == f"/bucket/out/{delayed_name}")
        storage.select_request_fault = barrier
        commands = [start_command(0)]
        clusters[0].start_worker()
        barrier.wait_for_request()
        storage.select_request_fault = lambda request: None
        commands.append(start_command(1))
        clusters[1].start_worker()
        commands[1].wait_for_exit()
        barrier.release_requests()
        expected_statuses = [0, 1] if delayed_name == "predictions.tsv" else [1, 0]
        assert [command.wait_for_exit() for command in commands] == expected_statuses
        assert [start_command(index).wait_for_exit() for index in range(2)] == expected_statuses
        is_equal = (storage.objects["/bucket/out/predictions.tsv"][0].decode()
                    == run_spotps("predict", *arguments[expected_statuses.index(0)]).stdout)
        assert is_equal


def test_store_without_conditional_writes_gets_predictions(cluster, directory, tmp_path,
                                                           monkeypatch):
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        storage.select_request_fault = lambda request: "reject_conditions"
        command = start_prediction(cluster, make_arguments(directory), "s3://bucket/out")
        cluster.start_worker()
        command.wait_for_success()
        assert storage.objects["/bucket/out/predictions.tsv"][0].count(b"\n") == ROW_COUNT


def test_cancelled_job_leaves_the_parts_of_another_job(cluster, directory, tmp_path):
    other_part = tmp_path / "out" / "_prediction-parts" / "job7-unit0-attempt1"
    other_part.parent.mkdir(parents=True)
    other_part.write_text("0.5\n")
    command = start_prediction(cluster, make_arguments(directory), tmp_path / "out")
    cluster.wait_for_phase("running")
    own_part = other_part.with_name(f"job{cluster.get_status()['job_id']}-unit0-attempt1")
    own_part.write_text("0.5\n")
    cluster.start_command("cancel").wait_for_success()
    assert command.wait_for_exit() != 0
    assert other_part.exists() and not own_part.exists()


def test_changed_url_without_a_version_publishes_nothing(cluster, directory, tmp_path, monkeypatch):
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        contents, output = (directory / "rows.csv").read_bytes(), tmp_path / "out"
        storage.objects["/web/rows.csv"] = (contents, "")
        arguments = make_arguments(directory, data=f"{storage.url}/web/rows.csv")
        command = start_prediction(cluster, arguments, output)
        cluster.wait_for_phase("running")
        storage.objects["/web/rows.csv"] = (contents.replace(b",s1", b",s2"), "")
        cluster.start_command("worker", "--stay", "--threads=1")
        assert command.wait_for_exit() == 4 and "changed during the job" in command.read_log()
        assert not (output / "predictions.tsv").exists()
        storage.objects["/web/rows.csv"] = (contents, "")
        start_prediction(cluster, arguments, output).wait_for_success()
        check_output(output, arguments)


def test_job_resumes_with_a_renewed_token(cluster, directory, tmp_path, storage):
    contents, output = (directory / "rows.csv").read_bytes(), tmp_path / "out"
    storage.objects["/rows.csv"] = (contents, '"tag"')

    def start_with_token(token):
        arguments = make_arguments(directory, data=f"{storage.url}/rows.csv?token={token}")
        return start_prediction(cluster, arguments, output)

    command = start_with_token("old")
    cluster.wait_for_phase("running")
    command.kill()
    storage.select_request_fault = lambda request: "deny" if "=old" in request.path else None
    storage.objects["/rows.csv"] = (contents.replace(b",s1", b",s2"), '"tag"')
    assert start_with_token("other").wait_for_exit() == 6
    storage.objects["/rows.csv"] = (contents, '"tag"')
    command = start_with_token("new")
    wait_until(lambda: "resuming job" in command.read_log() or not command.is_running())
    cluster.start_worker()
    command.wait_for_success()
    start_with_token("newest").wait_for_success()
    check_output(output, make_arguments(directory))


def test_repeated_command_does_not_read_its_own_predictions(cluster, directory, tmp_path):
    (tmp_path / "day").mkdir()
    (tmp_path / "day/rows.csv").write_text(make_csv(100, seed=2))
    cluster.start_worker()
    for _ in range(2):
        start_prediction(cluster, make_arguments(directory, data=tmp_path / "day"),
                         tmp_path / "day/scores").wait_for_success()
    check_output(tmp_path / "day/scores", make_arguments(directory, data=tmp_path / "day/rows.csv"))


def test_whoever_may_write_to_the_output_may_write_parts(cluster, directory, tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out").chmod(0o2777)
    start_prediction(cluster, make_arguments(directory), tmp_path / "out")
    cluster.wait_for_phase("running")
    assert (tmp_path / "out/_prediction-parts").stat().st_mode & 0o7777 == 0o2777


def test_long_compressed_file_is_scored_from_its_copy(cluster, directory, tmp_path, monkeypatch):
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        storage.put_object("/bucket/rows", gzip.compress(make_csv(250_000, seed=2).encode(), 0))
        arguments = make_arguments(directory, data="s3://bucket/rows")
        command = start_prediction(cluster, arguments, tmp_path / "out")
        worker = cluster.start_worker()
        command.wait_for_success()
        assert "converted s3://" in command.read_log() and "its start" not in worker.read_log()
        check_output(tmp_path / "out", arguments)


@pytest.mark.parametrize("damage, error", [
    (lambda path: path.unlink(), "a committed part is missing"),
    (lambda path: path.write_text(""), f"lines; expected {ROW_COUNT}")], ids=["removed", "emptied"])
def test_damaged_part_publishes_nothing(cluster, directory, tmp_path, damage, error):
    arguments, output = make_arguments(directory), tmp_path / "out"
    command = start_prediction(cluster, arguments, output)
    wait_until(lambda: (status := cluster.get_status())["phase"] == "running"
               and status["min_clock"] == 0, "the loaded model")
    command.kill()
    cluster.start_worker().wait_for_success()
    for path in output.glob("*/job*-unit0-*"):
        damage(path)
    command = start_prediction(cluster, arguments, output)
    assert command.wait_for_exit() == 1 and error in command.read_log()
    assert not (output / "predictions.tsv").exists()


def test_defaults_of_submit_leave_a_local_prediction_as_it_is(directory, tmp_path, monkeypatch):
    arguments = make_arguments(directory)
    (tmp_path / "spotps.conf").write_text(f"output = {tmp_path}/out\nservers = 9\n")
    monkeypatch.setenv("SPOTPS_CONFIG", str(tmp_path / "spotps.conf"))
    monkeypatch.setenv("SPOTPS_COORDINATORS", "127.0.0.1:1")
    monkeypatch.setenv("SPOTPS_CREDENTIALS", str(tmp_path / "absent"))
    assert run_spotps("predict", *arguments).stdout.count("\n") == ROW_COUNT
    result = run_spotps("predict", *arguments, "--coordinators=127.0.0.1:1", check=False)
    assert result.returncode != 0 and "--coordinators requires --output" in result.stderr


def test_packaged_worker_may_write_outside_the_system_directories():
    unit = (REPOSITORY_DIRECTORY / "packaging/systemd/spotps-worker@.service").read_text()
    assert "\nProtectSystem=full\n" in unit
