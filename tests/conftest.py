"""Keeps every test away from the user's AWS account, deletes its temporary files, and summarizes
failures for CI."""

import os
import shutil
import signal

import pytest

HAS_FAILED = pytest.StashKey()
SUMMARY_LOG_COUNT = 10
SUMMARY_LOG_LINE_COUNT = 3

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


def summarize_logs(output):
    """Returns the last lines of the logs that the background_processes fixture has printed."""
    logs = [log.rstrip().splitlines() for log in f"\n{output}".split("\n--- ")[1:]]
    logs.sort(key=lambda lines: os.path.basename(lines[0]).startswith("etcd"))
    return [line for lines in logs[:SUMMARY_LOG_COUNT] for line in
            [f"--- {os.path.basename(lines[0])}", *lines[1:][-SUMMARY_LOG_LINE_COUNT:]]]


def pytest_terminal_summary(terminalreporter):
    """Appends the failed assertions, and then their log tails, to $SPOTPS_FAILURE_SUMMARY."""
    if not (path := os.environ.get("SPOTPS_FAILURE_SUMMARY")):
        return
    statistics = terminalreporter.stats
    teardown_outputs = {report.nodeid: report.capstdout for report in statistics.get("", [])
                        if report.when == "teardown"}
    assertions, logs = [], []
    for report in statistics.get("failed", []) + statistics.get("error", []):
        lines = report.longreprtext.splitlines()
        assertions += [f"=== {report.nodeid}",
                       *[line for line in lines if line.startswith((">", "E "))][:8], *lines[-1:]]
        logs += [f"=== logs of {report.nodeid}",
                 *summarize_logs(teardown_outputs.get(report.nodeid, report.capstdout))]
    with open(path, "a") as file:
        file.writelines(f"{line[:200]}\n" for line in assertions + logs)
