"""The check of small disks names a full disk, and a run in which no disk was small."""

import pytest

from history.disk_use import check_disk_use

WARNING = "job-1 has only 512 MiB of disk space; checkpoints will be more frequent\n"


@pytest.mark.parametrize("log, expected_kinds", [
    (WARNING, []),
    (WARNING + "cannot write 1.wal: No space left on device\n", ["full_disk"]),
    ("", ["missing_disk_warning"]),
])
def test_server_logs_are_checked(tmp_path, log, expected_kinds):
    (tmp_path / "server-0.log").write_text(log)
    assert [violation.kind for violation in check_disk_use(tmp_path)] == expected_kinds
