"""A spotps cluster on loopback in private namespaces, a fleet of built-in workers, and measurements
of their traces. Requires root."""
import collections
import contextlib
import dataclasses
import itertools
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

SPOTPS = pathlib.Path(os.environ.get("SPOTPS_PROGRAM", "build/spotps")).resolve()
COORDINATORS = [f"127.0.0.1:{7400 + 100 * index}" for index in range(3)]
END_EVENTS = ("committed", "rejected", "unknown", "released", "failed")


def run_in_namespaces(main_function, timeout_seconds=400):
    """Runs main_function(directory) as PID 1 of new namespaces, whose end stops every process, and
    exits with its result."""
    if os.getpid() == 1:
        try:
            exit_status = main_function(pathlib.Path(os.environ["SCENARIO_DIRECTORY"]))
        except Exception:
            traceback.print_exc()
            print("SETUP FAILED")
            exit_status = 2
        sys.stdout.flush()
        os._exit(exit_status)
    directory = tempfile.mkdtemp(prefix="spotps-scheduler-")
    command = [
        "unshare",
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        sys.executable,
        "-B",
        "-u",
        *sys.argv,
    ]
    try:
        if os.geteuid() != 0 or not SPOTPS.exists():
            raise OSError("expected root privileges and build/spotps in the working directory")
        exit_status = subprocess.run(
            command, env={**os.environ, "SCENARIO_DIRECTORY": directory}, timeout=timeout_seconds
        ).returncode
    except (OSError, subprocess.TimeoutExpired) as error:
        print(f"SETUP FAILED: {error}")
        exit_status = 2
    finally:
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", directory, file=sys.stderr)
        else:
            time.sleep(0.3)
            shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_status)


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-300:]}")
    return result.stdout


def send_signal(process, signal_number):
    """Signals the process group of a child, which includes a coordinator's etcd member."""
    if process.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)


def wait_until(predicate, timeout=90, interval=0.05):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after timeout={timeout} s")
        time.sleep(interval)
    return result


@dataclasses.dataclass(eq=False)
class Worker:
    name: str
    process: subprocess.Popen
    fault_time: float = None


class Cluster:
    """Three coordinators and server_count servers, whose disks are on tmpfs."""

    def __init__(self, directory, coordinator_options=(), server_count=3, has_tls=False):
        if os.getpid() != 1:
            raise RuntimeError("Cluster requires new namespaces; use run_in_namespaces")
        self.directory, self.coordinator_options = pathlib.Path(directory), coordinator_options
        for name in ("logs", "controls", "disks", "traces"):
            (self.directory / name).mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", self.directory / "disks")
        run_command("ip", "link", "set", "lo", "up")
        self.environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "AWS_EC2_METADATA_DISABLED": "true",
            "SPOTPS_COORDINATORS": ",".join(COORDINATORS),
            "TMPDIR": str(self.directory),
        }
        self.numbers, self.workers, self.submitter, self.max_scheduling_delay = (
            itertools.count(100),
            [],
            None,
            0,
        )
        self.coordinators, self.has_tls = [None] * 3, has_tls
        if has_tls:
            run_command(SPOTPS, "init", "--output", self.directory / "credentials")
        for index in range(3):
            self.start_coordinator(index)
        self.servers = [
            self.start_process(
                f"server-{index}",
                [
                    SPOTPS,
                    "server",
                    "--listen",
                    f"127.0.0.1:{7801 + index}",
                    "--name",
                    f"server-{index}",
                    "--machine",
                    f"machine-{index}",
                    "--threads",
                    2,
                    "--data-directory",
                    self.directory / "disks" / f"server-{index}",
                ],
                "server",
            )
            for index in range(server_count)
        ]
        threading.Thread(target=self.measure_scheduling_delay, daemon=True).start()

    def measure_scheduling_delay(self):
        while True:
            start_time = time.monotonic()
            time.sleep(0.05)
            self.max_scheduling_delay = max(
                self.max_scheduling_delay, time.monotonic() - start_time - 0.05
            )

    def make_environment(self, role):
        return {
            **self.environment,
            **(
                {"SPOTPS_CREDENTIALS": str(self.directory / "credentials" / role)}
                if self.has_tls
                else {}
            ),
        }

    def start_process(self, name, command, role="operator", **variables):
        with open(self.directory / "logs" / f"{name}.log", "a") as log:
            return subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                env={**self.make_environment(role), **variables},
                start_new_session=True,
            )

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text()

    def start_coordinator(self, index):
        self.coordinators[index] = self.start_process(
            f"coordinator-{index}",
            [
                SPOTPS,
                "coordinator",
                "--listen",
                COORDINATORS[index],
                "--data-directory",
                self.directory / "disks" / f"coordinator-{index}",
                *self.coordinator_options,
            ],
            "coordinator",
        )

    def start_worker(self, *options, name=None, prefix=(), **variables):
        """prefix is a command that runs the worker, such as prlimit."""
        name = name or f"worker-{next(self.numbers)}"
        process = self.start_process(
            name,
            [*prefix, SPOTPS, "worker", "--name", name, *options],
            "worker",
            SPOTPS_TRACE_DIRECTORY=str(self.directory / "traces"),
            SPOTPS_SPEED_DIRECTORY=str(self.directory / "controls"),
            **variables,
        )
        self.workers.append(worker := Worker(name, process))
        return worker

    def list_healthy_workers(self):
        return [
            worker
            for worker in self.workers
            if worker.fault_time is None and worker.process.poll() is None
        ]

    def signal_worker(self, worker, signal_number):
        worker.fault_time = worker.fault_time or time.monotonic()
        send_signal(worker.process, signal_number)

    def set_speed(self, worker, speed):
        path = self.directory / "controls" / worker.name
        path.with_suffix(".tmp").write_text(str(speed))
        path.with_suffix(".tmp").rename(path)

    def serve_files(self, directory):
        """Starts an HTTP server, and returns its base URL."""
        path = self.directory / "nginx.conf"
        temporary_paths = "".join(
            f"{name}_temp_path {self.directory}/nginx-{name}; "
            for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        path.write_text(
            f"user root; daemon off; pid {self.directory}/nginx.pid; error_log stderr;"
            " worker_rlimit_nofile 16384; events { worker_connections 8192; }\nhttp {"
            f" {temporary_paths} access_log {self.directory}/logs/access.log; sendfile on; server"
            f" {{ listen 127.0.0.1:8000 backlog=4096; root {directory}; }} }}\n"
        )
        self.start_process(
            "store", [shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", path]
        )
        time.sleep(0.7)
        return "http://127.0.0.1:8000"

    def drop_store_packets(self, group_id):
        """Drops what the processes of group_id send to the HTTP server."""
        run_command(
            "nft",
            (
                "add table ip faults; add chain ip faults drops { type filter hook output"
                f" priority 0; }}; add rule ip faults drops meta skgid {group_id} tcp dport 8000"
                " drop"
            ),
        )

    def start_submitter(self, output_name, *options):
        self.submitter = self.start_process(
            "submit",
            [
                SPOTPS,
                "submit",
                "--servers",
                len(self.servers),
                "--output",
                self.directory / output_name,
                *options,
            ],
        )
        return self.submitter

    def get_status(self):
        result = subprocess.run(
            [SPOTPS, "status", "--json", "--timeout-seconds", "1"],
            env=self.make_environment("operator"),
            capture_output=True,
            text=True,
        )
        return {} if result.returncode else json.loads(result.stdout)

    def wait_for_status(self, predicate, timeout=90):
        return wait_until(
            lambda: (status := self.get_status()) and predicate(status) and status, timeout, 0.2
        )

    def get_leader_index(self):
        return COORDINATORS.index(self.wait_for_status(bool)["active_coordinator"])

    def read_traces(self):
        """Returns the sorted (time, worker name, event, attempt ID, partition, clock) of the
        workers' own traces."""
        events = []
        for path in (self.directory / "traces").iterdir():
            name = path.name.split(".")[0]
            for line in path.read_text().split("\n")[:-1]:
                fields = line.split("\t")
                if fields[2] not in ("pull_started", "pull_finished", "staged"):
                    events.append(
                        (
                            float(fields[0]),
                            name,
                            fields[2],
                            int(fields[3]),
                            int(fields[4]),
                            int(fields[5]),
                        )
                    )
        return sorted(events, key=lambda event: event[0])

    def measure_reassignments(self, traces, winner_ids=frozenset()):
        """Returns the descending (seconds, worker name, clock, partition) from each fault to the
        next start of a unit that its worker had been granted."""
        fault_times = {
            worker.name: worker.fault_time for worker in self.workers if worker.fault_time
        }
        held_units, start_times, delays = {}, collections.defaultdict(list), []
        for event_time, name, event, attempt_id, partition, clock in traces:
            is_before_fault = event_time <= fault_times.get(name, 0)
            if event == "started":
                start_times[clock, partition].append((event_time, name))
            if event == "granted" and is_before_fault and attempt_id not in winner_ids:
                held_units[attempt_id, clock, partition] = name
            elif event in END_EVENTS + ("revoked",) and is_before_fault:
                held_units.pop((attempt_id, clock, partition), None)
        for (_, clock, partition), name in held_units.items():
            next_time = next(
                (
                    start_time
                    for start_time, other in start_times[clock, partition]
                    if start_time > fault_times[name] and other != name
                ),
                None,
            )
            if next_time:
                delays.append((round(next_time - fault_times[name], 1), name, clock, partition))
        return sorted(delays, reverse=True)


def list_commit_gaps(traces, start_time=0):
    """Returns the descending (seconds, start time) of the intervals without a commit."""
    times = [event[0] for event in traces if event[2] == "committed" and event[0] >= start_time]
    return sorted(
        ((round(end - begin, 2), begin) for begin, end in zip(times, times[1:])), reverse=True
    )


def make_group_prefix(group_id):
    return ["setpriv", f"--regid={group_id}", "--clear-groups"]


def make_unmounted_prefix(directory):
    """Returns a command prefix under which directory is empty."""
    return [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount -t tmpfs tmpfs {directory} && exec "$@"',
        "sh",
    ]


def read_cpu_seconds(process):
    fields = pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_accepted_connections():
    """Returns the TCP connections that this network namespace has accepted."""
    names, values = (
        line.split()
        for line in pathlib.Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    return int(values[names.index("PassiveOpens")])
