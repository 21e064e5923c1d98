# A small `lr` job has become slower

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [timing against `abe5ed8d`](../small-rows-after-the-deep-model.md)
- **Test:** none; speed is measured by benchmarks
- **Known issue:** `lr` on 10M rows takes about 5% longer than before progressive metrics and the deep model's data path were added. It has not been timed against 0.4.0 since.
