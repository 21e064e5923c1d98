# Small servers limit the attempts that are still computing

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the [review of the servers](../review-of-servers-0.5.0.md)
- **Test:** `tests/cluster/servers/test_admission.py::test_small_servers_let_all_workers_compute_at_once`

An attempt counts from its grant, with every key as new, because all attempts may push at once. With 16 workers, 4 s of emulated compute
and updates of 10 MB to the same rows, the time after the first commit was (single runs):

| Three servers | 0.4.0 | Now |
|---|---|---|
| 400 MiB of memory each | 14.9 s | 30.0 s |
| One file system with 800 MiB free | 14.1 s | 26.6 s |

A limit by the measured growth of the rows was not built: admission reserves the worst case, so two servers could each admit another attempt and
wait for the other's. **Fix:** [permits for large pushes](../admission.md#permits-for-large-pushes) replaced the limit on grants.
