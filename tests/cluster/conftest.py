"""Fixtures that start processes and kill them when the test ends."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest

from dashboard_page import open_page
from harness import BackgroundProcess, TrainProcess, make_command
from job_commands import use_storage
from metadata_server import run_metadata_server
from storage_server import StorageServer

LOG_TAIL_LENGTH = 2000


@pytest.fixture
def background_processes(tmp_path):
    """The processes to kill at teardown. pytest shows the printed logs if the test failed."""
    processes = []
    yield processes
    for process in processes:
        process.kill()
    # Descendants may still be deleting files. Unlike rglob, os.walk skips what has disappeared.
    paths = sorted(Path(directory, name) for directory, directory_names, file_names
                   in os.walk(tmp_path) for name in directory_names + file_names)
    for log_path in [path for path in paths if path.suffix == ".log"][:40]:
        with contextlib.suppress(FileNotFoundError):
            print(f"--- {log_path}\n{log_path.read_text(errors='replace')[-LOG_TAIL_LENGTH:]}")
    # etcd and the servers preallocate large files, and pytest retains tmp_path.
    for directory in [*tmp_path.glob("*/cluster"), *(path for path in paths if path.name == "wal")]:
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def start_process(tmp_path, background_processes):
    """start_process(command, environment=None) returns a BackgroundProcess."""
    def start(command, environment=None):
        log_path = tmp_path / f"process-{len(background_processes)}.log"
        background_processes.append(BackgroundProcess(command, log_path, environment))
        return background_processes[-1]
    return start


@pytest.fixture
def start_spotps(start_process):
    """start_spotps(*arguments, environment=None) returns a BackgroundProcess."""
    return lambda *arguments, environment=None: start_process(make_command(arguments), environment)


@pytest.fixture
def start_train(tmp_path, background_processes):
    """start_train(*arguments, output_directory=tmp_path/"out", environment=None) returns a
    TrainProcess."""
    def start(*arguments, output_directory=tmp_path / "out", environment=None):
        log_path = tmp_path / f"train-{len(background_processes)}.log"
        background_processes.append(
            TrainProcess(arguments, output_directory, log_path, environment))
        return background_processes[-1]
    return start


@pytest.fixture
def browser_page():
    """A DashboardPage."""
    with open_page() as dashboard_page:
        yield dashboard_page


@pytest.fixture
def storage(monkeypatch, tmp_path):
    """A local S3 server, which spotps processes of the test use."""
    with StorageServer() as server:
        use_storage(server, monkeypatch, tmp_path)
        yield server


@pytest.fixture
def metadata_server():
    with run_metadata_server() as server:
        yield server
