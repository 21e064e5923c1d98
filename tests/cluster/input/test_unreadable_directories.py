"""A pattern reports a directory in which it cannot look for matches."""

import os
import subprocess

import pytest

from harness import DEFAULT_TIMEOUT_SECONDS, SPOTPS_BINARY


def run_unprivileged(*arguments):
    """Runs spotps without root's exemption from permissions."""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]
    result = subprocess.run([*(prefix if os.geteuid() == 0 else []), SPOTPS_BINARY, *arguments],
                            capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_SECONDS)
    if result.stderr.startswith("setpriv:"):
        pytest.skip(result.stderr)
    return result


def convert_pattern(tmp_path, pattern, directory_name, mode):
    for name in ["1", directory_name]:
        (tmp_path / "data" / name / "web").mkdir(parents=True)
        (tmp_path / "data" / name / "web" / "rows.svm").write_text("1 1:1\n0 2:1\n")
    (tmp_path / "data" / directory_name).chmod(mode)
    try:
        return run_unprivileged("convert", "--data", tmp_path / "data" / pattern,
                                "--output", tmp_path / "rows.spotps")
    finally:
        (tmp_path / "data" / directory_name).chmod(0o700)


@pytest.mark.parametrize("pattern, mode", [
    ("*/web/rows.svm", 0), ("{1,2}/web/rows.svm", 0), ("{1/web,2/web}", 0), ("*/*/rows.svm", 0o100),
    ("**/rows.svm", 0o100)])
def test_pattern_reports_an_unreadable_directory(tmp_path, pattern, mode):
    result = convert_pattern(tmp_path, pattern, "2", mode)
    assert result.returncode == 1, result.stderr
    assert "data/2" in result.stderr and "Permission denied" in result.stderr


@pytest.mark.parametrize("pattern, directory_name, mode", [
    ("*/web/rows.svm", "2", 0o100), ("*/web/rows.svm", "lost+found", 0),
    ("**/rows.svm", "_temporary", 0), ("{1,3}/web/rows.svm", "2", 0)])
def test_pattern_needs_no_other_permissions(tmp_path, pattern, directory_name, mode):
    result = convert_pattern(tmp_path, pattern, directory_name, mode)
    assert result.returncode == 0, result.stderr


def test_model_pattern_reports_an_unreadable_directory(tmp_path):
    (tmp_path / "rows.svm").write_text("1 1:1\n0 2:1\n" * 100)
    (tmp_path / "night-1").mkdir(mode=0)
    result = run_unprivileged("train", "--data", tmp_path / "rows.svm", "--workers=1",
                              "--init-model", tmp_path / "night-*" / "model",
                              "--output", tmp_path / "night-2")
    assert result.returncode == 1 and "Permission denied" in result.stderr, result.stderr


def convert_beside_inaccessible_link(tmp_path, pattern, link_name):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / link_name).symlink_to("private/web")
    return convert_pattern(tmp_path, pattern, "private", 0)


DIRECTORY_PATTERNS = ["[0-9]/web/rows.svm", "[0-9]/", "{[0-9]/web,other}/rows.svm"]


@pytest.mark.parametrize("pattern", DIRECTORY_PATTERNS)
def test_pattern_ignores_an_inaccessible_link_that_it_does_not_match(tmp_path, pattern):
    result = convert_beside_inaccessible_link(tmp_path, pattern, "notes.txt")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("pattern", [*DIRECTORY_PATTERNS, "{1,2}/web/rows.svm", "[0-9]"])
def test_pattern_reports_an_inaccessible_link_that_it_matches(tmp_path, pattern):
    result = convert_beside_inaccessible_link(tmp_path, pattern, "2")
    assert result.returncode == 1, result.stderr
    assert "data/2" in result.stderr and "Permission denied" in result.stderr
