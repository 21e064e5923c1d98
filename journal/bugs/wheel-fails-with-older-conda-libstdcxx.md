# The wheel cannot be imported in a conda environment whose libstdc++ is older than the system's

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the client fixes
- **Test:** `tests/cluster/test_wheel_requirements.py::test_module_needs_no_newer_libstdcxx_than_that_of_gcc_11`
- **Known issue:** In a conda environment with libstdc++ 11, the wheel fails to import with "GLIBCXX_3.4.30 not found"; update `libstdcxx-ng`.

A regression from [wheel-loads-system-libstdcxx](wheel-loads-system-libstdcxx.md), since which the environment's libstdc++ takes
precedence over the system's. Undoing that would break conda's Arrow in every current environment, so it stays.

Only `std::condition_variable::wait` needs the newer version. Binding the module to the older symbol would not suffice, because
Debian's spdlog, which the wheel bundles, needs it too. The test checks that requirement, not an import.

**Cost:** none.
