"""Times `spotps train` on the same synthetic rows from a local file and from a slow object store.

The store is the tests' S3 mock. It delays each response by 30 to 100 ms, answers 1% of the requests
with 503, and stalls 0.2% for 5 s. Further options go to `train`.
"""

import gzip
import importlib
import itertools
import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from benchmarks.common import BUILD_DIRECTORY, SPOTPS_BINARY, make_parser, run_command

GZIP_OBJECT_COUNT = 2000


class SlowStore:
    def __init__(self) -> None:
        sys.path.append(str(BUILD_DIRECTORY.parent / "tests" / "cluster"))
        module: Any = importlib.import_module("storage_server")
        module.KEYS_PER_PAGE = 1000
        self.server = module.StorageServer()
        self.server.select_request_fault = self.delay_request
        self.request_sizes: list[int] = []
        os.environ.update(module.make_environment(self.server.url))

    def delay_request(self, request: Any) -> str | None:
        first, last = request.headers.get("Range", "0-0").removeprefix("bytes=").split("-")
        self.request_sizes.append(int(last) - int(first) + 1)
        time.sleep(5 if random.random() < 0.002 else random.uniform(0.03, 0.1))
        return "unavailable" if random.random() < 0.01 else None

    def put_gzip_objects(self, prefix: str, text: bytes) -> None:
        offsets = [text.rfind(b"\n", 0, len(text) * index // GZIP_OBJECT_COUNT) + 1
                   for index in range(GZIP_OBJECT_COUNT + 1)]
        for index, (begin, end) in enumerate(itertools.pairwise(offsets)):
            self.server.put_object(f"{prefix}/{index:05}.gz", gzip.compress(text[begin:end], 1))


def time_training(location: object, directory: Path, row_count: int,
                  options: list[object]) -> float:
    with tempfile.TemporaryDirectory(dir=directory) as output_directory:
        start_time = time.monotonic()
        run_command(SPOTPS_BINARY, "train", "--data", location, "--output", output_directory,
                    "--epochs", 1, *options, is_quiet=True)
        seconds = time.monotonic() - start_time
        report = json.loads(Path(output_directory, "report.json").read_text())
    if report["example_count"] != row_count:
        sys.exit(f"{location}: trained on {report['example_count']} rows; expected {row_count}")
    return seconds


def main() -> None:
    parser = make_parser(__doc__, "for temporary files", worker_count=4, server_count=2)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=["text", "gzip", "sorted"],
                        default=["text", "gzip", "sorted"])
    arguments, train_options = parser.parse_known_args()
    options = ["--workers", arguments.workers, "--servers", arguments.servers, *train_options]
    arguments.directory.mkdir(parents=True, exist_ok=True)
    store = SlowStore()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, store.server:
        for case in arguments.cases:
            path = Path(directory, "clicks.tsv")
            text = run_command(SPOTPS_BINARY, "generate", "--rows", arguments.rows,
                               *(["--sorted-by-label"] if case == "sorted" else []))
            path.write_bytes(text)
            store.server.objects.clear()
            if case == "gzip":
                store.put_gzip_objects("/bucket/clicks", text)
            else:
                store.server.put_object("/bucket/clicks", text)
            for _ in range(arguments.repeats):
                store.request_sizes.clear()
                local_seconds, remote_seconds = (
                    time_training(location, path.parent, arguments.rows, options)
                    for location in [path, "s3://bucket/clicks"])
                stored_size = sum(len(contents) for contents, _ in store.server.objects.values())
                print(f"{case}: local {local_seconds:.1f} s, remote {remote_seconds:.1f} s, "
                      f"{len(store.request_sizes)} requests for "
                      f"{sum(store.request_sizes) / stored_size:.2f} times the stored bytes",
                      flush=True)


if __name__ == "__main__":
    main()
