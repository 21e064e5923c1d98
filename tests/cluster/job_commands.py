"""A small cluster and a mock store, for tests of the commands that submit and publish jobs."""

import itertools
import json
import threading

from harness import allocate_loopback_host, get_status, read_export, run_spotps, wait_until
from storage_server import make_environment


class JobCluster:
    """One coordinator and two servers. Commands are the arguments of `submit`."""

    def __init__(self, start_spotps, directory, server_environment=None):
        self._start_spotps = start_spotps
        self._directory = directory
        self._host = allocate_loopback_host()
        self.address = f"{self._host}:7001"
        self.start_coordinator()
        self.start_servers(server_environment)
        wait_until(lambda: get_status(self.address), "the coordinator is active")

    def start_servers(self, environment=None):
        self.servers = [
            self.start_command("server", "--listen", f"{self._host}:0", "--machine", index,
                               "--threads", 1, "--data-directory",
                               self._directory / f"server-{index}", environment=environment)
            for index in range(2)]

    def start_coordinator(self):
        self.coordinator = self.start_command(
            "coordinator", "--listen", self.address, "--outage-timeout-ms", 10_000,
            "--data-directory", self._directory / "coordinator")

    def start_command(self, command, *arguments, **options):
        return self._start_spotps(command, "--coordinators", self.address, *arguments, **options)

    def run_command(self, command, *arguments):
        return run_spotps(command, "--coordinators", self.address, *arguments, check=False)

    def start_submitter(self, *arguments, **options):
        return self.start_command("submit", "--servers", 2, "--shards", 2, *arguments, **options)

    def start_worker(self):
        return self.start_command("worker", "--threads", 1)

    def run_submitter(self, *arguments):
        """Returns the submitter after its exit. No worker runs."""
        submitter = self.start_submitter(*arguments)
        submitter.wait_for_exit()
        return submitter

    def run_job(self, *arguments):
        """As run_submitter, with a worker."""
        worker = self.start_worker()
        submitter = self.run_submitter(*arguments)
        worker.kill()
        return submitter

    def get_status(self):
        return wait_until(lambda: get_status(self.address), "a status")

    def get_job_id_arguments(self):
        return ["--job-id", self.get_status()["job_id"]]

    def wait_for_phase(self, phase):
        wait_until(lambda: self.get_status()["phase"] == phase, f"phase {phase}")

    def abandon_job(self, *arguments):
        submitter = self.start_submitter(*arguments)
        self.wait_for_phase("running")
        submitter.kill()

    def seal_job(self, *arguments):
        """Trains the job without its submitter."""
        self.abandon_job(*arguments)
        self.start_worker().wait_for_success()
        self.wait_for_phase("sealed")


class RequestBarrier:
    """Delays the requests for which is_selected is true, until release_requests."""

    def __init__(self, is_selected):
        self._is_selected = is_selected
        self._has_request = threading.Event()
        self._is_released = threading.Event()

    def __call__(self, request):
        if self._is_selected(request):
            self._has_request.set()
            self._is_released.wait(120)

    def wait_for_request(self):
        assert self._has_request.wait(120)

    def release_requests(self):
        self._is_released.set()


def use_storage(server, monkeypatch, directory):
    for name, value in make_environment(server.url, XDG_STATE_HOME=str(directory)).items():
        monkeypatch.setenv(name, value)


def fail_first_request(storage, is_selected, fault):
    """Returns a list that receives the path of the failed request."""
    failed_paths = []
    indexes = itertools.count()

    def select_fault(request):
        if not is_selected(request) or next(indexes) > 0:
            return None
        failed_paths.append(request.path)
        return fault
    storage.select_request_fault = select_fault
    return failed_paths


def make_rows(key, row_count=10):
    return "".join(f"{index % 2} {key}:1\n" for index in range(row_count)).encode()


def read_key_counts(output):
    """Returns {key: row count} of an integer job's model."""
    (rows,) = read_export(f"{output}/model").values()
    return {key: row[0] for key, row in rows.items()}


def read_json_object(storage, path):
    return json.loads(storage.objects[path][0])
