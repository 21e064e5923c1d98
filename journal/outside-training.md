# The time outside training

## Problem

On 24 server machines, 0.2.0 took 73 s to load a model of 483M keys, 17 to 30 s to export it and 3 to 8 s to
validate it, around 31 s of training. The submitter's link, about 330 MB/s, carried the model three times in a
warm start. The comparison with `--init-model` downloaded and indexed it once more.

## Planning

Planning 3e9 rows took 6 to 9 s. On a new virtual machine of 8 Zen 5 cores, the first touch of memory costs 3 to 5 ms for
each MB, and planning touched 880 MB. Kernel time equalled wall time, although 8 processes fault 384 MB in 0.21 s and one in
1.03 s. The probable cause is that `malloc` touches each new huge page while it holds the lock of the only arena.

Seconds, one run each unless a range of three is given. No change alters the chosen hyperparameters.

| Change | Stage | Before | After |
|---|---|---|---|
| The sample's arrays and key table grow in place | Sampling generated rows | 1.8 | 1.1 |
| Validation rows are checked beside the search, and generated ones not at all | After the search | 0.21 | 0 |
| All CPUs prefault the heap; with the [new page reader](parquet.md) | Sampling Parquet | 1.9 | 0.9 |
| 320 MB are prefaulted for the readers, not 192 | Statistics, on loopback | 0.71-0.83 | 0.25-0.27 |
| Prefaulting in the background with `MADV_POPULATE_WRITE` (rejected) | All; Parquet on loopback | 2.35-2.41 | 2.31-2.40 |
| | All; generated | 0.65-0.87 | 0.85-0.98 |

Sampling eight row groups at once instead of four was not timed alone. The first prefault gained little, because a key table
that was reserved too large took the resident pages.

Across the tunnel, listing 2,400 URLs took 0.4 to 1.4 s, where `curl --parallel` takes 0.5, and the sample's 107 MB took 0.9 s
from one file server, as with `curl`. The search is three rounds of 0.13 s. Submitting the job before the search would hide it,
but the search decides the order of the rows, and with it the units. Not built.

## Warm start

Workers read ranges, and format 1 has one checksum for a part of 50 MB or more.

| Option | Verdict |
|---|---|
| A part for each unit | A part of `fm` exceeds a push. |
| The first unit of a part verifies all of it | Twice the bytes, and another worker's copy goes unchecked. |
| A checksum for each 4 MiB in the manifest (chosen) | Format 2. A model of format 1 keeps its units and goes through the submitter, so an unfinished job needs no conversion. |

A worker that fails to read stops loading and returns its unit, instead of reporting a failure. A missing mount, a
corrupt copy and missing credentials then end alike, with the submitter, and only its failure pauses the job. The
price of planning from the manifest alone is that a corrupt model is found after the submission.

## The initial model's values for the gate

| Option | Verdict |
|---|---|
| Range reads | 10M rows have 7M keys, which are in every block. |
| A copy-on-write snapshot on the servers | Copies rows during the ramp, and needs a release protocol. Not built. |
| A last load unit that the submitter holds | Looks like a hung attempt, and stops a job whose submitter is lost. Not built. |
| An unlogged delay that each status request renews (chosen) | It expires by itself. A server refuses the lookup if it has seen a training commit, so a missed delay costs one pass over the files and never a wrong figure. |

## Validation

10M rows of 39 features, two models, CPU seconds on a loaded machine, one profile each:

| Lookup | CPU seconds |
|---|---|
| One `TableIndex` for each model: two cache misses each, on small pages | 28.9 |
| One index with 7 keys in a cache line, into dense arrays on huge pages | 9.5 |

Both give the same losses. Collecting the keys takes another 5 CPU seconds, during the warm start or the training.

On a new virtual machine, a validation of one model took 20 CPU seconds beside the export: 10.8 to index the keys, about 5 to generate
the rows, 2.7 to gather values and 1.5 for the metrics. The first two need no trained value, so they now run during the training,
for 4 bytes of memory a feature. Rows that exceed an eighth of the free memory are read again instead.

## Export through the submitter

| Coding | Bytes for a row of `lr` |
|---|---|
| Byte planes with zstd (0.2.0), on the fleet | 11 |
| Differences of sorted hashes, and planes by column; estimated from the planes of one part | 8.6 |
| Repeated rows by reference, on a part of 517,000 rows (kept) | 7.06 |
| The same in chunks of 4 MiB instead of 1 | 6.78, at 110 ns to encode a row instead of 63 |

Rows repeat because a key with one update is a function of one quantized gradient.

Direct I/O for the parts (286ce31) was meant to save the page cache's allocation. On a loaded machine, 512 MB
took 0.45 and 0.50 s, against 0.29 and 0.32 s with early writeback, and no less CPU time. That verdict was wrong
twice. The machine's memory was resident, and the buffer had small pages:

| | Page cache | Direct, small pages | Direct, a huge page (kept) |
|---|---|---|---|
| 186M keys to a new virtual machine: seconds; kernel CPU seconds | 7.7; 20.6 | 5.6; 3.5 | |
| The main job's export, idle, four runs | 0.08-0.12 | 0.13-0.18 | |
| A test program, 24 files of 8 MiB, median of nine | 0.095 | 0.193 | 0.103 |

Elias-Fano coding of the keys was not built. Criteo's keys have 38 bits, so by estimate their differences take only 2 of the 7 bytes.

## On the fleet

One run each, with 477M keys and one MinIO machine:

- The export to MinIO took 22 s at 320 to 360 MB/s, and the validation 3 s of that time.
- The export through the submitter took 14.5 s instead of 17, with 7.8 bytes a key on its link, lookups included. Its
  CPUs were 90% busy, half in the kernel, so the concurrent validation took 10 s.
- The warm start took 23 s, and the initial values delayed the first commit by about 1 s. After 17.7 s, 1,857 of 1,872
  units were committed. The others were in reads of up to 21 s, probably connections that were starved among 400 on
  one link, and got no backup although most workers were idle. Unordered request slots were a wrong guess: they are FIFO.
  An idle worker now backs up such a unit. With one slow read on loopback, a load takes 0.06 to 0.09 s instead of 2.0.

With MinIO on 20 machines: planning took 3.5 to 4.9 s for 2,400 URLs and 1.5 s for generated rows, the warm start 4.8 s and the
validation 3.2 s (7.2 s with `--init-model`, after a training of only 5 s). But the export took 13.5 and 14.5 s, and `copy_model.py` 7.5 s.
It used each shard's first replica, and [placement by speed](server-speeds.md) had given one server 2.4 times the median's rows.
Shards are now matched to holders so that all upload equally many (586ffb5). On loopback, 650 MB take 1.0 to 1.2 s against
the copy's 0.7 to 1.0, and MinIO needs 45% more CPU time for them, as they are signed and in parts.

## One machine

`benchmarks/main_job`'s command on 16 cores of an idle machine, alternating with 0.2.0. Seconds, as ranges of six
runs for `lr`, three for `fm` and nine for the tiny job. The highest figures of both come from a round in which the
host was contended.

| Phase | `lr`, 0.2.0 | `lr` | `fm`, 0.2.0 | `fm` |
|---|---|---|---|---|
| Search and start, now concurrent | 0.44-0.50 | 0.28-0.42 | 1.22-1.59 | 0.90-1.11 |
| Export and gate, now concurrent, and written by the servers | 0.20-0.22 | 0.10-0.14 | 0.58-0.61 | 0.31-0.40 |
| Exit, which follows the size of the servers' files | 0.33-0.53 | 0.15-0.18 | 0.85-1.37 | 0.56-0.73 |
| All but training | 1.01-1.27 | 0.58-0.81 | 2.67-3.60 | 1.82-2.32 |

The tiny job took 0.45-0.56 s and now takes 0.46-0.60 s; etcd's start is half of it. Its version check, 25 ms, was
moved off the critical path after these runs. In a second series, at a4c3bf5, its median of 15 runs was 0.45 s
(0.41-0.57) against 0.49 s (0.42-0.54). All but training then took 0.53-0.64 s against 0.89-1.05 s for `lr`, and
2.0-2.5 s against 2.5-5.5 s for `fm`.

`fm` is left with its search and with the discards of 5.5 GB of server files. Preallocating WAL segments, so that
they have one extent, cut the deletion of 768 MB only from 0.12 to 0.10 s in a test program, and was not built.

At 311c5ef, `lr` spent 0.25 s before its job started, of which planning took 0.15 beside three etcd starts in series, and
0.11 s from the model to its exit. [Earlier attempts](etcd-public-interfaces.md#the-first-election) found no safe way to start etcd sooner.
