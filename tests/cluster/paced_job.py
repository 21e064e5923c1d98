"""A local job that runs slowly until the test lets it finish, so that it outlasts any fault."""

import json
import os
import shutil
import signal
from pathlib import Path

from harness import is_running, pause_processes, read_trace_events, run_spotps, wait_until
from integer_job import check_job_result, make_integer_arguments

WORKER_COUNT = 4
PARTITION_COUNT = 8
CLOCK_COUNT = 250
COMPUTE_TIME_MS = 200
BUSY_SPEED = 20
FULL_SPEED = 1000
MACHINE_ROLES = ("server", "coordinator", "etcd")


def is_redundant(status):
    return status["committed_unit_count"] > 0 and status["under_replicated_shard_count"] == 0 \
        and status["moving_shard_count"] == 0


def find_server(status, name):
    return next((server for server in status["servers"] if server["name"] == name), {})


class PacedJob:
    def __init__(self, start_train, directory, job_arguments=None, options=(),
                 restart_delay_ms=300):
        self.trace_directory = directory / "traces"
        self.speed_directory = directory / "speeds"
        self.trace_directory.mkdir()
        self.speed_directory.mkdir()
        arguments = [*(job_arguments or make_integer_arguments(PARTITION_COUNT, CLOCK_COUNT)),
                     "--workers", WORKER_COUNT, "--shards", 12, "--compute-time-ms",
                     COMPUTE_TIME_MS, "--restart-delay-ms", restart_delay_ms, *options]
        environment = {"SPOTPS_TRACE_DIRECTORY": str(self.trace_directory),
                       "SPOTPS_SPEED_DIRECTORY": str(self.speed_directory)}
        self.start_train = lambda: start_train(*arguments, environment=environment)
        self.start()

    def start(self):
        """Starts or resumes the job, and waits for commits."""
        self.train = self.start_train()
        self.train.wait_for_commits(PARTITION_COUNT)

    def set_speed(self, speed):
        for index in range(WORKER_COUNT):
            (self.speed_directory / "new").write_text(f"{speed}\n")
            os.replace(self.speed_directory / "new", self.speed_directory / f"worker-{index}")

    def find_active_index(self):
        address = self.train.wait_for_status(bool)["active_coordinator"]
        return self.train.get_coordinators().split(",").index(address)

    def signal_processes(self, roles, index, signal_number):
        """Returns the process IDs, which are all read before the first signal."""
        pids = [self.train.get_process(role, index)["pid"] for role in roles]
        signal_pids(pids, signal_number)
        return pids

    def wait_for_new_clock(self):
        """Waits for more commits than those that were in flight."""
        return self.train.wait_for_commits(2 * PARTITION_COUNT)

    def wait_for_traced_commits(self, unit_count):
        """Reacts faster than a status request."""
        target = len(self.read_events("committed")) + unit_count
        self.train.wait_until(lambda: len(self.read_events("committed")) >= target)

    def count_etcd_joins(self, index):
        log_path = self.train.output_directory / "logs" / f"coordinator-{index}.log"
        return log_path.read_text().count("the etcd member has joined")

    def wait_for_redundancy(self):
        """Waits until every shard has two copies and every server holds some."""
        return self.train.wait_for_status(
            lambda status: is_redundant(status) and all(
                server["state"] == "live" and server["replica_count"] > 0
                for server in status["servers"]), "all servers hold synced replicas")

    def get_data_directory(self, server_index):
        return Path(self.train.get_process("server", server_index)["data_directory"])

    def replace_disk(self, server_index, replacement_directory=None):
        """Kills a server, which restarts on an empty directory or on replacement_directory."""
        directory = self.get_data_directory(server_index)
        lost_directory = directory.with_name("lost")
        pid = self.train.get_process("server", server_index)["pid"]
        pause_processes([pid])
        directory.rename(lost_directory)
        if replacement_directory:
            replacement_directory.rename(directory)
        kill_and_wait([pid])
        shutil.rmtree(lost_directory)

    def check_replicas_match(self):
        self.set_speed(0)

        def compare_replicas():
            status = json.loads(run_spotps("status", "--json", "--compare-replicas",
                                           "--coordinators", self.train.get_coordinators()).stdout)
            return status["replica_comparison"]["matching_shard_count"] == status["shard_count"]
        self.train.wait_until(compare_replicas, "every shard is compared")
        self.set_speed(1)

    def read_events(self, event):
        return read_trace_events(self.trace_directory, event)

    def finish(self):
        """Checks the integer sums, and every answer that a worker got against the history."""
        self.set_speed(FULL_SPEED)
        self.train.wait_for_success()
        check_job_result(self.train.output_directory, CLOCK_COUNT, PARTITION_COUNT)
        winner_ids = set(self.train.read_commits()[:, 2].tolist())
        acknowledged_ids = self.read_events("committed").keys()
        assert acknowledged_ids and acknowledged_ids <= winner_ids
        assert not self.read_events("rejected").keys() & winner_ids


def signal_pids(pids, signal_number):
    for pid in pids:
        try:
            os.kill(pid, signal_number)
        except ProcessLookupError:
            pass  # etcd ends with its coordinator.


def kill_and_wait(pids):
    signal_pids(pids, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)), "the killed processes end")


def erase_server_disks(processes):
    """Kills the servers of these cluster.json entries at once. They restart on empty disks."""
    pids = [process["pid"] for process in processes]
    pause_processes(pids)
    for process in processes:
        shutil.rmtree(process["data_directory"])
    kill_and_wait(pids)
