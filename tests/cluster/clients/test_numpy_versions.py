"""The Python package gives the same arrays with NumPy 1 and NumPy 2."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import spotps
from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY


def check_arrays(interpreter, major_version, directory):
    environment = {**os.environ, "PYTHONPATH": str(Path(spotps.__file__).parents[1]),
                   "SPOTPS_BINARY": str(SPOTPS_BINARY)}
    subprocess.run([interpreter, Path(__file__).parents[1] / "check_arrays.py", major_version],
                   cwd=directory, env=environment, check=True, timeout=120)


def test_arrays_are_correct_with_the_system_numpy(tmp_path):
    check_arrays(sys.executable, np.__version__.split(".")[0], tmp_path)


def test_arrays_are_correct_with_numpy_2(tmp_path):
    prefix = subprocess.run([REPOSITORY_DIRECTORY / "tools" / "conda-environment", "find",
                             "numpy2"], capture_output=True, text=True).stdout.strip()
    if not prefix or sys.version_info[:2] != (3, 11):
        pytest.skip("requires Python 3.11 and `make install-optional`")
    check_arrays(f"{prefix}/bin/python", "2", tmp_path)
