# Narrow rows

## Problem

A parameter of an `adagrad` table took 17 bytes of memory over both replicas: a float32 value and a float32 accumulator in each.

## Design

`rowwise-adagrad` is AdaGrad with the shared accumulator that `fm` already used. With `storage=bfloat16`, `ShardRows` widens a batch of rows, runs the
unchanged float32 kernel on it, and rounds the result. At dimension 16 a row takes 36 bytes, and its index entry about 23. `test_narrow_rows.py`
checks the resulting bound of 8 bytes for each parameter over both replicas.

| Decision | Alternative | Reason |
|---|---|---|
| Widen and round around the kernels | A kernel for each pair of rule and format | Every operation works at once: updates, assignments, admission and reads. It costs two copies of each row, in the cache. |
| Only memory and checkpoints are narrow | Narrow snapshots and model files too | Widening is exact, so copies stay bit-identical, and no reader of a model changes. A model may also warm-start a table of the other format. Copies and models are no smaller. |
| Round at random | Round to nearest | A step below 1/512 of a value would always be lost. |
| The random bits depend on the job's seed, the commit's first unit, the table, the key and the column | Bits from the key and the value alone | A constant step would then round the same way for ever. Replicas agree either way. |

## Not measured

The cost in server CPU time, and the effect on a model's quality. Each rounding adds noise of up to 1/256 of the value in standard deviation, however small the step, so frequent rows drift the most.
[sparse-wire.md](sparse-wire.md) has later measurements, and why `dcn` uses float16 instead.
