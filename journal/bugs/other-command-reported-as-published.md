# A URL with another query counts as the same input

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_query_is_not_given_the_sealed_job`

The fingerprints dropped a URL's whole query, so `export?day=2` got day 1's sealed job if it answered 404, and day 1's published
model if the sizes were equal and the server sent no version.

`identify_location` now drops only the parameters that sign a URL. A resume compares the command's URLs with those in the job's
manifest, which every release has stored. A model records the queries in a new `details-fingerprint`; the old fingerprints are
unchanged, so a model of 0.3.0 is recognized on what it recorded. The same applies to `--validation`.

**Cost:** an added key in `job_settings`. A credential in a parameter of another name, such as `token`, cannot be renewed on a
resume. If a sealed job's long file list is lost, and its URLs have selecting queries, it needs its input.
