"""An export keeps the files in --output that are not its own."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the export removes every name that starts with .model-")
def test_export_keeps_other_files_of_output(tmp_path, start_train):
    (tmp_path / "rows.csv").write_text("label,site\n" + "1,a\n0,b\n" * 100)
    user_file = tmp_path / "out" / ".model-version"
    user_file.parent.mkdir()
    user_file.write_text("7\n")
    start_train("--data", tmp_path / "rows.csv", "--workers", 1).wait_for_success()
    assert user_file.exists()
