# The promises of 0.5.0, and what checks them

This check was made apart from the work on the code, from commit 788dc84c on. It completes [the first](independent-check-of-0.5.0.md) and
[the second](second-independent-check-of-0.5.0.md) check. The data is synthetic, and the verdicts are model-labelled.

## Promises

The names in the middle column are scenarios of `tools/check-history`. Those in bold are new.

| Promise | Recorded history | Otherwise |
|---|---|---|
| P1: a read has all clocks up to `c - s - 1`, and the worker's own pushes outside open windows | Every value read, in all scenarios with a custom job; built-in workers' reads by time | Every read of the simulation |
| P2: one attempt of each unit on all shards, and a rejected push nowhere | Every answer, against `commits.tsv` and the model | The simulation's markers |
| P3: any one machine, returning on its own, an old or an empty disk | `processes`, `cuts`, `disks`, `overlaps`, `failovers` | `--combined` |
| P3: a power loss of all machines | **`power_losses`**, also in an export | The simulation tears unsynced writes |
| P3: one zone | `zones`, `zone_returns`, `zones_with_snapshots` | `--combined` |
| P3: any two disks with `--replicas 3` | `three_replicas`, **`power_loss_restores`** | `--combined` |
| P3 while replicas are log-only | `restarts_in_place`, `log_only_overlaps`, **`power_losses`** | `--combined` |
| A further loss is survived once `under_replicated_shard_count` is 0 | `lifecycle`, `runs`, `splits` and `restores` wait for it | `--combined` |
| P4: reassignment within 10 s | All but `overlaps`; `mass_revocations` and `total_revocations` for 7 and 8 of 8 workers | Seeds with only worker faults |
| P5: exact sums, and identical replicas | The final model, and digests every 5 s | Each replica's export |
| The same for wide rows | **`wide_rows`** and both **power scenarios**: 150 columns, by value | |
| The same for dense windows | A `windowed-add` table by value, with its optimizer state; `muon` by digest | Windows in the simulation |
| The same for compressed pushes and pulls | Quantized pushes of 2 to 8 bits and pulls of 8, by value; dither and `float16` only by digest | Unit tests of the codecs |
| The same through merges of checkpoints | `checkpoints`; the **three new scenarios** count the merges | `--combined` |
| A restore gives up only the commits after its snapshot, and P1, P2 and P5 hold for the restored job | `restores`; **`power_loss_restores`** by value, with open windows | `--snapshots` |
| Each input row counts once | `splits`, `paused_splits` | [Compressed input](second-independent-check-of-0.5.0.md#promises-and-results) |
| A paused or cancelled job commits nothing | `lifecycle`, `runs` | The simulation |

## What the histories lacked

- **Wide rows.** The checked tables had 3 columns. A wide row now repeats them in an irregular order, so the record does not grow, and a row has three quantization groups.
- **A loss of power.** SIGKILL keeps the page cache. `--output` is now an ext4 image, which is shut down without a flush while every process is stopped.
- **Values after a restore.** `restores` has only the built-in job's final sums.
- **Unquantized pushes to a window,** since the `muon` table got `wire=int2`. Every eighth attempt now makes one, and it is checked by value.

**Wrong guess: that the image alone tests fdatasync.** With the WAL's fdatasync removed, five power losses lost nothing. Servers write with `O_DIRECT`, the image has no
volatile cache, and etcd's syncs commit the shared journal. The scenarios now make those writes buffered. That journal still hides a missing sync of a directory; only the simulation checks those.

| Violation planted in the servers | Scenario | Report |
|---|---|---|
| No fdatasync of the WAL | `power_losses` | No shard has an intact copy, and the job does not finish |
| No fdatasync of a checkpoint | `power_losses` | The servers exit on corrupt files |
| A delta omits a changed row | `wide_rows` | 3,624 wrong reads, 477 wrong rows, and differing digests |
| A scan forgets the open window | `power_loss_restores` | 275 stale reads, 2 wrong rows, and differing digests |

`tests/history` plants violations in the record too, now also in single columns of wide rows and in a snapshot's commits.

## A field that is absent for a whole `dcn` job

Dither makes zero inexact, so the dense weights of an absent field receive noise, which Muon amplifies, and they decay. Does the field then harm the predictions when it returns?

The input had 12 categorical fields and 400,000 rows a night, and the network had 64 and 32 hidden units. The absent field carried the most signal. The figures are log-losses on 100,000 held-out rows, from single runs.
A build with a switch supplied the other two formats.

| Nights | Test rows | Default: dither, 8 and 4 bits | Dither, with a large job's bits | Quantized, with exact zeros |
|---|---|---|---|---|
| Absent | With or without the field | 0.5397 | 0.5400 | 0.5398 |
| Absent, then present | With it | 0.4892 | 0.4904 | 0.4898 |
| Present | With it | 0.4916 | | |
| Present, then absent once | With it; without it | 0.5084; 0.5368 | 0.5092; 0.5368 | 0.5066; 0.5368 |
| Present, then absent five times | With it; without it | 0.5224; 0.5343 | | 0.5150; 0.5344 |

**It does not:** in every case the rows score at least as well with the field as without. A field that the model has never seen has no embeddings, and so changes no prediction.
A known field is forgotten faster: after five nights it keeps 25% of its gain of 0.047, against 41% with exact zeros. Such a warm start needs `--accept-column-changes` or drops the column.

## Tests that were changed

| Test | Verdict |
|---|---|
| `test_deep_model_meets_quality_target_under_delay` | **Weaker:** it could not fail. It is a strict expected failure again. It has still never run to its end. |
| `share_controller_test` | **Weaker by up to 0.5 s,** and left so. Without that period before the workers' report, six tests fail, because the controller now needs a fall of the rates too. The documented 1 to 3 s hold. |
| `etcd.pid` in `test_released_logs.py` | As strict. A coordinator never reads that file; the tests' harness does, and waited for an unrelated process. |
| `estimated_files_test` | **Weaker:** the hints of another file and of another gzip library are still refused, but had lost their test. `seek_point_test` restores it. The other removed cases were of deleted code. |
| `held_input_test` | As strict: the removed cases were of deleted code. |
| `observation_test` | The rate's test moved to `status_figures_test`, with 20 cases instead of one, but **2.5% instead of 0.25%.** The original case now has 0.7%; the new meter errs by 0.65% there. The rest is stricter. |
| `window_optimizer_test` | Stricter. Both tests of the orthogonalization moved, with the same hash. |
| `log_selection_test` | As strict. Three names changed. Two tests went with the provisional branches, and one more with the automatic acceptance of a corrupt log. `CheckLogMajorityTest` covers it and the two removed cases for all declarations. |
| The two guards of `combined_faults.cc` | As strict as P3. Both omit only losses before redundancy is confirmed, by an active coordinator. |
| The suppression of `libdnnl` | It hides only calls that oneDNN itself makes, in a job that 0.4.0 did not have. |
| `wire=int2` in the histories | Stricter than 0.4.0, which had neither table; see above for what it had displaced. |
| The simulation's small disks | **Weaker:** a pause for disk space is accepted below 8 MiB, instead of 64 KiB, since servers reserve space before they accept a stage. It was left so: 64 KiB passed 1,000 seeds, and then seed 4,327 paused with 128 KiB. The job must still finish once the disks have grown. |

Against release 0.4.0, every scenario, limit, mutation, fuzzer and job under ThreadSanitizer remains; three mutations were renamed, and more were added.
`own_push_missing` exempts only the windowed table, which is new.

## Finds

**No fuzzer read schemas.** `tools/fuzz-input` now does. [A stray comma exhausted the memory](bugs/schema-comma-exhausts-memory.md), and is fixed.

**`paused_splits` never paused with some seeds,** because workers read a seekable copy of the object that it changes. It now changes one that they stream.

## Results before the release's commit

All ran on 4 cores of a machine with a load of 100 to 250, at commits 788dc84c to 5532040b.

| Check | Result |
|---|---|
| The three new scenarios: six runs, with the bounds 1 and 3 | Pass, with 19 power losses, 4 of them before a restore. Each of the first three runs counted over 2,000 merges. The longest stall was 8.5 s. |
| `workers`, `processes`, `cuts`, `lifecycle` and `restores` with the bound 1, and one short run of `restarts` | Pass |
| 2,200 simulation seeds, and 100 each with `--snapshots`, `--combined` and `--membership` | Pass, but for seed 4,327 under the limit that was withdrawn |
| The 39 mutations of jobs | All caught. The slowest need seeds 12,563 (released log-only slices) and 6,916 (no proof of leadership). |
| The five fuzzers, for 45 s in 3 processes | No finding |
| ThreadSanitizer: `threaded_server_test`, and the `lr`, warm-start and `fm` jobs | No report. The `dcn` job was stopped at 43% for lack of CPU, and the integer job did not run. |

The run with the direct writes and no fdatasync stalled for 10.8 s after a power loss, beside two other clusters and a build. As in `large_updates`, the replay counts against the limit of 10 s.

Not run here: the other scenarios, and the mutations of etcd's supervisor.

## Results of the release

These ran on `feab5919`, side by side on 32 cores at a load of 50 to 100. The only later change of the product is `e400c073`, a tighter estimate of a checkpoint's size; the 100,000 seeds ran again after it.
[Testing](../docs/testing.md#results) has the table.

- **`paused_splits`** failed with the bound 0, and passed with 1 and 3. `large_updates` passed with all three, with stalls of at most 2.8 s.
- **`zone_returns`** with the bound 1 had right values and times, but no server took replicas back. The zone's short cuts had made the coordinator evict its servers first. The run was not repeated.
- **Twelve of the 100,000 seeds failed,** none with a wrong value. Six had one cause, which `e400c073` fixes. The others are [three](bugs/shard-moves-to-temporary-server-names.md) waits after renamed servers,
  [two](bugs/stale-hello-supersedes-live-server.md) exits after a late hello, and [one](bugs/simulation-deadline-spans-four-jobs.md) timeout of the simulation itself. The earlier runs of a few thousand seeds had shown none of them.
- **The reproducers of earlier bugs:** 148 of 151 pass, and the four new cases. One is the stated limit of overlapping faults, at 13.3 s. Two cannot set up their fault: one assumes that validation is not pinned,
  and in the other, killing the reader of a gzip file affected no unit.
- The comparison with 0.4.0 on 1,936 files found no different reading. The 19 new refusals are the changelog's backslash in a quoted cell.
- `make test` in the minimal root failed in one test at `68a870e0`, which read Parquet without requiring that module. It now requires it.
  At `7e5bb208`, beside the CI's builds and sanitized tests, `test_replicas_of_a_lost_server_do_not_move_where_they_cannot_fit` failed instead: status said that a server was out of memory, and not that the others lack the memory for the lost replicas.
  A rebalancing of 14 shards had begun 0.2 s before the test killed its server. That was a race in the test's setup: the coordinator saw some servers' new memory limits before the others'. The test now sets them while no coordinator runs. The test passed in the first run there, and in two CI runs.
  `make demo`, the wheel, the Debian package and the git URL ran there at `d71ab929`.

Three checks are weaker than in 0.4.0: the simulation's pause on small disks, `share_controller_test` and the rate meter's tolerance, as the review above says.
