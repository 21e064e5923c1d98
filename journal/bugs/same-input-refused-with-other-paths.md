# A resume with other paths is refused although the input is the same

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the fixer of the jobs, from a tester's lead
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_moved_input_resumes_the_job`, `test_job_with_two_paths_of_a_file_finishes_with_another_output`, `test_job_that_has_inherited_less_finishes_with_another_output`

A command with another `--output` or `--data` is planned anew and compared with the job. Three such commands exited with 6.

- Files were compared by path, so moved input was other input. A local file now counts as moved if it has the same name, `NAME=VALUE`
  directories and hash of all bytes. A file of which an earlier release has recorded no such hash cannot be verified, and is still refused.
- Release 0.3.0 kept each path of a linked file, and a new plan [keeps one](file-read-twice.md). Both lists are now compared without duplicates.
- A new plan inherits settings from `--init-model` that release 0.2.0 did not record. The comparison now takes the job's inherited settings, as
  it does for the job's own command.

**Cost:** a resume hashes each moved file once more.
