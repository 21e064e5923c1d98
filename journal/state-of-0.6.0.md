# What remains to be checked in 0.6.0

[The README](../README.md#known-issues) lists the open bugs. These are the checks that the fixes since 0.5.0 have not had, and the leads that nobody has followed.

## Not checked

- No fix has run on separate machines, and the deep night has not been repeated. Of the fixes, only [`train`'s privacy](local-cluster-owner.md) was timed against the earlier code.
- The mutations, the fuzzers, `tools/check-threads` and most of `tools/check-history` have not run on this code. `docs/quality.md` and most of "Results" in `docs/testing.md` are of 0.5.0.
- Each large group of fixes had an independent test. These later fixes had none: the repairs that those tests led to, fleet scoring, `dcn` with heavy labels, and the escaping of names.
- There are no fixtures of 0.5.0's unfinished jobs and snapshots. Upgrades were tested with a real build of it.
- The gate's table has 4 published nights among 166 broken ones, and none refused among 180 sound ones. A custom job's validation was measured at 5M rows, not 50M.
- Several open bugs have no test that is expected to fail; their records say so.
- Of `tests/open_bugs`, `crash-loop-prolongs-single-copy` needs a new trigger, since a damaged checkpoint no longer ends a server. `old-standby-ends-submitter` passed once, although its error still names no machine.
  `lost-units-queue-on-one-worker` was not run, for lack of nginx.

## Leads

- When a URL without a version changes, `check_input_before_publishing` advises restoring the file. The model that is then exported may have been trained on the changed rows.
- `train --restore` of 0.5.0 appears to skip the check of the layout's version, so it could replace an upgraded job.
- A returning etcd log that is exactly one write ahead is kept but causes no wait, although that write may have been acknowledged. A member with a damaged `voter/` record is not replaced.
- `write_results` reads the status without checking the phase, so a pause could become a rejection. The gate may score `--init-model` with the new job's `dcn` pooling.
- The last spare WAL file is never deleted. Paced checkpoints may starve on a saturated disk.
- A pause and a resume in one batch could keep a scheduler with the old term's attempt IDs.
- `--schema` fixes `sampled_quotes`, which gave a Spark file's backslash another key once. `Dense` omits `get_extra_state`.
- Nothing guards S3's limit of 10,000 parts, and `memory.high` is ignored.
