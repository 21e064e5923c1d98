# Admission instead of eviction

## Problem

Release 0.4.0 collapsed in two ways without any fault. `benchmarks/scarce_resources` shows both. All figures are single runs
with synthetic keys of dimension 64, and with every process on 4 cores of an overloaded machine, so rates are rough and byte counts are not.

- **Disk.** Every replica is rewritten whenever the WAL fills, and the WAL got half of the space that rows and four unfinished
  checkpoints left. The server that reached its limit first stopped the grants, and was evicted for that. Its replicas shrank the
  others' WALs further.
- **Memory.** Grants stopped once a poll found less than a fixed reserve. The attempts in flight could need any multiple of it.

## The rule

A server takes on nothing that it has no room for, and its size is never a fault.

| Part | Where |
|---|---|
| A stage reserves its payload and its rows, as if every key were new, in memory and on disk. Otherwise it waits, oldest attempt first. | `StageAdmission`, `DiskBudget` |
| A worker sends a large update only with a [permit](#permits-for-large-pushes). | `StagePermits` |
| Rows may fill a disk only until a quarter is left for the WAL. That bounds the rewriting, for growth and for moves alike. | `compute_wal_limits` |
| An overload that a scarce resource explains blames nobody if half of the servers have one, and otherwise costs a quarter of the share. A disk that has stalled for 1 s has no such excuse. | `lacks_capacity` |
| An initial model whose packed rows exceed all servers together is an exhausted resource from the start. | `describe_oversized_initial_model` |

The WAL no longer waits for space itself, which had looked like a stalled disk, and a disk of one server is no longer exempt from the budget.

## Results

Three servers with 1 GiB each, eight workers, and units of 100,000 keys:

| Limit | 0.4.0 | Now |
|---|---|---|
| `RLIMIT_DATA` | `std::bad_alloc` within 5 s | Pauses at 601 MiB of rows; exact after two added servers |
| Control group, version 1 | The kernel kills all three | Pauses at 811 MiB of rows, with peaks of 949 to 987 MiB; exact after one added server |

With units of 10,000 keys, 0.4.0 paused properly too.

Four servers with 1,000 MiB of disk each, and 256M parameters, which are 504 MiB of rows for each server:

| Version | M keys/s while growing, at full size | Disk bytes per pushed byte | Outcome |
|---|---|---|---|
| 0.4.0, disks taken for one file system | 0.64, 0.06 to 0.28 | 20 to 100 | An eviction |
| 0.4.0, separate devices | 0.62, 0.08 | 34 | An eviction, and a server exits on a full disk |
| Now, separate devices | 0.71, 0.44 to 0.52 | 7.2 to 7.6 | Exact |

With 700 MiB, the job slows to 0.27M keys/s at 12.8 bytes, pauses at 236M parameters, and is exact after one added server.
The remaining 7 bytes are the price of whole checkpoints. [Longer cycles and deltas](incremental-checkpoints.md) have since lowered it.

## Options

| Option | Verdict |
|---|---|
| Reserve at the stage only | Built first. No server aborted, but the job paused again after each of three added servers, with 130 to 180 MiB free. Every server held the payloads of more attempts than it could admit, and the heap kept its free blocks. |
| Limit the grants only | Not built. A stage's size is unknown until one has arrived, and committed stages can queue. |
| Refuse a stage instead of keeping it waiting | Not built. Its memory is spent on arrival, and each retry would spend it again. |
| Keep the heap's free blocks under `RLIMIT_DATA` | They count against the limit, and rows between them prevent a trim. The job paused at 414 MiB of rows; without them and with the limit on grants, at 601. |
| Return the pool's unused extents to the kernel | Not built. Buffers may use half of the reserve instead, so the job runs after replicas have moved away. |
| Compare the servers' WAL levels to tell a shared load | Not built. Healthy servers cycle through all levels, and only the slowest reaches its limit. |

The simulated disks now report a write beyond their capacity, and grow until they suffice. That found two underestimates in 5,000 seeds,
both of the padding of checkpoint chunks: for rows that were admitted but not yet applied, and for chunks that wide rows leave half empty.

A [review](review-of-servers-0.5.0.md) added the revocation of excess pushes, and delayed moves until a shortage of memory has lasted.

## Costs and limits

- A job whose rows took over about two thirds of a disk used to crawl, and now pauses.
- A pull whose reply exceeds a server's free memory [waits](bugs/pull-replies-abort-servers.md), for as long as it does.

## Permits for large pushes

The first design limited the grants, by the size of the largest recent stages. That [halved the rate on small servers](bugs/small-servers-limit-computing-attempts.md),
because attempts counted while they were computing. And it had to assume a size, so [larger updates still aborted servers](bugs/very-large-updates-abort-servers.md).

Now each server reports a budget in bytes. Half of the smallest budget is divided among the attempts, and a push below its share starts at once, as almost all do.
A larger one announces its exact size for each server, and waits for the coordinator's permit. Permits go to the oldest attempt first, within the other half.
An update that one server cannot receive even alone pauses the job, with its size. Pull replies get a budget of their own, which each measurement of the memory renews.

| Option | Verdict |
|---|---|
| Stop reading a socket until its frame fits | Not built. Two servers can each accept a different attempt, and wait forever for the other's to commit. |
| Ask each server for a reservation | Not built: the same deadlock, and a round trip to every server. |
| A permit for every push | Not built. It would add a round trip to runs of `lr` that take milliseconds. |
| A permit that counts for 2 s, or until its commit | Failed under load: three servers of 450 MiB aborted, probably because the next permit followed a budget from before the last stage. A permit now counts until the servers report from after its commit. |
| A permit that always counts | Not built. With space for one push, a worker that reaches no server would block its own backup. Its report of that ends the reservation, and [it gets no further permit](bugs/hung-server-ends-reservations.md). |
| Buffers may use half of the reserve, as before | Failed. After replicas had moved away, the pool kept its size, and a lone update of 5 MiB paused the job again. They may now use three quarters. |

The additional messages exposed an older fault in simulation seed 7079, whose network resets connections at random messages. A unit lost its worker's connection eight times, and
the job paused with "it may crash the worker". A process that reconnects has not crashed, so its losses are now withdrawn.

`test_small_servers_let_all_workers_compute_at_once` failed once on an overloaded machine, with 14 of 16 units computing and no update waiting. Its first units took milliseconds, so the next soon counted as late;
eight further runs each had three or four backups. A worker that runs a backup adds no unit to the count. The first units now take 7 s, so no backup is due within the timeout. The assertion is unchanged, and a reviewer found it as strict.
