"""Streams any --data location as tensors, with the product's readers."""

import contextlib
import io
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from typing import cast

import torch

from benchmarks.common import BUILD_DIRECTORY

DEVICE = torch.device("cuda" if torch.cuda.is_available() else "cpu")
# The labels, and the key indexes as [rows, fields]. An empty field counts as a key of that field.
Batch = tuple[torch.Tensor, torch.Tensor]


@dataclass(frozen=True)
class Examples:
    reader: subprocess.Popen[bytes]  # dump_examples.cc
    location_index: int
    key_count: int  # Of all inputs that were opened together.
    field_count: int
    row_count: int
    mean_label: float

    def read_batches(self, batch_size: int) -> Iterator[Batch]:
        """The last batch may be shorter. It must be read before any input is read again."""
        cast(io.FileIO, self.reader.stdin).write(b"%d\n" % self.location_index)
        cast(io.FileIO, self.reader.stdin).flush()
        for first_row in range(0, self.row_count, batch_size):
            words = torch.empty(min(batch_size, self.row_count - first_row), 1 + self.field_count,
                                dtype=torch.int32)
            if cast(io.BufferedReader, self.reader.stdout).readinto(words.numpy()) < words.nbytes:
                raise subprocess.CalledProcessError(self.reader.wait(), self.reader.args)
            words = words.to(DEVICE)
            yield words[:, 0].view(torch.float32), words[:, 1:].long()


@contextlib.contextmanager
def open_examples(locations: list[str]) -> Iterator[list[Examples]]:
    """A key has the same index in all results."""
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(
            [BUILD_DIRECTORY / "dump_examples", directory, *locations], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, pipesize=1 << 20) as reader:
        output = cast(io.BufferedReader, reader.stdout)
        counts, *summaries = [output.readline().split() for _ in range(1 + len(locations))]
        if not counts:
            raise subprocess.CalledProcessError(reader.wait(), reader.args)
        yield [Examples(reader, index, int(counts[0]), int(counts[1]), int(row_count),
                        float(label_sum) / int(row_count))
               for index, (row_count, label_sum) in enumerate(summaries)]
