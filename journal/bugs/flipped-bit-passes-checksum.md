# One flipped bit passes the checksum, and the damaged log replaces both intact ones

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/stored_values_test.cc`, `tests/cluster/coordinators/test_damaged_values.py::test_flipped_bit_in_each_kind_of_value_loses_nothing`

The top bit of the last byte of `write_count` flipped in a lagging coordinator's tail. The varint then continued into the checksum's tag, and 1.5% of checksums are valid protobuf.
The value passed as an earlier release's, which has no checksum. Its write count was huge, so that log ranked first, and the other two were deleted: 108 acknowledged pushes were lost.

`parse_with_checksum` now always requires the checksum. A value without one is accepted only if its own contents show a release up to 0.3.0:

| Value | Evidence |
|---|---|
| Tail | A `format_version` below 4, and bytes that equal its serialization |
| History page | No `runs` |
| Base state | A term without a cluster ID. The tail's version cannot decide, because an upgrade keeps the base state until the next truncation. |
| Bootstrap record, `voter` file | None: only their checksummed forms are parsed |

A flip in the checksum's tag, which the unit test used to exempt, is now detected too. The test flips every bit of 300 logs.

**Cost:** none. Damage to a value that a release up to 0.3.0 wrote remains undetectable until the value is rewritten.
