# Deduplication and the gradient

## Problem

At 15M examples/s on 16 cores, the whole system has 1,070 ns per example. The worker touches each of
39 features three times: to number its key, for the score and for the gradient. All figures are from a
32-core EPYC virtual machine that other jobs kept at a load of 50 to 120, which about doubles every
time; only ratios mean much. `build/worker_stages` repeats the measurement.

## Roofline

| Stage | Work per example | Bound on an idle 3.5 GHz core | Measured under load |
|---|---|---|---|
| Deduplication | 78 dependent loads, about 17 instructions per key, 6-14 cache misses | about 50 ns | 190-240 ns in a job; 95-115 ns at best in isolation |
| Logistic gradient | 39 gathers, 39 scatters, one exp and one log | about 25 ns | 40-85 ns |
| FM gradient, 16 factors | 78 cache lines, and 8 keys of 68 bytes repacked twice | about 120 ns | 390-700 ns |

## Deduplication

Best of 30 runs per batch, units of 4,096 rows:

| Version | ns per example |
|---|---|
| `absl::flat_hash_map` | 520-620 |
| 4-byte slots and a key array; "new or seen" without a branch | 140 |
| A read-only pass for keys in their home slots, then a probing pass | 120-145 |
| The same with a vectorized 32-bit hash | 116 |
| The same with one comparison, because an empty slot can never match | 94 |

The guess behind the two passes, that speculative store bypass was disabled, was wrong, and by itself
the split gained almost nothing. It only made the next two steps possible.

The best-of-30 method then misled. It led to dropping the prefetch, and a profile of a real job showed
deduplication at 42% of the worker, four times the parser, stalled on the slot load. Mean times while
parsing text, with the caches flushed between units of 10,000 rows, two runs each:

| Change | ns per example |
|---|---|
| None | 452, 520 |
| Huge pages | 393, 460 |
| Huge pages, load factor up to 1/2 instead of 1/4 | 335, 356 |
| Huge pages, prefetch of 256 slots | 193, 283 |
| Huge pages, prefetch of slots and then of keys | 249, 260 |
| Huge pages, load factor 1/2, prefetch of slots (chosen) | 187, 240 |

### One load per key

In the main job, deduplication was still 14% of all CPU time: a lookup loaded a slot and then the key
that it names. The hash is now a bijection, and an 8-byte slot holds every bit of it that the slot's
position does not, so one load recognizes a key in its home slot.

The machine's speed varied by a factor of 2 within seconds, so these figures are the time of
deduplication over that of parsing in the same loop (Zen 5, units of 10,400 rows). Parsing takes 70 ns
per row on an idle core.

| Version | Mean of 9 runs | Median of 48, under heavier load |
|---|---|---|
| 4-byte slots and a key array | 1.82 | 2.17 |
| Hash bits in the slot, chunks of 512 keys | 1.54 | 1.78 |
| The same with a vectorized comparison and compaction | 1.62 | |
| That, and a branch-free pass that claims empty slots | 1.45 | |
| That, without prefetching | 1.83 | |
| Hash bits in the slot, blocks of 128 keys (chosen) | | 1.65 |

The branch-free pass was dropped: it gained 6%, and lost the numbering by first occurrence. In a job on
Zen 5, the second version took 5.4 CPU seconds against 6.8. On an idle Zen 3 machine it gained
nothing: reading and deduplicating a unit took 7 ms with both. The likely cause is that the table grew
from 1 MB to 2 MB, and that core's L2 cache has 512 KB. At about 110 ns, deduplication remains twice
its bound.

### Three passes

Time-stamp counter ticks (2.6 GHz) per example, while parsing text in units of 12,500 rows with 80,000
distinct keys, on a loaded Zen 5 machine. All versions of a series took turns in one process, unit by
unit, and each cell is a median of 60 units.

| Version | Series 1 | Series 2 | Series 3 | Series 4 |
|---|---|---|---|---|
| Two passes, blocks of 128 keys | 427 | 545 | 483 | 412 |
| Comparison and compaction with AVX-512 intrinsics | 434 | 573 | | |
| That, and a branch-free probe of four slots | 585 | | | |
| Instead, a pass of their own for empty home slots | | 529 | | |
| And prefetching the two output arrays | | 443 | | |
| And blocks of 256 keys | | 407 | 337 | |
| And chunks of 2,048 keys | | | 303 | 298 |
| The same with scalar compaction | | | 364 | |
| The same with auto-vectorized flags and a table of bit positions (chosen) | | | | 321 |

The surprise was the outputs. They are written sequentially, and prefetching them still gained most. The
branch-free probe probably loses because each load then waits for the previous key's store. Keys are no
longer numbered by first occurrence, on which nothing depended. In the main job deduplication fell from
4.9 to 3.3 CPU seconds. Skipping the key comparison of a displaced slot gained 3%, and a table of twice
the size another 3%; neither was kept.

On an idle Zen 3 machine the three passes gained little or nothing: 5.3, 5.8 and 5.3 CPU seconds in the
main job before, and 5.4, 5.6 and 4.7 after. Compiled for AVX2 they still gain 13% to 22% on Zen 5, so
the likely limit is Zen 3's smaller L2 cache.

## Gradient

Features become 4-byte indexes into the unit's distinct keys, so both products run on arrays that fit
the L2 cache, and binary features skip the value loads. The loss is evaluated for the whole unit with
vectorized exp and log. Together they are 3% of a logistic job's CPU time.

The factorization machine first repacked the pulled rows into aligned blocks, and its gradients back.
Those passes over 3 MB arrays cost more than the products. It now computes on the pulled rows and in the
update itself, with unaligned vectors, and sums weights, squares and decay in the same two loops.

| ns per example, units of 6,000 rows, three alternating runs | | | |
|---|---|---|---|
| Repacked | 880 | 893 | 378 |
| In place (chosen) | 559 | 598 | 260 |
| In place, prefetching 48 features ahead | 527 | 262 (a quiet moment) | 259 |

Prefetching gained nothing in this form either. Unrolling the logistic products by four lowered them
from 2.3 to 2.0 CPU seconds in the main job. Huge pages for the whole heap (`glibc.malloc.hugetlb=1`)
saved 3% to 4% of a worker's CPU time, and were not adopted, because each of 800 workers would grow.

### Prefetching the streams

A worker reads its next unit while a pull is in progress, so the 2 MB of key indexes are no longer in
the L2 cache when the gradient starts. `build/worker_stages FILE` on Criteo text, 12 copies at once on 16
Zen 5 cores, in ns per example; each cell is the mean of 24 medians.

| Change | Logistic, 16,384 rows | FM, 6,000 rows |
|---|---|---|
| None | 88 | 541 |
| Prefetching key indexes 4 KB ahead | 59 | 506 |
| And both cache lines of the row 128 features ahead | 59 | 381 |
| In a later series, before and after prefetching in the pass for self terms | | 429, 388 |

In the main job the logistic products fell from 2.1 to 1.3 CPU seconds on Zen 5, but only from 1.6-1.9
to 1.4-1.6 on the idle Zen 3 machine.

Reads of 32 or 64 KiB instead of 128, meant to leave more of the L2 cache to the table, gained nothing.
