# The gate publishes some warm starts on shuffled labels

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** [the table of sound and broken nights](../one-gate.md#sound-and-broken-nights)
- **Test:** none; `benchmarks/gate_nights --seeds 2` shows it
- **Known issue:** A custom job that reports only a loss is published if its labels are shuffled in `--validation` too; call `set_predictions`. A custom job's shuffled rare label can pass if `--validation` has few rows of it.

| Night | Why it passes |
|---|---|
| A custom job without predictions, whose `--data` and `--validation` are both shuffled; 3 of 3 | The check of the labels needs `--init-model`'s scores. Its mean loss alone looks as it does after a change of the click rate. |
| A custom job's shuffled conversions, with log-normal weights and about 5,000 sound validation rows of that label; 1 of 3 weightings | No unit scores training rows with `--init-model`, so only the loss on those rows can show the damage, and it is within the margin. |

With seed 1, a `dcn` night with shuffled conversions, log-normal weights and no `--validation` passed too; its cause was not examined.
