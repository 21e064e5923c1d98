"""On a slow --output, servers delete an abandoned snapshot's files on their event loops."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

import os  # noqa: E402
import subprocess  # noqa: E402
import time  # noqa: E402

from harness import IS_CONTROL, Cluster, require, run_scenario, wait_until  # noqa: E402

LATENCY_SECONDS = 2
OBSERVATION_SECONDS = 75
MAX_GAP_SECONDS = 8
KILLS_SUBMITTER = "--kill-submitter" in sys.argv

if "SCENARIO_HAS_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        os.environ | {"SCENARIO_HAS_NAMESPACE": "1"},
    )


def measure_longest_commit_gap(cluster):
    start_time = commit_time = time.monotonic()
    unit_count = longest_gap_seconds = 0
    while time.monotonic() < start_time + OBSERVATION_SECONDS:
        status = cluster.read_status()
        if status and status["committed_unit_count"] > unit_count:
            unit_count, commit_time = status["committed_unit_count"], time.monotonic()
        longest_gap_seconds = max(longest_gap_seconds, time.monotonic() - commit_time)
        time.sleep(0.2)
    return longest_gap_seconds


def check_scenario(scenario):
    backing_directory, mount_point, latency_path = (
        scenario.directory / name for name in ("backing", "mount", "latency")
    )
    backing_directory.mkdir()
    mount_point.mkdir()
    scenario.start_program(
        "mount",
        [
            sys.executable,
            Path(__file__).resolve().parent.parent / "lib/slow_mount.py",
            backing_directory,
            mount_point,
            latency_path,
        ],
    )
    wait_until(lambda: os.path.ismount(mount_point), "the mount")
    try:
        cluster = Cluster(scenario)
        arguments = [
            "submit",
            "--model",
            "integer",
            "--clocks",
            100000,
            "--keys",
            1 << 60,
            "--keys-per-unit",
            100000,
            "--shards",
            12,
            "--output",
            mount_point / "output",
        ]
        submitter = cluster.start_command(*arguments, "--snapshot-interval-seconds", 0)
        worker = cluster.start_worker()
        cluster.wait_for_status(
            lambda status: status.get("committed_unit_count", 0) >= 35, "a model of 80 MiB"
        )
        worker.kill_and_wait()
        submitter.kill_and_wait()
        cluster.start_worker("--compute-time-ms", 500)

        latency_path.write_text(str(LATENCY_SECONDS))
        submitter = cluster.start_command(
            *arguments, "--snapshot-interval-seconds", 0 if IS_CONTROL else 1
        )
        if not IS_CONTROL:
            wait_until(
                lambda: list(backing_directory.glob("output/snapshots/*/.*/*.npy")), "a part"
            )
        if KILLS_SUBMITTER:
            submitter.kill()
        gap_seconds = measure_longest_commit_gap(cluster)
    finally:
        latency_path.unlink(missing_ok=True)
        subprocess.run(["umount", "--lazy", mount_point])
    print(f"the longest time without a commit was {gap_seconds:.1f} s")
    for coordinator in cluster.coordinators:
        for line in coordinator.read_log().splitlines():
            if "server-" in line and "warning" in line:
                print("   ", line[:200])
    if gap_seconds > MAX_GAP_SECONDS:
        require(not IS_CONTROL, "the machine is too slow")
        return f"the abandoned snapshot stopped all commits for {gap_seconds:.1f} s"


run_scenario(check_scenario)
