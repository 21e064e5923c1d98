"""Seeds of the simulation, beyond those that ctest runs, which have shown a bug."""

import subprocess
from pathlib import Path

from harness import SPOTPS_BINARY

LIVENESS_SEEDS = [6941, 14116, 30528, 39894, 55439, 66895, 98305]


def test_simulated_jobs_finish_and_regain_their_replicas():
    for seed in LIVENESS_SEEDS:
        result = subprocess.run(
            [Path(SPOTPS_BINARY).parent / "simulate", "--seed", str(seed), "--threads", "1"],
            capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
