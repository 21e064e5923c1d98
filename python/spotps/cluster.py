"""Defines jobs and runs them through the `spotps` program."""

from __future__ import annotations

import json
import os
import shlex
import shutil
import subprocess
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from spotps import _native
from spotps.errors import Error
from spotps.examples import Locations, list_locations
from spotps.model import Model, is_url, load_model
from spotps.worker import Worker

POLL_INTERVAL_SECONDS = 0.02
STOP_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Table:
    """A sparse table of 64-bit keys, each with `dimension` values.

    dtype is "float32" or "int64". optimizer is "add", "sgd", "adagrad", "rowwise-adagrad",
    "damped-adagrad", "ftrl", "muon" or "adam". options are those of `--table`, such as
    learning_rate, initial_stddev and storage.
    """

    name: str
    dtype: str = "float32"
    dimension: int = 1
    optimizer: str = "add"
    options: Mapping[str, float | str] = field(default_factory=dict)

    def format_argument(self) -> str:
        return ":".join([self.name, self.dtype, str(self.dimension), self.optimizer,
                         *(f"{name}={value}" for name, value in self.options.items())])


@dataclass(frozen=True)
class Job:
    """A job for the user's own workers: partition_count * clock_count units.

    With data, each unit has examples, and both counts default from the input.
    """

    tables: Sequence[Table]
    partition_count: int | None = None
    clock_count: int | None = None
    staleness_bound: int = 3
    server_count: int = 3
    init_model: str | os.PathLike[str] | None = None
    data: Locations = ()
    validation: Locations = ()
    schema: str | os.PathLike[str] | None = None  # The path of a file for `--schema`.

    def format_arguments(self) -> list[str]:
        arguments = ["--model=custom", f"--staleness={self.staleness_bound}",
                     f"--servers={self.server_count}",
                     *(f"--table={table.format_argument()}" for table in self.tables),
                     *(f"--data={location}" for location in list_locations(self.data)),
                     *(f"--validation={location}" for location in list_locations(self.validation))]
        if self.partition_count is not None:
            arguments.append(f"--partitions={self.partition_count}")
        if self.clock_count is not None:
            arguments.append(f"--clocks={self.clock_count}")
        if self.init_model is not None:
            arguments.append(f"--init-model={os.fspath(self.init_model)}")
        if self.schema is not None:
            arguments.append(f"--schema={os.fspath(self.schema)}")
        return arguments


def find_binary() -> str:
    """Returns $SPOTPS_BINARY, or the program that came with this package, or the one on $PATH."""
    package_directory = Path(__file__).resolve().parent
    candidates = [os.environ.get("SPOTPS_BINARY"), package_directory / "bin" / "spotps",
                  package_directory.parents[1] / "spotps", "spotps"]
    for candidate in candidates:
        if candidate and (path := shutil.which(candidate)):
            return str(path)
    raise Error("cannot find the spotps program; put it on PATH or set SPOTPS_BINARY")


def submit_job(job: Job, output_directory: str | os.PathLike[str], *,
               coordinators: str | None = None, arguments: Sequence[str] = ()) -> Model:
    """Runs job on an existing cluster, as `spotps submit` with further arguments, and blocks.

    coordinators defaults to $SPOTPS_COORDINATORS.
    """
    command = [find_binary(), "submit", *job.format_arguments(),
               f"--output={os.fspath(output_directory)}", *arguments]
    if coordinators is not None:
        command.append(f"--coordinators={coordinators}")
    check_exit_status("submit", subprocess.run(command, stdin=subprocess.DEVNULL).returncode)
    return load_model(os.path.join(output_directory, "model"))


def check_exit_status(command_name: str, exit_status: int) -> None:
    if exit_status != 0:
        raise Error(f"spotps {command_name} exited with status {exit_status}; its error is on "
                    "standard error")


class LocalCluster:
    """Runs job on this machine, as `spotps train` with further arguments.

    With worker_command, the cluster runs worker_count copies of it and restarts those that die.
    Without, workers come from connect_worker, or from any process that is given `coordinators`.
    Leaving a `with` block stops the cluster; the same job and output_directory then resume.
    If cluster/ has been deleted there and snapshots/ has not, the constructor raises Error: pass
    "--restore" in arguments to continue the job, or delete snapshots/ to start from the beginning.
    If they have already published a model, is_published is true and wait returns that model.
    An s3:// URL as output_directory requires work_directory, for the local files.
    """

    def __init__(self, job: Job, output_directory: str | os.PathLike[str], *,
                 worker_command: Sequence[str | os.PathLike[str]] | str | None = None,
                 worker_count: int = 4, arguments: Sequence[str] = (),
                 work_directory: str | os.PathLike[str] | None = None) -> None:
        if is_url(output_directory) != (work_directory is not None):
            raise ValueError(f"output_directory is {output_directory}; expected a work_directory "
                             "if and only if it is a URL")
        self._work_directory = Path(work_directory or output_directory).absolute()
        self.output_directory: str | Path = self._work_directory
        if work_directory is not None:
            self.output_directory = os.fspath(output_directory)
            arguments = [f"--work-directory={self._work_directory}", *arguments]
        command = [find_binary(), "train", *job.format_arguments(), f"--workers={worker_count}",
                   f"--output={self.output_directory}", *arguments]
        if worker_command is not None:
            if not isinstance(worker_command, str):
                worker_command = shlex.join(os.fspath(word) for word in worker_command)
            command.append(f"--worker-command={worker_command}")
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL)
        try:
            self._description = self._wait_for_description()
        except BaseException:
            self.stop()
            raise
        self.is_published = not self._description
        self.coordinators: str = self._description.get("coordinators", "")

    def connect_worker(self, **options: Any) -> Worker:
        """Returns a Worker in this process. options go to its constructor."""
        if self.is_published:
            raise Error(f"the job has already published its model in {self.output_directory}, so "
                        "no cluster is running; check is_published first")
        if operator_credentials := self._description.get("credentials"):
            options.setdefault("credentials", Path(operator_credentials).parent / "worker")
        return Worker(self.coordinators, **options)

    def wait(self, timeout_seconds: float | None = None) -> Model:
        """Blocks until the model is exported, and returns it. Raises Error if the job fails."""
        try:
            check_exit_status("train", self._process.wait(timeout_seconds))
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"the job has not ended within {timeout_seconds} s") from None
        return load_model(os.path.join(self.output_directory, "model"))

    def read_report(self) -> dict[str, Any]:
        """Returns the content of report.json, which exists once wait has returned."""
        report: dict[str, Any] = json.loads(
            _native.read_file(os.fspath(self.output_directory), "report.json"))
        return report

    def stop(self) -> None:
        """Stops every process of the cluster."""
        self._process.terminate()
        try:
            self._process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    def _wait_for_description(self) -> dict[str, Any]:
        """Returns cluster.json, once it is that of this run and not of an earlier one.

        Returns {} if the same job has already published its model.
        """
        path = self._work_directory / "cluster.json"
        while True:
            exit_status = self._process.poll()
            description: dict[str, Any] = json.loads(path.read_bytes()) if path.exists() else {}
            if description.get("train_pid") == self._process.pid:
                return description
            if exit_status is not None:
                check_exit_status("train", exit_status)
                return {}
            time.sleep(POLL_INTERVAL_SECONDS)
