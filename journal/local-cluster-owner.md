# Keeping other users out of `train`

## Problem

Another local user could [read and cancel a default job](bugs/known-loopback-is-unauthenticated.md). The owner's documented commands had to keep working:
`status` and `cancel` with only `--coordinators`, workers that are started by hand, and the dashboard in a browser.

## Options

| Option | Result |
|---|---|
| `--tls` by default | Not built. Every command would need `--credentials`, the browser a client certificate, and every pull and push encryption. |
| Unix sockets in `cluster/` | Not built. The fault tool cuts processes off by their IP addresses, and a browser needs TCP. |
| The peer's owner from `/proc/net/tcp` | Not built. Each lookup reads the whole table, which changes during the read. |
| The peer's owner from `sock_diag`, and TLS for etcd alone (chosen) | One exact lookup for each connection, and none for a message. etcd cannot check users, so it gets certificates. |

`train` sets `SPOTPS_OWNER_UID` for itself and its nodes. Standing clusters on loopback are unchanged, because their roles may run as different users.

Two replies of the kernel would admit a stranger. A socket that its process has closed can be reported as root's, so a reply without an inode is refused.
A lookup that matches no connection returns the listener on that address, so the ports of the reply are compared too.

The nodes also check the listener that they connect to, since any user can bind the port of a node that is down. The owner's own commands do not, unless they inherit the variable.

## Cost

These are medians and ranges of five alternating runs of the whole command, on 32 idle EPYC cores, before and after the change.

| Job | Before, ms | After, ms |
|---|---|---|
| `--model integer --clocks 2` | 470 (464-506) | 639 (609-694) |
| `--model integer --clocks 300 --workers 4` | 1,224 (1,151-1,318) | 1,431 (1,323-1,458) |
| `--model lr` on 20M synthetic rows of Criteo text | 1,959 (1,841-2,025) | 2,178 (2,042-2,239) |

So a command takes about 0.2 s longer, almost whatever its size. [A later change](train-start.md) regained about half of that or more. A fleet already uses TLS, and pays nothing.
