"""Measures the commit rate of a local cluster while one server's machine is degraded.

Workers run an integer job with emulated compute under the fault tool. Each case prints the rate
during the fault relative to the rate before it, and the longest time without a commit.
"""

import argparse
import itertools
import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.common import SPOTPS_BINARY, run_command
from benchmarks.failover import read_commits

WORKER_COUNT = 16
SERVER_COUNT = 4
UNIT_SECONDS = 0.1
BASELINE_SECONDS = 5
FLAPPING = {"every_seconds": 1.5, "duration_seconds": 1.2, "keeps_targets": True}
# A server receives about 3 MB/s, and writes about as much.
FAULTS: dict[str, dict[str, Any]] = {
    "silent": {"kind": "cut"},
    "slow-disk": {"kind": "slow_disk", "megabytes_per_second": 0.5},
    "slow-link": {"kind": "slow_link", "megabytes_per_second": 0.75},
    "packet-loss": {"kind": "lossy_link", "loss": 0.3},
    "long-stops": {"kind": "pause", **FLAPPING},
    "short-stops": {"kind": "pause", **FLAPPING, "every_seconds": 0.5, "duration_seconds": 0.4},
    "flapping-link": {"kind": "cut", **FLAPPING},
    "crash-loop": {"kind": "cut", **FLAPPING},  # With a kill, whose TCP resets the cut hides.
}


def format_fault(fault: dict[str, Any]) -> str:
    return "[[fault]]\n" + "".join(f"{key} = {json.dumps(fault[key])}\n" for key in fault)


def measure_case(name: str, has_coordinator: bool, arguments: argparse.Namespace) -> str:
    target: dict[str, Any] = \
        {"active": True} if has_coordinator else {"indexes": [SERVER_COUNT - 1]}
    fault = {**FAULTS[name], "role": "machine", "at_seconds": BASELINE_SECONDS} | target
    faults = [fault]
    if name == "crash-loop":
        faults.append({**fault, "kind": "kill", "at_seconds": BASELINE_SECONDS + 0.2})
        del faults[-1]["duration_seconds"]
    seconds = BASELINE_SECONDS + arguments.seconds
    with tempfile.TemporaryDirectory(prefix="spotps-") as directory_name:
        directory = Path(directory_name)
        (directory / "scenario.toml").write_text(
            f"warm_up_seconds = 3\nduration_seconds = {seconds}\nrestart_delay_seconds = 0\n" +
            "".join(map(format_fault, faults)))
        run_command(sys.executable, "-m", "spotps.faults", directory / "scenario.toml", "--",
                    arguments.binary, "train", "--model=integer", "--keys=4000000",
                    "--keys-per-unit=1500", f"--workers={WORKER_COUNT}",
                    f"--partitions={2 * WORKER_COUNT}", f"--servers={SERVER_COUNT}",
                    f"--clocks={round((seconds + 5) / (2 * UNIT_SECONDS))}",
                    f"--compute-time-ms={round(1000 * UNIT_SECONDS)}",
                    f"--output={directory / 'out'}", is_quiet=True)
        start_time = json.loads((directory / "out.faults/faults.json").read_text())["start_time"]
        times = read_commits(directory / "out.faults/traces")["ended"] - start_time
        logs = sorted(line for path in directory.glob("out/logs/coordinator-*")
                      for line in path.read_text().splitlines())
    normal_rate = np.count_nonzero((times > 0) & (times <= BASELINE_SECONDS)) / BASELINE_SECONDS
    times = times[(times > BASELINE_SECONDS) & (times <= seconds)]
    lines = [f"{name + (', active coordinator' if has_coordinator else ''):36}"
             f"{len(times) / arguments.seconds / normal_rate:5.0%} of the normal rate, longest gap "
             f"{np.diff([BASELINE_SECONDS, *times, seconds]).max():.2f} s"]
    if arguments.logs:
        lines += [*logs, f"units in each second: {np.bincount(times.astype(int)).tolist()}"]
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seconds", type=float, default=60, help="the duration of each fault")
    parser.add_argument("--jobs", type=int, default=4, help="the number of concurrent clusters")
    parser.add_argument("--binary", type=Path, default=SPOTPS_BINARY)
    parser.add_argument("--logs", action="store_true", help="prints the coordinators' logs")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for result in executor.map(lambda case: measure_case(case[0], case[1], arguments),
                                   itertools.product(arguments.faults, (False, True))):
            print(result, flush=True)


if __name__ == "__main__":
    main()
