"""Each repro.py shows one known issue on real processes, when run from the repository's root.

It exits with 1 and prints "BUG" last if the bug shows, with 0 if not, and with 2 if its scenario
could not be set up. With --control it leaves the trigger out. The fix of a bug replaces its script
by a test in tests/cluster.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
SCRIPT_PATHS = sorted(DIRECTORY.glob("*/*/repro.py"))


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS") or os.geteuid() != 0,
                    reason="takes minutes, and requires root")
@pytest.mark.xfail(raises=AssertionError, reason="a known issue; some depend on timing")
@pytest.mark.parametrize("script_path", SCRIPT_PATHS, ids=lambda path: path.parent.name)
def test_bug_does_not_show(script_path, tmp_path):
    log_path = tmp_path / "script.log"
    with log_path.open("w") as log_file:
        process = subprocess.Popen([sys.executable, script_path], cwd=DIRECTORY.parents[1],
                                   stdout=log_file, stderr=log_file, start_new_session=True)
    try:
        process.wait()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    output = log_path.read_text(errors="replace").strip()
    assert not output.rpartition("\n")[2].startswith("BUG"), output
    if process.returncode != 0:
        pytest.fail(f"the scenario was not set up:\n{output}")


def test_readme_lists_every_script():
    readme = (DIRECTORY.parents[1] / "README.md").read_text()
    assert [path for path in SCRIPT_PATHS if f"[{path.parent.name}]" not in readme] == []
