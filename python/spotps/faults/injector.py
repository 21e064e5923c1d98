"""Applies the steps of a plan to a local cluster."""

import os
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Iterable

from .cluster import LocalCluster, Process, request_kill_on_parent_exit
from .network import Cut, PacketFilter
from .plan import Step
from .records import AppliedFault, RecordsDirectory
from .scenario import LINK_KINDS, FaultSpec

START_SIGNALS = {"warn": SIGTERM, "kill": SIGKILL, "silence": SIGSTOP, "pause": SIGSTOP}
END_SIGNALS = {"silence": SIGKILL, "pause": SIGCONT}
# Lets the threads of a stopped process finish their system calls before its files are touched.
STOP_DELAY_SECONDS = 0.05


@dataclass
class Occurrence:
    fault: FaultSpec
    processes: list[Process]
    records: list[AppliedFault]


def list_data_directories(processes: list[Process]) -> list[Path]:
    """Leaves out a directory that is inside another, as etcd's is in its coordinator's."""
    directories = {process.data_directory for process in processes if process.data_directory}
    return [path for path in directories if not directories.intersection(path.parents)]


def add_suffix(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def select_etcd(processes: list[Process]) -> list[Process]:
    return [process for process in processes if process.role == "etcd"]


class Injector:
    def __init__(self, cluster: LocalCluster, records: RecordsDirectory,
                 packet_filter: PacketFilter | None, environment: dict[str, str]) -> None:
        self.applied_faults: list[AppliedFault] = []
        self._cluster = cluster
        self._records = records
        self._packet_filter = packet_filter
        self._environment = environment
        self._occurrences: dict[int, Occurrence] = {}
        # By the id of the FaultSpec. All those with `active` share the key 0.
        self._kept_indexes: dict[int, list[int]] = {}
        self._joined_workers: list[subprocess.Popen[bytes]] = []

    def start_fault(self, step: Step) -> list[str]:
        """Returns the names of the affected processes."""
        fault = step.fault
        if fault.kind == "join":
            return [self._start_worker() for _ in range(fault.count)]
        target_key = 0 if fault.active and fault.keeps_targets else id(fault)
        indexes = self._kept_indexes.get(target_key) or (
            self._find_active_indexes(fault.role) if fault.active else step.indexes)
        if fault.keeps_targets:
            self._kept_indexes[target_key] = indexes
        # A slowdown or a cut belongs to the machine, so it also affects a later replacement.
        processes = [process for process in self._list_targets(fault.role, indexes)
                     if fault.kind in ("slow", "slow_disk", *LINK_KINDS) or
                     self._cluster.is_running(process)]
        start_time = time.monotonic()
        records = [AppliedFault(fault.kind, process.get_name(), process.pid, start_time,
                                speed=fault.speed) for process in processes]
        self.applied_faults += records
        if fault.has_end():
            self._occurrences[step.occurrence_id] = Occurrence(fault, processes, records)

        if fault.kind in START_SIGNALS:
            self._cluster.send_signal(processes, START_SIGNALS[fault.kind])
        elif fault.kind in ("slow", "hang"):
            for record in records:
                record.start_time = self._write_speed(record.name)
        elif fault.kind == "slow_disk":
            for directory in list_data_directories(processes):
                add_suffix(directory, ".speed").write_text(f"{fault.megabytes_per_second}\n")
        elif fault.kind in LINK_KINDS:
            self._start_cut(step, processes)
        elif fault.kind == "old_disk":
            self._copy_disks(processes)
        else:
            self._replace_disks(processes, use_old_copy=False)
        return [record.name for record in records]

    def end_fault(self, occurrence_id: int) -> None:
        """Does nothing if the occurrence was not started."""
        occurrence = self._occurrences.pop(occurrence_id, None)
        if occurrence is None:
            return
        fault, processes = occurrence.fault, occurrence.processes
        if fault.kind in END_SIGNALS:
            self._cluster.send_signal(processes, END_SIGNALS[fault.kind])
        elif fault.kind == "slow_disk":
            for directory in list_data_directories(processes):
                add_suffix(directory, ".speed").unlink(missing_ok=True)
        elif fault.kind in LINK_KINDS and self._packet_filter:
            self._packet_filter.remove_cut(occurrence_id)
            if fault.kind == "cut":
                self._cluster.send_signal(select_etcd(processes), SIGCONT)
        elif fault.kind == "old_disk":
            indexes = [process.get_target_index(fault.role) for process in processes]
            self._replace_disks(self._list_targets(fault.role, indexes), use_old_copy=True)
        for record in occurrence.records:
            is_slowdown = fault.kind in ("slow", "hang")
            record.end_time = self._write_speed(record.name) if is_slowdown else time.monotonic()

    def stop_joined_workers(self) -> None:
        for worker in self._joined_workers:
            worker.kill()
            worker.wait()

    def _find_active_indexes(self, role: str) -> list[int]:
        coordinators = self._list_targets("coordinator", self._cluster.find_active_indexes())
        indexes = {process.get_target_index(role) for process in coordinators}
        return [index for index in indexes if index is not None]

    def _list_targets(self, role: str, indexes: Iterable[int | None]) -> list[Process]:
        index_set = set(indexes)
        return [process for process in self._cluster.list_processes(role)
                if process.get_target_index(role) in index_set]

    def _start_worker(self) -> str:
        name = f"joined-{len(self._joined_workers)}"
        with (self._records.path / f"{name}.log").open("wb") as log_file:
            self._joined_workers.append(subprocess.Popen(
                self._cluster.make_command("worker", "--name", name, "--threads=1"),
                env=self._environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                preexec_fn=request_kill_on_parent_exit))
        self.applied_faults.append(
            AppliedFault("join", name, self._joined_workers[-1].pid, time.monotonic()))
        return name

    def _write_speed(self, name: str) -> float:
        """Sets the lowest speed among the faults in force on a worker, and returns the time."""
        speeds = [record.speed or 0 for occurrence in self._occurrences.values()
                  if occurrence.fault.kind in ("slow", "hang")
                  for record in occurrence.records if record.name == name]
        path = self._records.get_speed_directory() / name
        add_suffix(path, ".new").write_text(f"{min(speeds, default=1)}\n")
        os.replace(add_suffix(path, ".new"), path)
        return time.monotonic()

    def _start_cut(self, step: Step, processes: list[Process]) -> None:
        assert self._packet_filter
        fault = step.fault
        hosts = frozenset(process.host for process in processes)
        peers = [peer for role in fault.peers or [] for peer in self._cluster.list_processes(role)]
        peer_hosts = frozenset(peer.host for peer in peers) - hosts if fault.peers else None
        self._packet_filter.add_cut(step.occurrence_id, Cut(
            hosts, peer_hosts, fault.direction, fault.loss, fault.megabytes_per_second))
        if fault.kind != "cut":
            return
        # etcd does not bind its outbound connections to its address, so no rule can match them.
        if fault.peers is None or {"coordinator", "machine", "zone"}.intersection(fault.peers):
            self._cluster.send_signal(select_etcd(processes), SIGSTOP)

    def _stop_processes(self, processes: list[Process]) -> None:
        self._cluster.send_signal(processes, SIGSTOP)
        time.sleep(STOP_DELAY_SECONDS)

    def _copy_disks(self, processes: list[Process]) -> None:
        self._stop_processes(processes)
        for directory in list_data_directories(processes):
            copy_directory = add_suffix(directory, ".old")
            shutil.rmtree(copy_directory, ignore_errors=True)
            subprocess.run(["cp", "--archive", "--", directory, copy_directory], check=True)
        self._cluster.send_signal(processes, SIGCONT)

    def _replace_disks(self, processes: list[Process], use_old_copy: bool) -> None:
        """Swaps the directories before the kill, so that no restart can precede the swap."""
        self._stop_processes(processes)
        directories = [path for path in list_data_directories(processes) if path.exists()]
        for directory in directories:
            directory.rename(add_suffix(directory, ".lost"))
            if use_old_copy and add_suffix(directory, ".old").exists():
                add_suffix(directory, ".old").rename(directory)
        self._cluster.send_signal(processes, SIGKILL)
        for directory in directories:
            shutil.rmtree(add_suffix(directory, ".lost"))
