# Warm starts, restores and shard copies at size

Unless marked, figures are from an idle 32-core machine whose processes share one disk.

## Load units in the stored width

A load unit widened 16-bit rows to float32, and the server rounded them back. An assignment may now have the narrow rows, which its `row_bytes` shows, so there is still one way to load.
A `dcn` row takes 36 bytes instead of 68 on the wire and in the WAL. A job that changes the storage format or rescales the rows widens them as before. The gate's lookups are narrow too.

`benchmarks/snapshots --table-rows 50000000`, a model of 2.21 GB, in three alternating runs:

| | Plain copy | Warm start | Export |
|---|---|---|---|
| `906986d1` | 1.12, 1.30, 1.73 s | 4.56, 3.00, 3.71 s | 0.89, 0.85, 0.95 s |
| `249e61bb` | 1.32, 1.36, 1.46 s | 1.85, 1.92, 2.08 s | 1.09, 0.87, 0.92 s |

That is 70% to 71% of one copy's rate, although it writes two replicas. On 4 loaded cores a load took 0.24 us of CPU time for each row and replica, over a third of it in the kernel's zeroing of new pages.

On the fleet, 7.6 billion parameters took 16 s, or 1.3 GB/s. Servers used 0.6 of their 4 cores and a push took about 60 ms, so the reads from MinIO were the limit. No plain download was timed beside it.
Units are single blocks of 4 MiB in random order; longer reads might suit an erasure-coded store, but unfinished jobs depend on that order.

## The restore that did not finish

[That restore](job-snapshots.md#measurements) was suspected of hanging. With the same arguments, the two jobs before it took 135 s. At 160 s the old commit's restore was healthy and had loaded 531 of 549 units,
and the new one finished in 8.4 s with the uninterrupted job's log-loss. So the earlier runs had most likely met their time limit.

A restore did pass the whole snapshot through the submitter, to verify it. That remains for `--restore`, which cancels a job and must also get past a corrupt snapshot. Otherwise the submitter checks the parts' sizes and 256 blocks; the load verifies the rest.

## The rate during a drain

A drain [had kept 39% to 60% of the rate](incremental-checkpoints.md#results), and the copies' CPU time was suspected. `benchmarks/scarce_resources --rows 8000000 --servers 6 --workers 12`, one run in each column:

| Share of the rate; longest gap | Files in tmpfs | One disk | One disk, on another such machine |
|---|---|---|---|
| Join | 104%; 0.2 s | 21%; 0.4 s | 39%; 1.1 s |
| Drain | 99%; 0.2 s | 20%; 0.4 s | 15%; 1.0 s |
| Lost disk | 115%; 0.2 s | 36%; 0.2 s | 197%; 0.4 s |
| Restart | 111%; 0.2 s | 17%; 0.4 s | 12%; 2.3 s |

The copies and the map changes cost nothing measurable: what is lost is lost on the disk. That disk is saturated before any fault, and the rate on it varies between 0.5M and 2.6M keys/s
without one, so the last two columns mostly show when the fault happened. Whether pacing the new replicas' checkpoints would help a saturated disk is untried. On the fleet, where each server has a disk,
the loss of a whole zone kept about 10M of 14M examples/s.

## 40 billion parameters

`benchmarks/fleet/huge_table.py` makes every value an integer with a closed form, so that the workers check each pull and no machine holds the answer. Rehearsals, one run each, in which all values were exact:

| | 1.5 billion, 6 servers, 4 loaded cores | 4 billion, 24 servers |
|---|---|---|
| Memory of the rows, for each parameter | 4.7 bytes | 4.7 bytes |
| M keys/s before and after a server's loss | 1.3, 1.2 | 1.6, 1.0 |
| Redundancy regained | 5.4 s | 6.0 s |
| Longest gap between commits: after the loss; otherwise | 0.4 s; 0.6 s | 2.2 s; 2.6 s |
| Export | 1.4 s | 4.0 s |
| Warm start | 10.9 s | 34 s |
| Peak memory of the submitter | 32 MiB | 27 MiB |

The 24 servers shared one disk. Their warm start wrote 17 GB directly after the first job's files had been deleted, and was not examined.

**On a fleet,** at `5b5931c9`: whether that holds at full size needs 24 machines of 32 GiB. One run, with 30 workers, TLS and MinIO on 16 machines; [benchmarks.md](../docs/benchmarks.md#a-table-of-40-billion-parameters) has the figures.
The plain copy was 144 objects of 309 MB, six at a time from each of 24 machines. Its download took 39 s on all but one machine, which took 83 s.

## Pacing the checkpoints of new replicas

**Problem.** A saturated disk is shared by requests in flight. Four threads that wrote and synced 1 MiB, like WALs, got 640 to 1,140 MiB/s on a loaded machine's disk.
Beside 16 threads that wrote or read like checkpoints they got 100 to 180, which is the 15% to 20% [above](#the-rate-during-a-drain). While 1.5 GiB were unlinked they got 16 to 52, with waits of up to 0.6 s: that file system is mounted with `discard`.

Each server then got an emulated disk of 20 MB/s (`--disk-speed`). A restarted server's four checkpoints slowed its WAL so much that it was evicted, and its 12 shards were copied after all.

| Option | Verdict |
|---|---|
| An I/O priority | Not built. It orders only the guest's queue, and a virtual disk accepts all requests at once. |
| A third of the WAL's bytes | Not built alone. A WAL that is bound by latency always writes, but few bytes, so redundancy would wait on an idle disk. |
| A quarter of the time | Not built alone. A chunk's time includes its wait behind the WAL, so it would get far less than a quarter of a saturated disk. |
| Either of the two, whichever allows a chunk first, and no limit while the WAL is idle | Kept |
| The same for regular checkpoints | Not built. On a disk of `2R` they must write as much as the WAL. |

**Result.** `scarce_resources --bfloat16 --rows 12000000 --disk-mib 3604 --disk-speed 125 --workers 6 --steady-seconds 14 --faults restart lost-disk join drain` in tmpfs, on 8 idle cores.
The versions alternated three times, every sum was exact, and no server was evicted. The job is bound by those disks, at 0.84 to 1.08M keys/s.

| Share of the rate; seconds until settled | `44ac03b9` | `97901a5a`, paced |
|---|---|---|
| Restart, which copied no shard | 63%, 71%, 71%; 16 to 20 | 97%, 97%, 94%; 22 |
| Lost disk | 82%, 77%, 84%; 13 to 22 | 88%, 90%, 92%; 29 to 31 |
| Join | 96%, 99%, 98%; 11 to 12 | 117%, 109%, 109%; 13 |
| Drain | 60%, 60%, 63%; 4 | 70%, 75%, 80%; 7 to 10 |
| Longest gap between commits, s | 5.0, 0.2, 1.1 | 0.2, 0.2, 0.2 |

**Cost.** Pacing saves no write. On a saturated disk, redundancy returns later and a drain takes up to 2.7 times as long. Since those runs, a replica without a synced partner is exempt, because commits may wait for it.

At 20 MB/s, healthy servers were also evicted during regular checkpoints, with and without pacing: a WAL write then waits several hundred milliseconds, which counts as a stall. That was not seen at 125 MB/s.

**On one real disk it gains nothing that we could measure.** The other 24 cores ran 5 billion parameters on four servers, with `--rows 78125000 --keys-per-unit 25000 --workers 12 --disk-mib 12182`:

| Restart, which copied no shard | `44ac03b9` | Paced |
|---|---|---|
| Share of the preceding 15 s | 101%, 71%, 105% | 96%, 46%, 103% |
| Seconds until settled | 110, 116, 113 | 124, 135, 133 |
| Longest gap, s | 1.3, 1.9, 2.8 | 1.5, 2.5, 1.5 |

Without a fault the rate varied between 0.7M and 3.5M keys/s, which exceeds these differences. A restart reads up to 12 GB from the disk that the others write to, and those reads are not paced.
The limit of 300 s for a run was too short: no sum was checked at this size, no join or drain ran, and only one lost disk did, unpaced. It kept 43% for 70 s, with a gap of 16.6 s.
The benchmark deletes that server's files on the same disk, so the discards are suspected; we did not confirm that.
