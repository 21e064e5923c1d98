"""Times `spotps train` on the same synthetic rows from local text and from a slow object store.

slow_store.py describes the store. Further options go to `train`.
"""

import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.common import SPOTPS_BINARY, make_parser, run_command
from benchmarks.slow_store import STORE_LOCATION, SlowStore, encode_objects

FORMATS = ["text", "gzip", "zstd", "parquet"]
ORDERS = ["time", "shuffle", "sorted"]  # The last is shuffled input that is sorted by label.


def time_training(location: object, directory: Path, row_count: int,
                  options: list[object]) -> tuple[float, float, float]:
    """Returns the seconds from start to exit, and the times at which training began and ended."""
    with tempfile.TemporaryDirectory(dir=directory) as run_directory:
        output_directory = Path(run_directory, "out")
        os.environ["SPOTPS_TRACE_DIRECTORY"] = run_directory
        start_time = time.time()
        run_command(SPOTPS_BINARY, "train", "--data", location, "--output", output_directory,
                    "--epochs", 1, *options, is_quiet=True)
        seconds = time.time() - start_time
        report = json.loads(Path(output_directory, "report.json").read_text())
        event_times = [float(line.split("\t")[1]) for path in Path(run_directory).glob("*.tsv")
                       for line in path.read_text().splitlines()
                       if "joined" in line or "committed" in line]
    if report["example_count"] != row_count:
        sys.exit(f"{location}: trained on {report['example_count']} rows; expected {row_count}")
    return seconds, min(event_times), max(event_times)


def compare_with_local_text(store: SlowStore, path: Path, row_count: int,
                            options: list[object]) -> str:
    local_seconds, _, _ = time_training(path, path.parent, row_count, options)
    seconds, begin_time, end_time = time_training(STORE_LOCATION, path.parent, row_count, options)
    requests = store.take_requests()
    training_size = sum(size for request_time, size in requests
                        if begin_time <= request_time <= end_time)
    sample_size = sum(size for _, size in requests) - training_size
    return (f"local {local_seconds:.1f} s, remote {seconds:.1f} s (target "
            f"{1.5 * local_seconds + 2:.1f}), {len(requests)} requests; read "
            f"{training_size / store.byte_count:.2f} times, and {sample_size / 1e6:.0f} MB of "
            "samples")


def main() -> None:
    parser = make_parser(__doc__, "for temporary files", worker_count=4, server_count=2)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    arguments, train_options = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        path = Path(directory, "clicks.tsv")
        for order in arguments.orders:
            text = run_command(SPOTPS_BINARY, "generate", "--rows", arguments.rows,
                               *(["--sorted-by-label"] if order == "sorted" else []))
            path.write_bytes(text)
            options = ["--workers", arguments.workers, "--servers", arguments.servers, "--order",
                       "time" if order == "time" else "shuffle", *train_options]
            for input_format in arguments.formats:
                objects = encode_objects(text, input_format, arguments.rows)
                with contextlib.closing(SlowStore(objects)) as store:
                    for _ in range(arguments.repeats):
                        result = compare_with_local_text(store, path, arguments.rows, options)
                        print(f"{input_format}, {order}: {result}", flush=True)


if __name__ == "__main__":
    main()
