# The packaged worker cannot write predictions to a shared directory

- **Status:** fixed
- **Severity:** 3
- **Area:** Packaging
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_packaged_worker_may_write_outside_the_system_directories`

`ProtectSystem=strict` makes the whole file system read-only. The worker's unit now has `full`, which protects `/usr`, `/boot` and `/etc`. It was not run under systemd.

**Cost:** the worker may write wherever the user `spotps` may, except in the data directories of the other units. A drop-in with `ProtectSystem=strict` and `ReadWritePaths` restores the limit.
