# After a replaced server returns, one pause of its replacement makes both exit

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_replacement_survives_a_pause_after_the_replaced_server_returns`

A server was paused, a replacement started under its name at another address, and the old process continued. It waited without
a message. After the replacement was paused for 2 s, both exited with "another server named b has started", and the job on two
server machines stopped, in 3 of 3 runs. With the old process killed, the job continued in 2 of 2.

`ServerSessions::register_server` gives the name to the waiting process as soon as its holder is lost. Each process then reads the
other's start in the log, and `check_identity` ends it.

The coordinator now refuses a process that has joined the job if its name has since been registered at another address.
That process exits at its return, with the same message.

**Cost:** none.
