# An empty cell in a column that was always filled costs `dcn` half of its gain

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test
- **Test:** `tests/open_bugs/models/empty-cell-halves-dcn-gain/repro.py` (expected to fail)
- **Known issue:** If a column had one value in all training rows, such as a date, `dcn` keeps only 0.58 of its gain on rows in which that cell is empty. Send any value.

`pool_embeddings` leaves a field without a key at zeros, which the network has never seen. [The fix for unseen values](date-column-ruins-next-day.md) covers only keys that are present.
Log-loss over the constant's is 0.841 with any value and 0.918 with none; before that fix it was 0.842 and 0.896, and `lr` has 0.833 in both cases.

Left to try: store whether each field has ever been trained empty, and pool its default embedding if not. That changes the model's format and every scorer.
