"""A deterministic workload on several kinds of table, its worker program and its checker.

Run as a program, it is a custom worker; argv is the workload as JSON and the cluster's directory.
Once the file "finish" exists there, units update only their ledger row, which ends the job soon.
While the file "hold" exists, no unit is pushed.
"""
import glob
import json
import os
import sys
import time

import numpy as np

COUNT_KEY_COUNT = 32  # Keys per clock in table "counts", so that most shards have one.
FULL_UNIT, EMPTY_UNIT = 1, 1000
EXTRA_TABLES = {  # name: (specification, dimension, key range, whether its sum is exact)
    "windowed": ("float32:8:windowed-add", 8, 3000, True),
    "half": ("float32:12:add:storage=float16", 12, 50000, True),
    "admitted": (
        "float32:8:adagrad:storage=bfloat16:initial_stddev=0.1:admission_count=3:wire=int8",
        8,
        50000,
        False,
    ),
    "damped": ("float32:3:damped-adagrad:initial_stddev=0.1:expiry_runs=2", 3, 20000, False),
    "adam": ("float32:64:adam:initial_stddev=0.1", 64, 500, False),
    "muon": ("float32:64:muon:initial_stddev=0.1:wire=int8", 64, 500, False),
}


def make_workload(**overrides):
    return {
        **dict(
            partitions=4,
            clocks=3000,
            dimension=16,
            key_count=1000,
            key_range=400000,
            load_clocks=10,
            unit_seconds=0.01,
            has_extra_tables=False,
        ),
        **overrides,
    }


def make_submit_options(workload, server_count):
    tables = ["counts:int64:1:add", "ledger:int64:1:add", f"rows:int64:{workload['dimension']}:add"]
    if workload["has_extra_tables"]:
        tables += [f"{name}:{table[0]}" for name, table in EXTRA_TABLES.items()]
    return [
        "--model",
        "custom",
        *(word for table in tables for word in ("--table", table)),
        "--partitions",
        workload["partitions"],
        "--clocks",
        workload["clocks"],
        "--servers",
        server_count,
        "--no-in-flight-limit",
    ]


def make_updates(workload, partition, clock):
    """Returns {table: (keys, values)}. The units of the first load_clocks write every key once."""
    generator = np.random.default_rng([partition, clock])
    if clock < workload["load_clocks"]:
        keys = np.arange(
            clock * workload["partitions"] + partition,
            workload["key_range"],
            workload["load_clocks"] * workload["partitions"],
            dtype=np.uint64,
        )
    else:
        key_range = workload["key_range"] + clock * workload.get("new_keys_per_clock", 0)
        fractions = generator.random(workload["key_count"]) ** workload.get("skew", 4)
        keys = np.unique((fractions * key_range).astype(np.uint64))
    factors = generator.integers(1, 1 << 40, len(keys), dtype=np.int64)
    updates = {"rows": (keys, factors[:, None] + np.arange(workload["dimension"], dtype=np.int64))}
    for name, (_, dimension, key_range, is_exact) in EXTRA_TABLES.items():
        if not workload["has_extra_tables"]:
            break
        keys = np.unique((generator.random(60) ** 2 * key_range).astype(np.uint64))
        shape = (len(keys), dimension)
        values = generator.integers(-1, 2, shape) if is_exact else generator.normal(size=shape)
        updates[name] = (keys, values.astype(np.float32))
    return updates


def make_count_keys(clock):
    return np.arange(COUNT_KEY_COUNT, dtype=np.uint64) + np.uint64(clock * COUNT_KEY_COUNT)


def start_workers(cluster, workload, worker_count):
    for index in range(worker_count):
        if not cluster.is_running(f"worker{index}"):
            cluster.start_process(
                f"worker{index}",
                [
                    sys.executable,
                    os.path.abspath(__file__),
                    json.dumps(workload),
                    cluster.directory,
                ],
            )


def list_events(cluster, kind="saved"):
    """Returns (partition, clock, ledger value, time) of the workers' events of this kind."""
    events = []
    for path in glob.glob(cluster.get_path("*.events")):
        with open(path) as file:
            rows = [line.split() for line in file if line.endswith("\n")]
        events += [
            (int(row[1]), int(row[2]), int(row[3]), float(row[4])) for row in rows if row[0] == kind
        ]
    return events


def check_model(cluster, workload):
    """Returns the differences between the published model, the workers' events and the exact
    sums."""
    sys.path.insert(0, cluster.environment["PYTHONPATH"])
    import spotps

    model = spotps.load_model(os.path.join(cluster.output_directory, "model"))
    partition_count = workload["partitions"]
    errors = [f"stale read in unit {event[:2]}" for event in list_events(cluster, "stale")][:5]
    ledger = model["ledger"].lookup(np.arange(workload["clocks"] * partition_count)).reshape(-1)
    if not np.isin(ledger, (FULL_UNIT, EMPTY_UNIT)).all():
        errors.append("a ledger row is not that of one attempt")
    if any(
        ledger[clock * partition_count + partition] != value
        for partition, clock, value, _ in list_events(cluster)
    ):
        errors.append("a saved push is not in the ledger")
    if (model["counts"].values != partition_count).any():
        errors.append("a count differs from the number of partitions")
    names = ["rows"] + [
        name for name, table in EXTRA_TABLES.items() if table[3] and workload["has_extra_tables"]
    ]
    stored = {name: (np.array(model[name].keys), np.array(model[name].values)) for name in names}
    for index in np.flatnonzero(ledger == FULL_UNIT):
        updates = make_updates(workload, index % partition_count, index // partition_count)
        for name, (stored_keys, residuals) in stored.items():
            keys, values = updates[name]
            indexes = np.searchsorted(stored_keys, keys).clip(max=len(stored_keys) - 1)
            if (stored_keys[indexes] != keys).any():
                return errors + [f"table {name} lacks a key of unit {index}"]
            residuals[indexes] -= values.reshape(residuals[indexes].shape)
    return errors + [
        f"table {name} has {np.count_nonzero(residuals)} wrong values"
        for name, (_, residuals) in stored.items()
        if residuals.any()
    ]


def run_worker(workload, directory):
    import spotps

    log_path = os.path.join(directory, f"{os.getpid()}.events")
    with open(log_path, "a", buffering=1) as log, spotps.Worker() as worker:
        for unit in worker.units():
            complete_clock = unit.clock - worker.job.staleness_bound - 1
            is_empty = os.path.exists(os.path.join(directory, "finish"))
            if complete_clock >= 0:
                counts = unit.pull("counts", make_count_keys(complete_clock))
                if (counts != worker.job.partition_count).any():
                    log.write(f"stale {unit.partition} {unit.clock} 0 {time.time()}\n")
            while os.path.exists(os.path.join(directory, "hold")) and not unit.is_revoked():
                time.sleep(0.02)
            if not is_empty:
                time.sleep(workload["unit_seconds"])
                for name, (keys, values) in make_updates(
                    workload, unit.partition, unit.clock
                ).items():
                    if (unit.partition + unit.clock) % 2 == 0:
                        unit.pull(name, keys)
                    unit.update(name, keys, values)
            value = EMPTY_UNIT if is_empty else FULL_UNIT
            unit.update("ledger", [unit.clock * workload["partitions"] + unit.partition], [value])
            unit.update("counts", make_count_keys(unit.clock), np.ones(COUNT_KEY_COUNT, np.int64))
            if unit.push():
                log.write(f"saved {unit.partition} {unit.clock} {value} {time.time()}\n")


if __name__ == "__main__":
    run_worker(json.loads(sys.argv[1]), sys.argv[2])
