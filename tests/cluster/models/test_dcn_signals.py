"""Handled signals neither crash `dcn` nor change its results, with any instruction set."""

import os
import subprocess
import sys

import pytest

from harness import run_spotps

PREDICT_UNDER_SIGNALS = """
import itertools, signal, sys
import numpy, spotps
predictor = spotps.Predictor(sys.argv[1])
columns = [f"I{number}" for number in range(1, 14)] + [f"C{number}" for number in range(1, 27)]
rows = [dict(zip(columns, [cell or None for cell in line.rstrip("\\n").split("\\t")[1:]]))
        for line in itertools.islice(open(sys.argv[2]), 1000)]
expected = predictor.predict(rows)
signal_count = 0
def count_signal(*arguments):
    global signal_count
    signal_count += 1
signal.signal(signal.SIGALRM, count_signal)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(20):
    assert numpy.array_equal(predictor.predict(rows), expected)
signal.setitimer(signal.ITIMER_REAL, 0)
assert signal_count > 0 and not signal.pthread_sigmask(signal.SIG_BLOCK, [])
"""


@pytest.fixture(scope="module")
def job_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("job")
    run_spotps("generate", "--max-cardinality", 1000, "--rows", 20_000, "--output",
               directory / "clicks.tsv")
    run_spotps("train", "--model", "dcn", "--data", directory / "clicks.tsv", "--workers", 1,
               "--output", directory / "out", timeout_seconds=400)
    return directory


def test_predictor_survives_frequent_signals(job_directory):
    for instruction_set in ["SSE41", "AVX", "AVX2", "AVX512_CORE", "ALL"]:
        result = subprocess.run(
            [sys.executable, "-c", PREDICT_UNDER_SIGNALS, job_directory / "out" / "model",
             job_directory / "clicks.tsv"], capture_output=True, text=True,
            env={**os.environ, "ONEDNN_MAX_CPU_ISA": instruction_set})
        assert result.returncode == 0, f"{instruction_set}: {result.stderr}"
