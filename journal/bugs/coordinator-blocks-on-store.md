# A coordinator blocks on a read of the store, so a job with a hung unit never pauses

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the deployment
- **Test:** `tests/unit/models/unit_description_test.cc`

To name the hung unit's file, the coordinator read a long file list from `--output` in its event loop, retried for 120
s, and was deposed.

It now describes a unit's input only if the list is in the job's specification. No other code of the coordinator opens a
store.

**Cost:** with a list beyond about 15,000 files, that pause names the unit but not its file.
