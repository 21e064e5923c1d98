"""One standby of release 0.4.0 ends `submit` and `status`, although two upgraded coordinators serve
the job."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from operator_harness import (  # noqa: E402
    Cluster,
    SetupError,
    get_build,
    kill_processes,
    read_log,
    run_main,
    wait_until,
)


def run_scenario(workspace, is_control):
    get_build("0.4")
    cluster = Cluster(workspace)
    cluster.start_nodes()
    cluster.start_workers(1)
    submitter = cluster.start_command(
        "submit",
        ["--model", "integer", "--clocks", 2000, "--compute-time-ms", 50, "--output", "out"],
    )
    cluster.wait_for_progress(0.001)
    wait_until(
        lambda: cluster.fetch_status().get("live_coordinator_count") == 3, "three live coordinators"
    )
    # The first machine returns from a restart without the upgrade.
    address = cluster.coordinator_addresses[0]
    kill_processes(cluster.coordinators[0])
    wait_until(
        lambda: cluster.fetch_status().get("active_coordinator", address) != address,
        "another active coordinator",
    )
    cluster.start_coordinator(0, "current" if is_control else "0.4")
    time.sleep(10)
    if cluster.workers[0].poll() is not None:
        raise SetupError(f"the worker has exited: {read_log(cluster.workers[0])[-300:]}")
    ready_status, _ = cluster.run_command("ready", ["--etcd-member", address])
    status, output = cluster.run_command("status")
    description = (
        f"submit has the exit status {submitter.poll()}, `ready --etcd-member` {ready_status} and "
        f"`status` {status}"
    )
    errors = ([output] if status != 0 else []) + (
        [read_log(submitter)] if submitter.poll() is not None else []
    )
    # A refusal that names the machine to upgrade is accepted.
    if unnamed_errors := [
        line for error in errors if address not in (line := error.strip().splitlines()[-1])
    ]:
        return True, f"{description}: {unnamed_errors[0]}"
    return False, description


run_main(run_scenario)
