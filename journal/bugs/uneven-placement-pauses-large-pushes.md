# After a server's restart, a rebalancing pauses a job with large pushes that fitted

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/open_bugs/storage/uneven-placement-pauses-large-pushes/repro.py` (expected to fail)
- **Known issue:** With pushes of a fifth of a server's memory, a restart can leave the replicas so uneven that the job pauses at every resume.

Three servers had 400 MiB each, and pushes about 85 MiB. After restarts, the 24 replicas were placed 0/12/12 in one run and 12/6/6 in another. Without faults the job ends exactly, and 0.5.0's code aborts in the same run.
The cause has not been traced; the placement probably counts the rows' memory, but not a server's larger part of each update.
