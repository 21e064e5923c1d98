"""Writes Parquet files with the pyarrow of `make install-optional`."""

import pickle
import subprocess
from pathlib import Path

import pytest

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY


def require_parquet_module():
    if not (SPOTPS_BINARY.parent / "parquet" / "libspotps_parquet.so").exists():
        pytest.skip("requires `make install-optional`")


def find_pyarrow_directory():
    """Returns the directory of a Python with pyarrow. Skips the test if pyarrow or the Parquet
    module is absent."""
    require_parquet_module()
    prefix = subprocess.run([REPOSITORY_DIRECTORY / "tools" / "conda-environment", "find",
                             "pyarrow"], capture_output=True, text=True).stdout.strip()
    if not prefix:
        pytest.skip("requires `make install-optional`")
    return Path(prefix) / "bin"


def write_parquet_files(*files):
    """Each file is (path, columns, options), as in write_parquet.py."""
    python_path = find_pyarrow_directory() / "python"
    for path, _, _ in files:
        path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run([python_path, "-I", Path(__file__).parent / "write_parquet.py"],
                   input=pickle.dumps([(str(path), *rest) for path, *rest in files]), check=True)
