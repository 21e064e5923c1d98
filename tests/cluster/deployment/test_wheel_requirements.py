"""What the packages require of the libraries that they do not bundle."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import spotps
from harness import FIXTURE_DIRECTORY, REPOSITORY_DIRECTORY, SPOTPS_BINARY
from planted_clicks import FinishedJob

GCC_11_VERSION = 29  # Of GLIBCXX_3.4.x.
MODEL_DIRECTORY = FIXTURE_DIRECTORY / "models-v1" / "criteo-lr" / "model"


def get_libstdcxx_version(path):
    """Returns the highest x of the versions GLIBCXX_3.4.x that an ELF file requires."""
    output = subprocess.check_output(["readelf", "--version-info", path])
    return max(map(int, re.findall(rb"GLIBCXX_3\.4\.(\d+)", output)), default=0)


def check_prediction(**environment):
    """Checks that a process with these environment variables predicts as this one does."""
    rows = [{"I1": 7, "C1": "text"}]
    output = subprocess.check_output(
        [sys.executable, "-c", "import spotps; "
         f"print(spotps.Predictor({str(MODEL_DIRECTORY)!r}).predict({rows}).item())"],
        env={**os.environ, **environment})
    assert float(output) == spotps.Predictor(MODEL_DIRECTORY).predict(rows).item()


@pytest.mark.skipif(not shutil.which("patchelf"), reason="requires patchelf")
def test_module_needs_no_newer_libstdcxx_than_that_of_gcc_11(tmp_path):
    if get_libstdcxx_version(spotps._native.__file__) > GCC_11_VERSION + 1:
        pytest.skip("requires a build with the libstdc++ of GCC 12 or earlier")
    package_directory = shutil.copytree(Path(spotps.__file__).parent, tmp_path / "spotps",
                                        ignore=shutil.ignore_patterns("parquet", "__pycache__"))
    subprocess.run([sys.executable, REPOSITORY_DIRECTORY / "packaging" / "bundle_libraries.py",
                    package_directory], check=True)
    for path in package_directory.rglob("*.so*"):
        assert get_libstdcxx_version(path) <= GCC_11_VERSION, path
    check_prediction(PYTHONPATH=str(tmp_path))

    job = FinishedJob(tmp_path / "out", "--model", "dcn", "--hidden-units", 8,
                      "--data", "synthetic:rows=500")
    mappings = subprocess.check_output(
        [sys.executable, "-c", "import spotps; "
         f"spotps.Predictor({str(job.model_directory)!r}).predict([{{}}]); "
         "print(open('/proc/self/maps').read())"],
        env={**os.environ, "PYTHONPATH": str(tmp_path)}, text=True)
    assert set(re.findall(r"\S*libdnnl\S*", mappings)) == {
        str(package_directory / "libs" / "libdnnl-spotps.so.2")}


def test_module_needs_no_dispatch_functions_of_xxhash(tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-DXXH_IMPLEMENTATION",
                    "-DXXH_STATIC_LINKING_ONLY", "-o", tmp_path / "libxxhash.so.0"],
                   input=b"#include <xxhash.h>", check=True)
    check_prediction(LD_LIBRARY_PATH=str(tmp_path))


def test_installed_client_has_the_parquet_module(tmp_path):
    names = {path.name for path in (SPOTPS_BINARY.parent / "parquet").glob("*")}
    if not names:
        pytest.skip("requires a build with Parquet")
    subprocess.run(["cmake", "--install", SPOTPS_BINARY.parent, "--prefix", tmp_path,
                    "--component", "client"], check=True)
    assert {path.name for path in (tmp_path / "lib/spotps/parquet").glob("*")} == names
