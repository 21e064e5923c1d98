"""Abandoned snapshots leave a server so little memory that a job that fits is paused."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

import resource  # noqa: E402
import time  # noqa: E402

from harness import IS_CONTROL, Cluster, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

MEMORY_LIMIT_MIB = 530  # Without snapshots, the job needs about 520.
KEY_COUNT = 500000  # 250 MiB of rows.
KEYS_PER_UNIT = 10000
UNIT_COUNT = 64
WORKER_PROGRAM = f"""
import time

import numpy as np
import spotps

with spotps.Worker() as worker:
    for unit in worker.units():
        key_offset = {KEYS_PER_UNIT} * (4 * unit.clock + unit.partition)
        unit.update("sums", key_offset % {KEY_COUNT} + np.arange({KEYS_PER_UNIT}),
                    np.ones(({KEYS_PER_UNIT}, 64), np.int64))
        unit.push()
        time.sleep(0.1 if unit.clock < 13 else 1)
"""


def is_job_paused(scenario, program_path, snapshot_interval_seconds):
    cluster = Cluster(scenario, server_count=2)
    for server in cluster.servers:
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_MIB << 20,) * 2)
    cluster.start_python_worker(program_path)
    submitter = cluster.start_command(
        "submit",
        "--model",
        "custom",
        "--table",
        "sums:int64:64:add",
        "--partitions",
        4,
        "--clocks",
        100000,
        "--servers",
        2,
        "--snapshot-interval-seconds",
        snapshot_interval_seconds,
        "--output",
        f"s3://models/{time.monotonic_ns()}",
    )
    status = cluster.wait_for_status(
        lambda status: status["phase"] == "paused"
        or status.get("committed_unit_count", 0) >= UNIT_COUNT,
        "the last unit or a pause",
        100,
    )
    if status["phase"] == "paused":
        submitter.wait(10)
        submitter.print_result("submit")
    cluster.destroy()
    return status["phase"] == "paused"


def check_scenario(scenario):
    scenario.environment.update(Store().make_environment())
    program_path = scenario.directory / "worker.py"
    program_path.write_text(WORKER_PROGRAM)
    require(not is_job_paused(scenario, program_path, 0), "the job does not fit without snapshots")
    if not IS_CONTROL and any(is_job_paused(scenario, program_path, 1) for _ in range(3)):
        return f"in {MEMORY_LIMIT_MIB} MiB, the job runs without snapshots and is paused with them"


run_scenario(check_scenario)
