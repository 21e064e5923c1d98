# A burst of long rows with new keys pauses an `fm` job for good

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/test_input_limits.py::test_burst_of_new_keys_trains`
- **Known issue:** About 15 million distinct keys in one unit pause an `fm` job at every resume.

With 15 million distinct keys in one unit, its keys and updates exceed the 240 MiB of a push. A run is halved only down to one unit, so every resume
pauses there. The test meets the 256 MiB of a pull first, and needs a few gigabytes. No fix was tried. **Cost:** none.
