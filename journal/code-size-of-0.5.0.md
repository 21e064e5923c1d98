# The size of the code in 0.5.0

The aim was to delete 5,000 lines or more by replacing special cases with general rules. The areas concerned deleted 10,612 lines and added 18,990, so **the aim of a smaller code base is missed**.
Only the resume and the input pipeline are smaller than in 0.4.0.

The figures are those of `git diff -M30% --numstat c943701 -- src python include` near the end of the release, grouped by path. A line that moves to another file counts as deleted and added, so the net is the
reliable figure. An area includes its new features.

| Area | Work | Deleted | Added | Net |
|---|---|---|---|---|
| etcd | No recovery from a minority; the supervisor's split | 1,709 | 2,364 | +655 |
| Text input and the schema | Inferred once | 622 | 1,969 | +1,347 |
| Planning | Bounded influence | 534 | 980 | +446 |
| Gate and validation | Missing evidence; pinned rows | 743 | 2,382 | +1,639 |
| PyTorch | Real gradients | 301 | 831 | +530 |
| Snapshots | New | 0 | 1,084 | +1,084 |
| Health and placement | Zones; one score | 1,069 | 2,374 | +1,305 |
| Input pipeline | No standby decoders | 1,044 | 817 | -227 |
| Resume | The job's record | 1,436 | 1,297 | -139 |
| The rest of `submit` | Directories for its steps | 524 | 1,028 | +504 |
| Scheduler | One job for each class | 2,630 | 3,864 | +1,234 |
| **These areas** | | **10,612** | **18,990** | **+8,378** |
| All others | The deep model, storage, scoring | 3,822 | 18,817 | +14,995 |

## What is left to delete

- **Repeated code:** a scan for runs of six equal lines found 19 pairs. Those in `src/` are includes and member declarations. Those of the tests are short; the longest, and four copies of a fixture, were merged.
- **Dead code:** a count of identifiers found no unused function, constant or proto field. Four wrappers of a few lines have no caller in `src/`, and stay for the tests.
- **Earlier releases:** `migration/` now also has the reader of the etcd logs of 0.1.0 and 0.2.0, and what 0.1.0's manifests and settings mean. `spotps.torch.migration` has the old layouts of `Dense`.
  58 files of `src/` outside it still mention an earlier release, mostly in a comment on a stored field or in one condition. The largest remainders are `submit/resume/job_without_fingerprint.cc` and the order of old logs
  in `etcd/supervisor/`. Both need their component's types, and `migration/` cannot include `submit/` or be included by `etcd/`.
- **The two scoring paths of workers** share `Scorer`, and were not merged. Fleet scoring runs logged units that pull within an attempt. Validation runs unlogged chunks that read the
  initial or the sealed model, when a job grants no attempts. Merging them changes the protocol.

`src/submit/` had cycles among its directories. They are now ordered, and `tests/layout/test_dependencies.py` has the order.
