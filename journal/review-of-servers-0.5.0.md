# Review of the servers' admission and narrow rows for 0.5.0

A tester who wrote none of [admission](admission.md) or the narrow rows compared them with 0.4.0. All runs were single ones with synthetic data,
on 4 cores of an overloaded machine. Memory was limited by `RLIMIT_DATA`, and disks by `libdisk_faults`. The fix below has had no independent review.

## A job that fitted was paused

Two workers rewrote 250,000 rows of dimension 64, which is a stage of 41 MiB for each of three servers. With 430 to 480 MiB for each server, 0.4.0 finished
four of four runs. Now the job paused at 450 MiB, "out of memory" with 172 MiB free, although it finished at 380 MiB, where fewer first attempts were granted.

| Cause | Change | Runs with this and the earlier changes |
|---|---|---|
| Waiting stages held the memory for which the oldest one waited. | After 1 s of exhaustion the coordinator revokes the newest pushes beyond `max_attempt_count`. | 0 of 3 finished. A like job on one file system of 700 MiB now finished; 0.4.0 pauses it. |
| The capacity excluded one attempt's worst case, so replicas moved within a second, to servers that were as full. | That applies only after a shortage of 2 s. | 3 of 4 finished. In the fourth a later move aborted two servers. |
| A waiting stage's payload counted twice: in the measurement and in its reservation. | It counts once after 200 ms. | 8 of 8 finished, at 380 to 450 MiB, in 5.1 to 8.5 s after the first commit. 0.4.0 took 3.9 to 5.2 s, and aborted at 380 and 400 MiB. |

`test_updates_that_fit_only_one_at_a_time_pause_no_job` failed three of three runs before these changes.
`status` now also says when the servers' room limits the attempts, and its message for an exhausted server asks for more servers.

## Open

- [Small servers limit the attempts that are still computing](bugs/small-servers-limit-computing-attempts.md): half the rate of 0.4.0 in the measured case.
- [Very large updates can abort a server](bugs/very-large-updates-abort-servers.md), as in 0.4.0.
- While a server is lost, an exhausted job waits 2 minutes before it pauses.

## What held

| Case | Result |
|---|---|
| 16 workers with empty or one-key updates, 300 MiB | As fast as 0.4.0 |
| One of four 700 MiB disks hangs, or writes 3 MB/s | Evicted, exact, and as fast as 0.4.0 |
| `integer`, 170 MiB, a lost server and a failover | Pauses; exact after two added servers |
| `integer`, 60 MiB disks, a failover | The same |
| `lr`, 24 MiB disks, a lost server | Waits, and finishes with every example once two servers are added |
| `dcn`, 190 MiB, a failover | Slows, pauses, and finishes with every example after two added servers |
| Five narrow tables of dimensions 1 to 33, through a restart, a join, a lost disk, a failover and a restart of three servers | All 24 shards match their replicas. The 554,703 exported rows equal those of a run without faults, and survive a warm start into other shards or into float32. |
| `tools/check_release.py` against 0.4.0 | All seven checks pass, and no option or name is missing |
| 1,500 seeds of the simulation | Pass |
| `tools/check-history` with the bound 3 | `small_disks`, `processes` and `disks` pass. `large_updates` failed beside a second cluster: the clock stood for 16.2 s after the restart of everything, as in [the known issue](bugs/interrupted-replay-starts-again.md). Alone and under less load it passed in 88 s, and 0.4.0 in 83 s. |

No server exited or was evicted in the four runs of built-in models.

Not tried: control groups, a real full file system, more than 16 workers, servers of unequal memory, a disk that hangs during a shortage,
windowed optimizers under a shortage, and rows between two thirds of a disk and its end in 0.4.0.

## Changed tests

| Test | Verdict |
|---|---|
| `wal_limits_test` | As strict: exact values of the new formula. One input changed so that its case keeps its meaning, and the bound on rewriting is new. |
| `AServerWithItsOwnDiskHasNoLimit` | Replaced by its opposite, as the new rule requires. It checks the limit to the byte. |
| `TheWalLeavesSpaceForCheckpoints` | Slightly weaker: it now proves room for one checkpoint after the other, not for two at once. That is the new rule, and it suffices for progress. |
| The simulation's disks | Stricter for safety, since a write beyond the capacity is a violation. Weaker for progress: a pause for space is accepted on 11 of the 17 disk sizes, up from 4, and after any memory fault, and P4 is no longer checked on disks under 8 MiB. A needless pause like the one above passes; only cluster tests cover it. |
| `check_mutations.py` | The same mutation. |
| `libdisk_faults` | Unchanged unless `JOB_DISK_IS_DEVICE` is set. |
| `test_job_resumes_without_an_exited_server_that_has_no_replica` | As strict: only the expected wording changed. |
| `UnusedLogSufficesUntilALaterBootstrapIsAccepted` | As strict. The field is narrower, not only renamed; `test_copy_of_a_recovered_disk_waits_beside_two_empty_disks` covers the difference. |
