# A custom model above 1 GiB is published without the comparison with `--init-model`

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** none
- **Known issue:** A custom warm start from a model above 1 GiB is compared only with the constant, with a warning; pass `--max-validation-loss`.

Every worker that scores `--init-model` loads its own copy, which does not scale to a large model on a large fleet. A program may pull any key, so the submitter cannot extract the rows beforehand.

The servers hold that model between the load and the first training unit. Scoring it there needs validation clocks before clock 0, which the coordinator lacks.
