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
