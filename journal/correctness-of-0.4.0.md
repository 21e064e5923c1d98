# The bugs of 0.3.0, and their fixes in 0.4.0

Testers, who were models, reproduced about 145 bugs in 0.3.0. [`bugs/`](bugs) has a file for each, and for each later find. The
README lists those that remain.

## What the tests of the fixes showed

Two groups of three testers covered the core, the clients and the operator's tools, and found 28 and 16 more bugs. Further testers
read each batch of fixes and tried to break it. Over 20 of all these finds were regressions, which had passed the project's tests.
Most were of two kinds:

- A new check refused legal input, or blocked a publication: JSON cells, renewed URLs, a deleted file's 410, a private file list.
- A new rule changed what an earlier job or model does: the replay of its WAL, its inherited rates, its admitted keys.

Heuristics for ambiguous text, such as stray quotes and `label:weight`, broke another case at each change. Run the previous release
on the same input before changing one.

A recorded history of 88 jobs and 12,756 pushes under 105 faults had no violation at e092e43. Its disks were tmpfs, and its checker
was not tried on a planted violation.

## Cost

`benchmarks/main_job`, five alternating runs each, on 16 cores of an idle AMD EPYC virtual machine:

| Commit | Start to exit, s | ff7886e, s |
|---|---|---|
| 1757bf9 | 2.44 (2.26-2.53) | 2.35 (2.19-2.49) |
| 2732260, which also hashes local input whole | 2.38 (2.34-2.51) | 2.26 (2.17-2.32) |

Log-loss is unchanged. Single fixes and later commits were not timed.

## Not done

- Not run on the last commit: all original scripts together, `tools/check-history`, 100,000 seeds, the fuzzers,
  `tools/check_release.py`, the quality suite, and a build in a minimal Debian root.
- No tester has tried the fixes of the last regressions, of [etcd's downgrade](bugs/etcd-downgrade-discards-intact-logs.md), or the
  refusal of a job that cannot fit etcd.

## Leads

- Two corrupt etcd logs beside a stale third one probably recover from the stale one without `recover`.
- With a low `--max-request-bytes`, a specification may fit while its shard map does not.
- 64 seeds without a joining peer may give a false "logs have diverged".
- Servers exit with 1 after a restore that pauses the job, which the manual does not say.
- `--init-model=` and other options with `=` are still accepted empty.
- For Parquet models of 0.2.0 and 0.3.0, `Predictor` differed from `predict` on rows with early dates and decimal zeros.
- Stray quotes still merge rows if the closing line has an additional comma.
- `predict` refuses a `label:weight` file with 95% clicks that 0.3.0 scored, until it gets `--weight-column label`.
- Untested: expiring certificates, EIO, a hung `--output`, memory cgroups, skewed shards, and over 4,096 jobs.
