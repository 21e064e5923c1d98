# A unit reads a `Dense` buffer whose parts come from different commits

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_dense_reads.py::test_buffers_are_read_as_of_one_commit`; `tests/cluster/clients/test_dense_state.py::test_version_3_model_loads_and_warm_starts_a_job`

Four workers permuted a buffer of 1,000 values, and published 465 to 758 distinct ones. A pull may return two shards as of different commits, and
[the earlier fix](dense-torn-buffer-value.md) put the rows into one shard only if a single value was wider than a row.

**Fix:** all buffer rows of a `Dense` are in one shard. That is version 4 of its format; version 3 loads, and a warm start converts it.
A unit that reads `--init-model` reads that model's header again, because its version may differ.
Pulling again until a checksum matches was not built: every commit changes a `BatchNorm`, so a large fleet could retry without end.

**Cost:** one shard serves all buffers of a table. A converted table keeps its version 3 buffer rows unless they expire. Earlier releases refuse version 4.
