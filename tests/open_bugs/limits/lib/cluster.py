"""Starts the programs of a built checkout as separate processes, in private network and mount
namespaces."""
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

SPOTPS = os.path.abspath("build/spotps")
COORDINATOR_PORTS = [7000, 7100, 7200]


class SetupError(Exception):
    pass


def enter_namespaces():
    """Executes this script again in new network and mount namespaces."""
    if os.environ.get("LIMITS_NAMESPACE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv],
            {**os.environ, "LIMITS_NAMESPACE": "1", "PYTHONDONTWRITEBYTECODE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def require(condition, description):
    if not condition:
        raise SetupError(description)
    return condition


class Cluster:
    def __init__(self, tmpfs_size=None):
        """With tmpfs_size, such as "2g", all files are in memory, which excludes the disk as a
        cause."""
        self.directory = tempfile.mkdtemp(prefix="spotps-limits-")
        self.mount_points = []
        if tmpfs_size:
            self.mount_tmpfs(self.directory, tmpfs_size)
        self.processes = {}
        self.server_ports = {}
        self.start_time = time.monotonic()
        self.environment = dict(
            os.environ,
            PYTHONPATH=os.path.abspath("build/python"),
            OPENBLAS_NUM_THREADS="1",
            AWS_EC2_METADATA_DISABLED="true",
            SPOTPS_COORDINATORS=",".join(f"127.0.0.1:{port}" for port in COORDINATOR_PORTS),
        )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for label in self.processes:
            self.send_signal(label, signal.SIGKILL)
        for process in self.processes.values():
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in pathlib.Path(self.directory).glob("*.log"):
                shutil.copy(path, log_directory)
        for path in reversed(self.mount_points):
            subprocess.run(["umount", "--lazy", path])
        shutil.rmtree(self.directory, ignore_errors=True)

    def mount_tmpfs(self, path, size):
        os.makedirs(path, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mount_points.append(path)

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def log(self, *values):
        print(f"[{time.monotonic() - self.start_time:6.1f}]", *values, flush=True)

    def start_process(self, label, command):
        self.kill_process(label)
        with open(self.get_path(label + ".log"), "a") as log:
            self.processes[label] = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=self.environment,
            )
        return self.processes[label]

    def send_signal(self, label, signal_number):
        """Signals the process group of label, which includes a coordinator's etcd member."""
        try:
            if self.processes[label].returncode is None:
                os.killpg(self.processes[label].pid, signal_number)
        except ProcessLookupError:
            pass

    def kill_process(self, label):
        if label in self.processes:
            self.send_signal(label, signal.SIGKILL)
            self.processes.pop(label).wait()

    def read_log(self, label):
        return pathlib.Path(self.get_path(label + ".log")).read_text(errors="replace")

    def start_coordinator(self, index, options=(), prefix=()):
        return self.start_process(
            f"coordinator{index}",
            [
                *prefix,
                SPOTPS,
                "coordinator",
                "--listen",
                f"127.0.0.1:{COORDINATOR_PORTS[index]}",
                "--data-directory",
                self.get_path(f"coordinator{index}"),
                "--dashboard",
                "off",
                *options,
            ],
        )

    def start_coordinators(self, options=(), prefix=()):
        for index in range(3):
            self.start_coordinator(index, options, prefix)

    def start_server(self, index, options=(), prefix=(), thread_count=1):
        label = f"server{index}"
        return self.start_process(
            label,
            [
                *prefix,
                SPOTPS,
                "server",
                "--listen",
                f"127.0.0.1:{8000 + index}",
                "--name",
                label,
                "--data-directory",
                self.get_path(label),
                "--machine",
                f"machine{index}",
                "--threads",
                thread_count,
                *options,
            ],
        )

    def start_worker(self, index, options=(), prefix=()):
        label = f"worker{index}"
        return self.start_process(
            label, [*prefix, SPOTPS, "worker", "--name", label, "--threads", 1, *options]
        )

    def start_submitter(self, options, output_name="output", label="submitter"):
        return self.start_process(
            label, [SPOTPS, "submit", "--output", self.get_path(output_name), *options]
        )

    def start_integer_job(
        self,
        *,
        servers,
        partitions,
        clocks,
        keys,
        keys_per_unit,
        options=(),
        output_name="output",
        label="submitter",
    ):
        self.job = dict(
            partition_count=partitions,
            clock_count=clocks,
            key_count=keys,
            keys_per_unit=keys_per_unit,
        )
        return self.start_submitter(
            [
                "--model",
                "integer",
                "--servers",
                servers,
                "--partitions",
                partitions,
                "--clocks",
                clocks,
                "--keys",
                keys,
                "--keys-per-unit",
                keys_per_unit,
                *options,
            ],
            output_name,
            label,
        )

    def check_integer_job(self, output_name="output", **overrides):
        """Raises AssertionError unless the published model is the exact sum of all units."""
        sys.path.insert(0, os.path.abspath("tools"))
        import check_integer_sums

        check_integer_sums.check_integer_sums(
            pathlib.Path(self.get_path(output_name)),
            binary=pathlib.Path(SPOTPS),
            **{**self.job, **overrides},
        )

    def run_command(self, *arguments, timeout_seconds=60):
        return subprocess.run(
            [SPOTPS, *map(str, arguments)],
            env=self.environment,
            text=True,
            capture_output=True,
            timeout=timeout_seconds,
        )

    def get_status(self):
        result = self.run_command("status", "--json", "--timeout-seconds", 3)
        return json.loads(result.stdout) if result.stdout else {}

    def get_active_coordinator_index(self):
        address = str(require(self.get_status(), "no coordinator is active")["active_coordinator"])
        return next(
            index for index, port in enumerate(COORDINATOR_PORTS) if address.endswith(str(port))
        )

    def get_usage(self, label):
        """Returns the resident MiB, descriptor count, thread count and CPU seconds of a process."""
        pid = self.processes[label].pid
        try:
            fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            return (
                int(fields[21]) // 256,
                len(os.listdir(f"/proc/{pid}/fd")),
                int(fields[17]),
                (int(fields[11]) + int(fields[12])) / 100,
            )
        except OSError:
            return None

    def list_exited_processes(self):
        return {
            label: process.returncode
            for label, process in self.processes.items()
            if process.poll() is not None
        }


def run_scenario(scenario, tmpfs_size=None, timeout_seconds=500):
    """Calls scenario(cluster, is_control), which returns (has_bug, description), and exits."""

    def raise_timeout(*_):
        raise SetupError(f"the script exceeded {timeout_seconds} s or was terminated")

    enter_namespaces()
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_seconds)
    try:
        with Cluster(tmpfs_size) as cluster:
            has_bug, description = scenario(cluster, "--control" in sys.argv)
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(1 if has_bug else 0)
