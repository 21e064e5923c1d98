"""Reads any --data location into tensors, with the product's readers."""

import io
import struct
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import cast

import torch

from benchmarks.common import BUILD_DIRECTORY

DEVICE = torch.device("cuda" if torch.cuda.is_available() else "cpu")
CHUNK_HEADER = struct.Struct("QQ")


@dataclass(frozen=True)
class Examples:
    labels: torch.Tensor
    key_indexes: torch.Tensor  # [rows, fields]. An empty field counts as a key of that field.
    key_count: int  # Of all inputs that were loaded together.


def read_keys(location: str) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the labels, and the keys as [rows, fields]."""
    labels, keys = [], []
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(
            [BUILD_DIRECTORY / "dump_examples", location, directory], stdout=subprocess.PIPE,
            pipesize=1 << 20) as process:
        output = cast(io.BufferedReader, process.stdout)

        def read_tensor(count: int, dtype: torch.dtype) -> torch.Tensor:
            tensor = torch.empty(count, dtype=dtype)
            output.readinto(tensor.numpy())
            return tensor.to(DEVICE)

        while header := output.read(CHUNK_HEADER.size):
            row_count, field_count = CHUNK_HEADER.unpack(header)
            labels.append(read_tensor(row_count, torch.float32))
            keys.append(read_tensor(row_count * field_count, torch.int64).view(-1, field_count))
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return torch.cat(labels), torch.cat(keys)


def load_examples(locations: list[str]) -> list[Examples]:
    """A key has the same index in all results."""
    with ThreadPoolExecutor() as executor:
        labels, keys = zip(*executor.map(read_keys, locations))
    indexes = [torch.empty_like(part, dtype=torch.int32) for part in keys]
    key_count = 0
    for field in range(keys[0].shape[1]):
        distinct_keys, inverse = torch.cat([part[:, field] for part in keys]).unique(
            return_inverse=True)
        for part, column in zip(indexes, inverse.split([len(part) for part in keys])):
            part[:, field] = key_count + column
        key_count += len(distinct_keys)
    return [Examples(*pair, key_count) for pair in zip(labels, indexes)]
