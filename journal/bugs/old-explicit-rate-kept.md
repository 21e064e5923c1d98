# An upgraded 0.1.0 job keeps its explicit learning rate under the new update rule

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of upgrades
- **Test:** `tests/cluster/jobs/test_upgrade.py::test_rate_of_the_earlier_update_rule_is_neither_used_nor_passed_on`

Half of a job with `--optimizer sgd --learning-rate 0.1` was trained by 0.1.0. The upgrade kept that rate,
whose meaning has changed, and the model was worse than a constant.

The conversion shares the fix of [the warm start](warm-start-inherits-old-rate.md), and searches new rates:
the log-loss is 0.512, where 0.1.0 reaches 0.532. The command still gives the old options, so that it
identifies its job. The model's `job_settings` omit them, or the next night would inherit them. The test's
archive was made with release 0.1.0.

**Cost:** none.
