# A custom job with gzip `--validation` in a bucket pauses after its training

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_pinned_validation.py::test_custom_workers_need_no_local_conversion_of_gzip_validation`

Every validation unit failed on a file under `converted-validation/`, which only the submitter's machine had. No command finished the job.

**Cause:** the validation manifest was made as for a built-in model, whose submitter reads it, so remote files were converted on the submitter's disk. The copy in the bucket left converted files out.

**Fix:** a custom job's workers stream remote validation files, as they do those of `--data`. A local file is still converted, and that conversion is copied to an S3 `--output`.
If the file list of an earlier release's job is lost, it is planned again with that release's conversions.

**Not changed:** local compressed `--data` with an S3 `--output` is converted into the work directory, which the workers must share, as they must share local input.
