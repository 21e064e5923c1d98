# A simulated server keeps a file after its job has ended

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** `simulate`, in five of 100,000 seeds
- **Test:** `tests/cluster/workers/test_simulation_seeds.py::test_servers_delete_the_files_of_an_ended_job` (expected to fail)
- **Known issue:** In 5 of 100,000 simulated runs, a server keeps a file after its job has ended. This has only been simulated.

The cause has not been traced. All five seeds have faults of server names. The simulation's renamed disks have lately begun to write `server-name`, so the file may be its temporary copy, and no file of a job.
