"""Trains one case on a real local cluster under revocations, and sequentially."""

import argparse
import hashlib
import json
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from benchmarks.common import BUILD_DIRECTORY, CACHE_DIRECTORY, SPOTPS_BINARY, run_command
from benchmarks.quality.cases import Case, Inputs

MIN_KEPT_GAIN_PERCENT = 98
FAULT_KINDS = ("warn", "kill", "silence")


@dataclass(frozen=True)
class Losses:
    """Held-out losses of the cluster's model, the best sequential run and the best constant."""

    cluster: float
    sequential: float
    constant: float

    def get_excess_percent(self) -> float:
        return 100 * (self.cluster / self.sequential - 1)

    def get_kept_gain_percent(self) -> float:
        return 100 * (self.constant - self.cluster) / (self.constant - self.sequential)

    def meets_limits(self, case: Case) -> bool:
        """On a tiny input the sequential run's gain can be negative."""
        max_lost_gain = (1 - MIN_KEPT_GAIN_PERCENT / 100) * abs(self.constant - self.sequential)
        return self.get_excess_percent() <= case.max_excess_percent and (
            case.model == "mf" or self.cluster - self.sequential <= max_lost_gain)


def add_directory_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cache", type=Path, default=CACHE_DIRECTORY / "quality",
                        help="directory of the sequential results")
    parser.add_argument("--scratch", type=Path, help="directory for the clusters' files")


def compute_reference(case: Case, inputs: Inputs, cache_directory: Path) -> Any:
    arguments = case.make_reference_arguments(inputs)
    cache_key = str([case.get_name(), case.list_reference_settings()])
    path = cache_directory / f"{hashlib.sha256(cache_key.encode()).hexdigest()[:16]}.json"
    if not path.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        path.write_bytes(run_command(BUILD_DIRECTORY / "sequential_reference", *arguments,
                                     is_quiet=True))
    return json.loads(path.read_text())


def write_scenario(case: Case, path: Path) -> None:
    """Revokes 1% of the fleet, at least one worker, every second (under 8 workers: every 4 s)."""
    period_seconds = 3 if case.worker_count >= 8 else 12
    lines = ["restart_delay_seconds = 1"]
    for index, kind in enumerate(FAULT_KINDS):
        lines += ["[[fault]]", f'kind = "{kind}"', f"count = {max(case.worker_count // 100, 1)}",
                  f"at_seconds = {index * period_seconds / len(FAULT_KINDS)}",
                  f"every_seconds = {period_seconds}"]
    path.write_text("\n".join(lines) + "\n")


def train_model(case: Case, output_directory: Path, *arguments: str) -> Any:
    """Returns the job's report."""
    scenario_path = output_directory.with_suffix(".toml")
    write_scenario(case, scenario_path)
    run_command(sys.executable, "-m", "spotps.faults", str(scenario_path), "--",
                SPOTPS_BINARY, "train", "--model", case.model, "--workers", str(case.worker_count),
                "--servers", str(max(case.worker_count // 100, 3)),
                "--output", str(output_directory), *arguments, is_quiet=True)
    return json.loads((output_directory / "report.json").read_text())


def train_case(case: Case, inputs: Inputs, directory: Path) -> Any:
    arguments = ["--data", inputs.training, "--validation", inputs.validation]
    if inputs.initial:
        train_model(replace(case, worker_count=8), directory / "initial", "--data", inputs.initial)
        arguments += ["--init-model", str(directory / "initial" / "model")]
    return train_model(case, directory / "output", *arguments)


@contextmanager
def prepare_case(case: Case, scratch_directory: Path | None) -> Iterator[tuple[Inputs, Path]]:
    """Yields the case's inputs and a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="spotps-quality-", dir=scratch_directory) as path:
        yield case.prepare_inputs(Path(path)), Path(path)


def run_case(case: Case, options: argparse.Namespace) -> tuple[Losses, Any]:
    """options has those of add_directory_options. Returns the losses and the job's report."""
    with prepare_case(case, options.scratch) as (inputs, directory):
        reference = compute_reference(case, inputs, options.cache)
        report = train_case(case, inputs, directory)
    loss = report["validation_rmse" if case.model == "mf" else "validation_log_loss"]
    return Losses(loss, reference["loss"], reference["base_loss"]), report
