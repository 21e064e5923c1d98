# Review of evaluation, shared tables and the job queue for 0.5.0

A reviewer who had not written 486ba783, d4c864f2, f3e73427, d17260d0 and 29697ae7 used them from the docs, on synthetic data.

## Found

| Finding | Result |
|---|---|
| `evaluate` weighted its non-clicks by the `--validation-negative-sampling-rate` of the model's job, and ignored that option when it was given. Log-loss and calibration were then wrong without a message: 0.97 instead of 1.55 for the ignored rate 0.5. | It requires `--negative-sampling-rate` in both cases. Either default would be wrong for some held-out rows. |
| A file converted with `--keep-columns id,country` refused `--slice-by country`, and any other order or subset. | The decoder selects the requested cells. |
| Valgrind reported blocks of `aligned_alloc` passed to `operator delete`, and the reverse. Asio chooses its allocator by whether a standard header precedes it. glibc tolerates the mismatch. | One definition for all of `src/net` |
| Some unlabeled LIBSVM files that start at the index 0 are refused. | [Open](bugs/constant-first-index-0-is-refused.md) |

## Tried without a finding

- `evaluate`, `--slice-by` and the report against scikit-learn, for `lr`, `fm` and `dcn`: log-loss within 2e-5, AUC and calibration within 1e-4.
  The rows had weights including 0, slices of one class or of no weight, a sampling rate and bad rows, in CSV, Parquet, partitioned Parquet and converted files.
- `predict --keep-columns` on the same CSV and Parquet files, also of partition columns.
- `Featurizer`, also unpickled, against the examples of a custom job's units, with a declared and an inferred schema.
- Columns that share a table, with `dcn`: another column order, converted files and warm starts keep the keys. Files converted without the table, or with another, are refused.
- Five queued jobs and two staying workers, with four kills among three coordinators: the jobs ended in order, with exact sums.
- A custom job whose `--validation` (CSV, gzip or converted) is deleted at its first unit scores every row.
- 25 combinations of CSV writer and backslashes, which 0.4.0 all accepts. The eight that are now refused quote every text and have `\\` in a cell, which has two readings.

## An undecodable frame, not explained

Once, in `test_narrow_rows.py`, a server exited about 0.3 s after its restart because the coordinator could not decode a header of 86 bytes.
Its hello had been accepted, and the size fits a `ServerReport`.

| Hypothesis | Evidence |
|---|---|
| Two builds gave a field two types | No: the definitions of `Message`, `ServerHello`, `ServerReport` and their parts had been the same in every commit of that branch for 50 minutes. |
| A string was not UTF-8 | No: Protobuf logs that on both sides, and neither log has it. |
| An uninitialized `bool`, or a use after free | Valgrind found neither in three started and three restarted servers, which were too slow to finish the recovery. AddressSanitizer and UBSan reported nothing in 67 restarts of all three servers, with smaller units. |
| A race | No recurrence in 24 runs of the test, or in 197 restarts of all three servers under `MALLOC_PERTURB_`. |
| Object files of two commits in one binary | Possible, since a rebase had just changed `ServerOptions`; the binary no longer exists. |

The error now has the header's first 128 bytes, so that a recurrence shows the field.
