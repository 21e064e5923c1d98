# The wheel cannot be imported in a conda environment whose libstdc++ is older than the system's

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the client fixes
- **Test:** `tests/cluster/deployment/test_wheel_requirements.py::test_module_needs_no_newer_libstdcxx_than_that_of_gcc_11`

A regression from [wheel-loads-system-libstdcxx](wheel-loads-system-libstdcxx.md), since which the environment's libstdc++ takes
precedence over the system's. Undoing that would break conda's Arrow in every current environment, so it stays.

Only `std::condition_variable::wait` needed `GLIBCXX_3.4.30`, in spotps and in Debian's spdlog, which the wheel bundles.

**Fix:** bundling binds each file to that function's earlier version, which differs only under `pthread_cancel`. The bundled module imports with
conda-forge's libstdc++ 11. A wheel that is built with GCC 13 or later has other requirements, and keeps them.

**Cost:** none.
