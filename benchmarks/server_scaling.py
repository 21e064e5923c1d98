"""Measures how a server's throughput grows with its cores, and checks the model.

Two servers hold every shard, and each is pinned to cores of its own. The coordinator and the
workers share the other cores. The load is that of pull_push.py, with --keys-per-push keys a unit.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import spotps
from benchmarks.common import BUILD_DIRECTORY, CACHE_DIRECTORY, run_command
from benchmarks.pull_push import check_answer, prepare_key_file

SERVER_COUNT = 2
PIPELINE_DEPTH = 8
TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class Case:
    keys_per_push: int
    transport: str
    core_count: int


class PinnedCluster(contextlib.ExitStack):
    """Starts processes on given cores, and terminates them on exit."""

    def __init__(self, binary: Path, directory: Path, uses_tls: bool) -> None:
        super().__init__()
        self.binary = binary
        self.directory = directory
        self.uses_tls = uses_tls
        self.host = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
        if uses_tls:
            run_command(binary, "init", "--output", directory / "credentials", is_quiet=True)

    def start_process(self, role: str, cores: list[int],
                      *command: object) -> subprocess.Popen[bytes]:
        environment = {**os.environ, "SPOTPS_COORDINATORS": f"{self.host}:7001"}
        if self.uses_tls:
            environment["SPOTPS_CREDENTIALS"] = str(self.directory / "credentials" / role)
        process = self.enter_context(subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)],
            env=environment, stdout=subprocess.DEVNULL,
            stderr=self.enter_context((self.directory / "log").open("a"))))
        self.callback(process.terminate)
        return process

    def start_node(self, role: str, cores: list[int], port: int,
                   *options: str) -> subprocess.Popen[bytes]:
        return self.start_process(role, cores, self.binary, role, f"--listen={self.host}:{port}",
                                  f"--data-directory={self.directory}/{role}-{port}", *options)


def read_cpu_seconds(stat_path: str) -> float:
    fields = Path(stat_path).read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_case(arguments: argparse.Namespace, case: Case, directory: Path) -> str:
    cores = sorted(os.sched_getaffinity(0))
    other_cores = cores[SERVER_COUNT * case.core_count:]
    if not other_cores:
        return f"skipped: requires more than {len(cores)} cores"
    key_path = prepare_key_file(arguments.directory)
    partition_count = PIPELINE_DEPTH * arguments.workers
    key_count = arguments.keys_per_core * case.core_count
    clock_count = max(key_count // case.keys_per_push // partition_count, 1)
    binary = arguments.build_directory / "spotps"
    with PinnedCluster(binary, directory, case.transport == "tls") as cluster:
        cluster.start_node("coordinator", other_cores, 7001)
        servers = [cluster.start_node("server", cores[index * case.core_count:][:case.core_count],
                                      7100 + index, f"--machine=machine-{index}")
                   for index in range(SERVER_COUNT)]
        for _ in range(arguments.workers):
            cluster.start_process("worker", other_cores,
                                  arguments.build_directory / "pull_push_worker", key_path,
                                  case.keys_per_push, PIPELINE_DEPTH)
        submitter = cluster.start_process(
            "operator", other_cores, binary, "submit", "--model=custom", "--no-in-flight-limit",
            "--table=weights:float32:1:adagrad", f"--servers={SERVER_COUNT}",
            f"--shards={arguments.shards}", f"--partitions={partition_count}",
            f"--clocks={clock_count}", f"--output={directory}/out")
        if submitter.wait(TIMEOUT_SECONDS) != 0:
            sys.exit((directory / "log").read_text()[-4000:])
        pid = servers[0].pid
        server_seconds = read_cpu_seconds(f"/proc/{pid}/stat")
        loop_seconds = read_cpu_seconds(f"/proc/{pid}/task/{pid}/stat")
    push_count = partition_count * clock_count
    model_directory = directory / "out/model"
    check_answer(spotps.load_model(model_directory), model_directory, key_path, push_count,
                 case.keys_per_push)
    seconds = json.loads((directory / "out/report.json").read_text())["training_seconds"]
    return (f"{push_count / seconds:.0f} pushes/s; CPU us per push: server "
            f"{server_seconds / push_count * 1e6:.0f}, loop {loop_seconds / push_count * 1e6:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=CACHE_DIRECTORY,
                        help="for 256 MB of cached keys and for the job's files")
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--cores", type=int, nargs="+", default=[2, 4, 8], help="of each server")
    parser.add_argument("--keys-per-push", type=int, nargs="+", default=[2000, 25_000],
                        help="divisors of 32,000,000")
    parser.add_argument("--transports", nargs="+", choices=["tcp", "tls"], default=["tcp", "tls"])
    parser.add_argument("--keys-per-core", type=int, default=60_000_000,
                        help="pushed keys of a job, for each core of a server")
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--shards", type=int, default=24)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for values in itertools.product(arguments.keys_per_push, arguments.transports, arguments.cores):
        case = Case(*values)
        with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory:
            result = measure_case(arguments, case, Path(directory))
        print(f"{case.keys_per_push} keys, {case.transport}, {case.core_count} cores: {result}",
              flush=True)


if __name__ == "__main__":
    main()
