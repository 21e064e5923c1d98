"""An export to a local --output, to which one server writes slowly."""

import os
import time

import pytest

from harness import SPOTPS_BINARY
from server_group import ServerGroup


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes 40 s")
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/slow-server-delays-local-export.md")
def test_slow_server_does_not_delay_a_local_export(start_process, tmp_path):
    """Each of the three shards has about 22 MB. Server a writes to --output at 0.7 MB/s."""
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("a", environment={
        "LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")})
    group.start_servers("bc")
    group.job_arguments = ["--model=integer", "--partitions=2", "--clocks=2", "--keys", 10**15,
                           "--keys-per-unit=700000", "--shards=3", "--servers=3", "--output",
                           group.output_directory]
    group.start_submitter()
    group.wait_for_status(lambda status: status["phase"] == "running", "the job's start")
    (group.output_directory / "model.partial.speed").write_text("0.7")
    group.start_worker()
    group.wait_for_commits(4)
    start_time = time.monotonic()
    group.submitter.wait_for_success()
    export_seconds = time.monotonic() - start_time
    assert export_seconds < 15
