# Losing the reader of a large remote gzip file stops the job for as long as it had been reading

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_lost_reader_of_a_long_object_is_replaced_in_time`
- **Known issue:** A remote zstd frame of several GB is decoded from its start when its reader is lost, which stops the job. So is remote gzip or multiline CSV if the active coordinator is lost at the same time.

A remote compressed file had no seek points, so the next reader decoded it from its first byte: 23 to 26 s for 55%
of 7.8 GB. A reader now records a point every 64 MiB of text: the row, bad row and line counts, and the decompressor's
state. The worker reports it as a seek hint when training reaches it, and again to a new coordinator. In the original
script the unit waits 0.4 s, and `max_reassignment_seconds` is 2.6.

For gzip the state is ISA-L's, with the running checksum; a worker whose library has another layout ignores it.
zstd cannot export its state, so a reader resumes at the frame's start and skips the text without parsing it. The
`zstd` command writes one frame; the test's zstd case is expected to fail. A second reader for it is not yet tried.
Seek points are not in the commit log.

The earlier test's object had 21 MB of text, less than one interval. Its replacement has 200 MB and the same limit,
and also checks the model's counts.

**Cost:** a hint of some tens of KB through the coordinator for each 64 MiB of gzip text, at most 1 MiB in each.
