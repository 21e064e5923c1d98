# A warm start replaces a stored Dense row of zeros by the worker's initial values

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_stored_zeros_replace_the_initial_values`

A counter that had reached 0 started again from its constructor's value every night. Because a pull may return only some shards'
rows of the first commit, `Dense` took a row of zeros in the first clocks for an absent one. That also missed absent rows with
`initial_stddev`, and a first commit in a later clock.

Only the header now says whether the rows exist. A pull's reply names the last log entry that it may include. Once a worker has
seen the header, it makes all its later pulls include that entry (`WorkerSession::require_observed_commits`), and pulls again.

**Cost:** two more round trips in a worker's first unit, and a field in `PullReply`.
