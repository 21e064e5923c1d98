"""A server that restarts takes its replicas back from log-only ones, without a copy."""

import json
import shlex
import signal
import sys

import numpy
import pytest

from fault_runs import PYTHON_ENVIRONMENT
from harness import allocate_loopback_host
from paced_job import PacedJob, erase_server_disks, find_server, is_redundant

ROW_COUNT = 150_000  # Each of four servers has 73 MiB, which is worth a wait of 9 s.
CLOCK_COUNT = 1000
KEY_STRIDE = 997
# Unit 0 adds 1 to all rows, and each other to a residue class. It is slow until argv[1] exists.
WORKER_SOURCE = f"""
import os, sys, time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        stride = {KEY_STRIDE} if unit.clock > 0 else 1
        keys = numpy.arange(unit.clock % stride, {ROW_COUNT}, stride)
        unit.update("rows", keys, numpy.ones((len(keys), 128), numpy.int64))
        if not os.path.exists(sys.argv[1]):
            time.sleep(0.1)
        unit.push()
"""


class LargeJob:
    def __init__(self, start_train, directory):
        self._finish_path = directory / "finish"
        self.train = start_train(
            "--model=custom", "--table=rows:int64:128:add", "--partitions=1", "--servers=4",
            "--shards=12", "--workers=1", "--clocks", CLOCK_COUNT, "--restart-delay-ms=1500",
            "--worker-command", shlex.join([sys.executable, "-c", WORKER_SOURCE,
                                            str(self._finish_path)]),
            environment=PYTHON_ENVIRONMENT)
        self.train.wait_for_commits(5)
        self.train.wait_for_status(is_redundant)

    def kill_server(self):
        self.train.signal_process("server", 0, signal.SIGKILL)
        status = self.train.wait_for_status(lambda status: status["log_only_shard_count"] > 0)
        assert status["under_replicated_shard_count"] == status["log_only_shard_count"] == 6

    def finish(self):
        self._finish_path.touch()
        self.train.wait_for_success()
        expected_sums = numpy.ones(ROW_COUNT, numpy.int64)
        for clock in range(1, CLOCK_COUNT):
            expected_sums[clock % KEY_STRIDE::KEY_STRIDE] += 1
        directory = self.train.output_directory / "model"
        parts = json.loads((directory / "model.json").read_text())["tables"][0]["parts"]
        rows = numpy.concatenate([numpy.load(directory / part["file"]) for part in parts])
        assert len(rows) == ROW_COUNT
        assert (rows["values"] == expected_sums[rows["key"], None]).all()


@pytest.fixture
def job(start_train, tmp_path):
    return LargeJob(start_train, tmp_path)


def test_restart_copies_no_shard(job):
    job.kill_server()
    status = job.train.wait_for_status(is_redundant)
    assert [server["copied_shard_count"] for server in status["servers"]] == [0] * 4
    assert find_server(status, "server-0")["synced_replica_count"] == 6
    assert find_server(status, "server-0")["fetched_slice_bytes"] > 0
    # The restarted server's rows become the only copy of the shards that it shares with this one.
    erase_server_disks([job.train.get_process("server", 1)])
    job.finish()


def test_absent_disk_and_log_survive_the_loss_of_the_only_full_copy(job):
    partner = job.train.get_process("server", 1)
    job.kill_server()
    job.train.wait_for_commits(2)
    erase_server_disks([partner])
    job.finish()


def test_spot_notice_drains_a_server(start_train, start_spotps, metadata_server, tmp_path):
    job = PacedJob(start_train, tmp_path)
    start_spotps("server", "--coordinators", job.train.get_coordinators(), "--name=spot",
                 "--listen", f"{allocate_loopback_host()}:0", "--data-directory", tmp_path / "spot",
                 "--spot-notice=gcp", "--spot-notice-address",
                 f"127.0.0.1:{metadata_server.server_port}")
    job.train.wait_for_status(lambda status: find_server(status, "spot").get("replica_count"))
    metadata_server.is_preempted = True
    job.train.wait_for_status(lambda status: find_server(status, "spot")["state"] == "drained")
    job.finish()
