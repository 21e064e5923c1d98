#!/usr/bin/python3
"""Checks the model of a finished `spotps train --model integer` job that ran without --data.

Computes the expected sums from the documented formula and commits.tsv alone, and compares both
columns with `spotps export`. Shares no code with the product.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "build" / "spotps"
# A float64 sum of this many 32-bit integers is exact.
UPDATES_PER_CHUNK = 1 << 20
DENSE_DIMENSION = 4096
DESCRIPTOR_VALUE_COUNT = 32


def mix64(value: NDArray[np.uint64]) -> NDArray[np.uint64]:
    value = value + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


def compute_expected_rows(commits: NDArray[np.uint64], key_count: int,
                          keys_per_unit: int) -> dict[int, tuple[int, ...]]:
    """Returns the nonzero rows for commits, whose columns are partition, clock and attempt_id."""
    sums = np.zeros((key_count, 2), dtype=np.int64)
    offsets = np.arange(keys_per_unit, dtype=np.uint64)
    units_per_chunk = max(1, UPDATES_PER_CHUNK // keys_per_unit)
    for start in range(0, len(commits), units_per_chunk):
        partitions, clocks, attempt_ids = commits[start:start + units_per_chunk].T[:, :, None]
        hashes = mix64(mix64(mix64(partitions) + clocks) + offsets)
        keys = ((hashes % np.uint64(key_count)) >> (hashes >> np.uint64(60))).astype(np.int64)
        for column, seeds in enumerate([hashes, hashes ^ attempt_ids]):
            values = mix64(seeds).astype(np.uint32).view(np.int32)
            sums[:, column] += np.bincount(keys.ravel(), values.ravel(), key_count).astype(np.int64)
    return {int(key): tuple(sums[key].tolist()) for key in np.flatnonzero(sums.any(axis=1))}


def read_commits(output_directory: Path) -> NDArray[np.uint64]:
    """Returns the rows of commits.tsv, in log order: partition, clock and attempt_id."""
    fields = (output_directory / "commits.tsv").read_text().split()
    return np.fromiter(map(int, fields), dtype=np.uint64).reshape(-1, 3)


def read_nonzero_rows(binary: Path, model_directory: Path) -> dict[int, tuple[int, ...]]:
    export = subprocess.check_output(
        [binary, "export", "--model", model_directory, "--format", "tsv"], text=True)
    rows = {}
    for line in export.splitlines():
        table, *fields = line.split("\t")
        if table == "dense":
            continue
        key, *values = map(int, fields)
        if key in rows:
            raise AssertionError(f"key {key} is exported twice")
        rows[key] = tuple(values)
    return {key: row for key, row in rows.items() if any(row)}


def compute_expected_dense_rows(commits: NDArray[np.uint64], row_count: int) -> NDArray[np.int64]:
    sums = np.zeros(row_count * DENSE_DIMENSION, dtype=np.int64)
    indexes = np.arange(len(sums), dtype=np.uint64)
    partitions, clocks, attempt_ids = commits.T
    for seed in mix64(mix64(mix64(partitions) + clocks) ^ attempt_ids):
        sums += (mix64(seed + indexes) % np.uint64(15)).astype(np.int64) - 7
    sums[::64] = 7 * len(commits)
    return sums.reshape(row_count, DENSE_DIMENSION)


def check_dense_rows(model_directory: Path, expected_rows: NDArray[np.int64]) -> None:
    """The momentum must equal the values, and no window may be open."""
    parts = json.loads((model_directory / "model.json").read_text())["tables"][1]["parts"]
    records = np.concatenate([np.load(model_directory / part["file"]) for part in parts])
    if sorted(records["key"].tolist()) != list(range(len(expected_rows))):
        raise AssertionError(f"table dense has {len(records)} rows; expected the keys below "
                             f"{len(expected_rows)}")
    records = records[np.argsort(records["key"])]
    open_sums, momenta = np.hsplit(records["state"][:, DESCRIPTOR_VALUE_COUNT:], 2)
    for name, actual, expected in [("value", records["values"], expected_rows),
                                   ("momentum", momenta, expected_rows),
                                   ("open sum", open_sums, 0 * expected_rows)]:
        for key, column in np.argwhere(actual != expected):
            raise AssertionError(f"{name} {column} of dense key {key} is {actual[key, column]}; "
                                 f"expected {expected[key, column]}")


def check_integer_sums(output_directory: Path, *, partition_count: int, clock_count: int,
                       key_count: int, keys_per_unit: int, dense_row_count: int = 0,
                       binary: Path = DEFAULT_BINARY) -> None:
    """Raises AssertionError unless each unit committed once and the model is their exact sum."""
    commits = read_commits(output_directory)
    unit_indexes = np.sort(commits[:, 1] * np.uint64(partition_count) + commits[:, 0])
    if (commits[:, 0] >= partition_count).any() or \
            not np.array_equal(unit_indexes, np.arange(partition_count * clock_count)):
        raise AssertionError(f"commits.tsv has {len(commits)} lines; expected each of "
                             f"{partition_count} x {clock_count} units exactly once")
    expected_rows = compute_expected_rows(commits, key_count, keys_per_unit)
    actual_rows = read_nonzero_rows(binary, output_directory / "model")
    for key in sorted(expected_rows.keys() | actual_rows.keys()):
        if expected_rows.get(key) != actual_rows.get(key):
            raise AssertionError(
                f"key {key} is {actual_rows.get(key)}; expected {expected_rows.get(key)}")
    if dense_row_count > 0:
        check_dense_rows(output_directory / "model",
                         compute_expected_dense_rows(commits, dense_row_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    for option in ["--partitions", "--clocks", "--keys", "--keys-per-unit"]:
        parser.add_argument(option, type=int, required=True, help="as given to spotps train")
    parser.add_argument("--dense-rows", type=int, default=0, help="as given to spotps train")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()
    try:
        check_integer_sums(arguments.output_directory, partition_count=arguments.partitions,
                           clock_count=arguments.clocks, key_count=arguments.keys,
                           keys_per_unit=arguments.keys_per_unit,
                           dense_row_count=arguments.dense_rows, binary=arguments.binary)
    except (AssertionError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    print("exact")


if __name__ == "__main__":
    main()
