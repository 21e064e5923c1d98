# A failover soon after the standbys moved to new IP addresses took over 10 s

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/client/worker_session_test.cc::CoordinatorLinkTest.ReplacesIdleConnectionsToMachinesThatAreGone`, `tests/unit/net/tcp_transport_test.cc::TcpTransportTest.AbortsAConnectionOnlyIfThePeersKernelIsSilent`

Both standby machines disappeared silently and returned under their names at new IP addresses. When the active machine was
lost 5 s later, commits stopped for 10.4 to 10.8 s. Workers and servers keep idle connections to the standbys, which TCP
keepalive ends only after 30 s. The hello went into such a connection, and was repeated after more than 6 s.

A shorter timeout would make a whole fleet repeat its TLS handshakes with a coordinator that is only busy. So the link asks
the kernel instead: if a hello on a reused connection has no TCP acknowledgement after the suspicion timeout (0.9 s for a
worker, 0.5 s for a server), it is sent again at once on a new connection.

**Cost:** one more handshake if a lossy link drops a hello and its retransmissions for that long.
