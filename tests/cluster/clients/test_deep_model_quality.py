"""A custom deep model under a long delay, against sequential PyTorch."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import spotps
from harness import REPOSITORY_DIRECTORY


def run_benchmark(*arguments):
    python_path = f"{Path(spotps.__file__).parents[1]}:{REPOSITORY_DIRECTORY}"
    return subprocess.check_output([sys.executable, "-m", "benchmarks.deep_model", *arguments],
                                   env={**os.environ, "PYTHONPATH": python_path})


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="trains twice on 25.6M rows")
@pytest.mark.parametrize("delayed_unit_count", [
    46, pytest.param(1600, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="journal/bugs/known-K20-deep-models-under-delay.md"))])
@pytest.mark.timeout(3600)
def test_deep_model_meets_quality_target_under_delay(tmp_path, delayed_unit_count):
    """Both delays are the most rows that may be in flight. The first has the default units."""
    pytest.importorskip("torch")
    paths = [tmp_path / "train.csv", tmp_path / "test.csv"]
    run_benchmark("generate", "25600000", paths[0])
    run_benchmark("generate", "500000", paths[1], "--held-out")
    expected = json.loads(run_benchmark("sequential", *paths, "--embedding-rate=0.05"))
    actual = json.loads(run_benchmark("cluster", *paths, f"--units-in-flight={delayed_unit_count}"))
    print(expected, actual)
    assert actual["log_loss"] <= 1.005 * expected["log_loss"]
