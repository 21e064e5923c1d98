"""The exit status and the files of a command do not depend on whether it can write its log."""

import subprocess
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT_SECONDS, make_command
from integer_job import make_integer_arguments


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_exit_status_with_unwritable_standard_error(tmp_path: Path, redirection: str) -> None:
    def run_command(*arguments: object) -> int:
        command = ["sh", "-c", f'exec "$@" {redirection}', "sh", *make_command(arguments)]
        return subprocess.run(command, cwd=tmp_path, timeout=DEFAULT_TIMEOUT_SECONDS).returncode

    (tmp_path / "rows.svm").write_text("1 1:1\n")
    assert run_command("init", "--output", "credentials") == 0
    assert run_command("convert", "--data", "rows.svm", "--output", "converted") == 0
    assert run_command("train", "--data", "absent.svm", "--output", "refused") == 1
    for _ in range(2):
        assert run_command("train", *make_integer_arguments(2, 2), "--coordinator-count", 1,
                           "--servers", 2, "--workers", 1, "--output", "out") == 0
