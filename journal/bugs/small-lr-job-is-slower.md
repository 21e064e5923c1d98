# A small `lr` job has become slower

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [timing against `abe5ed8d`](../small-rows-after-the-deep-model.md)
- **Test:** none; speed is measured by benchmarks

`lr` on 10M rows took about 5% longer than before progressive metrics and the deep model's data path were added, and the main job 3% longer than in 0.4.0, within its range.
[Profiles on an idle machine](../pull-push-limits.md#lr-and-fm) found 1% more CPU time and no longer wall time. Two of its three causes were reduced, and both versions now take 2.50 s.
