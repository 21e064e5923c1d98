# A server on all its cores

## Problem

On the fleet a server's event loop was 100% busy, at about 200 us a push, so every cluster stopped
near 5,000 pushes/s. The loop decoded, tracked and freed each slice, took part in every fork and join,
and sent the heartbeats. One more thread served all sockets. With large pushes, 8 cores did no more
than 4.

## Roofline

A push is four messages through the loop (pull, stage and their replies) and one commit. We estimated
2 us for each, so 10 us, or 100,000 pushes/s. Everything else, 45 to 80 ns a key with TLS, can be
parallel. Eight cores then allow 4,000 to 7,000 pushes/s of 25,000 keys.

## Designs

| Design | Verdict |
|---|---|
| Fork and join from the loop (`77b0b35`) | Replaced: the loop waits for its slowest helper. |
| An owner thread for each shard | Not built. Even a small pull wakes every thread, and 18 replicas on 8 threads use at most 75% of them. |
| A reader-writer lock for each replica | Not built. A pull visits every replica, and would sleep behind each apply. |
| Pulls and stages run on their connection's thread | Not built. It saves hand-offs, but the log, the map and the WAL's queue would need locks. |
| A FIFO queue for each replica, run by whichever thread finds it idle | Chosen (`c1e6344`). No thread waits for rows, and an uncontended pull stays on one thread. |

Because the queue is FIFO, the loop counts a batch as applied once it is queued, and every decision
stays in one single-threaded state machine. It tracks a stage whole, and gives a pull an immutable view
of the replicas. What it still does for each shard of a stage is to count and compare integers. A log
batch costs it one queue entry for each replica.

One thread accepts connections and owns the handshake queue and the descriptor limits. A worker's
socket moves to a data thread after its first frame, so the coordinator's connection shares no thread
with pulls and stages.

## Results

`benchmarks/server_scaling`: two pinned servers and 24 workers on one 32-core virtual machine with one
disk, synthetic Zipf keys, every model exact. Three alternating runs, in pushes/s. Nothing else ran on
the machine, but its host withheld 22 to 121 CPU seconds in each series of about a minute.

| Keys a push | Cores | Fork and join | Queues | Loop's us a push |
|---|---|---|---|---|
| 25,000, TLS | 2 | 1,105, 766, 876 | 711, 1,089, 757 | 693, then 73 |
| | 4 | 1,921, 1,385, 1,827 | 1,425, 1,977, 1,745 | 342, then 53 |
| | 8 | 2,024, 1,554, 1,896 | 3,708, 3,955, 3,479 | 358, then 35 |
| 25,000, TCP | 2 | 1,087, 908, 1,081 | 1,361, 1,130, 1,330 | 659, then 49 |
| | 8 | 1,826, 1,967, 2,443 | 4,164, 3,555, 4,063 | 387, then 36 |
| 2,000, TLS | 2 | 7,267, 5,701, 8,347 | 7,903, 8,647, 7,621 | 95, then 12 |
| | 8 | 15,494, 9,573, 14,652 | 21,272, 10,739, 19,387 | 58, then 19 |

By medians, 8 cores do 3.1 times the work of 2 without TLS and 4.9 times with it; the second ratio is
inflated by two slow runs on 2 cores. Small pushes reach only 2.5 times: the server then uses 5 of
its cores, and the limit was not identified. With TLS, 2 and 4 cores gain nothing.

`benchmarks/main_job` took 7.61, 4.85 and 6.72 s before and 4.92, 5.73 and 5.68 s after. A job of 10,000
rows took 0.53 to 0.67 s before and 0.49 to 0.67 s after.

## Each change by itself

On a busy machine, with TLS. The first three rows are alternating runs with 25,000 keys on 8 cores.

| Variant | Result |
|---|---|
| 8 compute threads, 4 data threads | 3,687, 4,213 and 4,336 pushes/s |
| One data thread | 2,029, 2,252 and 2,059 |
| One compute thread | 1,663, 1,501 and 1,594 |
| 240 shards instead of 24; 2,000 keys, 2 cores, one run each | The loop's time for a push grew from 94 to 341 us, and now grows from 14 to 24 us. The whole server's grows from 236 to 542 us. |
| Prefetching payloads and slices, and no allocation for a queued read | 185, 184, 228 and 179 us a push, against 187, 189, 193 and 200. Not kept. |

## What is left

- The work is spread, not reduced. `train --tls` on 1e8 synthetic rows cost three servers 0.58 us an
  example, and 0.48 us at an earlier commit with fork and join; the jobs took 10.8 and 15.7 s (one run
  each, busy machine, other changes in between). The goal is 0.3 us.
- With small pushes on a busy machine, thread switches and wake-ups are about 19% of the samples and
  malloc 8%. A compute thread could pass its reply straight to the data thread. Only malloc reuses buffers.
- Queued applies are bounded. Queued requests are bounded only by the workers' requests in flight, and
  share the loop's FIFO queue with the log stream.

## Checks

The simulation runs each compute task after a seeded delay. It catches three planted bugs within three
seeds: a queue that is not FIFO, a snapshot that overtakes queued batches, and a stage that is dropped
before a lagging replica has applied it. Its tasks are atomic, so two threads never meet at one queue
there; `make test-threads` runs that case under ThreadSanitizer.

## A mutex in place of the loop

By counting, a pull, a stage and their commit woke 17 threads of each server. The state machine now runs under a mutex on
whichever thread has the event (`47612fc`), and a data thread validates and reads for the requests that it has
received. That leaves 7. The decisions are still those of one sequential state machine, so the simulation is unchanged.

Threads that own their shards, as in the prototype, were again not built: a worker would need a connection and a
message for each server thread.

In two concurrent pairs of `benchmarks/pull_push` on a loaded machine, the servers took 180 and 184 ns per key before and
169 and 178 after, and 13% less memory. We had expected 15%; cache misses in the table dominate
([ordered-table.md](ordered-table.md)).
