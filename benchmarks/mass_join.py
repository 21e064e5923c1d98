"""Starts 10,000 workers with TLS at once, and then silences the active coordinator.

The coordinators and servers are real processes. The workers are real sessions with connections of
their own, but many share a process. `spotps status` runs throughout.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from signal import SIGSTOP
from typing import Any, Callable

from benchmarks.common import BUILD_DIRECTORY, SPOTPS_BINARY
from spotps.faults.cluster import LocalCluster

TIMEOUT_SECONDS = 90
SETTLING_SECONDS = 15

Status = dict[str, Any]


class StatusPoller:
    def __init__(self, cluster: LocalCluster) -> None:
        self.max_latency_seconds = 0.0
        self._cluster = cluster

    def wait_for_status(self, predicate: Callable[[Status], Any]) -> Status:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        status: Status = {}
        while (start_time := time.monotonic()) < deadline:
            if self._cluster.has_started():
                result = subprocess.run(self._cluster.make_command("status", "--json"),
                                        capture_output=True, check=False)
                self.max_latency_seconds = max(self.max_latency_seconds,
                                               time.monotonic() - start_time)
                status = json.loads(result.stdout or "{}")
                if status and predicate(status):
                    return status
            time.sleep(0.25)
        sys.exit(f"error: timeout; {count_working_workers(status)} workers have committed a unit")

    def measure_phase(self, name: str, worker_count: int, term: int) -> Status:
        start_time = time.monotonic()
        self.wait_for_status(lambda status: status["term"] >= term)
        self.max_latency_seconds = 0
        self.wait_for_status(lambda status: count_working_workers(status) == worker_count)
        end_time = time.monotonic()
        status = self.wait_for_status(lambda _: time.monotonic() > end_time + SETTLING_SECONDS)
        print(f"{name}: every worker has committed after {end_time - start_time:.1f} s; "
              f"slowest status {self.max_latency_seconds:.2f} s; term {status['term']}; "
              f"{status['counters']['revocation_count']} revocations; "
              f"{sum(bool(server.get('last_error')) for server in status['servers'])} servers "
              f"lost or evicted; {status['units_per_second']:.0f} units/s", flush=True)
        return status


def count_working_workers(status: Status) -> int:
    return sum(worker["committed_unit_count"] > 0 for worker in status.get("workers", []))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=20)
    parser.add_argument("--workers-per-process", type=int, default=500)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--unit-seconds", type=float, default=3)
    parser.add_argument("--logs", action="store_true", help="prints the coordinators' logs")
    arguments = parser.parse_args()
    worker_count = arguments.processes * arguments.workers_per_process
    with tempfile.TemporaryDirectory(prefix="spotps-") as directory:
        output_directory = Path(directory) / "out"
        train = subprocess.Popen(
            [SPOTPS_BINARY, "train", "--tls", "--model=custom", "--table=sums:int64:1:add",
             "--clocks=100000", f"--partitions={2 * worker_count}",
             f"--workers={arguments.processes}", f"--servers={arguments.servers}",
             f"--worker-command=exec {BUILD_DIRECTORY / 'stub_workers'} "
             f"{arguments.workers_per_process} {arguments.unit_seconds}",
             f"--output={output_directory}"], stderr=subprocess.DEVNULL)
        try:
            cluster = LocalCluster(str(SPOTPS_BINARY), output_directory, train.pid)
            poller = StatusPoller(cluster)
            term = poller.measure_phase("start", worker_count, 1)["term"]
            indexes = cluster.find_active_indexes()
            cluster.send_signal([process for process in cluster.list_processes("coordinator")
                                 if process.index in indexes], SIGSTOP)
            poller.measure_phase("failover", worker_count, term + 1)
        finally:
            train.kill()
            train.wait()
            time.sleep(1)  # The nodes end with train.
            for path in output_directory.glob("logs/coordinator-*") if arguments.logs else []:
                print(f"--- {path.name}\n{path.read_text()}", file=sys.stderr)


if __name__ == "__main__":
    main()
