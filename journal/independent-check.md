# The independent check

The tests of each component share their author's assumptions. This check was written from the
promises and `docs/` alone, without reading the C++ code or the other tests' checkers. It uses only
the command line, the Python API, the fault tool and the documented file formats.

`tools/check-history` repeats the recorded part. All figures are from one shared 32-core EPYC virtual
machine with a load average of 25 to 130, with synthetic updates and 25 ms of emulated compute.

## How values identify attempts

A read must show which attempts it includes, on every shard, without trusting any metadata.

| Option | Result |
|---|---|
| One cell for each unit and shard, holding the attempt ID | Not built. A read of one window is 48 shards x 16 partitions x 8 clocks, 49 KB, it says nothing about older clocks, and no cell is contended. |
| One counter for each clock, as in the Python example | Not built. It cannot tell two attempts of a unit apart. |
| Column 0 counts updates, and the other columns are random for each attempt | Chosen. |

Replicas apply commits in log order, so a correct row equals the sum of a prefix of its key's
committed updates, bit for bit, in float32 too. The checker replays `commits.tsv` over the recorded
pushes and looks up each row that was read among those sums. The prefix then says which clocks and
which of the worker's own pushes are missing. A row that includes a losing attempt, omits a commit
or repeats one matches no prefix. This is stricter than the promises, which would allow any order.

Each attempt reads and updates one key of each of the 48 shards, keys 2^63 and 2^64 - 1, and 30
log-uniform keys, in an int64 and a float32 table. The keys depend on the attempt ID, so two attempts
of a unit differ in keys too. A tenth of the updates have at most 3 keys, and so nothing for most
shards. Half of the pushes are pipelined. An AdaGrad table adds state for the digests. A worker writes
each push before sending it and each answer after receiving it, unbuffered, so SIGKILL leaves at
worst a push with an unknown outcome.

Two things show that the checker can fail. `tests/history` alters a correct history in each way in
the table below. And real histories of bounds 1 and 3, checked as if their bounds were 0 and 2, gave
1,611 of 3,286 and 69 of 3,275 stale reads: the workload does reach the bound.

## Recorded promises

| Promise | Check (kind of violation) | Result |
|---|---|---|
| P1: a read includes all clocks up to `c - s - 1` | No omitted update has such a clock (`stale_read`) | Holds |
| A read includes the worker's acknowledged pushes | The prefix reaches its last one (`own_push_missing`) | Holds |
| A read excludes buffered updates and losing attempts | `read_before_push`, `uncommitted_read` | Holds |
| P2: one attempt for each unit, on all shards | `commit_count`, `commit_without_push`, `reused_attempt_id`, `wrong_model` | Holds |
| P2: a rejected push is applied nowhere | `committed_rejection`, `uncommitted_read`, `wrong_model` | Holds |
| P3: an acknowledged push survives | `lost_acknowledgement` and `wrong_model`, through empty and old disks and kills of every process | Holds |
| P4: reassignment within 10 s | From the fault record to the unit's next start or its commit (`slow_reassignment`) | Holds; at most 5.4 s with worker faults alone |
| P4: healthy workers keep advancing | `min_clock` stands still for at most 10 s while one machine at a time fails (`clock_stall`) | Holds since the fix of finding 2 |
| P5: the model is the sum of the commits | Every row and the set of keys, after a warm start too (`wrong_model`) | Holds |
| Replicas are bit-identical | `status --compare-replicas` every 5 s, and on all 48 idle shards before the export (`replica_digest`) | Holds |
| The same command resumes; status 0 means a complete model | Kills during warm start, training and export (`unfinished`, `exit_status`) | Holds |

72 runs, up to commit e3da097, applied 2,683 faults to processes and checked 569,531 reads,
278,541 acknowledgements and 2,612 rejections. No value or answer was wrong. Four runs exceeded the
stall limit, all before the fix of finding 2.

With overlapping faults on several machines, `min_clock` stood still for up to 24 s. In the two such
runs whose logs were read, etcd had lost its quorum. Nothing promises progress then, so the
`overlaps` scenario checks results only.

Not covered: SIGKILL keeps the page cache, so nothing here tests fdatasync. The AdaGrad table is
compared between replicas but not with a reference.

## Promises tried once, by hand

| Promise | Trial | Result |
|---|---|---|
| Exit statuses; bad options are named | 28 bad or extreme command lines | Holds; findings 4 and 5 |
| Refusals change nothing | Six changed settings, a changed input file, a changed initial model, a finished job, a second `train`, foreign files in `cluster/` | Holds |
| `--workers` and `--tls` may change on resuming | Three resumptions | Exact |
| Nothing is left running | SIGKILL, SIGTERM and SIGINT of `train` | Holds |
| Python argument errors; any key order, type or stride; threads; a forked pool | 28 calls and 2 jobs | Holds; finding 8 |
| Four failures of a unit stop the job | An exception, a loop without a push, a sum that overflows | Holds; finding 6 |
| A non-finite model is not exported | Finite updates whose sum is infinite | Holds |
| A slow unit finishes; a late worker finishes the job | A 10 s unit that holds the GIL; all workers killed | Holds |
| A corrupt file stops the server and is named | One bit in a WAL, and in a checkpoint | Holds; exact |
| Lost files | A truncated WAL, deleted checkpoints, swapped server directories, all processes killed and one machine's disks lost | Exact |
| A shard without a copy waits and never exports | Two servers on empty disks, then one disk returns; all servers on old disks | Holds; finding 3 |
| No etcd majority; `recover --lost` | Two members paused; one machine gone and another restarted; a live machine named | Holds; exact |
| Adding and draining servers; a duplicate name | Also a drain that would leave one machine | Holds; exact |
| An older etcd backup stops the job | Restored after a restart; restored after a failover | Finding 1 |
| A full disk stops the server and is named | A tmpfs filled during the job | Holds; exact |
| The submitter dies; every node exits 0; the next job reuses the directories | Three jobs with `submit` on separately started nodes | Holds; exact |

Not tried: a hung disk, spot notices, refusal of credentials, packages, and the README's commands.

## Findings

| | Finding | State |
|---|---|---|
| 1 | **A wrong model with exit status 0**, 3 of 3 tries. Copy the etcd directories in term 1, kill the active coordinator, commit 200 more units, kill everything, restore the copies and resume. No server had a newer checkpoint, so none noticed. Term 2 started again and repeated its attempt IDs, and about 69 of 1,200 units were applied twice and as many never. | Fixed in ff91331 and b072721. After the first, the same trial stops the job, 3 of 3. |
| 2 | One machine with the active coordinator and a server, cut off from the workers only, stopped `min_clock` for 8.5 to 12.5 s in seven runs. The coordinator resigned after 6 s, and the next one then had to evict the server. The cut lasted 11 s. | Fixed in 9e4f8eb. The six runs after it stalled for 6.4 to 9.0 s. |
| 3 | When both copies of a shard are lost, `status` shows every server live and says only that the workers wait for servers. | Fixed in 9e4f8eb, and tried again |
| 4 | The documented limit is 1,048,576 partitions; the command line refuses more than 100,000. | The manual is corrected. |
| 5 | `train --servers 513` starts 513 servers before it refuses. That and a bad `--dashboard` leave `cluster/` behind. | Fixed in 2dd04ec, and tried again |
| 6 | With one worker, a loop that never pushes takes 45 s to fail the job, for its four attempts. | Fixed for a loop without other threads: 1.2 s |
| 7 | A `cut` of a server or a coordinator filters their machine's address, so it cuts both. The manual did not say so. | Documented |
| 8 | `set_metrics` accepted a NaN loss. | Fixed in 6f2043c |

Two wrong guesses on the way. The first trial of finding 1 passed because it copied the coordinators'
directories, while `train` keeps etcd's beside them. A flipped bit that no server reported was in a
spare WAL file, which holds no data.

Random faults did not produce finding 1, which needs three specific steps in order. Nor did they
produce the loss after interrupted etcd recoveries that a reading of the code found (fixed in
e14fa03). A passing history check does not replace either method.

## The check after the last fixes

`tools/check-history` ran once, whole, at commit 9df149d, with a load average of 30 to 47. All 19 runs
passed, with 663 faults and 152966 reads. With one machine failing at a time, the slowest
reassignment took 6.5 s and the longest clock stall 9.5 s, both in `cuts` with bound 0. That is close to
the 10 s limit, and above the 6 to 8 s that `docs/guarantees.md` gives for a cut machine; the passing
run's logs were not kept, so the fault is unknown. In `overlaps`, which checks results only, they
reached 18.5 s and 24.3 s.

Two changed tests were reviewed by reading. Seed 96857 was not replayed.

| Change | Review |
|---|---|
| 01b356b: `create_directories` of the simulated disk | The old model was wrong: a crash between `mkdir` and the sync left the directory in neither the synced entries nor the unsynced changes, so no later sync of its parent made it durable. The new model is as strict: the directory can be lost until its parent is synced, and a crash can precede each `mkdir` and each sync. Its steps match the POSIX file system's, except that POSIX skips the sync of an existing directory's parent without read and write permission. No test targets this case, and the commit changes the count of disk operations, so the seed may no longer reach it. |
| 9e4f8eb: `ANewServerOfALargeFleetMayBeSilentForLonger` | The timeout changed from 6 s to 4 s on purpose, and the window from 5-6.5 s to 3.5-4.5 s. It is narrower, and fails both without the grace (2 s) and without its limit (6 s). Because the limit now decides the result, this test no longer checks the rate of 5 ms per worker. |

## Review of the changes after bd79aba

The changes were read independently of their writing. That found no loss of data and no violation of P1 to P5,
but two regressions of model quality. The figures are held-out log-loss after 40,000 synthetic rows of
dense LIBSVM, with 2 workers, one run each.

| | Finding | At bd79aba | With the defect | Fixed in efc8051 |
|---|---|---|---|---|
| 9 | Zeros counted toward the typical magnitude, which fell to 1e-6 if most columns were always 0. With 8 of 12 such columns, `fm` and FTRL diverged. `lr` with 40 of 74, and 30 more that are seldom set: | 0.504 | 0.570 | 0.499 |
| 10 | A feature of value 1 learnt at `--learning-rate` times the typical magnitude. With 6 of 10 columns near 1e-4, a hardly trained model was exported with status 0: | 0.498 | 0.641 | 0.503 |

| Change | Check | Result |
|---|---|---|
| Reuse of checkpoint files | Each crash point, by reading. Three mutations: no fdatasync, no directory syncs, generations that restart at 1. | The simulation catches each within 80 seeds; unmodified, 1,500 seeds pass |
| The same, and worker sessions | `tools/check-history` at efc8051 with `--checkpoint-interval-ms 300`, because the default seldom reuses a file in its runs. Bounds 0 and 3, without `overlaps`, at a load average of 110 to 170. | 11 runs pass, with 333 faults and 88,945 reads. Slowest reassignment 5.1 s, longest clock stall 7.0 s. |
| Scaling and the compressed export | `lr`, and `fm` with FTRL and admission, with TLS and then a warm start on 7 shards | numpy, `predict`, `export` and the report agree to 1e-6 |
| The first etcd election | A follower answers `MsgTimeoutNow` with an ordinary campaign, in copies of etcd's Raft source | Safe |
| The oldest accepted etcd | etcd's changelog lists the single-member durability fix under 3.4.21 | Matches |
| TLS handshake threads | By reading: the completion owns the connection, and the threads are joined before the sockets' context is destroyed | No defect |

The simulation runs servers with one thread, so only real processes reach the rule that gives every
thread a replica.

| Changed test | Change | As strict? |
|---|---|---|
| Three `CoordinatorFaultsTest` cases of a cut-off leader | The limit fell from 7.5 s to 4.5 or 6.5 s | Stricter |
| All simulations | A connection attempt fails after 2 s instead of 10 s | Yes: it now shares the product's constant |
| `test_bad_connections_do_not_harm_a_job` | A paced job; warnings count only from the start of the bad connections | Yes: the job now outlasts them, and its answers are checked too |
| `test_case_16_flipped_bit_stops_only_its_server`, `CorruptCheckpointStopsTheNode`, two `CheckpointTest` cases | New file names; the first corrupts the newest checkpoint | Yes: a replaced generation is never read |
| Five places that copy or delete a paused process's files | They wait until every thread has stopped | Yes |
| `test_warned_revocations_waste_no_work` | Its count leaves out attempts that an earlier fault interrupted | Yes: it has no other faults. With mixed faults the count can miss an attempt that outlived a short pause. |
| `test_loop_that_never_pushes_fails_the_job` | A separate process, at two pipeline depths | Stricter |
| `LongUnitsGetNoBackupsOnceTheirDurationIsKnown` | Also for units that use no CPU | Stricter |
| Users of `integer_job.py` | 5,000 keys and 40 per unit, instead of 1,000 and 20 | Yes |
| Cluster tests with the default shard count; two expectations of it | 24 shards instead of 48 | Yes. The history check still uses 48. |
| `test_divergence_on_unscaled_values_names_the_remedy` | SGD instead of AdaGrad, whose steps are now scaled | Yes: the same error is required |
| `test_etcd_that_dies_alone_is_replaced` | The coordinator is paused until the other members have a leader | Not by itself: recovery no longer overlaps their election. A second test keeps that order, with every assertion except the new member ID. |

Finding 11, from reading, and since fixed with a simulation test: since 14dc71f every server has the connection grace in a term's
first 15 s, and eviction waits for twice that grace. With 800 workers it then takes 10 s instead of 2 s.
If the workers cannot reach the active coordinator's machine, commits would resume after about 14 s. The
tests of that fault have too few workers to show it. Only servers without a session need the new grace.

## The check after the changes to checkpoints, reads and pauses

The six scenarios above did not reach three new mechanisms: jobs ended at about the first periodic
checkpoint, no server was steadily slower than its partners, and no pause covered all coordinators.

| New scenario | Faults | Evidence that it reaches the mechanism |
|---|---|---|
| `checkpoints` | Checkpoints every 200 ms. A server is killed every 2.3 s, all servers every 6.9 s, and every process once; all restart on their own disks. | Generations passed 2,300 within 40 s, with four files in reuse. A build that omits one table when it loads a generation above 100 fails with `wrong_model`, `uncommitted_read`, `stale_read` and `replica_digest`. |
| `slow_server` | One server is stopped for 20 ms in every 30 ms, while another loses the log for 0.5 s in every 3 s. | In an instrumented build, latency changed 11.9% of 550,000 choices of a replica. A build that does not wait for the reader's own commit fails with 151 `own_push_missing`. |
| `coordinator_pauses` | The active coordinator pauses for 1.2 and 1.8 s, and all three for 3.3 and 5 s, once together with three workers. | None beyond the fault records. |

`--checkpoint-interval-ms` applies frequent checkpoints to the other scenarios too. Half of all runs
use TLS, so the comparison of the final model also covers the compressed export.

A first pass at 6ed251f, with a load average of up to 170, ran the new scenarios, and the old ones with
checkpoints every 200 ms. At 4cc873f the new ones ran with a second seed. No value or answer was wrong
in these 37 runs, and none exceeded a 10 s limit. One failed, with finding 9.

| Promise, tried at 6ed251f without a recorded history | Trial | Result |
|---|---|---|
| A paused coordinator ends no session | One coordinator, two pauses of 8 s | No revocation, reassignment or rejection; exact |
| A blocked compute thread is replaced after about 4 s | One unit sleeps, and the others use the CPU for 8 s | 4.2 s |
| A loop without a push stops the job within seconds | One worker | 2 s |
| The first etcd election succeeds | 40 jobs of two clocks | All exit with 0, in 0.8 to 2.0 s |
| Unsafe and untested etcd releases are refused | A wrapper that reports 3.4.20 and 3.5.9, with and without the override | Holds; the override admits only 3.5.9 |
| `--checkpoint-interval-ms` is validated | Both ends of its range, and ten invalid values | Holds; finding 10 |

| | Finding | State |
|---|---|---|
| 9 | The fault tool exited with 1 and wrote no `faults.json` when an `empty_disk` coincided with the end of the job: a file disappeared while it deleted the old directory, probably because `train` was deleting `cluster/`. The model was exact. | Fixed in 65d921a; the race has not been provoked again |
| 10 | The manual omitted the range of `--checkpoint-interval-ms`. | Documented in 14dc71f |
| 11 | **A miss of P4's 10 s**, as predicted above. With the active coordinator's machine cut off from the workers, commits stopped for about 13 s, and the eviction came 10.4 s into the new term. The job had 16 workers and `--partitions 1600`, from which the coordinator assumes 800 workers. With 32 partitions the figures were 5 s and 2.4 s. Both models were exact. | Fixed in 17cc08c; see the next section |

`tools/check-history` cannot show finding 11: its 16 partitions make every timeout that grows with the
fleet negligible.

`tools/check-history --jobs 9` ran once, whole, at a3083a7, with a load average of up to about 50. All
28 runs passed, with 3,981 faults (3,052 of them in `slow_server`), 243,803 reads, 119,476
acknowledgements and 895 rejections. Outside `overlaps`, the slowest reassignment took 5.7 s and the
longest clock stall 6.4 s. In `overlaps`, which checks results only, they reached 22.1 s and 26.2 s.

At the same time, the README's commands ran in a clean clone of a3083a7. `make demo` took 2 min 19 s
with the build, and `make test` then 2 min 7 s: 17 of 17 CTest suites and 269 Python tests passed, and
one was skipped. The Debian packages were already installed, so their installation was not tested.
The `generate`, `train` and `predict` examples ran in an earlier clean clone of the same day.

## The check after the WAL streams, the disk-space limits and the standby connections

The changes to servers, clients, coordinators and the transport from 65d921a to c9f3c02 were read
independently of their writing; the models' planning was not. That found no violation of P1 to P5.

| Change | What could break | Why it does not |
|---|---|---|
| Several WAL segments at once | A torn write taken for corruption; a reused segment number | Each segment has one write in flight. A number is written under only after its file is durable, and a spare is deleted only while a higher one exists. |
| The same | A closed segment released before its slices are registered | Both happen in one task of the event loop. |
| Validation on the writer's thread | An invalid entry replayed after a restart | It is left out of the record. |
| Limits that follow free space | An overload that only a grant can end | Checkpoints, catch-up and the removal of a retired replica need no grant. |
| Parallel checkpoint scans | A race on the memory pool or on a table's snapshots | The pool has a mutex, a shard has one checkpoint at a time, and the event loop waits. |
| Delayed group commit | A batch that is never written | A timer bounds the wait. Answers still follow durability. |
| Standby connections | An idle connection that a NAT has dropped delays a failover by 8 s | TCP keepalive runs every 15 s. |
| Eviction grace | Finding 11 | The same trial now stops commits for 5 s, with the eviction 2.2 s into the term. Exact. |

| Changed test | Change | As strict? |
|---|---|---|
| `expect_delivery_before_close` | Waits until the connection is established | It no longer covers a close before that, whose contract changed on purpose and has its own test. The simulated network still delivers such frames, which is the harder case. |
| `KeyIndexerTest` | Indexes need not follow first occurrence | Weaker in that order only; it still requires one index for each distinct key. |
| `RegularRowsTakeTheFastPath`, `check_regular_row_parser` | Several rows at a time | Stricter |
| `LargeFleetFaultsTest`, `WalTest` | Shared set-up; an explicit stream | The same assertions |

`tools/check_mutations.py` had stopped working at c53a918, because one pattern matched twice. A test
now checks the patterns. At 23831fe the simulation catches all eight mutations within 570 seeds.

| New scenario | Faults | Evidence that it reaches the mechanism |
|---|---|---|
| `large_updates` | A tenth of the units send 2.6 MiB to each server. All servers are killed every 4.1 s, and every process once. | Servers mostly had two or three segments open. |
| `small_disks` | The same updates on disks of 512 MiB, with server kills and an empty disk. A full disk is a violation. | The run fails unless a server logs that its disk limits the WAL. |
| `failovers` | Four failovers: two after 13 s of one term, and two 4 to 10 s after those. | None beyond the fault records. |

The first version of `large_updates` had twice as many clocks. Its faults ended after 36 of 105 s, so
the clocks were halved. That version passed once with a stall of 9.7 s, and was run three more times
to explain it:

| Conditions | Longest clock stall |
|---|---|
| Two runs and a ThreadSanitizer cluster on the same 16 cores, load average above 40 | **19.4 and 18.6 s: both fail**, one also with a reassignment of 11.8 s. Every value was right. |
| Alone, load average 15 | 1.8 s |
| Alone, with only a kill of all servers every 14 s, on 400 to 500 MiB of WAL each | 1.7 s |

Both stalls began when every process was killed, 30 s after the last server restart, and they ended at
the same moment. The probable cause is that replaying the WAL took longer than the 4.1 s between kills,
so it started over four times. A server makes no durable progress until its replay ends. The
committed scenario has less WAL at that point, so it is less likely to show this.

`tools/check-history` ran once, whole, at c9f3c02, on 16 cores at a load average of 29 to 38. All 37
runs passed, with 4,197 faults, 319,635 reads, 156,669 acknowledgements and 1,203 rejections. Outside
`overlaps`, the slowest reassignment took 5.9 s and the longest clock stall 6.4 s; in it, 18.5 and 20.0 s.

A GCC ThreadSanitizer build of c9f3c02 reported no race in an `fm` job, nor in an exact integer job with
450,000 keys per unit, TLS, a checkpoint every second, a kill of all servers, a failover and an empty
disk. Debian's `map_field.h` changes its layout under that sanitizer, and the export then crashes in the
uninstrumented Protobuf library. The build used a copy of the header without that branch.

| | Finding | State |
|---|---|---|
| 12 | **A miss of P4**, in simulation seed 27124 of 30,000 at c9f3c02. A worker was cut off from the servers during a push, and no other unit could start. The backup that tells a cut worker from slow servers required the first ready worker to be idle. That was the cut worker itself, so the unit was never reassigned, and a healthy server was evicted on its report. | Fixed in 3e665e0: the ready workers rotate while such a backup is due. That alone made `ServerOutageMakesNoWorkerAStraggler` fail, with one needless backup as the servers returned, and so did rotating only while nothing commits. The first commit after an outage now postpones the next such backup. |

A reading predicted that this backup still did not start if every idle worker was classed as slow, and a unit
test confirmed it. The rotation is therefore gone: such a backup is marked, and any worker without attempts takes it.

`tools/check-history --jobs 9` ran once, whole, after each fix, on 32 cores. All 37 runs passed at
3e665e0, and again at 80d224a, there with 4,119 faults, 319,504 reads, 156,660 acknowledgements and
1,170 rejections. Outside `overlaps`, the slowest reassignment took 5.9 s and the longest clock stall
6.7 s; in it, 22.8 and 23.7 s.

Both fixes were read independently of their writing. No unit stays pending while an available worker can
finish its attempts. The search for a worker without attempts scans the ready set at most once per tick
(not timed at 800 workers). Two tests were added and none changed. The reading left three findings,
none of them reproduced:

| | Finding |
|---|---|
| 13 | `is_probe` stays set while the backup is pending, even if the blocked worker then stalls. If the idle worker leaves or takes another unit first, workers with attempts skip the backup until one has none. With a large staleness bound, that could exceed P4's 10 s. |
| 14 | A probing backup ignores `failed_worker_ids` and `fault_count`. During a long server outage, one faulty idle worker can fail the same unit four times, which fails the job. |
| 15 | Probing backups now also start while grants are paused, which `has_idle_worker` excluded. That adds at most one push every 2 s to overloaded servers. Neither new test covers it. |

4d60e8c addresses 13 and 14, without tests of their own: the mark lasts one tick, and a worker on which the unit
has failed does not take a marked backup. 15 stays, since a pause exempts every other backup too. The author of that
change then ran the unchanged history check once: 37 of 37 runs passed, as did 120,000 simulation seeds.

## The check after runs, row IDs, consecutive jobs and trial elections

The old workload shuffled its update's keys, so few were a subsequence of the pull, and few were sent as
row IDs. Now 70% of the updates use the pulled keys, and every clock inserts new rows. A build that applies
row ID 30 to row 29 fails with `wrong_model` and `uncommitted_read`.

The scenarios `lifecycle` and `runs` each run three jobs on separately started nodes, while workers are
killed, paused and drained, and one machine at a time is killed, paused or loses its disk.

| Promise, besides P1 to P5 | How it is exercised | Kind of violation |
|---|---|---|
| A run is applied once and whole | Built-in workers with two threads; 7 to 21 units per attempt | `lost_acknowledgement`, `committed_rejection`, `wrong_model` |
| Checkpoints with key files restore the row IDs | Every process is killed once key files exist | `wrong_model`, `replica_digest`, `missing_coverage` |
| A paused job commits nothing, keeps its work, and is resumed by the same command | Two pauses, the second with a kill of every process | `commit_in_stopped_job`, `lost_acknowledgement`, `exit_status` |
| A cancelled job commits nothing more, has no model, and leaves nothing in the next job | A worker and a server are paused across the cancel | `commit_in_stopped_job`, `model_presence`, `wrong_model` |
| A repeated command completes an export to S3 | A mock fails 15% of the requests; a server and the submitter are killed during the upload | `exit_status`, `wrong_model` |
| Nodes stay up between jobs, and servers delete ended jobs' files | Three jobs | `node_exit`, `unfinished` |

Not covered: the values that a run reads, since only built-in workers get runs and their traces have only
times; a pause of a job with runs; cuts and old disks in these two scenarios; a real S3 server.

| Check at 7dc3d4a, all at once, at a load average of up to about 60 | Result |
|---|---|
| `tools/check-history --jobs 8`, once | All 49 runs passed, with 4,792 faults, 401,005 reads, 265,722 acknowledgements and 2,327 rejections. Outside `overlaps`, the slowest reassignment took 6.5 s and the longest clock stall 7.6 s, both in `degraded`; in it, 17.1 and 20.3 s. |
| Simulation seeds 1 to 48,000 | **4 failed**: finding 17 |
| `tools/check_mutations.py` | 24 of 26 were caught within 3,000 seeds. With the default limit, the other two were caught at seeds 4,602 and 5,046, beyond the 1,000 of `make test`. |

| | Finding | State |
|---|---|---|
| 16 | After `train --tls` was killed and resumed without `--tls`, every trial election failed, and etcd restarted from a state that can lack the last acknowledged write. That job finished; no loss was shown. | Fixed; see [etcd-public-interfaces.md](etcd-public-interfaces.md) |
| 17 | Seeds 36949, 42961, 44021 and 47075 have 10 to 12 KB of rows on disks of 4 to 16 KiB, so the job rightly pauses. The simulated operator accepted that pause, but the workers' documented exit counted as a violation. | The test was wrong. Both now use one predicate, and all 48,000 seeds pass. That change has had no independent review. |

A reading of row IDs, key files, commits of runs and the deletion of ended jobs' files found no defect. The
threads of servers and workers were run, but not read.

| Changed test | Change | As strict? |
|---|---|---|
| `test_plan_does_not_depend_on_the_worker_count` | Its one worker has one thread | The assertions are the same, but the run length with default threads is no longer tested. Four workers with 32 threads each, on 96 partitions, had a mean of 1.1. |
| `GradientTest` | Replaced by `LocalPassTest` | The comparison with numerical derivatives remains, for one row. |
| `PlanTableTest`, and cases of `PlanJobTest` | Replaced by `SearchTest`, or removed with their mechanisms | Compared by name only. Those on extreme values and on repeated neighbouring rows have no evident successor. |
| `test_divergence_on_unscaled_values_names_the_remedy` | Replaced by `test_values_of_any_scale_are_fitted` | Yes: SGD must now fit such values, and another test still requires the divergence error. |

## The check after splits, the ordered table and flushed etcd writes

No earlier scenario had input. None reached a stage without keys either: that needs distinct keys, one table and
512 bytes for each shard, which the simulation's workers do not send. The scenario `splits` runs three integer jobs
on a million rows in 48 uneven objects, from a mock bucket that fails 15% of the requests. It has the faults of `runs`,
with a failover about every 5 s, and one worker's reads always hang or arrive at 4 KB/s.

| Promise, besides P1 to P5 | How it is exercised | Kind of violation |
|---|---|---|
| A unit's rows do not depend on its reader or on how the split is cut | Every row has a feature of its own; gzip CSV and Parquet, in order and shuffled | `wrong_model`, `commit_count` |
| A hung or slow reader's splits move within 10 s | The bucket records each worker's requests | `slow_reassignment` |
| The oldest unit can always be read | Clocks are too long here for `clock_stall` | `unit_stall` |
| A stage without keys equals the full one | A profile of the servers shows `restore_keys` | `wrong_model`, `replica_digest` |
| Workers load a warm start exactly once | Half way, the submitter and a worker are killed and a machine fails | `wrong_model`, `unfinished` |
| An acknowledged commit survives a recovery of etcd | Every process is killed, and the active machine loses its disks | `lost_acknowledgement` |
| A repeated command completes an export to a bucket | As in `runs` | `exit_status`, `wrong_model` |

Not covered: the values that built-in workers read, the compact formats of `lr` and `fm`, a tight input memory, and a
real S3 server. Shuffled input has one split, which every worker reads, so its requests say little about moves.

| | Finding | State |
|---|---|---|
| 18 | Splits that were assigned during a warm start ignored `--compute-time-ms`. Runs took up to 10 s, failovers kept aborting them, and units waited 30 s. | Fixed, with a test |
| 19 | After a failover a hung reader got its split back, and the timeout restarted: 11.1 s. | Fixed, with a test |
| 20 | **An unbounded stall.** One worker read at 4 KB/s, and the coordinator failed after the other reads had finished. Its successor had no read time to compare with, so two workers stayed idle until the trial ended after 30 s. | Fixed, with a test. The trial ends after 4.8 s. |
| 21 | **A miss of P4's 10 s.** A killed worker's run in clock 2 waited 16.3 s, in which only earlier units were granted. Hung and slow reads were not repeated within 13 s, probably for that reason or for lack of move credit. The simulation's check excused a wait behind earlier units; this one does not. | Fixed for runs; see [splits](splits.md#interrupted-units-go-first). Open for reads: 3 of 18 later runs missed the limit with a hung read. |
| 22 | With shuffled input the oldest unit once waited 10.6 s, across a failover. Each reassignment there reads the whole input again. | Open; the cause is not established. 10.7 s in one of six runs after the fix of 21. |
| 23 | A trace lists the first grants before `joined`. The checker dropped them, which was harmless while they had one unit, and reported `commit_without_push`. | The checker was wrong. The stored history passes with the corrected loader; that change has had no independent review. |

Two mistakes in the first scenario: it could cancel a job before the repeated command had attached, which then rightly
started a new one; and it aimed a fault at the last reader, which often read nothing more.

| Check, at a load average of 25 to 110 | Result |
|---|---|
| `tools/check-history --jobs 4`, once, at ff5dc38, before the fix of 20 | 50 of 52 runs passed, with 5,155 faults, 401,035 reads, 235,035 acknowledgements and 2,532 rejections. The others are findings 21 (10.5 s) and 23. |
| `splits` with `--seeds 2`, before and after the fix of 20 | Two and three of three runs missed the time limit. Every count was exact. |
| `splits` with the default seed, after that fix, at e1fc270 | One of three runs missed it, with 11.5 s for a hung read. Every count was exact. |
| `tools/check_mutations.py`, with 2,000 unmodified seeds | All 27 are caught, the last at seed 6,819. One made a snapshot's scan endless and hung the tool, so it was replaced. |
| 40 kills of every process under load, each with the loss of one machine's disks | No violation in 53,500 reads and 25,550 acknowledgements |
| A custom worker that updates the pulled keys, another table, a second pull's keys or one other key, under the faults of `processes` | Exact |
| Remote gzip and Parquet jobs of 45bbe1d, in both orders, killed at 30%, converted, and killed again at 60% | Exact |

A reading found no wrong result in the ordered table, sweeps and snapshots, retained pulls, `accept_commit` and its
grants, the log writer, seed selection, or the conversion of files and units. The readers and the editor of old etcd
logs were not read. Consecutive jobs of one term reuse attempt IDs; only the job ID tells them apart.

| Changed test | As strict? |
|---|---|
| Four `RowKernelTest` cases of the update rule of 0.1.0 | No: that rule moved to the migration. Restored as `LegacyUpdateRuleTest`. |
| Two cases of `test_worker_stays_on_one_thread` | No. Emulated compute may now use more threads, but must still take one unit at a time, which a new test requires. |
| A repeated command for a bucket now succeeds | No: nothing then checked the refusal of another command there. Restored. |
| Row IDs, key files, affinity, the partition table, trial elections, summed gradients | Their mechanisms are gone |
| Blended updates, unit layouts, a corrupt initial model, another region, exit statuses, the rest | Moved or adapted. `LocalPassTest` and `SliceTest` were compared by their assertions only. |

## The check after pull groups, the Parquet decoder and late reads

Three checks that had been made by hand, or not at all, are now commands.

| Command | Adds |
|---|---|
| The scenario `paused_splits` | `splits` with 16 MiB of input memory, and a pause of a job with runs: an object changes, and is restored |
| `tools/check-threads` | ThreadSanitizer on workers, servers, coordinators and the submitter, in four jobs under faults. Parquet and remote input are not covered. |
| `tools/check_release.py` | An earlier release's own program writes the models, binary input and unfinished job |

Not covered by the history check: the values that built-in workers read, the compact formats of `lr` and `fm`, a real S3
server, fdatasync, and timeouts that grow with the fleet.

| | Finding | State |
|---|---|---|
| 24 | **No completion within 400 s** in `paused_splits` with shuffled Parquet. One read of the 48 faulty objects takes 5 to 23 s with that memory, and the scenario's workers live about 13 s, so few reads finish. | Open |
| 25 | **A miss of P4's 10 s** in `paused_splits` with `--seeds 2 --bounds 3`: a hung read, far ahead of the oldest unit, was not repeated within 13 s. It probably waited for its new worker's memory. | Open; see [late-reads.md](late-reads.md) |
| 26 | On 2 cores, a report named the bottleneck `staleness` for one busy worker: its time before the job counted as waiting. | Fixed |
| 27 | `--help` gave the former default of `--partitions`. | Fixed |
| 28 | `tools/fuzz-wire` ran 13 inputs a second, with 69% of its time in libFuzzer's entropic schedule. | Turned off |

The loader's correction for finding 23 is sound. It moves `joined` only before grants that directly precede it. At worst
that adds an earlier session's unstarted grant, which has no push and so cannot excuse a commit.

| Changed test since 3fa9c10 | As strict? |
|---|---|
| `FeatureCompactionTest` | Its mechanism is gone. `RunIndexerTest` checks every feature under both instruction sets. |
| `RetryOfALostPartDoesNotTakeTheRestOfItsSplit` | Its limit rose from 200 to 1,000 units, with an eighth of the workers. The first version passed without the fix. That the second fails without it was not verified independently. |
| `SpeedMeterTest`, "spare server" | Another exact expectation, for a changed estimator |
| `PlacementTest`, `HeldInputTest`, `CommitGroupTest`, two failover cases of `SchedulerTest` | Yes |

The checks ran once at e1e5226, beside each other and `.ci/run`, at a load average of 65 to 155. `docs/testing.md` has the
summary.

| Check | Result |
|---|---|
| `tools/check-history --jobs 5` | 53 of 55 runs passed, with 401,148 reads, 240,616 acknowledgements and 2,849 rejections. In `splits`, a read was repeated within 5.2 s. In `overlaps`, a reassignment took 15.4 s and a stall 16.6 s. |
| `paused_splits` | Every count was exact. In time order a slow read waited 10.4 s (finding 25). Shuffled (finding 24), it finished this time, but a killed worker's run waited 75.8 s and the oldest unit 37.8 s. |
| `tools/check_mutations.py` | 20,000 unmodified seeds pass; the last mutation is caught at seed 5,442 |
| The fuzzers | 18,000 text, 88,000 Parquet and 18,000 wire inputs, after two earlier rounds on the same corpora. That is a shallow search. |
| A `debootstrap --variant=minbase` root with `make` | Packages and the first build are from a107ece; the changed files were then rebuilt. 650 Python tests passed. |
| Seven files of timing-sensitive cluster tests, on 2 cores of the then idle machine, at 91ee3a3 | 81 of 81 passed |
| The manual of 0.1.0: the README's commands, the fault scenario, and the NumPy, `LocalCluster` and PyTorch programs | They work. The scenario's check needs the upgrade step for `--partitions`. |
