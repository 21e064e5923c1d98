"""One job that writes snapshots to a bucket under faults, and is restored from them twice."""

import time
from pathlib import Path
from typing import Any, Iterator

from . import runs
from .checker import check_history
from .job_sequence import Job, JobSequence
from .recording import RunSpec
from .records import Violation
from .restores import ClusterLoss, discard_lost_attempts, parse_commits

SNAPSHOT_PREFIX = "/bucket/output/snapshots/"
# Two complete ones, and one that is being written or removed.
MAX_SNAPSHOT_COUNT = 3


class RestoreSequence(JobSequence):
    """First every disk is erased. Then the servers' are, and the command needs --restore."""

    def __init__(self, spec: RunSpec, binary: Path, directory: Path) -> None:
        super().__init__(spec, binary, directory)
        self._losses: list[ClusterLoss] = []

    def _select_request_fault(self, request: Any) -> str | None:
        return None

    def _make_job(self, name: str) -> Job:
        job = super()._make_job(name)
        job.arguments += ["--snapshot-interval-seconds=0.5", "--compute-time-ms=2"]
        return job

    def _run_jobs(self) -> None:
        self._start_workers()
        job = self._submit_job("bucket")
        self._train_and_lose_disks(job, 0.25, ["coordinator", "server"])
        self._restore_job(job)
        self._train_and_lose_disks(job, 0.55, ["server"])
        self._restore_job(job, "--restore")
        # The restored job is resumed like any other, also during its load.
        self._submitter.kill()
        self._submitter.wait()
        self._start_submitter(job)
        self._finish_training(job)
        self._expect_exit_status(0)
        self._download_output(job)

    def _list_snapshot_paths(self) -> list[str]:
        return sorted(path for path in list(self._storage.objects)
                      if path.startswith(SNAPSHOT_PREFIX))

    def _list_manifest_paths(self) -> list[str]:
        return [path for path in self._list_snapshot_paths() if path.endswith("/model.json")]

    def _train_and_lose_disks(self, job: Job, clock_fraction: float, roles: list[str]) -> None:
        self._train_until(job, clock_fraction)
        self._wait_until(lambda _: any(job.job_id in path for path in self._list_manifest_paths()),
                         "a snapshot")
        self._cluster.kill_all_processes()
        self._cluster.erase_disks(roles)
        time.sleep(0.5)  # The store finishes the requests that it has received.
        manifest_paths = self._list_manifest_paths()
        if len(manifest_paths) > MAX_SNAPSHOT_COUNT:
            self.violations.append(Violation("snapshot_count", str(manifest_paths)))
        text = self._storage.objects[manifest_paths[-1].replace("model.json", "commits.tsv")][0]
        self._losses.append(ClusterLoss(time.monotonic(), parse_commits(text)))
        self.notes.append(f"restored {len(self._losses[-1].commits)} units")

    def _restore_job(self, job: Job, *options: str) -> None:
        self._start_submitter(Job(job.name, [*job.arguments, *options], job.history))
        job.job_id = str(self._wait_until(
            lambda status: status["phase"] == "running" and str(status["job_id"]) != job.job_id,
            "the restored job")["job_id"])

    def _check_results(self, job: Job, output_directory: Path) -> Iterator[Violation]:
        history = job.history
        yield from discard_lost_attempts(history, self._losses)
        yield from runs.check_run_results(history, output_directory, self._binary)
        yield from check_history(history, has_values=False)
        if (output_directory / "snapshots").exists():
            yield Violation("snapshot_count", f"files remain in {output_directory}/snapshots")
