# With the wheel, conda's Arrow cannot be loaded after `import spotps`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the client fixes
- **Test:** `tools/check-wheel`

The wheel's libraries had a `DT_RUNPATH`, which disables the `DT_RPATH` of conda's interpreter. The system's older libstdc++ was loaded,
and Arrow failed with "GLIBCXX_3.4.31 not found". They now have a `DT_RPATH`.

**Cost:** `LD_LIBRARY_PATH` no longer overrides the bundled libraries.
