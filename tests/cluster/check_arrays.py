"""Compares every kind of array that the Python package returns with the program's output. Runs in
an empty directory, with any version of NumPy, whose major version is the argument."""

import subprocess
import sys
from pathlib import Path

import numpy as np

import spotps
from spotps.cluster import find_binary

SMALL_CLUSTER = ["--servers=2", "--coordinator-count=1"]

assert np.__version__.split(".")[0] == sys.argv[1], np.__version__
labels = [int(index // 4 % 5 <= index % 4) for index in range(4000)]
Path("clicks.csv").write_text(
    "label,site\n" + "".join(f"{label},s{index % 4}\n" for index, label in enumerate(labels)))
subprocess.run([find_binary(), "train", "--data=clicks.csv", "--output=out", *SMALL_CLUSTER],
               check=True)
lines = subprocess.check_output([find_binary(), "predict", "--model=out/model",
                                 "--data=clicks.csv"]).split()
predictions = spotps.Predictor("out/model").predict({"site": f"s{index}"} for index in range(4))
assert predictions.tolist() == np.array(lines[:4], np.float32).tolist(), predictions

examples = next(spotps.read_examples("clicks.csv"))
assert examples.labels.tolist() == labels[:len(examples)]
assert examples.offsets.tolist() == list(range(len(examples) + 1))

job = spotps.Job([spotps.Table("counts", "int64", 1, "add")], data="clicks.csv")
with spotps.LocalCluster(job, "custom", worker_count=0) as cluster:
    with cluster.connect_worker() as worker:
        for unit in worker.units():
            unit.update("counts", unit.examples.keys, unit.examples.labels.astype(np.int64))
            unit.push()
    assert sorted(cluster.wait()["counts"].values.ravel()) == [200, 400, 600, 800]
