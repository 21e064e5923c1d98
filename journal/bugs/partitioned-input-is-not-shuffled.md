# dcn reads files partitioned by country in order, and forgets the earlier countries

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_only_groups_other_than_times_are_shuffled`

With one file for each of six countries, the default order gave a log-loss of 0.359, against 0.338 when shuffled and 0.402 for the constant.

The order came from `lr`'s search. A linear model keeps an earlier country's weight, so the order hardly matters to it, while the network's shared layers follow the latest files.

The planner now also samples 128 ranges of 128 rows, and shuffles if some column is constant over long ranges. That input has 0.338. The sample is one more small read before the job.

Six countries and six dates have the same statistics, so no test of the training rows can tell them apart. The column's type or name does, and `--validation` if there is one: rows of a later time come from one group or none.
Without `--validation`, input without column names keeps its order, as do groups below about 1% of the input, which could be requests; and a time column with an unusual name and no ISO 8601 values is shuffled.
Input partitioned by date and then by country is shuffled as a whole. Custom jobs still take `lr`'s order.
