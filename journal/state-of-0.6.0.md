# What remains to be checked in 0.6.0

[The README](../README.md#known-issues) lists the open bugs. These are the checks that the fixes since 0.5.0 have not had, and the leads that nobody has followed.

## Not checked

- [The whole night](deep-night-speed.md) has run only on processors without AVX-512, before the last change to the runs' length, and never warm. The replay's bound was measured on one machine, not after a power loss of that night.
- The mutations, the fuzzers and most of `tools/check-history` have not run on this code. `docs/quality.md` and most of "Results" in `docs/testing.md` are of 0.5.0.
- Each large group of fixes had an independent test. These had none: the repairs that those tests led to, fleet scoring, the escaping of names, the fixes for snapshots and many shards, the reuse of etcd's connections, and the first pages of Parquet.
- There are no fixtures of 0.5.0's unfinished jobs and snapshots. Upgrades were tested with a real build of it.
- The gate's table has no published night among 126 broken ones, and none refused among 135 sound ones, for one seed and without `fm` and `mf`. A custom job's validation was measured at 5M rows, not 50M.
- Several open bugs have no test that is expected to fail; their records say so.
- `lr` is [about 3% slower](train-start.md) than in 0.4.0, and on one machine took [0.3 s longer](deep-night-speed.md#small-jobs) than in 0.5.0.
- Nobody else has checked the last changes to three statistical and life-cycle tests, or the two slow-zone tests that became expected failures; see [the changed tests](loosened-tests.md).

## Leads

- A returning etcd log that is exactly one write ahead is kept but causes no wait, although that write may have been acknowledged. That takes a second disk that has lost a synced write, and leaves the same
  three logs as a write that was never acknowledged, after which a wait would stop a sound cluster. It has not been reproduced. A member with a damaged `voter/` record is not replaced.
- The gate scores `--init-model` on the job's features, so a column that an earlier night dropped and this one adds again may count with its old rows. Its pooling cannot differ otherwise: a warm start refuses that change.
- The last spare WAL file is never deleted. Paced checkpoints may starve on a saturated disk.
- `Dense` omits `get_extra_state`.
- The scenario `paused_splits` can kill its servers after the job has deleted its files, and then fails with "no server has a checkpoint". One of its runs waited 13 s after a hung reader.
- The first warm start from a model of 0.5.0 [decides from one sample](review-of-dcn-0.6.0.md) which fields are always filled, and rare empty cells that the sample misses are predicted less well than before.
- A server that stays slow is evicted again after each probation, and its shards are under-replicated for about 5 s each time.
- With `--staleness 0`, workers behind [slow links](slow-worker-links.md) can leave under 80% of the rate without them.
