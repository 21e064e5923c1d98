# Review of the commit log's fixes for 0.6.0

An independent test of etcd's supervision and of the [log's bounds](bounded-commit-log.md), at c36223af. **All verdicts are model-labelled:** they are the judgement of a model that wrote none of the reviewed changes.
The runs used real processes and etcd 3.4.23 on five cores of one overloaded machine, with synthetic data.

## Bugs

- [A validation exhausts the quota of an existing etcd](bugs/validation-fills-external-etcd.md). 6334145c caused it, and it is fixed. The reviewer wrote that fix, so nobody else has checked it.
- [A flipped bit in a page header blocks a restart](bugs/flipped-page-header-blocks-restart.md). It is older than the fixes, and open.

## Runs

| Test | Result |
|---|---|
| An integer job under 52 random faults: repeated kills during restarts, pauses, one old, empty or unmounted disk, and `recover --lost` of a killed or paused machine that returns | No other wait for an operator, and no exit. The sums are exact, and include all 1,212 acknowledged attempts. |
| 329 restarts of all coordinators with a short log, each after damage on one: bits in WAL lengths, page headers, keys, values and the voter file, or a truncated WAL | 327 recover, and 2 show the open bug. The sums are exact. |
| 8 kills of all coordinators just after a `promotion` file appears, one of them after a join from a Raft snapshot | No log counts as corrupt. |
| Running jobs of 0.4.0 and 0.5.0, upgraded with a lagging disk, with a lost one, and one coordinator at a time. A disk from two bootstraps before the upgrade then returns. | All 6 finish with exact sums. |
| 1.6 million validation rows with 16 labels and slices, with a paused standby, a killed and a paused server, a failover, and a restart of all coordinators and servers | Every row is counted once, and no other failover occurs. Commits resume within 16 s of the restart. |
| A log of 0.5.0 with 334 MiB, on one coordinator | Grants wait for the truncation, and resume within 22 s of the start. The job finishes. |
| At dc67d436, 42 flips of a `voter/` record, which has no checksum, on a running member. The other two restart in turn, one is killed, and then all restart. | Commits always continue, and the sums are exact. The damaged member is not replaced, and its records differ until it restarts. |

Not run: network partitions other than pauses, TLS, etcd 3.5, a real power loss, a paused job's truncation, and 50 million rows.

## Changed tests (model-labelled)

| Commit | Change | Verdict |
|---|---|---|
| 5b4efd9b | `test_damaged_database_is_not_the_seed` waits for the voter files, and flips the bit after a defragmentation and the kill. | As strict. Its three assertions and timeouts are unchanged, and the damage is now certain. It no longer reaches a damaged directory without a voter file, which it did only by chance. |
| 5b4efd9b | The test of a damaged running member checks that the member serves the damage. | Stricter |
| c50adce6 | `DetectsEveryFlippedBit` has 300 seeds and exempts no byte. Its checksummed page has runs instead of deltas. | Stricter. 0.4.0 and later write only runs. |
| e48422f3 | Seed 7137 loses its expected failure, and seed 569 is added. The simulated etcd names a learner's log in its error, and the simulated disk refuses to list a file. A mutation follows its line. | Stricter or equivalent |
| 8467cb8c | `status` must name the recovery command within the default timeout, instead of printing "logs have diverged" at once. | Stricter on the text, weaker on the time. Acceptable: the test was new in e48422f3, and no promise gives a time. |
| fe40205f | A script moves to a helper, and the simulated store uses `check_store_records`, as the product does. | As strict |
| fb4037c8 | Two inspections fail instead of three. | Stricter for its bug. A failure of all three is no longer tested. |
| 6334145c, 5aeb2baa | `LogSizeTest` takes its options as a parameter, with the same default. The rest is added. | As strict |
| 79ca15c9 | `wait_for_voters` accepts the `voter/` records of any member, not only the first. | As strict without damage, because the reads are linearizable. With damage it tolerates records that differ. That is acceptable: one flip lowers one member's count of voters by one, and the store then uses another member. |

## Earlier changes to checks (model-labelled, from reading)

| Commit | Verdict |
|---|---|
| 5403d436 | It injects fewer faults, and rightly so. No assertion or limit changed. It omits a zone's loss on a standby's status, and further disk losses after at least `replica_count` disks were lost and before redundancy is confirmed. P3 covers neither. |
| 497ba7c9 | No existing check is weaker: the 32 MiB apply only to `--combined`, which that commit added, and it accepts no pause for disk space. So combined faults are never tested on a full disk. Seed 43 was not rerun with 8 MiB. |
| 0d990c0d | Stricter for restores, whose progress was not checked at all before. The exemption while all eight workers are silent is right, because no worker could take a unit; it ends with the first silence. The duration of a restore has no limit, and `compute_uptime_seconds` would subtract overlapping outages twice. |

## Bugs that need a feature (model-labelled)

- **[A member of an existing etcd on an old disk](bugs/external-etcd-member-on-old-disk.md): agreed.** A client cannot keep a member from voting. Confirming each write on every member would stop the job whenever one is down,
  and anything else needs a second copy of the log, or supervision of those members. The record has no test, and its detection needs a surviving process, or a server's disk, that has seen a missing batch.
- **[A recovery from one log](bugs/recover-from-one-log.md): agreed.** Both copies of those records are gone, which is beyond P3, and the operator has accepted the loss. Only a third copy could prevent it.

## Leads, from reading

- A base state that fits a transaction only without a large batch is not tried again once `oversized_replay_` has reached the truncation limit. Grants could then wait for the full 10 minutes.
- etcd keeps 10,000 Raft entries in memory and in its WAL, whatever their size. With validation commits that can exceed 1 GB, which each inspection copies and replays.
- A change of etcd's leader just before a power loss might leave one log two writes ahead of both others. If that disk returned late, the cluster would wait for an operator.
