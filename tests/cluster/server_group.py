"""One coordinator, and servers that a test restarts with other addresses, names and disks."""

import re
import signal
import sys
from pathlib import Path

from check_integer_sums import check_integer_sums
from harness import (SPOTPS_BINARY, allocate_loopback_host, get_status, make_command,
                     pause_processes, run_spotps, wait_until)
from paced_job import find_server, is_redundant

MEBIBYTE = 1 << 20
PARTITION_COUNT = 4


def allocate_address():
    return f"{allocate_loopback_host()}:7001"


def read_data_bytes(pid):
    """Returns the memory use that RLIMIT_DATA limits."""
    return int(re.search(r"VmData:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


class ServerGroup:
    def __init__(self, start_process, directory):
        self.start_process = start_process
        self.directory = directory
        self.output_directory = directory / "out"
        self.address = allocate_address()
        self.servers = {}
        self.settings = {}
        self.coordinator = self.start_command(
            "coordinator", "--listen", self.address, "--dashboard", "off", "--data-directory",
            directory / "coordinator")

    def start_command(self, command, *arguments, limits=(), environment=None,
                      coordinator_address=None):
        arguments = [command, "--coordinators", coordinator_address or self.address, *arguments]
        return self.start_process(["prlimit", *limits, "--", *make_command(arguments)], environment)

    def run_command(self, command, *arguments):
        return run_spotps(command, "--coordinators", self.address, *arguments, check=False)

    def start_servers(self, labels, **overrides):
        """Starts or restarts servers. Settings that are not overridden keep their last values."""
        for label in labels:
            if label in self.servers:
                self.kill_servers([label])
            settings = self.settings.setdefault(label, {
                "name": label, "machine": label, "address": allocate_address(), "options": [],
                "data_directory": self.directory / label, "limits": [], "environment": None})
            settings.update(overrides)
            self.servers[label] = self.start_command(
                "server", *(["--name", settings["name"]] if settings["name"] else []), "--machine",
                settings["machine"], "--listen", settings["address"], "--threads", 1,
                "--data-directory", settings["data_directory"], *settings["options"],
                limits=["--stack=1048576", *settings["limits"]],
                environment=settings["environment"],
                coordinator_address=settings.get("coordinator_address"))

    def kill_servers(self, labels):
        """The coordinator notices the losses together."""
        pause_processes([self.coordinator.pid])
        for label in labels:
            self.servers.pop(label).kill()
        self.coordinator.send_signal(signal.SIGCONT)

    def start_integer_job(self, clock_count=150, key_count=5000, keys_per_unit=40,
                          compute_time_ms=200, options=()):
        """Starts a job on all running servers, which is slow until check_job_finishes."""
        self.job_size = {"clock_count": clock_count, "key_count": key_count,
                         "keys_per_unit": keys_per_unit}
        self.job_arguments = [
            "--model", "integer", "--partitions", PARTITION_COUNT, "--clocks", clock_count,
            "--keys", key_count, "--keys-per-unit", keys_per_unit, "--servers", len(self.servers),
            "--shards", 12, "--workers", 1, "--compute-time-ms", compute_time_ms, "--output",
            self.output_directory, *options]
        self.start_worker()
        self.start_submitter()
        self.wait_for_commits()

    def start_custom_job(self, table_count, shard_count, clock_count, worker_source):
        """The tables are t0, t1, ..., with one int64 in each row. The job has one partition."""
        self.job_arguments = [
            "--model", "custom", "--partitions", 1, "--clocks", clock_count, "--shards",
            shard_count, "--servers", len(self.servers), "--output", self.output_directory,
            *(f"--table=t{index}:int64:1:add" for index in range(table_count))]
        self.start_submitter()
        self.worker = self.start_process([sys.executable, "-c", worker_source],
                                         {"SPOTPS_COORDINATORS": self.address})

    def start_worker(self):
        self.worker = self.start_command(
            "worker", "--name", "worker", "--threads", 1,
            environment={"SPOTPS_SPEED_DIRECTORY": str(self.directory)})

    def start_submitter(self):
        self.submitter = self.start_command("submit", *self.job_arguments)

    def set_worker_speed(self, speed):
        (self.directory / "speed").write_text(f"{speed}\n")
        (self.directory / "speed").rename(self.directory / "worker")

    def wait_for_status(self, predicate=bool, description="a status"):
        def find_status():
            self.check_servers_run()
            status = get_status(self.address)
            return status and predicate(status) and status
        return wait_until(find_status, description, timeout_seconds=60)

    def wait_for_commits(self, unit_count=1):
        target = self.wait_for_status()["committed_unit_count"] + unit_count
        return self.wait_for_status(lambda status: status["committed_unit_count"] >= target,
                                    f"{target} committed units")

    def wait_for_server(self, name, **expected_fields):
        return self.wait_for_status(
            lambda status: expected_fields.items() <= find_server(status, name).items(),
            f"server {name} has {expected_fields}")

    def wait_for_redundancy(self):
        return self.wait_for_status(is_redundant, "no under-replicated shard")

    def list_files(self, label, pattern):
        return sorted((self.directory / label).glob(f"job-*/{pattern}"))

    def check_servers_run(self):
        for label, server in self.servers.items():
            assert server.is_running(), f"server {label} has exited:\n{server.read_log()}"

    def check_job_finishes(self):
        self.set_worker_speed(1000)
        self.wait_for_status(lambda status: status["phase"] == "exported", "the export")
        self.submitter.wait_for_success()
        check_integer_sums(self.output_directory, partition_count=PARTITION_COUNT,
                           binary=SPOTPS_BINARY, **self.job_size)
