# Inferring the schema once

## Problem

Eleven bugs of 0.4.0 had one cause: the meaning of input was guessed again for each row, file or conversion. Quoting was chosen
for each row. The first token of a LIBSVM row was decided by votes over rows and by whether the trained weights of keys 0 and 1 were zero.
A joined list was recognized by hashes of frequent elements. Each guess gave a wrong answer with exit status 0 for some legal input.

## Rule

The first training infers the schema, prints it and stores it. Input with one valid reading is read. Between two readings the schema decides, and if it
cannot, the input is refused with the option. Input that 0.4.0 read correctly and that has one reading needs no new option.

## Quotes

| Option | Result |
|---|---|
| One strict dialect for a model | Rejected without a prototype. It refuses files with one reading that 0.4.0 reads: Spark's CSV for a model of RFC 4180 files, a first `\"` beyond the sample, one stray quote. It deletes nothing, because released models need the order of syntaxes. |
| Spark's escapes if the sample has `\"`, else RFC 4180 | [Tried for 0.4.0 and undone](bugs/escaped-backslash-has-two-keys.md). Without evidence it guesses, and the next file guesses otherwise. |
| Refuse every `\\` in a quoted cell | It meets RFC 4180 files with JSON or UNC paths. |
| Store what the sample shows, use it between two valid readings, and refuse if it shows nothing | Chosen |

Spark escapes every backslash in a quoted cell, so `"C:\a"` shows RFC 4180 as `""` does. That leaves few files without evidence. Keys are then those of the
true values in every dialect, so files of two writers can be converted separately, and no new reading version was needed.

3,000 generated files of 2 to 200 rows, from RFC 4180, quote-all, Spark and unquoted writers, whose cells consist of separators, quotes, backslashes and newlines:

| 0.4.0 | Now | Files |
|---|---|---|
| Right | Right | 2,505 |
| Refused | Refused | 244 |
| Right | Refused; the file has two readings | 157 |
| Right | Refused; it has one | 0 |
| Wrong | Right | 13 |
| Wrong | Refused | 53 |
| Wrong | Wrong | 28 |

The last 28 are from the unquoted writer. In those examined, a cell such as `"a"` loses its quotes, since a valid quoted cell has precedence. Reading all cells literally after
one stray quote would change every key of a quote-all file with one damaged row.

Two first versions failed this comparison. One resolved only `\\`, and misread Spark rows such as `"\",",",\""`, which are also valid RFC 4180. The next accepted a
Spark reading that left a quote in an unquoted cell, and so refused a file with one reading.

`predict` on a million rows of 20 columns, in CPU seconds on one core of a busy machine; the range of five alternating runs:

| Text | 0.4.0 | Now |
|---|---|---|
| Unquoted | 1.13-1.34 | 1.17-1.38 |
| All cells quoted | 1.52-1.79 | 1.46-1.79 |
| One JSON cell | 1.49-1.77 | 1.54-1.95 |
| One JSON cell, Spark's escapes | 3.46-4.91 | 3.91-4.69 |

## LIBSVM

`1:3 2:1` is a weighted click and also an unlabeled row. Letting the model's layout decide would silently drop the first feature of dense unlabeled rows. Storing whether
training had index 0 repeats the guess that failed: a new feature 0 is legal. So a file that is valid both ways is refused, also one in a weighted model's own format.
The exception is a model without weights and rows that all start with one index. Those are ordinary dense rows, and a refusal would meet most unlabeled dense files.

That refused every held-out file of a weighted model, and [the review](review-of-input-0.5.0.md#libsvm-the-first-token) replaced it.

## The file

`--schema` is parsed into the `InputSchema` of the command, so a job's identity covers the file's contents and not its path. Statistics for the checks between nights
are not in the file, and are still sampled. A dialect that the sample showed is printed as `sampled_quotes` and not as `quoting`, which is strict: fed back, it
would refuse a stray quote that inference accepts.

## What was not deleted

The votes over LIBSVM rows, the use of trained weights and the hashes of list elements are gone. The reconciliation of separately converted files (`converted_types`,
`schema_compatibility`) stays: released binary files were typed separately and must still train together. The order of quote syntaxes, and `Predictor`'s search for a
known spelling, stay because released models' predictions depend on them. With the new checks, the input code is larger than before, also without the YAML.
