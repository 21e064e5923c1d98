# Slice format and the client's encoding

## Problem

Every pulled key crosses the network once, and every pushed key and value twice, and then goes to two
write-ahead logs. The goal of 116M keys/s on 16 cores leaves 138 ns of CPU for each key, over the
worker, three row lookups on the servers, the kernel and etcd.

## Format

- A slice is one shard's part of a request, not one server's. A map change then restages the same
  bytes, one checksum serves both replicas, and a server stores what it received.
- Keys take the narrowest common number of bytes: 5 for Criteo keys, 6 for CSV hashes. A key is one
  unaligned load and a mask, so a server can prefetch ahead at any index. With a bfloat16 value a
  Criteo key takes 7 bytes instead of 12.
- Not built: sorted, delta-coded keys. A shard's 260 keys of a 25,000-key unit would save about 8 bits
  each, for a sort on the worker and a serial decode on the server.

## Encoding time

`build/client_encoding`, microseconds per unit on one Zen 5 core, best of 200 rounds, lower of two
runs. The machine was busy, and the worse run was up to 1.9 times slower.

| Version | 1,000 keys, 288 shards: pull, `update_pulled`, `update` | 25,000 keys, dimension 1 | 25,000 keys, dimension 16 |
|---|---|---|---|
| A buffer for each shard | 27, 37, 45 | 66, 60, 210 | 64, 2110, 2528 |
| One buffer for the request | 13, 18, 23 | 56, 47, 202 | 57, 254, 2488 |
| And raised heap thresholds | 18, 21, 32 (noise) | 55, 51, 208 | 58, 261, 466 |

- Three allocations for each shard were half the time of a small unit.
- The surprise was dimension 16. `spotps` sets malloc's thresholds in `main`, but a user's program
  does not, so glibc gave the 1.6 MB buffers back after every unit and the kernel faulted them in
  again. One buffer fixed `update_pulled` only by luck of its sizes. Calling `mallopt` from a library
  would override the program's own settings. Freeing one untouched 31 MiB block makes glibc raise the
  thresholds by its own rule, and does nothing if the program has set them. A buffer pool would not
  cover the transport's and NumPy's buffers.
- Summing duplicates costs 6 ns for each unsorted key; ascending keys skip it. That is under 5% of
  the budget, so Python has no `update_pulled` and its promise of distinct keys.

With `update_pulled`, encoding and decoding take 5 ns for each key at dimension 1 and 18 ns at
dimension 16. In profiles of `benchmarks/pull_push` the workers, kernel included, had 17-20% of the
samples, etcd 16% and the servers 63-67%, so further work went to the servers.

These buffers are in the cache; in a real run they are not. [pull-push.md](pull-push.md) has the changes for that case.

## Memory

An idle worker was 20.7 MB resident, of which 18.2 MB were pages of shared files. About 4 MB came from
libcurl's 30 dependencies, so it is now loaded at first use. With TLS a worker then took 18.3 MB, and
20.6 MB (4.4 MB private) with connections to 24 servers, at about 95 kB each.

## Result

At commit b2907e3 on a quiet 16 cores, dimension 1 reached 46M keys/s at 240-270 ns of CPU for each key,
and dimension 16 reached 12M. That misses the goal of twice tuned ps-lite (58M and 29M keys/s, measured
on another machine, without replication or a disk). Python reached 93% and 98% of C++.

TLS added about 140 ns for each key at dimension 1, or 4 ns for each byte sent, far more than AES-GCM
needs. Asio's TLS stream makes a system call and a pass through the event loop for each 16 KiB record.
The next thing to try is OpenSSL on memory buffers, with many records in each system call.

## Pull + push on an idle Zen 3 machine, before the server's network thread

Median of three runs in M keys/s, for dimensions 1 and 16: C++ 46.2 and 12.3, Python 43.0 and 12.1, TLS
29.6 and 6.1, and with the files on tmpfs 41.3 and 13.1. So the disk was not the limit; the servers took
two thirds of the CPU time.
