# Models in the bucket

## Problem

`--output s3://...` wrote to a local directory called `s3:`. S3 has no rename, and 6.4 GB through one
submitter took 18-20 s on the fleet.

## Decisions

**Order.** Parts, quality gate, report, the log record "publishing started", the manifest with
`If-None-Match: *`, the record "exported". A cancel before the first record leaves no model. A retried
conditional write can get 412 from its own first try, so the result is not trusted either way: the
submitter reads the manifest back and compares job IDs. MinIO 2025-01-20 honours the header.

**Names.** Job ID and server incarnation are not enough. One incarnation can upload a shard twice, for
two submitters, and row order differs after a catch-up, so a delayed first upload would break the second's
checksum. Each upload adds a random number. Unused parts are deleted only after the manifest exists; until
then another submitter may publish them.

**Parts beside the manifest.** A separate `parts/` prefix would keep a rejected model out of `model/`
altogether, but a copy of `model/` would no longer be a model. Locally the directory is still renamed,
because scripts test for `model/`.

**The gate does not download the model.** That would bring back the transfer through one machine. It
collects the keys of its rows in an extra pass and asks the servers for those records. A pull would not
do: it returns initial values for absent keys and ignores admission and expiry. S3 verifies each body's
SHA-256, and the submitter each part's size. One run of `benchmarks/model_lifecycle --bucket-url` with 40M rows
and 1M validation rows, on a loaded machine with MinIO and all files in memory: export 0.64 s against 0.54 s
locally, evaluation 0.81 s against 0.31 s.

**Servers use their own credentials**, and refuse a URL that they resolve to another endpoint than the
submitter does. Otherwise a server without `AWS_ENDPOINT_URL_S3` would send the model to whoever owns that
bucket name on AWS.

**Multipart uploads send part 1 last**, because the NumPy header holds the row count, which admission
decides. A writer buffers at most 32 MiB.

**No AWS SDK.** Debian 12 has no C++ SDK for S3, and libcurl already signs. The credential chain was checked
against botocore 1.43's source and its service descriptions. libcurl 8.14 refuses to sign with
`CURLOPT_PATH_AS_IS`; a URL parsed with `CURLU_PATH_AS_IS` keeps `/../` in keys on 7.88 and 8.23 alike.

**Long file lists** are compressed, and above 512 KiB stored in the output under their checksum. Splitting
them over etcd keys would need no shared storage, but the list is part of every log snapshot, and one
coordinator would send megabytes to each of 800 workers. 100,000 local files train exactly in 10 s.
