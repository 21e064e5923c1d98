# A frozen embedding loses its rows to `--expiry-runs`

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_frozen_embedding_keeps_the_rows_that_it_reads`

Two warm starts that trained only the head published 0 of 64 rows, although every unit read them. Only an update renews a row, and since
[freezing works](frozen-embedding-is-trained.md), a frozen module sent none. A module that runs only under `no_grad` had this in 0.3.0 too.

**Fix:** if no lookup of a module has a gradient in a training unit, each pushes zeros, which change no value under any optimizer and count towards
admission. An assignment, as `Dense` uses, would admit every key. Beside a trained lookup, one without a gradient still pushes nothing, so
scoring candidates creates no rows.

**Cost:** a frozen embedding pushes [its keys](read-only-lookups-exceed-push-limit.md).
