"""Times `spotps train`, from Criteo text to the exported model, and checks the model.

The job trains --model on 25M synthetic rows with default durability. All its processes
share 16 cores and the disk of --directory, where the input and the sequential reference's result
are cached. The last line of output is the throughput from the start of `train` to its exit.
Other arguments are passed to `train`.
"""

import argparse
import fcntl
import json
import os
import resource
import shutil
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.common import BUILD_DIRECTORY, SPOTPS_BINARY, limit_cores, make_parser, run_command

TRAINING_ROW_COUNT = 25_000_000
HELD_OUT_ROW_COUNT = 1_000_000
FILE_COUNT = 16
GENERATOR_OPTIONS = ["--seed", "1", "--click-rate", "0.25", "--format", "criteo"]
DEFAULT_WORKER_COUNT = 8
DEFAULT_SERVER_COUNT = 3
# The labels come from a logistic model, so the deep model is held against logistic regression.
REFERENCE_MODELS = {"lr": "lr", "fm": "fm", "dcn": "lr"}
REFERENCE_OPTIONS: dict[str, list[str]] = {"lr": [], "fm": ["--setting", "0.07,4,0.025,3,0.003,0"]}
# Over the sequential reference's loss.
MAX_LOSS_EXCESS = {"lr": 0.002, "fm": 0.005, "dcn": 0.005}


@dataclass(frozen=True)
class Dataset:
    directory: Path

    @property
    def training_directory(self) -> Path:
        return self.directory / "train"

    @property
    def held_out_path(self) -> Path:
        return self.directory / "held-out.tsv"

    def get_reference_path(self, model: str) -> Path:
        """Written last, so the presence of any reference means that the input is complete."""
        return self.directory / f"reference-{model}.json"


def create_dataset(dataset: Dataset, row_count: int) -> None:
    print(f"generating the input in {dataset.directory}", file=sys.stderr)
    shutil.rmtree(dataset.directory, ignore_errors=True)
    dataset.directory.mkdir()
    run_command(SPOTPS_BINARY, "generate", *GENERATOR_OPTIONS, "--rows", row_count,
                "--files", FILE_COUNT, "--output", dataset.training_directory)
    run_command(SPOTPS_BINARY, "generate", *GENERATOR_OPTIONS, "--rows", HELD_OUT_ROW_COUNT,
                "--held-out", "--output", dataset.held_out_path)


def create_reference(dataset: Dataset, model: str) -> None:
    print(f"training the sequential reference for {model}", file=sys.stderr)
    reference = run_command(BUILD_DIRECTORY / "sequential_reference", "--model", model,
                            *REFERENCE_OPTIONS[model], "--data", dataset.training_directory,
                            "--validation", dataset.held_out_path)
    temporary_path = dataset.get_reference_path(model).with_suffix(".tmp")
    temporary_path.write_bytes(reference)
    temporary_path.rename(dataset.get_reference_path(model))


def prepare_dataset(cache_directory: Path, row_count: int, model: str) -> Dataset:
    """Returns the dataset, written back to disk and resident in the page cache."""
    dataset = Dataset(cache_directory / f"main-job-{row_count}")
    cache_directory.mkdir(parents=True, exist_ok=True)
    with (cache_directory / "main-job.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not any(dataset.directory.glob("reference*.json")):
            create_dataset(dataset, row_count)
        if not dataset.get_reference_path(model).exists():
            create_reference(dataset, model)
    buffer = bytearray(1 << 20)
    for path in dataset.training_directory.iterdir():
        with path.open("rb", buffering=0) as input_file:
            os.fsync(input_file.fileno())
            while input_file.readinto(buffer):
                pass
    return dataset


def compute_log_loss(model_directory: Path, held_out_path: Path) -> float:
    output = run_command(SPOTPS_BINARY, "predict", "--model", model_directory,
                         "--data", held_out_path, "--format", "criteo")
    probabilities = np.array(output.split(), dtype=np.float64)
    with held_out_path.open("rb") as held_out_file:
        is_click = np.array([line.startswith(b"1") for line in held_out_file])
    if probabilities.shape != is_click.shape:
        sys.exit(f"predict printed {len(probabilities)} rows; expected {len(is_click)}")
    return float(-np.log(np.where(is_click, probabilities, 1 - probabilities)).mean())


def check_answer(dataset: Dataset, output_directory: Path, row_count: int, model: str) -> None:
    report = json.loads((output_directory / "report.json").read_text())
    reference = json.loads(dataset.get_reference_path(REFERENCE_MODELS[model]).read_text())
    log_loss = compute_log_loss(output_directory / "model", dataset.held_out_path)
    excess = log_loss / reference["loss"] - 1
    print(f"{report['example_count']} examples, {report['parameter_count']} parameters")
    print(f"held-out log-loss {log_loss:.6f}, sequential {reference['loss']:.6f} ({excess:+.3%}), "
          f"base rate {reference['base_loss']:.6f}")
    print(f"training {report['training_seconds']:.2f} s, export {report['export_seconds']:.2f} s")
    if report["example_count"] != row_count:
        sys.exit(f"example_count is {report['example_count']}; expected {row_count}")
    if not excess <= MAX_LOSS_EXCESS[model]:
        sys.exit(f"log-loss exceeds the reference by {excess:.3%}; the limit is "
                 f"{MAX_LOSS_EXCESS[model]:.1%}")


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = make_parser(__doc__, "for 7 GB of cached input and for the job's files",
                         worker_count=DEFAULT_WORKER_COUNT, server_count=DEFAULT_SERVER_COUNT)
    parser.add_argument("--model", choices=list(REFERENCE_MODELS), default="lr",
                        help="checked against its sequential training; dcn against that of lr")
    parser.add_argument("--rows", type=int, default=TRAINING_ROW_COUNT)
    return parser.parse_known_args()


def main() -> None:
    arguments, train_arguments = parse_arguments()
    dataset = prepare_dataset(arguments.directory, arguments.rows,
                              REFERENCE_MODELS[arguments.model])
    core_count = limit_cores()
    with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as run_directory:
        output_directory = Path(run_directory) / "out"
        start_cpu_seconds = get_child_cpu_seconds()
        start_time = time.monotonic()
        run_command(SPOTPS_BINARY, "train", "--data", dataset.training_directory,
                    "--format", "criteo", "--model", arguments.model,
                    "--workers", arguments.workers, "--servers", arguments.servers,
                    "--output", output_directory, *train_arguments)
        wall_seconds = time.monotonic() - start_time
        cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
        check_answer(dataset, output_directory, arguments.rows, arguments.model)
    print(f"{wall_seconds:.2f} s from start to exit, {cpu_seconds:.1f} CPU s on {core_count} cores")
    print(f"{arguments.rows / wall_seconds:.0f} examples/s")


if __name__ == "__main__":
    main()
