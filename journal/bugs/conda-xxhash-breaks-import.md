# `import spotps` from the build directory fails beside conda's xxhash

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/deployment/test_wheel_requirements.py::test_module_needs_no_dispatch_functions_of_xxhash`

As in 0.3.0, the import raised "undefined symbol: XXH3_64bits_withSeed_dispatch". conda's interpreter selects its own `libxxhash.so.0`, which lacks the
functions that choose vector instructions at run time.

**Fix:** those are weak symbols, and the plain functions, which give the same values, replace them if they are absent.

**Cost:** one branch for each hash.
