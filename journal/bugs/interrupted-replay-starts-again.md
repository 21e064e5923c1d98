# Nothing commits while all servers are killed more often than they can replay their WAL

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** `large_updates` of `tools/check-history`
- **Test:** `tests/cluster/servers/test_repeated_restarts.py::test_interrupted_replays_of_the_wal_accumulate`; its case with shorter runs is expected to fail
- **Known issue:** If all servers of an overloaded machine are killed every few seconds, their replays accumulate, but commits have stopped for up to 47 s.

The scenario kills all four servers every 4.1 s. At 6a26d0f6, three concurrent clusters on 5 cores of an overloaded machine all missed its limit of 10 s:
after the resume, the clock stood still for as long as the kills lasted, up to 105 s. Alone on 9 shared cores, two bounds passed and one stalled for 10.1 s,
also at the resume.

**Cause:** a replica serves no pull and writes no checkpoint until the whole WAL is replayed, so a kill discards the replay's work. In the test, six restarts
that each read half of a WAL of 121 MiB neither shortened it nor led to a commit, in 0.3.0 too. Every complete recovery ends with checkpoints, so in
the scenario's first 53 s no WAL exceeded 153 MiB. But a slow job outlasts the first 105 s of faults. Its WAL then grows until a regular checkpoint, after
60 s or at least 512 MiB, and the kills begin again with the resume.

Two concurrent clusters on 3 cores confirmed that. With the bound 1, two servers held all shards and 617 MiB of WAL each at the resume. They wrote no checkpoint
and released no segment for 50 s, and the clock stalled for 57.1 s. With the bound 0, the WAL stayed within 203 MiB and the longest stall was 5.0 s. The checker
found no violation other than the delays.

[The replay within bounded memory](restart-exceeds-memory.md), which reads one chunk at a time, has made this likelier. These are the seconds from the kill
of four servers to the fourth commit, with 434 MiB of synthetic WAL each. The pairs of runs alternated on one machine with a varying load.

| Release | Seconds | Peak memory of a server |
|---|---|---|
| 0.3.0 | 1.7, 3.6, 2.6, 3.0, 2.6, 1.7, 1.8 | 516 to 537 MiB |
| 0.4.0 | 2.9, 8.5, 3.8, 3.5, 2.5, 2.2, 1.7 | 90 to 102 MiB |

The earlier replay was not restored: with it, a server that had run within its memory could never restart.

In both releases the kills also move replicas, sometimes because the coordinator notices one loss before the others. With three clusters on 5 cores, each had
all 48 shards on two servers at some time in the first 53 s, which doubles the work of their recovery.

**Failed attempt:** the replay syncs a segment again for each chunk. Without any such sync it took 2.7 and 2.3 s, against 2.2 and 1.7 s.

**Partial fix:** the replay writes checkpoints and releases the segments that they cover, once those are the size of the rows and at least half a segment. It waits for them only
if twice as much has been replayed. The threshold then grows fourfold, so an uninterrupted replay has few such rounds. A recovering replica applies no batch beyond the last one
that a WAL entry has confirmed, so that a restored log cannot enter a checkpoint before the conflict is found.

**Cost:** up to three more rounds of checkpoints in the replay of a full WAL. Kills that are more frequent than the loading of the checkpoints, twice their size in WAL and one such round still stop a job.

`large_updates` ran with its three bounds, two clusters at a time on 4 cores of an overloaded machine. With a first threshold of twice the rows, two bounds passed and the bound 3 stalled for 42 s after
the resume, while other tests shared those cores. With the present threshold and without those tests all three passed, with stalls of at most 4.1 s. One run each, so the threshold's part in that is not established.

**What remained:** the test passed three of four runs. In the fourth, the first segment was released and the second was not: it was interleaved with segments of the other two streams,
and its checkpoints had just started when the 60 MiB of that restart had been read.

**Fix:** a restart [skips the part of each segment](../incremental-checkpoints.md#interrupted-replays) that the checkpoints cover.

After the fix, one of three runs of `large_updates` on an overloaded machine [still stalled for 12.1 s](../independent-check-of-0.5.0.md#finds), over three starts.

On an idle 32-core machine, with six clusters at once, all three bounds passed with two seeds at `7e11a44d`; the longest stall was 3.5 s. What remains needs a machine
on which a restart takes longer than the interval between the kills.

With [paced checkpoints](../transfer-rates.md#pacing-the-checkpoints-of-new-replicas), `large_updates` ran unchanged on 4 cores of a shared machine. No run had a wrong value. Both failures were at the resume,
while other jobs used the same cores:

| Bound | Machine's load | Longest stall, s |
|---|---|---|
| 0 | 130 to 250 | **46.8** |
| 1 | 130 to 250 | 3.2 |
| 3 | About 250 | **34.6** |
| 0, without those jobs | About 105 | 5.9 |
| 3, without those jobs | About 80 | 2.5 |

The first two ran before shards without a synced replica were exempt from the pacing. A server holds its rows in memory, so no pull is answered before a whole replay; the expected failure shows that limit.

[A faster replay](../replay-time.md) shortens the restarts that the kills must leave time for. It cannot remove that limit: the expected failure kills a server after a 32nd of its WAL, which is less than its rows. Serving pulls before the rows are loaded would need rows on disk.
