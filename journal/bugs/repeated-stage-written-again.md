# A repeated stage was written again, behind all later ones

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the developer of the servers, in the scenario of [large-fleet-failover](large-fleet-failover.md)
- **Test:** `tests/unit/server/retained_pulls_test.cc::RetainedPullsTest.RepeatsDuringAndAfterTheWriteAreNotWrittenAgain`

With 800 workers on saturated disks, two traced runs reported reassignments of 11.1 and 10.7 s although no worker was lost.

A worker repeats a stage after 4 s, and ignores the first request's answer. The server wrote the repeat to its WAL again if it arrived after
the first write, or had the keys that the first request omitted. That doubled the load of a saturated disk, and later pushes overtook this one.
The scheduler took that as proof that the worker was cut off, and counted a reassignment from the start of the push.

A server now remembers the stages that it has acknowledged, by attempt and map version, until the attempt is decided. It answers a repeat at once.

**Cost:** a lookup and an insertion in a hash set for each stage, on the path of `benchmarks/main_job`.
