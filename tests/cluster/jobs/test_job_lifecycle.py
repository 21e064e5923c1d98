"""Consecutive jobs on one cluster, and pausing, resuming and cancelling them."""

import gzip
import re
import shutil
import signal
import subprocess

import pytest

from harness import FIXTURE_DIRECTORY, pause_processes, read_export, run_spotps, wait_until
from input_files import check_feature_counts, count_features, generate_criteo_text
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster
from storage_server import StorageServer

DATA_ARGUMENTS = ["--model", "integer", "--format", "criteo", "--workers", 2, "--partitions", 2,
                  "--unit-size", 500]


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return StandingCluster(start_spotps, tmp_path)


@pytest.fixture(scope="module")
def criteo_text():
    return generate_criteo_text(20_000)


@pytest.fixture(scope="module")
def expected_counts(criteo_text):
    return count_features(criteo_text)


def write_input(tmp_path, text):
    """Returns the arguments of a job on a directory that holds text."""
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "day.tsv").write_text(text)
    return [*DATA_ARGUMENTS, "--data", tmp_path / "input"]


def read_counts(output_directory):
    (counts,) = read_export(output_directory / "model").values()
    return counts


def read_resumed_unit_count(submitter):
    return int(submitter.read_log().split("resuming job")[1].split()[2])


def list_connections(address):
    return subprocess.check_output(["ss", "-tnp", "dst", address], text=True)


def is_answering(address):
    result = run_spotps("status", "--coordinators", address, "--timeout-seconds", 0.5, check=False)
    return result.returncode == 0 or "is a standby" in result.stderr


def cancel_job(cluster, output_name):
    submitter, workers = cluster.start_job(output_name, make_job_arguments(100_000))
    job_id = cluster.wait_for_first_commit()["job_id"]
    assert cluster.run_command("cancel", "--job-id", int(job_id) ^ 2, check=False).returncode == 1
    assert cluster.wait_for_status()["phase"] == "running"
    cluster.run_command("cancel")
    for process in [submitter, *workers]:
        assert process.wait_for_exit() == (5 if process is submitter else 1)
        assert "cancelled" in process.read_log()
    assert cluster.wait_for_status()["phase"] == "cancelled"


def pause_and_resume_job(cluster, output_name, arguments):
    submitter, workers = cluster.start_job(output_name, arguments)
    for process in [submitter, *workers]:
        assert process.wait_for_exit() == (4 if process is submitter else 1)
        assert "is paused" in process.read_log()
    status = cluster.wait_for_status()
    assert status["phase"] == "paused" and "day.tsv" in status["failure_reason"]
    submitter, workers = cluster.start_job(output_name, [*arguments, "--max-bad-rows", 1])
    for process in [submitter, *workers]:
        process.wait_for_success()
    assert read_resumed_unit_count(submitter) >= status["committed_unit_count"] > 0


def seal_without_submitter(cluster, output_name, arguments):
    submitter, _ = cluster.start_job(output_name, arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    cluster.start_command("worker").wait_for_success()
    assert cluster.wait_for_status()["phase"] == "sealed"


def test_twenty_jobs_with_one_machine_down(cluster, tmp_path, criteo_text, expected_counts):
    lost_index = cluster.find_active_index()
    cluster.kill_machine(lost_index)
    indexes = [index for index in range(3) if index != lost_index]
    for night in range(20):
        output_name = f"night-{night}"
        if night == 5:
            cancel_job(cluster, output_name)
        elif night == 10:
            pause_and_resume_job(cluster, output_name, write_input(tmp_path, criteo_text + "bad\n"))
            assert read_counts(tmp_path / output_name) == expected_counts
        elif night == 15:
            seal_without_submitter(cluster, output_name, make_job_arguments(5))
            cluster.run_command("submit", *make_job_arguments(5), "--output",
                                tmp_path / output_name)
            check_job_result(tmp_path / output_name, 5)
        else:
            cluster.run_integer_job(output_name)
        wait_until(lambda: not cluster.list_job_directories(indexes), "the files are deleted")
        if night == 0:
            initial_usage = {index: cluster.measure_machine(index) for index in indexes}

    status = cluster.wait_for_status()
    assert (status["phase"], status["committed_unit_count"]) == ("exported", 20)
    for index in indexes:
        print(f"machine {index}: from {initial_usage[index]} to {cluster.measure_machine(index)}")
        for role, (memory_mib, descriptor_count) in cluster.measure_machine(index).items():
            initial_memory_mib, initial_descriptor_count = initial_usage[index][role]
            assert memory_mib < initial_memory_mib + (32 if role == "etcd" else 8), role
            # The pool of connections to etcd varies by a few, and a leak would add one per job.
            assert descriptor_count < initial_descriptor_count + 8, role
    stored = cluster.coordinators.run_etcdctl(indexes[0], "get", "--prefix", "spotps/")
    assert stored["count"] == 2  # The base state and the tail.
    base_revision = stored["kvs"][0]["mod_revision"]
    assert not cluster.coordinators.run_etcdctl(indexes[0], "get", "spotps/base", "--rev",
                                                base_revision - 1), "history is not compacted"


def test_server_that_was_down_deletes_only_the_files_of_ended_jobs(cluster, tmp_path):
    cluster.start_job("first", make_job_arguments(100_000))
    cluster.wait_for_first_commit()
    cluster.servers[0].kill()
    cluster.run_command("cancel")
    cluster.wait_for_status(lambda status: status["worker_count"] == 0)
    cluster.run_integer_job("second")
    assert cluster.run_command("cancel", check=False).returncode == 1
    assert len(cluster.list_job_directories([0])) == 1
    (tmp_path / "server-0" / "job-7").mkdir()
    cluster.start_server(0)
    wait_until(lambda: cluster.list_job_directories() == ["job-7"], "only job-7 remains")
    cluster.run_integer_job("third")
    assert (tmp_path / "server-0" / "job-7").exists()


def test_paused_machine_admits_no_worker_into_the_previous_job(cluster, start_spotps, tmp_path):
    submitter, workers = cluster.start_job("first", make_job_arguments(20))
    cluster.wait_for_first_commit()
    index = cluster.find_active_index()
    cluster.signal_machine(index, signal.SIGSTOP)
    for process in [submitter, *workers]:
        process.wait_for_success()
    # These workers know only the paused coordinator, and their hellos wait in its sockets.
    address = cluster.coordinators.addresses[index]
    workers = [start_spotps("worker", "--coordinators", address) for _ in range(2)]
    wait_until(lambda: all(f"pid={worker.pid}," in list_connections(address) for worker in workers))
    # While etcd is silent, the coordinator cannot learn that it has been deposed.
    pause_processes([cluster.coordinators.get_etcd_pid(machine) for machine in range(3)])
    cluster.coordinators.processes[index].send_signal(signal.SIGCONT)
    wait_until(lambda: is_answering(address), "the coordinator has read its sockets")
    for machine in range(3):
        cluster.signal_machine(machine, signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["worker_count"] == 2
                            and status["phase"] == "exported")
    submitter, _ = cluster.start_job("second", make_job_arguments(20), worker_count=0)
    for process in [*workers, submitter]:
        process.wait_for_success()
    check_job_result(tmp_path / "second", 20)
    assert cluster.servers[index].is_running()
    wait_until(lambda: not cluster.list_job_directories(), "the files are deleted")


@pytest.mark.parametrize("change", ["late file", "deleted input"])
def test_sealed_job_is_exported_from_its_stored_manifest(cluster, tmp_path, criteo_text,
                                                         expected_counts, change):
    arguments = write_input(tmp_path, criteo_text)
    seal_without_submitter(cluster, "out", arguments)
    if change == "late file":
        (tmp_path / "input" / "late.tsv").write_text(criteo_text)
        # The next night's command must not get this night's model.
        refusal = cluster.run_command("submit", *arguments, "--output", tmp_path / "next",
                                      check=False)
        assert refusal.returncode == 6 and "spotps cancel" in refusal.stderr
    else:
        shutil.rmtree(tmp_path / "input")
    result = cluster.run_command("submit", *arguments, "--output", tmp_path / "out")
    assert "examples before this command" in result.stderr
    assert read_counts(tmp_path / "out") == expected_counts


@pytest.mark.parametrize("advice", ["move the file away", "Add --job-id"])
@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["text", "gzip"])
def test_sealed_job_is_not_exported_for_new_contents(cluster, tmp_path, encode, advice):
    text = generate_criteo_text(1000)
    arguments = write_input(tmp_path, text)
    path = tmp_path / "input" / "night"
    path.write_bytes(encode(text.encode()))
    seal_without_submitter(cluster, "out", arguments)
    arguments += ["--output", tmp_path / "out"]
    (tmp_path / "input" / "day.tsv").unlink()
    path.write_bytes(encode(generate_criteo_text(900).encode()))
    refusal = cluster.run_command("submit", *arguments, check=False)
    assert refusal.returncode == 6 and not (tmp_path / "out" / "model").exists()
    for expected_text in [f"{path} changed", advice, "spotps cancel"]:
        assert expected_text in refusal.stderr
    if advice == "Add --job-id":
        arguments += re.search(r"(--job-id) (\d+)", refusal.stderr).groups()
    else:
        path.rename(tmp_path / "moved")
    cluster.run_command("submit", *arguments)
    assert read_counts(tmp_path / "out") == count_features(text * 2)


@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["text", "gzip"])
@pytest.mark.parametrize("kept_file_count", [0, 1], ids=["replaced", "sliding_window"])
def test_sealed_job_is_not_exported_for_files_with_new_names(cluster, tmp_path, encode,
                                                             kept_file_count):
    text = generate_criteo_text(1000)
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    (input_directory / "empty").touch()
    for name in ["monday", *["kept"] * kept_file_count]:
        (input_directory / name).write_bytes(encode(text.encode()))
    arguments = [*DATA_ARGUMENTS, "--data", input_directory]
    seal_without_submitter(cluster, "out", arguments)
    arguments += ["--output", tmp_path / "out"]
    (input_directory / "monday").rename(tmp_path / "monday")
    (input_directory / "tuesday").write_bytes(encode(generate_criteo_text(900).encode()))
    refusal = cluster.run_command("submit", *arguments, check=False)
    assert refusal.returncode == 6 and not (tmp_path / "out" / "model").exists()
    for expected_text in [f"lacks 1 of its {1 + kept_file_count} files",
                          f"{input_directory}/tuesday", "spotps cancel"]:
        assert expected_text in refusal.stderr
    (tmp_path / "monday").rename(input_directory / "monday")
    cluster.run_command("submit", *arguments)
    assert read_counts(tmp_path / "out") == count_features(text * (1 + kept_file_count))


def test_rewritten_compressed_file_with_equal_bytes_is_accepted(cluster, tmp_path):
    contents = gzip.compress(generate_criteo_text(1000).encode())
    (tmp_path / "day.gz").write_bytes(contents)
    arguments = [*DATA_ARGUMENTS, "--data", tmp_path / "day.gz"]
    seal_without_submitter(cluster, "out", arguments)
    (tmp_path / "day.gz").write_bytes(contents)
    assert "resuming job" in cluster.run_command("submit", *arguments, "--output",
                                                 tmp_path / "out").stderr


def test_sealed_job_is_exported_after_its_url_has_expired(cluster, tmp_path):
    text = generate_criteo_text(1000)
    with StorageServer() as storage:
        storage.objects["/day.tsv"] = (text.encode(), '"tag"')
        arguments = [*DATA_ARGUMENTS, "--data", f"{storage.url}/day.tsv?signature=old"]
        seal_without_submitter(cluster, "out", arguments)
        storage.select_request_fault = lambda request: "deny"
        cluster.run_command("submit", *arguments, "--output", tmp_path / "out")
    assert read_counts(tmp_path / "out") == count_features(text)


def test_renewed_url_reaches_the_running_workers(cluster, tmp_path, criteo_text, expected_counts):
    with StorageServer() as storage:
        storage.objects["/day.tsv"] = (criteo_text.encode(), '"tag"')
        arguments = [*DATA_ARGUMENTS, "--compute-time-ms", 100, "--data"]
        submitter, workers = cluster.start_job(
            "out", [*arguments, f"{storage.url}/day.tsv?signature=old"])
        cluster.wait_for_first_commit()
        storage.select_request_fault = lambda request: "deny" if "=old" in request.path else None
        submitter.kill()
        assert cluster.wait_for_status()["phase"] != "sealed"
        cluster.run_command("submit", *arguments, f"{storage.url}/day.tsv?signature=new",
                            "--output", tmp_path / "out")
        for worker in workers:
            worker.wait_for_success()
    assert read_counts(tmp_path / "out") == expected_counts


def test_export_error_keeps_the_job(cluster, tmp_path):
    (tmp_path / "out" / "report.json" / "obstacle").mkdir(parents=True)
    submitter, _ = cluster.start_job("out", make_job_arguments(5))
    assert submitter.wait_for_exit() == 1 and "report.json" in submitter.read_log()
    status = cluster.wait_for_status()
    assert status["phase"] == "sealed"
    cluster.run_command("submit", *make_job_arguments(5), "--output", tmp_path / "other",
                        "--job-id", status["job_id"])
    check_job_result(tmp_path / "other", 5)


def test_warm_start_error_pauses_the_job(cluster, tmp_path):
    cluster.run_integer_job("first")
    arguments = [*make_job_arguments(5), "--init-model", tmp_path / "first" / "model"]
    for server in cluster.servers:
        server.kill()
    submitter, _ = cluster.start_job("second", arguments, worker_count=0)
    cluster.wait_for_status(lambda status: status["phase"] == "running")
    submitter.kill()
    (tmp_path / "first").rename(tmp_path / "moved")
    submitter, _ = cluster.start_job("second", arguments, worker_count=0)
    assert submitter.wait_for_exit() == 4 and "is paused: --init-model" in submitter.read_log()

    (tmp_path / "moved").rename(tmp_path / "first")
    for index in range(3):
        cluster.start_server(index)
    submitter, _ = cluster.start_job("second", arguments)
    submitter.wait_for_success()
    assert {key: row[0] for key, row in read_counts(tmp_path / "second").items()} == \
        {key: 2 * row[0] for key, row in read_counts(tmp_path / "first").items()}


def test_train_resumes_with_a_higher_bad_row_limit(start_train, tmp_path, criteo_text,
                                                   expected_counts):
    arguments = write_input(tmp_path, criteo_text + "bad\n")
    train = start_train(*arguments)
    assert train.wait_for_exit() == 4 and "is paused" in train.read_log()

    input_path = tmp_path / "input" / "day.tsv"
    input_path.rename(tmp_path / "original.tsv")
    input_path.write_text(criteo_text)
    refusal = run_spotps("train", *arguments, "--output", train.output_directory, check=False)
    assert refusal.returncode == 6 and "day.tsv changed" in refusal.stderr
    assert f"delete {train.output_directory}/cluster" in refusal.stderr
    (tmp_path / "original.tsv").rename(input_path)

    (tmp_path / "input" / "late.tsv").write_text(criteo_text)
    train = start_train(*arguments, "--max-bad-rows", 1)
    check_feature_counts(train, expected_counts)
    assert train.read_report()["resumed_example_count"] > 10_000


def test_cancelled_train_deletes_its_state(start_train):
    train = start_train(*make_job_arguments(100_000))
    train.wait_for_commits()
    run_spotps("cancel", "--coordinators", train.get_coordinators())
    assert train.wait_for_exit() == 5 and "cancelled" in train.read_log()
    assert not (train.output_directory / "cluster").exists()


def test_job_left_by_release_0_1_0_finishes(start_train, tmp_path):
    """The archive is what `train` of 0.1.0 left when it was killed after 45 or more commits."""
    (tmp_path / "out").mkdir()
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / "unfinished-job-0.1.0.tar.gz",
                    "--no-same-owner", "-C", tmp_path / "out"], check=True)
    train = start_train(*make_job_arguments(30, 50), "--shards", 3)
    train.wait_for_success()
    assert read_resumed_unit_count(train) >= 45
    check_job_result(train.output_directory, 30)
