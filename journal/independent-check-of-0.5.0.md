# An independent check of restarts in place, deltas, zones and snapshots

The check was made from the documents and the source at commit 01325cc6, apart from the work on that code. All processes shared six cores of an
overloaded machine, and the data is synthetic.

## Promises, and what checks them

| Promise | Real processes (`tools/check-history`) | Simulation |
|---|---|---|
| P1: a read has all clocks up to `c - s - 1`, and the worker's own pushes outside open windows; also when quantized | Each value read is a prefix of the commits | Each read, by value |
| P2: one attempt of each unit on all shards; a rejected push nowhere | Answers against `commits.tsv` and the model | Markers |
| P3: a power loss of all machines, also during a merge or a replay | Only kills: `checkpoints`, `large_updates`, `log_only_overlaps` | Unsynced writes are torn |
| P3: any one disk, also while replicas are log-only | `disks`, `restarts_in_place` | `--combined` |
| P3: one zone's disks; any two with `--replicas 3` | `zones`, `three_replicas`, `zones_with_snapshots` | `--combined` |
| A further loss is survived once `under_replicated_shard_count` is 0 | The sequences wait for it | `--combined` |
| P4: reassignment within 10 s | All scenarios but `overlaps` and `restores` | Seeds with only worker faults |
| P5: exact sums and identical replicas | The final model, and digests every 5 s | The export of each replica |
| A restore loses only the commits after its snapshot; only one cluster publishes | `restores`, `test_old_cluster_returns_while_the_restored_job_runs` | `--snapshots` |

## What the simulation lacked

- It lost a further disk only when the *log* showed every replica synced. The documents promise it when the *status* shows 0, which it also does during a move.
- No random seed drained a server.
- Its faults follow timers and messages, so few of them meet a merge or a returning replica.
- With `--snapshots`, a restore replaces the job at a random time, and with it any shard that was lost before. Such seeds check snapshots, but hardly P3.

`simulate --combined` waits for a rare state, and then loses power everywhere, as many disks as P3 allows (empty or old), a zone, or power and disks together.
It asks the active coordinator's status whether it may. Four of five seeds have no restore.

| Faults in seeds 1 to 1,500, during | Power | Disks | Zone | Power with disks or a zone |
|---|---|---|---|---|
| A merge: a server has a delta and a temporary file | 899 | 810 | 131 | 428 |
| A log-only replica | 211 | 144 | Not covered by P3 | 57 |
| A return: a restarted server has its replica back, unsynced | 370 | 200 | Not covered by P3 | 98 |
| A move | 258 | 455 | 115 | 248 |
| A snapshot | 597 | 777 | 166 | 396 |

Its first version failed at seed 43, because its disks of 8 MiB were too small for 150 units in one shard, at a page for each chunk of 128 bytes. They now have 32 MiB.

## Results

| Check | Result |
|---|---|
| All 24 scenarios of `tools/check-history` with the bound 1, seed 1 | No wrong value or answer. `paused_splits` **fails** its limit of 10 s, with 33.2 s ([open](bugs/paused-splits-slow-under-faults.md)). |
| `large_updates`, `restarts_in_place`, `log_only_overlaps` and `zones_with_snapshots` with the bounds 0 and 3, seed 2, at 497ba7c9 | No wrong value or answer. `large_updates` with the bound 3 **fails** the limit, with 12.1 s (below). |
| Simulation seeds 300,001 to 302,000; 204,001 to 205,500 with `--snapshots`; 1 to 1,500 and 10,001 to 10,800 with `--combined` | All pass |
| Five planted violations, with at most 150 seeds of `--combined` | Four are caught: a status that hides unsynced replicas (seed 14), a delta without fdatasync (1), a merge that removes its deltas first (21), released log-only slices (23). A replay that skips undecided slices is caught only by `ReplaySkipsASegmentUpToItsFirstUndecidedSlice`. |

The first two runs of `zones_with_snapshots` with seed 2 ended within 11 ms of each other, because `train` received SIGHUP as the shell that had started the check exited.
The sender was not identified, and a third run of that shell was not affected. The same two runs passed in the foreground.

Not run: the other scenarios with the bounds 0 and 3, the whole of `tools/check_mutations.py`, and a real loss of power.

## Finds

**The status overstated the redundancy of a move into the partner's zone.** A drain moves a replica there if its own zone has no other healthy server with room.
During the move the retired replica has the earlier commits, in the other zone, so the shard counted as moving. But the later commits
are only on the two current replicas, and the loss of their zone would have lost acknowledged pushes while `under_replicated_shard_count` was 0.
The status now tests both sets of copies. This was found by reading; no seed reached it. `ReplicaStatusTest` fails without the fix.

**`large_updates` can still exceed 10 s.** Every process was killed after a period without faults, and the scenario then killed all servers 2.2 and 6.3 s into
their replays. The third start finished, so the replays did end, but commits stopped for 12.1 s. Up to five clusters and a simulation shared the six cores.
The run was not repeated.

**An old cluster's submitter can [remove the snapshot](bugs/old-submitter-removes-snapshot-in-use.md) that a restored job is loading.** The job pauses, and nothing is lost.

**Not reproduced:** a coordinator once refused a restarted server's message with "a frame header of 86 bytes is not a message". About 400 restarts of the
same workload did not repeat it. In 282 of them `src/server`, `src/table` and `src/net` had AddressSanitizer, which found nothing. Valgrind found only
that source files disagreed on Asio's allocator, which is harmless with glibc and has been fixed. The cause is unknown.

## Tests that were replaced

| Test | Verdict |
|---|---|
| `wal_limits_test` | Invariants replace a table of exact limits, and two new tests bound the cycle from below. The bound on rewrites is stricter. |
| `test_unmounted_disks`, `test_released_logs` | As strict: each still waits for new checkpoints, which may now be deltas. |
| `scheduler_test`, `server_node_test` | The revoked attempt is the same. The assertion on the wait reason went with the limit that it named. |
| `shard_executor_test`, `slice_test`, `placement_test`, `drop_snapshots` | As strict or stricter. |
| `own_push_missing` in the history check | Only the windowed table is exempt, as in P1. |
| `test_runs_of_a_large_job_have_each_row_once` | Its bound changed after a failure. The new one is 0.002 above exact training, where the best constant is 0.043 above; the exact counts are unchanged. Accepted. |
| `test_label_weights` | Three inputs that 0.4.0 scored now need `--unlabeled`. That is a change of the product, and their values are still checked. |
| `GradientOfEachPrecisionIsNearThatOfFloat32` | It had lost the case of 401 rows on three threads. It now has both thread counts. |
| `test_schema_file`, `report_test`, `quality_gate_test` | The same assertions. |
