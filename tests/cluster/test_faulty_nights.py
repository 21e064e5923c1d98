"""Consecutive nights whose commands are duplicated, repeated and killed, on a failing store."""

import random
import shutil
import threading
import time

import pytest

from harness import wait_until
from job_commands import JobCluster, make_rows, read_key_counts, use_storage
from storage_server import StorageServer

STORE_FAULTS = ["cut_headers", "disconnect", "drop_response", "truncate", "unavailable", "deny",
                (404, None), (412, "PreconditionFailed"), (400, "ThrottlingException")]
REQUEST_KINDS = ["list-type", "prefix=models", "/day-", ".npy", "model.json", "report.json"]
DISTURBANCES = ["store fault", "store fault", "duplicate", "kill", "delete output", "repeat"]
NIGHT_COUNT = 5


class Nights:
    """Night N has 10 * N rows with the key N, and continues the last published model."""

    def __init__(self, cluster, storage, root, work_directory, generator):
        self._cluster = cluster
        self._storage = storage
        self._root = root
        self._is_local = not root.startswith("s3://")
        self._work_directory = work_directory
        self._generator = generator
        self._worker = cluster.start_worker()

    def start_command(self, night, machine="a"):
        options = [] if self._is_local else \
            ["--work-directory", self._work_directory / f"{night}{machine}"]
        return self._cluster.start_submitter(
            "--model", "integer", "--data", f"s3://bucket/day-{night}/", "--init-model",
            f"{self._root}/*/model", "--output", f"{self._root}/{night}", *options)

    def wait_for_command(self, command):
        """Keeps a worker running, and returns the exit status."""
        def has_exited():
            if not self._worker.is_running():
                self._worker = self._cluster.start_worker()
            return not command.is_running()
        wait_until(has_exited, "the command exits")
        return command.wait_for_exit()

    def disturb_night(self, night, disturbance):
        """Returns the exit statuses of the night's commands."""
        if disturbance == "store fault":
            self._inject_store_fault()
        commands = [self.start_command(night)]
        if disturbance == "repeat" and night > 1:
            earlier_command = self.start_command(self._generator.randrange(1, night), "b")
            self.wait_for_command(earlier_command)
            earlier_command.wait_for_success()
        elif disturbance != "store fault":
            time.sleep(self._generator.uniform(0, 0.3))
            if disturbance == "kill":
                commands[0].kill()
            elif disturbance == "delete output" and not self._is_publishing():
                shutil.rmtree(f"{self._root}/{night}" if self._is_local else
                              self._work_directory / f"{night}a", ignore_errors=True)
            commands.append(self.start_command(night, "b"))
        exit_statuses = [self.wait_for_command(command) for command in commands]
        self._storage.select_request_fault = lambda request: None
        return exit_statuses

    def check_models(self, last_night):
        for night in range(1, last_night + 1):
            assert read_key_counts(f"{self._root}/{night}") == \
                {key: 10 * key for key in range(1, night + 1)}

    def _is_publishing(self):
        return self._cluster.get_status()["phase"] != "running"

    def _inject_store_fault(self):
        fault = self._generator.choice(STORE_FAULTS)
        marker = self._generator.choice(REQUEST_KINDS)
        skipped_count, failed_count = self._generator.randrange(3), self._generator.choice([1, 6])
        print("store fault:", fault, marker, skipped_count, failed_count)
        faults = iter([None] * skipped_count + [fault] * failed_count)
        lock = threading.Lock()

        def select_fault(request):
            with lock:
                return next(faults, None) if marker in request.path else None
        self._storage.select_request_fault = select_fault


@pytest.mark.parametrize("seed", range(4))
def test_each_night_publishes_exactly_its_own_sum(start_spotps, monkeypatch, tmp_path, seed):
    generator = random.Random(seed)
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        cluster = JobCluster(start_spotps, tmp_path)
        root = "s3://bucket/models" if seed % 4 else str(tmp_path / "models")
        nights = Nights(cluster, storage, root, tmp_path / "work", generator)
        for night in range(1, NIGHT_COUNT + 1):
            storage.put_object(f"/bucket/day-{night}/part", make_rows(night, 10 * night))
            disturbance = generator.choice(DISTURBANCES)
            print(f"night {night}: {disturbance}")
            exit_statuses = nights.disturb_night(night, disturbance)
            assert 3 not in exit_statuses and cluster.get_status()["phase"] != "failed"
            nights.check_models(night if 0 in exit_statuses else night - 1)
            repetition = nights.start_command(night)
            nights.wait_for_command(repetition)
            repetition.wait_for_success()
            nights.check_models(night)
            assert cluster.get_status()["phase"] in ("exported", "cancelled")
