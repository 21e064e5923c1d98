"""Consecutive nights whose commands are duplicated, repeated and killed, on a failing store."""

import itertools
import random
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from harness import pause_processes, wait_until
from job_commands import JobCluster, make_rows, read_key_counts, use_storage
from storage_server import StorageServer

STORE_FAULTS = ["cut_headers", "disconnect", "drop_response", "truncate", "unavailable", "deny",
                (404, None), (412, "PreconditionFailed"), (400, "ThrottlingException")]
REQUEST_KINDS = ["list-type", "prefix=models", "/day-", ".npy", "model.json", "report.json"]
COMMAND_FAULTS = ["duplicate", "kill", "delete output", "repeat"]
SEED_COUNT = 6  # The seeds divide all pairs of a store fault and a request kind among them.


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

    def run_faulty_night(self, night, fault):
        """Returns the exit statuses of the night's commands."""
        if fault not in COMMAND_FAULTS:
            self._inject_store_fault(*fault)
        commands = [self.start_command(night)]
        if fault == "repeat" and night > 1:
            earlier_command = self.start_command(self._generator.randrange(1, night), "b")
            self.wait_for_command(earlier_command)
            earlier_command.wait_for_success()
        elif fault in COMMAND_FAULTS:
            time.sleep(self._generator.uniform(0, 0.3))
            if fault == "kill":
                commands[0].kill()
            elif fault == "delete output":
                self._delete_unpublished_output(night, commands[0])
            commands.append(self.start_command(night, "b"))
        exit_statuses = [self.wait_for_command(command) for command in commands]
        self._storage.select_request_fault = lambda request: None
        return exit_statuses

    def check_model(self, night):
        assert read_key_counts(f"{self._root}/{night}") == \
            {key: 10 * key for key in range(1, night + 1)}

    def has_model(self, night):
        return Path(f"{self._root}/{night}/model").exists() if self._is_local else \
            f"/bucket/models/{night}/model/model.json" in self._storage.objects

    def _delete_unpublished_output(self, night, command):
        pause_processes([command.pid])
        if not self.has_model(night):
            shutil.rmtree(f"{self._root}/{night}" if self._is_local else
                          self._work_directory / f"{night}a", ignore_errors=True)
        command.send_signal(signal.SIGCONT)

    def _inject_store_fault(self, fault, marker):
        # A client waits longer after each transient fault, and gives up at once after the others.
        is_permanent = fault in ("deny", (404, None), (412, "PreconditionFailed"))
        faults = iter([None] * self._generator.randrange(3) +
                      [fault] * (8 if is_permanent else self._generator.choice([1, 2])))
        lock = threading.Lock()

        def select_fault(request):
            with lock:
                return next(faults, None) if marker in request.path else None
        self._storage.select_request_fault = select_fault


@pytest.mark.parametrize("seed, is_local",
                         [*itertools.product(range(SEED_COUNT), [False]), (0, True)])
def test_each_night_publishes_exactly_its_own_sum(start_spotps, monkeypatch, tmp_path, seed,
                                                  is_local):
    store_faults = list(itertools.product(STORE_FAULTS, REQUEST_KINDS))
    random.Random(0).shuffle(store_faults)
    faults = 3 * COMMAND_FAULTS if is_local else COMMAND_FAULTS + store_faults[seed::SEED_COUNT]
    generator = random.Random(seed)
    generator.shuffle(faults)
    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        cluster = JobCluster(start_spotps, tmp_path)
        root = str(tmp_path / "models") if is_local else "s3://bucket/models"
        nights = Nights(cluster, storage, root, tmp_path / "work", generator)
        for night, fault in enumerate(faults, start=1):
            storage.put_object(f"/bucket/day-{night}/part", make_rows(night, 10 * night))
            print(f"night {night}: {fault}")
            exit_statuses = nights.run_faulty_night(night, fault)
            assert cluster.get_status()["phase"] != "failed"
            if 0 in exit_statuses or nights.has_model(night):
                nights.check_model(night)
            repetition = nights.start_command(night)
            nights.wait_for_command(repetition)
            repetition.wait_for_success()
            nights.check_model(night)
            assert cluster.get_status()["phase"] in ("exported", "cancelled")
        for night in range(1, len(faults)):
            nights.check_model(night)
