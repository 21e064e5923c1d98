# A job waits for server names that were used only briefly

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** `simulate`, in three of 100,000 seeds
- **Test:** none; its seeds are in `tests/cluster/workers/test_simulation_seeds.py`, but no longer reach it
- **Known issue:** If servers restart under other names during a job, all replicas of a shard can move to those names. After the original names are restored, the job waits until a server restarts under the name that holds the shard. This needs data directories that record no name, like those of release 0.3.0, and has only been simulated.

In seeds 27672, 75892 and 83773, all servers restart under new names. Those that lost power are not yet declared lost, so the coordinator replaces the replicas of the others one at a time.
A renamed server finds the shard's files on its disk and syncs, and the shard's last original holder is then replaced too. When the original names return, every holder of that shard is lost, and the coordinator does not ask other servers for its files.

The files are kept. In an experiment, one server restarted under the holder's name a minute after the faults stopped, and all three seeds passed, with the check of the export.

A data directory that records its name refuses another `--name`. The simulation bypasses that check. No fix has been tried.

Since the changes of 0.6.0, these runs differ and pass, although nothing has fixed the cause. The test needs new seeds or a scripted scenario.
