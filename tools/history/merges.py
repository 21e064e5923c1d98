"""Counts merges of checkpoints from the file names of docs/storage-formats.md."""

import contextlib
from pathlib import Path


class MergeCounter:
    """A merge is a base with a higher generation than a delta that the same replica has had."""

    def __init__(self, cluster_directory: Path) -> None:
        self.merge_count = 0
        self._cluster_directory = cluster_directory
        self._delta_generations: dict[Path, int] = {}

    def observe_files(self) -> None:
        # A fault may remove a directory during the listing.
        with contextlib.suppress(FileNotFoundError):
            for path in self._cluster_directory.glob("*/job-*/shard-*-*.*"):
                shard_name, _, generation = path.stem.rpartition("-")
                replica = path.with_name(shard_name)
                if path.suffix == ".delta":
                    self._delta_generations[replica] = int(generation)
                elif (path.suffix == ".checkpoint" and replica in self._delta_generations and
                      int(generation) > self._delta_generations[replica]):
                    del self._delta_generations[replica]
                    self.merge_count += 1
