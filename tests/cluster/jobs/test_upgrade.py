"""The same command finishes a job that an earlier release started. See upgrade_jobs.py."""

import collections
import json
import random
import re
import shutil
import signal
import subprocess

import numpy as np
import pytest

import upgrade_jobs
from harness import SPOTPS_BINARY, allocate_loopback_host, get_status, is_running, run_spotps, \
    wait_until
from model_files import load_records

JOBS = [(release, job_name) for release in upgrade_jobs.RELEASES
        for job_name in upgrade_jobs.describe_jobs(release)
        if job_name not in ("sealed", "long-list", "long-gzip-list", "admission")]


class UnfinishedJob:
    def __init__(self, release, name, directory, start_train):
        if name.startswith("parquet") and not any(SPOTPS_BINARY.parent.glob("parquet/*.so")):
            pytest.skip("requires `make install-optional`")
        self.name = name
        self.directory = directory
        self.state_directory = directory / "out" / "cluster"
        self.arguments = upgrade_jobs.describe_jobs(release)[name]
        self._start_train = start_train
        subprocess.run(["tar", "--no-same-owner", "-C", directory, "-xf",
                        upgrade_jobs.get_archive_path(release, name)], check=True)
        if release != "0.1.0":  # The last value of a field counts.
            with (self.state_directory / "job.pb").open("ab") as file:
                file.write(upgrade_jobs.encode_command_fingerprint(self.arguments,
                                                                   directory / "out"))
        # Concurrent tests need different addresses.
        layout_path = self.state_directory / "layout.json"
        base_address = 127 << 24 | random.SystemRandom().randrange(1 << 8, 250 << 8) << 8
        layout_path.write_text(
            json.dumps({**json.loads(layout_path.read_text()), "base_address": base_address}))

    def get_job_directory(self, server_index):
        return next((self.state_directory / f"server-{server_index}").glob("job-*"))

    def get_job_id_arguments(self):
        """For `submit`: the log's fingerprint has the --output in which the archive was made."""
        manifest = json.loads((self.directory / "expected" / "model.json").read_text())
        return ["--job-id", manifest["job_id"]]

    def start_train(self, worker_count=2, **options):
        return self._start_train(*upgrade_jobs.make_train_arguments(self.arguments, worker_count),
                                 **options)

    def get_worker_command(self):
        is_custom = "custom" in self.arguments
        return upgrade_jobs.get_worker_command() if is_custom else \
            [SPOTPS_BINARY, "worker", "--threads=2"]

    def read_server_log(self, server_index):
        return (self.directory / "out" / "logs" / f"server-{server_index}.log").read_text()

    def check_model(self):
        """Compares every row that does not depend on the order of the remaining commits."""
        expected_directory = self.directory / "expected"
        manifest, expected_manifest = [
            json.loads((directory / "model.json").read_text())
            for directory in (self.directory / "out" / "model", expected_directory)]
        for name in ("job_id", "example_count"):
            assert manifest[name] == expected_manifest[name]
        assert manifest["model_settings"].items() >= expected_manifest["model_settings"].items()
        for table_index in range(len(expected_manifest["tables"])):
            records = load_records(self.directory / "out" / "model", table_index)
            expected_records = load_records(expected_directory, table_index)
            np.testing.assert_array_equal(records["key"], expected_records["key"])
            is_compared = np.full(len(records), True)
            if self.name in ("lr", "fm", "explicit-rate", "label-weights"):
                offsets = records["key"] - np.uint64(upgrade_jobs.LOCAL_KEY_OFFSET)
                is_compared = offsets < 0.4 * upgrade_jobs.TEXT_ROW_COUNT
                assert is_compared.sum() > 1000
            assert records[is_compared].tobytes() == expected_records[is_compared].tobytes()


@pytest.fixture
def extract_job(tmp_path, monkeypatch, start_train):
    monkeypatch.chdir(tmp_path)
    return lambda release, name: UnfinishedJob(release, name, tmp_path, start_train)


def check_replicas_are_equal(coordinators):
    def compare_replicas():
        result = run_spotps("status", "--coordinators", coordinators, "--compare-replicas")
        return "2 shards match" in result.stdout
    wait_until(compare_replicas, "both replicas have applied the same batches")


def kill_cluster(train):
    pids = [entry["pid"] for entry in train.read_cluster()["processes"]]
    train.kill()
    wait_until(lambda: not any(map(is_running, pids)), "the cluster has ended")


def remove_files(directory, pattern):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        path.unlink()


@pytest.mark.parametrize("release, job_name", JOBS)
def test_job_finishes_with_the_rows_of_its_release(extract_job, start_process, release, job_name):
    job = extract_job(release, job_name)
    train = job.start_train(worker_count=0)
    train.wait_until(lambda: "resuming job" in train.read_log(), "the conversion")
    status = train.wait_for_status(lambda status: status["under_replicated_shard_count"] == 0
                                   and status["min_clock"] >= 0)
    assert status["min_clock"] < status["clock_count"]
    check_replicas_are_equal(train.get_coordinators())
    for index in range(2):
        uncommitted_count = re.search(r"converted 2 shards.* (\d+) staged attempts were not",
                                      job.read_server_log(index))[1]
        assert int(uncommitted_count) > 0 or job_name == "warm-start"
        assert not (job.get_job_directory(index) / "earlier").exists()
    assert ("passes through this machine" in train.read_log()) == (job_name == "warm-start")

    train.send_signal(signal.SIGSTOP)  # Otherwise it would end the cluster after the seal.
    worker = start_process(job.get_worker_command(),
                           {"SPOTPS_COORDINATORS": train.get_coordinators()})
    worker.wait_for_success()
    check_replicas_are_equal(train.get_coordinators())
    train.send_signal(signal.SIGCONT)
    train.wait_for_success()
    job.check_model()
    if job_name == "text":
        counts = collections.Counter(key for index in range(upgrade_jobs.TEXT_ROW_COUNT)
                                     for key in upgrade_jobs.list_text_keys(index))
        assert {key: row[0] for key, row in train.read_export()["sums"].items()} == counts + counts


def test_job_of_several_epochs_admits_the_keys_of_its_release(extract_job, tmp_path):
    extract_job("0.1.0", "admission").start_train().wait_for_success()
    np.testing.assert_array_equal(load_records(tmp_path / "out" / "model", 0)["key"],
                                  load_records(tmp_path / "expected", 0)["key"])


# The archive of a "long-" job lacks the state of `train`; test_upgraded_input.py submits it.
@pytest.mark.parametrize("job_name", [name for name in upgrade_jobs.describe_jobs("0.3.0")
                                      if not name.startswith(("long-", "remote-"))])
def test_job_of_release_0_3_keeps_its_bits(extract_job, start_process, job_name):
    """The replicas replay their WALs from different checkpoints."""
    job = extract_job("0.3.0", job_name)
    train = job.start_train(worker_count=0)
    train.wait_until(lambda: "resuming job" in train.read_log(), "the job resumes")
    status = train.wait_for_status(lambda status: status["under_replicated_shard_count"] == 0
                                   and status["min_clock"] > 0)
    assert status["min_clock"] < status["clock_count"]
    check_replicas_are_equal(train.get_coordinators())
    start_process(job.get_worker_command(), {"SPOTPS_COORDINATORS": train.get_coordinators()})
    train.wait_for_success()
    job.check_model()


def test_rate_of_the_earlier_update_rule_is_neither_used_nor_passed_on(extract_job):
    job = extract_job("0.1.0", "explicit-rate")
    job.start_train().wait_for_success()
    manifest = json.loads((job.directory / "out" / "model" / "model.json").read_text())
    assert manifest["tables"][0]["spec"]["column_groups"][0]["learning_rate"] != 2
    assert "learning-rate" not in manifest["job_settings"]


@pytest.mark.parametrize("job_name", ["text", "parquet-shuffle"])
def test_converted_job_resumes_again(extract_job, job_name):
    job = extract_job("0.2.0", job_name)
    train = job.start_train(worker_count=0)
    train.wait_until(lambda: "resuming job" in train.read_log(), "the conversion")
    train.send_signal(signal.SIGSTOP)
    with subprocess.Popen([SPOTPS_BINARY, "worker", "--threads=1", "--coordinators",
                           train.get_coordinators()]) as worker:
        try:
            train.wait_for_commits(3)
        finally:
            worker.kill()
    kill_cluster(train)
    job.start_train().wait_for_success()
    job.check_model()


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
def test_job_that_was_only_planned_runs(extract_job, release):
    job = extract_job(release, "text")
    for name in ("etcd-0", "coordinator-0", "server-0", "server-1"):
        shutil.rmtree(job.state_directory / name)
    job.start_train().wait_for_success()
    job.check_model()


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
def test_kill_during_the_conversion(extract_job, release):
    """The servers convert their files again, with the converted specification in the log."""
    job = extract_job(release, "lr")
    for index in range(2):
        (job.state_directory / f"server-{index}.speed").write_text("0.0001")
    train = job.start_train(
        environment={"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")})
    train.wait_until(lambda: "resuming job" in train.read_log()
                     and all(any(job.get_job_directory(index).glob("*.tmp")) for index in range(2)),
                     "both servers are writing checkpoints")
    kill_cluster(train)
    assert not any(job.state_directory.glob("server-*/job-*/*.checkpoint"))
    job.start_train().wait_for_success()
    job.check_model()


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
def test_lagging_replica_catches_up(extract_job, release):
    job = extract_job(release, "fm")
    remove_files(job.get_job_directory(0), "*.wal")
    job.start_train().wait_for_success()
    assert "shards 0, 1 lack commits" in job.read_server_log(0)
    job.check_model()


def test_commits_that_are_divided_among_servers_can_be_combined(extract_job):
    job = extract_job("0.2.0", "fm")
    remove_files(job.get_job_directory(0), "*.checkpoint")
    (job.get_job_directory(0) / "000000000001.wal").unlink(missing_ok=True)
    remove_files(job.get_job_directory(1), "*.wal")
    train = job.start_train()
    train.wait_for_status(lambda status: "2 shards" in status["wait_reason"])
    train.wait_until(lambda: all("lack commits" in job.read_server_log(index) for index in (0, 1)))
    kill_cluster(train)
    shutil.copytree(job.get_job_directory(1) / "earlier" / "local",
                    job.get_job_directory(0) / "earlier" / "server-1")
    job.start_train().wait_for_success()
    job.check_model()


# A 0.2.0 job without --data needs its own --output, which was in the archive's first directory.
@pytest.mark.parametrize("release, job_name", [("0.1.0", "warm-start"), ("0.2.0", "custom")])
def test_workers_wait_until_submit_converts_the_job(extract_job, start_process, start_spotps,
                                                    release, job_name):
    job = extract_job(release, job_name)
    host = allocate_loopback_host()
    address = f"{host}:7000"
    start_spotps("coordinator", "--coordinators", address, "--listen", address,
                 "--data-directory", job.state_directory / "coordinator-0",
                 "--etcd-data-directory", job.state_directory / "etcd-0")
    for index in range(2):
        start_spotps("server", "--coordinators", address, "--listen", f"{host}:{7001 + index}",
                     "--name", f"server-{index}", "--machine", f"machine-{index}", "--threads", 2,
                     "--data-directory", job.state_directory / f"server-{index}")
    worker = start_process(job.get_worker_command(), {"SPOTPS_COORDINATORS": address})
    wait_until(lambda: (status := get_status(address)) and status["worker_count"] == 1
               and "repeat its submit command" in status["wait_reason"], "the worker waits")
    drain = run_spotps("drain-server", "--coordinators", address, "server-0", check=False)
    assert drain.returncode == 1 and "repeat its submit command" in drain.stderr
    job_id_arguments = job.get_job_id_arguments() if "custom" in job.arguments else []
    run_spotps("submit", "--coordinators", address, *job.arguments, "--output", "out",
               *job_id_arguments)
    worker.wait_for_success()
    job.check_model()


def test_resume_keeps_the_earlier_release_out(tmp_path, start_train):
    """`train` of every release before 0.6.0 refuses a layout.json whose version is not 1."""
    job = UnfinishedJob("0.2.0", "custom", tmp_path, start_train)
    layout_path = job.state_directory / "layout.json"
    assert json.loads(layout_path.read_text())["version"] == 1
    # The worker never joins, so the job cannot end and delete the file.
    arguments = upgrade_jobs.make_train_arguments(job.arguments, 1)
    start_train(*["sleep 600" if "upgrade_worker" in str(argument) else argument
                  for argument in arguments]).read_cluster()
    assert json.loads(layout_path.read_text())["version"] == 2
