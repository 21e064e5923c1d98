# Reads that overtake updates

## Problem

A deep job's rate is its rows in flight over the latency of a run, and a pull waits for the slowest of 24 servers. In a full night, pulls took 64 ms on average and stages 37.
Inside a server, a pull that met its bound took about 4 ms in the median, 20 ms at the 90th percentile, and up to 68 ms there on the slowest servers. The write-ahead log took 3.

A replica's queue was FIFO, so a read followed every log batch that had arrived: by calculation, 10 ms of updates in every 35 for the replicas that are read. The others deferred 1 MiB each,
and then applied it in one burst. And the thread that served the pull's socket ran all of that, while its other sockets' stages and acknowledgements waited.

## Options

Both apply only to jobs with windows. `deep_traffic --parts replay --servers 24`, with TLS, on 32 idle EPYC cores that all processes share; medians of three alternating runs, as the workers measure them.
"Paced" is `--workers 25 --run-size 15000 --compute-time-ms 82`. "Saturated" is `--workers 48`, which uses every core. Compare only within a pair.

| | Paced: pull p50, p90, ms | Stage p50, p90 | Server us for each example | Saturated: pull p50 | Stage p50 |
|---|---|---|---|---|---|
| FIFO, on the socket's thread | 5.2, 8.1 | 13.6, 20.3 | 2.26 | 80 | 107 |
| FIFO, on compute threads (`564d0913`) | 5.5, 8.3 | 11.5, 15.9 | 2.38 | 48 | 67 |
| | | | | | |
| That, but idle replicas on the socket's thread | 5.6, 8.7 | 12.3, 18.2 | 2.33 | 66 | 57 |
| **Overtaking, and no deferred updates** (`ca909ab7`) | 4.3, 6.9 | 10.9, 16.7 | 2.45 | 61 | 91 |

A read now waits only for the tasks that are running, if the batches that have been swept meet its bound. Otherwise it joins the queue, and a compute thread runs it. Either way it sees a prefix of the log,
and the reply's progress is that of the shorter prefix. Updates are applied at once, because a read would otherwise miss the deferred ones. With the check of the bound removed, the simulation reports a violation of P1 in 23 of 68 seeds.

**Where no core is free, stages are slower than before,** probably because every read is on a socket's thread again; the rate is the same. One machine does not reproduce the fleet's slow pulls,
so the gain there is not measured by itself. Handing overtaking reads to compute threads that take them first is untried.

Reads have since become [concurrent](server-cpu-time.md#the-tail-of-a-pull).

## Many small pushes

The replay now includes the dense rows. These are medians of the last option's runs.

| | M examples/s | Network bytes | Server us for each example |
|---|---|---|---|
| 24 servers, saturated | 8.4 | 225 | 1.94 |
| 96 servers | 6.4 | 221 | 2.73 |
| 24 servers, paced | 4.55 | 245 | 2.45 |
| The same rows in flight on 100 workers, in runs of 3,750 | 3.28 | 505 | 4.46 |

- **The growth from 24 to 96 servers is 41%, against a target of 30%.** A push costs each server about 0.22 ms besides its keys. The profile is flat: 29% in the kernel, 8% in TLS and 6% in the heap.
- **Four times as many workers with a quarter of the speed reach 72% of the rate, against a target of 80%.** That is an eighth of the night's workers, and their run saturates the machine, so the ratio is pessimistic.
  But they cost the servers twice the bytes and 1.8 times the CPU time for each example, because each run moves the dense layers and shares fewer keys.
