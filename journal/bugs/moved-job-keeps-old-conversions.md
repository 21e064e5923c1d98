# A moved job reads its converted files from the old `--output`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of restores](../review-of-restores-0.6.0.md)
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_compressed_input_is_converted_again_in_another_output`, `tests/cluster/snapshots/test_shared_files.py::test_custom_job_takes_its_converted_validation_along`

A job with local compressed `--data`, or a custom job with compressed `--validation`, moved to another `--output`. It paused once the old one was deleted.

**Cause:** A file was converted again only if its conversion was already lost, and a converted validation file was assumed to be in the present output.

**Fix:** A command that moves an unsealed job converts every such file again. A validation file whose source is gone is copied.

**Cost:** One more conversion for each move. A training file whose source is gone is still read from the old output.
