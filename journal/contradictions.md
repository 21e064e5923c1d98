# Contradictions between the documents of 0.3.0

| Subject | Resolution |
|---|---|
| Lost input is assigned again within 10 s, but a hung read waited over 13 s | The promise stands. That run (`paused_splits`, seed 2, bound 3) now passes, with 5.3 s. The shuffled run is [an open bug](bugs/paused-splits-slow-under-faults.md), and did not end in 420 s. |
| A slow etcd replaces no healthy server, but a failover on 800 machines did | The promise stands: [an open bug](bugs/large-fleet-failover.md). |
| The model is as good as a sequential run's, but targets are missed | The targets stand, and the misses are open bugs. |
| A pull includes the worker's saved pushes, except in an open window | The API's comments were wrong: `muon` and `adam` step once in each window by definition. |
| Progress needs two coordinators, or all three | Two, until the quorum is lost. The guarantees now say so. |
| The model must fit in memory twice, or 2.9 times | Twice omitted the hash tables' overhead. |
| The counts of a `Job` depend on the fleet | They do not; the docstring was wrong. |
| The default input memory is half of the free memory | It is half of what the process may use; the docstring was wrong. |
| Each file is read once, or several times | Its rows are used once in each epoch. Repeated downloads for slow models are [an open bug](bugs/slow-models-reread-parquet.md). |
| `model/` is absent or complete, but not in a bucket | A bucket cannot rename a prefix. There `model.json` is absent or complete, as was promised for buckets. |
| Each file must have the first file's columns, but an extra one is ignored | Both hold: a later file's further columns are ignored, in the sample too. |
| Two causes of slow reassignment, or four | Each cause that was reproduced and remains is an open bug. |
| Two meanings of `kUnknown` | The header now has both. |
| Rows beyond `--max-bad-rows` fail the job, or pause it | They pause it, which loses no work. The help was wrong. |
| Corruption is detected at a start, but a damaged last record passes | It cannot be told from a torn write. The replica finds that it lacks a committed slice, and copies the shard. The guarantees now say so. |

Three texts of 0.4.0 had become narrower than those of 0.3.0:

- A small job was sequential only counting its `--epochs`. The promise is restored, and that case is
  [an open bug](bugs/small-job-depends-on-server-count.md).
- A warm start's rates could be replaced. That holds only for searched rates; given ones are kept, as before.
- A worker may exceed `--input-memory-mib` by more after a fault. That remains, as the cost of
  [reassignment within 10 s](bugs/aborted-run-prepared-last.md).
