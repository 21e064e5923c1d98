"""Tables with wire=int2, whose workers and servers must draw the same dither for every row."""

import numpy as np

import spotps
from custom_jobs import run_custom_job

KEYS = np.arange(20_000, dtype=np.uint64)
OPTIMIZERS = ["add", "windowed-add"]


def test_errors_are_within_half_a_step_on_every_shard(tmp_path):
    updates = np.random.default_rng(1).uniform(-1.5, 1.5, (len(KEYS), 20)).astype(np.float32)
    pulled = {}

    def run_unit(unit):
        for name in unit.job.tables:
            if unit.clock == 0:
                unit.update(name, KEYS, updates)
            else:
                pulled[name] = unit.pull(name, KEYS)

    tables = [spotps.Table(f"table{index}", "float32", 20, optimizer, {"wire": "int2"})
              for index, optimizer in enumerate(OPTIMIZERS)]
    model, _ = run_custom_job(spotps.Job(tables, 1, 3, staleness_bound=0), tmp_path, run_unit)
    for table in tables:
        stored = model[table.name].lookup(KEYS)
        # The scales are at most 1.5 and 2, for 3 and 31 steps between the opposite limits.
        assert 0.4 < np.abs(stored - updates).max() < 0.5 + 1 / 500
        assert abs((stored - updates).mean()) < 0.002
        assert 0.05 < np.abs(pulled[table.name] - stored).max() < 2.01 / 31
