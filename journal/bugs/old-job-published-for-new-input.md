# A command with other input is given an unfinished job of 0.1.0

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_other_compressed_input_is_not_given_the_job`

0.1.0 stored no fingerprint of its command, and no source of a converted file. Any converted file counted as a match, and
`--init-model` was not compared.

`job_without_fingerprint.cc` now compares all that 0.1.0 recorded. The name of a conversion is a hash of its source's path, size and time, so
it is computed for each listed file, and the source is then stored in the manifest and checked like any other. For a deleted
source the conversion's footer has the path. A file that was rewritten in place is refused, and so is another warm start.

**Cost:** none.
