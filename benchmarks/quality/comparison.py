"""Trains one case on a real local cluster under revocations, and compares it with references."""

import json
import shutil
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.common import SPOTPS_BINARY, run_command
from benchmarks.quality.cases import Case
from benchmarks.quality.datasets import Floats
from benchmarks.quality.references import (format_job_setting, predict_with_vowpal_wabbit,
                                           read_rows, train_sequential_models,
                                           tune_sequential_model)

MIN_KEPT_GAIN_PERCENT = 98
MAX_CALIBRATION_ERROR = 0.03
SUITES_WITHOUT_BASELINE = ("delay", "hourly", "weights", "large", "stress")
FAULT_KINDS = ("warn", "kill", "silence")


@dataclass(frozen=True)
class Result:
    """One cluster's model beside the references. Losses are held-out log-losses, or RMSEs."""

    loss: float
    sequential_loss: float
    constant_loss: float
    baseline_loss: float | None  # Vowpal Wabbit's, or for mf that of user and item offsets.
    calibration_ratio: float  # The mean prediction over the sequential model's.
    # The same for a sequential model with the job's hyperparameters, if the case checks it.
    matched_calibration_ratio: float | None
    label_ratio: float  # The mean prediction over the mean held-out label.
    revocation_count: int
    wall_seconds: float

    def get_excess_percent(self) -> float:
        return 100 * (self.loss / self.sequential_loss - 1)

    def get_kept_gain_percent(self) -> float:
        return 100 * (self.constant_loss - self.loss) / (self.constant_loss - self.sequential_loss)

    def list_misses(self, case: Case) -> list[str]:
        if case.max_excess_percent is None:
            return []
        is_missed = {
            "excess": self.get_excess_percent() > case.max_excess_percent,
            "gain": case.model != "mf" and self.get_kept_gain_percent() < MIN_KEPT_GAIN_PERCENT,
            "baseline": self.baseline_loss is not None and self.loss > self.baseline_loss,
            "calibration": (case.checks_calibration
                            and abs(self.calibration_ratio - 1) > MAX_CALIBRATION_ERROR),
            "matched-calibration": (
                self.matched_calibration_ratio is not None
                and abs(self.matched_calibration_ratio - 1) > MAX_CALIBRATION_ERROR),
        }
        return [name for name in is_missed if is_missed[name]]


def write_scenario(worker_count: int, path: Path) -> None:
    """Revokes 1% of the fleet, at least one worker, every second (under 8 workers: every 4 s)."""
    period_seconds = 3 if worker_count >= 8 else 12
    lines = ["restart_delay_seconds = 1"]
    for index, kind in enumerate(FAULT_KINDS):
        lines += ["[[fault]]", f'kind = "{kind}"', f"count = {max(worker_count // 100, 1)}",
                  f"at_seconds = {index * period_seconds / len(FAULT_KINDS)}",
                  f"every_seconds = {period_seconds}"]
    path.write_text("\n".join(lines) + "\n")


def train_model(binary: Path, model: str, worker_count: int, output_directory: Path,
                *arguments: object) -> Any:
    """Trains under revocations, and returns the job's report."""
    scenario_path = output_directory.with_suffix(".toml")
    write_scenario(worker_count, scenario_path)
    run_command(sys.executable, "-m", "spotps.faults", scenario_path, "--",
                binary, "train", "--model", model, "--workers", worker_count,
                "--servers", max(worker_count // 100, 3), "--output", output_directory,
                *arguments, is_quiet=True)
    return json.loads((output_directory / "report.json").read_text())


def compute_log_loss(predictions: Floats, labels: Floats) -> float:
    probabilities = np.clip(predictions, 1e-7, 1 - 1e-7)
    return -float(np.mean(labels * np.log(probabilities) + (1 - labels) * np.log1p(-probabilities)))


class Comparison:
    """A case with its inputs and references."""

    def __init__(self, case: Case, directory: Path, cache_directory: Path,
                 reference_binary: Path | None = None) -> None:
        """A cluster of reference_binary, if given, replaces all the references."""
        self.case = case
        self.directory = directory
        self.cache_directory = cache_directory
        self.inputs = case.prepare_inputs(directory)
        self.labels = np.array([label for label, _ in read_rows(self.inputs.held_out)])
        self.baseline_loss = None
        self.checks_matched_calibration = case.checks_calibration and not reference_binary
        if reference_binary:
            predictions, _, _ = self.train_and_predict(reference_binary, 8, [])
            constants = np.full_like(self.labels, np.maximum(self.labels, 0).mean())
            self.sequential = {"loss": self.compute_loss(predictions),
                               "base_loss": self.compute_loss(constants),
                               "mean_prediction": predictions.mean()}
            return
        self.sequential = self.compute_once(
            "sequential", lambda: tune_sequential_model(case.model, self.inputs))
        if case.model == "mf":
            self.baseline_loss = self.compute_once(
                "offsets", lambda: tune_sequential_model("offsets", self.inputs)["loss"])
        elif shutil.which("vw") and case.suite not in SUITES_WITHOUT_BASELINE:
            self.baseline_loss = self.compute_once(
                "vw", lambda: self.compute_loss(predict_with_vowpal_wabbit(self.inputs)))

    def compute_once(self, name: str, compute: Callable[[], Any]) -> Any:
        path = self.cache_directory / f"{self.case.get_name().replace('/', ' ')} {name}.json"
        if not path.exists():
            self.cache_directory.mkdir(parents=True, exist_ok=True)
            path.write_text(json.dumps(compute()))
        return json.loads(path.read_text())

    def compute_loss(self, predictions: Floats) -> float:
        if self.case.model == "mf":
            return float(np.sqrt(np.mean((predictions - self.labels) ** 2)))
        return compute_log_loss(predictions, np.maximum(self.labels, 0))

    def train_and_predict(self, binary: Path, worker_count: int,
                          train_options: list[str]) -> tuple[Floats, Any, Any]:
        """Returns the predictions for the held-out rows, the job's report and its model.json."""
        arguments = ["--data", self.inputs.training, *train_options]
        with tempfile.TemporaryDirectory(dir=self.directory) as run_directory:
            if self.inputs.initial:
                train_model(binary, self.case.model, 8, Path(run_directory, "initial"),
                            "--data", self.inputs.initial)
                arguments += ["--init-model", f"{run_directory}/initial/model"]
            report = train_model(binary, self.case.model, worker_count,
                                 Path(run_directory, "output"), *arguments)
            output = run_command(binary, "predict", "--data", self.inputs.held_out,
                                 "--model", f"{run_directory}/output/model", is_quiet=True)
            manifest = json.loads(Path(run_directory, "output/model/model.json").read_text())
        return np.array(output.split(), dtype=np.float64), report, manifest

    def compute_matched_calibration(self, predictions: Floats, manifest: Any) -> float | None:
        if not self.checks_matched_calibration:
            return None
        setting = format_job_setting(manifest["tables"][0]["spec"]["column_groups"])
        matched = self.compute_once(
            setting, lambda: train_sequential_models(self.case.model, self.inputs, [setting]))
        return float(predictions.mean() / matched["mean_prediction"])

    def run_cluster(self, worker_count: int, passes_validation: bool,
                    train_options: list[str]) -> Result:
        """The job sees the held-out rows only if passes_validation, and then with 0/1 labels."""
        validation = ["--validation", self.inputs.held_out.replace(",soft_labels=1", "")]
        predictions, report, manifest = self.train_and_predict(
            SPOTPS_BINARY, worker_count, train_options + validation * passes_validation)
        return Result(self.compute_loss(predictions), self.sequential["loss"],
                      self.sequential["base_loss"], self.baseline_loss,
                      predictions.mean() / self.sequential["mean_prediction"],
                      self.compute_matched_calibration(predictions, manifest),
                      predictions.mean() / np.maximum(self.labels, 0).mean(),
                      report["revocation_count"], report["wall_seconds"])
