"""Measures the most that the disk of --directory can sync, as a ceiling for write-ahead logs.

Each thread writes 4 MiB from huge pages with O_DIRECT and calls fdatasync, as a server does, first
appending to a new file and then overwriting it.
"""

import argparse
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.common import CACHE_DIRECTORY, limit_cores

WRITE_BYTES = 4 << 20
THREAD_COUNT = 4


def write_file(path: Path, file_bytes: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with mmap.mmap(-1, WRITE_BYTES, flags=mmap.MAP_PRIVATE) as buffer:
        buffer.madvise(mmap.MADV_HUGEPAGE)
        buffer.write(os.urandom(WRITE_BYTES))
        for offset in range(0, file_bytes, WRITE_BYTES):
            os.pwrite(descriptor, buffer, offset)
            os.fdatasync(descriptor)
    os.close(descriptor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=CACHE_DIRECTORY,
                        help="for the files")
    parser.add_argument("--gibibytes", type=int, default=8, help="total size of the files")
    arguments = parser.parse_args()
    file_bytes = (arguments.gibibytes << 30) // THREAD_COUNT
    arguments.directory.mkdir(parents=True, exist_ok=True)
    limit_cores()
    with (tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as directory,
          ThreadPoolExecutor(THREAD_COUNT) as executor):
        paths = [Path(directory) / str(index) for index in range(THREAD_COUNT)]
        for mode in ("append", "overwrite"):
            start_time = time.monotonic()
            list(executor.map(write_file, paths, [file_bytes] * THREAD_COUNT))
            rate = THREAD_COUNT * file_bytes / (time.monotonic() - start_time)
            print(f"{mode}: {rate / 1e9:.2f} GB/s")


if __name__ == "__main__":
    main()
