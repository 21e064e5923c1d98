# Rows beside their hashes

## Problem

With [row IDs](row-ids.md) a pull missed the cache twice, every reply carried 4 more bytes for each key, and
checkpoints needed key files. Slices now have sorted hashes. The table should serve them in one pass, in
at most 28 bytes per key, without long pauses, also when keys are clustered or arrive in hash order.

Data is synthetic. "Zen 3" figures are from an idle 32-core virtual machine with AVX2 (the model is
inferred from that), alternating with `45bbe1d`. "Zen 5" figures are from a loaded one, with the variants
running at the same time. CPU times are `perf` samples of the server processes, export included.

## Design

| Option | Verdict |
|---|---|
| The prototype's: buckets filled in arrival order, in 64 equal hash ranges | Its lookup is about 10% faster than ours, at 26 to 31 bytes per key against 22.7. Keys in hash order overflow its pages, and a snapshot has no stable cursor. |
| Ordered linear probing, in pages whose hash ranges follow the keys | Chosen (`9a4f1bd`). Any distribution fits, both replicas list rows in the same order, and a sorted load is a merge. An insertion shifts about six records. |
| Wide rows in the table | Not built: 122 bytes for a row of `fm`, against 99 with a pointer. |

A group of three to five pages gains a page when one of them is 80% full. Groups split unevenly, so that they
do not all grow together; memory then stays between 22.1 and 23.6 bytes per key. A snapshot keeps the
old value of each updated row in a second table of the same kind, which removes duplicates and is sorted
for the merge.

## Results

Zen 3, three runs each, before the fused probe loop. Both columns include the changes in the workers:
longer runs, singletons and small values. `benchmarks/pull_push` has none of those.

| Server CPU ns | `45bbe1d` | Now |
|---|---|---|
| Per example: `lr`, 25M generated rows | 903, 996, 971 | 347, 368, 385 |
| `fm`, 10M rows | 3,492, 3,818, 3,516 | 1,567, 1,501, 1,550 |
| `lr`, 3e8 rows, 183M keys, 4 servers, TLS | 1,064, 1,079, 1,095 | 710, 674, 708 |
| Its peak memory, bytes per key and replica | 28.1, 28.6, 27.9 | 26.9, 27.3, 27.1 |
| Per key: `pull_push` | 119, 124, 122 | **156, 146, 159** |
| Its rate, M keys/s | 75.6, 68.8, 71.8 | **54.6, 58.5, 54.2** |
| Per key: the same at dimension 16 | 539, 553, 458 | **582, 591, 622** |
| Its rate, with most cores idle | 15.5, 9.1, 7.3 | **7.5, 5.8, 6.5** |

**Row IDs win for short pushes of 64-bit keys.** Such a key takes 7 bytes in the WAL where an ID took 2, and
IDs packed the frequent rows into a few cache lines. Before the workers changed, `lr` with runs of about 8,000
rows cost 948 to 1,123 ns with the new table and 927 to 1,015 with the old. So the table by itself gained nothing;
what it buys is the smaller wire format, and the removal of a second index, a sort and the key files.

`server_stages` on Zen 5, in ns per row: a snapshot takes 4.0, a checkpoint file 8.9, and a load of sorted chunks 15
in reused memory (36 for the first load). The longest call during growth to 40M rows took 3 ms.

## Each change by itself

| Change | Gain |
|---|---|
| Deferring updates until a read or 1 MiB | Zen 5, 32,768 rows per run: 786 to 704 and 690 to 625 ns |
| Sweeping in steps of about 256 keys per block | 1% there; 801 to 708 ns with 183M keys on Zen 3 (one run, whose baseline also had two malloc arenas) |
| Both | 775 to 674 ns with 183M keys (one run) |
| Vector decoding of Elias-Fano lists; prefetching them | 130 to 79 ns per example with short runs; 31 to 25 with long ones |
| One AVX2 comparison per home bucket, and later passes only for misses | 10 to 25% of a lookup in a microbenchmark |
| One loop that prefetches and probes | Zen 3: 332, 361 and 353 ns in the first row above. None on Zen 5. |
| No lookups for a load into an empty range | 59 to 15 ns per row |
| Square roots of singleton steps in a loop of their own | 21 to 17 ns per example; `fm` 111 to 96 |

Not kept:

| Change | Result |
|---|---|
| Growing at 70% instead of 80% | 6% less user time, for 14% more table memory |
| Sharing sweeps among the pulls of one thread (`f917191`) | 175 to 173 ns per key in `pull_push`, one run |
| `prefetchw`; prefetching into L2; prefetching long runs of slots before an insertion | No gain; slower; no gain |
| One malloc arena | 5 to 10% less memory in small jobs, and the same CPU time |

## Roofline

A random load from 512 MiB takes 16 ns on the Zen 5 machine, and the knee at 16 MiB suggests that its host maps small
pages. A lookup that only computes, prefetches and touches its home bucket takes 4 to 7 ns on skewed keys; a real one takes 7 to 12.
With 3.5 keys per example, three lookups of 7 ns, 3 ns each for decoding and arithmetic, and 1 ns for each of 40 bytes, the
floor is about 145 ns per example. The first fleet run took 345.

On Zen 3 a lookup takes 14 to 28 ns, half of it in loads that had been prefetched. The next experiments are demand loads in
place of prefetches, and smaller batches. The check that a key belongs to its shard costs 19 ns per example there, without 64-bit vector multiplies.
