# The row table

Release 0.3.0 replaced this design; see [ordered-table.md](ordered-table.md).

## Problem

A server must hold a logistic-regression key in at most 32 bytes, touch rows near the speed of
memory, and never hold a pull for 50 ms, also with 200M rows on one server. Three things threaten
that: growth, checkpoints, and the first touch of memory.

All figures are from 32-core EPYC virtual machines with synthetic keys. Unless a figure is marked
quiet, other jobs were running, and only ratios mean much.

## Growth

| Option | Verdict |
|---|---|
| One array per shard, doubled | Not built. All shards fill at the same rate, so they double together: the load factor falls to 0.41 (39 bytes per key), old and new arrays coexist, and rehashing an 8M-row shard takes over 100 ms. |
| Arrays that grow by 1.3 | Not built. Every size needs fresh memory, and the first touch runs at 0.28 GB/s on these machines (7 ms for a huge page, at worst 16 ms). |
| Extendible hashing over 256 KiB segments | Chosen. A split moves 13,312 rows, and every freed segment is reused as it is. |

With a uniform hash all segments would still split together. The directory is therefore indexed by
`(2u + u^2) / 3` of the hash `u`, which makes keys twice as dense at one end as at the other, as in
spiral storage. Splits then come at a steady rate. Measured: 27.8 bytes per key at 7M keys and 28.2
at 30M; a unit test holds it under 31 at every size from 0.2M to 1M.

Each table has its own salt. Without it, a snapshot arrives in the receiver's own bucket order, and
linear probing becomes quadratic while two source segments pour into one.

The first touch costs 100 ns per inserted key, twice the insertion itself, so background threads
keep a reserve of touched memory. In a profile of the main job, 863 of 866 page-fault samples are in
those threads.

Rows wider than 8 bytes are not inline: at a load factor of 0.56, a 76-byte row of the factorization
machine would take 150 bytes instead of 104, and every split would move it.

## Snapshots

Checkpoints, catch-up, export and digests need the rows at one log index while updates continue.

| Option | Verdict |
|---|---|
| Pause the shard and copy it | A pull waits for its worker's last commit, so it would be held for the whole copy: 8M rows at 4.8 ns are 38 ms before any page fault. |
| Copy a segment on its first write | Keys are hashed, so the first few units touch every segment and the copy happens at once anyway. |
| Copy a row on its first write | Chosen. One bit per slot says "already emitted". An update emits the old row first, and a scan emits the rest in chunks of 1 MiB, each about 0.3 ms. Order does not matter to any reader. |

## Probing

A bucket is one cache line: four keys and four payloads. A random cache line with prefetch costs
4.5 ns in 256 MB, 5.7 ns in 1 GB and 9.5 ns in 2 GB; without prefetch 10 to 11 ns. That is the
roofline. At 7M keys a successful lookup reads 1.13 buckets and an insertion 1.63.

1. `cfc95ea`: prefetch the batch, then probe in branch-free rounds of one bucket. 27 ns per uniform
   read at 30M keys, and 10 to 17 ns even in cache.
2. `96e7f29`: wrong guess. The rounds compacted their work list with data-dependent store
   addresses, and that seemed to serialize the loads. Removing them and vectorizing the hash helped in
   cache (17 to 10 ns) and hardly at all in memory (27 to 22 ns, within the noise). Prefetch distances
   of 16 and 48, and prefetching into L2, made no measurable difference.
3. Counting showed the cause: a slice of 500 keys took 9 rounds (20 when inserting), and each round
   waits for memory once, for a handful of keys. Finishing those keys in a scalar loop, with one to three
   buckets prefetched, was worse: the few long chains cost 10 ns for every key of the slice.
4. `86f7b03`: compare first buckets in a vectorized loop, then probe the remaining keys in windows of
   1, 2, 4, 8 and 16 buckets, each prefetched whole.

The machine was too noisy to compare runs, so the variants ran at the same time on one core and were
charged their own CPU time. That inflates all of them. In ns per key, with 7M keys and slices of 500,
median of three:

| Variant | Insert | Update, uniform | Read, uniform | Read, Zipf |
|---|---|---|---|---|
| Rounds of one bucket (2) | 55.6 | 28.9 | 26.6 | 21.6 |
| Windows that double (4) | 50.8 | 20.8 | 19.0 | 15.2 |
| Windows that grow 4 times | 56.0 | 20.5 | 18.6 | 15.2 |
| Windows that grow 8 times | 59.9 | 21.3 | 19.3 | 15.1 |
| First window of 2, growing 4 times | 59.5 | 20.4 | 18.7 | 15.1 |

Splitting at a load factor of 0.63 instead of 0.81 gained 10 to 20% in one run of variant 2 and
nothing in another, and would take 37 bytes per key. Vectorizing the check that each key belongs to
its shard took validation from 2.5 to 1.1 ns per key.

## Two attempts to overlap compute with the wait for memory

Both failed. The variants shared one core and were charged their own CPU time; cells are ns per key,
medians over seven cores, on a busy Zen 5 machine.

| Narrow rows, 6M keys | Read, uniform | Read, Zipf |
|---|---|---|
| Separate passes: addresses, prefetch and copy, compare | 21.2 | 17.7 |
| One branch-free loop that does all three and prefetches overflow buckets at once, distance 96 | 24.0 | 24.9 |
| The same at distance 128; at 64 into L2; at 64 without the overflow prefetch | 23.9, 25.3, 28.3 | 24.1, 25.6, 23.7 |

| 16 columns with bfloat16, 2M keys | Update, uniform | Read, uniform | Validate |
|---|---|---|---|
| Before | 58.2 | 40.3 | 7.9 |
| Vector kernels, prefetching 32 rows ahead inside them | 60.7 | 39.3 | 4.7 |
| Before, in a second run | 43.7 | 34.0 | 5.6 |
| Vector kernels, the whole batch prefetched first, and only the values for a read (kept) | 37.5 | 29.1 | 3.6 |
| The same with batches of 256 instead of 1,024 | 39.1 | 30.7 | 3.7 |

A loop that does nothing but prefetch seems to keep more misses in flight than one that also computes. We
suspected that stores with data-dependent addresses stall later loads on these machines; a microbenchmark
of dependent scatters (0.44 ns each) ruled that out.

Timing variants on different cores had first suggested a gain of 15 to 25% for the fused loop. The cores
of this machine differ by 40% from one second to the next.

## Probing without a copy

`594c74c` compares a bucket where it is, with SSE2, at a prefetch distance of 128, and probes overflow
windows without branching on their contents. Zen 5, 7M keys, slices of 700, ns per key, medians of eight
alternating runs; two copies of one binary differed by 3%:

| | Insert | Update, uniform | Read, uniform | Update, Zipf | Read, Zipf |
|---|---|---|---|---|---|
| Before | 46.5 | 13.8 | 14.0 | 10.9 | 10.7 |
| After | 43.6 | 12.6 | 13.1 | 9.8 | 10.2 |

We expected three times that gain: a table of 100,000 keys still costs 7 to 8 ns.

## Deleted prefetches

GCC 12 treats a function or lambda that only calls `__builtin_prefetch` as free of side effects, and
deletes its calls. The snapshot scan of wide rows had no prefetch instruction in the binary.
`prefetch_line` adds an empty `asm volatile`. With the prefetches, and with slots compacted without
branches, the scan went from 61-70 to 30 ns per row at dimension 16, and from 7.8 to 5.0 at dimension 1.

## Factorization rows

GCC computed the mean square of 16 factors lane by lane, and each row waited for two scalar square roots
and divisions. `66135be` uses a vector type, and extends the separate loop of square roots to such rows;
the bits are unchanged. The cost of an update beyond a read, in ns per key, with 3M rows of 1 + 16 columns:

| Variant | Uniform | Zipf |
|---|---|---|
| Before, in three series | 18, 13, 13 | 17, 10, 12 |
| Vector mean square, in the first two | 15, 11 | 14, 12 |
| And batched square roots, in the last two | 6, 7 | 5, 5 |
