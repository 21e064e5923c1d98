"""Three machines, each with a coordinator and a server, that run one job after another."""

import os
import re
from pathlib import Path

from coordinator_group import CoordinatorGroup
from harness import allocate_loopback_host, get_status, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments


class StandingCluster:
    def __init__(self, start_spotps, directory, server_arguments=()):
        self.directory = directory
        self.coordinators = CoordinatorGroup(start_spotps, directory)
        self.connection_arguments = ["--coordinators", self.coordinators.address_list]
        self.servers = [None] * 3
        self._server_arguments = server_arguments
        self._server_host = allocate_loopback_host()
        self._start_spotps = start_spotps
        self.coordinators.start(0, 1, 2)
        for index in range(3):
            self.start_server(index)
        self.coordinators.wait_for_voters()
        self.wait_for_status(lambda status: len(status["servers"]) == 3)

    def start_command(self, command, *arguments):
        return self._start_spotps(command, *self.connection_arguments, *arguments)

    def run_command(self, command, *arguments, **options):
        return run_spotps(command, *self.connection_arguments, *arguments, **options)

    def start_server(self, index):
        self.servers[index] = self.start_command(
            "server", "--listen", f"{self._server_host}:{7001 + index}", "--name",
            f"server-{index}", "--machine", index, "--data-directory",
            self.directory / f"server-{index}", *self._server_arguments)

    def start_job(self, output_name, arguments, worker_count=2):
        """Returns the submitter and the workers."""
        workers = [self.start_command("worker", "--threads=2") for _ in range(worker_count)]
        self.wait_for_status(lambda status: status["worker_count"] >= worker_count)
        return self.start_command("submit", *arguments, "--output",
                                  self.directory / output_name), workers

    def run_integer_job(self, output_name, clock_count=5, compute_time_ms=0):
        submitter, workers = self.start_job(output_name,
                                            make_job_arguments(clock_count, compute_time_ms))
        for process in [submitter, *workers]:
            process.wait_for_success()
        check_job_result(self.directory / output_name, clock_count)

    def wait_for_status(self, predicate=bool):
        def find_status():
            status = get_status(self.coordinators.address_list)
            return status if status and predicate(status) else None
        return wait_until(find_status, "a status")

    def wait_for_first_commit(self):
        return self.wait_for_status(
            lambda status: status["phase"] == "running" and status["committed_unit_count"] > 0)

    def find_active_index(self):
        return self.coordinators.addresses.index(self.wait_for_status()["active_coordinator"])

    def kill_machine(self, index):
        self.coordinators.kill(index)
        self.servers[index].kill()

    def signal_machine(self, index, signal_number):
        self.coordinators.signal_machine(index, signal_number)
        self.servers[index].send_signal(signal_number)

    def list_job_directories(self, indexes=(0, 1, 2)):
        return [path.name for index in indexes
                for path in (self.directory / f"server-{index}").glob("job-*")]

    def measure_machine(self, index):
        """Returns {role: (anonymous memory in MiB, descriptor count)}."""
        def measure_process(pid):
            memory_kib = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
            return int(memory_kib) / 1024, len(os.listdir(f"/proc/{pid}/fd"))
        return {"coordinator": measure_process(self.coordinators.processes[index].pid),
                "etcd": measure_process(self.coordinators.get_etcd_pid(index)),
                "server": measure_process(self.servers[index].pid)}
