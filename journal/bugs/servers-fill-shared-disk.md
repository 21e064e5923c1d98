# Servers that share a small disk can fill it

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an earlier benchmark
- **Test:** `tests/cluster/servers/test_server_saturation.py::test_servers_that_share_a_disk_do_not_fill_it`, `tests/unit/server/wal_limits_test.cc::OtherServersOnTheDiskLimitTheWalButNotTheRows`, `tests/cluster/servers/test_server_saturation.py::test_servers_pause_the_job_if_their_shared_disk_is_too_small`, `tests/cluster/servers/test_server_saturation.py::test_replicas_move_off_a_shared_disk_that_is_too_small`

Four servers with pushes of 300,000 keys shared one tmpfs, with one run for each size. The job finished with 400 and 200
MB. With 140 and 100 MB a server exited with "No space left on device". All of these are far below the `6R + 4 GiB` for
each server that the manual asks for.

Each server let its WAL take half of the free space, and kept the other half for checkpoints and for pushes that were already granted.
Servers on one disk counted the same free space.

A server now names its file system in its hello, and the coordinator tells it how many servers have that one. Its WAL limits
count only its part of the free space. On 140 MiB the job at full speed then passed 8 of 8 runs, with peaks of 108 to 115 MiB
in the four that were sampled; before, the two sampled runs reached 132 MiB and filled the disk.

That left two causes: grants stop up to three heartbeats after a limit is passed, and checkpoints started whether or not they fitted.
On a shared file system `DiskBudget` now admits each WAL entry and checkpoint against the server's part of the last measured free space.
A refused entry waits, stops the grants and starts checkpoints. If nothing can be written, the server reports that it is out of
disk space: its replicas move if servers on other disks have room, and otherwise the job pauses with that reason. A first attempt
also moved them within the full disk, back and forth, and 1 of 8 jobs had not paused after a minute.

| tmpfs in MiB, one run each | Before `DiskBudget` | With it |
|---|---|---|
| 60 | A server exits | Pauses |
| 80 | Pauses | Pauses |
| 100, 120, 140 and 200 | Exact | Exact |

A write that fails all the same, as when another process fills the disk between two measurements, still stops its server.

**Cost:** one field in `ServerHello` and `LogUpdate`. `N` servers on a disk with less than about `2N` GiB free write checkpoints more often.
A job pauses once a server's part cannot hold its next checkpoints, twice a stage and 1 MiB, although an idle server's part or a
quota for each directory may leave more. If replicas are being moved, the pause comes after up to 2 minutes.
