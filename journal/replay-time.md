# The duration of a replay

## Problem

After a power loss, the deep night's servers replayed their WALs for 40 s. The aim is that commits resume within 15 s, without slowing the job.

The measurements use one server's share of that night, with synthetic skewed keys: 66M rows of 16 halves (2.9 GB packed), 12 replicas, `wire=int2`, a windowed dense table, and 11,250 keys in a push.
The server has 4 cores of a shared EPYC machine with a load of 30 to 85, and reads a local disk with `O_DIRECT`.

## Where the time went

11.1 GB of WAL and 1.7 GB of checkpoints took 40 s of CPU time, four fifths of it in applying rows, but only 1.2 to 1.8 cores were busy:

- Each entry started a sweep of its own. Three running sweeps are a backlog, which stopped the reading, so reads and sweeps alternated.
- A sweep left half of the threads to pulls, which a recovering server does not answer.
- One read was in flight.

Now a chunk's entries share a sweep on all threads, and up to four segments are read ahead. These were changed together, and not measured apart.

| Start to the end of the replay | s |
|---|---|
| Before | 34.5, 32.0, 22.3 |
| Now | 14.4, 12.4, 12.8, 11.9; 17.9 while other processes took half of its cores |

Three of the four cores are now busy. The limit is 8 s for the CPU time, of which a third is the tables' cache misses and a fifth the first touch of their pages.

The read-ahead takes up to 32 chunks, which raised the peak memory by 260 MiB. It gets at most a quarter of the grantable memory, so a server with little reads as before. It also grows only with the progress,
so that [a replay that is killed early](bugs/interrupted-replay-starts-again.md) has wasted few reads.

## The bound

A checkpoint cycle is now at most what the server replays in 10 s. That needs the rate before any replay has run.

| Measure | Verdict |
|---|---|
| The process's CPU time for each WAL byte | Not built. Pulls, TLS and checkpoints make it 3.6 times the replay's. |
| The rate of the last replay | Not built. Most servers have had none. |
| The thread's CPU time for every 61st round, in a sweep of its own | Chosen. It gave 0.63 to 0.69 GB/s during the job, where a replay reached 0.9 to 1.3, because a single push finds cold caches. |
| The disk's rate too | Not built. A slow disk would get more checkpoints exactly when they slow the job most, and a stall would feed back. So a disk that reads more slowly than the rows are applied still prolongs a replay. |

The bound only makes checkpoints due. The WAL's limit for overload is unchanged, so it stops no grant. A cycle also stays at least 1.5 times the checkpoints' size, so a server with very large rows for its cores exceeds 10 s.

With the bound, both servers of that share were killed as their first checkpoints began, with 6.1 GB of WAL on the measured one. Commits resumed 9.1 s after their restart, in one run.
Both servers and the workers shared the 4 cores, the second server's files were in memory and more recent, and the coordinator kept running. A fleet has not been measured again.

## What the further checkpoints cost

For this share the cycle fell from 12.9 GB to 6.6 GB. Checkpoints then add 44% to the WAL's writes instead of 22%, which is 18% more disk writes in all.
A round of checkpoints took 3 to 4 s of CPU time, against 75 s for the pushes and pulls of 6.6 GB, so the server needs about 2% more. The noise of the shared machine hid any change of the rate.
A job is unaffected if six times its checkpoints' cost is replayed in 10 s, which holds up to about 1 GB of rows on such a server.
