"""Short of memory or disk space, a job slows and then pauses. No server exits or is evicted."""

import sys

import numpy
import pytest

import spotps
from harness import SPOTPS_BINARY
from server_group import MEBIBYTE, ServerGroup

PARTITION_COUNT = 8
KEYS_PER_UNIT = 8000
DIMENSION = 512
# Each unit adds 16 MB of new rows, which take their unit's number.
WORKER_SOURCE = f"""
import numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        index = unit.clock * {PARTITION_COUNT} + unit.partition
        keys = numpy.arange({KEYS_PER_UNIT}, dtype=numpy.uint64) + index * {KEYS_PER_UNIT}
        unit.pull("rows", keys)
        unit.update("rows", keys, numpy.full((len(keys), {DIMENSION}), index + 1, numpy.float32))
        unit.push()
"""


def limit_disk(mebibytes):
    return {"environment": {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
                            "JOB_DISK_BYTES": str(mebibytes * MEBIBYTE), "JOB_DISK_IS_DEVICE": "1"}}


def start_job(group, clock_count, worker_count, *options):
    group.job_arguments = [
        "--model=custom", f"--table=rows:float32:{DIMENSION}:add", "--partitions", PARTITION_COUNT,
        "--clocks", clock_count, "--servers=3", "--output", group.output_directory, *options]
    group.start_submitter()
    for _ in range(worker_count):
        group.start_process([sys.executable, "-c", WORKER_SOURCE],
                            {"SPOTPS_COORDINATORS": group.address})


def check_rows(group, clock_count, run_count=1):
    group.wait_for_status(lambda status: status["phase"] == "exported", "the export")
    group.submitter.wait_for_success()
    row_count = 0
    directory = group.output_directory / "model"
    for part in spotps.load_model(directory).metadata["tables"][0]["parts"]:
        records = numpy.load(directory / part["file"])
        expected_values = run_count * (records["key"][:, None] // KEYS_PER_UNIT + 1)
        assert (records["values"] == expected_values).all()
        row_count += len(records)
    assert row_count == clock_count * PARTITION_COUNT * KEYS_PER_UNIT
    assert "is evicted" not in group.coordinator.read_log()


@pytest.mark.parametrize("resource_name, settings", [
    ("memory", {"limits": [f"--data={384 * MEBIBYTE}"]}), ("disk space", limit_disk(384))])
def test_large_updates_pause_the_job_and_added_servers_resume_it(start_process, tmp_path,
                                                                 resource_name, settings):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abc", **settings)
    start_job(group, clock_count=4, worker_count=4)
    status = group.wait_for_status(lambda status: status["phase"] == "paused", "a pause")
    assert f"is out of {resource_name}" in status["failure_reason"]
    assert "add servers" in status["failure_reason"]
    assert status["committed_unit_count"] > 0
    assert group.submitter.wait_for_exit() == 4

    group.start_servers("de")
    start_job(group, clock_count=4, worker_count=4)
    check_rows(group, clock_count=4)


def test_initial_model_that_cannot_fit_pauses_the_job_at_its_start(start_process, tmp_path):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abc")
    start_job(group, clock_count=1, worker_count=1)
    check_rows(group, clock_count=1)

    options = ["--init-model", group.output_directory / "model"]
    group.output_directory = tmp_path / "next"
    group.start_servers("abc", **limit_disk(128))
    start_job(group, 1, 1, *options)
    status = group.wait_for_status(lambda status: status["phase"] == "paused", "a pause")
    assert "the initial model need at least 251 MiB of disk space" in status["failure_reason"]
    assert group.submitter.wait_for_exit() == 4

    group.start_servers("de")
    start_job(group, 1, 1, *options)
    check_rows(group, clock_count=1, run_count=2)


def test_first_updates_of_many_workers_leave_the_servers_running(start_process, tmp_path):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abc", limits=[f"--data={200 * MEBIBYTE}"])
    start_job(group, 4, 32, "--staleness=3")
    group.wait_for_status(lambda status: status["phase"] == "paused", "a pause")
