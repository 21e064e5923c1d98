# Splits on one-core workers

## Problem

[200 one-core machines](fleet-from-files.md#200-machines) reached 63M examples/s from Parquet, and 25 of 8 cores 82M. Their
load records showed four things:

- The file servers sent nothing for 2 s after the first 128 downloads, which counted against the limit while they were decoded.
- One file server was saturated at 350 MB/s and sent 15.5 GB for its 11.8. The others had idle time.
- The workers were about 85% busy, of which only 45 points were their process. The rest was the tunnel and stolen time.
- With generated rows, 800 processes spent 37% of their machines' time in the kernel, and 25 spent 12%. Each could hold
  four prepared runs, so first touches of memory are the probable cause.

`use_measured_fleet` fits the simulation to those records. It reproduced the dips and the long end.

## Options

Simulated training seconds, the mean of three or four seeds, which differ by about 2 s. The one-core fleets have 0.8 silent
revocations a second. The slowest file server needs 34 s. Each row adds to the one before.

| Change | 25 x 8 | 200 x 1 | 800 x 1 | 800 x 1, a store 5 times as fast and faster servers |
|---|---|---|---|---|
| 69c115e | 54.5 | 50.9 | 51.8 | 35.2 |
| The limit counts and times only downloads | 56.1 | 66.6 | 53.2 | 32.4 |
| The fastest free worker reads next | 56.7 | 64.2 | 56.4 | 28.8 |
| No download of a worker with a normal speed is repeated before its deadline | 50.0 | 57.4 | 52.5 | 28.8 |
| A late download is repeated only after a [probe](late-reads.md#a-slow-worker-or-a-slow-store) has won | 46.2 | 55.0 | 46.8 | 27.1 |
| dfd6f0e: a least limit of 96, not 128, with damped steps; the last splits only for free workers of normal speed | 44.9 | 50.1 | 43.6 | 30.1 |

More downloads alone were worse, because their queue forms at the slowest host, where repeats of 13% of all reads are twice
its load. A least limit of 48 to 72 gives 200 workers 46 to 47 s, but costs 2 to 6 s when first packets take 1.5 s, and 3 s with the
fast store. `build/split_ablations 'measured fleet'` runs the first three columns.

Reading ahead also stops while 64 workers have a run that the servers or the limit keep waiting. With generated rows, about 580
of 800 workers are then used, not all. Its gain on real machines was not measured by itself.

Tried in the simulation only, and not committed:

| Option | Result |
|---|---|
| 48 runs in flight during the taper, not 8 | 3 s slower. A split is serial on its worker, and each run adds a round trip. |
| The last splits cut into parts for idle workers | 0 to 1.5 s faster, for 1% more reads; a job of 64 splits would read about 17% more |
| A read's remaining time extrapolated from its ready runs | No difference |

## One slow host

At b42f357, 200 real machines reached 85M examples/s and trained for 46 s. With 1.1 silent revocations a second they took 60 s, with
three stalls of 5 s. The blocking splits were mostly those of one of the 20 file servers (190 status samples; the next had 36), and
arrived about 20 s after their assignment. Its load was not recorded. One simulated host of 200 MB/s, which needs 44 s, gives the same
pattern: most downloads accumulate on it, and share its bandwidth with the oldest.

| With that host | 200 x 1 | 800 x 1 |
|---|---|---|
| Before | 65.3 | 66.9 |
| The plan names each split's host, and a slow one gets at most 1.5 times its share of the downloads | 64.6 | 56.2 |
| Also, neither a download nor a read from a slow host is repeated before its deadline | 58.9 | 52.6 |

Without that host, the first three columns above become 44.3, 48.6 and 42.4 s.

## The end of the job

The last 5% of the rows take 7 to 8 s on one-core workers. `would_end_stale` lets only the first half of the remaining units
start, and each halving costs one split's time on one core.

| A unit may be overtaken by this share of the later ones | 25 x 8 | 200 x 1 | 800 x 1 |
|---|---|---|---|
| 1/2 | 44.7 | 49.8 | 43.6 |
| 3/4 | 43.7 | 45.8 | 40.7 |
| 7/8 | 42.8 | 43.9 | 39.0 |
| Any, and no taper | | 41.6 | 37.0 |

It stays 1/2, because 3/4 and 7/8 [lose quality on drifting input](amplified-pass.md). Exempting the last 0.5% saved 1.7 s, but made the predicted
clicks vary by 2.2% between runs, not 0.5%.

## `useful_worker_count`

It said 103 on those 200 machines, because it counted only the process's CPU time. A worker that has its machine's cores now
measures its share of the time that others leave it. One-core machines, three servers of 2 cores, one file server, one run of 33 s each:

| Job | Workers: M examples/s, estimate | Fewest for about the full rate |
|---|---|---|
| `lr`, generated; the servers limit it | 24: 5.6, 7. 12: 6.0, 7. 8: 5.9, 7. 6: 5.6, 8 | 6 to 7 |
| `fm`, generated; the servers and the limit | 24: 1.5, 6. 8: 1.6, 4. 4: 1.5, 5. 2: 1.0, 3 | 4 |
| `lr`, Parquet | 24: 7.4, **23**. 16: 7.5, **20**. 12: 7.6, 15. 8: 5.2, 10 | 12 |

The surplus Parquet workers were reading ahead, 1.6 times as fast as they trained. The estimate now leaves that share out, which
only the simulation has checked, for a job that the store, the servers or the limit bounds (`SplitsTest`).
