"""Starts fleets of the current and the previous release on loopback, and reads their results.

SPOTPS_0_4_BUILD names the build directory of release 0.4.0.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CURRENT_BUILD = Path("build").resolve()
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class SetupError(Exception):
    pass


def get_build(release):
    if release == "current":
        return CURRENT_BUILD
    build = Path(os.environ.get("SPOTPS_0_4_BUILD", "/nonexistent"))
    if not (build / "spotps").exists():
        raise SetupError("SPOTPS_0_4_BUILD must name the build directory of release 0.4.0")
    return build.resolve()


def wait_until(condition, description, timeout=60, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval)
    raise SetupError(f"timeout of {timeout} s while waiting for {description}")


def find_free_ports(count):
    """Returns ports P for which P, P + 13, P + 26 and P + 39 are free."""
    ports = []
    candidate = random.SystemRandom().randrange(10000, 30000)
    while len(ports) < count:
        candidate += 41
        try:
            for offset in (0, 13, 26, 39):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", candidate + offset))
            ports.append(candidate)
        except OSError:
            pass
    return ports


def list_descendants(pid):
    pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            children = [int(word) for word in path.read_text().split()]
        except OSError:
            continue
        for child in children:
            pids += [child, *list_descendants(child)]
    return pids


def kill_processes(*processes):
    """Stops and then kills all processes and their descendants, as a simultaneous crash does."""
    running = [process for process in processes if process.poll() is None]
    pids = [pid for process in running for pid in (process.pid, *list_descendants(process.pid))]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                pass
    for process in running:
        process.wait()


def terminate_processes(*processes):
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(40)


def read_log(process):
    return process.log_path.read_text(errors="replace")


def wait_for_exit(process, timeout):
    """Returns the exit status, or None after timeout seconds."""
    try:
        return process.wait(timeout)
    except subprocess.TimeoutExpired:
        return None


class Workspace:
    """A temporary directory, and the processes that run in it."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="operator-"))
        self.processes = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        kill_processes(*self.processes)
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.directory)
        else:
            time.sleep(0.3)
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_program(self, release, command, name, environment=None, **options):
        log_path = self.directory / f"{name}-{len(self.processes)}.log"
        with open(log_path, "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={
                    **os.environ,
                    "PYTHONPATH": str(get_build(release) / "python"),
                    "PYTHONDONTWRITEBYTECODE": "1",
                    **(environment or {}),
                },
                **options,
            )
        process.log_path = log_path
        self.processes.append(process)
        return process

    def start_spotps(self, release, arguments, name=None, **options):
        return self.start_program(
            release,
            [get_build(release) / "spotps", *arguments],
            f"{name or arguments[0]}-{release}",
            **options,
        )

    def run_spotps(self, release, arguments, timeout=120, **options):
        """Returns the exit status, or None after timeout seconds, and the output."""
        process = self.start_spotps(release, arguments, **options)
        status = wait_for_exit(process, timeout)
        kill_processes(process)
        return status, read_log(process)


class Cluster:
    """Three coordinators and server_count servers, named server-INDEX."""

    def __init__(
        self, workspace, release="current", server_count=3, credentials=None, server_arguments=()
    ):
        self.workspace, self.release, self.credentials = workspace, release, credentials
        self.server_count, self.server_arguments = server_count, list(server_arguments)
        self.addresses = [f"127.0.0.1:{port}" for port in find_free_ports(14)]
        self.coordinator_addresses, self.dashboard_addresses = (
            self.addresses[:3],
            self.addresses[3:6],
        )
        self.server_addresses = self.addresses[6:]
        self.coordinators, self.servers, self.workers = {}, {}, []

    def list_connection_arguments(self, role="operator"):
        arguments = ["--coordinators", ",".join(self.coordinator_addresses)]
        return arguments + (["--credentials", self.credentials / role] if self.credentials else [])

    def start_coordinator(self, index, release=None):
        self.coordinators[index] = self.workspace.start_spotps(
            release or self.release,
            [
                "coordinator",
                *self.list_connection_arguments("coordinator"),
                "--listen",
                self.coordinator_addresses[index],
                "--data-directory",
                f"coordinator-{index}",
                "--dashboard",
                self.dashboard_addresses[index],
            ],
            f"coordinator-{index}",
        )

    def start_server(self, index, arguments=(), release=None, name=None):
        self.servers[index] = self.workspace.start_spotps(
            release or self.release,
            [
                "server",
                *self.list_connection_arguments("server"),
                "--listen",
                self.server_addresses[index],
                "--data-directory",
                f"server-{index}",
                "--machine",
                f"machine-{index}",
                "--name",
                name or f"server-{index}",
                *self.server_arguments,
                *arguments,
            ],
            f"server-{index}",
        )

    def start_workers(self, count=2, arguments=(), release=None):
        for _ in range(count):
            self.workers.append(
                self.workspace.start_spotps(
                    release or self.release,
                    [
                        "worker",
                        *self.list_connection_arguments("worker"),
                        "--threads",
                        1,
                        *arguments,
                    ],
                )
            )

    def start_nodes(self):
        for index in range(3):
            self.start_coordinator(index)
        for index in range(self.server_count):
            self.start_server(index)

    def start_command(self, command, arguments=(), role="operator", **options):
        return self.workspace.start_spotps(
            self.release, [command, *self.list_connection_arguments(role), *arguments], **options
        )

    def run_command(self, command, arguments=(), role="operator", timeout=90, **options):
        return self.workspace.run_spotps(
            self.release,
            [command, *self.list_connection_arguments(role), *arguments],
            timeout,
            **options,
        )

    def fetch_status(self):
        command = [
            get_build(self.release) / "spotps",
            "status",
            "--json",
            *self.list_connection_arguments(),
        ]
        try:
            return json.loads(subprocess.run(command, capture_output=True, timeout=10).stdout)
        except (subprocess.TimeoutExpired, ValueError):
            return {}

    def get_progress(self):
        status = self.fetch_status()
        unit_count = int(status.get("partition_count", 0)) * int(status.get("clock_count", 0))
        return int(status.get("committed_unit_count", 0)) / unit_count if unit_count else 0

    def wait_for_progress(self, fraction, timeout=90):
        wait_until(lambda: self.get_progress() >= fraction, f"a progress of {fraction}", timeout)

    def stop_cleanly(self):
        """Follows step 1 of "Upgrade with an unfinished job", after the submitter has stopped."""
        terminate_processes(*self.workers)
        self.workers = []
        wait_until(
            lambda: (status := self.fetch_status())
            and not int(status.get("under_replicated_shard_count", 0))
            and not int(status.get("moving_shard_count", 0)),
            "the replication",
        )
        terminate_processes(*self.coordinators.values())
        terminate_processes(*self.servers.values())

    def crash_all(self):
        kill_processes(*self.workspace.processes)
        self.workers = []


def check_integer_sums(output_directory, arguments=()):
    """Returns the exit status and the output of tools/check_integer_sums.py."""
    result = subprocess.run(
        [sys.executable, "tools/check_integer_sums.py", output_directory, *map(str, arguments)],
        capture_output=True,
        text=True,
    )
    return result.returncode, (result.stdout + result.stderr).strip()[-300:]


def run_main(run_scenario, timeout=280):
    """run_scenario(workspace, is_control) returns (whether the bug shows, description)."""

    def raise_timeout(*_):
        raise SetupError(f"timeout of {timeout} s for the scenario")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(timeout)
    try:
        with Workspace() as workspace:
            has_bug, description = run_scenario(workspace, "--control" in sys.argv)
    except SetupError as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(int(has_bug))
