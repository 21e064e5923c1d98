"""Writes LIBSVM logs that a stationary planted model does not describe."""

import subprocess
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.common import SPOTPS_BINARY
from benchmarks.quality.datasets import (CHUNK_ROW_COUNT, MAX_INDEX, Integers, Rows, draw_fields,
                                         draw_zipf, format_rows)

HOURS_PER_DAY = 24
CARDINALITIES = [4, 12, 50, 300, 2000, 20_000, 100_000, 200_000]


def append_indexes(rows: Rows, indexes: Integers) -> Rows:
    all_indexes = np.hstack([rows.indexes, indexes])
    return Rows(all_indexes, np.ones(all_indexes.shape), np.ones(all_indexes.shape))


def generate_drifting_chunks(seed: int, first_day: float, day_count: float,
                             row_count: int) -> Iterator[bytes]:
    """Rows in time order, of 8 fields, an ad and its campaign. Every weight rotates by 0.8 radians
    a day, the base rate has a daily cycle and a trend, and an ad runs for about 3 hours.
    """
    weights = np.random.default_rng([seed, 0]).normal(0, 0.4, (2, MAX_INDEX))
    random = np.random.default_rng([seed, 1, round(first_day * HOURS_PER_DAY)])
    for first_row in range(0, row_count, CHUNK_ROW_COUNT):
        row_numbers = np.arange(first_row, min(first_row + CHUNK_ROW_COUNT, row_count))
        days = first_day + day_count * row_numbers / row_count
        ads = (4000 * (days + 4 - random.exponential(1 / 8, len(days)))).astype(np.int64)
        rows = append_indexes(draw_fields(random, CARDINALITIES, len(days)),
                              np.column_stack([400_000 + ads, 500_000 + ads // 100]))
        sums = weights[:, rows.indexes].sum(axis=2)
        logits = (np.cos(0.8 * days) * sums[0] + np.sin(0.8 * days) * sums[1]
                  - 2.5 + 0.4 * np.sin(2 * np.pi * days) + 0.2 * days)
        yield format_rows(random.logistic(size=len(logits)) < logits, rows)


def generate_noisy_chunks(seed: int, row_count: int, is_held_out: bool) -> Iterator[bytes]:
    """Rows of 4 informative fields and up to 200 features of a large vocabulary without signal."""
    weights = np.random.default_rng([seed, 0]).normal(0, 0.5, MAX_INDEX)
    random = np.random.default_rng([seed, 1, is_held_out])
    for first_row in range(0, row_count, CHUNK_ROW_COUNT):
        fields = draw_fields(random, CARDINALITIES[:4], min(CHUNK_ROW_COUNT, row_count - first_row))
        logits = weights[fields.indexes].sum(axis=1) - 3
        shape = (len(logits), 200)
        lengths = 3 * (1 + random.pareto(1.2, (len(logits), 1)))
        values = random.lognormal(-1, 0.7, shape) * (np.arange(shape[1]) < lengths)
        rows = append_indexes(fields, 1000 + draw_zipf(random, 5_000_000, shape))
        rows.values[:, -shape[1]:] = values
        yield format_rows(random.logistic(size=len(logits)) < logits, rows)


def generate_synthetic_lines(location: str) -> Iterator[bytes]:
    """Yields the rows of a "synthetic:" location in LIBSVM format."""
    options = ["--" + text.replace("_", "-") for text in location.split(":")[1].split(",")]
    with subprocess.Popen([SPOTPS_BINARY, "generate", "--format=libsvm", *options],
                          stdout=subprocess.PIPE) as generator:
        yield from generator.stdout or []
    if generator.returncode != 0:
        raise subprocess.CalledProcessError(generator.returncode, generator.args)


def downsample_non_clicks(seed: int, lines: Iterator[bytes]) -> Iterator[bytes]:
    """Gives each non-click a weight of 1, 4 or 16, and keeps it with probability 1 / weight."""
    random = Random(seed)
    for line in lines:
        label, _, features = line.partition(b" ")
        weight = 1 if float(label) > 0 else random.choice((1, 4, 16))
        if random.random() * weight < 1:
            yield b"%b:%d %b" % (label, weight, features)


def write_zstd_files(directory: Path, lines: Iterator[bytes], rows_per_file: int) -> str:
    """Returns the location of the files, whose names sort in the order of lines."""
    directory.mkdir()
    for index, text in enumerate(iter(lambda: b"".join(islice(lines, rows_per_file)), b"")):
        subprocess.run(["zstd", "-q", "-1", "-o", directory / f"{index:05}.libsvm.zst"],
                       input=text, check=True)
    return str(directory)


def write_chunks(path: Path, chunks: Iterator[bytes]) -> str:
    """Keeps an existing file. Returns its location."""
    if not path.exists():
        temporary_path = path.with_suffix(".tmp")
        with temporary_path.open("wb") as file:
            file.writelines(chunks)
        temporary_path.rename(path)
    return str(path)
