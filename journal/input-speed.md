# Input speed

The main job aims at 15M examples/s on 16 cores, which is about 1,070 ns of CPU per example for
everything. The first Criteo reader took 1,670 ns per row by itself.

All figures are from `build/input_speed` (one thread, ranges of 4,096 rows, file in the page cache,
synthetic rows of 39 features and 273 bytes). They include the read system call and a sum over the
keys. "Zen 3" is an idle virtual machine with AVX2, and gives the range of three medians. "Zen 5" has
AVX-512, but was shared and heavily loaded, so it gives the best passes and is noisy.

## Roofline

| Step | Per row |
|---|---|
| Copy from the page cache: 273 bytes at 9 GB/s (`dd bs=128k`, Zen 3) | 30 ns |
| Find 39 separators and convert 39 cells with AVX2: about 600 instructions at 3.5 per cycle (estimate) | 55 ns |
| Find the newline, batch bookkeeping, the benchmark's sum (about 13% of a profile) | 20 ns |
| Sum | 105 ns |

## Criteo

| Version | Zen 3 | Zen 5 |
|---|---|---|
| General parser: split, trim, `fast_float`, a loop per hexadecimal digit | not run | 1,495 |
| One 64-bit word per cell, branch-free, left to the auto-vectorizer (d600503) | 285-292 | 285 |
| The same with the loads in a loop of their own | 241-253 | 272 |
| AVX-512 VBMI2, the whole row in registers (5631750) | cannot run | 112-125 |
| AVX2 intrinsics, 8 cells per group (ba25949) | not run | 127-159 |

The vectorized parser accepts only the published form of a row and hands anything else to the
general parser, so there is one definition of an error. A property test and the fuzzer check that
the two agree.

Wrong guesses:

- I expected the auto-vectorized version to reach 55 ns of parsing; it took 170. It works in 64-bit
  lanes throughout, needs 64-bit multiplications, and passes arrays through memory between loops.
  With intrinsics, `maddubs` and `madd` combine the digits and the cells narrow to 32 bits early.
- I wrote the AVX-512 parser first, because the development machine had it. The idle machine did
  not, and stayed at 250 ns. The AVX2 parser then came within about 15 ns of the AVX-512 one, which
  is 1.4% of the budget, so I removed the AVX-512 and auto-vectorized parsers. CPUs without AVX2,
  Arm included, use the general parser.
- Highway would have been portable, but a program that only links Debian's `libhwy` 1.0.3 and
  queries the targets took 7 ms of CPU, and a job starts 1,000 processes.

`mmap` would save the copy. I did not build it: a file that is truncated during the job would then
raise SIGBUS instead of an error, and mapped pages would count towards a worker's resident memory.

The key function is part of the gain. A token of 8 hexadecimal digits is its own 32-bit value, so
nothing is hashed, nothing collides, and a key fits in 5 bytes.

### Separators for many rows at once

Finding separators was 42% of the row parser, and finding the newline and calling the parser added a
fifth. One branch-free pass now lists the separators of up to 4 KB, with a table lookup for each 8
bytes. It needs no search for newlines: the last cell has 0 or 8 characters, and a newline anywhere else
makes its cell irregular.

| Medians of three alternating runs on a loaded Zen 5 machine | ns per row |
|---|---|
| AVX2, a row at a time | 183, 184, 187 |
| The AVX-512 parser of 5631750 | 154, 160, 162 |
| AVX2, a window at a time (chosen) | 145, 157, 161 |

On an idle Zen 3 machine a row fell from 136-143 ns to 101-104.

Listing the separators with AVX-512's `vpcompressw` saved another 6% in a noisier series, which does not
pay for a second code path. Prefetching the next window gained nothing.

## Other formats

LIBSVM took 955-1,017 ns per row (563 bytes) on Zen 3. Parsing 8 digits per word, with a shortcut
for `:1 `, lowered the best pass on Zen 5 from about 1,000 to 665 ns. CSV has no vectorized path.

The binary format decodes in 250 ns per row on Zen 3, mostly in zstd, so from the page cache it is
slower than Criteo text, which I had not expected when I designed it. It is for input that cannot
be split, for CSV and LIBSVM, and for remote storage, where its 100 bytes per row matter more.

The synthetic source takes 170 ns per row on Zen 3: 3 billion rows cost 510 CPU-seconds.

## CSV and LIBSVM by block

Both parsers found each cell from the end of the last. They now find separators 64 bytes at a time,
so cells overlap in the CPU. Nanoseconds per row, best passes on the loaded machine; the first and last
lines were timed alternately, the others at other times, so single steps are uncertain.

| Version | Criteo | CSV | LIBSVM |
|---|---|---|---|
| Release 0.1.0 | 96 | 566 | 402 |
| Separators by block | 82 | 467 | 383 |
| Splitting and hashing in one loop; 16 digits with SSE2 | 140 | 317 | 328 |
| XXH3 inlined, which took `flatten` on the row function | 92 | 272 | 225 |

Fully quoted CSV (1,259 to 1,059) and LIBSVM with real values (2,454 to 1,504) remain far slower.
