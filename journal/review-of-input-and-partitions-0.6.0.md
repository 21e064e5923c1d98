# Review of the column roles, the listings and the partitions of 0.6.0

An independent review of [the roles of columns](column-roles.md) (35da3e0b), the listings (d5291383) and [network partitions](network-partitions.md) (up to 1e3f5c6a).
The verdicts are model-labelled. The runs used real processes on one loaded machine, with generated files; no Spark was run.

## Input, beside release 0.5.0

| Case | Result | Verdict |
|---|---|---|
| Four nights of text and converted files that drop a column, add it again with its cross, and drop the weight; `lr` and `dcn` | Every accepted converted file has the predictions of its text. With `lr` in 0.5.0, five did not. | Sound |
| A change of roles that only `convert` names; a renamed label | Refused, as the rule says | Sound |
| `float32` and `duration_unit`, with and without `--schema` | The same predictions. Newly refused is only a schema that contradicts the model. | Sound |
| Six jobs of 0.5.0 that were stopped before their first commit, with commands whose reading has changed | Five resume and finish. One with a Parquet list in `--real-columns` pauses. | Open, below |
| A new list element with a space | `Predictor` refused it. `predict` refuses it in a file without any split cell. | [Fixed](bugs/predictor-refuses-new-list-element.md) for `Predictor`; `predict` has `--accept-column-changes` |
| A held-out file without weights, converted with `--model` | Refused | [Fixed](bugs/converted-unweighted-file-is-refused.md) |
| A Spark stream whose log may be read but not listed | Committed files were refused | [Fixed](bugs/unlisted-spark-log-refuses-files.md) |

These remain open:

- **A Criteo label that no option named is not stored.** A model of the first column `purchase` trains on `click` once a night has that column, and then predicts 0.50 for a rate of 0.10.
  For the same reason, a model of `--label-column clk` refuses its own text if that was converted without the option. The fix needs a new field in the schema.
- **A model of 0.5.0 whose typed column is a Parquet list.** With `real`, `predict` needs `--list-columns` and `--accept-column-changes`. With `categorical` or `numeric`, a file that is converted with the same option, and without `--model`, is refused.

## Partitions

Twelve workers committed 60 units/s before each fault, or 12 units every 8 s.

| Fault | Result | Verdict |
|---|---|---|
| No worker reaches the larger of two zones, which has two coordinators | The full rate within 6 s. Both zones have every shard within 6 s of the end, and the loss of the other zone 12 s after the end leaves 30 units/s. | Sound |
| The cut moves to the other zone, or rotates among three zones every 6 s | Commits resume within 6 s each time | Sound |
| Two thirds of the workers do not reach a zone | Evicted after 3.5 s | Sound |
| A drain, or units of 8 s, during a cut of one zone | The drain ends in 1.1 s; no unit is delayed | Sound |
| All workers are paused for 1.5 to 6 s | No eviction | Sound |
| No worker reaches any server for 6 s | Up to four of six servers were evicted | [Fixed](bugs/cut-of-all-servers-evicts-most.md) |
| The larger zone is cut for 5 s of every 8 s | Replicas pass from one unreachable server to the next, because a server without replicas is not probed again. 50 s later one server still held every shard, at the full rate. | Open |

## Changed tests

| Test | Verdict |
|---|---|
| The first reproduction of [the larger zone](bugs/larger-zone-cut-from-workers-stops-job.md) | The script is wrong. A worker writes to every replica itself, so a commit during the cut is only in the reachable zone. The script cuts that zone off before it heals the other, which could continue only by losing those commits. |
| `TheLargerZoneIsEvictedIfNoWorkerReachesIt`, which replaces it | Stricter on the rate (90% of the full rate, against 70% of half), and it bounds the gap. It does not cut off the coordinators; `TheOnlyCoordinatorThatWorkersReachTakesOver` does, and no test does both at once. |
| `AZoneThatOnlyItsOwnWorkersReachIsEvicted`, changed from 8 to 6 cut workers | It no longer had the reproduction's two thirds. That case passes too, with 7 seeds, and is a test again. |
| `test_predict_refuses_an_expanded_pattern_that_is_not_in_name_order`, which replaces two tests | As strict as the rule: the refusal without output, the quoted pattern's order, and the order and warning with `--keep-columns`. It omits `--output`, which by reading has the same check, and an order that is neither text nor name order, which was kept in a run by hand. |
| The reproduction of the order across locations | As strict: it keeps training's order, through `convert`, and requires the refusal. |
