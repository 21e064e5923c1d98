#!/usr/bin/env python3
"""Writes one file server's share of a synthetic click log as zstd Parquet. Requires pyarrow.

Each file has one row group. File i belongs to the file server whose --index is
i modulo --count. Everything after `--` is the `spotps generate` command, without its rows.
"""

import argparse
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet

COLUMN_TYPES = {"label": pyarrow.int64(),
                **{f"I{number}": pyarrow.int64() for number in range(1, 14)},
                **{f"C{number}": pyarrow.string() for number in range(1, 27)}}


def write_file(arguments: argparse.Namespace, file_index: int) -> None:
    command = [*arguments.command, "--rows", str(arguments.rows_per_file),
               "--first-row", str(file_index * arguments.rows_per_file)]
    text = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    table = pyarrow.csv.read_csv(
        pyarrow.BufferReader(text),
        pyarrow.csv.ReadOptions(column_names=list(COLUMN_TYPES), use_threads=False),
        pyarrow.csv.ParseOptions(delimiter="\t"),
        pyarrow.csv.ConvertOptions(column_types=COLUMN_TYPES, strings_can_be_null=True))
    pyarrow.parquet.write_table(table, arguments.directory / f"part-{file_index:05}.parquet",
                                row_group_size=len(table), compression="zstd")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--files", type=int, default=2400, help="on all file servers together")
    parser.add_argument("--rows-per-file", type=int, default=1_250_000)
    parser.add_argument("--index", type=int, default=0, help="of this file server")
    parser.add_argument("--count", type=int, default=1, help="of file servers")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(lambda file_index: write_file(arguments, file_index),
                          range(arguments.index, arguments.files, arguments.count)))


if __name__ == "__main__":
    main()
