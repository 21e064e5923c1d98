# Servers that share a small disk can fill it

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** an earlier benchmark
- **Test:** `tests/cluster/test_server_saturation.py::test_servers_that_share_a_disk_do_not_fill_it`
- **Known issue:** Servers that share a nearly full disk can fill it and exit; the job continues once space is freed.

Four servers with pushes of 300,000 keys shared one tmpfs, with one run for each size. The job finished with 400 and 200
MB. With 140 and 100 MB a server exited with "No space left on device". All of these are far below the `6R + 4 GiB` for
each server that the manual asks for.

Each server lets its WAL take half of the free space, and keeps the other half for pushes that are already granted.
Servers on one disk count the same free space. No fix was tried: it needs the servers to know of each other's use of the
disk.

**Cost:** none, as nothing has changed.
