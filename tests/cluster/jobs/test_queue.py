"""`submit --queue` and `worker --stay` share a cluster between jobs."""

import os
import signal

from harness import wait_until
from job_commands import JobCluster, RequestBarrier, make_rows, read_key_counts


def make_arguments(directory, index):
    (directory / f"rows-{index}").write_bytes(make_rows(index + 1))
    return ["--model", "integer", "--data", directory / f"rows-{index}", "--output",
            directory / f"out-{index}"]


def list_queue(cluster):
    return [job["output"][-1] for job in cluster.get_status()["queued_jobs"]]


def test_jobs_run_in_order_of_arrival_across_a_failover(start_spotps, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path)
    cluster.abandon_job(*make_arguments(tmp_path, 0))
    submitters = {}
    for index in "3142":
        arguments = make_arguments(tmp_path, int(index))
        submitters[index] = cluster.start_submitter(*arguments, "--queue")
        wait_until(lambda: list_queue(cluster) == list(submitters), "the job's arrival")
    submitters.pop("4").kill()
    cluster.coordinator.kill()
    cluster.start_coordinator()
    wait_until(lambda: list_queue(cluster) == list(submitters), "the restored queue")
    worker = cluster.start_command("worker", "--stay")
    # The command of the unfinished job does not wait behind the others.
    assert cluster.run_submitter(*make_arguments(tmp_path, 0), "--queue").wait_for_exit() == 0
    for submitter in submitters.values():
        submitter.wait_for_success()
    end_times = [(tmp_path / f"out-{index}/report.json").stat().st_mtime for index in "0312"]
    assert end_times == sorted(end_times)
    for index in range(4):
        assert read_key_counts(tmp_path / f"out-{index}") == {index + 1: 10}
    assert worker.is_running() and list_queue(cluster) == []
    worker.send_signal(signal.SIGTERM)
    worker.wait_for_success()


def test_staying_worker_outlives_a_cancelled_job_and_drains_within_one(start_spotps, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path)
    worker = cluster.start_command("worker", "--stay")
    long_job = ["--model=integer", "--keys=10", "--keys-per-unit=1", "--partitions=1",
                "--clocks=1000000"]
    for name in ["cancelled", "drained"]:
        submitter = cluster.start_submitter(*long_job, "--output", tmp_path / name)
        wait_until(lambda: (status := cluster.get_status()) and status["phase"] == "running"
                   and status["committed_unit_count"] > 0, "a commit")
        if name == "drained":
            worker.send_signal(signal.SIGTERM)
            worker.wait_for_success()
        cluster.run_command("cancel").check_returncode()
        assert submitter.wait_for_exit() == 5


def test_command_that_loses_the_cluster_lists_its_input_again(storage, start_spotps, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path)
    storage.put_object("/bucket/day/1.libsvm", make_rows(1))
    barrier = RequestBarrier(lambda request: request.path.startswith("/bucket/day/"))
    storage.select_request_fault = barrier
    submitter = cluster.start_submitter("--model", "integer", "--data", "s3://bucket/day/",
                                        "--queue", "--output", tmp_path / "out")
    barrier.wait_for_request()
    cluster.abandon_job(*make_arguments(tmp_path, 0))
    log_size = len(submitter.read_log())
    barrier.release_requests()
    wait_until(lambda: "waiting for the cluster" in submitter.read_log()[log_size:], "the wait")
    storage.put_object("/bucket/day/2.libsvm", make_rows(2))
    cluster.run_command("cancel").check_returncode()
    cluster.start_worker()
    submitter.wait_for_success()
    assert read_key_counts(tmp_path / "out") == {1: 10, 2: 10}


def test_queued_job_with_a_latin_1_output_runs(start_spotps, tmp_path):
    cluster = JobCluster(start_spotps, tmp_path)
    cluster.start_command("worker", "--stay")
    output_directory = tmp_path / os.fsdecode(b"M\xfchl")
    arguments = [*make_arguments(tmp_path, 0)[:-1], output_directory, "--queue"]
    cluster.start_submitter(*arguments).wait_for_success()
    assert read_key_counts(output_directory) == {1: 10}
