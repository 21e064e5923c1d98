"""What a model is compared with: tuned sequential AdaGrad, and Vowpal Wabbit's default."""

import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.common import BUILD_DIRECTORY, run_command
from benchmarks.quality.cases import Inputs
from benchmarks.quality.datasets import Floats
from benchmarks.quality.logs import generate_synthetic_lines

MF_EPOCH_COUNT = 20
# Exponents of sqrt(2), relative to a model's first setting.
GridPoint = tuple[int, ...]


def format_setting(model: str, point: GridPoint) -> str:
    """Returns a --setting of sequential_reference."""
    scales = [2 ** (exponent / 2) for exponent in point]
    numbers = [0.1 * scales[0], 1]
    if model == "fm":
        numbers += [0.03 * scales[1], scales[2] ** 4, 0.005 * scales[1], 0]
    elif model == "mf":
        numbers += [0.06 * scales[1], 0.1, 0.03, 0.02 * scales[2] ** 2]
    elif model == "offsets":
        numbers += [0, 1, 0, 0]
    return ",".join(f"{number:.4g}" for number in numbers)


def format_job_setting(column_groups: list[Any]) -> str:
    """Returns the --setting of sequential_reference for the column_groups of an lr or fm model."""
    numbers = [group[name] for group in column_groups
               for name in ("learning_rate", "initial_accumulator")]
    if len(column_groups) > 1:
        numbers += [column_groups[1]["initial_stddev"], 0]
    return ",".join(f"{number:.2g}" for number in numbers)


def train_sequential_models(model: str, inputs: Inputs, settings: list[str]) -> Any:
    """Returns the result of the setting with the lowest held-out loss."""
    has_ratings = model in ("mf", "offsets")
    data = [*([inputs.initial] if inputs.initial else []),
            inputs.reference_training or inputs.training]
    return json.loads(run_command(
        BUILD_DIRECTORY / "sequential_reference", "--model", "mf" if has_ratings else model,
        "--epochs", MF_EPOCH_COUNT if has_ratings else 1, "--data", *data,
        "--validation", inputs.held_out, "--setting", *settings, is_quiet=True))


def tune_sequential_model(model: str, inputs: Inputs) -> Any:
    """Moves to the best neighbouring setting, by the held-out loss, until none is better. Returns
    that run's result. The model "offsets" is mf without factors.
    """
    best_point: GridPoint = (0,) * (3 if model in ("fm", "mf") else 1)
    if inputs.pilot:
        best_point = tuple(tune_sequential_model(model, inputs.pilot)["point"])
    offsets = (-1, 0, 1) if len(best_point) > 1 or inputs.pilot else (-2, -1, 0, 1, 2)
    visited: set[GridPoint] = set()
    best_result: Any = None
    while True:
        points = sorted({(*best_point[:axis], best_point[axis] + offset, *best_point[axis + 1:])
                         for axis in range(len(best_point)) for offset in offsets} - visited)
        if not points:
            return best_result
        visited.update(points)
        settings = [format_setting(model, point) for point in points]
        result = train_sequential_models(model, inputs, settings)
        result["point"] = points[settings.index(result["setting"])]
        if best_result and result["loss"] >= best_result["loss"] * (1 - 2e-5):
            return min(result, best_result, key=lambda run: float(run["loss"]))
        best_point, best_result = result["point"], result


def read_rows(location: str) -> Iterator[tuple[float, bytes]]:
    """Yields each row's label, and its features as a line of Vowpal Wabbit's text format."""
    if location.startswith("synthetic:"):
        yield from map(split_libsvm_row, generate_synthetic_lines(location))
        return
    with open(location, "rb") as file:
        if not location.endswith(".csv"):
            yield from map(split_libsvm_row, file)
            return
        names = file.readline().strip().split(b",")
        label_index = names.index(b"rating" if b"rating" in names else b"label")
        template = b" ".join(name + b"=%b" for name in names if name != names[label_index]) + b"\n"
        for line in file:
            cells = line.strip().split(b",")
            yield float(cells.pop(label_index)), template % tuple(cells)


def split_libsvm_row(line: bytes) -> tuple[float, bytes]:
    label, _, features = line.partition(b" ")
    return float(label), features or b"\n"


def run_vowpal_wabbit(locations: list[str], *options: str) -> None:
    command = ["vw", "--quiet", "--loss_function", "logistic", "-d", "/dev/stdin", *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        assert process.stdin
        for location in locations:
            process.stdin.writelines((b"1 | " if label > 0 else b"-1 | ") + features
                                     for label, features in read_rows(location))
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


def predict_with_vowpal_wabbit(inputs: Inputs) -> Floats:
    """Uses the default update rule. All names are hashed, to 24 bits, because the default would
    truncate 64-bit indexes to 18 bits.
    """
    with tempfile.TemporaryDirectory() as directory:
        run_vowpal_wabbit([*([inputs.initial] if inputs.initial else []), inputs.training],
                          "--hash", "all", "-b", "24", "-f", f"{directory}/model")
        run_vowpal_wabbit([inputs.held_out], "--hash", "all", "-t", "-i", f"{directory}/model",
                          "-p", f"{directory}/scores")
        scores = np.array(Path(directory, "scores").read_bytes().split(), dtype=np.float64)
    return np.asarray(1 / (1 + np.exp(-scores)))
