# A killed worker's shuffled unit waits for a whole new split

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_lost_reader_of_a_long_gzip_object_is_replaced_in_time`
- **Known issue:** With shuffled remote compressed text of about 1 GB or more, a lost worker's unit starts again after more than 10 s.

A shuffled unit has blocks from up to 256 ranges, and each range of a compressed file costs that file's prefix.
Reading [only the urgent units](aborted-run-prepared-last.md) took the original script's wait from about 17 s to
14.2 s, on a loaded machine. The rest needs [seek points or a second reader](remote-gzip-reread-from-start.md).
