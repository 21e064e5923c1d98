"""Checks that servers on small disks limited their write-ahead logs and never filled the disks."""

from pathlib import Path
from typing import Iterator

from .records import Violation

FULL_DISK_ERROR = "No space left on device"
SMALL_DISK_WARNING = "checkpoints will be more frequent"


def check_disk_use(log_directory: Path) -> Iterator[Violation]:
    lines = [line for path in sorted(log_directory.glob("server-*.log"))
             for line in path.read_text().splitlines()]
    yield from (Violation("full_disk", line) for line in lines if FULL_DISK_ERROR in line)
    if not any(SMALL_DISK_WARNING in line for line in lines):
        yield Violation("missing_disk_warning", f"no server logged {SMALL_DISK_WARNING!r}")
