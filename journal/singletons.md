# Singletons and small value formats

## The problem

About 70% of a run's keys occur once. Each still got a local row, pulled `w` and `H`, and pushed `u`, `q` and `c`.
`fm` sent 16 bfloat16 factors each way, through float arrays on both sides of the local pass.
[sorted-hashes.md](sorted-hashes.md) has the method behind the times below, in nanoseconds per row.

## Design

A singleton has no local row. Its weight and factors are added to per-row sums before the pass, which replaces
those with the row's residual and factor sum. Both conversions then stream through the wire's order, and the pass has
no branch for singletons. The prototype pointed them at null rows instead, which costs `fm` a whole update each.

The step's parameters travel in each block, in the table's units. That folds in the label scale, the value scale and the
run's factor decay without new table settings. SGD has no `H` from which the server could estimate a key's frequency
for the delay term, so it has no singletons.

| Decoding, the pass and encoding | `lr`, runs of 150,000 rows | `fm`, 50,000 |
|---|---|---|
| As committed | 110 | 500 |
| No singletons | 130-160 | 580-630 |
| Factors converted one key at a time, with library `exp` and `log` | 124-135 | 760 |
| Converted in batches of 16, with library `exp` and `log` | the same | 630 |

One vector's conversion is a chain of about 100 cycles (maximum, division, rounding, packing), and GCC 12 passed it
through the stack at two widths, which defeated store forwarding. One 512-bit vector for 16 factors gains nothing on an
idle core, and about 8% beside a busy hyperthread.

## Quality

`simulate_delay` with 200 workers, before and after, at about 1% in flight or less. Held-out loss, one seed each:

| Input | Change |
|---|---|
| `lr`: criteo-912k and ml-tag in both orders, frappe, and 13 generated sets | -0.01% to +0.02% |
| `fm`: the three public sets, ml-tag by user, and 5 generated sets | -0.06% to 0.00% |
| SGD, FTRL with `--l1 1`, and admission, on two sets each | 0.00% |
| `mf` with 8-bit factors: noise 1, the default noise, 0.25 and 0.05 | -0.2%, -0.1%, +0.2%, **+2.6% to +3.0%** |
| `mf` with 16-bit factors and float32 weights | -0.1%, -0.1%, -0.6%, -3.4% to -4.2% |

With up to 8% in flight, five generated `lr` sets of 6M rows, with 16 and 200 workers, differ by -0.04% to +0.02% from float32
without singletons.

The earlier simulations had only binary labels, whose noise hides rounding. Ratings with little noise do not, so `mf`
uses 16 bits, which is more precise than bfloat16 was.

The first version gave the intercept the input's value scale. Every unit test passed, and a TF-IDF set lost 260%.

Not built: 8-bit pulled weights, a third class for keys with under 16 occurrences, and 4-bit factors. The first two would save
about 3 of 43 bytes per example, and need a range for every key's scale. Factors round to nearest, since their error
is at most 0.4% of the row's largest; only the 8-bit scalars round stochastically.

## Roofline of a worker

`lr` on an idle core takes 78 (parse) + 41 (dictionary) + 116 (sort) + 110 (pass) = 345 ns per row. The virtual machine has no
cycle counters, so the bounds below are counted from the loops, at 3.5 GHz.

| Stage | Bound | Bound by |
|---|---|---|
| Dictionary | 20 | 7 instructions for each of 39 features, at 4 per cycle |
| Sort | 55 | About 60 instructions for each of about 9 other features, and a gather over all 39 |
| `lr` pass | 65 | A dependency chain of about 150 cycles (sum, `exp`, division, square root, division), and 20 instructions per feature that only partly overlap it |
| `fm` pass | 250 | 65 instructions and three cache lines per feature, of a model of 12 MB |

Every stage is within about twice its bound, and no instruction stands out in the profile. The next factor would come from
overlapping two rows' chains, which changes the order of updates.

[Packed runs](packed-runs.md) later gave singletons null keys after all, because removing them cost more.
