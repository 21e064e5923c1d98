# A local pattern skips a directory that cannot be searched

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of operations
- **Test:** `tests/cluster/input/test_unreadable_directories.py::test_pattern_reports_an_unreadable_directory`, `tests/cluster/input/test_unreadable_directories.py::test_model_pattern_reports_an_unreadable_directory`

With exit status 0, `--init-model 'models/*/model'` continued from an older night, and `--data 'data/*/clicks.svm'` read 10,000 of 15,000 rows.
`glob` takes any failure of `stat` for an absent path. A directory that could not be listed was also dropped, by the pattern's next component.

**Fix:** `glob` gets callbacks that record errors, and the expansion returns the first one. `lost+found` is now a hidden name, so that a pattern at the
root of a file system keeps working.

**Cost:** any other unreadable directory that a wildcard matches stops the command, even an old model's.
