"""Remote Parquet input for the scheduling experiments."""

import sys
from pathlib import Path

from benchmarks.common import run_command
from benchmarks.slow_store import STORE_LOCATION, SlowStore, encode_objects

FILE_ROW_COUNT = 1_250_000


class RemoteParquet:
    """Serves file_count copies of a file that has one row group and no page index."""

    def __init__(self, binary: Path, file_count: int, scratch_directory: Path) -> None:
        self.job_options = [f"--data={STORE_LOCATION}"]
        self._binary = binary
        self._file_count = file_count
        self._text_path = scratch_directory / "clicks.tsv"
        self._text_path.write_bytes(
            text := run_command(binary, "generate", "--rows", FILE_ROW_COUNT))
        self._store = SlowStore(file_count * encode_objects(text, "parquet", FILE_ROW_COUNT))

    def close_store(self) -> None:
        """Also prints how much was read."""
        self._store.close()
        sizes = [size for _, size in self._store.take_requests()]
        print(f"read {sum(sizes) / self._store.byte_count:.2f} times the input, the sample "
              f"included, in {len(sizes)} requests")

    def check_counts(self, output_directory: Path) -> None:
        """Exits unless the model's counts are file_count times those of one file's text."""
        reference_directory = self._text_path.with_name("reference")
        run_command(self._binary, "train", "--model=integer", f"--data={self._text_path}",
                    f"--output={reference_directory}", is_quiet=True)
        if self._read_counts(output_directory, 1) != self._read_counts(reference_directory,
                                                                       self._file_count):
            sys.exit(f"error: the counts are not {self._file_count} times those of one file")
        print("every count is exact")

    def _read_counts(self, directory: Path, factor: int) -> dict[bytes, list[int]]:
        lines = run_command(self._binary, "export", f"--model={directory}/model").splitlines()
        return {key: [factor * int(count) for count in counts]
                for _, key, *counts in map(bytes.split, lines)}
