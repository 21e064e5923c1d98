# A pattern fails on a symbolic link that it does not match

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/test_unreadable_directories.py::test_pattern_ignores_an_inaccessible_link_that_it_does_not_match`
- **Known issue:** Unlike in 0.3.0, a pattern of directories fails beside a symbolic link into an unreadable directory, even if it does not match the link.

A regression of [the fix for unreadable directories](pattern-skips-unreadable-directory.md), which stays because that bug lost rows silently. By reading,
`glob` examines a link before it matches its name, and `append_matches` reports every error. Matching the name first is left to try.

**Cost:** none.
