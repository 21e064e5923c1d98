# Checkpoints on saturated disks evict healthy servers

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** [the measurements of paced checkpoints](../transfer-rates.md#pacing-the-checkpoints-of-new-replicas)
- **Test:** `tests/simulation/degraded_machine_test.cc::SaturatedDiskTest.CheckpointsEvictNoHealthyServer` (long; expected to fail)
- **Known issue:** On saturated disks of about 20 MB/s, healthy servers can be evicted during their checkpoints.

A WAL write waits several hundred milliseconds behind a checkpoint's chunks, which counts as a stall. Copying the evicted server's replicas then adds to the other disks' load.
[The comparison with the other machines](checkpoints-evict-healthy-servers.md) does not prevent it. It was not seen at 125 MB/s.

In one run on 2 cores of a loaded machine, this command evicted one of four servers in the third round of checkpoints, without a fault. The rate fell from 0.13M keys/s during the checkpoints to 0.09M, and every sum was exact.

```sh
benchmarks/scarce_resources --directory /dev/shm/runs --bfloat16 --rows 1500000 --clocks 700 --disk-mib 4000 --disk-speed 20 --workers 6 --seconds 150
```

The test is a smaller simulation. Its six disks have 7% of the speed that the job would use, and each is 5% faster than the previous one. The slowest is evicted, and the longest gap between commits is 19.6 s.
The result depends on the speeds: equal disks at 5% or 10%, and such unequal ones at 10%, had no eviction in 200 s.

No fix has been tried. Pacing covers only the checkpoints of copied and restarted replicas.
