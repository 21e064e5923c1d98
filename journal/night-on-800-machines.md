# Version 0.3.0 on 800 machines

## Problem

Version 0.2.0 was 3% through the night from Parquet after 190 s on 800 machines, and 0.3.0 had run on at most 200.
[benchmarks.md](../docs/benchmarks.md#on-separate-machines) has the method and the totals of the runs below, at e1e5226.

## Without a machine fault

| Input, workers | Planning, s | First commit | Last commit | Export, s | `useful_worker_count` |
|---|---|---|---|---|---|
| Generated, 800 | 1.6 | 2.4 | 36.9 | 11.0 | 102 |
| Parquet, 800 | 3.2 | 5.5 | 46.9 | 14.7 | 146 |
| Parquet, 200 | 3.6 | 5.4 | 53.5 | 8.4 | 143 |
| With one silent revocation a second, and boots of 4 s | 3.8 | 5.9 | 62.9 | 13.5 | 134 |
| With 66 machines destroyed | 3.5 | 5.3 | 54.9 | 10.5 | 164 |

800 machines are no slower than 200. On generated rows they reach 0.81 of the rate of 25 large machines, which had other servers
(9f26fed). The revocations hit random workers, and add 19% to the training time; the target is 15%. At b42f357, on another fleet, they had
added 30%, when one slow file server held most of the downloads ([one-core-workers.md](one-core-workers.md)).

No plain download or upload was timed on this fleet, and 25 machines did not read Parquet again; [fleet-from-files.md](fleet-from-files.md)
has their 82M examples/s, in 66 to 68 s, beside a download of 76M. On the fleet of b42f357, with 20 MinIO machines, a plain upload
took 7.5 s, the export 13.5 and 14.5 s, and a warm start 4.8 s. Spreading the export evenly over the servers did not reliably close that gap.

## Losing the active coordinator's machine

| Job | Fault | Gap in commits, s | Slowest reassignment, s | What the coordinators logged |
|---|---|---|---|---|
| Generated | Destroyed | 3.8 | 3.3 | Lost with the next run's machine |
| Generated | Destroyed | 7.6 | 4.0 | A second failover 6 s later, because etcd confirmed no write for 2 s |
| Parquet | Stopped for 35 s, disk erased | 4.7 | 5.8 | etcd's leader moved twice; three healthy servers were evicted |
| Integer, Parquet | The same | 7.1 | **10.7** | A server was evicted before the fault and one after it. 47 s later, two were declared lost and the coordinator changed again. |

Gaps come from sampling `status`, so a slow reply can lengthen them. A standby took over after 1.1 s in the three logged runs. The
rest probably comes from etcd and the coordinator sharing a saturated disk, link and four cores with a server, while replicas are
copied; that is not verified. At 75% load on 24 smaller servers the gap was 1.5 s ([degraded-fleet.md](degraded-fleet.md)). Untried: fewer replicas on
the coordinators' machines during a catch-up, and no evictions while etcd is slow or replicas are being restored.

## Exactness

Three integer jobs read the Parquet input: the one above, whose submitter was also restarted; one on 16 workers without injected faults; and one
with a power loss of all servers. Each model has 477,230,343 rows, whose counts add up to 39 for each of the 3e9 input rows, and the
same order-independent 64-bit digest.

## `fm` on the fleet

With 6e8 `scale=2,pairwise` rows on 25 machines, 9f26fed ran at 7.8 and 6.7M examples/s, and 0.2.0 at 7.3M. Its servers took 0.9 us per
example instead of 3.9, but workers waited for 81% of their time, presumably for the limit on rows in flight, which is a share of the job. Those runs also
exposed a loss of 0.48% from b42205c, which was reverted. With 3e9 rows, on 16 machines that were also serving files, e1e5226 ran at 22M;
the run was stopped at 98%.

## Memory over consecutive jobs

The export's 2 MiB buffer first came from the heap, with huge pages. Each exporting thread's arena then kept one resident, and a
server grew by 5 to 19 MiB in 20 jobs. Starting with a small buffer only delayed that. The buffer is now mapped and unmapped.
