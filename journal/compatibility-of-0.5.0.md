# Compatibility of 0.5.0 with earlier releases

Every check ran once, on a 32-core machine at a load average of 110 to 170. Unless noted, it ran at 788dc84c.

## Reading input

0.4.0 and 0.5.0 read 1,936 files with `read_examples`: three public samples, generated CSV, LIBSVM, gzip and Parquet files, and
variants as spreadsheets save them. Labels, weights, keys, values and fields were compared byte for byte. 153 of the files also went through
`train` and `predict`, where the counts of rows, examples and parameters were compared.

| Result | `read_examples` | `train` and `predict` |
|---|---|---|
| Equal | 1,701 | 130 |
| Both refuse | 216 | 20 |
| Newly refused: `\\` in a file that quotes every cell, an upgrade step | 19 | 3 |
| Another refusal, or another reading | 0 | 0 |

## Stored files and programs

| Check | Result |
|---|---|
| `tools/check_release.py`, four releases, at 4bb972c9 | 28 of 28 pass. It had reported `FieldEmbedding(optimizer=)` as removed, which only passes through `**options`; it now follows such keywords. |
| `examples/deepfm.py` of 0.2.0, 0.3.0 and 0.4.0, killed in training and finished by 0.5.0 | The held-out loss is within 0.05% of the release's own. Finished models give the same logits, within 1e-5. |
| 193 of 0.4.0's own tests of its clients and commands | 185 pass, and one fails as it expects. Five assert the behaviour of the placeholder parameter, which an upgrade step removes. Two expect a bug that is fixed. |
| `make demo` in a `debootstrap --variant=minbase` root with make, git and ccache, at d71ab929 | Passes |
| The wheel and the Debian package, each in another new root, and a git URL, at d71ab929 | Each trains `dcn` and predicts |

## The testers' original scripts

141 of 151 passed, with four or three at a time on two cores. The 27 on coordinators, their protocol and upgrades passed at 4bb972c9, after
etcd's supervisor had become a state machine.

| Scripts | Cause |
|---|---|
| `load-model-many-parts`, `catch-up-memory-deadlock`, `late-import-rewinds-log`, `returning-coordinator-leaves-one-voter`, `quota-blocks-cancel` | Their setup timed out. Each passed with fewer scripts beside it. 0.4.0, run at the same time for the first four, took as long, and timed out in the fourth. |
| `shuffled-split-reread-default-memory` | 17.7 s for a limit of 10 s. Side by side on two cores, 0.5.0 took 12.7 s and 0.4.0 took 22.4 s. It has not run on an idle machine. |
| `aborted-run-prepared-last`, `remote-gzip-reread-from-start` | Their setup timed out, before the fault. They have 90M and 60M rows of remote gzip, which are now [converted first](bounded-rereads.md), at about 3 us of CPU time a row. They have not run on an idle machine. |
| `known-overlapping-faults` | A [stated limit](bugs/known-overlapping-faults.md) |
| `recreated-output-publishes-partial-model` | It holds the submitter by delaying a read of `--validation` after the export. The pinned copy has removed that read, so the script's deletion races with the publication. `test_export_does_not_publish_a_recreated_partial_directory` covers the bug, and passes. |

## A stale seekable copy cannot be read

`find_seekable_copy` compares only the source's location, which suggested that a resume could train on a copy of an earlier version. That guess was wrong.
The copy's name hashes the source's size and version, and its contents if the URL has no version. A resume refuses a changed source
before it looks for copies. `test_copy_of_an_earlier_version_of_a_file_is_never_read` checks the resume, and a new job beside the old copy.
