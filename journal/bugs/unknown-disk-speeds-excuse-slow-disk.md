# A slow disk held the job while it wrote a checkpoint, if the other disks' speeds were unknown

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** [an independent review](../review-of-evictions-0.6.0.md), before the release of 0.6.0
- **Test:** `tests/simulation/degraded_machine_test.cc::FirstCheckpointTest.DoesNotExcuseASlowDisk`, `tests/unit/server/disk_meter_test.cc::DiskMeterTest.ForgetsASpeedOnlyIfTheWalHasSinceExceededIt`

One of six disks slowed to 0.25 MiB/s while only it wrote checkpoints. The job ran at 10 of 60 units/s for all 40 s of the test. Before [eviction trials](../eviction-trials.md), the server was evicted after 1.7 s.

A checkpoint excuses a disk that is about as fast as the median. That median was 0 until most servers had written a checkpoint, so it excused any disk whose writes took under 4 s.
A single stall of 0.3 s on all disks had the same effect, because that write remained their only measurement.

An unknown median now excuses nothing, and a server forgets a speed that its WAL has since exceeded for 2 s. The eviction comes after 1.4 to 1.8 s in both cases.

**Cost:** if equal disks are idle enough to be unmeasured, a first checkpoint that stops the job for a second can evict its server, as in 0.5.0.
A stall can still lower the measured speed to about the WAL's rate.
