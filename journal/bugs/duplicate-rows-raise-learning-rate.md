# Duplicated rows raise the searched learning rate

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/models/test_searched_rates.py::test_duplicated_rows_do_not_raise_learning_rate`

A regression from the fix for [rare keys](search-ignores-rare-keys.md). With a request ID and 3.3% repeated rows,
the rate rose from 0.20 to 1.92, and the loss by 5.1%. The equal residuals of two copies looked like the signal of
their rare key. IDs of short sessions did the same, for 1.4%.

The estimate now omits rows that repeat an earlier row's keys, and pairs of rows within a sixteenth of the sample.
On 2M rows with repeated batches, with every row twice, with a bootstrap sample and with sessions, the rate is
again that of 0.3.0, and the loss within 0.01% of it. The original case of rare keys keeps its gain.

**Cost:** one more pass over the sample, beside the search, on the main job's path.
