"""An object store on loopback, and the objects that benchmarks put into it.

The store is the tests' S3 mock. It delays each response by 30 to 100 ms, answers 1% of the requests
with 503, and stalls 0.2% for 5 s.
"""

import gzip
import importlib
import itertools
import multiprocessing
import os
import random
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmarks.common import BUILD_DIRECTORY, run_command

STORE_LOCATION = "s3://bucket/clicks/"
PROCESS_COUNT = 8  # One answers only about 1,000 requests a second.
REQUEST_RECORD = struct.Struct("dq")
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
    """Serves objects under STORE_LOCATION until it is closed."""

    def __init__(self, objects: list[bytes]) -> None:
        sys.path.append(str(BUILD_DIRECTORY.parent / "tests" / "cluster"))
        module: Any = importlib.import_module("storage_server")
        module.KEYS_PER_PAGE = 1000
        self.byte_count = sum(map(len, objects))
        self._request_log = tempfile.TemporaryFile("a+b", buffering=0)
        with module.StorageServer() as server:
            server.shutdown()
            server.select_request_fault = self.delay_request
            for index, contents in enumerate(objects):
                server.objects[f"/bucket/clicks/{index:05}"] = memoryview(contents), f'"{index}"'
            os.environ.update(module.make_environment(server.url))
            context = multiprocessing.get_context("fork")
            self._processes = [context.Process(target=server.serve_forever, daemon=True)
                               for _ in range(PROCESS_COUNT)]
            for process in self._processes:
                process.start()

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def delay_request(self, request: Any) -> str | None:
        first, last = request.headers.get("Range", "0-0").removeprefix("bytes=").split("-")
        self._request_log.write(REQUEST_RECORD.pack(time.time(), int(last) - int(first) + 1))
        time.sleep(5 if random.random() < 0.002 else random.uniform(0.03, 0.1))
        return "unavailable" if random.random() < 0.01 else None

    def take_requests(self) -> list[tuple[float, int]]:
        """Returns the time and size of each request since the last call."""
        self._request_log.seek(0)
        records = REQUEST_RECORD.iter_unpack(self._request_log.read())
        self._request_log.truncate(0)
        return [(float(request_time), size) for request_time, size in records]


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
