# Credentials from one command

## Problem

`spotps init` runs before any machine exists, so its certificates cannot name hosts; they name
roles. etcd differs in two ways: it accepts every certificate of its authority, whatever the role,
and it verifies its peers' host names.

## Options

| Option | Result |
|---|---|
| One authority, with etcd's user authentication by common name | Must be enabled after each bootstrap, and a worker's certificate still completes the handshake |
| `spotps init --coordinators HOSTS` | Moving a coordinator needs new credentials everywhere |
| A second authority whose key is in the coordinator's directory (chosen) | Each coordinator issues a certificate for its own advertised name at start |

That key gives no more than a coordinator already has, which is full access to etcd. The main
authority's key is discarded, so nothing can issue another role later.

## `train --tls` is off by default

Loopback traffic does not leave the machine. TLS keeps other local users out, and costs encryption on
every pull and stage. A tiny job took 1.4 to 2.0 s with it and 0.7 to 1.3 s without (10 runs each, on
a loaded machine).

Since 0.6.0 the default keeps other users out too, without TLS; see [the owner of a local cluster](local-cluster-owner.md).

## Found by the tests

`spotps status` with a worker's credentials retried for 5 s and reported only a closed connection.
The refusal of an undecoded request has no request ID, and the client ignored it.
