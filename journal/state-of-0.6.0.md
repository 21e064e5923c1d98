# What remains to be checked in 0.6.0

[The README](../README.md#known-issues) lists the open bugs. These are the checks that the fixes since 0.5.0 have not had, and the leads that nobody has followed.

## Not checked

- No fix has run on separate machines, and the deep night has not been repeated. Of the fixes, only [`train`'s privacy](local-cluster-owner.md) was timed against the earlier code.
- The mutations, the fuzzers, `tools/check-threads` and most of `tools/check-history` have not run on this code. `docs/quality.md` and most of "Results" in `docs/testing.md` are of 0.5.0.
- Each large group of fixes had an independent test. These later fixes had none: the repairs that those tests led to, fleet scoring, `dcn` with heavy labels, and the escaping of names.
- There are no fixtures of 0.5.0's unfinished jobs and snapshots. Upgrades were tested with a real build of it.
- The gate's table has 4 published nights among 166 broken ones, and none refused among 180 sound ones. A custom job's validation was measured at 5M rows, not 50M.
- Several open bugs have no test that is expected to fail; their records say so.
- Of `tests/open_bugs`, `crash-loop-prolongs-single-copy` needs a new trigger, since a damaged checkpoint no longer ends a server.
  `lost-units-queue-on-one-worker` was not run, for lack of nginx.

## Leads

- A returning etcd log that is exactly one write ahead is kept but causes no wait, although that write may have been acknowledged. That takes a second disk that has lost a synced write, and leaves the same
  three logs as a write that was never acknowledged, after which a wait would stop a sound cluster. It has not been reproduced. A member with a damaged `voter/` record is not replaced.
- The gate scores `--init-model` on the job's features, so a column that an earlier night dropped and this one adds again may count with its old rows. Its pooling cannot differ otherwise: a warm start refuses that change.
- The last spare WAL file is never deleted. Paced checkpoints may starve on a saturated disk.
- `Dense` omits `get_extra_state`.
