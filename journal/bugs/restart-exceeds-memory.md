# A server that ran within its memory aborted at every restart

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_memory.py::test_server_whose_rows_fill_its_memory_replays_a_larger_wal`

With 72 MiB of rows, 550 MiB of WAL and a limit of 600 MiB, every restart ended in `std::bad_alloc`. The recovery read
the whole WAL before it applied any slice.

It now loads the checkpoints, and then applies the WAL in chunks of about 4 MiB. The streams write several segments at
once, so it merges them by log index, and it stops reading while the compute threads have a backlog. The slices of a
replica that cannot advance are copied out of their entries, so that they do not keep the others in memory. Stages that
arrive meanwhile have [a smaller budget](catch-up-memory-deadlock.md).

That alone failed: with 51 MiB of rows the process still reached 161 MiB, and 206 MiB with a single malloc arena,
because the aligned read buffers fragmented the heap. Large blocks are now mapped separately during a recovery, which
gave 111 MiB, against 89 MiB before the kill. Under `RLIMIT_DATA` a server uses one arena, because an arena's peak
counts against that limit for good.

The conversion of 0.1.0 and 0.2.0 files had [the same mistake](upgrade-conversion-exceeds-memory.md).

**Cost:** one thread reads the WAL instead of four, after the checkpoints instead of beside them; applying now overlaps
with reading. With 450 MiB of WAL on each of three servers, commits resumed 1.3 s after a kill.
On a loaded machine a restart takes [about 1.4 times as long](interrupted-replay-starts-again.md) as in 0.3.0.
