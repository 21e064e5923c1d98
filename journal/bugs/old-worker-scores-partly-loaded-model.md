# A worker of 0.5.0 scores a partly loaded `--init-model`

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/server/server_node_test.cc` (`RefusesALookupOfInitialRowsDuringTheLoad`)

During a rolling upgrade from 0.5.0, the initial model got the loss of a constant, and a regressed `dcn` model was published. No release has this bug.

**Cause:** coordinators assign validation chunks during the load, and a worker of 0.5.0 ignores `ChunkReply.are_rows_pending`. Servers answered its lookups with zeros for the missing rows.

**Fix:** a server refuses a lookup of the initial rows until the replica has applied the last load unit. The protocol now has version 6, so a worker of 0.5.0 cannot join either.
