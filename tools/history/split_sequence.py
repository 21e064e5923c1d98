"""Consecutive jobs that read their input in splits, and their initial model, from a bucket."""

import math
import threading
import time
from pathlib import Path
from typing import Any, Iterator

from . import recording, runs, timing
from .counted_input import CountedInput, find_pyarrow_python, read_counts
from .job_sequence import Job, JobSequence, JobStatus
from .outcomes import check_commit_counts, check_outcomes
from .reader_faults import ReaderFaults, find_worker_name, measure_repeated_reads
from .recording import RunSpec
from .records import History, Violation

ROW_COUNT = 1_000_000
OBJECT_COUNT = 48
WORKER_COUNT = 6
COMPUTE_TIME_MS = 30
# Workers may read a seekable copy of a larger object, and then never see its change.
MAX_STREAMED_BYTES = 4 << 20


class SplitSequence(JobSequence):
    """The first job reads gzip CSV. The others continue its model, on Parquet if available."""

    def __init__(self, spec: RunSpec, binary: Path, directory: Path) -> None:
        super().__init__(spec, binary, directory)
        self._input = CountedInput(spec.seed, ROW_COUNT, OBJECT_COUNT)
        self._reader_faults = ReaderFaults()
        self._model_read_count = 0
        self._is_load_interrupted = threading.Event()
        self._warm_start_format = "csv"
        self._put_input("csv", self._input.encode_gzip_csv())
        if pyarrow_python := find_pyarrow_python(binary):
            self._warm_start_format = "parquet"
            self._put_input("parquet", self._input.encode_parquet(pyarrow_python))
        self.notes.append(f"warm starts read {self._warm_start_format}")

    def _put_input(self, input_format: str, objects: Iterator[bytes]) -> None:
        for index, contents in enumerate(objects):
            self._storage.put_object(f"/bucket/input/{input_format}/{index}", contents)

    def _select_request_fault(self, request: Any) -> str | None:
        if request.path.startswith("/bucket/input/"):
            return self._reader_faults.handle_request(request)
        if request.path.startswith("/bucket/initial/") and request.path.endswith(".npy"):
            self._model_read_count += 1
            if self._model_read_count > runs.SHARD_COUNT // 2:
                self._is_load_interrupted.wait(recording.TIMEOUT_SECONDS)
        return super()._select_request_fault(request)

    def _start_workers(self) -> None:
        self._start_builtin_workers(WORKER_COUNT)

    def _apply_due_faults(self, status: JobStatus) -> None:
        super()._apply_due_faults(status)
        self._reader_faults.apply_due_fault()

    def _make_job(self, name: str) -> Job:
        arguments = ["--model=integer", f"--shards={runs.SHARD_COUNT}",
                     f"--compute-time-ms={COMPUTE_TIME_MS}"]
        if self._jobs:
            for path in (self._directory / self._jobs[0].name / "model").iterdir():
                self._storage.put_object(f"/bucket/initial/{path.name}", path.read_bytes())
            arguments += [f"--data=s3://bucket/input/{self._warm_start_format}/",
                          f"--order={'shuffle' if self._spec.staleness_bound == 1 else 'time'}",
                          "--init-model=s3://bucket/initial"]
        else:
            arguments += ["--data=s3://bucket/input/csv/", "--order=time"]
        # The planner chooses the numbers of partitions and clocks.
        return Job(name, arguments, History(0, 0, self._spec.staleness_bound))

    def _submit_job(self, name: str) -> Job:
        self._model_read_count = 0
        self._is_load_interrupted.clear()
        job = super()._submit_job(name)
        status = self._wait_until(bool, "the status")
        job.history.partition_count = status["partition_count"]
        job.history.clock_count = status["clock_count"]
        if len(self._jobs) > 1:
            self._interrupt_warm_start(job)
        return job

    def _interrupt_warm_start(self, job: Job) -> None:
        """The load finishes without a submitter, which shows that workers perform it."""
        self._wait_until(lambda status: self._model_read_count > runs.SHARD_COUNT // 2 and
                         any(server["row_count"] for server in status["servers"]) and
                         self._cluster.has_recovered(status), "a partly loaded model")
        self._submitter.kill()
        self._submitter.wait()
        self._cluster.apply_worker_fault("kill")
        self._cluster.apply_machine_fault(self._wait_until(bool, "the status"))
        self._is_load_interrupted.set()
        self._wait_until(lambda status: status["min_clock"] >= 0, "the end of the warm start",
                         applies_faults=True)
        self._start_submitter(job)
        # After a cancellation, the same command would start another job.
        log_path = self._directory / "logs" / f"operator-{job.name}.log"
        self._wait_until(lambda _: "resuming job" in log_path.read_text(), "the resumption")

    def _restart_from_checkpoints(self, job: Job) -> None:
        """The active coordinator's machine also loses its disks."""
        status = self._wait_until(self._cluster.has_recovered, "two replicas of every shard")
        self._cluster.kill_all_processes()
        self._cluster.erase_machine_disks(status["active_coordinator"])
        super()._restart_from_checkpoints(job)

    def _check_results(self, job: Job, output_directory: Path) -> Iterator[Violation]:
        history = job.history
        for check in check_commit_counts, check_outcomes, runs.check_push_order, runs.check_lengths:
            yield from check(history)
        yield from self._input.check_counts(read_counts(output_directory / "model"),
                                            pass_count=1 if job is self._jobs[0] else 2)
        end_time = max(set(timing.get_commit_times(history).values()) - {math.inf})
        requests = [request for request in self._reader_faults.requests
                    if job.start_time <= request.time < end_time]
        reads = list(measure_repeated_reads(requests, history))
        stalls = list(timing.measure_unit_stalls(history))
        yield from timing.check_delays([*reads, *stalls, *timing.measure_reassignments(history)])
        self.notes.append(
            f"{job.name} job: {len(requests)} requests, slowest of {len(reads)} repeated reads "
            f"{max((delay.seconds for delay in reads), default=0):.1f} s, longest stall of the "
            f"oldest unit {max(delay.seconds for delay in stalls):.1f} s")


class PausedSplitSequence(SplitSequence):
    """Workers have the least input memory, and a changed object pauses the first job."""

    def __init__(self, spec: RunSpec, binary: Path, directory: Path) -> None:
        super().__init__(spec, binary, directory)
        paths = (f"/bucket/input/csv/{index}" for index in range(OBJECT_COUNT // 4, OBJECT_COUNT))
        self._changed_path = next(
            path for path in paths if len(self._storage.objects[path][0]) <= MAX_STREAMED_BYTES)
        self._original_object = self._storage.objects[self._changed_path]
        self._has_object_changed = False
        self._change_lock = threading.Lock()

    def _start_workers(self) -> None:
        self._start_builtin_workers(WORKER_COUNT, "--input-memory-mib=16")

    def _select_request_fault(self, request: Any) -> str | None:
        """Changes the object after planning, and before any request of a worker is answered."""
        with self._change_lock:
            if find_worker_name(request) and not self._has_object_changed:
                self._has_object_changed = True
                self._storage.put_object(self._changed_path, self._original_object[0] * 2)
        return super()._select_request_fault(request)

    def _submit_job(self, name: str) -> Job:
        job = super()._submit_job(name)
        if len(self._jobs) == 1:
            self._wait_until(lambda status: status["phase"] == "paused", "the pause")
            pause_time = time.monotonic()
            self._expect_exit_status(4)
            self._storage.objects[self._changed_path] = self._original_object
            job.stop_intervals.append((pause_time, time.monotonic()))
            self._resume_job(job, job.start_time)
        return job
