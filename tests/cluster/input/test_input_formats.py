"""Every input format on a real cluster."""

import gzip
import signal
import subprocess

import pytest

from harness import run_spotps
from input_files import (check_feature_counts, compute_criteo_key, compute_csv_key, count_features,
                         generate_criteo_text)

ROW_COUNT = 12000
SLOW_INTEGER_JOB = ["--model", "integer", "--workers", 3, "--servers", 2, "--unit-size", 256,
                    "--compute-time-ms", 80, "--restart-delay-ms", 100]


def write_input(directory, text_format, encoding):
    """Writes the rows of generate_criteo_text as three files, and returns their location."""
    run_spotps("generate", "--rows", ROW_COUNT, "--seed", 7, "--format", text_format,
               "--files", 3, "--output", directory / "parts")
    paths = sorted((directory / "parts").iterdir())
    if encoding == "binary":
        run_spotps("convert", "--data", directory / "parts", "--output", directory / "binary")
        return directory / "binary"
    if encoding == "mixed":
        contents = paths[0].read_bytes()
        paths[0].write_bytes(gzip.compress(contents[:999], 1) + gzip.compress(contents[999:], 1))
        subprocess.run(["zstd", "--quiet", "--rm", paths[2]], check=True)
    return directory / "parts" / "part-*"


@pytest.mark.parametrize("text_format, encoding", [
    ("criteo", "mixed"), ("libsvm", "mixed"), ("csv", "mixed"), ("criteo", "binary")])
def test_feature_counts_are_exact_under_faults(start_train, tmp_path, text_format, encoding):
    train = start_train("--data", write_input(tmp_path, text_format, encoding),
                        "--format", text_format, *SLOW_INTEGER_JOB)
    train.wait_for_commits()
    train.signal_process("worker", 0, signal.SIGKILL)
    train.signal_process("worker", 1, signal.SIGTERM)
    train.signal_process("server", 0, signal.SIGKILL)
    compute_key = compute_csv_key if text_format == "csv" else compute_criteo_key
    check_feature_counts(train, count_features(generate_criteo_text(ROW_COUNT), compute_key))


def test_bad_rows_are_counted_once_across_epochs(start_train, tmp_path):
    for name in ["a.tsv", "b.tsv"]:
        (tmp_path / name).write_text(generate_criteo_text(2000) + "malformed\n")
    arguments = ["--data", tmp_path / "*.tsv", "--model", "integer", "--epochs", 3]
    train = start_train(*arguments, "--max-bad-rows", 1)
    assert train.wait_for_exit() == 4 and "at least 2 malformed rows" in train.read_log()
    train = start_train(*arguments, "--max-bad-rows", 2)
    train.wait_for_success()
    report = train.read_report()
    assert (report["example_count"], report["bad_row_count"]) == (12000, 2)


def test_bad_rows_are_counted_once_across_text_and_gzip(start_train, tmp_path):
    lines = generate_criteo_text(2000).splitlines(keepends=True)
    text = "".join(lines[:700] + ["malformed\n"] + lines[700:] + ["1-2" + lines[0][1:]])
    (tmp_path / "a.tsv").write_text(text)
    (tmp_path / "b.tsv.gz").write_bytes(gzip.compress(text.encode()))
    arguments = ["--data", tmp_path / "*.tsv*", "--model", "integer"]
    train = start_train(*arguments, "--max-bad-rows", 4)
    check_feature_counts(train, count_features("".join(lines * 2)))
    assert train.read_report()["bad_row_count"] == 4

    train = start_train(*arguments, "--max-bad-rows", 3, output_directory=tmp_path / "failed")
    assert train.wait_for_exit() != 0
    assert "at least 4 malformed rows" in train.read_log()
    assert not (tmp_path / "failed" / "model").exists()


def test_a_file_that_changes_fails_the_job(start_train, tmp_path):
    path = tmp_path / "clicks.tsv"
    path.write_text(generate_criteo_text(5 * ROW_COUNT))
    train = start_train("--data", path, *SLOW_INTEGER_JOB, "--outage-timeout-ms", 500)
    train.wait_for_commits()
    with path.open("r+") as file:
        file.write("0" if path.read_text()[0] == "1" else "1")
    assert train.wait_for_exit() != 0
    assert f"{path} changed during the job" in train.read_log()
    assert not (tmp_path / "out" / "model").exists()


def test_a_failed_conversion_leaves_no_files(tmp_path):
    path = tmp_path / "clicks.tsv.gz"
    path.write_bytes(gzip.compress(generate_criteo_text(ROW_COUNT).encode(), 1)[:-1])
    result = run_spotps("convert", "--data", path, "--output", tmp_path / "binary", check=False)
    assert result.returncode != 0
    assert f"{path} is truncated" in result.stderr
    assert list(tmp_path.iterdir()) == [path]


def test_commands_neither_overwrite_input_nor_mix_parts(tmp_path):
    run_spotps("generate", "--rows", 30, "--files", 3, "--output", tmp_path)
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert "is one of the input files" in run_spotps(
        "convert", "--data", tmp_path, "--output", tmp_path / "part-00001.tsv", check=False).stderr
    assert "part-00002.tsv exists" in run_spotps(
        "generate", "--files", 2, "--output", tmp_path, check=False).stderr
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents
