# Servers that share a small disk can fill it

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an earlier benchmark
- **Test:** `tests/cluster/test_server_saturation.py::test_servers_that_share_a_disk_do_not_fill_it`, `tests/unit/server/wal_limits_test.cc::OtherServersOnTheDiskLimitTheWalButNotTheRows`
- **Known issue:** Servers that share a disk with less free space than their checkpoints and half a second of pushes can fill it and exit; the job continues once space is freed.

Four servers with pushes of 300,000 keys shared one tmpfs, with one run for each size. The job finished with 400 and 200
MB. With 140 and 100 MB a server exited with "No space left on device". All of these are far below the `6R + 4 GiB` for
each server that the manual asks for.

Each server let its WAL take half of the free space, and kept the other half for checkpoints and for pushes that were already granted.
Servers on one disk counted the same free space.

A server now names its file system in its hello, and the coordinator tells it how many servers have that one. Its WAL limits
count only its part of the free space. On 140 MiB the job at full speed then passed 8 of 8 runs, with peaks of 108 to 115 MiB
in the four that were sampled; before, the two sampled runs reached 132 MiB and filled the disk.

Still open: grants stop up to three heartbeats after a limit is passed, so a faster machine can fill the rest, and that case
of the test may fail. The rows' limit still counts all of the free space, because a server without replicas, or a quota for each directory,
would otherwise pause a job that fits.

**Cost:** one field in `ServerHello` and `LogUpdate`. `N` servers on a disk with less than about `2N` GiB free write checkpoints more often.
