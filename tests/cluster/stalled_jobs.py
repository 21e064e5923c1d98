"""Jobs that have a snapshot and no worker, on clusters that share a mock store."""

import json

from harness import wait_until
from job_commands import JobCluster, make_rows
from snapshot_files import wait_for_snapshots

OUTPUT = "s3://bucket/out"
ROW_COUNT = 3000
# The job takes minutes, unless finish_job runs it.
SLOW_JOB = ["--unit-size", 5, "--compute-time-ms", 200, "--snapshot-interval-seconds", 0.2]


def start_cluster(start_spotps, directory):
    directory.mkdir(exist_ok=True)
    return JobCluster(start_spotps, directory)


def write_validated_job(directory):
    """Returns the arguments of an lr job, which has a copy of --validation in its output."""
    (directory / "rows.libsvm").write_bytes(make_rows(1, ROW_COUNT))
    (directory / "validation.libsvm").write_bytes(make_rows(1, 100))
    return ["--data", directory / "rows.libsvm", "--validation", directory / "validation.libsvm",
            *SLOW_JOB]


def stall_job(cluster, *arguments, snapshot_count=1):
    """Returns the submitter, which still runs. If snapshot_count is 0, no worker has run."""
    submitter = cluster.start_submitter(*arguments)
    wait_until(lambda: "staleness bound" in submitter.read_log() or not submitter.is_running(),
               "the submission")
    if snapshot_count > 0:
        worker = cluster.start_worker()
        wait_for_snapshots(submitter, snapshot_count)
        worker.kill()
    return submitter


def start_fast_worker(cluster):
    return cluster.start_command("worker", "--threads", 1, "--compute-time-ms", 0, "--stay")


def finish_job(cluster, *arguments):
    """Returns the submitter after its exit."""
    worker = start_fast_worker(cluster)
    submitter = cluster.run_submitter(*arguments)
    worker.kill()
    return submitter


def get_job(cluster):
    status = cluster.get_status()
    return status["job_id"], status["phase"]


def list_objects(storage, text):
    return sorted(path for path in list(storage.objects) if text in path)


def list_manifests(storage):
    """Returns one path for each complete snapshot."""
    return [path for path in list_objects(storage, "/snapshots/") if path.endswith("/model.json")]


def read_report(storage):
    return json.loads(storage.objects["/bucket/out/report.json"][0])
