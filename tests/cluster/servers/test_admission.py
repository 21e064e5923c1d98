"""Short of memory or disk space, a job slows and then pauses. No server exits or is evicted."""

import sys

import numpy
import pytest

import spotps
from harness import SPOTPS_BINARY, wait_until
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


def start_rewriting_job(start_process, tmp_path, *, memory_mebibytes, worker_count, key_count,
                        clock_count, statement="pass"):
    """Each unit adds 1 to the same rows of dimension 64, after it has executed statement."""
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abc", limits=[f"--data={memory_mebibytes * MEBIBYTE}"])
    group.job_arguments = [
        "--model=custom", "--table=rows:float32:64:add", "--partitions", worker_count, "--clocks",
        clock_count, "--staleness=3", "--servers=3", "--output", group.output_directory]
    source = f"""
import pathlib, time, numpy, spotps
keys = numpy.arange({key_count}, dtype=numpy.uint64)
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.pull("rows", keys)
        {statement}
        unit.update("rows", keys, numpy.ones((len(keys), 64), numpy.float32))
        unit.push()
"""
    for _ in range(worker_count):
        group.start_process([sys.executable, "-c", source], {"SPOTPS_COORDINATORS": group.address})
    group.start_submitter()
    return group


def wait_for_end(group):
    return group.wait_for_status(lambda status: status["phase"] in ("paused", "exported"),
                                 "a pause or the export")


def test_updates_that_fit_only_one_at_a_time_pause_no_job(start_process, tmp_path):
    group = start_rewriting_job(start_process, tmp_path, memory_mebibytes=470, worker_count=2,
                                key_count=250_000, clock_count=4)
    assert wait_for_end(group)["phase"] == "exported"
    group.submitter.wait_for_success()
    rows = spotps.load_model(group.output_directory / "model")["rows"]
    assert (rows.lookup(numpy.arange(250_000, dtype=numpy.uint64)) == 8).all()


def test_very_large_first_updates_leave_the_servers_running(start_process, tmp_path):
    wait_for_end(start_rewriting_job(start_process, tmp_path, memory_mebibytes=450, worker_count=4,
                                     key_count=600_000, clock_count=1))


def test_update_that_no_server_can_receive_pauses_the_job(start_process, tmp_path):
    group = start_rewriting_job(start_process, tmp_path, memory_mebibytes=300, worker_count=1,
                                key_count=900_000, clock_count=1)
    assert "is out of memory (its part of one update has" in wait_for_end(group)["failure_reason"]
    group.check_servers_run()


def test_small_servers_let_all_workers_compute_at_once(start_process, tmp_path):
    """The first units are long, so that the next ones get no backups while workers still push."""
    statement = (f"unit.clock and pathlib.Path('{tmp_path}', "
                 "f'computing-{unit.clock}-{unit.partition}').touch(); "
                 "time.sleep(60 if unit.clock else 7)")
    group = start_rewriting_job(start_process, tmp_path, memory_mebibytes=400, worker_count=16,
                                key_count=40_000, clock_count=4, statement=statement)
    wait_until(lambda: list(tmp_path.glob("computing-*")), "a unit of clock 1")
    wait_until(lambda: len(list(tmp_path.glob("computing-*"))) >= 16, "16 computing units",
               timeout_seconds=10)
    group.check_servers_run()
