# Row IDs

Release 0.3.0 replaced this design; see [ordered-table.md](ordered-table.md).

## Problem

Keys were 85% of the bytes into the servers. Each was sent three times, hashed three times, logged
twice and written again by every checkpoint. A key of `lr` took 28 bytes of memory, and every table of
every shard at least 256 KiB.

Data is synthetic. Unless marked idle, times are from a Zen 5 virtual machine with twice as many
runnable threads as cores, so only their ratios mean much. Byte counts do not depend on the load.

## Roofline for `lr`

An attempt pulls 4 bytes for each distinct key, and pushes 6 to each of two replicas. By arithmetic, for
5-byte keys, 477M rows in 144 shards, and 0.16 new keys per example:

| Rows in an attempt | 16,384 | 131,072 | 524,288 |
|---|---|---|---|
| Keys per example | 6.4 | 4.0 | 3.1 |
| Bytes into the servers per example: 8-byte keys | 230 | 144 | 112 |
| 5-byte keys | 173 | 108 | 84 |
| 3-byte IDs in the push | 148 | 93 | 72 |
| Elias-Fano IDs, of 2.1, 1.6 and 1.3 bytes | 137 | 82 | 62 |
| The values alone | 77 | 48 | 37 |
| Server ns per example: four cache misses of 5 ns for each key, and 1 ns for each byte in or out | 320 | 190 | 150 |
| Worker ns per example for encoding, at 11 ns for each key | 70 | 44 | 34 |

The 1 ns stands for the socket, TLS and WAL copies. So 70 bytes need attempts of about 300,000 rows, and no
coding of keys reaches them at 16,384. The worker's cost is parsing and training, not encoding.

## Design

- **Rows** are an array of (key, row) pairs in ID order. With separate arrays a pull would miss the cache three
  times instead of twice. A snapshot chunk is one `memcpy`, patched with the rows saved before their first update.
- **The index** has 4-byte slots, 16 to a cache line: an ID, and a tag in the bits that the ID does not need yet.
  Twelve slots with a tag byte each would be simpler, but take 8.3 bytes per key instead of 6.6, over the 8 that the
  target leaves. Growth is as in [row-table.md](row-table.md). Both parts start with one row and double up to an extent.
- **An ID is used only by the attempt that pulled it.** It comes from a durable prefix of the log, and the commit is
  later, so no request needs the position of its newest ID. Replicas skip an ID without a row, all alike. The
  alternative, a range check by one replica before each commit, would make stages wait for applies, to
  catch only a client that invents IDs.
- **A rolled-back log** breaks that argument: a server that is cut off from the coordinators can still answer
  pulls from the lost log. That used to cost a stale read; with IDs it would update other rows. So a server returns
  IDs only if the worker's term nonce is its log's last. Around a failover some attempts send keys.
- **Jobs of 0.1.0 keep sending keys.** Renumbering at a logged index would need every replica, retired ones too,
  to stop exactly there and sort its rows, for the sake of one unfinished job for each cluster.
- **Warm starts need nothing.** Load units are commits, so the log orders them.
- **`update` finds IDs without hashing.** After duplicates are summed, its keys are usually a subsequence of the
  unit's last pull of that table, and one merge pass finds them. Any other key is sent as a key.
- **Only full chunks go to the key file.** The last, partial chunk stays in the checkpoint with its keys. Small tables
  then have no second file and no second sync, the key file has no padding for each checkpoint, and format 2 is a
  subset of format 3.

In the simulation every unit updates shared rows by ID, and their sums are checked. Inserting a snapshot's rows out of
order is caught at seed 5, and not syncing the key file at seed 9.

## Each change by itself

`train --model lr --data synthetic:rows=20000000,scale=36 --unit-size 16384 --servers 4 --workers 3`, in a network
namespace of its own, one run each. The job is short, so it inserts 1.5 keys per example, ten times the rate of a full night.

| | Loopback bytes per example, both directions | Table CPU s | Client encoding CPU s |
|---|---|---|---|
| Before | 281 | 10.0 | 1.4 |
| Key width for each shard (`49463e8`) | 226 | | |
| Fixed-width row IDs (`d2beee6`) | 231 | 11.0 | 2.1 |
| Elias-Fano (`1cebbd0`) | 214 | 11.2 | 2.5 |

Vectorizing the reply's conversion to bfloat16, and initializing only the intercept's row, then took the table from 11.0
to 10.5 s in a second series, against 10.4 before all this. The job writes 2.6 GB instead of 4.8.

The intercept now widens one shard's keys instead of all. That small fix saves more of the total traffic than IDs do,
because a reply's 4 bytes for each ID cancel most of what two pushes save on 5-byte keys. What IDs reduce is the
traffic into the servers, and the WAL.

The Elias-Fano coding needs order only in the high bits, which is one pass of counting sort. Its low parts are whole bytes,
so that they reuse the key packing, at a cost of up to 3 bits for each ID. Encoding a pulled update of 25,000 keys takes
203 us instead of 39.

| Peak memory of the largest process; time to exit | 0.1.0 | Now |
|---|---|---|
| 300 tables of one row | 1,401 MB; 3.8 s | 41 MB; 1.1 s |
| 800 integer units, `--shards 2400` | 978 MB; 5.1 s | 43 MB; 3.7 s |
| The same, `--shards 24` | 32 MB; 1.0 s | 41 MB; 0.8 s |

The time that remains with 2,400 shards is the cost of a slice for every shard and attempt, and of a model file for every shard.

## On an idle machine

16 cores without AVX-512; `0d05606` alternating with `36fc7c2`, both with single-loop servers:

| | Before | After |
|---|---|---|
| `benchmarks/pull_push`, M keys/s | 74.5, 71.6, 72.3 | 76.5, 76.9, 76.7 |
| Its CPU ns; its disk bytes, per key | 191-196; 28.6 | 185-187; 12.3 |
| The same from Python, M keys/s, one run | 62.1 | 64.5 |
| `server_stages --keys 10000000`, uniform, ns per key: insert, update, read | 61, 17.0, 15.7 | 78, 14.7, 37.4 |

The goal of 161M keys/s is missed: that benchmark is limited by CPU time, and the dearer read takes most of what the bytes save.

One run of `benchmarks/large_table` gave the 400M-key table 93% of the small table's rate with Zipf keys and 63% with uniform
keys, where [large-table.md](large-table.md) has 32-44% and 34-49%. The smaller WAL has made the checkpoint cycle longer than a phase,
and the only checkpoint fell in the uniform one. So 93% is too kind, and the fair figure is that of both phases together: 73%.
Peak server memory was 25.1 bytes per key and replica instead of 30.4; the table alone takes 22.5 to 22.8.

## Wrong guess: that the table would get faster

A prototype had applied by ID three times as fast as by hash. But the release's table holds a narrow row in its bucket, so a
key cost three cache misses: one pull and two applies. It now costs four, because the pull reads a bucket and then the row.
`server_stages --keys 7000000`, with all variants sharing each of five cores, in ns per key:

| Variant | Insert | Update | Read |
|---|---|---|---|
| 0.1.0's table, 27.8 bytes per key | 46 | 14.0 | 14.1 |
| Rows by ID, 22.5 bytes per key | 68 | 11.4 | 26.8 |
| Insertions in one loop (kept) | 65 | 11.5 | 26.9 |
| And one loop for matching tags and prefetching rows | 68 | 11.5 | 30.5 |
| The same with batches of 256 instead of 512 | 67 | 11.3 | 29.4 |
| Separate loops and batches of 1,024 | 66 | 11.7 | 28.5 |

Validation fell from 0.7 to 0.2 ns per key and the snapshot scan from 4.2 to 0.9.

Not built: a worker's cache of low IDs. It would skip the bucket and 8 bytes for 56% of the keys at 16,384 rows, but only for 17% at
524,288, where the servers matter. IDs would then outlive their attempt, and need the position checks above.
