# A job that cannot fit etcd is accepted, or its refused transaction is repeated forever

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the review of the fixes to the commit log
- **Test:** `tests/cluster/coordinators/test_etcd_limits.py::test_job_beyond_a_limit_is_refused`

A job whose history could never fit etcd's quota ran until it paused at 1.5 GiB. It is now refused at its submission if
even the shortest encoding exceeds 2 GiB. A job that may fit is accepted, and pauses if it does not. Unfinished jobs of
earlier releases are not checked.

The log writer took every error for an outage. With an existing etcd that has a lower `--max-request-bytes`, it repeated
a job's first transaction while the cluster served nothing else. It now ends its term at once, and lowers its limit for
specifications, batches and truncations, so that the submission is refused with the reason. A refusal for lack of space
or permission is still repeated, because an operator can lift it.

**Cost:** a job with a huge `--clocks` that was meant to run until its cancellation needs a smaller one.
