# The bugs of 0.3.0, and their fixes in 0.4.0

Testers, who were models, reproduced about 145 bugs in 0.3.0. [`bugs/`](bugs) has a file for each, and for each later find. The
[manual](../README.md#known-issues) lists those that remain.

## What the tests of the fixes showed

Six groups of three testers covered the core, the clients and the operator's tools, and found 28, 16, 19, 28, 27 and 13 more bugs. Further testers
read each batch of fixes and tried to break it. About 90 of all these finds were regressions, which had passed the project's tests.
Most were of two kinds:

- A new check refused legal input, or blocked a publication: JSON cells, renewed URLs, a deleted file's 410, a private file list.
- A new rule changed what an earlier job or model does: the replay of its WAL, its inherited rates, its admitted keys.

Heuristics for ambiguous text, such as stray quotes and `label:weight`, broke another case at each change. Run the previous release
on the same input before changing one.

At c3973a5, a recorded history of 11 jobs, 31,195 saved pushes and 40,574 pulls under 240 machine faults, with power losses of ext4, EIO, and
full and frozen disks, had no lost or repeated push and no stale read. Its checker caught seven kinds of planted violation. Four reassignments
took 11 to 15 s, all during overlapping faults of coordinators. 112 chained nights under kills and duplicates were exact, as were 4,200 consecutive jobs.
At 1a906c4, another tester's history of 19,991 pushes under 60 faults, over TLS, had no violation. Nor had one of 263 jobs and 25,559 pushes under
about 2,100 faults at c89272b, or one of 6,070 pulls under 12 faults at 3021573. The last two, of 26,997 pulls under 272 faults at 6a26d0f and of 8,442 pulls
under 19 faults at 84d437a, had none either. They checked sums, answers and staleness, not every promise.

Two coordinators that start on empty directories remain the weakest part. Each of four fixes to their provisional branch left or made another
case of severity 1, the last being [a drain in that branch](bugs/withdrawal-undoes-drains.md). Its fix held in seven scenarios of a tester.

Three of the last fixes were undone, because testers found them worse than their bugs: [a narrower gate](bugs/dominant-row-hides-ruined-model.md),
[a limit on a store's stalls](bugs/hung-store-exceeds-outage-timeout.md) and [a floor on rates](bugs/longer-rows-hide-shuffled-labels.md). The last testers still found
bugs, so more remain than the README lists.

Three tests of CI failed only now and then, and each had found a bug: [a stale error](bugs/resume-misses-rollback-report.md),
[idle workers](bugs/failed-readers-never-retried.md) and [a hang after `fork`](bugs/train-hangs-in-fork-handler.md). Running 32 copies of a test at once reproduces such a failure in a minute.

## Cost

`benchmarks/main_job`, five alternating runs each, on 16 cores of an idle AMD EPYC virtual machine:

| Commit | Start to exit, s | ff7886e, s |
|---|---|---|
| 1757bf9 | 2.44 (2.26-2.53) | 2.35 (2.19-2.49) |
| 2732260, which also hashes local input whole | 2.38 (2.34-2.51) | 2.26 (2.17-2.32) |
| 8c84992 | 2.52 (2.37-2.61) | 2.43 (2.27-2.50) |
| 160fd44 | 2.42 (2.30-2.54) | 2.27 (2.24-2.37) |
| 3021573 | 2.50 (2.43-2.62) | 2.36 (2.35-2.47) |
| b3c5b2a | 2.83 (2.37-2.89) | 2.69 (2.55-2.93) |

Log-loss is unchanged. Single fixes and later commits were not timed. Running a small job one unit at a time is dear with a small
`--unit-size`: 500,000 rows in units of 100 took 85 s instead of 11 s, in one run on a loaded machine.

## Not done

- `tools/check-history` does not pass. At 6a26d0f, with three clusters on 5 overloaded cores, 51 of 55 runs passed. One of `paused_splits` [waited 10.5 s](bugs/paused-splits-slow-under-faults.md).
  All three of `large_updates` [stalled](bugs/interrupted-replay-starts-again.md), and one of them did not finish, so its values were not checked. Alone on 9 cores, two passed, and one stalled for 10.1 s.
- The quality suite was compared with 0.3.0 at c3973a5, without real data and 25M rows: 108 of 109 cases were within 0.06%. One `fm` case was 0.12% worse,
  and -0.15% to +0.04% in four more runs. Later changes to the search were compared with 0.3.0 only on testers' inputs.
  `tools/check_release.py` passed at 16e84c7.
- `tools/check-threads`, the mutations and the fuzzers, for 90 s each, last ran at 6a26d0f, with no finding. The long night with real processes has not run since 0.3.0.
- The testers' original scripts: 148 of 151 passed at 16e84c7, beside a running CI. Two show known issues, and quota-blocks-cancel could not fill the quota in time; it passed when run alone.
- Simulation seeds 1 to 100,000 passed at 16e84c7.
- In a minimal Debian 12 root at 16e84c7, `make demo` passed. `make test` had one failure, [a race in a test](loosened-tests.md)
  that is fixed; it was not repeated there.
- Testers only read aca1f66, adba573, ff6e50a, 31acf10, e2dd0e8 and 145727a, and parts of a6ec578, b6b4014 and af86906, apart from general fault runs.
- A provisional branch recycles its WAL if a stage waits for disk space; that has no test.
- [Deep models under delay](bugs/known-K20-deep-models-under-delay.md) had a further attempt only in an emulator. [Shuffled rereads](bugs/shuffled-split-reread-default-memory.md) and
  [Parquet rereads](bugs/slow-models-reread-parquet.md) had none. Nor had most of the last finds; each file says so.

## Leads

- The fleet simulation moves the input of three healthy readers 3.5 s after its start. Since aca1f66, `reassignment_count` may omit a late read on a worker whose cores all compute.
- With drift between nights, warm starts were up to 1.4% worse than with 0.3.0.
- After a failover during the pause for [an exited server](bugs/exited-server-pauses-every-resume.md), the first `submit` once resumed without its warning.
- Commits once stopped for 13.6 s with 350 ms of delay on a standby's machine.
- An isolated source of replicas gets healthy receivers evicted. An active coordinator without servers resigns only after 8 s, and several gaps
  in commits with an external etcd exceeded 3.1 s.
- A second lost zstd reader stopped commits for 15 s, under heavy load. A custom worker aborted under a `ulimit -v` of 1.2 GB.
- Commits once stopped for 12.6 s after one etcd member was cut off, on an overloaded machine; 20 more cuts did not repeat it.
- A worker's name lookups of over 4 s may evict a healthy server. The counter records of a large fleet with splits were not measured.
- `train` takes 2.6 GB to convert a burst of long rows.
- 12 to 15 of 3,000 generated multiline CSV files that 0.3.0 scores now need `--multiline-rows`; 43 went the other way.
- Directories `name=value/` are columns only for Parquet, as in 0.3.0.
- Untested: memory cgroups, NFS as `--output`, and a downgrade of etcd.
