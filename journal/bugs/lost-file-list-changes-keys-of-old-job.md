# A job of 0.3.0 on compressed files gets other keys after its file list is lost

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the developer of the input fixes, by reading the code
- **Test:** `tests/cluster/jobs/test_upgraded_input.py::test_lost_list_of_gzip_files_is_converted_with_the_schema_of_the_job`

A long file list is kept in `--output`. Once that was lost, the resume planned the input again and adopted that plan's converted files.
They had the new release's reading version and types, so a cell such as `-0` was trained under two keys, with exit status 0.

**Fix:** if the new plan's schema is not the job's, the files are converted again with the job's.

**Cost:** a second conversion in that case.
