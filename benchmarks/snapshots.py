"""Times the snapshots, restore, warm start and export of a `dcn` job with --table-rows embeddings.

It pads a small model with random keys, and keeps that in --directory. A job on synthetic rows then
continues from it: without snapshots, with frequent ones, and from the last of those on a new
cluster. The baseline is a parallel copy of the model's parts. Other arguments go to `train`.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.common import SPOTPS_BINARY, make_parser, run_command
from benchmarks.model_lifecycle import pad_model

COPY_THREAD_COUNT = 24
VALIDATION = "synthetic:rows=200000,held_out"


def make_initial_model(directory: Path, row_count: int) -> Path:
    output = directory / f"padded-dcn-{row_count}"
    if not (output / "is-padded").exists():
        shutil.rmtree(output, ignore_errors=True)
        run_command(SPOTPS_BINARY, "train", "--model=dcn", "--data=synthetic:rows=100000",
                    "--epochs=1", "--servers=6", "--output", output, is_quiet=True)
        with ProcessPoolExecutor(1) as pool:  # Its memory must not count as a command's.
            pool.submit(pad_model, output / "model", row_count).result()
        (output / "is-padded").touch()
    return output / "model"


def time_parallel_copy(model: Path, directory: Path) -> float:
    """Returns the seconds for a durable copy that bypasses the page cache, as an export does."""
    directory.mkdir()
    start_time = time.monotonic()
    with ThreadPoolExecutor(COPY_THREAD_COUNT) as pool:
        list(pool.map(lambda path: run_command(
            "dd", f"if={path}", f"of={directory / path.name}", "bs=4M", "oflag=direct",
            "conv=fdatasync", "status=none"), model.glob("*.npy")))
    seconds = time.monotonic() - start_time
    shutil.rmtree(directory)
    return seconds


def run_job(arguments: list[str], output: Path, copy_output: Path | None = None) -> dict[str, Any]:
    """Returns the report, with more figures. copy_output gets links to the last snapshot."""
    snapshot_seconds, lines, peak_kib = [], [], 0
    with subprocess.Popen([str(SPOTPS_BINARY), "train", *arguments, f"--output={output}"],
                          stderr=subprocess.PIPE, text=True) as process:
        for line in process.stderr or ():
            lines.append(line)
            status = Path(f"/proc/{process.pid}/status").read_text()
            if match := re.search(r"VmHWM:\s+(\d+)", status):
                peak_kib = int(match[1])
            if copy_output and (match := re.search(r"snapshot (\S+): .* MiB in ([\d.]+)s", line)):
                snapshot_seconds.append(float(match[2]))
                shutil.rmtree(copy_output, ignore_errors=True)
                shutil.copytree(match[1], copy_output / "snapshots" / Path(match[1]).name,
                                copy_function=os.link)
    if process.returncode != 0:
        sys.exit("".join(lines[-20:]))
    print(*(line for line in lines if "cannot write a snapshot" in line), sep="", end="")
    report: dict[str, Any] = json.loads((output / "report.json").read_text())
    shutil.rmtree(output)
    report["snapshot_seconds"] = snapshot_seconds
    print(f"{output.name}: wall {report['wall_seconds']:.1f} s, "
          f"load {report['warm_start_seconds']:.2f} s, "
          f"training {report['training_seconds']:.2f} s, export {report['export_seconds']:.2f} s, "
          f"evaluation {report['evaluation_seconds']:.2f} s, submitter {peak_kib >> 10} MiB, "
          f"{report['parameter_count']} parameters, log-loss {report['validation_log_loss']:.5f}, "
          f"restored {report.get('restored_unit_count', 0)} of {report['unit_count']} units, "
          f"snapshots {snapshot_seconds} s", flush=True)
    return report


def main() -> None:
    parser = make_parser(__doc__, "needs about 12 times the model's size", worker_count=6,
                         server_count=6)
    parser.add_argument("--table-rows", type=int, default=60_000_000)
    parser.add_argument("--rows", type=int, default=20_000_000, help="of the input")
    parser.add_argument("--interval-seconds", type=float, default=2,
                        help="0 measures only the warm start and the export")
    options, train_arguments = parser.parse_known_args()
    model = make_initial_model(options.directory, options.table_rows)
    arguments = ["--model=dcn", f"--data=synthetic:rows={options.rows},first_row=100000",
                 "--epochs=1", f"--validation={VALIDATION}", f"--init-model={model}",
                 f"--workers={options.workers}", f"--servers={options.servers}", *train_arguments]
    with tempfile.TemporaryDirectory(prefix="snapshots-", dir=options.directory) as name:
        directory = Path(name)
        print(f"copy of {sum(path.stat().st_size for path in model.iterdir()) / 1e9:.2f} GB: "
              f"{time_parallel_copy(model, directory / 'copy'):.2f} s")
        baseline = run_job(arguments, directory / "baseline")
        if options.interval_seconds == 0:
            return
        report = run_job([*arguments, f"--snapshot-interval-seconds={options.interval_seconds}"],
                         directory / "frequent", directory / "restored")
        run_job(arguments, directory / "restored")
    lost_seconds = report["training_seconds"] - baseline["training_seconds"]
    lost_seconds /= max(len(report["snapshot_seconds"]), 1)
    print(f"one snapshot costs {lost_seconds:.2f} s of training: {lost_seconds / 60:.2%} at an "
          f"interval of 60 s, and {lost_seconds / 600:.2%} at 600 s")


if __name__ == "__main__":
    main()
