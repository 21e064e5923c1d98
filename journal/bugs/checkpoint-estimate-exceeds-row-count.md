# A job pauses for disk space because the checkpoint estimate counts more chunks than rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the simulation, in six of 100,000 seeds
- **Test:** `tests/cluster/workers/test_simulation_seeds.py::test_checkpoints_with_one_row_per_chunk_do_not_pause_a_job_that_fits`

At feab5919, the seeds 35439, 35915, 54735 and 77955 paused with "the model does not fit" on disks of 8 MiB that had 5 MiB free.
In 28195 and 54591, servers reported the same shortage, and the replica moved between them instead of the job pausing. This fix removes
that shortage; it does not change how replicas move between disks that are really full.

A server reserves space for two base checkpoints of a shard. It estimated a page of padding for each half of `scan_chunk_bytes`, which the simulation
lowers to 128 bytes. For 752 rows of 63,200 bytes in all, that is 987 chunks and 4.1 MB, although a chunk has at least one row and the file took 3.1 MB.
Two such estimates left no space for the next stage.

The seeds 28195 and 54591 did not pause: the replica moved from each exhausted server to an empty one, for 50 and 108 map versions, while no clock advanced.
Whether a shard that really almost fits every disk can cause that cycle was not examined.

Real servers have chunks of 1 MiB, so the padding that they reserve is 0.8% of the rows, and the estimate changes only for rows of more than about 512 KiB.

**Fix:** the estimate counts at most one chunk for each row. The simulation is unchanged.
