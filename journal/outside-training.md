# The time outside training

## Problem

On 24 server machines, 0.2.0 took 73 s to load a model of 483M keys, 17 to 30 s to export it and 3 to 8 s to
validate it, around 31 s of training. The submitter's link, about 330 MB/s, carried the model three times in a
warm start. The comparison with `--init-model` downloaded and indexed it once more.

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

## Export through the submitter

| Coding | Bytes for a row of `lr` |
|---|---|
| Byte planes with zstd (0.2.0), on the fleet | 11 |
| Differences of sorted hashes, and planes by column; estimated from the planes of one part | 8.6 |
| Repeated rows by reference, on a part of 517,000 rows (kept) | 7.06 |
| The same in chunks of 4 MiB instead of 1 | 6.78, at 110 ns to encode a row instead of 63 |

Rows repeat because a key with one update is a function of one quantized gradient.

Direct I/O for the parts (286ce31) was meant to save the page cache's allocation. On a loaded machine, 512 MB
took 0.45 and 0.50 s, against 0.29 and 0.32 s with early writeback, and no less CPU time.

## On the fleet

One run each, with 477M keys and one MinIO machine:

- The export to MinIO took 22 s at 320 to 360 MB/s, and the validation 3 s of that time.
- The export through the submitter took 14.5 s instead of 17, with 7.8 bytes a key on its link, lookups included. Its
  CPUs were 90% busy, half in the kernel, so the concurrent validation took 10 s.
- The warm start took 23 s, and the initial values delayed the first commit by about 1 s. After 17.7 s, 1,857 of 1,872
  units were committed. The others were in reads of up to 21 s, probably connections that were starved among 400 on
  one link, and got no backup although most workers were idle. Unordered request slots were a wrong guess: they are FIFO.
  An idle worker now backs up such a unit. With one slow read on loopback, a load takes 0.06 to 0.09 s instead of 2.0.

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
