"""The processes of one `spotps train`, as listed in its cluster.json."""

import ctypes
import json
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PR_SET_PDEATHSIG = 1
STATUS_TIMEOUT_SECONDS = 30
PROCESS_ROLES = {
    "worker": ("worker",),
    "server": ("server",),
    "coordinator": ("coordinator", "etcd"),
    "machine": ("server", "coordinator", "etcd"),
    "zone": ("server", "coordinator", "etcd", "worker"),
}


@dataclass(frozen=True)
class Process:
    role: str
    index: int
    pid: int
    host: str
    data_directory: Path | None
    zone_index: int | None = None

    def get_target_index(self, role: str) -> int | None:
        """Returns the index under which a fault of role selects this process."""
        return self.zone_index if role == "zone" else self.index

    def get_name(self) -> str:
        return f"{self.role}-{self.index}"


def request_kill_on_parent_exit() -> None:
    """A preexec_fn: a killed tool must not leave a cluster with stopped processes behind."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def get_host(address: str) -> str:
    return address.partition(":")[0]


def read_parent_pid(pid: int) -> int:
    """Returns 0 if the process has exited."""
    try:
        state, parent_pid = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return 0 if state == "Z" else int(parent_pid)


class LocalCluster:
    def __init__(self, binary: str, output_directory: Path, train_pid: int) -> None:
        self._binary = binary
        self._path = output_directory / "cluster.json"
        self._train_pid = train_pid

    def has_started(self) -> bool:
        return self._path.exists() and self._read_document()["train_pid"] == self._train_pid

    def list_processes(self, role: str) -> list[Process]:
        """role is that of a scenario: a coordinator includes its etcd member."""
        return [Process(entry["role"], entry["index"], entry["pid"], get_host(entry["address"]),
                        Path(entry["data_directory"]) if "data_directory" in entry else None,
                        int(entry["zone"].removeprefix("zone-")) if "zone" in entry else None)
                for entry in self._read_document()["processes"]
                if entry["role"] in PROCESS_ROLES[role]]

    def count_roles(self) -> dict[str, int]:
        return {role: len({process.get_target_index(role) for process in self.list_processes(role)}
                          - {None})
                for role in PROCESS_ROLES}

    def is_running(self, process: Process) -> bool:
        """Checks the ancestry too, because the ID of a process that has exited can be reused."""
        pid = process.pid
        while pid > 1 and pid != self._train_pid:
            pid = read_parent_pid(pid)
        return pid == self._train_pid

    def send_signal(self, processes: list[Process], signal_number: signal.Signals) -> None:
        for process in filter(self.is_running, processes):
            try:
                # A --worker-command may be a shell with children.
                if os.getpgid(process.pid) == process.pid and process.role == "worker":
                    os.killpg(process.pid, signal_number)
                else:
                    os.kill(process.pid, signal_number)
            except ProcessLookupError:
                pass  # It has exited since the check.

    def make_command(self, subcommand: str, *arguments: str) -> list[str]:
        """Returns a spotps command line that connects to this cluster."""
        document = self._read_document()
        credentials = document.get("credentials")
        return [self._binary, subcommand, "--coordinators", document["coordinators"],
                *(["--credentials", credentials] if credentials else []), *arguments]

    def get_status(self) -> dict[str, Any]:
        """Returns `spotps status --json`, or an empty dictionary if no coordinator answers."""
        try:
            return dict(json.loads(subprocess.check_output(
                self.make_command("status", "--json"), stderr=subprocess.DEVNULL,
                timeout=STATUS_TIMEOUT_SECONDS)))
        except subprocess.SubprocessError:
            return {}

    def find_active_indexes(self) -> list[int]:
        """Returns the index of the active coordinator, or nothing during a failover."""
        addresses = self._read_document()["coordinators"].split(",")
        active_address = self.get_status().get("active_coordinator")
        return [index for index, address in enumerate(addresses) if address == active_address]

    def _read_document(self) -> dict[str, Any]:
        return dict(json.loads(self._path.read_text()))
