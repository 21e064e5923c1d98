# Losing the reader of a large remote gzip file stops the job for as long as it had been reading

- **Status:** open
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the history
- **Test:** `tests/cluster/test_reassignment.py::test_lost_reader_of_a_long_gzip_object_is_replaced_in_time`
- **Known issue:** Losing the reader of a remote gzip, zstd or multiline CSV file of several GB stops the job while another worker decodes it from its start.

A remote compressed file has no seek points, so the next reader decodes it from its first byte: 23 to 26 s for 55%
of 7.8 GB. A fix must pass the decoder's state on with the seek hint, or keep a second reader level with the first.
Not yet tried.
