# A stale copy that is replaced while a worker has it open is trained on

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the job fixes
- **Test:** `tests/unit/object_store/local_files_test.cc::AReplacedStaleCopyIsNotRead`

The correct file was renamed over a stale copy of 40 MB while a worker read it. The job trained on stale rows, and exited with 0.
`LocalSource::read_at` read the open descriptor, but verified the path. Verifying by segment had widened that interval from the first
read, in release 0.3.0, to the whole file.

A source now hashes the descriptor that it reads. It returns bytes only if the path has the inode and the times that it had when it was
opened, and otherwise opens the path and reads again. That also covers a link that is changed, and a copy that is corrected in place
between a read and its verification.

**Cost:** one more `stat` for each opening of a file.
