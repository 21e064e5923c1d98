# Checkpoints on saturated disks evicted healthy servers

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** [the measurements of paced checkpoints](../transfer-rates.md#pacing-the-checkpoints-of-new-replicas)
- **Test:** `tests/simulation/degraded_machine_test.cc::LargeCheckpointTest.EvictsNoServerOfSaturatedDisks`

A WAL write waited several hundred milliseconds behind a checkpoint's chunks, which counted as a stall. Copying the evicted server's replicas then added to the other disks' load.
`benchmarks/scarce_resources` with `--disk-speed 20` evicted one of four servers in its third round of checkpoints.

The cause and the fix are those of [equally-slow-servers-are-evicted](equally-slow-servers-are-evicted.md). The test's six disks have 7% of the speed that the job would use, and each is 5% faster than the previous one.
Before, three of four seeds evicted servers, with gaps in commits of 18 to 22 s. Now none does, and the longest gap is 2.6 s. The benchmark was not repeated.
