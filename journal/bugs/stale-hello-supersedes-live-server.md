# A delayed hello of a dead process makes its successor exit

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** `simulate`, in two of 100,000 seeds
- **Test:** none; its seeds are in `tests/cluster/workers/test_simulation_seeds.py`, but no longer reach it
- **Known issue:** A server that has restarted at a new address during a network partition can exit with "another server named ... has started", although no other runs. Restart it, as the systemd unit does. This has only been simulated.

In seeds 47064 and 78712, a server sends its hello, loses power and restarts at another address. The network delivers the hello seconds later, after the successor's.
While the successor is cut off from the coordinator, the dead process is registered in its stead. `ServerSessions::check_server_name` then refuses the successor as superseded, and it exits.

In an experiment that restarted the server 3 s after that exit, both seeds passed.

A hello does not show that its sender still runs. A fix could require a reply on the session before a process replaces one at another address. That changes the registration protocol, and has not been tried.

Since the changes of 0.6.0, these runs differ and pass, although nothing has fixed the cause. The test needs new seeds or a scripted scenario.
