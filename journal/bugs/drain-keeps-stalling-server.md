# A drain never started while a server stalled

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test after 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::ADrainEndsAlthoughAnotherServerStalls`

One of three servers stopped for 0.6 s of every 0.9 s, and a drain of it or of another began before its eviction. `drain-server` had not returned after 40 s, and the job had 45% of its rate.

No replica moved while a server's score exceeded its peers', in the expectation of an eviction, and [the drain had turned evictions off](draining-server-is-never-evicted.md).
A draining server can now be evicted, and a drain waits at most 3 s for any eviction. With real processes both drains returned. The job had its full rate after that of the stalling server, and 46% after that of a healthy one,
which leaves no machine to replace the stalling server.

**Cost:** after those 3 s, a stalling server may have a shard's only synced replica until the copy ends. The draining server keeps its rows until then.
