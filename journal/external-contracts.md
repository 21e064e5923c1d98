# The code against the contracts of etcd, S3, the clouds and the file formats

## Problem

Mocks are written with the same assumptions as the code that they test. So the code was read
separately against outside sources, and then run on files as other programs save them. Each fix below
has a test, except the package's version bound. Nothing was run against Amazon S3 or a real metadata
service.

## etcd

Source: etcd's repository at tag v3.4.23, and `etcd --help` of that release.

| Compared | With | Result |
|---|---|---|
| Field numbers of every request and reply | `etcdserverpb/rpc.proto` | Agree |
| Transaction limits: 128 operations, 1.5 MiB | `--max-txn-ops`, `--max-request-bytes` | Agree: at most 6 operations, and a truncation is skipped above 1,400 KiB |
| Flags; election timeout of 100 to 50,000 ms at 10 heartbeats | `embed/config.go`, `--help` | Agree |
| A learner refuses linearizable reads; `MemberList` is local | `v3rpc/interceptor.go`, `util.go`, `member.go` | Agree |
| WAL frames, checksums, torn records, valid snapshots | `wal/decoder.go`, `wal/wal.go` | Agree |
| `--force-new-cluster` | `restartAsStandaloneNode` | Agrees. It keeps a learner that only the snapshot lists; that learner's coordinator removes it when it joins. |
| Promotion | `isLearnerReady` | **Mismatch.** 90% of the leader's index suffices, so a promotion can arrive in a snapshot. See [etcd-membership.md](etcd-membership.md). |
| Durability of one member | `shouldWaitWALSync`, absent in v3.4.20 and present in v3.4.21 | **Mismatch.** The package admitted 3.4.14, where a single member can reply before its WAL is synced. It now requires 3.4.21, and the coordinator checks `etcd --version` (10 ms): conda-forge offered 3.4.16. No later release series was available to test. Recovery reads and extends etcd's files, so those are refused unless `SPOTPS_ALLOW_UNTESTED_ETCD` is 1. |
| TLS | RFC 7540, 9.2 | **Mismatch.** No server name (SNI) was sent to an existing etcd. |

Compaction is global to a cluster, so an existing etcd keeps 5 minutes of history. Nothing disarms the
alarm of a full 2 GiB quota; commits would stop with etcd's message.

Later series were read at v3.5.16, v3.6.18 and the release branches, with their changelogs:

| Subject | Result |
|---|---|
| Flags | All exist in 3.4 to 3.6. 3.7 drops `--experimental-peer-skip-client-san-verification`. |
| Promotion | 90% of the leader's index in all three. Before 3.5.20 it is not stored in the database, which breaks an upgrade in place to 3.6. |
| Durability of one member | Fixed in 3.5.5, now the minimum of that series. |
| Compact | With authentication, only for administrators from 3.4.42, 3.5.28 and 3.6.9. The store ignored the refusal, and now logs it. |
| `--force-new-cluster` | 3.5.22, 3.5.25 and 3.5.36 each fix a directory that it damages, so it runs only on copies. |

The tests pass with 3.5.16. No build of 3.6 was available: conda-forge ends at 3.4.16. So 3.6 still needs
`SPOTPS_ALLOW_UNTESTED_ETCD=1`; `make test-etcd ETCD_SUITE=...` can test it once Debian has it.

This reading missed the loss of writes through seed terms, which a later review of the recovery
protocol reproduced. Each call matched etcd's contract, and the fault was in how they were combined.

## S3 and HTTP

Sources: the Amazon S3 User Guide (request routing, error best practices, bucket naming, object keys),
the `GetObject` permissions note, botocore's `retries/standard.py`, and RFC 9110 in excerpts.

| Contract | Before | Now |
|---|---|---|
| A client must follow S3's temporary redirects | A signed request failed on 307 | Followed and signed for the new host, never from HTTPS to HTTP |
| `RequestTimeout` is transient, with status 400 | Not retried | Retried |
| An absent key gives 403 without `s3:ListBucket` on the bucket | `s3://bucket/prefix` failed under a policy that allows listing only that prefix | The prefix is listed; if that finds nothing, the 403 is reported |
| A 206 may hold only the start of the range (RFC 9110, 15.3.7) | An error | The rest is requested |
| Buckets from before March 2018 may have uppercase letters, underscores and 255 characters | Used as a host name | Path style |
| The query of a presigned URL is a credential | Removed from HTTP errors, but printed by row, header and decompression errors | Removed from those too |

Unchanged: `If-Match` with strong ETags only, 412 and 416, paging by continuation token, and a wrong
region, whose error names the right one. Listings do not use `encoding-type=url`, which matters only
for keys with control characters. The Signature Version 4 page for S3 was not available; libcurl
signs, and the evidence is the mock's separate implementation and MinIO.

## Spot notices

Sources: the EC2 User Guide (Spot Instance interruption notices), Azure's Scheduled Events page, and
Google's `compute/metadata/main.py` sample. Paths, headers, the meaning of 404, poll intervals, the
three AWS actions, Azure's event types, blank `NotBefore`, events of other machines and slow first
reply, and Google's ETag and 503 all agree. Google's `timeout_sec` could not be confirmed from the
vendor's text. If it were ignored, a quiet long poll would time out and be repeated.

## Formats

| Format | Source | Result |
|---|---|---|
| zstd | The format specification | **Mismatch.** Only 1 of the 16 magic numbers of a skippable first frame was recognized. |
| gzip | Not compared with RFC 1952; ISA-L decodes it | Members, padding and truncation have tests |
| CSV | RFC 4180, section 2 | **Mismatch.** A row of empty cells is a record. In a file without labels `predict` dropped it, and every later prediction belonged to the wrong row. Blanks around cells are still removed, on purpose. |
| LIBSVM | LIBSVM's `tools/checkdata.py` | A superset, but for multiple labels, which are refused |
| Criteo | The challenge's description of the fields | Agrees |
| `.npy` | `numpy.lib.format` | Agrees; `numpy.load` maps the parts |
| Prometheus | Exposition format 0.0.4 | Agrees; prometheus-cpp writes the text |

## Files as people save them

Seven files (public Criteo, Avazu and LIBSVM samples, and four generated ones) were rewritten in 326
ways in all: separators, encodings, title rows, number and date spellings, column changes. Each went
through `train` in integer mode, whose export shows every key, and `predict`. Nothing crashed.

| Variant | Before | Now |
|---|---|---|
| Criteo header with the label and one column missing, in `predict` | **Wrong predictions.** 39 columns were taken for an unlabeled row, shifted by one. | An error |
| Criteo header with a trailing separator or an unnamed index | **Silently read as CSV**, with numbers as categories | Criteo |
| Criteo header with another named column | The same | An error that offers both formats |
| A CSV of 39 or 40 columns with an unnamed index | Taken for Criteo rows | CSV |
| `#` lines before a CSV header | A LIBSVM error about line 3 | A header error about line 1 |
| Criteo rows with a trailing separator | `column "0" appears twice` | `found 41 columns` |
| Prices in `--real-columns` | Diverged, with the advice to use the default optimizer, which was in use | The error advises scaling or `--numeric-columns` |

Left as it is: categorical cells are bytes, so case, Unicode normalization and date formats change a
feature. `3.328` is a fraction even in a file with semicolons. Another column order changed
predictions by at most 4e-8, through the order of summation. CR line ends, title rows and `sep=` lines
are refused.

## File systems and CPUs

| Assumption | Compared with | Result |
|---|---|---|
| `statvfs` gives the free space | statfs(2): "Fields that are undefined for a particular filesystem are set to 0" | **Mismatch.** A file system without a size, such as a FUSE file system without `statfs`, counted as full, so the WAL limits followed the job's own files downwards. It now counts as unlimited. |
| Every vector path has a fallback | The unit tests of `base`, `data`, `protocol`, `client`, `server`, the optimizers and training, under QEMU 7.2 with `-cpu qemu64` (no AVX) and `-cpu Haswell` (no AVX-512) | All pass; the test of the Criteo fast path skips itself on the first. No whole job ran there. |
| The Criteo fast path accepts only what the general parser accepts | Its code, for CRLF, an empty or short last cell, extra or missing columns and no final newline | Agrees. Its reads stay within the 64 bytes of padding. |

The WAL's new streams were read without an outside source. Each has its own file and aligned buffer,
syncs the directory before a segment's first record, and calls fdatasync after every `O_DIRECT` write.
Each run of non-temporal stores ends with `sfence`, before any ordinary store or write of that buffer.

## Sanitizers

`tools/fuzz-wire` drives one server with byte streams, raw frames, and stages and pulls with valid
checksums, commits the durable stages, and compares the rows across a restart. Two runs of two minutes
(80,000 and 39,000 inputs, 3 processes on a loaded machine) found nothing. That is a shallow search:
each input starts a server twice. `tools/build-sanitized 8 simulate && build-fuzz/simulate --count 500`
passed, with 7,793 faults. The only finding was that the client library did not link with Clang 14.

## The code added for 0.3.0

The changes since `45bbe1d` to the object store, the etcd store and its legacy log, the Parquet module, the
file readers and the export service were read against the sources below. Nothing was run for this reading.
It found one wrong comment and no wrong behavior.

| Assumption | Source | Result |
|---|---|---|
| The scope `goog:goog:auto:storage` signs as GOOG4, with `x-goog-content-sha256` | curl 7.88.1, `lib/http_aws_sigv4.c` | Agrees. Only the opening of Google's page on signatures was available, so the probe for status 412 remains the evidence that Cloud Storage accepts it. |
| The parsed bundle is cached only without a CA directory; a null `CURLOPT_CAPATH` removes the default | `lib/vtls/openssl.c` and `lib/getinfo.c` at 7.88.1; `lib/setopt.c` and `lib/vtls/vtls_config.c` after 8.19 | Agrees |
| An abandoned HTTP/1.1 transfer closes its connection; a wakeup before the poll is kept; the prerequisite callback also runs on a reused connection | `lib/multi.c`, `curl_multi_wakeup.3`, `CURLOPT_PREREQFUNCTION.3` at 7.88.1 | Agrees |
| Endpoints: the service's variable, the global variable, the `services` section, the profile | botocore 1.43.11, `configprovider.py` | Agrees. An `endpoint_url` under the profile's `s3` property is accepted in addition. |
| A bucket's region is in `x-amz-bucket-region` or the error's `Region`, with status 301 or 400 | botocore, `S3RegionRedirectorv2` | Agrees. botocore also takes it from 302 and 307, which libcurl follows here, and falls back to `HeadBucket`, which is not sent. |
| Object Lock's refusal has status 400 and names `Content-MD5` | S3's messages as quoted in s3cmd issue 1436, Cyberduck issue 15557 and Alpakka issue 2773 | Both wordings match, for objects and for parts |
| A response header has the term of the last applied entry; a commit index alone is not synced | etcd `v3rpc/header.go` and `server.go` at 3.4.23, 3.5.16 and 3.6.0; `raft.MustSync` | Agrees |
| WAL frame header, record types and field numbers; `StatusResponse` | `wal/encoder.go`, `wal.go`, `raft.proto`, `rpc.proto` at 3.4.23; `record.proto` at 3.5.16 | Agree |
| An etcd that denies `Status` is recent enough | `v3rpc/maintenance.go` at eight releases | Holds. The comment omitted that 3.4.42 denies it too. |
| Legacy lists | parquet-format, `LogicalTypes.md` | Rules 1, 2, 4 and 5 agree. Under rule 3, an unannotated group's only repeated field is left out of the column's name; its values are read. |

## The page decoder of Parquet

| Subject | Source | Result |
|---|---|---|
| Field IDs of the four page headers, `SchemaElement` and `LogicalType`; the default of `is_compressed` | parquet-format, `parquet.thrift` | Agree. `FILE` (19) and `FINITE_VECTOR` (20) count as unknown types. |
| Levels in the deprecated `BIT_PACKED` encoding | `Encodings.md` | Agrees since 0.4.0; see [the bug](bugs/bit-packed-levels.md). |
| One table with nulls, lists and structs, in 30 seeded combinations of codec, page version, page size, page index, checksums, and dictionary, delta and byte-stream-split encodings | pyarrow's writer, and 0.2.0's reading of the plain file | The same 61,180 feature counts, in both orders |
| The files of parquet-testing below 100 KB, corrupt ones included | Seeds of `tools/fuzz-input` | No finding |

The changes to the etcd client and the object store since 3fa9c10 concern timeouts, pacing and local writes. They alter no
request's contents.
