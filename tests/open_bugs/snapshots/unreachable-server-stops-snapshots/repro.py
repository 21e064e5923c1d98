"""While the submitter cannot reach one server, no snapshot is written, although its shards have
other replicas."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

import os  # noqa: E402
import subprocess  # noqa: E402
import time  # noqa: E402

from harness import IS_CONTROL, SPOTPS, Cluster, require, run_scenario  # noqa: E402

SUBMITTER_GROUP_ID = 4242
OBSERVATION_SECONDS = 60

if "SCENARIO_HAS_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        os.environ | {"SCENARIO_HAS_NAMESPACE": "1"},
    )


def check_scenario(scenario):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(scenario)
    if not IS_CONTROL:
        rules = (
            "table inet faults { chain output { type filter hook output priority 0; "
            f"meta skgid {SUBMITTER_GROUP_ID} tcp dport {cluster.get_server_port(0)} drop; }}; }}"
        )
        subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
    cluster.start_worker()
    submitter = scenario.start_program(
        "submit",
        [
            "setpriv",
            "--regid",
            SUBMITTER_GROUP_ID,
            "--clear-groups",
            SPOTPS,
            "submit",
            "--coordinators",
            cluster.addresses,
            "--model",
            "integer",
            "--clocks",
            100000,
            "--compute-time-ms",
            20,
            "--snapshot-interval-seconds",
            1,
            "--output",
            scenario.directory / "output",
        ],
    )
    cluster.wait_for_phase("running")
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        require(submitter.poll() is None, f"the submitter has exited:\n{submitter.read_log()}")
        if " MiB in " in submitter.read_log():
            return None
        time.sleep(0.5)
    submitter.print_result("submit")
    status = cluster.read_status()
    require(status["committed_unit_count"] > 0, "the job has no commit")
    return (
        f"no snapshot in {OBSERVATION_SECONDS} intervals, while "
        f"{status['committed_unit_count']} units committed and no shard lacked a replica"
    )


run_scenario(check_scenario)
