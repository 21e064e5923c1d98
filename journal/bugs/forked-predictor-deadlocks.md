# A process that is forked while other threads use a `Predictor` deadlocks in its first `predict`

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_forked_predictor.py`

The child inherited a workspace pool's mutex from a thread that it lacks. With a new `dcn` `Predictor` this took 3 to 33 forks.

**Fix:** each call of a `Predictor` or `Featurizer` holds a shared lock, which a fork handler takes exclusively. Handlers for the two pools alone would miss the locks inside oneDNN.

**Cost:** a fork waits for the calls in progress.
