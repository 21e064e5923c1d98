# The start of `train`, and the speed of `lr`

## Problem

With [TLS for its etcd](local-cluster-owner.md), `train` took 639 ms on a tiny job instead of 470. And `lr` had been 4% slower since 0.5.0.

## Causes

Profiles of `lr` against 0.4.0 showed no slower loop in the parser, the workers or the servers. The differences do not grow with the input:

- While etcd starts, each coordinator polled it every 2 to 4 ms. Each poll loaded the credentials and made a new connection, for which etcd loads its key too. That was 0.6 CPU seconds.
- The first election, with its timeout of 10 ms, often failed behind the handshakes. That restarts two etcd processes.
- The training's AUC, new in 0.5.0, takes about 0.2 CPU seconds for its sampled units.

## Changes

| Change | Its own gain |
|---|---|
| A TLS connection to etcd is reused within 50 ms of its last reply, and the credentials for 1 s; without `--tls`, `train` creates only etcd's authority | Tiny job on 4 loaded cores, medians of 7: 682 to 557 ms, where 0.5.0 took 472 |
| Local input is hashed beside the search, instead of before it | Planning 40M rows on 16 idle cores: 420 ms, against 444 with 0.4.0 |
| At a lower priority | 380 ms against 420, on another machine |
| The first election has 20 ms | 0 of 24 failed in `lr` jobs, instead of 6. The tiny job took 590 ms instead of 591; with 30 ms it took 640. |
| Repeating a refused transfer of the leadership (rejected) | It only delayed the restart, in the one failure that was traced |
| `GOMAXPROCS=4` for etcd (rejected) | 545 ms against 521 |

## Result

These alternate with 0.4.0 on 16 cores of three otherwise idle virtual machines; other tenants took much of the third's time. `lr` trains 40M rows of Criteo text with 8 workers. Cells are medians and ranges.

| Code | Runs | `lr`, M examples/s | With 0.4.0 | Tiny job, ms | With 0.4.0 |
|---|---|---|---|---|---|
| The first two changes | 5 | 10.59 (10.46-10.87) | 11.23 (10.62-11.35) | 591 (582-609) | 529 (522-557) |
| The first three | 7 | 11.71 (11.46-11.91) | 12.06 (11.37-12.63) | 521 (495-570) | 526 (487-541) |
| All four | 7 | 9.66 (7.39-11.08) | 9.99 (8.26-11.31) | 750 (624-811) | 663 (506-690) |

**The goal is missed: `lr` is still about 3% slower than with 0.4.0,** or 0.1 s, although its medians in the last two rows lie within 0.4.0's ranges. The tiny job is 0 to 0.12 s slower.

Three etcd members still start in series, and with their own handshakes they take 70 to 150 ms longer. That now exceeds the planning. Starting with two voters [was unsafe for failover](etcd-public-interfaces.md#the-first-election).
