# The write-ahead log and checkpoints

## How to write

Every pushed byte is written twice and synced, and all local servers and etcd share one disk. Write
plus fdatasync on an idle ext4 virtual disk, one thread:

| Write size | Page cache, append | Page cache, overwrite | `O_DIRECT`, append | `O_DIRECT`, overwrite |
|---|---|---|---|---|
| 64 KiB | 0.14 GB/s | 0.36 | 0.21 | 0.43 |
| 256 KiB | 0.50 | 0.99 | 0.80 | 1.19 |
| 1 MiB | 0.50 | 1.74 | 2.18 | 3.21 |
| 4 MiB | 0.28 | 2.41 | 4.26 | 5.32 |
| CPU seconds per GB, at 1 MiB | 1.44 | 0.25 | 0.07 | 0.04 |

Appending through the page cache pays for the first touch of every page, which is why larger writes
get slower. So the WAL uses `O_DIRECT` and overwrites released segments. The price is one copy into an
aligned buffer, on the writer's thread, and padding to 4,096 bytes. Checkpoints use the same record
format and writer.

## Torn or corrupt

A recycled file has old bytes after its end, so neither the file size nor zeros mark the end. A
record's checksum is seeded with its segment number and offset, which makes old records invalid.

A segment has only one write in flight. An invalid record that has a valid successor was therefore synced,
and is corrupt. To extend that to the last record, an idle server writes an empty marker within
100 ms. A separate file with the synced length would cost a second sync for each group.

After a process crash, recovery can read bytes that were never synced, and a later power loss would
take them back. Recovery syncs each file and directory before it uses them. A slice enters a replica
only after its sync, and a repeated stage request joins the write in progress or is written again, so
no acknowledgement rests on an unsynced copy.

## Several writes in flight

One writer leaves the disk without its work while it copies a group, waits for the event loop, and syncs a marker
and the directory between segments.

| Option | Verdict |
|---|---|
| Several writes to one segment | A crash can leave a valid record after a torn one, so each record would have to name the synced length. Not built. |
| Several streams, each with its own segment and one write in flight | Chosen. Recovery already reads segments in any order, and the commit log orders the updates, so format and recovery are unchanged. |

A further write starts only when 2 MiB are waiting, so a light load uses one stream and syncs no more often than
before. [pull-push.md](pull-push.md) has the measurements.

## Undecided slices

Rewriting undecided slices at each checkpoint would add a second path into the WAL. Instead segments
are released in any order, and a segment that holds an undecided slice simply stays. The scheduler
decides every attempt within seconds. Such segments do not count as overload, since no checkpoint
can free them.

## Restart

A restart is logged before the server answers, and every stage then waits for this server. Reading
gigabytes first would stall the job. So the server opens a new segment at once and accepts stages,
while old segments and checkpoints load in the background; each replica answers pulls when it is
ready.

"Synced" could be claimed as soon as the WAL is replayed. That would rely on the coordinator not
having just truncated its log on a report of the previous process. A replica writes a checkpoint
first instead, which is 530 MB at 33M rows.

## Catch-up

A stalled replica asks all holders, current and retired, for their applied index every 50 ms, and
copies from the highest one that is ahead of it. Any progress counts, so shards that moved from A to
C and back are rebuilt piece by piece: A copies from C what it missed, and applies its own later
slices. A retired replica copies only if it holds committed slices that it cannot reach.

Applying whole batches cannot split a shard's history between two holders: a worker learns only
durable map versions, so all commits of one batch were staged under the same map.

## A rolled-back log

Each entry records the log position at which it was accepted: see
[store-rollback.md](store-rollback.md).

## New blocks cost more than bytes

In `benchmarks/pull_push` on one machine the disk is 96 to 100% busy, and a fifth to a third of the bytes
are checkpoints. `benchmarks/disk_limit` gave 1.7 GB/s for appending and 2.5 for overwriting on a busy
machine, and 2.6 to 4.5 and 3.9 to 5.4 on an idle one.

Wrong guess: fewer checkpoints would be faster. A WAL limit of three times the rows (`c00d1e6`) writes fewer
bytes, but more of them go to new files. Idle Zen 3 machine, alternating, dimension 16 with bfloat16:

| WAL limit | M keys/s |
|---|---|
| 3 times the rows | 14.5, 10.3, 13.6 |
| 1.5 times | 18.7, 18.9, 16.6 |
| 2 times, in an earlier series against 3 times (13.5, 14.0, 13.1) | 18.7, 16.7, 18.1 |

The limit is twice the rows again. `fallocate` before appending gained nothing (0.88 and 0.37 GB/s against
0.85 and 0.79 with `fio`).

The same lesson applies to checkpoints: each one allocated a file and freed another, which the file system
passed on as discards. A replaced file is now overwritten by the next checkpoint of any shard. In a
prototype, alternating on a busy machine, dimension 1 went from 44.4, 46.7 and 46.0M keys/s to 48.9, 53.4
and 53.5; dimension 16 from 14.0 and 14.1 to 14.8 and 14.0.

| How to keep the old file | Verdict |
|---|---|
| `RENAME_EXCHANGE` or a hard link | Not every file system has them, and the old records would stay valid under the same name. |
| A generation in the name and in the checksums | Chosen. Two plain renames, each synced; the highest generation counts. |
