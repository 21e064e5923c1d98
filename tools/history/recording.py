"""Runs one job under the fault tool, interrupts and resumes it, and collects its history."""

import contextlib
import math
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from check_integer_sums import read_commits

from . import records, workload
from .cluster import ObservedCluster, find_cluster
from .disk_use import check_disk_use
from .merges import MergeCounter
from .records import History, Violation
from .restores import ClusterLoss, discard_lost_attempts, parse_commits
from .volatile_disk import VolatileDisk

SCENARIO_DIRECTORY = Path(__file__).parent / "scenarios"
PARTITION_COUNT = 16
WORKER_COUNT = 8
SERVER_COUNT = 4
COMPUTE_TIME_MS = 25
TIMEOUT_SECONDS = 400
POLL_SECONDS = 0.002
STATUS_POLL_SECONDS = 0.25
COMPARISON_INTERVAL_SECONDS = 5
JOB_OPTIONS = ["--model=custom", f"--partitions={PARTITION_COUNT}",
               f"--workers={WORKER_COUNT}", f"--shards={workload.SHARD_COUNT}",
               f"--compute-time-ms={COMPUTE_TIME_MS}"]


def make_environment(binary: Path) -> dict[str, str]:
    import_paths = [binary.parent / "python", Path(__file__).resolve().parents[1]]
    return {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, import_paths)),
            "OPENBLAS_NUM_THREADS": "1"}


@dataclass(frozen=True)
class Interruption:
    """Kills the active coordinator's machine, or every process, when a phase is observed.

    phase is "warm_start", "training" (from the given fraction of the clocks) or "export".
    erases_cluster also waits for a snapshot, and then removes every node's data directory.
    """

    phase: str
    kills_everything: bool
    clock_fraction: float = 0
    erases_cluster: bool = False


@dataclass(frozen=True)
class RunSpec:
    scenario: str
    seed: int
    staleness_bound: int
    uses_tls: bool
    clock_count: int
    interruptions: tuple[Interruption, ...] = ()
    initial_model: Path | None = None
    checkpoint_interval_ms: int | None = None
    large_update_probability: float = 0
    server_disk_bytes: int | None = None
    server_count: int = SERVER_COUNT
    train_options: tuple[str, ...] = ()
    dimension: int = workload.CHECKED_DIMENSION
    # Whether an interruption that kills every process also loses the unsynced writes.
    loses_power: bool = False
    # These show that the run has covered what it is for.
    expected_log_pattern: str = ""
    min_silent_worker_count: int = 0  # At once.
    min_merge_count: int = 0

    def get_name(self) -> str:
        transport = "tls" if self.uses_tls else "tcp"
        return f"{self.scenario}-bound{self.staleness_bound}-{transport}-seed{self.seed}"


class Recording:
    """violations are those seen while the job runs; notes say which interruptions took place."""

    def __init__(self, spec: RunSpec, binary: Path, directory: Path) -> None:
        self.history = History(PARTITION_COUNT, spec.clock_count, spec.staleness_bound)
        self.violations: list[Violation] = []
        self.notes: list[str] = []
        self._disk = VolatileDisk(directory / "disk") if spec.loses_power else None
        self.output_directory = directory / ("disk/out" if self._disk else "out")
        self._spec = spec
        self._binary = binary
        self._directory = directory
        self._history_directory = directory / "history"
        self._finish_path = directory / "finish"
        self._interruptions = list(spec.interruptions)
        self._deadline = time.monotonic() + TIMEOUT_SECONDS
        self._next_comparison_time = time.monotonic() + COMPARISON_INTERVAL_SECONDS
        self._active_index = 0
        self._outage_start_time: float | None = None
        self._merge_counter = MergeCounter(self.output_directory / "cluster")
        self._erases_cluster = False
        self._losses: list[ClusterLoss] = []

    def run_job(self) -> bool:
        """Returns whether the job exported a model; if so, history is complete."""
        self._history_directory.mkdir(parents=True)
        with self._disk or contextlib.nullcontext():
            if self._disk:
                self._link_log_directory()
            start_count = 1
            while self._run_train(start_count):
                self._prepare_restart()
                if (self.output_directory / "model").exists():
                    break
                start_count += 1
            return self._collect_results()

    def _link_log_directory(self) -> None:
        """The logs are never synced, so they stay outside the volatile disk."""
        (self._directory / "logs").mkdir()
        self.output_directory.mkdir()
        (self.output_directory / "logs").symlink_to(self._directory / "logs")
        subprocess.run(["sync", "--file-system", self.output_directory], check=True)

    def _prepare_restart(self) -> None:
        if self._disk:
            self._disk.restore_power()
        if self._erases_cluster:
            shutil.rmtree(self.output_directory / "cluster")
            text = self._list_snapshots()[-1].with_name("commits.tsv").read_bytes()
            self._losses.append(ClusterLoss(time.monotonic(), parse_commits(text)))
            self.notes.append(f"restored {len(self._losses[-1].commits)} units")

    def _list_snapshots(self) -> list[Path]:
        return sorted(self.output_directory.glob("snapshots/*/model.json"))

    def _collect_results(self) -> bool:
        self.notes += [f"missed {interruption.phase}" for interruption in self._interruptions]
        if self._spec.min_merge_count:
            self._check_merge_count()
        if self._spec.server_disk_bytes:
            self.violations += check_disk_use(self.output_directory / "logs")
        if not any(re.search(self._spec.expected_log_pattern, path.read_text())
                   for path in (self.output_directory / "logs").glob("coordinator-*.log")):
            self.violations.append(Violation(
                "missing_coverage", f"no coordinator logged {self._spec.expected_log_pattern!r}"))
        if not (self.output_directory / "model").exists():
            self.violations.append(Violation("unfinished", f"see {self._directory}/train.log"))
            return False
        self._load_history()
        self.violations += discard_lost_attempts(self.history, self._losses)
        self._record_silent_workers()
        return True

    def _check_merge_count(self) -> None:
        merge_count = self._merge_counter.merge_count
        self.notes.append(f"{merge_count} merges")
        if merge_count < self._spec.min_merge_count:
            self.violations.append(Violation("missing_coverage", f"{merge_count} merges; expected "
                                             f"at least {self._spec.min_merge_count}"))

    def _make_train_command(self) -> list[str]:
        spec = self._spec
        worker_command = shlex.join(["exec", sys.executable, "-m", "history.worker",
                                     str(self._history_directory), str(self._finish_path),
                                     str(spec.large_update_probability)])
        return [str(self._binary), "train", *JOB_OPTIONS, f"--clocks={spec.clock_count}",
                *workload.make_table_options(spec.dimension),
                f"--staleness={spec.staleness_bound}", f"--servers={spec.server_count}",
                f"--worker-command={worker_command}", *spec.train_options,
                f"--output={self.output_directory}", *(["--tls"] if spec.uses_tls else []),
                *([f"--init-model={spec.initial_model}"] if spec.initial_model else []),
                *([f"--checkpoint-interval-ms={spec.checkpoint_interval_ms}"]
                  if spec.checkpoint_interval_ms else [])]

    def _run_train(self, start_count: int) -> bool:
        """Returns whether an interruption killed every process."""
        scenario_path = self._directory / "scenario.toml"
        scenario_path.write_text(f"seed = {self._spec.seed * 100 + start_count}\n" +
                                 (SCENARIO_DIRECTORY / f"{self._spec.scenario}.toml").read_text())
        command = [sys.executable, "-m", "spotps.faults", "--records",
                   str(self._directory / f"faults-{start_count}"), str(scenario_path), "--",
                   *self._make_train_command()]
        environment = make_environment(self._binary)
        if self._spec.server_disk_bytes or self._disk:
            environment["LD_PRELOAD"] = str(self._binary.parent / "libdisk_faults.so")
        if self._spec.server_disk_bytes:
            environment["JOB_DISK_BYTES"] = str(self._spec.server_disk_bytes)
        if self._disk:
            # The image has no volatile cache, so a direct write would survive without fdatasync.
            environment["DISK_IS_BUFFERED"] = "1"
        with (self._directory / "train.log").open("ab") as log_file, subprocess.Popen(
                command, env=environment, stdout=log_file, stderr=log_file) as tool:
            try:
                was_killed = self._observe_job(tool)
                exit_status = tool.wait(max(0, self._deadline - time.monotonic()))
                if exit_status != 0 and not was_killed:
                    self.violations.append(Violation("exit_status", f"{exit_status}; expected 0"))
                return was_killed
            except subprocess.TimeoutExpired:
                return False
            finally:
                tool.terminate()

    def _observe_job(self, tool: subprocess.Popen[bytes]) -> bool:
        cluster = None
        while tool.poll() is None and time.monotonic() < self._deadline:
            cluster = cluster or find_cluster(self._binary, self.output_directory, tool.pid)
            phase, clock_fraction = self._observe_phase(cluster) if cluster else ("", 0)
            interruption = self._interruptions[0] if self._interruptions else None
            if interruption and interruption.phase == "warm_start" and phase == "training":
                self.notes.append(f"missed {self._interruptions.pop(0).phase}")
            elif (cluster and interruption and interruption.phase == phase and
                  clock_fraction >= interruption.clock_fraction and
                  (not interruption.erases_cluster or self._list_snapshots())):
                self._apply_interruption(cluster, self._interruptions.pop(0))
                if interruption.kills_everything:
                    return True
            is_training = phase == "training" and not self._finish_path.exists()
            time.sleep(STATUS_POLL_SECONDS if is_training else POLL_SECONDS)
        return False

    def _observe_phase(self, cluster: ObservedCluster) -> tuple[str, float]:
        """Returns the job's phase, or "" if it is unknown, and the fraction of complete clocks."""
        if self._finish_path.exists():
            return "export" if (self.output_directory / "model.partial").exists() else "", 1
        status = cluster.get_status()
        if status.get("phase") != "running":
            return "", 0
        self._active_index = cluster.get_coordinator_index(status["active_coordinator"])
        if status["min_clock"] < 0:
            return "warm_start", 0
        if self._outage_start_time:
            self.history.outages.append((self._outage_start_time, time.monotonic()))
            self._outage_start_time = None
        if self._spec.min_merge_count:
            self._merge_counter.observe_files()
        is_idle = (status["committed_unit_count"] == status["total_unit_count"] - 1 and
                   status["under_replicated_shard_count"] == 0)
        if is_idle or time.monotonic() >= self._next_comparison_time:
            self._compare_replicas(cluster, is_idle)
        return "training", status["min_clock"] / self._spec.clock_count

    def _compare_replicas(self, cluster: ObservedCluster, is_idle: bool) -> None:
        matching_count, differing_count = cluster.compare_replicas()
        self._next_comparison_time = time.monotonic() + COMPARISON_INTERVAL_SECONDS
        if differing_count > 0:
            self.violations.append(Violation("replica_digest", f"{differing_count} shards differ"))
        if is_idle and matching_count + differing_count == workload.SHARD_COUNT:
            self._finish_path.touch()

    def _apply_interruption(self, cluster: ObservedCluster, interruption: Interruption) -> None:
        self._erases_cluster = interruption.erases_cluster
        if interruption.kills_everything:
            # discard_lost_attempts records the outage of a restore.
            if not interruption.erases_cluster:
                self._outage_start_time = self._outage_start_time or time.monotonic()
            cluster.kill_all_processes(self._disk)
        else:
            cluster.kill_machine(self._active_index)
        target = "everything" if interruption.kills_everything else "a machine"
        self.notes.append(f"killed {target} in {interruption.phase}")

    def _record_silent_workers(self) -> None:
        """No unit can be reassigned from the silence of the last worker to the first restart."""
        faults = [fault for fault in self.history.faults
                  if fault.kind == "silence" and fault.name.startswith("worker")]
        max_count = 0
        for start_time in {fault.start_time for fault in faults}:
            end_times = [fault.end_time or math.inf for fault in faults
                         if fault.start_time <= start_time < (fault.end_time or math.inf)]
            max_count = max(max_count, len(end_times))
            if len(end_times) == WORKER_COUNT:
                self.history.outages.append((start_time, min(end_times)))
        if max_count < self._spec.min_silent_worker_count:
            self.violations.append(Violation(
                "missing_coverage", f"at most {max_count} workers were silent at once; expected "
                f"{self._spec.min_silent_worker_count}"))

    def _load_history(self) -> None:
        history = self.history
        for path in sorted(self._history_directory.glob("*/*.jsonl")):
            records.load_process_events(path, history)
        for path in sorted(self._directory.glob("faults-*/faults.json")):
            history.faults += records.read_faults(path)
        history.commits = [(partition, clock, attempt_id) for partition, clock, attempt_id
                           in read_commits(self.output_directory).tolist()]
        history.final_model = records.read_model(self.output_directory / "model")
        if self._spec.initial_model:
            history.initial_model = records.read_model(self._spec.initial_model)
