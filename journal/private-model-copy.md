# A loaded model is a private copy

## Problem

Parts were mapped with `MAP_SHARED` and verified once. `cp -r` of the next model over a served one gave predictions of neither model, and a truncation gave SIGBUS.
`Predictor(model)` and `read_examples(data, model)` opened the path of a `Model` again. Planning read a warm start's manifest several times.

## Options

| Option | Result |
|---|---|
| `MAP_PRIVATE` | Pages that the process has not written still follow the file. Not built. |
| Compare `fstat` after each call, with a SIGBUS handler | A library would own a signal of its host, and NumPy views have no call to check after. Not built. |
| `pread` and verify a block for each lookup | A system call and a block's checksum for one row. Not built; warm starts already read this way, sequentially. |
| Copy, then verify the copy | Chosen. One rule for local files and S3, and lookups are unchanged. |

The copy is one anonymous mapping on huge pages. Above half of the free memory it is an unlinked file in `$TMPDIR`, allocated beforehand, so a model may still exceed memory.
One mapping for all parts also replaced the rule that copied small parts to stay below `vm.max_map_count`.

A pickle has the rows themselves. A path with a fingerprint would be smaller, but fails on another machine and after the nightly replacement, and costs the same load.

Planning compares the model's fingerprint before and after. The workers and the gate already verified each block against that fingerprint.

## Measurements

An `lr` model of 20M keys (320 MB) in the page cache; 4 cores of a busy machine; three alternating runs, in seconds.

| | 0.4.0 | Private copy |
|---|---|---|
| `load_model` | 0.307, 0.050, 0.044 | 0.065, 0.054, 0.084 |
| `Predictor` | 0.149, 0.185, 0.176 | 0.182, 0.183, 0.207 |
| `Predictor.predict`, 20,000 rows of 40 keys, CPU | 0.265, 0.235, 0.239 | 0.276, 0.221, 0.228 |
| `predict`, 500,000 rows | 0.571, 0.507, 0.532 | 0.513, 0.452, 0.486 |
| The same under `ulimit -d 400000`, so with a file (one run) | 0.639 | 0.746 |

## Cost

Processes that load one model no longer share its pages, unless they fork after loading. A model beyond memory needs its size in `$TMPDIR`.
