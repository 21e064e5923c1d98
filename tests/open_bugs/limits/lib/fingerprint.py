"""Checks a large integer model in constant memory, by a linear fingerprint of its rows."""
import json
import os

import numpy as np


def mix64(value):
    value = value + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


def is_model_exact(output_directory, *, partition_count, clock_count, key_count, keys_per_unit):
    """Returns whether commits.tsv has each unit once and table "sums" is the sum of those units."""
    with open(os.path.join(output_directory, "commits.tsv")) as file:
        commits = np.array(file.read().split(), dtype=np.uint64).reshape(-1, 3)
    unit_indexes = np.sort(commits[:, 1] * np.uint64(partition_count) + commits[:, 0])
    if not np.array_equal(unit_indexes, np.arange(partition_count * clock_count)):
        return False
    residuals = np.zeros(2, np.uint64)
    offsets = np.arange(keys_per_unit, dtype=np.uint64)
    chunk_size = max(1, (1 << 18) // keys_per_unit)
    for start in range(0, len(commits), chunk_size):
        partitions, clocks, attempt_ids = commits[start:start + chunk_size].T[:, :, None]
        hashes = mix64(mix64(mix64(partitions) + clocks) + offsets)
        weights = mix64((hashes % np.uint64(key_count)) >> (hashes >> np.uint64(60))) | np.uint64(1)
        residuals += np.array(
            [
                (mix64(seeds).astype(np.uint32).view(np.int32).astype(np.uint64) * weights).sum()
                for seeds in (hashes, hashes ^ attempt_ids)
            ]
        )
    model_directory = os.path.join(output_directory, "model")
    with open(os.path.join(model_directory, "model.json")) as file:
        parts = json.load(file)["tables"][0]["parts"]
    for part in parts:
        records = np.load(os.path.join(model_directory, part["file"]))
        weights = mix64(records["key"]) | np.uint64(1)
        residuals -= (records["values"].astype(np.uint64) * weights[:, None]).sum(axis=0)
    return not residuals.any()
