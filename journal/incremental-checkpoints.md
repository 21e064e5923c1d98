# Incremental checkpoints

## Problem

Every replica was rewritten whole every 60 s, or when it retained half of the WAL's space. [On tight disks](admission.md) that cost
7.4 disk bytes for each pushed byte, where replication costs 2, and the manual asked for six times a server's rows. A
[replay that was interrupted](bugs/interrupted-replay-starts-again.md) lost most of its work.

## What can be gained

Let `R` be a server's rows, `W` the WAL between two checkpoints of a replica, and `C ≤ R` the rows that `W` changes. Each replica writes
`1 + R / W` bytes for each pushed byte with whole checkpoints, and `1 + C / W` with deltas, plus their merges.

- **A longer cycle gains first.** A disk of `2R` leaves `W ≈ R`, which is 4 bytes over both replicas. The former limits used 56% of the free space.
- **Deltas are no gain by themselves.** With uniform keys `C ≈ W`, so they write everything a second time, and take the WAL's space until they are merged.
  On a disk of `2R` they break even at `C = R / 2`. They win where a night touches a small part of a large table, and they let `W` stay short there.

So each checkpoint chooses. It is a delta while the shard's files stay within 1.5 times its rows, counting a 32nd of the rows for each delta's scan,
and otherwise a base written from memory, which is the merge. A merge therefore reads no file.

Wrong guess: that a delta's cost is its size. With 2.5% of the rows active that gave 2.7 to 3.4 disk bytes for each pushed byte, because every eighth
checkpoint of a short cycle was a base. The cycle now counts three times the size, which includes that base.

## Options

| Option | Verdict |
|---|---|
| RocksDB 7.8 as the checkpoint store | Rejected; see below. |
| Files by hash range, with a manifest | Not built. A server has 12 replicas or more by default, so a shard already is such a range. A second copy of one or two costs less than the 2 GiB. Without a manifest, a delta names the log position that it continues, format 4 stays valid, and nothing is converted. |
| A dirty bit in each row | Not built. Rows of 8 bytes have no spare bit, and clearing the bits writes to every row. |
| A list of the changed hashes | Not built. It takes 8 bytes and a sort for each update. |
| One bit for each range of hashes, four for each row | Kept. Sorted updates pass over it once. It adds a quarter of an unchanged row for each changed one. It does not exist before the first checkpoint, and is dropped once most rows have changed, so a job that deltas cannot help pays for it only briefly. |
| That filter for `lr` | Removed. With 42M rows and uniform keys, an update of the filters alone took 22 to 24 ns on an overloaded machine, and 11 to 12 with a prefetch. Large tables of rows up to 16 bytes are not tracked. |
| Reserve disk space for a delta by its estimate | Not built. An underestimate would need an abort. A delta reserves what a base would. |
| Copy files for catch-up | Not built. They are up to a cycle behind, so the receiver would also need that WAL, which is several times the rows. The copy-on-write scan from memory remains the one way to read a shard, for checkpoints, catch-up, moves and exports. |

Files are immutable, in order of hash, and in checksummed records of at most 1 MiB, so an index of each record's first hash would allow rows on SSD.

RocksDB received the changed rows of each cycle in order of hash, without its own WAL or compression: 2M rows of 256 bytes, 16 cycles that each changed
about a third of them, and buffers of 32 MiB. These are single runs on an overloaded machine, which inflates the CPU times.

| Compaction | Bytes written per changed byte | Peak disk use | CPU time per changed row |
|---|---|---|---|
| Leveled | 2.7 | 3.7 `R` | 4.4 µs |
| Universal, 50% space amplification | 3.1 | 3.0 `R` | 5.0 µs |

It exceeds the disk's budget before any WAL. It merges by reading its files, which a table in memory never needs, and it would bypass the simulated disk.

## Writes against restart time

A 300 s job with 3 billion examples and about 220 WAL bytes for each writes 27 GB on each of 24 servers, whose rows grow to 1.8 GB. These figures are computed:

| Cycle | Checkpoints add | Longest replay |
|---|---|---|
| 10 s | Up to 100%, as deltas: a stored row is larger than its quantized push | 0.9 GB |
| `3R`, the former rule | Up to 33% | 5.4 GB |
| Six times the checkpoints' cost, kept | Up to 17% | 11 GB, or 2 minutes of the job's updates |
| None | 0 | 27 GB |

A restart within seconds and checkpoints of a few percent exclude each other there. We chose the writes, because every job pays for them, while a replay
delays nothing: its disk counts as a copy, and the other replicas serve the pulls. The replay is bounded at 12 GiB unless a checkpoint is larger than 8, and
`--checkpoint-interval-ms` moves the trade-off. A table below 16 MiB now has a cycle of 192 MiB instead of 768, which shortens its restarts. [Larger ones lost throughput](small-rows-after-the-deep-model.md) by that.

## Interrupted replays

Each chunk of a replayed segment is retained and released like a segment, and an empty file's name records how far a segment has been released. Those files also show that a
replay was interrupted. Only then, or on a small disk, does a replay write checkpoints, so an ordinary restart has become cheaper.

Three versions failed `test_repeated_restarts.py` on a loaded machine. It kills the servers whenever one has read 60 MiB. We first blamed the thresholds, and then the reads during a round of
checkpoints: the thresholds now grow linearly, and a repeated replay waits for each round. The main cause was another. Each attempt staged a few updates in a recycled
segment, whose unused 32 MiB every later replay searched for valid records. A server now recycles no segment until its replay has ended.

`large_updates` of `tools/check-history` passes with its three bounds, with stalls of 3.4, 3.4 and 4.1 s: one run each, on 3 cores of an overloaded machine. The shorter cycle's part in that was not measured by itself.

## Results

`benchmarks/scarce_resources` with four servers and 256M parameters, which are 504 MiB of rows for each; single runs with synthetic keys. Nearly all rows change in
each cycle, so these show the gain of the longer cycle alone.

| Disk | Disk bytes per pushed byte before | Now | Computed limit |
|---|---|---|---|
| 1,000 MiB | 7.2 to 7.6 | 5.7 | 4.2 |
| `2R + 2 GiB` | | 3.0 | 2.4 |

The computed limit gives the WAL all space but the rows and one shard, and leaves out its keys and padding, which add 0.1. With `--active-rows 100000`, 2.5% of the rows, the job
wrote 2.1 to 2.2 in the 30 s after its first bases, which included no merge.

With that disk and every process on 3 cores of an overloaded machine, commits never stopped for more than 0.6 s during a fault. A restart took 6 s at 53% of the rate, in one run.
We tried limiting large shard copies to a quarter of a server's threads (`7e53c34a`), in three alternating pairs. The noise exceeds any gain, so it was removed.

| Share of the rate | Four copies at once, kept | One |
|---|---|---|
| Lost disk, 7 to 9 s | 67%, 49%, 78% | 63%, 80%, 53% |
| Join, 5 to 7 s | 74%, 61%, 103% | 89%, 107%, 59% |
| Drain, its first 2 s | 50%, 48%, 46% | 39%, 60%, and one unfinished run |

Not measured: an idle machine, a table of billions of parameters against a small one, and the replay's rate.
