"""Trains chains of warm starts on sound input, and counts the nights that are refused or rejected.

Prints each night's loss of the previous model's gain over the constant; negative is better.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from benchmarks.quality.logs import generate_drifting_chunks, write_chunks

NIGHT_COUNT = 7
DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build" / "spotps"

# Yields --data and --validation for each night, and may write them in a directory.
NightSource = Callable[[Path], Iterator[tuple[str, str]]]


def cut_file(path: Path, uses_test_file: bool, directory: Path) -> Iterator[tuple[str, str]]:
    """Each night is validated on the set's test file, or else on its own last tenth."""
    lines = path.read_bytes().splitlines(keepends=True)
    header = [lines.pop(0)] if path.suffix == ".csv" else []
    row_count = len(lines) // NIGHT_COUNT
    for night in range(NIGHT_COUNT):
        rows = lines[night * row_count:(night + 1) * row_count]
        (directory / "data").write_bytes(b"".join(header + rows[:row_count * 9 // 10]))
        (directory / "validation").write_bytes(b"".join(header + rows[row_count * 9 // 10:]))
        yield str(directory / "data"), str(path.with_stem("test") if uses_test_file
                                           else directory / "validation")


def write_drifting_days(row_count: int, directory: Path) -> Iterator[tuple[str, str]]:
    for day in range(NIGHT_COUNT):
        yield (write_chunks(directory / f"data-{day}",
                            generate_drifting_chunks(1, day, 23 / 24, row_count)),
               write_chunks(directory / f"validation-{day}",
                            generate_drifting_chunks(1, day + 23 / 24, 1 / 24, 100_000)))


def list_synthetic_nights(parameters: str, later_parameters: str,
                          directory: Path) -> Iterator[tuple[str, str]]:
    """later_parameters apply from the fourth night."""
    for night in range(NIGHT_COUNT):
        source = f"synthetic:rows=200000,{later_parameters if night >= 3 else parameters}"
        yield f"{source},first_row={200_000 * night}", f"{source},held_out"


def list_sources(real_data: Path | None) -> dict[str, NightSource]:
    sources: dict[str, NightSource] = {
        "drift, 20K rows": partial(write_drifting_days, 20_000),
        "drift, 300K rows": partial(write_drifting_days, 300_000),
        "rare clicks": partial(list_synthetic_nights, "click_rate=0.01", "click_rate=0.01"),
        "new IDs in 13 fields": partial(list_synthetic_nights, "drift=1", "drift=0"),
        "new IDs in all fields": partial(list_synthetic_nights, "seed=1", "seed=2")}
    for path in sorted(real_data.glob("*/train*")) if real_data else []:
        for name, uses_test_file in [("last tenth", False), ("test file", True)]:
            sources[f"{path.parent.name}/{path.stem}, {name}"] = \
                partial(cut_file, path, uses_test_file)
    return sources


def run_nights(binary: Path, model: str, source: NightSource, directory: Path) -> list[str]:
    """Returns one figure for each warm start, followed by "!STATUS" if it was not published."""
    results = []
    for night, (data, validation) in enumerate(source(directory)):
        output = directory / "models" / str(night)
        exit_status = subprocess.run(
            [str(binary), "train", f"--model={model}", f"--data={data}", "--workers=2",
             f"--validation={validation}", f"--init-model={directory}/models/*/model",
             f"--output={output}"], capture_output=True).returncode
        path = output / "report.json"
        report = json.loads(path.read_text()) if path.exists() else {}
        text = ""
        if initial_loss := report.get("validation_init_model_loss"):
            gain = report["validation_base_log_loss"] - initial_loss
            regression = (report["validation_log_loss"] - initial_loss) / gain
            text = f"{regression:+.2f}" if gain > 0 else "no-gain"
        results.append(text + (f"!{exit_status}" if exit_status else ""))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--real-data", type=Path, help="has SET/train*.* and SET/test.*")
    parser.add_argument("--filter", default="", help="text in the names of the inputs to run")
    arguments = parser.parse_args()
    failure_count = 0
    for name, source in list_sources(arguments.real_data).items():
        for model in ("lr", "fm") if arguments.filter in name else ():
            with tempfile.TemporaryDirectory() as directory:
                results = run_nights(arguments.binary, model, source, Path(directory))
            print(f"{name:40} {model}", *results, flush=True)
            failure_count += sum("!" in result for result in results)
    if failure_count:
        sys.exit(f"{failure_count} nights were not published")


if __name__ == "__main__":
    main()
