# Commit groups

## Problem

The log writer started a transaction as soon as the previous one had ended. The main job commits about
700 units a second, so a transaction held few commits, and etcd took 9% of the job's CPU time. Each
batch also wakes every server's threads.

## Options

A fixed minimum interval would slow the ramp and small jobs, whose few units in flight wait for each
other's commits. It was not built. Instead a batch waits until it holds a fraction of the units in
flight, for at most an interval after the previous transaction's start. With fewer than 8 units in
flight nothing waits, and neither does a batch with any other record.

`benchmarks/main_job --workers 8` on 16 cores of a Zen 5 machine whose other cores and disk were busy.
The settings alternated, and each cell has the medians of up to three series of three runs.

| Fraction, interval | Training seconds | etcd's CPU seconds |
|---|---|---|
| No waiting | 2.80, 3.01, 2.94 | 3.2, 2.9, 3.4 |
| 1/8, 10 ms | 2.70, -, - | 2.7, -, - |
| 1/4, 10 ms (chosen) | -, 2.78, 2.82 | -, 2.2, 2.7 |
| 1/4, 15 ms | 2.62, -, - | 2.2, -, - |
| 1/4, 20 ms | -, 2.68, 2.83 | -, 2.0, 2.3 |

Held-out log-loss was 0.46283 to 0.46291 in the third series with every setting. The factorization
machine (10.6 s with and without) and `benchmarks/pull_push` (65-73M keys/s without, 63-78M with) showed
no difference. The shortest interval was chosen because it bounds the latency that a push can gain.

Small jobs are no slower. From start to exit, in medians of five alternating runs without and with
waiting, 1,000 rows took 0.58 and 0.55 s, 100,000 rows 0.86 and 0.84 s, and 2M rows 1.38 and 1.41 s
(ranges 1.36-1.52 and 1.34-1.42).

## Flushes undid the groups

A [flush](etcd-flushed-writes.md) took along whatever commits had arrived, and then needed a flush itself. With
a commit during every transaction, transactions ran back to back again. `benchmarks/pull_push` showed it: etcd
took 18 ns per key, against 12 in `45bbe1d`. A flush now leaves an incomplete group behind.

A simulated job of 1,280 units takes 83 batches instead of 178, in the same time. On a loaded machine, whose slow
transactions form groups anyway, etcd took 17.6 and 17.1 ns per key instead of 22.4 and 19.1 (9,600 units).

With the change and without, three runs each, `lr` on 10M generated rows had the same held-out loss (0.46684 to 0.46693), and
the latency-bound rounds of the flush's entry took 1.32 to 1.48 s against 1.38 to 1.62.

Letting the flush wait for the next group took 15.7 ns (one run). It was not kept, because it doubles a commit's wait.
