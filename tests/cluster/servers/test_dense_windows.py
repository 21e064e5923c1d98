"""The windowed table of integer mode stays exact while servers and workers fail."""

import pytest

from check_integer_sums import check_dense_rows, compute_expected_dense_rows, read_commits
from fault_runs import run_with_faults

DENSE_ROW_COUNT = 40


def test_values_and_momenta_are_the_sums_of_the_committed_attempts(start_process, tmp_path):
    faults = [{"kind": "kill", "at_seconds": 0.5},
              {"kind": "kill", "role": "server", "indexes": [1], "at_seconds": 1}]
    run_with_faults(start_process, tmp_path, faults, clock_count=30, worker_count=4,
                    server_count=3, partition_count=8, compute_time_ms=50, restart_delay_seconds=0,
                    options=["--dense-rows", DENSE_ROW_COUNT, "--checkpoint-interval-ms", 200])
    commits = read_commits(tmp_path / "out")
    check_dense_rows(tmp_path / "out/model", compute_expected_dense_rows(commits, DENSE_ROW_COUNT))
    commits[7, 2] += 1
    with pytest.raises(AssertionError, match="of dense key 0"):
        check_dense_rows(tmp_path / "out/model",
                         compute_expected_dense_rows(commits, DENSE_ROW_COUNT))
