# Disk space

## Problem

In a full-size night a server with 0.7 GB of rows filled 8 GiB, 50 s after it took on replicas of a lost
machine ([full-size-nights.md](full-size-nights.md)). The documented bound was `6R + 3 GiB`.

## The bound was false

Four servers ran the workload of `benchmarks/large_table`, one was paused for good, and the sizes of the
others' files were sampled every 100 ms. To prolong catch-up, the servers' connections to each other were
refused. Peaks of one server in MiB, one run each:

| Case | `R` | WAL | Checkpoints and `.tmp` | All | Bound |
|---|---|---|---|---|---|
| Normal catch-up, for 10 s after the pause | 610 | 1,430 | 608 + 140 | 2,047 | 6,734 |
| No catch-up for 45 s | 51 | 3,620, still growing | 36 + 12 | 3,668 | 3,377 |
| The same at `c53a918` | 51 | 2,564, grants stopped | 36 + 12 | 2,612 | 3,377 |

A replica that is catching up retains whole segments, with the slices of every other shard, but only its
own slices counted against the staging budget. With one of 13 replicas behind, 2 GiB of slices retain
26 GiB. Spare files were never deleted either, so any peak was permanent.

Whether this filled the night's disk is not established: the bound itself left no space for etcd there.

## Options

| Option | Verdict |
|---|---|
| Refuse stages when space is low | Granted units could not finish, and workers would report the server as failing. Not built. |
| Report overload below a fixed free space | Never ends if another process holds the space. Not built. |
| Count all retained segments as overload | An undecided slice may be decided only by a backup attempt, which needs a grant. Not built. |
| Derive the limits from the job's files plus the free space, and count only segments that checkpoints or catch-up release | Chosen. With grants stopped the counted size falls to 0, which exceeds no limit. |

The WAL takes at most half of the space that checkpoints leave. Servers that share a disk therefore each
stop at about the remaining free space, without knowing of each other. The simulation draws reported
capacities from 4 KiB up, so it also runs with limits of 0.

The price: a server on a nearly full disk slows the whole job instead of dropping out, and a catch-up that
cannot proceed stops grants sooner than before.

## A larger minimum

Raising the smallest WAL limit from 256 to 600 MiB cut `benchmarks/pull_push` at dimension 1 from 33 to 28 disk
bytes per key. On an idle machine it went from 59.7, 66.4 and 61.8M keys/s to 65.5, 71.3 and 63.7. The limit is
now 512 MiB, which was not timed itself, and the bound is therefore `6R + 4 GiB`.
