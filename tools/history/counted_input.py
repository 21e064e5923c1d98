"""The input of an integer job with --data, and the feature counts that its model must have.

Every row has a feature of its own, so the model shows each row that was skipped or repeated.
"""

import gzip
import itertools
import json
import pickle
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

import numpy as np
import xxhash

from .records import Violation
from .workload import Array, draw_skewed_keys

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
# A split has at least 2 MiB, so the input has about 30 splits.
ROW_ID_BYTES = 64
ROW_GROUP_SIZE = 7000
CARDINALITIES = {"site": 100, "user": 100_000}


def compute_keys(column: str, cells: list[str]) -> Array:
    """Implements the formula of docs/input-formats.md."""
    seed = xxhash.xxh3_64_intdigest(column)
    return np.array([1 << 47 | xxhash.xxh3_64_intdigest(cell, seed) % 2**47 for cell in cells],
                    np.uint64)


def find_pyarrow_python(binary: Path) -> Path | None:
    """Returns None unless Parquet can be both written and read."""
    prefix = subprocess.run([REPOSITORY_DIRECTORY / "tools/conda-environment", "find", "pyarrow"],
                            capture_output=True, text=True).stdout.strip()
    return Path(prefix, "bin/python") if prefix and (binary.parent / "parquet").exists() else None


def read_counts(model_directory: Path) -> Array:
    (table,) = json.loads((model_directory / "model.json").read_text())["tables"]
    return np.concatenate([np.load(model_directory / part["file"]) for part in table["parts"]])


class CountedInput:
    """keys are ascending; counts has each key's occurrences in all rows and in clicked rows."""

    def __init__(self, seed: int, row_count: int, object_count: int) -> None:
        generator = np.random.default_rng(seed)
        labels = generator.integers(2, size=row_count)
        features = {"row": generator.bytes(row_count * ROW_ID_BYTES).hex(" ", ROW_ID_BYTES).split()}
        for column, cardinality in CARDINALITIES.items():
            features[column] = [f"v{value}" for value
                                in draw_skewed_keys(generator, cardinality, row_count).tolist()]
        self.keys, indexes = np.unique(
            np.concatenate([compute_keys(*item) for item in features.items()]), return_inverse=True)
        self.counts = np.column_stack([
            np.bincount(indexes), np.bincount(indexes, np.tile(labels, len(features)))]).astype(int)
        columns = {"label": labels.tolist(), **features}
        offsets = sorted([0, row_count, *generator.integers(row_count, size=object_count - 1)])
        self._tables = [{name: cells[begin:end] for name, cells in columns.items()}
                        for begin, end in itertools.pairwise(offsets)]

    def encode_gzip_csv(self) -> Iterator[bytes]:
        for table in self._tables:
            lines = (",".join(map(str, row)) for row in [tuple(table), *zip(*table.values())])
            yield gzip.compress("\n".join(lines).encode(), compresslevel=1)

    def encode_parquet(self, pyarrow_python: Path) -> Iterator[bytes]:
        options = {"row_group_size": ROW_GROUP_SIZE, "compression": "zstd"}
        with tempfile.TemporaryDirectory() as directory:
            files = [(f"{directory}/{index}", table, dict(options))
                     for index, table in enumerate(self._tables)]
            subprocess.run(
                [pyarrow_python, "-I", REPOSITORY_DIRECTORY / "tests/cluster/write_parquet.py"],
                input=pickle.dumps(files), check=True)
            yield from (Path(path).read_bytes() for path, _, _ in files)

    def check_counts(self, records: Array, pass_count: int) -> Iterator[Violation]:
        """records are those of a model that has counted the input pass_count times."""
        records = records[np.argsort(records["key"])]
        if not np.array_equal(records["key"], self.keys):
            yield Violation("wrong_model", f"the model has {len(records)} keys and lacks "
                            f"{len(np.setdiff1d(self.keys, records['key']))} of {len(self.keys)}")
            return
        expected_counts = pass_count * self.counts
        for index in np.flatnonzero((records["values"] != expected_counts).any(axis=1)):
            yield Violation("wrong_model", f"key {self.keys[index]} is {records['values'][index]}; "
                            f"expected {expected_counts[index]}")
