# Reading input as its owner means it

Release 0.1.0 read several ordinary files wrongly and exited 0. Two stray quotes in a TSV merged 4,990
of 200,000 rows. pandas' header `0,1,...,39` was scored as a row. A column of fractions became
categories (AUC 0.50 on a 500-row case that now gives 0.9995). `True` was not `true`, and a column
named `weight` leaked the label. Other ordinary files were refused.

## Two versions

Keys and syntax have different lifetimes. A model must keep its keys through every warm start, so
`InputSchema.reading_version` and the inferred types travel with it. Row boundaries should be right
for old models too, but must not change within a job, so `TextLayout.version` belongs to the manifest.
A single version would have left old models dropping rows in `predict`. A job of plain and gzip CSV,
started by 0.1.0 and finished by the new code, gave the same integer counts as 0.1.0 alone.

## Quotes

| Option | Outcome |
|---|---|
| Choose a dialect per file from samples | Not built. A rare `\"` outside the samples would stop a job, and one row could have other keys in another file. |
| Tab-separated means unquoted | Not built. It changes the keys of pandas' TSV, which 0.1.0 read correctly. |
| Per row: RFC 4180, then backslashes, then literal quotes | Chosen. It only affects rows that were errors. |

Only newlines in cells need a decision per file. A guard covers what the samples miss: a joined row
is refused if its last line, and its first or last but one, are complete rows with valid labels.

## Types

Quantile buckets would make keys depend on the sample, and so differ between a table's CSV and its
Parquet. Logarithmic buckets do not, but put 40.5 to 40.9 into one bucket. The sample therefore only
chooses the precision, in steps of 4 bits, until no bucket has over a quarter of the distinct values.
Up to 256 repeating values stay exact, so that versions 10.1 and 10.2 stay apart. Near a threshold,
two samples of a large table can still choose differently; a model's own choice never changes.

At first, a column whose fractions all lay outside the sample stayed categorical. With fractions in 3
of 100 synthetic files, the model had 9,004 to 9,008 keys, against 85 when the sample met one of them.

| Option | Outcome |
|---|---|
| Scan all input before the job | Not built: a second pass over every row. |
| Workers count fractions, and the job stops | Not built. The night's work would be lost. |
| If the sample has only whole numbers, bucket each cell that has a fraction | Chosen: 94 to 100 keys. Whole numbers keep their keys, so identifiers are safe. |

The sample still decides the bucket precision, and whether whole numbers are bucketed too. Such a
column tests each cell for `.`, `,` and `-`. As a function call, that cost `convert` 10% more CPU time on
20 columns of integers, so the test is inline. It follows the other columns' branch, and `predict` took
the same time as before, within the noise of 7 alternating runs, on integers and on text.

`t` and `f` are booleans only in a column that has nothing else, because `f` is also a code. Likewise
`NA` is Namibia, except among numbers.

## What remains

Each of five samples was saved again in up to 74 ways, and then trained on and scored. That found a
row of units or a title scored as a row (now refused), and whole columns in another date or number
format. Those cannot be refused, since new categories are legitimate. The model stores the character
classes of each categorical column, and input that leaves them in a tenth of its cells gets a warning.

Without a message, a single cell in another case or Unicode form is a new category, as is `1-` for
`-1`; `3.328` is a fraction; and `predict` scores a final row of totals. Outside the sample, `$1.50`, or
`1,5` without `--decimal-separator`, is a category among whole numbers. A file converted without
`--model` is accepted even if it buckets unsampled fractions and the model does not, or the reverse.

## Down-sampling

Non-clicks get the weight 1/rate. The alternative trains unweighted and adds log(rate) to the logit.
Predicted over actual clicks, and log-loss, of `lr` on unsampled test rows, after keeping a tenth of
the non-clicks, one run each:

| Data | All rows | Weights | Logit offset |
|---|---|---|---|
| Criteo, 786,000 rows | 1.025, 0.4720 | 1.003, 0.4791 | 1.011, 0.4788 |
| Frappe | 0.972, 0.2874 | 1.003, 0.3027 | 0.956, 0.3045 |
| Synthetic, 1e7 rows, 3% clicks | not run | 0.987, 0.1174 (tuned on the test rows) | 0.974, 0.1173 |

Weights were closer, and need nothing at serving time.
