"""A server that is drained while it hangs loses its drain in the next job, without a restart."""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))

from harness import IS_CONTROL, Cluster, require, run_scenario  # noqa: E402


def check_scenario(scenario):
    cluster = Cluster(scenario, 4)
    cluster.start_worker("--stay")
    arguments = [
        "submit",
        "--servers",
        4,
        "--model",
        "integer",
        "--partitions",
        4,
        "--clocks",
        60,
        "--compute-time-ms",
        30,
        "--output",
    ]

    def wait_for_commits():
        cluster.wait_for_status(
            lambda status: status["phase"] == "running" and status["committed_unit_count"] > 0,
            "commits",
        )

    submitter = cluster.start_command(*arguments, scenario.directory / "first")
    wait_for_commits()
    if not IS_CONTROL:
        cluster.servers[0].send_signal(signal.SIGSTOP)
    time.sleep(2)
    drain = cluster.run_command("drain-server", "server-0")
    require(drain.returncode == 0, drain.read_log())
    require(submitter.wait(60) == 0, submitter.read_log())
    cluster.start_command(*arguments, scenario.directory / "second")
    wait_for_commits()
    cluster.servers[0].send_signal(signal.SIGCONT)
    time.sleep(4)
    server = next(
        server for server in cluster.read_status()["servers"] if server["name"] == "server-0"
    )
    if server["state"] != "drained":
        return (
            f"the drained server has not restarted, but is {server['state']} with "
            f"{server['replica_count']} replicas"
        )


run_scenario(check_scenario)
