"""Faults and membership changes for scarce_resources.py, and what each costs the job."""

import subprocess
import threading
import time
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from benchmarks.scarce_resources import LimitedCluster

FAULTS = ("restart", "late-restart", "lost-disk", "join", "drain")
POLL_INTERVAL_SECONDS = 0.1
LATE_RESTART_SECONDS = 20


def start_fault(cluster: "LimitedCluster", fault: str) -> None:
    if fault == "join":
        cluster.start_server(is_limited=True)
    elif fault == "drain":
        subprocess.run([cluster.arguments.binary, "drain-server", "server-0", "--no-wait",
                        "--coordinators", cluster.address], capture_output=True, check=True)
    elif fault == "late-restart":
        cluster.kill_server(2)
        threading.Timer(LATE_RESTART_SECONDS, cluster.start_server, [True, 2]).start()
    else:
        cluster.kill_server(1)
        if fault == "lost-disk":
            lost_directory = (cluster.directory / "server-1").rename(cluster.directory / "lost")
            cluster.start_process("removal", ["rm", "-r", lost_directory])
        cluster.start_server(is_limited=True, index=1)


def is_settled(status: Any) -> bool:
    """Between two rounds of moves, no shard is moving either."""
    return (status["under_replicated_shard_count"] + status["moving_shard_count"] == 0
            and all(server["state"] == "drained" or server["state"] == "live"
                    and server["share"] == 1 and server["replica_count"] > 0
                    for server in status["servers"]))


def count_copied_shards(status: Any) -> int:
    """Counts only the copies of the running processes."""
    return sum(server["copied_shard_count"] for server in status["servers"])


def measure_fault(cluster: "LimitedCluster", fault: str, normal_units_per_second: float) -> None:
    """Returns once the replicas have been in place for 2 s, or the job has ended."""
    status = cluster.fetch_status()
    first_unit_count = unit_count = settled_unit_count = status["committed_unit_count"]
    first_copy_count = count_copied_shards(status)
    start_time = commit_time = unsettled_time = time.monotonic()
    start_fault(cluster, fault)
    longest_gap_seconds = 0.0
    while status["phase"] == "running" and time.monotonic() - unsettled_time < 2:
        time.sleep(POLL_INTERVAL_SECONDS)
        status = cluster.fetch_status()
        now = time.monotonic()
        longest_gap_seconds = max(longest_gap_seconds, now - commit_time)
        if status["committed_unit_count"] > unit_count:
            unit_count, commit_time = status["committed_unit_count"], now
        if not is_settled(status):
            unsettled_time, settled_unit_count = now, unit_count
    seconds = max(unsettled_time - start_time, POLL_INTERVAL_SECONDS)
    rate_share = (settled_unit_count - first_unit_count) / seconds / normal_units_per_second
    print(f"{fault}: {seconds:.1f} s at {rate_share:.0%} of the rate, "
          f"{count_copied_shards(status) - first_copy_count} shards copied, longest gap "
          f"{longest_gap_seconds:.1f} s{'' if status['phase'] == 'running' else ', unfinished'}",
          flush=True)
