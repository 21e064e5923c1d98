"""Counts the sound nights that the quality gate refuses, and the broken ones that it publishes.

Each series is a first night and warm starts from its model, on click logs with planted effects.
"""

import argparse
import concurrent.futures
import dataclasses
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import spotps
from benchmarks.common import SPOTPS_BINARY

CARDINALITIES = (100, 30, 300)
EFFECT_STDDEVS = (0.9, 0.4, 0.3)
SAMPLING_RATE = 0.05
ROW_COUNT = 60_000
VALIDATION_ROW_COUNT = 30_000
NETWORK = ["--model=dcn", "--hidden-units=32,16"]
CUSTOM = ["--model=custom", "--table=weights:float32:2:adagrad:learning_rate=0.3",
          "--unit-size=500"]
SEVERAL_LABELS = "--label-column=label,conversion"
MODELS = {
    "lr": ["--model=lr"],
    "fm": ["--model=fm"],
    "mf": ["--model=mf", "--epochs=2"],
    "dcn": NETWORK,
    "dcn, 2 labels": [*NETWORK, SEVERAL_LABELS],
    "custom": CUSTOM,
    "custom, 2 labels": [*CUSTOM, SEVERAL_LABELS],
    "custom, loss only": [*CUSTOM, "--max-regression=0.1"],
}
WEIGHTINGS: dict[str, list[str]] = {
    "none": [],
    "log-normal": ["--weight-column=w"],
    "sampled": [f"--negative-sampling-rate={SAMPLING_RATE}",
                f"--validation-negative-sampling-rate={SAMPLING_RATE}"],
}


@dataclasses.dataclass(frozen=True)
class Night:
    """A change applies to the last label. A validation_change of None omits --validation."""

    name: str
    is_sound: bool
    change: str = ""
    validation_change: str | None = ""
    is_warm: bool = True
    row_count: int = ROW_COUNT
    validation_row_count: int = VALIDATION_ROW_COUNT
    arguments: tuple[str, ...] = ()


NIGHTS = [
    Night("first", True, is_warm=False),
    Night("first, no validation", True, validation_change=None, is_warm=False),
    Night("same", True),
    Night("same, no validation", True, validation_change=None),
    Night("few validation rows", True, validation_row_count=200),
    Night("few rows", True, row_count=500),
    Night("lower rate", True, "lower rate", "lower rate"),
    Night("new values, no validation", True, "new values", None),
    Night("all effects changed", True, "new effects", "new effects"),
    Night("first, inverted", False, "inverted", is_warm=False),
    Night("shuffled", False, "shuffled"),
    Night("shuffled, no validation", False, "shuffled", None),
    Night("shuffled, also validation", False, "shuffled", "shuffled"),
    Night("inverted", False, "inverted"),
    Night("all 0, no validation", False, "zeros", None),
    Night("all 0, also validation", False, "zeros", "zeros"),
    Night("main column dropped", False, arguments=("--ignore-columns=c0",)),
]


@dataclasses.dataclass(frozen=True)
class Series:
    model: str
    weighting: str
    seed: int

    def write_rows(self, path: Path, row_count: int, change: str, seed: int) -> Path:
        generator = np.random.default_rng([self.seed, seed])
        is_sampled = self.weighting == "sampled"
        draw_count = row_count * (15 if is_sampled else 1)
        values = [generator.integers(size, size=draw_count) for size in CARDINALITIES]
        names = ["label", "conversion"] if SEVERAL_LABELS in MODELS[self.model] else ["label"]
        columns: dict[str, NDArray[Any]] = {}
        for name, bias in zip(names, [-4.5 if is_sampled else -1.8, -1.8]):
            label_change = change if name == names[-1] else ""
            effects = np.random.default_rng([self.seed, len(name), label_change == "new effects"])
            scores = sum(effects.normal(0, stddev, size)[column] for stddev, size, column
                         in zip(EFFECT_STDDEVS, CARDINALITIES, values))
            scores = bias - (label_change == "lower rate") + np.asarray(scores) * (
                -1 if label_change == "inverted" else 1)
            labels = generator.random(draw_count) < 1 / (1 + np.exp(-scores))
            if label_change == "shuffled":
                generator.shuffle(labels)
            columns[name] = (labels & (label_change != "zeros")).astype(int)
        if "conversion" in columns:
            columns["conversion"] = np.where(columns["label"], columns["conversion"].astype(str),
                                             "")
        for index, column in enumerate(values):
            columns[f"c{index}"] = column + 1000 * (change == "new values") * (column % 3 == 0)
        if self.weighting == "log-normal":
            columns["w"] = generator.lognormal(0, 1, draw_count).round(3)
        is_kept = (columns["label"] == 1) | (
            generator.random(draw_count) < (SAMPLING_RATE if is_sampled else 1))
        rows = zip(*(column[is_kept].tolist() for column in columns.values()))
        path.write_text("\n".join([",".join(columns), *(",".join(map(str, row)) for row in rows)]))
        return path

    def has_night(self, night: Night) -> bool:
        """Only held-out rows show a custom model's quality."""
        return not self.model.startswith("custom") or night.validation_change is not None

    def run_night(self, directory: Path, index: int) -> dict[str, Any]:
        """Returns the report."""
        night = NIGHTS[index]
        output = directory / f"out-{index}"
        data = self.write_rows(directory / "data.csv", night.row_count, night.change, index)
        command: list[str | Path] = [
            SPOTPS_BINARY, "train", "--workers=1", "--servers=2", "--coordinator-count=1",
            "--dashboard=off", "--output", output, "--data", data, *MODELS[self.model],
            *WEIGHTINGS[self.weighting], *night.arguments]
        if night.validation_change is not None:
            command += ["--validation", self.write_rows(
                directory / "validation.csv", night.validation_row_count, night.validation_change,
                100 + index)]
        if night.is_warm:
            command += ["--init-model", next((directory / "out-0").glob("*model"))]
        if self.model.startswith("custom"):
            command += ["--worker-command", f"{sys.executable} -m benchmarks.gate_nights --worker "
                        + ("loss" if "loss only" in self.model else "predictions")]
        result = subprocess.run([str(part) for part in command], capture_output=True, text=True)
        if result.returncode not in (0, 3):
            raise RuntimeError(f"{self}, {night.name}: {result.stderr[-2000:]}")
        report: dict[str, Any] = json.loads((output / "report.json").read_text())
        return report

    def run_nights(self) -> list[tuple[Night, dict[str, Any]]]:
        with tempfile.TemporaryDirectory() as directory:
            return [(night, self.run_night(Path(directory), index))
                    for index, night in enumerate(NIGHTS) if self.has_night(night)]


def run_worker(reports_predictions: bool) -> None:
    """Trains logistic regression. Key 0 has the intercepts."""
    with spotps.Worker() as worker:
        for unit in worker.units():
            examples = unit.examples
            labels = examples.labels.reshape(len(examples), -1)
            logits = examples.sum_rows_by_field(unit.pull("weights", examples.distinct_keys)).sum(1)
            logits = (logits + unit.pull("weights", [0])).astype(float)[:, :labels.shape[1]]
            probabilities = 1 / (1 + np.exp(-logits))
            weights = examples.weights[:, None]
            if reports_predictions:
                unit.set_predictions(probabilities.reshape(examples.labels.shape))
            else:
                unit.set_loss(np.nansum(weights * (np.logaddexp(0, logits) - labels * logits)))
            gradients = np.zeros((len(examples), 2))
            gradients[:, :labels.shape[1]] = np.nan_to_num(weights * (probabilities - labels))
            unit.update("weights", examples.keys,
                        np.repeat(gradients, np.diff(examples.offsets), axis=0))
            unit.update("weights", [0], gradients.sum(0, keepdims=True))
            unit.push()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--jobs", type=int, default=4, help="the series that run at once")
    parser.add_argument("--worker", choices=["predictions", "loss"], help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.worker:
        return run_worker(options.worker == "predictions")
    all_series = [Series(*fields)
                  for fields in itertools.product(options.models, WEIGHTINGS, options.seeds)
                  if fields[:2] != ("mf", "sampled")]
    counts = {model: np.zeros((2, 2), int) for model in options.models}
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
        for series, results in zip(all_series, pool.map(Series.run_nights, all_series)):
            for night, report in results:
                is_wrong = (report["gate_result"] == "pass") != night.is_sound
                counts[series.model][int(night.is_sound)] += [1, is_wrong]
                if is_wrong:
                    print(series, night.name, report["gate_result"],
                          report.get("rejection_reason", ""), file=sys.stderr, flush=True)
    print("| Model | Sound nights | Refused | Broken nights | Published |\n|---|---|---|---|---|")
    for model, table in [*counts.items(), ("All", np.sum(list(counts.values()), axis=0))]:
        print(f"| {model} | {' | '.join(map(str, table[::-1].flatten()))} |")


if __name__ == "__main__":
    main()
