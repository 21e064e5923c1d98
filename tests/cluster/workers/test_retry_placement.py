"""A killed worker's unit goes to an idle worker while the others compute long units."""

import contextlib
import sys

import spotps
from harness import wait_until

REASSIGNMENT_SECONDS = 10
CRASHING_WORKER = """
import os, signal, sys, spotps
worker = spotps.Worker(sys.argv[1], pipeline_depth=1)
unit = worker.next_unit()
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_restarted_worker_gets_the_unit_of_its_killed_predecessor(tmp_path, start_process):
    job = spotps.Job([spotps.Table("table")], 2, 2, staleness_bound=0)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            spotps.LocalCluster(job, tmp_path / "out", arguments=["--no-in-flight-limit"]))
        busy_worker = stack.enter_context(cluster.connect_worker(name="busy", pipeline_depth=1))
        long_unit = busy_worker.next_unit()
        start_process([sys.executable, "-c", CRASHING_WORKER, cluster.coordinators]).wait_for_exit()
        # Its default name has the same host as that of the killed worker.
        idle_worker = stack.enter_context(cluster.connect_worker(pipeline_depth=1))
        retry = wait_until(lambda: idle_worker.next_unit(block=False), "the retry",
                           REASSIGNMENT_SECONDS)
        assert retry.partition != long_unit.partition
