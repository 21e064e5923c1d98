# Parquet

## Loading Arrow

Debian 12 has no Arrow. conda-forge's needs over 100 shared libraries, among them its own libstdc++,
OpenSSL, libcurl and Protobuf, and the process has already loaded Debian's.

| Option | Result |
|---|---|
| `dlopen` Arrow 25 | Fails: it needs `GLIBCXX_3.4.31` |
| `dlopen` Arrow 17, the last build with GCC 12 for CPUs | Fails: its libcurl needs `OPENSSL_3.2.0` |
| The same after loading the system's libcurl | Works, in 30-40 ms. Chosen, with `RTLD_DEEPBIND` for the two Protobufs. |
| `dlmopen` | Not tried: two C libraries would share thread-specific keys |
| A decoder process | Not tried. It would allow any Arrow, at the cost of copying every value and relaying reads. |

Pinning `libstdcxx-ng=12` alone still resolved to a GCC 14 build; `libstdcxx=12` is needed too.
AddressSanitizer refuses `RTLD_DEEPBIND`, so the sanitized build omits the module.

## A row group spans many units

A decoded row group of 2M rows has 600 MB of keys, so it is not cached. Each reader keeps a cursor per
column instead: the dictionary, the keys of the dictionary values seen so far, and the current page.
Arrow's page reader is sequential, so the stream under it jumps between pages, which it knows from the
page index or from the headers that it has passed. Threads share the fetched bytes.

Feature lists per cell took about 1,300 ns per row of 39 columns, and an array of keys per column about
600 (best passes on a loaded machine).

`train` with 4 workers on 216 MiB in two row groups over loopback HTTP, one run each:

| Read-ahead | Requests without a page index | With one |
|---|---|---|
| By the length of a reader's run of consecutive ranges | 7,103 | 24,921 |
| By the cached bytes before the missing ones | 540 | 4,705 |

The first guess was wrong because consecutive units go to different workers, so no reader has a run.

## What a reader cannot fix

[remote-input.md](remote-input.md) continues this.

For the same reason every process needs nearly every page, and all the dictionaries. `convert` fetches
1.0 times the file, but that job fetches 5.0 times: once for planning's scattered samples and once
per worker. Getting near 1 requires that a worker keeps a row group for many units, and that planning
and shuffling choose row groups rather than small blocks.

Shuffled blocks are far smaller than pages, so each decodes a page of every column. On 2M local rows,
`train` took 6.4 s in time order and 99 s shuffled, against 3.2 and 3.9 s for text (one run each).

## A page index beyond the file's end

The fuzzer found a read outside a heap buffer. Our file returned fewer bytes than asked for at its end, as Arrow's
interface allows, but Arrow 17's page index reader trusts the footer's lengths. Such a read is now an error. The input is
a seed of the fuzzer, `index-beyond-end.parquet`; it reaches the new check, and crashed only with some heap layouts.

## Decoding pages without Arrow's column reader

The fleet's files (`benchmarks/fleet/write_input.py`) have 110 uncompressed bytes per row. zstd took 29% of a reader's time, Arrow's
levels and indexes about 15%, and our loops 38%. Arrow 17 also refused Spark's compressed page of nulls, and could only be made to seek
through a stream that lied about its position.

The module now parses page headers and decodes levels and dictionary indexes itself. Arrow still parses the footer, decompresses, and
decodes values. Labels and empty strings are cached like other dictionary values, and hexadecimal cells are converted with vector
instructions. These were measured only together, on an idle AMD EPYC with AVX2, in three alternating runs of `input_speed`:

| | ns per row |
|---|---|
| 3fa9c10 | 403 (384-429) |
| 153684b | 321 (297-324) |
| The same rows as text | 104 |

The roofline is zstd: on another machine, decompressing the pages alone took 152 ns per row, and the whole reader 458. With about 1 ns
for each of the 40 cells, the limit is near half of today's time. Of the rest, dictionary lookups and the transposition to rows take 10%
each, levels and indexes 13%, and the kernel 13%, which is partly page faults that a worker's retained heap avoids. Steps of 120 to 1,000 rows
made no difference. A vectorized transposition, or batches by column, would be next.

A logical type that Arrow 17 lacks is cut out of the footer before Arrow parses it, and its column is then treated like a map.

Of 112 files from apache/parquet-testing, the 77 that were readable have the same keys as before, and 17 more are readable. One without
rows aborted the planner, before and after the change; that is fixed. 1.8M fuzzer executions under AddressSanitizer found nothing.
