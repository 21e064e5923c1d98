# A custom model above 1 GiB is published without the comparison with `--init-model`

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/submit/quality_gate_test.cc`
- **Known issue:** By default, a custom warm start from a model above 1 GiB is rejected only if it is worse than a constant or its labels have no signal; pass `--max-regression 0.1`, for which each worker copies that model.

Every worker that scores `--init-model` loads its own copy, which does not scale to a large model on a large fleet. A program may pull any key, so the submitter cannot extract the rows beforehand.
The job skipped the comparison even if `--max-regression` was given.

That option now requests it at any size, and the checks against [the recorded quality](../one-gate.md#recorded-quality) need no copy. From a model of 1.1 GiB, with one worker:

| Night | Result |
|---|---|
| Sound, with `--max-regression 0.1` | Published in 7 s |
| A main column is dropped, with that option | Rejected: it loses 0.24 of the gain |
| Shuffled labels, with default options | Rejected: the training rows have an AUC of 0.500 |

A partial loss of the gain still passes by default, since the recorded gain is of other rows and varies between sound nights.
The servers hold that model between the load and the first training unit. Scoring it there needs validation clocks before clock 0, which the coordinator lacks.
