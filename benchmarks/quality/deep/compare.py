"""Compares `spotps train --model dcn`, under revocations, cold and warm, with the frozen results of
reference.py. Prints a Markdown table. Exits with 1 if the mean over a case's seeds misses a limit.
"""

import argparse
import json
import re
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from benchmarks.common import SPOTPS_BINARY, run_command
from benchmarks.quality.comparison import MAX_CALIBRATION_ERROR, compute_log_loss, train_model
from benchmarks.quality.deep.cases import DAY_NAMES, RESULTS_PATH, Case
from benchmarks.quality.references import read_rows

MAX_EXCESS_PERCENT = 0.2
MIN_KEPT_GAIN_PERCENT = 90


class Result(NamedTuple):
    fm_loss: float
    sequential_loss: float
    loss: float
    calibration_ratio: float  # The mean prediction over the sequential model's.
    label_ratio: float  # The mean prediction over the mean held-out label.

    def list_misses(self) -> list[str]:
        is_missed = {"excess": self.get_excess_percent() > MAX_EXCESS_PERCENT,
                     "gain": self.fm_loss - self.loss
                     < MIN_KEPT_GAIN_PERCENT / 100 * (self.fm_loss - self.sequential_loss),
                     "calibration": abs(self.calibration_ratio - 1) > MAX_CALIBRATION_ERROR}
        return [name for name in is_missed if is_missed[name]]

    def get_excess_percent(self) -> float:
        return 100 * (self.loss / self.sequential_loss - 1)

    def print_row(self, name: str) -> None:
        gain = self.fm_loss - self.sequential_loss
        kept_gain = f"{100 * (self.fm_loss - self.loss) / gain:.0f}%" if gain > 0 else ""
        print(f"| {name} | {self.fm_loss:.5f} | {self.sequential_loss:.5f} | {self.loss:.5f} "
              f"| {self.get_excess_percent():+.2f}% | {kept_gain} | {self.calibration_ratio:.3f} "
              f"| {self.label_ratio:.3f} | {' '.join(self.list_misses())} |", flush=True)


def run_case(case: Case, references: list[Any], options: argparse.Namespace) -> Iterator[Result]:
    """Yields a result for each day."""
    with tempfile.TemporaryDirectory(prefix="spotps-quality-", dir=options.scratch) as directory:
        warm_options: list[object] = []
        for day, reference in enumerate(references):
            output_directory = Path(directory, DAY_NAMES[day])
            train_model(SPOTPS_BINARY, "dcn", options.workers, output_directory, "--data",
                        case.get_training_location(day), *warm_options, *options.train_options)
            warm_options = ["--init-model", output_directory / "model"]
            held_out = case.get_held_out_location(day)
            output = run_command(SPOTPS_BINARY, "predict", "--data", held_out,
                                 "--model", output_directory / "model", is_quiet=True)
            predictions = np.array(output.split(), dtype=np.float64)
            labels = np.array([label for label, _ in read_rows(held_out)])
            if abs(labels.mean() / reference["mean_label"] - 1) > 1e-4:
                sys.exit(f"the mean label of {held_out} is {labels.mean()}, but the reference's "
                         f"was {reference['mean_label']}: the generator has changed")
            yield Result(reference["fm_log_loss"], reference["log_loss"],
                         compute_log_loss(predictions, labels),
                         predictions.mean() / reference["mean_prediction"],
                         predictions.mean() / labels.mean())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--match", default="", help="a regular expression for the cases' names")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--scratch", type=Path, help="directory for the clusters' files")
    parser.add_argument("train_options", nargs="*", help="after --: more options for `train`")
    options = parser.parse_args()
    references = json.loads(RESULTS_PATH.read_text())
    names = [name for name in references if re.search(options.match, name)]
    if not names:
        sys.exit(f"--match {options.match!r} selects none of {', '.join(references)}")
    print("| Case | fm | Sequential | Cluster | Excess | Gain kept | Calibration | Over labels "
          "| Misses |\n" + "|---" * 9 + "|")
    groups: dict[str, list[Result]] = defaultdict(list)
    for name in names:
        case = Case.parse_name(name)
        for day_name, result in zip(DAY_NAMES, run_case(case, references[name], options)):
            result.print_row(f"{name}, {day_name}")
            groups[f"{case.generator},rows={case.row_count}, {day_name}"].append(result)
    means = {name: Result(*np.mean(results, axis=0)) for name, results in groups.items()}
    for name, mean in means.items():
        mean.print_row(f"**{name}, mean of {len(groups[name])}**")
    sys.exit(1 if any(mean.list_misses() for mean in means.values()) else 0)


if __name__ == "__main__":
    main()
