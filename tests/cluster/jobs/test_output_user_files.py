"""An export keeps the files in --output that are not its own."""

USER_NAMES = [".model-version", ".model-0123456789abcdef", ".spotps-export-0123",
              ".spotps-export-notes-of-the-job", ".spotps-export-0123456789abcdef.txt"]


def test_export_keeps_other_files_of_output(tmp_path, start_train):
    (tmp_path / "rows.csv").write_text("label,site\n" + "1,a\n0,b\n" * 100)
    interrupted_export = tmp_path / "out" / ".spotps-export-0123456789abcdef"
    interrupted_export.mkdir(parents=True)
    for name in USER_NAMES:
        (tmp_path / "out" / name).write_text("7\n")
    start_train("--data", tmp_path / "rows.csv", "--workers", 1).wait_for_success()
    assert [name for name in USER_NAMES if not (tmp_path / "out" / name).exists()] == []
    assert not interrupted_export.exists()
