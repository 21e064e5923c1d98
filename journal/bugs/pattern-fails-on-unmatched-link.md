# A pattern fails on a symbolic link that it does not match

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/input/test_unreadable_directories.py::test_pattern_ignores_an_inaccessible_link_that_it_does_not_match`

A regression of [the fix for unreadable directories](pattern-skips-unreadable-directory.md); no release has it. `--data 'data/day-*/rows.svm'` exited
with 1 beside a link `data/notes.txt` into an unreadable directory. `glob` examines a link before it matches its name, and `append_matches` reported every error.

**Fix:** a path that cannot be examined counts as a directory while `glob` matches names, and only the matches' errors are reported
(`test_pattern_reports_an_inaccessible_link_that_it_matches`).

**Cost:** one more `stat` for each match.
