"""Observes and signals a running `spotps train` through cluster.json and the command line."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

from spotps.faults.cluster import LocalCluster, get_host, read_parent_pid

from .volatile_disk import VolatileDisk


def parse_replica_comparison(output: str) -> tuple[int, int]:
    """Returns the numbers of shards whose digests match and differ."""
    match = re.search(r"(\d+) shards? match(?:es)?, (\d+) differ", output)
    return (int(match[1]), int(match[2])) if match else (0, 0)


class ObservedCluster(LocalCluster):
    """A cluster that the fault tool runs, possibly in a network namespace."""

    def __init__(self, binary: Path, output_directory: Path, train_pid: int) -> None:
        super().__init__(str(binary), output_directory, train_pid)
        self.train_pid = train_pid

    def make_command(self, subcommand: str, *arguments: str) -> list[str]:
        command = super().make_command(subcommand, *arguments)
        try:
            if os.path.samefile(f"/proc/{self.train_pid}/ns/net", "/proc/self/ns/net"):
                return command
        except FileNotFoundError:
            return command  # train has exited, so the command fails in either namespace.
        user_options = ["--user", "--preserve-credentials"] if os.geteuid() != 0 else []
        return ["nsenter", f"--target={self.train_pid}", "--net", *user_options, *command]

    def get_coordinator_index(self, address: str) -> int:
        return next(process.index for process in self.list_processes("coordinator")
                    if process.host == get_host(address))

    def compare_replicas(self) -> tuple[int, int]:
        result = subprocess.run(self.make_command("status", "--compare-replicas"),
                                capture_output=True, text=True)
        return parse_replica_comparison(result.stdout)

    def kill_machine(self, index: int) -> None:
        self.send_signal([process for process in self.list_processes("machine")
                          if process.index == index], signal.SIGKILL)

    def kill_all_processes(self, disk: VolatileDisk | None) -> None:
        """Stops every node first, so that none can react to the death of another."""
        processes = self.list_processes("machine") + self.list_processes("worker")
        self.send_signal(processes, signal.SIGSTOP)
        if disk:
            os.kill(self.train_pid, signal.SIGSTOP)
            disk.cut_power()
        os.kill(self.train_pid, signal.SIGKILL)


def find_cluster(binary: Path, output_directory: Path, tool_pid: int) -> ObservedCluster | None:
    """Returns None until the child of tool_pid has written cluster.json."""
    try:
        train_pid = json.loads((output_directory / "cluster.json").read_text())["train_pid"]
    except FileNotFoundError:
        return None
    is_current = read_parent_pid(train_pid) == tool_pid
    return ObservedCluster(binary, output_directory, train_pid) if is_current else None
