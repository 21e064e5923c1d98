# Review of the servers' fixes for 0.6.0

An independent review of `41281300..bb96c80f`. The verdicts are model-labelled.

## Changed tests

| Test | Method | Verdict |
|---|---|---|
| `CorruptCheckpointStopsTheNode`, now `CorruptCheckpointIsKeptAndItsReplicaServesNoPull` | Reading | Follows the new behaviour, and also checks that the file survives. It had lost the check of the file's name and offset in the message; `test_damaged_checkpoints_of_different_shards_cost_only_those_replicas` now has that. |
| `OtherServersOnTheDiskLimitTheWalButNotTheRows` | Reading | As strict. Both bounds follow from the headroom, (300 − 112.5) / 2 MiB, and are still a tenth apart. |
| The simulation's renamed disks | Reading | The faults and checks are the same, and a server now gets the option that `spotps server` sets for such a disk. The option stays set after the name is recorded, so those hosts never delete by the new rule before a commit. |
| The simulation's deletion check | Reading | As strict for a job's files: it exempts only `server-name`, which must outlive the job. |
| `test_replicas_of_a_lost_server_do_not_move_where_they_cannot_fit` | Reading | As strict. The limits and the assertions after the loss are the same, and a missing report no longer satisfies the wait. The coordinator that sees the loss has not seen the earlier limits. |
| `LimitsBackupsIfAllChunksAreSlow` | Mutation | **Was weaker.** The maximum delay hid the factor for a chunk's workers: without that factor in the median's rule, all 10 tests passed. `EachFurtherBackupOfAChunkWaitsLonger` now fails without it. |
| `test_state_that_cannot_be_stored_is_refused` | Mutation | Stricter: all four cases fail if the refusal does not fail the unit. The job no longer runs to its end, because that unit fails. |
| `test_operations_that_would_lose_a_gradient_raise` | Reading | Its case of `table_rows` moved to the previous test, but lost the setting under which a lookup enlarges the parameter. That is restored. The other cases are unchanged. |

## Fault tests

Real processes on three overloaded cores, with loop-mounted ext4 disks and exact integer sums.

| Faults | Result |
|---|---|
| A lost partner, a full disk and one failed read of a checkpoint | **Lost a shard**; [fixed](bugs/read-error-deletes-last-copy.md) |
| The same with free space | Nothing is lost, but the job waits until that server is restarted, and `status` does not say so. Not fixed. |
| Both checkpoints of a shard damaged, on full disks, and later repaired | The job waited, and ended exactly |
| Four full disks without recorded names, renamed or swapped, and later restored | Ended exactly |
| 35 rounds of bit flips, full or empty disks and power losses | Ended exactly |
| Power losses during pushes of about 40 MiB under `ulimit -d` of 450 MiB, and of about 85 MiB under 620 MiB | Ended exactly, with no abort |
| Pushes of about 85 MiB under 400 MiB | No abort, where the servers had aborted repeatedly before the fixes. In both runs a rebalancing after a restart gave one server all 12 shards, and the job stayed paused for lack of memory. Without faults it ended exactly. Not fixed. |
| All checkpoints of a server damaged, on a disk of twice its rows, half of which is one spare WAL file | Five of 12 replicas stayed unsynced, and `status` named the lack of space. The last spare file is never deleted. The disk is below the documented size. Not fixed. |
