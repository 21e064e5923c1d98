# A new server at a running server's former address never joins

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_default_server_names.py::test_new_server_joins_at_the_former_address_of_another`
- **Known issue:** Without `--name`, a new server at a running server's first address gets the same name and silently never joins.

- **Trigger:** a server without `--name` restarts at another address, and keeps its first address as its name. A server with an empty
  directory then starts at that first address.
- **Actual:** the new server logs only that it listens. `submit --servers 4` still showed "3 of 4 have started" after 30 s, with four running.
- **Cause (from reading):** since [new-name-deletes-shards](new-name-deletes-shards.md) was fixed, an address is no longer a unique name, but
  it is still the default. `ServerSessions::register_server` leaves the second session waiting without a message.
- **Runs:** 2 of 2. **Controls:** an unused address passes, and so does release 0.3.0 with the trigger.

No fix was tried. **Cost:** none.
