# The cost of a window's step

## Problem

A deep model needs hundreds of windows, and every replica takes each window's step. The targets are 2.5 us of server CPU time for
each `dcn` example, and no commit that waits over 50 ms for a step, also with 20M dense weights. In 0.4.0 a `muon` step on 20M weights took one replica 2.4 s.

All figures are from one Xeon with AVX-512, whose load average was 60 to 95 on 32 cores. Unless stated, a cluster's processes shared four
cores, the data is synthetic, and times are CPU times unless they are latencies. The same loop varied by a factor of 1.7 within minutes, so compare only within a table.

## Profile

`perf record` of `spotps train --model dcn --data synthetic:rows=N,scale=36,click_rate=0.03 --unit-size 20000`: three servers, two replicas,
one run each. A job of this size closes a window after every push. "Before" already has the 8-vector tiles that halved 0.4.0's step.

| Server us for each example | 1.5M rows, 2.6 new keys each: before | After | 3 epochs of 1M rows, 0.9 new keys: before | After |
|---|---|---|---|---|
| Dense: step | 2.37 | 0.77 | 1.92 | 0.69 |
| Dense: accumulating pushes; encoding pulls | 0.06; 0.03 | 0.05; 0.03 | 0.05; 0.02 | 0.05; 0.02 |
| Embeddings: lookups | 0.54 | 0.51 | 0.49 | 0.52 |
| Embeddings: AdaGrad | 0.36 | 0.22 | 0.29 | 0.19 |
| Embeddings: encoding pulls; decoding keys | 0.17; 0.10 | 0.13; 0.09 | 0.07; 0.09 | 0.07; 0.09 |
| New rows, with page faults; export | 0.96; 0.10 | 0.73; 0.08 | 0.34; 0.03 | 0.25; 0.05 |
| Stage: checksums and the check for NaN | 0.17 | 0.16 | 0.13 | 0.13 |
| Stage and WAL: copies | 0.19 | 0.16 | 0.13 | 0.13 |
| The rest of the kernel: sockets, disk, scheduler | 0.71 | 0.54 | 0.50 | 0.51 |
| Other | 0.52 | 0.41 | 0.34 | 0.35 |
| **Total** | **6.29** | **3.88** | **4.41** | **3.05** |

This work changed the step, AdaGrad and the register state described below; the other differences are mostly noise. **No measured run meets 2.5 us.** A job of 3 billion rows
has about 750,000 rows in a window and 0.16 new keys for each example, which would leave about 2.2 us of the last column. That is an estimate, and it omits TLS and the
slower lookups of a table 170 times as large. On eight cores the job of 1.5M rows took 4.90 us, and 3.97 us with pushes of 30,000 rows.
An example also takes 880 network bytes, of which the dense layers are about 215, against a target of 400; with 30,000 rows it takes 745.

## Roofline

A loop of independent fused multiply-adds (FMA) reached 110 to 157 GFLOP/s on a core. For a block of `m` by `n >= m`, a symmetric product costs `s = 1/2 + 8/m` of a full one.

| FMAs | Formula | 64 x 260, padded to 272 | 128 x 256 |
|---|---|---|---|
| Five iterations on the matrix | `5 ((1 + s) n m² + s m³)` | 9.9M | 38.7M |
| On the Gram matrix, recomputed once | `2 (1 + s) n m² + 14 s m³` | 5.9M | 29.6M |
| The latter at 157 GFLOP/s; the best measured median | | 75 us; 114 us | 377 us; 403 us |

A push or a pull of dense rows is bound by memory: each takes less time than a plain copy of the float32 values. So they were left alone.
`build/window_step` measures all of these for one replica:

| ms | Copy | Push | Pull | Step in 0.4.0 | Before | Version 1 now | Version 2 |
|---|---|---|---|---|---|---|---|
| `muon`, 0.72M weights in blocks of 64 x 260 | 0.7 | 0.5 | 0.6 | 45 | 19.3 | 17.0 | 7.6 |
| `muon`, 20M weights in blocks of 128 x 256 | 20-27 | 13-17 | 16-22 | 2,400 | 1,180 | 1,030 | 620 |
| `adam`, 20M weights | 20-27 | 13-16 | 18-22 | 100 | 65 | | 61 |

In a custom job that pulls and pushes 20M weights once in each window, the three servers' total for a window fell from 2,530 to 1,160 ms with `muon`,
and from 430 to 380 ms with `adam`. About 290 ms of each is not the step.

## Each change by itself

One orthogonalization in us, as the median of 101 alternating calls. This is the quietest of three series; the others took up to 50% longer.

| Variant | 64 x 260, AVX-512 | AVX2 | 128 x 256, AVX-512 | AVX2 |
|---|---|---|---|---|
| Before | 294 | | 1,199 | |
| Tiles of 8 x 48, odd strides, transposition in registers. Same bits: rule version 1 | 293 | 395 | 967 | 1,338 |
| That with FMA | 180 | 323 | 543 | 1,099 |
| That with the Gram iteration and a vectorized norm instead | 179 | 246 | 737 | 1,038 |
| **All: rule version 2** | **116** | **206** | **403** | **842** |

FMA and the Gram iteration change the bits, so they apply only to jobs of `rule_version` 2. Every element is still one lane's sum in a fixed order.
A unit test compares the portable, AVX2 and AVX-512 code, and pins the hashes that 0.4.0's source gives for versions 0 and 1.
With seeds 1 to 3, `dcn` on 500,000 rows had held-out log-losses of 0.48381, 0.48413 and 0.48407 with version 1's iteration, and 0.48366, 0.48421 and 0.48430 with version 2's.
The servers of the first two pairs took 12.5 and 11.7 s of CPU time, against 7.3 and 6.5 s.

**The cost of FMA:** calling `fmaf` made the portable code 30 times slower than without fusing. On x86 it now multiplies and adds in double vectors, and calls `fmaf` only where
rounding twice could differ. The bits are the same. It needs about 15 instructions for four products instead of 2; its time was not measured.

**Row-wise AdaGrad** built its vector of 16 gradients lane by lane, because GCC unrolled the loop before it vectorized it. The profile has the gain; the bits are the same.

## Why commits stopped

We had expected the event loop to take the step, but it never did. A pull runs on the thread that serves its socket, and that thread runs whatever precedes the pull
in a replica's queue, including the step. Every stage on the same thread's sockets waited. A pull now leaves such a queue to the compute threads.

One worker pushes 20M `muon` weights in each clock. All eight push 64 small rows every 40 ms, and pull them in a quarter of their units. Three runs each, in ms of wall time:

| | 99th percentile of a small push | Longest | Longest time without a small commit |
|---|---|---|---|
| Before (two runs) | 673, 821 | 758, 908 | 768, 899 |
| The faster step | 237, 366, 241 | 309, 478, 431 | 307, 403, 446 |
| That, off the sockets' threads | 56, 53, 50 | 100, 111, 104 | 123, 104, 126 |

**This still misses 50 ms.** The steps saturate the four cores that the servers share with the workers and etcd, so the rest may be waiting for a core; we did not separate that.
A pull that arrives during a step still waits for it: up to 570 ms here. On 24 servers of 4 cores, the 860 ms of both replicas' steps would take 9 to 18 ms, by calculation.

On all 32 cores, with 16 threads in each server and other load on the cores and the disk, the pushes showed no gain. Their 99th percentile was 94, 113 and 136 ms before, and 530, 122 and 128 ms
after; we did not find the cause of the 530. The longest pull fell from 371, 341 and 261 ms to 127, 115 and 119 ms. The 50 ms target needs a quiet machine.

## A queue for the step

During a step, a replica's windowed tables are detached and get a queue of their own, with the step and their later operations. Other tables' pulls and updates pass them. Every table sees its operations in log order, so no result
changes, no state is pending outside the rows, and there is no extra window of delay. A pull of dense rows still waits, as does everything behind a snapshot's task or behind four unfinished steps.

Each row's step is one compute task. At first every replica had such a task queued, so each hop of a chain of sweeps waited for all of them, and three unfinished sweeps stop the log's application.
A server now queues only as many as it has threads. `benchmarks/window_stall` with 20M weights, 6 clocks of 600 units and all processes on three cores, at a load average of about 180; three alternating runs, in ms:

| | Small pull: p99 | Longest | Small push: p99 | Longest time without a small commit |
|---|---|---|---|---|
| The second queue | 148, 92, 73 | 272, 385, 252 | 117, 53, 211 | 465, 370, 407 |
| That, with few parts queued | 17, 31, 24 | 35, 73, 46 | 46, 151, 64 | 68, 438, 128 |
| One dense row, so no long step (one run) | 15 | 22 | 41 | 54 |

Pulls now hardly notice a step. This machine misses the 50 ms for commits without a step too. The 438 ms came from a slow push, whose cause we did not find.

**An idle machine with 32 cores meets the 50 ms.** In two runs of `benchmarks/window_stall --clocks=8`, the longest time between commits was 34.9 and 42.7 ms (p99 12.6 and 13.2),
the longest push 45.8 and 46.6 ms, and the longest pull 15.7 and 21.0 ms.

## What failed

- **The Gram iteration without a restart** needs a fifth fewer FMAs at 64 x 260. But its relative error against float64 was 2e-2 on matrices of low rank, where the plain iteration has 6e-5.
  Recomputing the Gram matrix after two iterations gives up to ten times the plain error, and after three at most 1.8 times.
- **A test of the portable code took 7 s instead of 0.09 s.** We suspected our own kernels. Debian's xxHash 0.8.1 returns from its AVX-512 code without `vzeroupper`; a loop of `std::exp`
  then took 208 ns for each call instead of 18. `hash_bytes` now clears the registers. Its effect on whole jobs was not measured.
- **One pass for Adam** instead of two gains only 7% in `window_step`, whose copy suggests that memory limits it. On the cluster its step fell from 144 to 90 ms.

## What remains

The products are within 1.1 to 1.5 times their roofline, so further gains need less arithmetic, or fewer bytes. None of this is built.

1. **Dense pulls that do not wait for a step.** A replica could answer with the previous window's encoded rows while the staleness bound allows it. They would be staler by the step's time, which is short
   beside a run of a model that large.
2. **Narrower blocks for PyTorch models.** A weight costs 900 FMAs in a block of 128 x 256, and about 280 in one of 64 x 512. Stored models depend on the packing, so this needs a new format version.
3. **Fixed-point products.** Sums of 16-bit integers are exact in any order, so VNNI and the SSE2 baseline agree, at twice the FMA rate. The Gram iteration would need more restarts.
4. **Embedding rows are now the largest cost.** Lookups are bound by cache misses, and checksums, copies and sockets, about 0.8 us, by bytes. Pushes of 8-bit rows with one scale, and one
   bit for an absent row in a pull, would about halve those bytes.
