"""Separately started nodes that outlive their jobs, and the faults that are applied to them."""

import contextlib
import itertools
import json
import random
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from spotps.faults.cluster import request_kill_on_parent_exit
from spotps.faults.records import AppliedFault

COORDINATOR_COUNT = 3
SERVER_COUNT = 4
RESTART_DELAY_SECONDS = 1
PAUSE_SECONDS = 3
WORKER_FAULT_INTERVAL_SECONDS = 1.5
MACHINE_FAULT_INTERVAL_SECONDS = 2
# (kind, whether the target is the active coordinator's machine instead of one server)
MACHINE_FAULTS = [("kill", False), ("kill", True), ("empty_disk", False), ("pause", True),
                  ("pause", False), ("empty_disk", True)]


@dataclass
class Node:
    """due_time is when a dead process is restarted, or a paused one is continued."""

    name: str
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    process: subprocess.Popen[bytes] | None = None
    due_time: float | None = 0


class StandingCluster:
    """crashes lists the coordinators and servers that have exited without a fault."""

    def __init__(self, binary: Path, directory: Path, seed: int, uses_tls: bool,
                 checkpoint_interval_ms: int, environment: dict[str, str]) -> None:
        self.faults: list[AppliedFault] = []
        self.crashes: list[str] = []
        self._binary = str(binary)
        self._directory = directory
        self._uses_tls = uses_tls
        self._generator = random.Random(seed)
        self._machine_faults = itertools.cycle(
            self._generator.sample(MACHINE_FAULTS, len(MACHINE_FAULTS)))
        self._next_worker_fault_time = 0.0
        self._next_machine_fault_time = 0.0
        self._processes: list[subprocess.Popen[bytes]] = []
        self._workers: list[Node] = []
        host = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        self._addresses = [f"{host}:{7001 + index}" for index in range(COORDINATOR_COUNT)]
        self._environment = {**environment, "SPOTPS_COORDINATORS": ",".join(self._addresses)}
        (directory / "logs").mkdir(parents=True)
        if uses_tls:
            subprocess.run([binary, "init", "--output", directory / "credentials"], check=True,
                           capture_output=True)
        self._coordinators = [self._make_node("coordinator", index, f"--listen={address}")
                              for index, address in enumerate(self._addresses)]
        self._servers = [
            self._make_node("server", index, f"--listen={host}:{7101 + index}",
                            f"--name=server-{index}", f"--machine={index}",
                            f"--checkpoint-interval-ms={checkpoint_interval_ms}")
            for index in range(SERVER_COUNT)]

    def start_process(self, name: str, command: list[str],
                      environment: dict[str, str]) -> subprocess.Popen[bytes]:
        """name is ROLE-SUFFIX, and selects the credentials and the log file."""
        with (self._directory / "logs" / f"{name}.log").open("ab") as log_file:
            self._processes.append(subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                env=self._make_environment(name.partition("-")[0]) | environment,
                preexec_fn=request_kill_on_parent_exit))
        return self._processes[-1]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._binary, *arguments], capture_output=True, text=True,
                              env=self._make_environment("operator"))

    def get_status(self) -> dict[str, Any]:
        """Returns an empty dictionary if no coordinator answers."""
        result = self.run_command("status", "--json", "--timeout-seconds=0.5")
        return dict(json.loads(result.stdout)) if result.returncode == 0 else {}

    def set_workers(self, count: int, command: list[str], environment: dict[str, str]) -> None:
        """A running worker is not stopped; command replaces it when it exits."""
        self._workers += [Node(f"worker-{index}", []) for index in range(len(self._workers), count)]
        for node in self._workers:
            node.command = command
            node.environment = {**environment, "SPOTPS_WORKER_NAME": node.name,
                                "AWS_ACCESS_KEY_ID": node.name}

    def supervise_nodes(self) -> None:
        now = time.monotonic()
        for node in self._coordinators + self._servers + self._workers:
            exit_status = node.process.poll() if node.process else 0
            if node.due_time is None and exit_status is not None:
                node.due_time = now + RESTART_DELAY_SECONDS
                if node not in self._workers and exit_status != -signal.SIGKILL:
                    self.crashes.append(f"{node.name} exited with {exit_status}")
            elif node.due_time is not None and now >= node.due_time:
                node.due_time = None
                if node.process and exit_status is None:
                    node.process.send_signal(signal.SIGCONT)
                else:
                    node.process = self.start_process(node.name, node.command, node.environment)

    def apply_due_faults(self, status: dict[str, Any]) -> None:
        """A machine fails only after the cluster has recovered from the previous failure."""
        now = time.monotonic()
        if now >= self._next_worker_fault_time:
            self._next_worker_fault_time = now + WORKER_FAULT_INTERVAL_SECONDS
            self.apply_worker_fault(self._generator.choice(["kill", "pause", "warn"]))
        if now >= self._next_machine_fault_time and self.has_recovered(status):
            self._next_machine_fault_time = now + MACHINE_FAULT_INTERVAL_SECONDS
            self.apply_machine_fault(status)

    def apply_machine_fault(self, status: dict[str, Any]) -> None:
        kind, targets_active_machine = next(self._machine_faults)
        if targets_active_machine:
            index = self._addresses.index(status["active_coordinator"])
            self._apply_fault(kind, [self._coordinators[index], self._servers[index]])
        else:
            self.apply_server_fault(kind)

    def has_recovered(self, status: dict[str, Any]) -> bool:
        return (all(node.due_time is None for node in self._coordinators + self._servers) and
                status["under_replicated_shard_count"] == 0 and
                all(self.run_command("ready", f"--etcd-member={address}").returncode == 0
                    for address in self._addresses))

    def apply_worker_fault(self, kind: str) -> None:
        self._apply_fault(kind, [self._generator.choice(self._workers)])

    def apply_server_fault(self, kind: str) -> None:
        self._apply_fault(kind, [self._generator.choice(self._servers)])

    def kill_all_processes(self) -> None:
        """Stops every process first, so that none can react to the death of another."""
        for signal_number, process in itertools.product([signal.SIGSTOP, signal.SIGKILL],
                                                        self._processes):
            process.send_signal(signal_number)
        while self._processes:
            self._processes.pop().wait()

    def erase_machine_disks(self, coordinator_address: str) -> None:
        """Requires that the machine's processes have exited."""
        index = self._addresses.index(coordinator_address)
        self._erase_disk(self._coordinators[index])
        self._erase_disk(self._servers[index])

    def erase_disks(self, roles: list[str]) -> None:
        """Requires that every process has exited."""
        for node in self._coordinators + self._servers:
            if node.name.partition("-")[0] in roles:
                self._erase_disk(node)

    def _erase_disk(self, node: Node) -> None:
        # The etcd member may still write, so the directory is renamed first.
        with contextlib.suppress(FileNotFoundError):
            path = (self._directory / node.name).rename(
                self._directory / f"erased-{node.name}-{time.monotonic_ns()}")
            shutil.rmtree(path, ignore_errors=True)

    def _apply_fault(self, kind: str, nodes: list[Node]) -> None:
        signal_number = {"pause": signal.SIGSTOP, "warn": signal.SIGTERM}.get(kind, signal.SIGKILL)
        now = time.monotonic()
        for node in nodes:
            if not node.process or node.due_time is not None:
                continue
            node.process.send_signal(signal_number)
            if kind != "warn":
                node.due_time = now + (PAUSE_SECONDS if kind == "pause" else RESTART_DELAY_SECONDS)
            self.faults.append(AppliedFault(kind, node.name, node.process.pid, now,
                                            node.due_time if kind == "pause" else None))
            if kind == "empty_disk":
                node.process.wait()
                self._erase_disk(node)

    def _make_node(self, role: str, index: int, *arguments: str) -> Node:
        name = f"{role}-{index}"
        return Node(name, [self._binary, role, f"--data-directory={self._directory / name}",
                           *arguments])

    def _make_environment(self, role: str) -> dict[str, str]:
        credentials = {"SPOTPS_CREDENTIALS": str(self._directory / "credentials" / role)}
        return self._environment | (credentials if self._uses_tls else {})
