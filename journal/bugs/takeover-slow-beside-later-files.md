# With several compressed files on a slow shared link, commits stop for over 10 s

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the last fixes
- **Test:** `tests/cluster/test_reassignment.py::test_takeover_among_several_files_on_a_shared_link_commits_in_time`
- **Known issue:** If the workers share a link of about 6 MB/s and read several large gzip files in time order, commits can stop for 30 s, with or without a fault.

Three workers read eight files of 41 MB. Commits stopped for 15 and 26 s after a kill, and for 26 and 30 s without one, as in 0.3.0. With one file they stop for 2 s.

The probable cause is that each file's read is paced alone, so later files take most of the link. No fix was tried.

**Cost:** none.
