"""Records jobs under faults and checks their histories. Exits with 1 if a guarantee is violated."""

import argparse
import itertools
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from . import volatile_disk
from .checker import check_history, summarize_history
from .job_sequence import JobSequence
from .recording import Interruption, Recording, RunSpec
from .restore_sequence import RestoreSequence
from .split_sequence import PausedSplitSequence, SplitSequence
from .workload import WIDE_DIMENSION

# These have no scenario file: they run consecutive jobs on separately started nodes.
SEQUENCE_SCENARIOS = {"lifecycle": JobSequence, "runs": JobSequence, "splits": SplitSequence,
                      "paused_splits": PausedSplitSequence, "restores": RestoreSequence}
POWER_SCENARIOS = ("power_losses", "power_loss_restores")
SCENARIOS = ("workers", "processes", "cuts", "disks", "restarts", "overlaps", "checkpoints",
             "slow_server", "coordinator_pauses", "failovers", "large_updates", "small_disks",
             "degraded", "overlaps_with_quorum", *SEQUENCE_SCENARIOS, "zones", "three_replicas",
             "restarts_in_place", "log_only_overlaps", "zones_with_snapshots", "mass_revocations",
             "total_revocations", "zone_returns", "wide_rows", *POWER_SCENARIOS)
SHORT_CHECKPOINT_INTERVAL_MS = 200
LARGE_UPDATE_PROBABILITY = 0.1
SMALL_DISK_BYTES = 512 << 20
# Each job lasts about as long as its scenario, and a tighter bound makes clocks slower.
CLOCK_COUNTS_BY_BOUND = {0: 200, 1: 330, 3: 400}
INITIAL_RUN = RunSpec("restarts", seed=0, staleness_bound=3, uses_tls=False, clock_count=30)
MAX_PRINTED_VIOLATIONS_PER_KIND = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/check-history", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "build/spotps")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--bounds", nargs="+", type=int, choices=CLOCK_COUNTS_BY_BOUND,
                        default=list(CLOCK_COUNTS_BY_BOUND))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1],
                        help="each seed runs every scenario with every bound; TLS alternates")
    parser.add_argument("--checkpoint-interval-ms", type=int,
                        help="overrides the checkpoint interval of every scenario")
    parser.add_argument("--jobs", type=int, default=6, help="the number of concurrent clusters")
    parser.add_argument("--directory", type=Path,
                        help="the parent of the runs' files, which are kept after a violation")
    return parser.parse_args()


def add_power_losses(spec: RunSpec) -> RunSpec:
    spec = replace(spec, clock_count=spec.clock_count // 2, dimension=WIDE_DIMENSION,
                   loses_power=True, checkpoint_interval_ms=5 * SHORT_CHECKPOINT_INTERVAL_MS,
                   min_merge_count=1)
    if spec.scenario == "power_loss_restores":
        return replace(spec, server_count=6,
                       train_options=("--zones=3", "--replicas=3", "--snapshot-interval-seconds=1"),
                       interruptions=tuple(Interruption("training", True, fraction, True)
                                           for fraction in (0.35, 0.7)))
    return replace(spec, large_update_probability=LARGE_UPDATE_PROBABILITY / 2,
                   expected_log_pattern="takes back",
                   interruptions=(*(Interruption("training", True, fraction)
                                    for fraction in (0.2, 0.45, 0.5, 0.8)),
                                  Interruption("export", True)))


def make_run_spec(scenario: str, bound: int, seed: int, initial_model: Path) -> RunSpec:
    bound_index = list(CLOCK_COUNTS_BY_BOUND).index(bound)
    spec = RunSpec(scenario, seed * 10 + bound, bound,
                   uses_tls=(seed + bound_index + SCENARIOS.index(scenario)) % 2 == 1,
                   clock_count=CLOCK_COUNTS_BY_BOUND[bound])
    if scenario == "mass_revocations":
        return replace(spec, clock_count=spec.clock_count * 3 // 2, min_silent_worker_count=7)
    if scenario == "total_revocations":
        return replace(spec, clock_count=spec.clock_count // 2, min_silent_worker_count=8)
    if scenario == "overlaps":
        return replace(spec, clock_count=spec.clock_count // 2)
    if scenario == "checkpoints":
        return replace(spec, checkpoint_interval_ms=SHORT_CHECKPOINT_INTERVAL_MS,
                       interruptions=(Interruption("training", True, clock_fraction=0.7),))
    if scenario == "failovers":
        return replace(spec, clock_count=spec.clock_count * 3 // 2)
    if scenario == "large_updates":
        return replace(spec, large_update_probability=LARGE_UPDATE_PROBABILITY,
                       interruptions=(Interruption("training", True, clock_fraction=0.8),))
    if scenario == "small_disks":
        return replace(spec, clock_count=spec.clock_count // 2,
                       large_update_probability=LARGE_UPDATE_PROBABILITY,
                       server_disk_bytes=SMALL_DISK_BYTES)
    if scenario == "restarts_in_place":
        return replace(spec, clock_count=spec.clock_count // 2,
                       large_update_probability=LARGE_UPDATE_PROBABILITY,
                       expected_log_pattern="takes back [1-9]")
    if scenario == "log_only_overlaps":
        return replace(spec, clock_count=spec.clock_count // 2,
                       large_update_probability=LARGE_UPDATE_PROBABILITY,
                       checkpoint_interval_ms=5 * SHORT_CHECKPOINT_INTERVAL_MS,
                       interruptions=(Interruption("training", True, clock_fraction=0.9),),
                       expected_log_pattern="takes back")
    if scenario == "zones_with_snapshots":
        return replace(spec, clock_count=spec.clock_count // 2, server_count=6,
                       checkpoint_interval_ms=SHORT_CHECKPOINT_INTERVAL_MS,
                       train_options=("--zones=3", "--replicas=3",
                                      "--snapshot-interval-seconds=0.5"))
    if scenario == "zones":
        return replace(spec, server_count=6, train_options=("--zones=3",))
    if scenario == "zone_returns":
        return replace(spec, server_count=6, train_options=("--zones=3",),
                       large_update_probability=LARGE_UPDATE_PROBABILITY,
                       expected_log_pattern="takes back [1-9]")
    if scenario == "three_replicas":
        return replace(spec, server_count=5, train_options=("--replicas=3",))
    if scenario == "wide_rows":
        return replace(spec, clock_count=spec.clock_count // 2, dimension=WIDE_DIMENSION,
                       checkpoint_interval_ms=5 * SHORT_CHECKPOINT_INTERVAL_MS, min_merge_count=1)
    if scenario in POWER_SCENARIOS:
        return add_power_losses(spec)
    if scenario != "restarts":
        return spec
    kills_everything = (seed + bound_index) // 2 % 2 == 1
    return replace(spec, clock_count=spec.clock_count // 2, initial_model=initial_model,
                   interruptions=(Interruption("warm_start", kills_everything),
                                  Interruption("training", True, clock_fraction=0.3),
                                  Interruption("training", True, clock_fraction=0.6),
                                  Interruption("export", kills_everything)))


def check_run(spec: RunSpec, binary: Path, parent_directory: Path) -> bool:
    """Prints the run's result and returns whether it passed."""
    start_time = time.monotonic()
    directory = parent_directory / spec.get_name()
    if spec.scenario in SEQUENCE_SCENARIOS:
        sequence = SEQUENCE_SCENARIOS[spec.scenario](spec, binary, directory)
        sequence.run_and_check_jobs()
        violations, notes = sequence.violations, sequence.notes
    else:
        recording = Recording(spec, binary, directory)
        has_finished = recording.run_job()
        violations = recording.violations
        if has_finished:
            violations += check_history(recording.history, spec.scenario != "overlaps")
        notes = [summarize_history(recording.history), *recording.notes]
    lines = [f"{'FAIL' if violations else 'ok'} {spec.get_name()} in "
             f"{time.monotonic() - start_time:.0f} s: " + "; ".join(notes)]
    for kind, count in Counter(violation.kind for violation in violations).items():
        descriptions = [item.description for item in violations if item.kind == kind]
        lines += [f"  {kind} (1 of {count}): {description}"
                  for description in descriptions[:MAX_PRINTED_VIOLATIONS_PER_KIND]]
    print("\n".join(lines), flush=True)
    if not violations and spec != INITIAL_RUN:
        shutil.rmtree(directory)
    return not violations


def main() -> None:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="spotps-history-", dir=arguments.directory)).resolve()
    check_spec = partial(check_run, binary=arguments.binary.resolve(), parent_directory=directory)
    initial_model = directory / INITIAL_RUN.get_name() / "out" / "model"
    specs = [make_run_spec(scenario, bound, seed, initial_model) for seed, scenario, bound
             in itertools.product(arguments.seeds, arguments.scenarios, arguments.bounds)]
    if not volatile_disk.is_supported() and any(spec.loses_power for spec in specs):
        print(f"skipped {' and '.join(POWER_SCENARIOS)}, which require root and a loop device")
        specs = [spec for spec in specs if not spec.loses_power]
    if arguments.checkpoint_interval_ms:
        specs = [replace(spec, checkpoint_interval_ms=arguments.checkpoint_interval_ms)
                 for spec in specs]
    results = [check_spec(INITIAL_RUN)] if "restarts" in arguments.scenarios else []
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results += executor.map(check_spec, specs)
    if not all(results):
        sys.exit(f"{results.count(False)} of {len(results)} runs failed; see {directory}")
    shutil.rmtree(directory)
    print(f"all {len(results)} runs passed")


if __name__ == "__main__":
    main()
