# `recover --lost` accepts running coordinators that have other credentials

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** a tester of the operations
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_recover_requires_an_operator_and_a_silent_machine`

Certificates were replaced one machine at a time. The first coordinator advised `recover` for its running peers, the
command accepted them, and their commits were discarded. Every error counted as silence.

A refused handshake, or a reply in another protocol, now shows that the machine runs. `recover` refuses it, and the
supervisor neither honours a declaration for it nor gives that advice. That includes [TLS on only one
side](missing-credentials-time-out.md).

**Cost:** none.
