"""The clients keep their contracts with admission, rare fields and another Arrow in the process."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS, REPOSITORY_DIRECTORY, SPOTPS_BINARY
from parquet_files import write_parquet_files

ADMISSION_TABLE = spotps.Table("rows", options={"admission_count": 5})


def test_assign_if_absent_initializes_a_key_that_is_not_admitted(tmp_path):
    with spotps.LocalCluster(spotps.Job([ADMISSION_TABLE], 1, 2, staleness_bound=0),
                             tmp_path / "out") as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                if unit.clock == 0:
                    unit.update("rows", [1], [1.0])
                else:
                    unit.assign("rows", [1], [[7.0]], if_absent=True)
                unit.push()
        assert cluster.wait(DEFAULT_TIMEOUT_SECONDS)["rows"].lookup([1]).tolist() == [[7]]


def test_update_pulled_counts_occurrences_for_admission(tmp_path, start_process):
    worker_path = SPOTPS_BINARY.parent / "pull_push_worker"
    if not worker_path.exists():
        pytest.skip("requires `make build-tests`")
    np.arange(8, dtype=np.uint64).tofile(tmp_path / "keys")
    with spotps.LocalCluster(spotps.Job([ADMISSION_TABLE], 1, 5), tmp_path / "out") as cluster:
        start_process([worker_path, tmp_path / "keys", "8", "1"],
                      {"SPOTPS_COORDINATORS": cluster.coordinators}).wait_for_success()
        assert cluster.wait(DEFAULT_TIMEOUT_SECONDS)["rows"].keys.tolist() == list(range(8))


def write_rare_field(path):
    rows = [f"{row % 2} 0:{row % 50}:1 1:{50 + row % 49}:1\n" for row in range(500_000)]
    for row in [104_321, 205_432, 306_543, 407_654, 488_765]:
        rows[row] = "1 0:1:1 2:500:1\n"
    path.write_text("".join(rows))
    return path


def test_field_count_includes_a_rare_libffm_field(tmp_path):
    write_rare_field(tmp_path / "clicks.ffm")
    field_counts = {batch.field_count for batch in spotps.read_examples(tmp_path / "clicks.ffm")}
    assert field_counts == {3}


def test_job_has_the_libffm_fields_of_its_input_validation_and_initial_model(tmp_path):
    def get_field_count(output_name, **arguments):
        job = spotps.Job([spotps.Table("rows")], **arguments)
        with spotps.LocalCluster(job, tmp_path / output_name) as cluster:
            with cluster.connect_worker() as worker:
                for unit in worker.units():
                    assert unit.examples.fields.max() < unit.examples.field_count
                    unit.set_loss(0.1 * len(unit.examples))
                    unit.push()
            cluster.wait(DEFAULT_TIMEOUT_SECONDS)
        return worker.job.field_count

    rare_path = write_rare_field(tmp_path / "rare.ffm")
    common_path = tmp_path / "common.ffm"
    common_path.write_text("0 0:1:1 1:2:1\n1 0:3:1 1:4:1\n" * 20_000)
    assert get_field_count("input", data=rare_path) == 3
    assert get_field_count("validation", data=common_path, validation=rare_path) == 3
    assert get_field_count("warm", data=common_path, init_model=tmp_path / "input" / "model") == 3


def find_conda_prefix(name):
    prefix = subprocess.run([REPOSITORY_DIRECTORY / "tools" / "conda-environment", "find", name],
                            capture_output=True, text=True).stdout.strip()
    if not prefix:
        pytest.skip("requires `make install-optional`")
    return Path(prefix)


@pytest.mark.parametrize("is_arrow_loaded_first", [True, False])
def test_parquet_is_read_beside_the_arrow_of_conda(tmp_path, is_arrow_loaded_first):
    if sys.version_info[:2] != (3, 11):
        pytest.skip("requires Python 3.11")
    write_parquet_files((tmp_path / "rows.parquet", {"label": [0, 1], "ad": [1, 2]}, {}))
    # The pyarrow environment has another Python version, so ctypes loads its library.
    statements = ["ctypes.CDLL(sys.argv[1])", "print(len(next(spotps.read_examples(sys.argv[2]))))"]
    if not is_arrow_loaded_first:
        statements.reverse()
    source = "; ".join(["import ctypes, sys, spotps", *statements])
    result = subprocess.run(
        [find_conda_prefix("numpy2") / "bin" / "python", "-c", source,
         find_conda_prefix("pyarrow") / "lib" / "libarrow.so", tmp_path / "rows.parquet"],
        env={**os.environ, "PYTHONPATH": str(Path(spotps.__file__).parents[1])},
        capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout) == (0, "2\n"), result.stderr
