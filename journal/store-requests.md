# One policy for requests to a store

Each caller had chosen its own retry timeout: 3, 4, 25, 30 or 120 s. So 6 s of status 503 failed a
night at its start. Two 429 replies from the metadata service were taken for "not on EC2". One
rule for stalls (1 KB/s for 10 s) aborted every slow CompleteMultipartUpload, and accepted a download
at 4 KB/s. Under throttling, 128 threads backed off independently, and one failure discarded a unit.

## Design

`retry_request` owns the timeout, the limit on requests in flight and the thresholds for slow attempts.
Credentials are loaded inside an attempt, so they need no loop of their own.

- **The timeout counts time without progress.** A mistyped endpoint now takes the whole timeout to fail.
  It cannot be distinguished from an outage, so a warning after 2 s replaces the early failure.
- **A throttled request keeps its slot for up to 400 ms of its backoff.** A limit on concurrency alone
  does not limit the rate at a store that rejects within 1 ms. Keeping the slot for the whole backoff
  would let one failing object block the others. Neither alternative was measured.
- **Slow is relative to the host's recent requests**, and each repetition doubles the time allowed.
  A uniformly slow link thus costs a logarithmic number of new connections.
- **A metadata service that accepts the connection and sends nothing is ambiguous**: a container with a
  hop limit of 1 sees that too. The request goes out anonymously, and only a 403 is retried.

Two workers read 200,000 shuffled synthetic rows from a loopback mock that accepts 14 requests a
second. One run each, on a loaded machine; the parts of the policy were not measured separately.

| | Result | Accepted requests | Rejected |
|---|---|---|---|
| `45bbe1d` | At clock 0 when stopped after 60 s | 806 | 32,888 |
| This policy | Finished in 11 s | 144 | 256 |

## Certificate authorities

Debian's libcurl has both a bundle and a directory, and caches the parsed bundle only if there is no
directory. The directory alone would miss an authority that was appended to the bundle. A shared
`X509_STORE` would require that libcurl uses the same OpenSSL as the program, which the wheel cannot
promise. So the two sources are tried separately, and each origin remembers which one verified it.
Client CPU time in ms for each of 100 sequential connections, with its request, one run each:

| The authority is in | `45bbe1d` | Now |
|---|---|---|
| The system's directory and bundle | 35.4 | 4.9 |
| Only the system's bundle | 35.5 | 4.8 |
| `AWS_CA_BUNDLE` | 39.1 | 4.6 |

## Conditional writes

Cloud Storage ignores `If-None-Match` on a write. Sending its own condition as well would not work:
its users report that it rejects a mix of `x-amz-` and `x-goog-` headers, and that it ignores
`x-amz-if-generation-match` on writes. Such a write is therefore signed as GOOG4. No cloud was available
to test that, so nothing is assumed: a condition is used only after a probe has received status 412.

## Export memory

An upload held two 16 MiB strings for each table, and every shard started at once. The buffers are now
mappings, a table's file is finished before the next starts, and uploads are admitted by measured free
memory. `MemoryBudget` was the first candidate, but it counts the row pool's unused extents as free,
and an upload cannot use those.

With 40 MiB free the export then succeeded, but a server could abort afterwards: deleting the job's
files starts up to 16 threads with 8 MiB of stack each. A pool that cannot start a thread now uses those it has.
