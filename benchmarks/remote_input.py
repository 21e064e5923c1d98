"""Times `spotps train` on the same synthetic rows from local text and from a slow object store.

The store is the tests' S3 mock. It delays each response by 30 to 100 ms, answers 1% of the requests
with 503, and stalls 0.2% for 5 s. Further options go to `train`.
"""

import gzip
import importlib
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.common import BUILD_DIRECTORY, SPOTPS_BINARY, make_parser, run_command

FORMATS = ["text", "gzip", "zstd", "parquet"]
ORDERS = ["time", "shuffle", "sorted"]  # The last is shuffled input that is sorted by label.
ROWS_PER_OBJECT = {"gzip": 2000, "zstd": 350_000, "parquet": 1_000_000}
PARQUET_SCRIPT = """
import sys, pyarrow as pa, pyarrow.csv as csv, pyarrow.parquet as pq
types = {"label": pa.int64(), **{f"I{number}": pa.int64() for number in range(1, 14)},
         **{f"C{number}": pa.string() for number in range(1, 27)}}
table = csv.read_csv(sys.stdin.buffer, csv.ReadOptions(column_names=list(types)),
                     csv.ParseOptions(delimiter="\\t"), csv.ConvertOptions(column_types=types))
pq.write_table(table, output := pa.BufferOutputStream(), len(table), compression="zstd")
sys.stdout.buffer.write(output.getvalue())
"""


class SlowStore:
    def __init__(self) -> None:
        sys.path.append(str(BUILD_DIRECTORY.parent / "tests" / "cluster"))
        module: Any = importlib.import_module("storage_server")
        module.KEYS_PER_PAGE = 1000
        self.server = module.StorageServer()
        self.server.select_request_fault = self.delay_request
        self.requests: list[tuple[float, int]] = []  # The time and size of each.
        os.environ.update(module.make_environment(self.server.url))

    def delay_request(self, request: Any) -> str | None:
        first, last = request.headers.get("Range", "0-0").removeprefix("bytes=").split("-")
        self.requests.append((time.time(), int(last) - int(first) + 1))
        time.sleep(5 if random.random() < 0.002 else random.uniform(0.03, 0.1))
        return "unavailable" if random.random() < 0.01 else None

    def replace_objects(self, objects: list[bytes]) -> None:
        self.server.objects.clear()
        for index, contents in enumerate(objects):
            self.server.put_object(f"/bucket/clicks/{index:05}", memoryview(contents))


def encode_objects(text: bytes, input_format: str, row_count: int) -> list[bytes]:
    if input_format == "text":
        return [text]
    count = max(round(row_count / ROWS_PER_OBJECT[input_format]), 1)
    offsets = [text.rfind(b"\n", 0, len(text) * index // count) + 1 for index in range(count + 1)]
    command = ["zstd"]
    if input_format == "parquet":
        prefix = run_command(BUILD_DIRECTORY.parent / "tools/conda-environment", "find", "pyarrow")
        command = [f"{prefix.decode().strip()}/bin/python", "-I", "-c", PARQUET_SCRIPT]

    def encode_part(bounds: tuple[int, int]) -> bytes:
        part = text[bounds[0]:bounds[1]]
        if input_format == "gzip":
            return gzip.compress(part, 1)
        return subprocess.run(command, input=part, stdout=subprocess.PIPE, check=True).stdout
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(encode_part, itertools.pairwise(offsets)))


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


def main() -> None:
    parser = make_parser(__doc__, "for temporary files", worker_count=4, server_count=2)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    arguments, train_options = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    store = SlowStore()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, store.server:
        path = Path(directory, "clicks.tsv")
        for order, input_format in itertools.product(arguments.orders, arguments.formats):
            text = run_command(SPOTPS_BINARY, "generate", "--rows", arguments.rows,
                               *(["--sorted-by-label"] if order == "sorted" else []))
            path.write_bytes(text)
            store.replace_objects(objects := encode_objects(text, input_format, arguments.rows))
            options = ["--workers", arguments.workers, "--servers", arguments.servers, "--order",
                       "time" if order == "time" else "shuffle", *train_options]
            for _ in range(arguments.repeats):
                local_seconds, _, _ = time_training(path, path.parent, arguments.rows, options)
                store.requests.clear()
                seconds, begin_time, end_time = time_training("s3://bucket/clicks/", path.parent,
                                                              arguments.rows, options)
                total_size = sum(size for _, size in store.requests)
                training_size = sum(size for request_time, size in store.requests
                                    if begin_time <= request_time <= end_time)
                print(f"{input_format}, {order}: local {local_seconds:.1f} s, remote "
                      f"{seconds:.1f} s, {len(store.requests)} requests; training read "
                      f"{training_size / sum(map(len, objects)):.2f} times the stored bytes, and "
                      f"samples {(total_size - training_size) / 1e6:.0f} MB", flush=True)


if __name__ == "__main__":
    main()
