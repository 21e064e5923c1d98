"""Runs `spotps train` under a scenario."""

import argparse
import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable, Iterator

from .cluster import LocalCluster, request_kill_on_parent_exit
from .errors import FaultToolError
from .injector import Injector
from .network import PacketFilter
from .plan import Step, generate_steps
from .records import RecordsDirectory, RunRecord
from .scenario import Scenario

POLL_INTERVAL_SECONDS = 0.1
MAX_LOGGED_NAME_COUNT = 4
DISK_KINDS = ("empty_disk", "old_disk")


class TrainCommand:
    """A `spotps train` command line, and the options in it that the tool needs."""

    def __init__(self, words: list[str]) -> None:
        parser = argparse.ArgumentParser(prog="spotps train", add_help=False, allow_abbrev=False)
        parser.add_argument("--output", type=Path)
        parser.add_argument("--compute-time-ms", type=int, default=0)
        parser.add_argument("--restart-delay-ms")
        options = parser.parse_known_args(words[2:])[0]
        if words[1:2] != ["train"] or options.output is None:
            raise FaultToolError(f"the command is {' '.join(words)!r}; expected "
                                 "'spotps train ... --output DIRECTORY'")
        if options.output.parts[:1] == ("s3:",):
            raise FaultToolError("--output is an s3:// URL; expected a local directory, from which "
                                 "the tool reads cluster.json and commits.tsv")
        if options.restart_delay_ms is not None:
            raise FaultToolError("set restart_delay_seconds in the scenario file instead of "
                                 "--restart-delay-ms in the command")
        self.words = words
        self.output_directory: Path = options.output
        self.unit_seconds: float = options.compute_time_ms / 1000


def find_disk_fault_library(binary: str) -> Path:
    path = Path(shutil.which(binary) or binary).resolve().parent / "libdisk_faults.so"
    if not path.exists():
        raise FaultToolError(f"kind 'slow_disk' needs {path}, which `make build-tests` builds")
    return path


class ScenarioRunner:
    def __init__(self, scenario: Scenario, command: TrainCommand, records: RecordsDirectory,
                 packet_filter: PacketFilter | None) -> None:
        kinds = {fault.kind for fault in scenario.faults}
        if kinds & {"slow", "hang"} and command.unit_seconds <= 0:
            raise FaultToolError("the kinds 'slow' and 'hang' act on emulated compute; add "
                                 "--compute-time-ms to the command")
        records.create()
        environment = {**os.environ,
                       "SPOTPS_COMPUTE_TIME_SIGMA": str(scenario.compute_time_sigma),
                       "SPOTPS_TRACE_DIRECTORY": str(records.get_trace_directory().resolve()),
                       "SPOTPS_SPEED_DIRECTORY": str(records.get_speed_directory().resolve())}
        if "slow_disk" in kinds:
            environment["LD_PRELOAD"] = str(find_disk_fault_library(command.words[0]))
        delay_ms = max(-1, round(scenario.restart_delay_seconds * 1000))
        self._scenario = scenario
        self._model_directory = command.output_directory / "model"
        self._train = subprocess.Popen([*command.words, f"--restart-delay-ms={delay_ms}"],
                                       env=environment, preexec_fn=request_kill_on_parent_exit)
        self._cluster = LocalCluster(command.words[0], command.output_directory, self._train.pid)
        self._injector = Injector(self._cluster, records, packet_filter, environment)

    def run_scenario(self) -> tuple[int, RunRecord]:
        """Returns train's exit status and what was applied. Leaves no process running."""
        try:
            self._wait_until(self._is_fleet_working)
            self._wait_for_time(time.monotonic() + self._scenario.warm_up_seconds)
            start_time = time.monotonic()
            if self._train.poll() is None:
                self._apply_steps(start_time)
            exit_status = self._train.wait()
            end_time = min(time.monotonic(), start_time + self._scenario.duration_seconds)
            return exit_status, RunRecord(start_time, end_time, self._injector.applied_faults)
        finally:
            self._train.kill()
            self._train.wait()
            self._injector.stop_joined_workers()

    def _apply_steps(self, start_time: float) -> None:
        for step in generate_steps(self._scenario, self._cluster.count_roles()):
            if not self._wait_for_time(start_time + step.time_seconds):
                return
            if step.fault.kind in DISK_KINDS:
                # Otherwise the job could end meanwhile, and train would delete the directories.
                with self._pause_train():
                    if not self._has_job_ended():
                        self._apply_step(step)
            elif not step.is_start or not self._has_job_ended():
                self._apply_step(step)

    def _apply_step(self, step: Step) -> None:
        if not step.is_start:
            self._injector.end_fault(step.occurrence_id)
        elif names := self._injector.start_fault(step):
            targets = ", ".join(names) if len(names) <= MAX_LOGGED_NAME_COUNT \
                else f"{len(names)} processes"
            duration_seconds = step.fault.duration_seconds
            suffix = f" for {duration_seconds:g} s" if math.isfinite(duration_seconds) else ""
            print(f"fault at {step.time_seconds:.1f} s: {step.fault.kind} {targets}{suffix}",
                  file=sys.stderr)

    def _has_job_ended(self) -> bool:
        return self._model_directory.exists() or self._train.poll() is not None

    @contextlib.contextmanager
    def _pause_train(self) -> Iterator[None]:
        """Stops only the train process. The cluster and its supervisor keep running."""
        self._train.send_signal(signal.SIGSTOP)
        if self._train.returncode is None:
            os.waitid(os.P_PID, self._train.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            yield
        finally:
            self._train.send_signal(signal.SIGCONT)

    def _is_fleet_working(self) -> bool:
        status = self._cluster.get_status() if self._cluster.has_started() else {}
        return bool(status.get("committed_unit_count", 0) > 0 and
                    status["worker_count"] >= self._cluster.count_roles()["worker"])

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while self._train.poll() is None and not predicate():
            time.sleep(POLL_INTERVAL_SECONDS)

    def _wait_for_time(self, deadline: float) -> bool:
        """Returns False if train exits first."""
        while self._train.poll() is None and (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, POLL_INTERVAL_SECONDS))
        return self._train.poll() is None
