"""Runs the spotps binary and local clusters for the tests. conftest.py has the fixtures."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path

from check_integer_sums import read_commits

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"
SPOTPS_BINARY = Path(os.environ.get("SPOTPS_BINARY", REPOSITORY_DIRECTORY / "build" / "spotps"))
DEFAULT_TIMEOUT_SECONDS = 120


def wait_until(predicate, description="a condition", timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
    """Polls predicate and returns its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout of {timeout_seconds} s for {description}"
        time.sleep(0.05)
    return result


def make_command(arguments):
    return [str(SPOTPS_BINARY), *map(str, arguments)]


def run_spotps(*arguments, check=True, timeout_seconds=DEFAULT_TIMEOUT_SECONDS, **options):
    """Returns the CompletedProcess, with text output. options go to subprocess.run."""
    result = subprocess.run(make_command(arguments), capture_output=True, text=True,
                            timeout=timeout_seconds, **options)
    if check:
        assert result.returncode == 0, f"{result.args} returned {result.returncode}:\n" \
            f"{result.stderr}"
    return result


def get_status(coordinators, *arguments):
    """Returns `status --json` as a dictionary, or None if no coordinator answers."""
    result = run_spotps("status", "--coordinators", coordinators, "--json", *arguments, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else None


def read_export(model_directory, value_type=int):
    """Returns {table: {key: (value, ...)}}."""
    tables = {}
    for line in run_spotps("export", "--model", model_directory, "--format", "tsv") \
            .stdout.splitlines():
        table, key, *values = line.split("\t")
        rows = tables.setdefault(table, {})
        assert int(key) not in rows, f"key {key} of table {table} is exported twice"
        rows[int(key)] = tuple(map(value_type, values))
    return tables


def read_trace_events(trace_directory, event):
    """Returns {attempt_id: monotonic time} from the workers' own records."""
    lines = [line.split("\t") for path in trace_directory.glob("*.tsv")
             for line in path.read_text().split("\n")[:-1]]
    return {int(fields[3]): float(fields[0]) for fields in lines if fields[2] == event}


def read_task_state(task_directory):
    """Returns the state letter of a process or thread in /proc, and "Z" if it no longer exists."""
    try:
        return (task_directory / "stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def is_running(pid):
    return read_task_state(Path(f"/proc/{pid}")) != "Z"


def pause_processes(pids):
    """Sends SIGSTOP, and waits until no thread can change a file any more."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(read_task_state(task_directory) in "TZ" for pid in pids
                           for task_directory in Path(f"/proc/{pid}/task").iterdir()),
               "every thread has stopped")


def allocate_loopback_host():
    """Returns a random loopback address, on which fixed ports do not collide between tests."""
    generator = random.SystemRandom()
    return "127." + ".".join(str(generator.randrange(1, 255)) for _ in range(3))


def allocate_port(host="127.0.0.1"):
    with socket.socket() as listener:
        listener.bind((host, 0))
        return listener.getsockname()[1]


class BackgroundProcess:
    """A command in its own process group, with stdout and stderr in log_path. It is killed
    when the calling thread ends, so that it does not outlive a pytest that was killed."""

    def __init__(self, command, log_path, environment=None):
        self.log_path = Path(log_path)
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *map(str, command)], stdin=subprocess.DEVNULL,
                stdout=log_file, stderr=log_file, start_new_session=True,
                env={**os.environ, **(environment or {})})
        self.pid = self.process.pid

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def is_running(self):
        return self.process.poll() is None

    def send_signal(self, signal_number):
        self.process.send_signal(signal_number)

    def wait_for_exit(self, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        """Returns the exit status."""
        return self.process.wait(timeout_seconds)

    def wait_for_success(self, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        exit_status = self.wait_for_exit(timeout_seconds)
        assert exit_status == 0, f"exit status {exit_status}:\n{self.read_log()[-4000:]}"

    def kill(self):
        if self.is_running():
            os.killpg(self.pid, signal.SIGKILL)
        self.process.wait()


class TrainProcess(BackgroundProcess):
    """`spotps train ARGUMENTS --output output_directory`, whose processes end when it does. If
    arguments have an --output, output_directory is the --work-directory."""

    def __init__(self, arguments, output_directory, log_path, environment=None):
        self.output_directory = Path(output_directory)
        option = "--work-directory" if "--output" in arguments else "--output"
        super().__init__(make_command(["train", *arguments, option, output_directory]),
                         log_path, environment)

    def wait_until(self, predicate, description="a condition", **options):
        """Like wait_until, but fails at once if train exits."""
        def check_predicate():
            assert self.is_running(), f"train exited before {description}:\n{self.read_log()}"
            return predicate()
        return wait_until(check_predicate, description, **options)

    def read_cluster(self):
        """Waits for the cluster.json of this run and returns it."""
        def read_current_file():
            path = self.output_directory / "cluster.json"
            cluster = json.loads(path.read_text()) if path.exists() else None
            assert (cluster and cluster["train_pid"] == self.pid) or self.is_running(), \
                f"train exited without a cluster.json:\n{self.read_log()}"
            return cluster if cluster and cluster["train_pid"] == self.pid else None
        return wait_until(read_current_file, "cluster.json")

    def get_coordinators(self):
        return self.read_cluster()["coordinators"]

    def get_etcdctl_options(self):
        """Returns the TLS options with which etcdctl acts as the authority of train's etcd."""
        directory = self.output_directory / "cluster" / "credentials" / "coordinator" / "etcd"
        return ["--cacert", directory / "certificate.pem", "--cert", directory / "certificate.pem",
                "--key", directory / "key.pem"]

    def get_processes(self, role):
        """Returns the cluster.json entries of role."""
        return [entry for entry in self.read_cluster()["processes"] if entry["role"] == role]

    def get_process(self, role, index):
        """Waits until the process is running and returns its cluster.json entry."""
        def find_entry():
            return next((entry for entry in self.get_processes(role)
                         if entry["index"] == index and is_running(entry["pid"])), None)
        return self.wait_until(find_entry, f"{role} {index} runs")

    def signal_process(self, role, index, signal_number):
        """Returns the ID of the process that got the signal."""
        pid = self.get_process(role, index)["pid"]
        os.kill(pid, signal_number)
        return pid

    def get_status(self):
        """Returns `status --json`, or None if no coordinator answers."""
        cluster = self.read_cluster()
        credentials = cluster.get("credentials")
        return get_status(cluster["coordinators"],
                          *(["--credentials", credentials] if credentials else []))

    def wait_for_status(self, predicate, description="a status", **options):
        """Returns the first status for which predicate is true."""
        def find_status():
            status = self.get_status()
            return status if status and predicate(status) else None
        return self.wait_until(find_status, description, **options)

    def wait_for_commits(self, unit_count=1):
        """Waits until unit_count more units are committed, and returns the status."""
        target = self.wait_for_status(bool)["committed_unit_count"] + unit_count
        return self.wait_for_status(lambda status: status["committed_unit_count"] >= target,
                                    f"{target} units are committed")

    def read_export(self, value_type=int):
        return read_export(self.output_directory / "model", value_type)

    def read_report(self):
        return json.loads((self.output_directory / "report.json").read_text())

    def read_commits(self):
        return read_commits(self.output_directory)
