# The deep model on a fleet

[The deep night](deep-night.md) has the later runs.

## Question

A deep job's rate is its rows in flight over the time from pull to commit. One machine shows the bytes and CPU time of an example, but not that latency
between machines, nor how much of their time workers then compute. Does a quarter of the night (750M rows, 6 servers, 50 workers of 4 cores),
which has the night's run sizes and load for each server, keep its workers busy for 75% of the time?

**No: they computed for 53% to 65% of it.** The job took 336 s, so the night would miss 300 s unless it is faster than its quarter.

## Method

AMD EPYC virtual machines with AVX-512 and bfloat16; servers lost up to 34% of their CPU time to other tenants, and the network is a software tunnel.
Three of the servers also ran the coordinators. Rows are generated on the workers, with labels from a logistic model, so there is no Parquet decoding and no remote store.
TLS, two replicas, fdatasync and default options; one worker ran at 30% speed. Every figure is a single run, at `167e6532` or `36a634fd`.

## The first run

With `scale=36`, the table was about 2.5 times a quarter of the night's. Workers were revoked at 3.6 times their number each hour. Training took 420 s, at a steady 2.2M examples/s.

**The ramp took 100 s, for 3% of the rows.** A run could be as long as a whole round, and the scheduler takes a sixteenth of the longest run for the shortest one that is worth a push.
That was 46,000 rows, above the ramp's first limit of 23,000, so one worker of 50 computed at a time. No job on one machine is large enough to show this.

## The longest run

Jobs with `scale=9` and no revocations, stopped after 52 s:

| Most rows in a run | Seconds to 25M rows | M examples/s | Workers' CPU, us | Servers' CPU, us | Bytes sent for each example |
|---|---|---|---|---|---|
| A round, in the first run | About 105 | 2.2 | 41 | 3.4 | 239 |
| **16,400** | 24 | 2.9 | 39 | 2.8 | 277 |
| 12,300 | 25 | 2.8 | 39 | 2.9 | 271 |
| 8,200 | 24 | 2.8 | 39 | 3.2 | 314 |

The first row had revocations and a larger table, so its rate is not comparable.

## The whole job

With at most 16,400 rows in a run, and 14 revocations, which left about 42 workers:

| | |
|---|---|
| Start to exit | 336 s: 2 to the first commit, 27 to the ramp's end, 315 to the last commit, and 21 for the export through the submitter's link |
| Steady rate | 2.48M examples/s, at 39 us of the workers' CPU time and 3.1 us of the servers' |
| Network | About 470 bytes for each example, of which workers send 271 |
| Pull to commit | p50 318 ms, p99 825 ms |
| Slowest reassignment | 1.1 s |
| Model | 1.97 billion parameters. Log-loss 0.11481 on 2M held-out rows, and 1.005 predicted clicks for each actual one. No reference was run. |

## Where a round goes

One worker's 96 runs had 10,000 rows on average, and took 49 ms to pull, 132 ms to compute and 194 ms from the push to its commit.

- **A push waits for the slowest of all servers.** Their mean latencies were 12 to 108 ms at the same moment, and the slow one changed. Servers used only 1.2 to 1.7 of their 4 cores.
- **A commit waits for two and a half etcd transactions:** the one in progress, its own, and the [flush](etcd-flushed-writes.md). The log advanced 25 to 29 times a second, so that is about 90 ms.
  Between the loaded servers, TCP's round trip was 2 to 36 ms, typically 8; an fdatasync took 1 to 7 ms.
- **Coordinators on three machines of their own** cut the workers' wait for commits from 6.5 to 2.7 s in each second, with runs of 8,200 rows. The bytes sent in each second rose by only 1%: that run had 47 workers and a server with a latency of 80 ms.

**Wrong guess: that the log limits the rate.** A run stops counting as in flight when its commit is accepted, before it is durable. So the log's 90 ms add a third to the real staleness,
and cost no rate. The rate is the rows in flight over the pull, the computation and the stage: about 0.29 s.

Fewer rounds would hide that, but [cost quality](deep-update-rule.md). Untried: finding what makes one server's stages slow; a faster ramp; an export that does not pass through the submitter;
and a second log transaction in flight, whose saving could be spent on more rows in flight.
