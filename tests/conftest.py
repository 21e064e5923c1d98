"""Keeps every test away from the user's AWS account, and deletes its temporary files."""

import os
import shutil
import signal

import pytest

HAS_FAILED = pytest.StashKey()

for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull,
                  AWS_SHARED_CREDENTIALS_FILE=os.devnull)
# A shell's background job ignores SIGINT, and the processes that a test interrupts would too.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Deletes the tmp_path of a test that has not failed. All of them would take over 10 GB."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    tmp_path = (item.funcargs or {}).get("tmp_path")
    if call.when == "teardown" and tmp_path and not item.stash[HAS_FAILED]:
        shutil.rmtree(tmp_path, ignore_errors=True)
