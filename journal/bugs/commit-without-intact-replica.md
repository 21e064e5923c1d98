# Units committed while both servers of a shard ran on the wrong disks

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the developer who fixed the deletion of shards
- **Test:** `tests/cluster/servers/test_server_identity.py::test_nothing_commits_while_both_servers_run_on_empty_directories`

Both servers of a shard started on empty directories, as when their volumes are not mounted, or on other servers' disks.
They acknowledged stages, and pushes that needed no further pull were committed. When the servers returned on their own
disks, as `status` advises, no disk had both the shard's rows and those slices, so the job could never continue.

The commit service checked only the replicas' machines. A commit now also waits until every shard has a replica that is
synced or, according to its server's report, has caught up.

**Cost:** after a restart of both servers of a shard, a push in flight waits for the recovery of one, and for up to 1 s
more until the worker repeats its request. The check runs once for each version of the shard map.
