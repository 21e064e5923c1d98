# Scaling to 24 servers

## Problem

From 3 to 24 servers, throughput grew at 74% of linear. We had blamed per-slice bookkeeping on the
event loop ([server-network-thread.md](server-network-thread.md)).

All figures are logistic regression on separate 4-core machines with TLS, 32 workers and 55M synthetic
examples per server, after the ramp.

## Wrong guess: the loop

With 6 shards per server instead of 12, a slice has twice the keys. That, prefetching a payload before
it is split, and the client's smaller savings left the ratio at 73 to 85%. Per-thread CPU time showed
why: no thread was saturated. The loops were at 31 to 45% and the network threads at 33 to 49%, while the
median push took 585 ms. Half of a machine's CPU time went to the software tunnel, and each server received
about 210 MB/s. Units were waiting in the network queue of whichever machine was slowest, and the more
machines there are, the slower that one is.

Six shards stay, because they cost nothing: after a loss the busiest of 23 servers holds 8.3% more
replicas, as it did with 12. Four would make that 12.5%.

## Reads go to the replica that answers sooner

Every server must take every push. Pulls are a quarter of a server's bytes, half of its messages and a third of
its lookups, and either replica can answer them. Each worker therefore keeps a moving average of each
server's pull latency, and leaves a shard's first replica when the other is faster by 25% and 2 ms. The
latency includes the wait for the worker's last commit, so it also reflects a server that lags in applying.

| Alternating, same machines | M examples/s | Of 8 times 3 servers (3.93 and 3.99) | Median pull, ms |
|---|---|---|---|
| Always the first replica | 23.2, 26.8, 23.8 | 73%, 85%, 75% | 359, 326, 377 |
| By latency (`fe6218d`) | 28.3, 27.7, 28.7 | 89%, 87%, 91% | 231, 255, 268 |

It gains 19% in the median, and removes most of the variation between runs.

A server that a pull skips has its estimate lowered by a sixteenth, so that it is tried again. At first the
next answer was then averaged in. A unit test showed that two equal replicas split their reads 73 to 27 that
way, because the decayed estimate took several answers to recover. The next answer now replaces it.

Not built: load reports from the servers. They would miss queues in the network, which were the problem here.

## What is left

The tunnel. Fewer bytes would help: a worker sends each key three times, and the replica that answered the
pull could keep its keys for the stage, which would save a quarter. That needs state per attempt on the
server, and a fallback for every retry.

## One small job is a poor base

On another set of machines a single 3-server job ran at 2.16M examples/s, against the 3.96M above, and looked
like a regression from grouped commits or the WAL streams. Eight such jobs at once, half of them on the older
code and then swapped, showed none: 2.37 to 3.31M at `a6df76d` (mean 2.99) and 2.35 to 3.51M at `c9f3c02`
(mean 3.09). The machines of the slow run gave 3.31M then; why it was slow is not known. The documented base is
now that mean.
