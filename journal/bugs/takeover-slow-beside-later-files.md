# With several compressed files on a slow shared link, commits stop for over 10 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the last fixes
- **Test:** `tests/cluster/input/test_seekable_copies.py::test_takeover_of_a_copy_on_a_shared_link_commits_in_time` (with SPOTPS_LONG_TESTS=1); `tests/cluster/input/test_reassignment.py::test_takeover_among_several_files_on_a_shared_link_commits_in_time`, and the other tests of a shared link (with SPOTPS_LONG_TESTS=1); `tests/unit/scheduler/scheduler_test.cc::OvertakenReadEndsOnlyIfItsFetchIsLate`

Three workers read eight gzip files of 41 MB. Commits stopped for 15 and 26 s after a kill, and for 26 and 30 s without one, as in 0.3.0. With one file they stop for 2 s.

**Cause:** a run covered up to a whole file, and eight files shared the link, so one run took up to a minute. Every read was therefore late and got
further readers. None of those ever stopped, and one that lagged started again whenever the other's run committed.

**Fix:** once a run has waited 6 s for the store, its worker's runs of compressed text cover 2 MiB, until the store has been fast for 10 s. Such runs do not renew
the read's deadline, so a worker whose own link is slow is still replaced. A late fetch whose first units another reader has committed ends, and that reader gets the rest.

Each figure is one run, without a fault and with a kill. Runs were stopped after 110 s; the link needs 55 s.

| Variant | Longest time between commits | Job |
|---|---|---|
| Before (without a fault only) | 13.3 s | 110 s |
| Runs of 2 MiB on any link | 11.4 and 5.0 s | 50% and 95% in 110 s |
| Runs of 2 MiB after a wait of 6 s, and a prefetch that at most doubles | 6.2 and 7.3 s | 76% and 85% in 110 s |
| The fix | 3.3 and 3.7 s | 87 and 106 s |

A single file's reader with 2 MB/s is replaced within about 2 s of the arrival of faster workers, before and after the fix.

**Open in 0.4.0:**

- A file below 32 MiB is not paced, so all requests end late and together, and shorter runs cannot help. With twelve files of 24 MB, the first commit took 31 s, and commits later stopped for 22 s.
- Eight zstd frames of 42 MB reach 55% in 110 s, with at most 7.4 s between commits; before this fix they reached 31% and 35%. 0.3.0 took 84 s, of which the first 52 s had no commit.
  The probable cause is that standbys and further readers each download a frame from its start.

**Cost:** more commits on a slow link, and for about 10 s after an outage of the store. Moves on a slow shared link still count as reassignments.

**Since 0.5.0:** [Seekable copies](../bounded-rereads.md) replace the pacing and the short runs. Fewer than 64 equal files are all converted, and each is downloaded once.

**What that left:** all requests ended late and together, now also for files of over 32 MiB. Each of the eight tests of a shared link ran once in each form, on a machine with a load of about 200:

| The workers download | Pass | Wait for commits in the others |
|---|---|---|
| Copies of about the files' size | 7 | Over 10 s, for one file of about 200 MB |
| The files, as in the tests of 0.4.0 | 2 | 12 to 37 s. Five of these six were no expected failures in 0.4.0. |

With copies of over 100 MB in the bucket, three workers on 6 MB/s made no commit in the first 10 s, with one file and with eight. With one file the first came after 52 to 62 s, in two runs,
although the link transfers the copy in about 20 s. One of them stopped for over 10 s again after a kill.

**Fix in 0.5.0:** [requests, runs and seek points are bounded in time](../slow-links.md), and a zstd frame has seek points. All ten tests pass unchanged, in two runs each of the final rules, with at most 5.9 s between commits.
