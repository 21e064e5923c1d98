#!/usr/bin/python3
"""Run from the root of a built checkout."""
import os
import sys
import tempfile
from pathlib import Path

sys.path[:0] = ["tests/cluster", "tools"]
from harness import TrainProcess, run_spotps  # noqa: E402
from snapshot_files import kill_train, wait_for_snapshots  # noqa: E402
from stalled_jobs import OUTPUT, list_manifests, write_validated_job  # noqa: E402
from storage_server import StorageServer, make_environment  # noqa: E402

with tempfile.TemporaryDirectory() as name, StorageServer() as storage:
    directory = Path(name)
    os.environ.update(make_environment(storage.url, AWS_EC2_METADATA_DISABLED="true"))
    arguments = [
        *write_validated_job(directory),
        "--coordinator-count",
        1,
        "--servers",
        2,
        "--output",
        OUTPUT,
    ]
    train = TrainProcess(arguments, directory / "work", directory / "0.log")
    wait_for_snapshots(train)
    kill_train(train)
    options = ["--restore"] * ("--control" not in sys.argv)
    train = TrainProcess([*arguments, *options], directory / "work", directory / "1.log")
    train.wait_until(
        lambda: "staleness bound" in train.read_log() or "resuming" in train.read_log()
    )
    cluster = train.read_cluster()
    credentials = ["--credentials", cluster["credentials"]] if cluster.get("credentials") else []
    run_spotps("cancel", "--coordinators", cluster["coordinators"], *credentials)
    assert train.wait_for_exit() == 5
    manifests = list_manifests(storage)
if manifests:
    print("BUG a cancelled job has left", manifests)
sys.exit(bool(manifests))
