# A process plans with more memory than `memory.high` allows

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of the code of 0.5.0
- **Test:** `tests/unit/base/free_memory_test.cc`

The free memory counted only `memory.max`. It now takes the lower of the two limits. This was found by reading, and is tested only with a mock of the cgroup files. **Cost:** none.
