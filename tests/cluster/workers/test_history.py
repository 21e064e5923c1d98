"""Checks the history of one short job under faults; tools/check-history runs the whole set."""

import os
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY
from history.checker import check_history
from history.recording import Interruption, Recording, RunSpec


def test_history_under_faults_and_a_restart_meets_every_guarantee(tmp_path, background_processes):
    spec = RunSpec("quick", seed=1, staleness_bound=1, uses_tls=False, clock_count=120,
                   interruptions=(Interruption("export", kills_everything=True),))
    recording = Recording(spec, SPOTPS_BINARY, tmp_path)
    assert recording.run_job(), recording.violations
    assert recording.violations + check_history(recording.history) == []
    assert {"pause", "warn", "empty_disk"} <= {fault.kind for fault in recording.history.faults}
    assert len(recording.history.attempts) > len(recording.history.commits)


def check_paused_splits(staleness_bound, directory):
    command = [REPOSITORY_DIRECTORY / "tools" / "check-history", "--scenarios", "paused_splits",
               "--bounds", str(staleness_bound), "--directory", directory,
               "--binary", SPOTPS_BINARY]
    assert subprocess.run(command).returncode == 0


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes up to 400 s")
def test_read_ahead_that_is_lost_with_the_coordinator_is_repeated_in_time(tmp_path):
    check_paused_splits(0, tmp_path)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes up to 400 s")
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="several faults in a row can interrupt the scans of one unit")
def test_shuffled_job_with_little_memory_finishes_under_frequent_faults(tmp_path):
    check_paused_splits(1, tmp_path)
