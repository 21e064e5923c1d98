# With a low `--max-request-bytes`, an accepted job never starts or never ends

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core, and a review by reading
- **Test:** `tests/cluster/coordinators/test_etcd_limits.py::test_job_with_a_large_shard_map_frees_the_cluster`

An existing etcd had `--max-request-bytes` of 32 or 64 KiB, and a job had 4,096 shards. With the first limit the coordinator took
372 terms in 40 s, and afterwards refused every job. With the second the job published its model, but could neither end nor be cancelled.

[The earlier fix](job-beyond-etcd-limits-is-accepted.md) checked only the specification. The first shard map and the snapshot at a job's
end cannot be split either, and each repeated refusal lowered the coordinator's limit further, down to 0.

The limit is now 7/8 of the smallest refused transaction, and every value that cannot be split is compared with it. A new job's snapshot
or a resumed specification is refused, a shard map pauses the job with the reason, and a job's end is appended without
a snapshot, which the next job then writes. A large record has a batch of its own.

**Cost:** one more encoding of the state at each job's start and end.
