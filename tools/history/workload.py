"""The tables and updates of a recorded job.

Column 0 of every update of a checked table is 1, and the other columns are random for each attempt.
So column 0 of a row says how many updates it includes, and the other columns say which.
A wide row repeats these columns in an irregular order, and is recorded without the repetitions.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

INTEGER_TABLE = "integers"
FLOAT_TABLE = "floats"
# Its optimizer is windowed, and most pushes and some pulls are quantized. Updates are integers.
WINDOW_TABLE = "windows"
# Not checked by value. The digests compare its steps, which run beside the other tables' reads.
MUON_TABLE = "layers"
# Not checked by value. It adds optimizer state for the digests, and volume for the checkpoints.
BULK_TABLE = "bulk"
# Not checked by value. The digests compare its dither after replays and copies.
DITHERED_TABLE = "dithered"
CHECKED_TABLES = {INTEGER_TABLE: "int64", FLOAT_TABLE: "float32", WINDOW_TABLE: "float32"}
CHECKED_DIMENSION = 3
# Two whole quantization groups and a part of a third.
WIDE_DIMENSION = 150
BULK_DIMENSION = 16
DITHERED_DIMENSION = 20
MUON_DIMENSION = 1000
MUON_KEY_COUNT = 4
PULL_BIT_COUNT = 8
# The column of a recorded row that each column of a wide row repeats.
SOURCE_COLUMNS = np.append(np.arange(CHECKED_DIMENSION), np.random.RandomState(0).randint(
    CHECKED_DIMENSION, size=WIDE_DIMENSION - CHECKED_DIMENSION))
SHARD_COUNT = 48
PAUSE_FILE_NAME = "pause"
SKEWED_KEY_COUNT = 2000
SKEWED_KEYS_PER_UNIT = 30
# Each clock shifts a window of keys, so rows are inserted, and get IDs, throughout a job.
FIRST_RECENT_KEY = 1 << 20
RECENT_KEY_COUNT = 200
RECENT_KEYS_PER_UNIT = 8
NEW_KEYS_PER_CLOCK = 40
BULK_KEY_COUNT = 200_000
BULK_KEYS_PER_UNIT = 1500
# Each of four servers gets 2.6 MiB of a large update, and a shard's checkpoint has several records.
LARGE_UPDATE_KEY_COUNT = 80_000
LARGE_UPDATE_KEY_RANGE = 1_000_000


def make_table_options(dimension: int = CHECKED_DIMENSION) -> list[str]:
    """dimension is that of the checked tables: CHECKED_DIMENSION or WIDE_DIMENSION."""
    return [f"--table={INTEGER_TABLE}:int64:{dimension}:add",
            f"--table={FLOAT_TABLE}:float32:{dimension}:add",
            f"--table={WINDOW_TABLE}:float32:{dimension}:windowed-add",
            f"--table={MUON_TABLE}:float32:{MUON_DIMENSION}:muon:wire=int2",
            f"--table={DITHERED_TABLE}:float32:{DITHERED_DIMENSION}:rowwise-adagrad:"
            "initial_stddev=0.1:storage=float16:wire=int2",
            f"--table={BULK_TABLE}:float32:{BULK_DIMENSION}:adagrad:initial_stddev=0.1",
            "--no-in-flight-limit"]


def expand_rows(rows: Array, dimension: int) -> Array:
    return rows.take(SOURCE_COLUMNS[:dimension], axis=1)


def reduce_rows(rows: Array) -> Array:
    """Inverts expand_rows. A row whose repetitions differ gets the invalid update count -1."""
    reduced_rows = rows[:, :CHECKED_DIMENSION].copy()
    reduced_rows[(expand_rows(reduced_rows, rows.shape[1]) != rows).any(axis=1), 0] = -1
    return reduced_rows


def get_shards(keys: Array) -> Array:
    """Implements the formula of docs/model-format.md."""
    mixed = keys + np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    mixed ^= mixed >> np.uint64(31)
    return np.asarray(((mixed >> np.uint64(32)) * np.uint64(SHARD_COUNT)) >> np.uint64(32))


def find_common_keys() -> Array:
    """Returns one key of each shard, and the extreme keys."""
    candidates = np.arange(1, 10_000, dtype=np.uint64) << np.uint64(32)
    indexes = np.unique(get_shards(candidates), return_index=True)[1]
    return np.append(candidates[indexes], np.array([2**63, 2**64 - 1], dtype=np.uint64))


COMMON_KEYS = find_common_keys()


def draw_skewed_keys(generator: np.random.Generator, key_count: int, draw_count: int) -> Array:
    """Draws log-uniform keys in [0, key_count), with repetitions."""
    return np.asarray(key_count ** generator.random(draw_count) - 1, dtype=np.uint64)


def draw_read_keys(generator: np.random.Generator, clock: int) -> Array:
    skewed_keys = draw_skewed_keys(generator, SKEWED_KEY_COUNT, SKEWED_KEYS_PER_UNIT)
    first_key = FIRST_RECENT_KEY + clock * NEW_KEYS_PER_CLOCK
    recent_keys = generator.integers(first_key, first_key + RECENT_KEY_COUNT, RECENT_KEYS_PER_UNIT,
                                     dtype=np.uint64)
    return generator.permutation(np.concatenate([COMMON_KEYS, skewed_keys, recent_keys]))


def draw_update(generator: np.random.Generator, table: str, keys: Array,
                is_sparse: bool) -> tuple[Array, Array]:
    """Returns the distinct keys, in order, and their values. A sparse update has 0 to 3 keys."""
    keys = keys[np.sort(np.unique(keys, return_index=True)[1])]
    if is_sparse:
        keys = keys[np.sort(generator.choice(len(keys), generator.integers(4), replace=False))]
    shape = (len(keys), CHECKED_DIMENSION)
    values = np.asarray(generator.integers(-2**63, 2**63, shape) if table == INTEGER_TABLE
                        else generator.standard_normal(shape), CHECKED_TABLES[table])
    values[:, 0] = 1
    return keys, values


def draw_window_values(generator: np.random.Generator, key_count: int, bit_count: int) -> Array:
    """The last column has the largest code, so that quantization changes no value."""
    max_code = 2 ** (bit_count - 1) - 1
    return np.column_stack([np.ones(key_count), generator.integers(-max_code, max_code, key_count),
                            generator.choice([-max_code, max_code], key_count)]).astype(np.float32)


def round_pulled_rows(rows: Array) -> Array:
    """Returns what a quantized pull reads of float32 rows; see src/protocol/quantized_rows.h."""
    zero_code = np.float32(2 ** (PULL_BIT_COUNT - 1))
    bits = (np.abs(rows).max(axis=1, keepdims=True) / (zero_code - np.float32(1))).view(np.uint32)
    scales = (np.maximum((bits + 0xffff) >> 16, 0x80) << 16).astype(np.uint32).view(np.float32)
    codes = np.floor(rows * (np.float32(1) / scales) + zero_code + np.float32(0.5))
    return np.asarray((codes - zero_code) * scales)


def draw_muon_update(generator: np.random.Generator) -> tuple[Array, Array]:
    return (generator.choice(COMMON_KEYS, MUON_KEY_COUNT, replace=False),
            generator.standard_normal((MUON_KEY_COUNT, MUON_DIMENSION), dtype=np.float32))


def draw_bulk_update(generator: np.random.Generator) -> tuple[Array, Array]:
    return (draw_skewed_keys(generator, BULK_KEY_COUNT, BULK_KEYS_PER_UNIT),
            generator.standard_normal((BULK_KEYS_PER_UNIT, BULK_DIMENSION), dtype=np.float32))


def draw_large_update(generator: np.random.Generator) -> tuple[Array, Array]:
    first_key = generator.integers(LARGE_UPDATE_KEY_RANGE - LARGE_UPDATE_KEY_COUNT)
    return (np.arange(first_key, first_key + LARGE_UPDATE_KEY_COUNT, dtype=np.uint64),
            generator.random((LARGE_UPDATE_KEY_COUNT, BULK_DIMENSION), dtype=np.float32))
