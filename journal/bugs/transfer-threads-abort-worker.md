# A worker under a 512 MiB data limit aborts on small remote files

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_reassignment.py::test_worker_with_a_data_limit_reads_many_remote_files`

Up to 128 transfers each had a thread, whose stack of 8 MiB counts against `ulimit -d`. A process now has one
transfer for each 32 MiB that it may still use at its first transfer.

**Cost:** fewer requests at once with under 4 GiB of free memory.
