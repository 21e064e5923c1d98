# `Predictor` misses a Parquet UUID that pandas or Polars has read

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_predictor_scores_the_bytes_of_a_uuid_as_predict_does`

2,876 of 3,000 predictions differed from `predict`'s. These libraries return 16 bytes, and the reader hashes the UUID's text.

**Fix:** a value of 16 bytes whose key the model lacks is tried as a UUID. That misses a column which only a `--cross` uses. **Cost:** one or two lookups for each such value.
