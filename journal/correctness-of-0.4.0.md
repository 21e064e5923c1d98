# The bugs of 0.3.0, and their fixes in 0.4.0

Testers, who were models, reproduced about 145 bugs in 0.3.0. [`bugs/`](bugs) has a file for each, and for each later find. The
README lists those that remain.

## What the tests of the fixes showed

Four groups of three testers covered the core, the clients and the operator's tools, and found 28, 16, 19 and 28 more bugs. Further testers
read each batch of fixes and tried to break it. About 60 of all these finds were regressions, which had passed the project's tests.
Most were of two kinds:

- A new check refused legal input, or blocked a publication: JSON cells, renewed URLs, a deleted file's 410, a private file list.
- A new rule changed what an earlier job or model does: the replay of its WAL, its inherited rates, its admitted keys.

Heuristics for ambiguous text, such as stray quotes and `label:weight`, broke another case at each change. Run the previous release
on the same input before changing one.

At c3973a5, a recorded history of 11 jobs, 31,195 saved pushes and 40,574 pulls under 240 machine faults, with power losses of ext4, EIO, and
full and frozen disks, had no lost or repeated push and no stale read. Its checker caught seven kinds of planted violation. Four reassignments
took 11 to 15 s, all during overlapping faults of coordinators. 112 chained nights under kills and duplicates were exact, as were 4,200 consecutive jobs.
At 1a906c4, another tester's history of 19,991 pushes under 60 faults, over TLS, had no violation.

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

Log-loss is unchanged. Single fixes and later commits were not timed. Running a small job one unit at a time is dear with a small
`--unit-size`: 500,000 rows in units of 100 took 85 s instead of 11 s, in one run on a loaded machine.

## Not done

- `tools/check-history`: 17 scenarios passed with the bound 1 only, most of them before 1d1da55. `large_updates` failed once, with a stall of 13 s at a
  load average of 200, and passed its one rerun; the cause was not established. `paused_splits` [sometimes fails](bugs/paused-splits-slow-under-faults.md).
- The quality suite was compared with 0.3.0 at c3973a5, without real data and 25M rows: 108 of 109 cases were within 0.06%. One `fm` case was 0.12% worse,
  and -0.15% to +0.04% in four more runs. `tools/check_release.py` passed at 1fdf8bf.
- `tools/check-threads` last ran at 3250bb1, and the fuzzers for 90 s each at d23441a, with no finding. The long night with real processes has not run since 0.3.0.
- [One fix](bugs/nested-url-hashing-aborts-submitter.md) has no test that fails without it.
- Testers only read 31acf10, e2dd0e8, 145727a, c220f14 and 776168b, and parts of a6ec578, b6b4014 and af86906. None has tried the fixes of
  [a repeated index](bugs/repeated-index-drops-first-features.md) and [float16](bugs/default-float16-backward-raises.md).

## Leads

- A second command that names a temporary copy of the input may redirect a running job to that copy.
- A submitter that is suspended for a whole other job, just before it submits, misses that job's model in a wildcard `--init-model`.
- A transient 403 during the write probe is reported as a store without conditional writes.
- Commits once stopped for 12.6 s after one etcd member was cut off, on an overloaded machine; 20 more cuts did not repeat it.
- A worker's name lookups of over 4 s may evict a healthy server. The counter records of a large fleet with splits were not measured.
- `train` takes 2.6 GB to convert a burst of long rows.
- 12 of 3,000 generated multiline CSV files that 0.3.0 scores are refused; 43 went the other way.
- Directories `name=value/` are columns only for Parquet, as in 0.3.0.
- Untested: memory cgroups, NFS as `--output`, and a downgrade of etcd.
