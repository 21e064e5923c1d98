# The model's contract

## Problem

At 45bbe1d, ordinary changes upstream gave a worse model with exit status 0. A column that was filled
after the click became a feature (AUC 0.96, and serving predicted 48% too much). A column that became
null, a list that became text and a 64-bit ID that became a double each cost up to 0.03 of AUC. Dropping
a column shifted 11 of 12 field indexes under a dense layer. The model stored how to read its columns, but
not which columns it had to have, nor what they had looked like.

## Detecting a broken column

| Option | Outcome |
|---|---|
| Compare Parquet types with the model's | Not built. It misses CSV and `Predictor`, and refuses harmless changes: small integers that pandas turns into doubles, or a list written as JSON. |
| Compare the share of sampled keys that the model has | Not built. A night of new IDs looks the same as rounded ones, and planning would have to load the model. |
| Check each value against a small profile of its column | Chosen, for types. It runs in the encoder, so it covers every format, serving, and files that planning never opens. Plain integers keep their fast path. |
| Count each field's rows in the planner's sample | Chosen, for nulls. Field indexes exist in Criteo text and binary files too, which have no sampled cells. |

A profile has two facts. The first is the largest number of significant bits of a sampled integer. It is
at most 53 for IDs that were always doubles, so those pass. The second is the set of customary separators
that no element of a stored list contains.

A refusal by a worker pauses the job and holds the cluster, so planning also samples the first file
that stores each column as each kind. Sampling each distinct combination of kinds was rejected: pandas
chooses integer or double for each file and column, which makes the combinations exponential.

The filled fraction is a median over sampled ranges. A column that only one campaign fills then counts as
sparse, and the next sample may miss it. One file of nulls is refused only in planning and only for
Parquet, where the footers show whether the model's input had such files too. In text, a rare partition
without the column would be sampled on some nights and not on others.

The thresholds (5%, 99%, half, 100 rows) were chosen beforehand and not tuned. No refusal fired in 29
sequences of five nights of 24 files each, trained with `--model integer` and warm starts:

- Public Criteo, Frappe and MovieLens-tag samples in 8 orders, as text and as Parquet.
- That Criteo sample in 2 orders with its code 0 as null, as CSV and as Parquet.
- 8 variants of the generator as text, and one as Parquet.

Eight of the 29 are LIBSVM, which has no columns and so no checks. Not detected: IDs that were rounded and
then printed as plain digits, and a list whose elements already contain the character that joins them.

## Columns and fields

`--feature-columns` does not switch the checks off, because a nightly command may always carry it.
`--accept-column-changes` does. A type option still adds a column, as it did in 0.2.0.

A new column could take a dropped one's index, which would keep a dense layer's shape. It would also get
that column's dense weights without a message, so indexes are never reused.

Settings are inherited from the model's `job_settings`, which holds only options that were given. A
searched learning rate is therefore searched again. The job records which settings it inherited, so a
resume does not need the initial model to compare them.

## One key for each value

Normalizing every cell would slow the hot path and merge the codes `007` and `7`. So timestamps and leading
zeros are properties of a column, inferred once and stored. Reading version 2 enables them, and a warm start
keeps its model's version, including the text that overflowed INT96 values had.

Reading a vector by position needs a key for each position and a type for each, which is what columns and
LIBSVM already are. It is refused instead.

## NumPy 2

pybind11 2.10 derives strides from a descriptor field that NumPy 2 moved, and gets 0. Debian 12 has no newer
pybind11, so one function creates every array, with explicit strides.

## Parquet under sanitizers

The module was left out because AddressSanitizer refuses `RTLD_DEEPBIND`. With Protobuf linked statically
the flag is not needed. Fuzzing through the planner ran 60 inputs a second on each core; calling the module
directly, and the planner for one input in 32, runs over 1,000. 839,000 inputs found nothing.

## Not done

Arrow 17 rejects a footer with a VARIANT column, and a compressed V2 page without values. Both happen inside
its Thrift decoding and page reader. A workaround would have to parse and rewrite footers and page headers
here, and conda-forge's newer Arrow builds need a newer libstdc++ than Debian 12 has.
