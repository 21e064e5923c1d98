"""Runs scheduling experiments on a local cluster, in integer mode with emulated compute.

Checks that each run is exact and prints its figures. `compare` runs the night under all three
policies and plots them.
"""

import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from benchmarks.common import BUILD_DIRECTORY
from benchmarks.scheduling.comparison_plot import plot_comparison
from benchmarks.scheduling.remote_parquet import RemoteParquet
from benchmarks.scheduling.resource_monitor import monitor_resources, print_resource_table

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = BENCHMARK_DIRECTORY.parents[1]
KEY_COUNT = 1_000_000


@dataclass(frozen=True)
class Experiment:
    """clock_count, or else file_count of remote Parquet, makes the job outlast its scenario."""

    scenario: str
    clock_count: int = 0
    file_count: int = 0
    policy: str = "reassign"
    staleness_bound: int = 3
    worker_count: int = 800
    server_count: int = 24
    compute_time_ms: int = 250
    keys_per_unit: int = 32


EXPERIMENTS = {
    "night": Experiment("night", 1210),
    "long-night": Experiment("long-night", 3600, worker_count=970),
    "night-fixed-partitions": Experiment("night", 70, policy="fixed-partitions"),
    "night-barrier": Experiment("night", 70, policy="barrier"),
    "silent-revocations": Experiment("silent-revocations", 380),
    "slow-sets": Experiment("slow-sets", 120),
    "mass-revocation": Experiment("mass-revocation", 45),
    "one-returns": Experiment("one-returns", 25, compute_time_ms=0, keys_per_unit=4),
    "each-fault": Experiment("each-fault", 200),
    "no-faults": Experiment("no-faults", 80),
    "bound-1": Experiment("no-faults", 80, staleness_bound=1),
    "bound-0": Experiment("no-faults", 70, staleness_bound=0),
    "heavy-tail": Experiment("heavy-tail", 55),
    "soak": Experiment("soak", 480, worker_count=970),
    "remote-night": Experiment("night", file_count=50, worker_count=100, server_count=4),
    "remote-revocations": Experiment("remote-revocations", file_count=12, worker_count=100,
                                     server_count=4),
}
COMPARED_EXPERIMENTS = ["night", "night-fixed-partitions", "night-barrier"]
EXPERIMENT_GROUPS: dict[str, list[str]] = {"compare": COMPARED_EXPERIMENTS, "plot": []}


def run_experiment(name: str, arguments: argparse.Namespace, scratch_directory: Path) -> None:
    """Leaves train.log and {summary,faults,report,resources}.json in RESULTS/name."""
    experiment = EXPERIMENTS[name]
    worker_count = arguments.workers or experiment.worker_count
    compute_time_ms = arguments.compute_time_ms or experiment.compute_time_ms
    clock_count = experiment.clock_count
    if experiment.compute_time_ms > 0:
        clock_count = math.ceil(clock_count * experiment.compute_time_ms / compute_time_ms)
    binary = arguments.build / "spotps"
    output_directory, records_directory = scratch_directory / "out", scratch_directory / "records"
    results_directory = arguments.results / name
    results_directory.mkdir(parents=True, exist_ok=True)
    job_options = [f"--partitions={2 * worker_count}", f"--clocks={clock_count}",
                   f"--keys={KEY_COUNT}", f"--keys-per-unit={experiment.keys_per_unit}"]
    remote_input = None
    if experiment.file_count > 0:
        remote_input = RemoteParquet(binary, experiment.file_count, scratch_directory)
        job_options = remote_input.job_options
    command = [
        sys.executable, "-m", "spotps.faults", f"--records={records_directory}",
        BENCHMARK_DIRECTORY / "scenarios" / f"{experiment.scenario}.toml", "--",
        binary, "train", "--model=integer", *job_options, f"--workers={worker_count}",
        f"--servers={arguments.servers or experiment.server_count}",
        f"--staleness={experiment.staleness_bound}", f"--policy={experiment.policy}",
        f"--compute-time-ms={compute_time_ms}", f"--output={output_directory}"]
    print(f"== {name}", flush=True)
    with (results_directory / "train.log").open("w") as log_file:
        process = subprocess.Popen(command, stderr=log_file,
                                   env={**os.environ, "PYTHONPATH": arguments.build / "python"})
        try:
            samples = monitor_resources(process, output_directory)
        finally:
            process.terminate()
            process.wait()
    if process.returncode != 0:
        sys.exit(f"error: {name} exited with {process.returncode}; see {log_file.name}")
    for path in [output_directory / "report.json", *records_directory.glob("*.json")]:
        shutil.copy(path, results_directory)
    (results_directory / "resources.json").write_text(json.dumps(samples) + "\n")
    print_counters(results_directory)
    run = json.loads((results_directory / "faults.json").read_text())
    print_resource_table(samples, run["start_time"], run["end_time"])
    if remote_input:
        remote_input.close_store()
        remote_input.check_counts(output_directory)
        return
    subprocess.run([sys.executable, REPOSITORY_DIRECTORY / "tools" / "check_integer_sums.py",
                    output_directory, f"--binary={binary}", *job_options], check=True)


def print_counters(results_directory: Path) -> None:
    report = json.loads((results_directory / "report.json").read_text())
    summary = json.loads((results_directory / "summary.json").read_text())
    for key in ["reassignment_count", "backup_attempt_count", "rejected_push_count"]:
        print(f"{key}: {report[key]}")
    for key in ["attempts_lost_to_warnings", "units_acknowledged_while_slow",
                "acknowledged_unit_count"]:
        print(f"{key}: {summary[key]}")
    if summary["scenario_seconds"] > 0:
        print(f"commits/s: {summary['acknowledged_unit_count'] / summary['scenario_seconds']:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiments", nargs="+", choices=[*EXPERIMENTS, *EXPERIMENT_GROUPS],
                        metavar="EXPERIMENT", help=", ".join([*EXPERIMENTS, *EXPERIMENT_GROUPS]))
    parser.add_argument("--workers", type=int, help="override the experiment's worker count")
    parser.add_argument("--servers", type=int, help="override the experiment's server count")
    parser.add_argument("--compute-time-ms", type=int,
                        help="override the duration of a unit; longer units need fewer cores")
    parser.add_argument("--build", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--results", type=Path,
                        default=BUILD_DIRECTORY / "scheduling-results")
    parser.add_argument("--scratch", type=Path, help="parent directory of the cluster's files")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for choice in arguments.experiments:
        for name in EXPERIMENT_GROUPS.get(choice, [choice]):
            with tempfile.TemporaryDirectory(dir=arguments.scratch) as scratch_directory:
                run_experiment(name, arguments, Path(scratch_directory))
        if choice in EXPERIMENT_GROUPS:
            plot_path = arguments.results / "scheduling-comparison.png"
            plot_comparison({EXPERIMENTS[name].policy: arguments.results / name
                             for name in COMPARED_EXPERIMENTS}, plot_path)
            print(f"wrote {plot_path}")


if __name__ == "__main__":
    main()
