# Internal rules and thresholds of 0.3.0

The manual had grown to 26,000 words, and much of it described thresholds that no user sets. It now keeps what a user must
know or do. These are the rules that span several source files or have no other entry. [store-requests.md](store-requests.md)
explains the retries.

## The update rule and the search

| Term | Value |
|---|---|
| Amplification `σ` | `1 + (M - 1) * min(1, e / n)`. `M` is the rows in flight over the push's rows, `n` the key's occurrences in the push, and `e` those that its share of the intercept's `H` predicts. It is cut to `sqrt(A + H) / (2 * rate * mean(m h Σ x²))`, but not below 1. |
| Damping `d` | `max(ρ, 1/L, 2 L / rows of a unit)`, clamped to 1/8 to 1/2. `ρ` is the largest share of a row's features that occur together in the sample. |
| A key that occurs once in a push | Pulls `w0` and pushes `g`. With `s` the share of the committed rows that the pull missed, the server does `w -= g / max(sqrt(A + H + g²) / rate, d L s H);  H += g²`. |

Without delay, that is sequential AdaGrad.

**Factors** follow the same rule, with one `H` for each key and `d = max(ρ², 1/L)`, or up to 1/2 if no key
is frequent. The weights' `d` then doubles. In `fm`, frequent keys' factor steps fall linearly from `B` times
AdaGrad's to `1 / sqrt(B)` times, and the initial factors are divided by `sqrt(B)`. `B` is the square root of the input's
size over the sample's, at most 6. A warm start multiplies `B - 1` by its share of the model's examples.

**Scales.** Labels, row weights and values are normalized. A key whose values are over 3 times larger or
smaller than the input's has its own scale. Stored weights apply to the raw values. A feature whose mean
is far above its spread is learnt slowly.

**Rows in flight** follow from two measurements. `G` is the relative fall of the held-out loss over the second
half of the sample, divided by the square root of the size ratio. `S` is 1/8 of the sum of `d` over a
row's weights and factors, at least 1.

| Limit | Rows |
|---|---|
| Cap | `8% * min(1, 1% / G) / S` of the input, and at least `1% / S` of the job. With factors, at most `1% / sqrt(S)`. |
| Small job | The 8% shrinks to 0 between 1.64 and 0.82 million rows. A smaller job runs one unit at a time, with the same result on any fleet. |
| Ramp and taper | `1 / S` of the committed rows, earlier runs included, and 1/4 of the remaining ones; at least 1/32 of the cap |

At 8%, a job of any size takes about 31 push latencies. A clock has 1/12 of the job. The last units run in input
order. Frequent keys' steps shrink to 0 over as many last rows as 1/10 of the sample has, unless neighbouring rows are similar in time order.

| Searched | Starts at |
|---|---|
| `--learning-rate`, with `A` | 0.5 / sqrt(mean `L`), and 1 |
| `--factor-learning-rate`, with its `A` | 1/3 of that, and 1. The initial factors' deviation is 1/2 of it. |
| `--factor-decay` and `--epochs` of `mf` | 0.06 times the mean squared residual, for each occurrence; at most 20 |
| `--order` | `time`, the input's order; `shuffle` for `mf` and for input sorted by label |

Candidates are scored on `--validation`, whose reported loss is thus slightly optimistic. **Pass rows
of the period that the model is for.** Without them, or if they are training files, a random 1/10 and the last 1/10 of the sample are
held out; a small sample has up to 10 such folds. A value `n` steps (2 times; `A`: 4) from its start must gain `2 n²` in summed loss. The other order must
gain 0.5%, more on a large input, and must not lose on those last rows, so a drifting log keeps its order.
If one order wins, only its own kind of held-out rows counts from then on. If neighbouring rows are
similar, each of the sample's last five tenths is also scored before it is trained on, which can raise the rate.
`shuffle` reads 256 blocks for each unit, from its split.

The tuned constants are 2, 1/2, 1/8, 6, 3, 8%, 1% (twice), 1/8, 1/4 and 1/32 in the rule, and 0.5,
1/3, 1/2, 1/10, 2, 0.5% and the sample's 8,192 clicks in the search: 18 in all. That omits the stability bound `d = 1/2`,
the starts 1 and 0.06, and the bounds on cost: the sizes of samples, clocks, units and blocks, and the 20 epochs.

## Bytes for each key on the wire

| Bytes for each key | Singleton: pull | Push | Other keys: pull | Push |
|---|---|---|---|---|
| The weight of `lr` and `fm` | 2 | 1 | 4 | 4 |
| The same, in a run with real values or row weights | 2 | 2 | 4 | 6 |
| `K` factors of `fm` | `K + 2` | `K + 2` | `K + 4` | `K + 6` |
| The weight of `mf` | 4 | 4 | 8 | 12 |
| `K` factors of `mf` | `2K + 2` | `2K + 2` | `2K + 4` | `2K + 6` |

Admission adds 2 bytes to the last column. The worker rounds its push once, so every stage of an attempt
has the same bytes.

## A built-in worker's run

| When | Stage |
|---|---|
| Before the grant | A dictionary of the worker's 16,384 most frequent keys resolves most features. It affects only the speed. |
| | One radix sort of the other features deduplicates them, finds the singletons and orders the keys. |
| | The keys are encoded, once for the pull and the push. |
| The attempt | The reply is decoded into a local model. A singleton is added to its row's score instead. |
| | The local pass trains on the rows in order. |
| | The changes, and each singleton's share of its row's gradient, are encoded into the slices. |

`build/worker_stages [INPUT]` times these stages on one core and counts their bytes.
`build/client_encoding` does so for a custom worker's pull and push.

## Splits

| Input | A split in time order | A shuffled split |
|---|---|---|
| Local text or binary files, generated rows | One run | One run, with 256 distant blocks in each unit |
| Remote text or binary files | Up to 20M features | 64 to 256 distant ranges, mixed in memory |
| Parquet, remote compressed text | At least as many, in whole row groups or objects | 4 to 256 distant ranges, which read the input up to 3 times |

A shuffled split has at most 2^27 features (1.3 GB). If the input is sorted by label, it has 256
ranges whatever they cost, so large row groups or compressed objects are read once for each split;
`spotps convert` avoids that. One thread reads a compressed object, so prefer many objects to one.

`--input-memory-mib` covers fetched bytes, decoders and prepared runs, but not an attempt's pulled rows.
With less, runs are shorter, requests smaller, and a shuffled split takes several passes. The oldest
two runs and one decoder may exceed it. A worker with fewer threads than cores takes that share of the
default, and at least 2 GiB of it.

## Assignments, grants and backups

- Concurrent reads start at 128, and grow until their latency shows that the store is saturated.
- A slow reader gets a later split, and a long split starts earlier.
- A split is cut only if computing each part takes much longer than reading it, as with a heavy model.
  Each part can repeat the split's whole read.
- After a coordinator failover, workers report what they hold and keep it.

A run is its worker's share of the units that may be in flight. It grows, up to an eighth of them, while
it would wait for servers longer than it computes. It computes for at most 0.25 s. Custom jobs, and those
with `--data` and either `--unit-size` or `--partitions`, have one unit per attempt.

An attempt gets a backup when it is predicted to block the window or the limit, or to finish more than
10 s late. Queued attempts and assigned splits move by the same rule. Backups that lose may take 0.5% of the
compute time, and slow reads may add 10% to the reads; only the 10 s deadline overdraws these.

## A worker's timeouts

| Event | The worker |
|---|---|
| SIGTERM or a spot notice | Releases its queued units, commits the running ones and exits 0. Further SIGTERMs change nothing. |
| A server closes, is catching up, or leaves a pull unanswered for 1 s | Reads from the shard's other replica. It reports a server that keeps it waiting for 2 s. |
| A server answers pulls 25% and 2 ms later than the shard's other replica | Reads from the other replica, and tries this one again later. |
| The shard map changes during a push | Stages the same bytes under the new map. |
| The coordinator closes | Asks the others in turn, after random delays that grow from 40 ms to 1 s, and repeats each unanswered commit. |
| A coordinator that it asks does not answer for 1 s | Asks the next one too, and waits up to 8 s for the first. |
| The coordinator is silent for 1.5 s | Asks the others, on connections that it has opened in advance, and keeps its leases until one of them accepts. |
| The coordinator is silent for 4 s | Stops reporting, and asks that coordinator too on a new connection. A coordinator that was only paused keeps the session. |
| No coordinator within the timeout; refused credentials; a paused or cancelled job | Exits 1 with the reason. |
| Training is complete | Exits 0. |

## Emulated compute

`--compute-time-ms` holds each unit before its push, one unit at a time. The next unit starts up to
100 ms before the wait ends, so that its pull overlaps. With `SPOTPS_SPEED_DIRECTORY`, a file there
with the worker's name holds a factor that divides the wait; at 0 the unit hangs.

## The commit log

A log index counts batches. A batch is one etcd transaction, conditional on the previous tail, and
carries the hash of its prefix, which includes the term's random nonce. `JobState` is the fold of
the log; coordinators and servers each keep one. Only durable batches leave the coordinator.

- A batch that has only commits waits until it holds a quarter of the units in flight, or until 10 ms
  after the previous transaction's start.
- A batch is durable once the next transaction has applied, which makes etcd sync its commit index: a
  recovery without a quorum keeps nothing above that index. A standby follows its reads with a write.
- A transaction with an unknown result is repeated until its result is known.
- An attempt ID is `(term, sequence)`. A term's sequences start at a random offset, so IDs do not
  repeat when etcd is rolled back and term numbers do. Every granted attempt is eventually logged as
  committed or aborted, or is ended by the next term. `JobState` keeps the committed IDs as
  intervals, so a repeated commit gets its original answer. Beyond 32,768 intervals the oldest are
  forgotten, and the answer for those is "unknown", never "rejected".
- The log is truncated below the lowest checkpoint, and only while every shard has two synced
  replicas. Truncation archives the committed units in compact pages for `commits.tsv`.
- A standby takes over by appending a new term, when its connection to the active coordinator
  closes or the store shows no write from it. The conditional append makes a wrong guess harmless, and
  fails if etcd is merely slow.

## Replicas

Keys are hashed onto virtual shards. Each shard has two replicas on different machines. A worker
reads from the first, unless the other's server has been answering clearly sooner.

- Every server start is logged as a new incarnation before the server answers. That bumps the map
  version, so a stage acknowledgement never outlives the disk that gave it.
- A replica applies batches from its checkpoint until it lacks a winner's slice, and then installs a
  snapshot from any holder that has applied that batch. Restart, old disk, empty disk and rebalancing
  all use this path.
- A retired replica keeps applying what it holds, serves snapshots, and installs one too when it
  holds later slices. It is deleted when both current replicas are synced.
- Placement follows measurements: free memory and disk, CPU utilization (`SpeedMeter`), and which servers
  keep most workers waiting (`ShareController`).
- A server never refuses a stage for lack of space. It reports overload, and the coordinator stops
  granting; aborting orphans needs no space.

## Inside a server

All decisions are made by one state machine, which reads no keys or rows. A mutex guards it
(`LockingExecutor`), so each thread handles its own events without waking another.

| Threads | Work |
|---|---|
| Data | Receives a worker's request, validates it, and answers it if it is a pull |
| Control | Accepts connections, and serves coordinators, other servers and operators |
| Compute | Parts of large pulls, deferred updates, and scans for checkpoints and snapshots |
| Background | The WAL and all other file I/O |

**Rows** are in an ordered hash table (`OrderedHashMap`), in the same order as the
keys of a slice. A row of up to 16 bytes is beside its hash, and a wider one is
behind a pointer. Growth rebuilds about 1 MiB at a time. A snapshot scans in order of hash, and saves
each row ahead of the scan before its first update.

**Sweeps.** Every use of a replica's rows goes through its FIFO queue (`ShardExecutor`), so a batch
counts as applied once it is queued. It waits there for the next read, for 1 MiB of slices, or for
100 ms. All queued slices then pass over the table together and share its cache misses. Each key
still sees its operations in log order.

**Repeated stages** have identical slices, and are applied once. A server keeps the keys of an
attempt's pull, up to 256 MiB in all, and restores them in the stage before it writes the WAL.

## The write-ahead log and checkpoints

A record is one group commit: all stage requests that arrived during the previous write, up to
8 MiB. When 2 MiB are waiting, a further write starts in another segment; up to three segments are
open at once. The order of entries has no meaning.

A record without entries is a marker. One is written at the end of each segment, and within 100 ms
of its last write. Each start of the server begins a new segment.

A replica is checkpointed:

- when the WAL that waits for checkpoints exceeds the larger of 512 MiB and twice the server's rows, or less on a small disk;
- after `--checkpoint-interval-ms` (60 s) or 50,000 log batches, so that the coordinator can truncate its log;
- when it has caught up after a start or a move, before it is reported as synced.

A segment is released when each of its slices has lost or is included in a durable checkpoint. A
segment with an undecided slice stays until the attempt is decided.

Less space costs speed. A server measures the free space every 100 ms and reserves what its
checkpoints need. It starts checkpoints when the WAL takes a quarter of the rest, reports overload at
half, and logs one warning. The disk can still fill if the checkpoints, the units already granted, the
open segments and one spare (about 160 MiB together) or another process exhaust it. A file system that
reports no size, such as ramfs, counts as unlimited.

## The end of a job

When the last clock is complete the coordinator logs "sealed". Every shard is written at that index,
by a server or else the submitter. In a local output, servers write to a new directory with a random
name, out of which the submitter moves each part: that proves a shared file system, and excludes late
writers. The quality gate meanwhile looks up its keys on the sealed replicas. Then the submitter has "publishing" logged,
publishes the model atomically, and has "exported" logged.
The end of a job replaces the log with a snapshot. The cluster's state (term, known servers,
ended job IDs) carries over to the next job, and servers delete the files of the jobs that it lists.

A pause starts a new term, which aborts the open attempts. A new worker joins only after a conditional
write has proved that its coordinator still leads. Every message carries the protocol version, and the
log has format 3, a superset of formats 1 and 2. An earlier release's job commits nothing until its command
has logged the converted specification, so that record separates the commits of the two releases.

## Local processes that keep failing

A process is not restarted after 3 errors in a row (a server or coordinator, each within a minute of
its start) or 5 exits in a row while the job made no progress (a worker). SIGKILL and SIGTERM do not
count. The job goes on while a worker, two servers and two coordinators remain. Otherwise `train`
fails with the end of that process's log, and the job can be resumed.
