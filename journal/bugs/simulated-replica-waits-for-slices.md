# A returning server waits for the reply to a lost slice request

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** `simulate`, in one of 100,000 seeds
- **Test:** `tests/simulation/restart_test.cc` (`ALostSliceRequestIsRepeated`)

In seed 93305 a server returned with an old disk, and asked the log-only holder for the slices of six shards. The network dropped one request. The other five shards were reported
as unrecoverable, but the coordinator waits for a verdict on all six, so no shard was copied before the restart's timeout.

**Cause:** only a whole connection timed out, and the repeated requests of the five shards kept it active. The replay's discarding of slices had no part in it.

**Fix:** a request is repeated once its source has answered a later one and the reply timeout has passed. It has only been simulated; TCP loses no single message.
