"""Records consecutive jobs on one cluster under faults, with pauses, a cancel and an S3 export."""

import math
import os
import random
import subprocess
import sys
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterator

import storage_server
from check_integer_sums import read_commits

from . import recording, records, runs, workload
from .checker import check_history, summarize_history
from .cluster import parse_replica_comparison
from .outcomes import check_refused_pushes
from .recording import RunSpec
from .records import History, Violation
from .standing_cluster import SERVER_COUNT, StandingCluster

CHECKPOINT_INTERVAL_MS = 1000
POLL_SECONDS = 0.1
RUN_WORKER_COUNT = 4
OUTPUT_URL = "s3://bucket/output"
STORAGE_FAULTS = [None] * 17 + ["unavailable", "disconnect", "drop_response"]

JobStatus = dict[str, Any]


@dataclass
class Job:
    """stop_intervals are those in which the job was known to be paused or cancelled."""

    name: str
    arguments: list[str]
    history: History
    start_time: float = field(default_factory=time.monotonic)
    job_id: str = ""
    stop_intervals: list[tuple[float, float]] = field(default_factory=list)


class JobSequence:
    def __init__(self, spec: RunSpec, binary: Path, directory: Path) -> None:
        self.violations: list[Violation] = []
        self.notes: list[str] = []
        self._spec = spec
        self._binary = binary
        self._directory = directory
        self._has_runs = spec.scenario != "lifecycle"
        self._history_directory = directory / "history"
        self._finish_path = directory / "finish"
        self._deadline = time.monotonic() + recording.TIMEOUT_SECONDS
        self._jobs: list[Job] = []
        self._submitter: subprocess.Popen[bytes]
        self._storage = storage_server.StorageServer()
        self._storage.requires_signature = True
        generator = random.Random(spec.seed)
        self._storage.select_fault = lambda: generator.choice(STORAGE_FAULTS)
        self._storage.select_request_fault = self._select_request_fault
        self._uploaded_part_paths: list[str] = []
        self._is_export_interrupted = threading.Event()
        environment = {name: value for name, value in recording.make_environment(binary).items()
                       if not name.startswith(("AWS_", "SPOTPS_"))}
        environment |= storage_server.make_environment(
            self._storage.url, AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull,
            AWS_SHARED_CREDENTIALS_FILE=os.devnull)
        self._cluster = StandingCluster(binary, directory, spec.seed, spec.uses_tls,
                                        spec.checkpoint_interval_ms or CHECKPOINT_INTERVAL_MS,
                                        environment)

    def run_and_check_jobs(self) -> None:
        with self._storage:
            try:
                self._run_jobs()
            except TimeoutError as error:
                self.violations.append(Violation("unfinished", str(error)))
                return
            finally:
                self._cluster.kill_all_processes()
                self.violations += [Violation("node_exit", text) for text in self._cluster.crashes]
        for job in self._jobs:
            self._check_job(job)

    def _run_jobs(self) -> None:
        self._start_workers()
        job = self._submit_job("first")
        self._train_until(job, 0.25)
        if not self._has_runs:
            self._pause_and_resume(job, kills_everything=False)
        self._train_until(job, 0.6)
        if self._has_runs:
            self._restart_from_checkpoints(job)
        else:
            self._pause_and_resume(job, kills_everything=True)
        self._finish_training(job)
        self._expect_exit_status(0)

        job = self._submit_job("cancelled")
        self._train_until(job, 0.15)
        self._cancel_job(job)

        self._run_bucket_job()
        self._wait_until(lambda _: not list(self._directory.glob("server-*/job-*")),
                         "the deletion of the ended jobs' files")

    def _start_workers(self) -> None:
        if self._has_runs:
            self._start_builtin_workers(RUN_WORKER_COUNT)
        else:
            self._cluster.set_workers(recording.WORKER_COUNT, [
                sys.executable, "-m", "history.worker", str(self._history_directory),
                str(self._finish_path), "0"], {})

    def _start_builtin_workers(self, worker_count: int, *options: str) -> None:
        self._cluster.set_workers(worker_count,
                                  [str(self._binary), "worker", "--threads=2", *options],
                                  {"SPOTPS_TRACE_DIRECTORY": str(self._history_directory)})

    def _apply_due_faults(self, status: JobStatus) -> None:
        self._cluster.apply_due_faults(status)

    def _select_request_fault(self, request: Any) -> str | None:
        """Holds the upload of every part but the first until the export has been interrupted."""
        if request.command == "PUT" and request.path.endswith(".npy"):
            self._uploaded_part_paths.append(request.path)
            if len(self._uploaded_part_paths) > 1:
                self._is_export_interrupted.wait(recording.TIMEOUT_SECONDS)
        return None

    def _wait_until(self, predicate: Callable[[JobStatus], Any], description: str,
                    applies_faults: bool = False) -> JobStatus:
        while time.monotonic() < self._deadline:
            self._cluster.supervise_nodes()
            if status := self._cluster.get_status():
                if predicate(status):
                    return status
                if applies_faults:
                    self._apply_due_faults(status)
            time.sleep(POLL_SECONDS)
        raise TimeoutError(f"timeout while waiting for {description}; see {self._directory}/logs")

    def _make_job(self, name: str) -> Job:
        spec = self._spec
        if self._has_runs:
            history = History(runs.PARTITION_COUNT, spec.clock_count, spec.staleness_bound)
            arguments = [*runs.JOB_OPTIONS, f"--workers={RUN_WORKER_COUNT}"]
        else:
            history = History(recording.PARTITION_COUNT, spec.clock_count // 3,
                              spec.staleness_bound)
            arguments = [*recording.JOB_OPTIONS, *workload.make_table_options()]
        arguments.append(f"--clocks={history.clock_count}")
        if self._jobs and not self._has_runs:
            model_directory = self._directory / self._jobs[0].name / "model"
            history.initial_model = records.read_model(model_directory)
            arguments.append(f"--init-model={model_directory}")
        return Job(name, arguments, history)

    def _submit_job(self, name: str) -> Job:
        job = self._make_job(name)
        job.arguments += [f"--staleness={self._spec.staleness_bound}", f"--servers={SERVER_COUNT}"]
        if name == "bucket":
            job.arguments += [f"--output={OUTPUT_URL}", f"--work-directory={self._directory}/work"]
        else:
            job.arguments.append(f"--output={self._directory / name}")
        self._finish_path.unlink(missing_ok=True)
        self._start_submitter(job)
        earlier_ids = {earlier_job.job_id for earlier_job in self._jobs}
        job.job_id = str(self._wait_until(
            lambda status: status["phase"] == "running" and
            str(status["job_id"]) not in earlier_ids, f"the start of job {name}")["job_id"])
        self._jobs.append(job)
        return job

    def _start_submitter(self, job: Job) -> None:
        self._submitter = self._cluster.start_process(
            f"operator-{job.name}", [str(self._binary), "submit", *job.arguments], {})

    def _expect_exit_status(self, expected_status: int) -> None:
        self._wait_until(lambda _: self._submitter.poll() is not None, "the submitter's exit")
        if self._submitter.returncode != expected_status:
            self.violations.append(Violation(
                "exit_status", f"{self._submitter.returncode}; expected {expected_status}"))

    def _train_until(self, job: Job, clock_fraction: float) -> None:
        clock = math.floor(job.history.clock_count * clock_fraction)
        self._wait_until(lambda status: status["committed_unit_count"] > 0, "the first commit")
        self._wait_until(lambda status: status["min_clock"] >= clock,
                         f"clock {clock} of job {job.name}", applies_faults=True)

    def _finish_training(self, job: Job) -> None:
        self._train_until(job, 0.95)
        if not self._has_runs:
            self._wait_until(
                lambda status: status["committed_unit_count"] == status["total_unit_count"] - 1 and
                self._compare_replicas() == workload.SHARD_COUNT, "the comparison of all replicas")
            self._finish_path.touch()

    def _compare_replicas(self) -> int:
        """Returns the number of shards that were compared."""
        matching_count, differing_count = parse_replica_comparison(
            self._cluster.run_command("status", "--compare-replicas").stdout)
        if differing_count > 0:
            self.violations.append(Violation("replica_digest", f"{differing_count} shards differ"))
        return matching_count + differing_count

    def _pause_and_resume(self, job: Job, kills_everything: bool) -> None:
        outage_start_time = time.monotonic()
        pause_path = self._finish_path.with_name(workload.PAUSE_FILE_NAME)
        pause_path.touch()
        self._wait_until(lambda status: status["phase"] == "paused", "the pause")
        pause_time = time.monotonic()
        self._expect_exit_status(4)
        pause_path.unlink()
        if kills_everything:
            self._cluster.kill_all_processes()
            self._wait_until(lambda status: status["phase"] == "paused", "the restart")
        job.stop_intervals.append((pause_time, time.monotonic()))
        self._resume_job(job, outage_start_time)

    def _restart_from_checkpoints(self, job: Job) -> None:
        self._cluster.kill_all_processes()
        if not list(self._directory.glob("server-*/job-*/*.checkpoint")):
            self.violations.append(Violation("missing_coverage", "no server has a checkpoint"))
        self._resume_job(job, time.monotonic())
        self._wait_until(self._cluster.has_recovered, "two replicas of every shard")
        self._compare_replicas()

    def _resume_job(self, job: Job, outage_start_time: float) -> None:
        self._start_submitter(job)
        self._wait_until(lambda status: status["phase"] != "paused", "the resumption")
        job.history.outages.append((outage_start_time, time.monotonic()))

    def _cancel_job(self, job: Job) -> None:
        """A worker and a server are paused meanwhile, so that they return during the next job."""
        self._cluster.apply_worker_fault("pause")
        self._cluster.apply_server_fault("pause")
        self._wait_until(lambda _: self._cluster.run_command(
            "cancel", f"--job-id={job.job_id}").returncode == 0, "the cancellation")
        job.stop_intervals.append((time.monotonic(), math.inf))
        self._expect_exit_status(5)

    def _run_bucket_job(self) -> None:
        """Kills a server and the submitter while parts are uploaded, and downloads the model."""
        job = self._submit_job("bucket")
        self._finish_training(job)
        self._wait_until(lambda _: len(self._uploaded_part_paths) > 1, "the upload of a part")
        self._cluster.apply_server_fault("kill")
        self._submitter.kill()
        self._submitter.wait()
        self._is_export_interrupted.set()
        self._start_submitter(job)
        self._expect_exit_status(0)
        self._download_output(job)

    def _download_output(self, job: Job) -> None:
        for path, (contents, _) in list(self._storage.objects.items()):
            if not path.startswith("/bucket/output/"):
                continue
            local_path = self._directory / job.name / Path(path).relative_to("/bucket/output")
            local_path.parent.mkdir(parents=True, exist_ok=True)
            local_path.write_bytes(contents)

    def _check_job(self, job: Job) -> None:
        history = job.history
        end_time = min((other.start_time for other in self._jobs
                        if other.start_time > job.start_time), default=math.inf)
        history.faults = [fault for fault in self._cluster.faults
                          if job.start_time <= fault.start_time < end_time]
        for path in sorted(self._history_directory.glob("*.tsv")):
            runs.load_trace(path, history, job.start_time, end_time)
        for path in sorted(self._history_directory.glob(f"{job.job_id}/*.jsonl")):
            records.load_process_events(path, history)
        for interval in job.stop_intervals:
            self.violations += check_refused_pushes(history, *interval)
        output_directory = self._directory / job.name
        if (output_directory / "model" / "model.json").exists() == (job.name == "cancelled"):
            self.violations.append(Violation("model_presence", f"see {output_directory}"))
        elif job.name == "cancelled":
            self.notes.append(f"cancelled job: {len(history.attempts)} attempts")
        else:
            history.commits = [(partition, clock, attempt_id) for partition, clock, attempt_id
                               in read_commits(output_directory).tolist()]
            # The check of a restored job removes the attempts that were lost with the disks.
            self.violations += self._check_results(job, output_directory)
            self.notes.append(f"{job.name} job: {summarize_history(history)}")

    def _check_results(self, job: Job, output_directory: Path) -> Iterator[Violation]:
        if self._has_runs:
            yield from runs.check_run_results(job.history, output_directory, self._binary)
        else:
            job.history.final_model = records.read_model(output_directory / "model")
        yield from check_history(job.history, has_values=not self._has_runs)
