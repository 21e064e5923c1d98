"""A TLS spotps cluster with one network namespace per machine, and its fault injection. Requires
root."""
import contextlib
import dataclasses
import itertools
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

LIBRARY_DIRECTORY = pathlib.Path(__file__).resolve().parent
SPOTPS = pathlib.Path("build/spotps").resolve()
PORTS = {"coordinator": 7400, "server": 7401}
ROUTER_ADDRESS, OPERATOR_ADDRESS = "10.91.0.1", "10.91.2.1"


def run_in_namespaces(main_function, timeout_seconds=290):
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
    directory = tempfile.mkdtemp(prefix="spotps-fleet-")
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


def run_command(*arguments, input_text=None):
    result = subprocess.run(
        list(map(str, arguments)), input=input_text, capture_output=True, text=True
    )
    if result.returncode:
        raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr[-300:]}")
    return result.stdout


def get_machine_address(index):
    return f"10.91.1.{index + 1}"


def send_signal(process, signal_number):
    """Signals the process group of a child, which includes a coordinator's etcd member."""
    if process is not None and process.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)


def wait_until(predicate, timeout=90, interval=0.02):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after timeout={timeout} s")
        time.sleep(interval)
    return result


@dataclasses.dataclass(eq=False)
class Worker:
    name: str
    address: str
    process: subprocess.Popen


class Cluster:
    """Machines 0 to 2 run a coordinator; machines below server_count run a server."""

    def __init__(
        self,
        directory,
        server_count=3,
        server_options=(),
        coordinator_options=(),
        zone_count=0,
        disk_size="3g",
    ):
        if os.getpid() != 1:
            raise RuntimeError("Cluster requires new namespaces; use run_in_namespaces")
        self.directory, self.server_count, self.zone_count = (
            pathlib.Path(directory),
            server_count,
            zone_count,
        )
        self.server_threads = 1
        self.node_options = {"server": server_options, "coordinator": coordinator_options}
        for name in ("logs", "controls", "disks", "traces"):
            (self.directory / name).mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")  # Keeps the namespace names private.
        if not os.environ.get(
            "USE_REAL_DISK"
        ):  # Excludes other load on the disk as the cause of a stall.
            run_command(
                "mount", "-t", "tmpfs", "-o", f"size={disk_size}", "tmpfs", self.directory / "disks"
            )
        run_command(
            "ip",
            "-batch",
            "-",
            input_text=f"link set lo up\naddress add {ROUTER_ADDRESS}/32 dev lo\n",
        )
        pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_command(SPOTPS, "init", "--output", self.directory / "credentials")
        self.lock, self.identifiers = threading.RLock(), itertools.count(300)
        self.addresses, self.drop_rules, self.nodes, self.isolations, self.workers, self.events = (
            set(),
            {},
            {},
            {},
            [],
            [],
        )
        self.submitter, self.max_scheduling_delay, self.devices = None, 0, {}
        self.server_variables, self.server_arguments = {}, {}  # By machine index.
        self.event_file = open(self.directory / "events.jsonl", "a", 1)
        threading.Thread(target=self.measure_scheduling_delay, daemon=True).start()

    def record_event(self, kind, **fields):
        self.events.append(event := {"time": time.monotonic(), "kind": kind, **fields})
        self.event_file.write(
            json.dumps(
                {**event, "wall": time.strftime("%T") + f".{int(time.time() % 1 * 1000):03}"}
            )
            + "\n"
        )

    def measure_scheduling_delay(self):
        while True:
            start_time = time.monotonic()
            time.sleep(0.05)
            self.max_scheduling_delay = max(
                self.max_scheduling_delay, time.monotonic() - start_time - 0.05
            )

    # Network

    def create_host(self, address):
        with self.lock:
            if address in self.addresses:
                return
            self.addresses.add(address)
            device, options = f"veth{len(self.addresses)}", "address 02:00:00:00:00:01 mtu 9000"
            self.devices[address] = device
            run_command(
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"netns add {address}\nlink add name {device} {options} type veth peer name"
                    f" eth0 {options} netns {address}\nlink set dev {device} arp off up\nroute add"
                    f" {address}/32 dev {device}\n"
                ),
            )
            run_command(
                "nsenter",
                f"--net=/run/netns/{address}",
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"link set lo up\nlink set eth0 arp off up\naddress add {address}/16 dev eth0\n"
                ),
            )

    def load_drop_rules(self):
        lines = [
            "add table ip faults",
            "add chain ip faults drops { type filter hook prerouting priority 0; }",
            "flush chain ip faults drops",
            *(
                f"add rule ip faults drops {rule} drop"
                for rules in self.drop_rules.values()
                for rule in rules
            ),
        ]
        run_command("nft", "-f", "-", input_text="\n".join(lines) + "\n")

    def cut_network(
        self, addresses, peers=("10.91.0.0/16",), direction="both", peer_port=None, condition=""
    ):
        """Drops packets. condition is an nftables expression that selects a part of them."""
        hosts, peer_hosts = ("{ " + ", ".join(group) + " }" for group in (addresses, peers))
        rules = {
            "outbound": f"ip saddr {hosts} ip daddr {peer_hosts}" + (
                f" tcp dport {peer_port}" if peer_port else ""
            ),
            "inbound": f"ip daddr {hosts} ip saddr {peer_hosts}" + (
                f" tcp sport {peer_port}" if peer_port else ""
            ),
        }
        with self.lock:
            cut_id = next(self.identifiers)
            self.drop_rules[cut_id] = [
                f"{rule} {condition}" for name, rule in rules.items() if direction in (name, "both")
            ]
            self.load_drop_rules()
            self.record_event("cut", cut_id=cut_id, rules=self.drop_rules[cut_id])
        return cut_id

    def heal_network(self, cut_id):
        with self.lock:
            if self.drop_rules.pop(cut_id, None):
                self.load_drop_rules()
                self.record_event("heal", cut_id=cut_id)

    def limit_link(self, address, megabits_per_second):
        """Limits each direction of a host's link, with a queue of 100 ms. None removes the
        limit."""
        arguments = ["del"] if megabits_per_second is None else ["replace"]
        shaper = (
            []
            if megabits_per_second is None
            else [
                "tbf",
                "rate",
                f"{int(megabits_per_second * 1000)}kbit",
                "burst",
                "32k",
                "latency",
                "100ms",
            ]
        )
        run_command("tc", "qdisc", *arguments, "dev", self.devices[address], "root", *shaper)
        run_command(
            "nsenter",
            f"--net=/run/netns/{address}",
            "tc",
            "qdisc",
            *arguments,
            "dev",
            "eth0",
            "root",
            *shaper,
        )

    # Processes

    def create_environment(self, role):
        return {
            "PATH": os.environ["PATH"],
            "PYTHONPATH": str(SPOTPS.parent / "python"),
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(self.directory),
            "SPOTPS_CREDENTIALS": str(self.directory / "credentials" / role),
            "SPOTPS_COORDINATORS": ",".join(
                f"{get_machine_address(index)}:7400" for index in range(3)
            ),
        }

    def start_process(self, name, role, address, command, **variables):
        self.create_host(address)
        with open(self.directory / "logs" / f"{name}.log", "a") as log:
            return subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{address}", *map(str, command)],
                stdout=log,
                stderr=log,
                env={**self.create_environment(role), **variables},
                start_new_session=True,
            )

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text()

    def get_disk(self, role, index):
        return self.directory / "disks" / f"{role}-{index}"

    def list_roles(self, index):
        return ["coordinator"] * (index < 3) + ["server"] * (index < self.server_count)

    def start_node(self, role, index):
        if (role, index) in self.nodes and self.nodes[role, index].poll() is None:
            return
        address = get_machine_address(index)
        command = [
            SPOTPS,
            role,
            "--listen",
            f"{address}:{PORTS[role]}",
            "--data-directory",
            self.get_disk(role, index),
            *self.node_options[role],
        ]
        if role == "server":
            command += [
                "--name",
                f"server-{index}",
                "--machine",
                f"machine-{index}",
                "--threads",
                self.server_threads,
            ]
            command += ["--zone", f"zone-{index % self.zone_count}"] if self.zone_count else []
            command += self.server_arguments.get(index, [])
        variables = self.server_variables.get(index, {}) if role == "server" else {}
        self.nodes[role, index] = self.start_process(
            f"{role}-{index}", role, address, command, **variables
        )
        self.record_event("node_started", role=role, index=index)

    def kill_node(self, role, index):
        send_signal(self.nodes[role, index], signal.SIGKILL)
        self.nodes[role, index].wait()
        self.record_event("node_killed", role=role, index=index)

    def start_machine(self, index):
        self.heal_network(self.isolations.pop(index, None))
        for role in self.list_roles(index):
            self.start_node(role, index)

    def start_machines(self):
        for index in range(max(3, self.server_count)):
            self.start_machine(index)

    def signal_machine(self, index, signal_number):
        for role in self.list_roles(index):
            send_signal(self.nodes[role, index], signal_number)

    def crash_machine(self, index):
        """Kills a machine's processes without a TCP reset."""
        self.isolations[index] = self.cut_network([get_machine_address(index)])
        for role in self.list_roles(index):
            self.kill_node(role, index)

    def start_worker(self, command, address=None, **variables):
        number = next(self.identifiers)
        name, address = (
            f"worker-{number}",
            address or f"10.91.{128 + number // 250}.{number % 250 + 1}",
        )
        if command[:2] == [SPOTPS, "worker"]:
            command = [*command, "--name", name]
        process = self.start_process(
            name,
            "worker",
            address,
            command,
            SPOTPS_WORKER_NAME=name,
            SCENARIO_DIRECTORY=str(self.directory),
            SPOTPS_TRACE_DIRECTORY=str(self.directory / "traces"),
            **variables,
        )
        self.workers.append(worker := Worker(name, address, process))
        return worker

    def read_traces(self):
        """Returns the sorted (time, worker name, event, attempt ID, partition, clock) of the
        workers' own traces."""
        events = []
        for path in (self.directory / "traces").iterdir():
            for line in path.read_text().split("\n")[:-1]:
                fields = line.split("\t")
                numbers = [
                    int(field) if field.lstrip("-").isdigit() else None
                    for field in (fields[3:] + [""] * 3)[:3]
                ]
                events.append((float(fields[0]), path.name.split(".")[0], fields[2], *numbers))
        return sorted(events, key=lambda event: event[0])

    # Jobs

    def run_operator_command(self, *arguments, timeout=120):
        return subprocess.run(
            [SPOTPS, *map(str, arguments)],
            env=self.create_environment("operator"),
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def get_status(self):
        result = self.run_operator_command("status", "--json", "--timeout-seconds", 1)
        return {} if result.returncode else json.loads(result.stdout)

    def wait_for_status(self, predicate, timeout=90):
        return wait_until(
            lambda: (status := self.get_status()) and predicate(status) and status, timeout, 0.2
        )

    def get_leader_index(self):
        address = self.wait_for_status(bool)["active_coordinator"].split(":")[0]
        return [get_machine_address(index) for index in range(3)].index(address)

    def start_submitter(self, output_name, *options, delay_seconds=0):
        command = [
            SPOTPS,
            "submit",
            "--servers",
            self.server_count,
            "--output",
            self.directory / output_name,
            *options,
        ]
        command = (
            ["sh", "-c", f'sleep {delay_seconds}; exec "$@"', "sh", *command]
            if delay_seconds
            else command
        )
        self.submitter = self.start_process(
            f"submit-{output_name}", "operator", OPERATOR_ADDRESS, command
        )
        return self.submitter
