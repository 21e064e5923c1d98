# Servers ran out of memory while converting a job of 0.1.0 or 0.2.0

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the operator's tools
- **Test:** `tests/simulation/file_conversion_test.cc::LargeFileConversionDeathTest.ConvertsAWalThatExceedsTheFreeMemory`

With 68 MiB of rows, 475 MiB of WAL and a limit of 600 MiB, every server ended in `std::bad_alloc` at every start after
the upgrade. The conversion kept each committed slice of the WAL in memory, as [the recovery](restart-exceeds-memory.md)
once did.

It now scans the WAL in chunks of 4 MiB and keeps each slice's file, offset, size and checksum. The replay of a shard reads
its slices again, one at a time.

**Cost:** the slices that no checkpoint covers are read twice. The index takes 40 bytes for each slice, in a hash table.
