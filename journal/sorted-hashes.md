# Sorted hashes instead of row IDs

## The problem

On the fleet, release 0.2.0 sent 89 bytes per `lr` example into the servers, and the servers set the rate.
A worker hashed each key to deduplicate it, again to find its shard, and then sorted the pulled row IDs for
the push. A prototype needed 37 bytes with one sort of bijective hashes.

Unless stated otherwise, times are nanoseconds per row of the main job's text (39 features a row), from
`worker_stages INPUT lr 150000` on a shared Zen 5 virtual machine. A busy sibling hyperthread slows every
stage by up to 1.7 times, so each variant ran eight times, and runs with equal parse times are compared.

## Which hash

Model format 1 finds a key's part by `mix64`, so that had to keep selecting the shard. Bits per Criteo key
(38 significant bits), computed for a million keys in 144 shards:

| Order within a shard, and coding | Bits |
|---|---|
| `mix64`, Elias-Fano. Shards are then hash ranges, but the hash has no zero bits. | 46 |
| `mix64`, keys packed in that order | 38 |
| **A second bijection that leaves the key's upper half unmixed, Elias-Fano** | **27** |
| That bijection for the shard too, as in the prototype. It needs a new model format. | 20 |

The second hash costs three 32-bit multiplications, which vectorize. Measured lists take 3.3 to 3.9 bytes
per key. Fixed-width deltas would decode without a bitmap, but take about 1.7 bits more; they were not built.

Row IDs are gone (their last version is `45bbe1d`). They remain smaller for random 64-bit keys: `pull_push`
writes 26 bytes per key to disk, against 13. It is also slower at dimension 1, where no key is quantized: 54-59M keys/s against
69-76M on an idle AVX2 machine, before the sort's smaller partitions. Workers took 68 ns per key against 56, and servers 155 against 122.

## Each change by itself

The main job, three runs each, with one change disabled. The machine was shared, so the times are ranges.

| Variant | Bytes into and out of the servers | Workers' CPU |
|---|---|---|
| All changes | 35, 8.5 | 480-750 |
| Keys also to the replica that served the pull | 45, 8.4 | 449-542 |
| No [singletons](singletons.md) | 50, 13.7 | 512-597 |
| No dictionary of frequent keys | 35, 8.6 | 1,069-1,448 |

Omitting keys saves bytes and no measurable CPU time on loopback. The server restores the identical slice, so
checksums, the WAL and repeated stages did not change.

| Deduplication, sorting and key coding | Dictionary | The rest |
|---|---|---|
| As committed | 41 | 116 |
| An empty dictionary, so that every feature is sorted | 50 | 557 |
| Portable loops instead of AVX-512 compression | 54 | 178 |
| A dictionary of 32,768 keys, not 16,384 | 48 | 108 |

The larger dictionary gains nothing when two threads share an L2 cache. The prototype's dictionary was part
of the job, and every push updated all its keys. Here each thread selects its own from its recent runs, and a
used key joins the sort as one or two occurrences. Slices are therefore the same with any dictionary, a key that
a run lacks stays untouched, and one unit in flight still gives the same model every time.

The sort first had partitions of 8,192 keys, and none below 28,000. With 2,048, a custom worker's pull of 25,000
keys takes 8.1 instead of 10.7 ns per key.

## What did not help

- **Shedding a slow server's pulls gradually** (`062f2ea`), with a latency threshold for each worker and shard
  between 1 and 1.5. With four servers of one core, one of them shared with a busy loop, 100M rows took 10.1, 12.2 and
  16.1 s. The single threshold of 1.25 took 10.4, 12.4 and 14.7 s, and no shedding 13.9, 14.1 and 15.5 s.
- **Large spare capacity in a run's arrays.** First touches were up to 30% of the job's CPU time, on a host that
  takes back free huge pages. Untouched capacity is free only until the allocator reuses it, so the arrays are sized
  closely, and each builder keeps one finished run's memory.

[Packed runs](packed-runs.md) later replaced the spare run, the AVX-512 compression and the two-pass partitioning of a run.
