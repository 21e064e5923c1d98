# Review of the last changes of 0.5.0

A reviewer who wrote none of it read the code from 788dc84c to feab5919 for lost data, wrong answers, hangs and crashes, and tried the riskiest parts. Each trial is a single run on a loaded machine.

## Finds

| Find | Severity | Outcome |
|---|---|---|
| The limit on an update's seek hints did not count the hint being attached. Hints of 2, 2 and 3 MiB take over 8 MiB as varints, which no frame holds. Found by reading. | 3 | Fixed: `KeepsAnUpdateWithLargeHintsWithinAFrame` |
| [`dcn` can diverge if row weights span many orders of magnitude](bugs/dcn-with-heavy-row-weights.md#weights-that-span-many-orders-of-magnitude). | 3 | Open |
| A server that is killed during an export leaves its multipart upload, with or without a backup. | Minor | Documented |
| A report that the coordinator always refuses now makes its server reconnect for ever, with a warning. No such report is known. | Minor | Accepted |

## By reading

| Change | Why it holds |
|---|---|
| A read between two commits | The sweep is finished first, on the same thread, so the rows have whole slices. The swept prefix is published after the sweep, so progress is never overstated. Scans are row tasks, which no read interrupts. |
| Paced checkpoints | Other checkpoints can starve a paced one, but it pins the WAL, and pacing ends beyond `cycle_bytes`. The WAL's last write wakes it. |
| Two writers of a shard | Each file name has a random suffix, and one reply names all parts of a shard. Only an upload that was not accepted is cancelled. |
| etcd's supervisor | The phases repeat the former loops' conditions, counters and delays. A disk waits only if its cluster ID differs, and recoveries and upgrades keep that ID. |

## Trials

| Trial | Result |
|---|---|
| zstd seek points under ASan and UBSan: 16 files of 26 or 79 MB from `zstd` 1 to 19, `--fast`, `--long`, `--rsyncable`, small blocks and `pzstd` | No wrong byte in 172 resumptions inside frames. All 160 bit flips and truncations of files with checksums were detected. |
| zstd and gzip input on a shared link of 3 or 6 MB/s, in time order and shuffled, with four workers killed in each job | Exact counts in all four jobs |
| `dcn` on MinIO with 520,000 Parquet validation rows: cold, warm with revocations, warm and resumed without the local copy, and with workers that the store refuses | The reports' losses equal those of `evaluate` |
| A backup upload under ASan and UBSan: no kill, the primary killed, the backup killed, and both finishing | No report in 11 runs. Seven had exact sums; four with multipart uploads had no check of values. A twelfth finished without a backup, probably because the held server had no shard. Without sanitizers, four multipart runs had equal row counts. |
| Planning a long Parquet row group on 2 and on 12 cores | Identical settings and fingerprints |
| etcd directories of 0.4.0 after its recovery from one log; then an empty disk, a replaced machine, `recover` and an old disk | Three voters with every key after each step |
| Twelve distributions of weights for `dcn`, on 100,000 rows | Refused: log-normal with sigma 2, unclipped inverse propensities and Zipf counts, with effective row counts of 38 to 2,287. Not refused: negative sampling, watch time, clipped propensities, recency and sigma 1.5. |

Not tried: TLS with the new supervisor, Parquet on a slow link, and the paced checkpoints and interrupting reads on real processes.

## Changed tests

| Test | Verdict |
|---|---|
| `test_foreign_disk_waits_and_keeps_its_log` | As strict, for the opposite rule. Only the directories' names are compared; the next test recovers the commits. |
| `test_job_survives_three_disks_that_return_one_at_a_time` | Stricter: it checks every acknowledged attempt. |
| `test_train_survives_two_losses_of_every_disk` | Same assertions on a longer job. |
| The simulated operator's `recover` | It relaxes liveness, for first starts without an acknowledged write only. The wait is real, and is documented instead of fixed. |
| `paused_splits` | As strict: the job must still pause. |
| `check_release.py` | Slightly weaker: it assumes that a constructor with `**` forwards every keyword. |
| `AnOvertakingReadWaitsOnlyForTheRunningTasks` | The lower swept index is the new rule, and is conservative. |
| `tools/history` | Stricter. It checks fewer reads after a restore than it records: those of discarded attempts are dropped. |
| The heavy weights' expected failure, the shared link's tests, the shared fixtures | Unchanged assertions; several expected failures became tests. |

## Records that stay open

| Record | Opinion |
|---|---|
| [Bursts](bugs/burst-pauses-remote-input.md) | A fix exists, as it says. Deferring a change of the log's format is right: the job pauses and loses no commit. |
| [`paused_splits`](bugs/paused-splits-slow-under-faults.md) | Agreed that three faults of one unit can exceed 10 s. The record does not show that every late case had three, and its last runs pass by 0.2 to 2.1 s. |
| [Compressed files without a copy](bugs/remote-gzip-reread-from-start.md) | Agreed for shuffled input and large windows. The loss of the reader with the coordinator has a fix that 0.4.0 had, so it is a chosen regression. |
| [Moderate packet loss](bugs/moderate-loss-never-evicted.md) | Not shown to be unfixable: the retransmission counts were not tried. It costs only speed. |
