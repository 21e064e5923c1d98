"""A worker for every release, whose model does not depend on the order of a clock's commits."""

import numpy as np

import spotps

WIDE_KEYS_PER_CLOCK = 30

with spotps.Worker() as worker:
    for unit in worker.units():
        if getattr(worker.job, "field_count", 0) > 0:
            keys = np.array(unit.examples.keys)
            unit.update("counts", keys, np.ones((len(keys), 1), np.int64))
            unit.set_loss(0.1 * len(unit.examples.labels))
        for name, table in worker.job.tables.items():
            keys = np.arange(unit.clock + 1)
            if name == "wide":
                if unit.partition > 0:
                    continue
                keys = np.arange(WIDE_KEYS_PER_CLOCK) + WIDE_KEYS_PER_CLOCK * unit.clock
            unit.pull(name, keys)
            values = np.repeat(keys % 5 + unit.clock % 3, table.dimension).astype(table.dtype)
            if name == "sparse":  # Half of each row never has a gradient.
                values[::2] = 0
            unit.update(name, keys, values.reshape(len(keys), -1))
        unit.push()
