# A server that restarted under another name deleted the job's only copies

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_identity.py::test_directories_without_a_recorded_name_survive_wrong_names`

Servers without `--name` restarted at new addresses, joined under new names, and deleted every checkpoint and WAL
segment of the shards that the map did not give them.

The data directory now records the name in `server-name`; a conflicting `--name` is refused. A directory of 0.3.0 with
job files has no record, and may be started under a wrong name, so it gets one only when its replicas are synced and it
has no other shard's files.

Such directories are protected by the rule for deletion. "The map lists two synced replicas" is not enough: one of them
can be this very disk under its former name. A shard's checkpoint and WAL segments go only if its two synced replicas
have also shown that they are other processes: a unit has been committed since this server joined, or both have been
placed since then. The second condition alone let four servers on swapped disks move a few shards and delete them, after
which no assignment of names was complete; it now applies only to a server that found no other shard's files at its
start.

The same mistake was in two more places. A replica that is added after the start could replace a newer checkpoint by one
of its empty rows. The conversion of 0.1.0 and 0.2.0 files deleted the originals of the shards that it did not convert.
The test also found [commit-without-intact-replica](commit-without-intact-replica.md).

Recorded names made a new conflict possible: a new server at the first address of one that has moved gets the same default name.
A server without job files and without `--name` now appends a suffix in that case. If the new one joins first, see
[default-name-taken-first](default-name-taken-first.md).

The simulation now swaps addresses and starts servers under wrong names. Under those, both replicas of a shard can be
replaced by servers that never sync and never return, so a shard now goes back to a retired replica in that case. One limit remains, for directories
without a record: if servers restart repeatedly under wrong names, some shards can sync under those and others not.
No file is deleted then, but neither set of names finishes the job.

**Cost:** one more file in the data directory. A returning server keeps the files of its former shards until the next
commit, and unconverted files until the job ends.
