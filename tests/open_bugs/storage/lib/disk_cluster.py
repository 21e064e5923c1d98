"""Runs the programs of a built checkout as separate processes, in private namespaces.

A node can have a loop-mounted file system of its own, which can lose power, fail, freeze or fill.
"""
import contextlib
import fcntl
import glob
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

SPOTPS = os.path.join(os.path.abspath(os.environ.get("SPOTPS_BUILD", "build")), "spotps")
LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
COORDINATOR_PORTS = (7400, 7401, 7402)
FIRST_SERVER_PORT = 7500
SHUTDOWN_IOCTL = 0x8004587D
SHUTDOWN_WITHOUT_FLUSH = 2
FREEZE_IOCTL = 0xC0045877
THAW_IOCTL = 0xC0045878


class SetupError(Exception):
    pass


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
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


def enter_namespaces():
    """Executes this program again in new network and mount namespaces."""
    if os.environ.get("STORAGE_HAS_NAMESPACES"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    os.environ["STORAGE_HAS_NAMESPACES"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])


class Disk:
    """A file system in an image file, mounted at path."""

    def __init__(self, path, size_mib, file_system="ext4", format_options=()):
        self.path, self.size_mib, self.file_system = path, size_mib, file_system
        self.format_options = list(format_options)
        self.image_path = path + ".img"
        self.is_frozen = self.is_mounted = False
        os.makedirs(path, exist_ok=True)
        self.format()

    def format(self):
        self.unmount()
        with open(self.image_path, "wb") as image:
            image.truncate(self.size_mib << 20)
        options = ["-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-b", "4096"]
        subprocess.run(
            [
                f"mkfs.{self.file_system}",
                "-q",
                *(options if self.file_system == "ext4" else []),
                *self.format_options,
                self.image_path,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.mount()

    def mount(self):
        options = {"ext4": ",commit=600,noinit_itable", "xfs": ",nouuid", "btrfs": ",commit=250"}
        subprocess.run(
            ["mount", "-o", "loop" + options[self.file_system], self.image_path, self.path],
            check=True,
        )
        self.is_mounted = True

    def unmount(self):
        if not self.is_mounted:
            return
        self.thaw()
        require(
            wait_until(
                lambda: subprocess.run(["umount", self.path], stderr=subprocess.DEVNULL).returncode
                == 0,
                20,
            ),
            f"cannot unmount {self.path}",
        )
        self.is_mounted = False

    def call_ioctl(self, request, argument):
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def shut_down(self):
        """Drops all unsynced writes. Every later operation fails with EIO until remount."""
        self.thaw()
        with contextlib.suppress(OSError):
            self.call_ioctl(SHUTDOWN_IOCTL, SHUTDOWN_WITHOUT_FLUSH)

    def remount(self):
        self.unmount()
        self.mount()

    def freeze(self):
        self.call_ioctl(FREEZE_IOCTL, 0)
        self.is_frozen = True

    def thaw(self):
        if self.is_frozen:
            self.call_ioctl(THAW_IOCTL, 0)
            self.is_frozen = False

    def get_free_bytes(self):
        sizes = os.statvfs(self.path)
        return sizes.f_bavail * sizes.f_frsize


class Cluster:
    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="spotps-storage-")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", self.directory], check=True
        )
        self.output_directory = self.get_path("output")
        self.processes = {}
        self.disks = {}
        self.server_arguments = {}
        self.coordinator_count = 3
        self.environment = dict(
            os.environ,
            PYTHONPATH=os.path.join(os.path.dirname(SPOTPS), "python"),
            PYTHONDONTWRITEBYTECODE="1",
            OPENBLAS_NUM_THREADS="1",
            AWS_EC2_METADATA_DISABLED="true",
            SPOTPS_COORDINATORS=",".join(f"127.0.0.1:{port}" for port in COORDINATOR_PORTS),
        )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        signal.alarm(0)
        for disk in self.disks.values():
            disk.thaw()
        for label in list(self.processes):
            self.kill_process(label)
        if log_directory := os.environ.get("KEEP_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in glob.glob(self.get_path("*.log")):
                shutil.copy(path, log_directory)
        for disk in self.disks.values():
            disk.unmount()
        subprocess.run(["umount", "--lazy", self.directory], check=True)
        os.rmdir(self.directory)

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def get_data_directory(self, label):
        return os.path.join(self.get_path(label), "data")

    def add_disk(self, label, size_mib, file_system="ext4", format_options=()):
        self.disks[label] = Disk(self.get_path(label), size_mib, file_system, format_options)
        return self.disks[label]

    def start_process(self, label, command, environment=None):
        self.kill_process(label)
        with open(self.get_path(label + ".log"), "a") as log:
            self.processes[label] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env={**self.environment, **(environment or {})},
            )
        return self.processes[label]

    def send_signal(self, label, signal_number):
        """Signals the process group of label, which includes a coordinator's etcd member."""
        if process := self.processes.get(label):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)

    def kill_process(self, label):
        self.send_signal(label, signal.SIGKILL)
        if process := self.processes.pop(label, None):
            process.wait()

    def is_running(self, label):
        return label in self.processes and self.processes[label].poll() is None

    def cut_power(self, labels):
        """Ends the processes, and drops the unsynced writes of their disks."""
        disks = [self.disks[label] for label in labels if label in self.disks]
        for label in labels:
            self.send_signal(label, signal.SIGSTOP)
        for disk in disks:
            disk.shut_down()
        for label in labels:
            self.kill_process(label)
        for disk in disks:
            disk.remount()

    def destroy_disk(self, label):
        if label in self.disks:
            self.disks[label].thaw()
        self.kill_process(label)
        if label in self.disks:
            self.disks[label].format()
        else:
            shutil.rmtree(self.get_path(label))

    def read_log(self, label):
        with open(self.get_path(label + ".log"), errors="replace") as log:
            return log.read()

    def start_coordinator(self, index):
        label = f"coordinator{index}"
        self.start_process(
            label,
            [
                SPOTPS,
                "coordinator",
                "--listen",
                f"127.0.0.1:{COORDINATOR_PORTS[index]}",
                "--data-directory",
                self.get_data_directory(label),
                "--dashboard",
                "off",
            ],
        )

    def start_coordinators(self):
        for index in range(self.coordinator_count):
            self.start_coordinator(index)

    def start_server(self, label, **overrides):
        """Starts or restarts a server. Arguments that are not overridden keep their last values."""
        arguments = self.server_arguments.setdefault(
            label,
            dict(
                port=FIRST_SERVER_PORT + len(self.server_arguments),
                machine="machine-" + label,
                options=[],
                prefix=[],
                environment={},
            ),
        )
        arguments.update(overrides)
        return self.start_process(
            label,
            [
                *arguments["prefix"],
                SPOTPS,
                "server",
                "--listen",
                f"127.0.0.1:{arguments['port']}",
                "--data-directory",
                self.get_data_directory(label),
                "--machine",
                arguments["machine"],
                "--name",
                label,
                "--threads",
                "2",
                *arguments["options"],
            ],
            arguments["environment"],
        )

    def start_submitter(self, options):
        return self.start_process(
            "submitter", [SPOTPS, "submit", "--output", self.output_directory, *map(str, options)]
        )

    def run_command(self, *arguments, timeout_seconds=60):
        return subprocess.run(
            [SPOTPS, *arguments],
            env=self.environment,
            text=True,
            capture_output=True,
            timeout=timeout_seconds,
        )

    def get_status(self, *options):
        result = self.run_command("status", "--json", "--timeout-seconds", "2", *options)
        return json.loads(result.stdout) if result.stdout else {}

    def get_unit_count(self):
        return int(self.get_status().get("committed_unit_count", 0))

    def is_replicated(self):
        status = self.get_status()
        return (
            status.get("phase") == "running"
            and status["under_replicated_shard_count"] == 0
            and status["moving_shard_count"] == 0
        )


def summarize_status(status):
    servers = " ".join(
        f"{server['name']}:{server['state']}:{server['synced_replica_count']}/"
        f"{server['replica_count']}:copied={server['copied_shard_count']}"
        f":staged={int(server['staged_bytes']) >> 20}M"
        for server in status.get("servers", [])
    )
    return (
        f"{status.get('phase')} units={status.get('committed_unit_count')} "
        f"under={status.get('under_replicated_shard_count')} "
        f"log_only={status.get('log_only_shard_count')} {servers} "
        f"{status.get('wait_reason', '')} {status.get('failure_reason', '')}"
    )


def run_scenario(scenario, timeout_seconds=400):
    """Calls scenario(cluster, is_control), which returns (has_bug, description), and exits."""

    def raise_timeout(*_):
        raise SetupError(f"the script exceeded {timeout_seconds} s or was terminated")

    enter_namespaces()
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_seconds)
    try:
        with Cluster() as cluster:
            has_bug, description = scenario(cluster, "--control" in sys.argv)
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(1 if has_bug else 0)
