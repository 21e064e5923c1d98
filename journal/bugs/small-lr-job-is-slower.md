# A small `lr` job has become slower

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [timing against `abe5ed8d`](../small-rows-after-the-deep-model.md)
- **Test:** none; speed is measured by benchmarks
- **Known issue:** `lr` on 10M rows takes about 5% longer than before progressive metrics and the deep model's data path were added. The main job's median is 3% slower than in 0.4.0, which is within its range.

In seven alternating runs of `benchmarks/main_job` on 32 idle EPYC cores, `28370695` had 10.2M examples/s (9.0-10.7), and 0.4.0 had 10.1M (9.1-10.6).
In seven more, `e903515c` had 9.9M (9.5-10.2) and 0.4.0 10.1M (9.5-10.6), with 30.1 and 29.3 CPU seconds. That difference has not been profiled.
