"""`--model dcn` against the stored results of its sequential reference."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import spotps
from harness import REPOSITORY_DIRECTORY


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="trains twice on 2M rows")
@pytest.mark.timeout(1200)
def test_dcn_meets_its_quality_target(tmp_path):
    python_path = f"{Path(spotps.__file__).parents[1]}:{REPOSITORY_DIRECTORY}"
    result = subprocess.run(
        [sys.executable, "-m", "benchmarks.quality.deep.compare", "--workers", "4", "--match",
         "^bursts,rows=2097152,seed=1$", "--scratch", tmp_path],
        env={**os.environ, "PYTHONPATH": python_path}, capture_output=True, text=True)
    if "warm, mean of 1" not in result.stdout:
        pytest.fail(f"the comparison did not finish:\n{result.stderr}")
    assert result.returncode == 0, result.stdout
