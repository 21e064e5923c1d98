# A deep job's servers: CPU time by part, and the tail of a pull

## Problem

In [the deep night](deep-night-time.md) the servers are about 70% busy, every request waits for the slowest of 24, and a pull takes 1 ms inside a server at the median but 30 to 140 at p99.

`deep_traffic --parts replay` has tables a hundredth of the real size, and with few servers its slices are too long. So the part `share` gives two servers the load of two of the 24: 12 replicas with 2 GB of rows,
7,400 Zipf keys and 3 dense rows in a push, TLS and fdatasync. It has the night's 228 bytes for an example, and 0.10 to 0.13 new keys against 0.16.

Data is synthetic. All processes shared five cores of a Zen 5 virtual machine whose load average was 20 to 130, and one disk. No figure is from a fleet.
Separate runs vary by 15%, so small changes alternated at random within one process.

## CPU time

`--parts share --run-size 15000 --workers 40 --rows 1.2e8 --rate 3e7`, which saturates the cores. Four alternating runs, in us of all 24 servers for an example:

| Code | Runs | Median |
|---|---|---|
| Before | 1.58, 1.80, 1.56, 1.67 | 1.63 |
| One register for a row | 1.36, 1.45, 1.42, 1.49 | 1.44 |
| And prefetches in loops of their own | 1.32, 1.26, 1.20, 1.29 | 1.28 |
| And concurrent reads | 1.50, 1.13, 1.31, 1.27 | 1.29 |

One profile of each end, in ns for an example, which visits 17.7 rows. The limits of lookups and TLS are from measured loops, and the others are estimates.

| Part | Before | After | Limit |
|---|---|---|---|
| Lookups in the index | 314 | 267 | 90 to 320: a page walk for each visit |
| Waiting for rows | 195 | 132 | Half of that |
| Decoding, AdaGrad and rounding | 246 | 112 | 40 |
| Encoding pulls, of which dense rows are 30 | 120 | 77 | 30 |
| Dense sums | 26 | 23 | 20, bound by cache misses |
| Insertions and growth | 42 | 34 | |
| Decoding and checking keys | 48 | 43 | 20 |
| Checksums and other checks | 22 | 21 | 10 |
| TLS | 96 | 88 | 66 |
| Copies; malloc | 50; 58 | 45; 50 | |
| Context switches and locks | 118 | 106 | |
| Other kernel time: sockets; the WAL's file system and device | 77; 27 | 72; 26 | |
| The rest | 161 | 124 | |
| **All** | **1,600** | **1,220** | About 600 |

- Over 1.5 billion rows, checkpoint scans and their change filters took 1%, and page faults 1%. The benchmark's dense rows are not matrices; [the real step](window-step.md) is 3 ns for an example, by calculation.
- **A server with idle cores pays more:** 1.6 to 1.8 us at 12M to 14M examples/s. It then sleeps between messages, and syncs its WAL for nearly every stage. The WAL's threads took 12% there.

**One register for a row.** Widening, decoding, AdaGrad and narrowing were separate passes in AVX2. `EmbeddingKernel` does them in one AVX-512 register, and computes the random numbers, norms and step sizes of 16 rows at once.
It serves only `dcn`'s default rows. Tests compare it with the general kernels bit for bit, so replicas with and without AVX-512 agree, and no stored format changed.

**Page walks.** A loop of random prefetches takes 5 ns for each, but 13 to 18 ns if it pauses between bursts, as a server does. We infer that the host maps small pages, and that their entries leave the cache.
Three adjacent lines cost only 6 ns more than one. Arithmetic between the prefetches does not hide that time but adds to it: 40 instructions that take 4 ns made 5 ns into 11.
So the addresses are now computed first. The table's ns for an example, alternating within a process:

| | Index | Rows | Both | Both, with all first lines of rows before their last lines |
|---|---|---|---|---|
| Against 771 | 705 | 726 | **628** | 4% slower, in another series |

With many keys in each page, the old loop is 15% faster, so it stays for those. Sparse lookups of `lr` fell from 18 to 13 ns, and dense ones are unchanged.

## The tail of a pull

Probes around every task found almost no long computation. A slice's sweep took over 3 ms of CPU time three times in half a minute, a checkpoint's chunk about 1 ms, and only the background thread that touches new memory took 20.
But 3,900 sweeps took over 10 ms of wall time. **The tail was the preemption of whichever thread held a replica,** since a pull visits half of them. Large pulls also waited for their helper threads.

Now an overtaking read takes a shared lock and runs on its caller's thread. An update looks its rows up first, which is safe because wide rows never move, and locks only to change them. Scans take no lock.
A read that finds the lock taken is handed to its holder, as before. Ms inside the server, in two jobs whose variants alternated every 0.4 s:

| | Handed to another thread | Mean | p96 | p99 |
|---|---|---|---|---|
| Before | 27%; 33% | 0.86; 2.00 | 4.2; 14.0 | 13.4; 26.7 |
| Concurrent reads | 21%; 22% | 0.95; 1.87 | 4.2; 12.6 | 15.7; 26.6 |
| One thread for a pull | 19%; 26% | 0.54; 2.14 | 2.1; 15.6 | 5.2; 31.3 |
| **Both** | 8%; 13% | 0.45; 1.18 | 1.5; 6.8 | 3.7; 17.2 |
| Both, and 300 attempts to take the lock | 11%; 14% | 0.68; 1.48 | 3.0; 9.2 | 8.1; 20.3 |

Neither helps much alone, and separate runs of the first looked like a loss. A server's p96 is about the median of the slowest of 24.

## Not kept

| Change | Result |
|---|---|
| Updating the rows that the attempt's pull has found | We expected 6%. The index fell from 21.5% of the profile to 19.1%, and malloc rose from 4.3% to 6.5%. |
| AVX-512 for dense rows | From 4.5% of the profile to 4.1% |
| Batches of 1,024 or 256 keys; prefetching a second bucket; no second prefetch in the probe loop | 2% of the table's time; none; none; 3% slower |
| One compute task for several replicas | 1.60 and 1.62 us against 1.63, with more context switches |
| At least 3 or 6 ms between writes of the WAL | 2% to 4%, and 5%, for that much more latency. It may gain more on separate, idle disks. |

## What is left

- **A pull must see its worker's last acknowledged commit.** If the server has not applied that yet, the pull waits for the log and for a compute thread. Such pulls were up to 15% of all, and then over half of the time inside the server.
- Lookups are a third of the time. Rows inside the index would save one of their two page walks, for 7% more memory and insertions that move three times the bytes. That was not built.
- The workers saturated this machine's cores too, so it cannot show what thread priorities would gain beside a tunnel, or what a checkpoint costs the syncs of a disk of its own.
