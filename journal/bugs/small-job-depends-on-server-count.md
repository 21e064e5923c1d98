# A small job gives another model on another number of servers

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_small_jobs.py::test_model_is_the_same_on_any_number_of_servers`, `tests/cluster/models/test_small_jobs.py::test_small_units_run_one_at_a_time` and `tests/cluster/models/test_small_jobs.py::test_small_job_with_many_epochs_runs_one_unit_at_a_time`

With 5 servers instead of 3, the weights differed by up to 0.01. The default shard count followed the servers,
and the shards set the order of a push's keys, on which their stochastic rounding depends. Rounding by key
would not suffice, as the order also sets that of float sums.

A sequential job now has 24 shards on any fleet, or as many as its `--init-model`. A small `mf` job was not
sequential, because the limit counted the epochs that the search chose; it now counts only the input's rows.
A small `--unit-size` also made a job concurrent. Only `--partitions` now does, which three tests pass to keep their concurrency.

**Cost:** a sequential job uses at most 48 servers unless it has `--shards` or a larger `--init-model`. A
small job uses one worker at a time, whatever its epochs and `--unit-size`.
