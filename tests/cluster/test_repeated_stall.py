"""A stall between two units does not extend the deadline for the next one."""

import sys
import time

import pytest

from harness import wait_until

# Its units last sys.argv[1] seconds. After its third and fourth, it sleeps for sys.argv[2] seconds.
WORKER_SCRIPT = """
import sys, time
import spotps
with spotps.Worker(pipeline_depth=1) as worker:
    for index, unit in enumerate(iter(worker.next_unit, None)):
        end_time = time.monotonic() + float(sys.argv[1])
        while time.monotonic() < end_time:
            sum(range(20_000))
            time.sleep(0.02)
        unit.push()
        if index in (2, 3):
            print("stall after unit", index, flush=True)
            time.sleep(float(sys.argv[2]))
"""


@pytest.mark.xfail(strict=False, reason="the first stall counts as the usual gap")
def test_unit_moves_in_time_after_a_second_stall(start_train, start_process, tmp_path):
    train = start_train("--model=custom", "--table=counts:int64:1:add", "--no-in-flight-limit",
                        "--partitions=8", "--staleness=8", "--clocks=100", "--workers=0",
                        "--servers=2")
    environment = {"SPOTPS_COORDINATORS": train.get_coordinators(),
                   "SPOTPS_TRACE_DIRECTORY": str(tmp_path)}
    workers = [start_process([sys.executable, "-c", WORKER_SCRIPT, *arguments], environment)
               for arguments in [("4", "15"), ("13", "0"), *[("4", "0")] * 6]]
    for index in (2, 3):
        wait_until(lambda: f"stall after unit {index}" in workers[0].read_log())
    stall_time = time.monotonic()
    time.sleep(11)
    grant_times, started_units = {}, set()
    for path in tmp_path.glob("*.tsv"):
        for fields in (line.split("\t") for line in path.read_text().split("\n")[:-1]):
            if fields[2] == "granted" and float(fields[0]) < stall_time + 0.5:
                grant_times[tuple(fields[4:6])] = float(fields[0])
            elif fields[2] == "started":
                started_units.add(tuple(fields[4:6]))
    assert grant_times and not grant_times.keys() - started_units
