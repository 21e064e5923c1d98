"""Tables with `rowwise-adagrad` and 16-bit storage."""

import json
import sys

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job
from harness import run_spotps
from server_group import ServerGroup

NARROW = {"storage": "bfloat16"}
KEYS = np.arange(2000, dtype=np.uint64)


def test_rowwise_adagrad_has_one_accumulator_for_each_row(tmp_path):
    table = spotps.Table("rows", dimension=2, optimizer="rowwise-adagrad")
    model, _ = run_custom_job(spotps.Job([table], 1, 2), tmp_path,
                              lambda unit: unit.update("rows", [7], [[1.0, 3.0]]))
    step = 0.1 / np.sqrt(1 + 5) + 0.1 / np.sqrt(1 + 10)
    assert model["rows"].lookup([7])[0] == pytest.approx([-step, -3 * step])


@pytest.mark.parametrize("optimizer",
                         ["add", "sgd", "adagrad", "rowwise-adagrad", "damped-adagrad", "ftrl"])
def test_steps_below_the_precision_add_up_also_after_a_warm_start(tmp_path, optimizer):
    """The first step is 1,000 times each later one, which rounding to nearest would drop."""
    def update_tables(unit, first_gradient):
        gradients = np.full((len(KEYS), 5), 0.001 if unit.clock else first_gradient)
        for name in ["wide", "narrow"]:
            unit.update(name, KEYS, gradients)

    tables = [spotps.Table(name, dimension=5, optimizer=optimizer, options=options)
              for name, options in [("wide", {}), ("narrow", NARROW)]]
    model, _ = run_custom_job(spotps.Job(tables, 1, 30, staleness_bound=0), tmp_path / "first",
                              lambda unit: update_tables(unit, 1))
    job = spotps.Job(tables, 1, 30, staleness_bound=0, init_model=model.directory)
    model, _ = run_custom_job(job, tmp_path / "second", lambda unit: update_tables(unit, 0.001))
    values = model["narrow"].lookup(KEYS)
    assert not (values.view(np.uint32) & 0xffff).any()
    assert values.mean() == pytest.approx(model["wide"].lookup(KEYS).mean(), rel=0.002)


@pytest.mark.parametrize("table", ["t:int64:1:add", "t:float32:4:adam"])
def test_storage_is_refused_for_integers_and_windows(tmp_path, table):
    result = run_spotps("train", "--model=custom", f"--table={table}:storage=bfloat16",
                        "--partitions=1", "--clocks=1", "--output", tmp_path, check=False)
    assert result.returncode != 0
    assert "storage=bfloat16 requires type float32 and an optimizer other than" in result.stderr


WORKER_SOURCE = """
import time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        keys = numpy.arange(50_000, dtype=numpy.uint64) + unit.clock % 20 * 50_000
        unit.update("rows", keys, unit.pull("rows", keys))
        time.sleep(0.03)
        unit.push()
"""


@pytest.mark.parametrize("options", ["storage=bfloat16", "storage=float16:wire=int4",
                                     "storage=float16:wire=int2"])
def test_replicas_are_identical_after_restarts_and_a_copy(start_process, tmp_path, options):
    group = ServerGroup(start_process, tmp_path)
    group.start_servers("abc", options=["--checkpoint-interval-ms", 500])
    group.job_arguments = [
        "--model=custom", "--partitions=1", "--clocks=100", "--servers=3", "--shards=3", "--output",
        group.output_directory,
        "--table=rows:float32:16:rowwise-adagrad:initial_stddev=1:" + options]
    group.start_submitter()
    group.wait_for_status(lambda status: status["phase"] == "running", "the job")
    group.submitter.kill()  # The job then stays sealed.
    group.start_process([sys.executable, "-c", WORKER_SOURCE],
                        {"SPOTPS_COORDINATORS": group.address})
    group.wait_for_commits(25)
    group.start_servers("abc")
    group.wait_for_redundancy()
    group.start_servers("a", data_directory=tmp_path / "empty")
    group.wait_for_status(lambda status: status["phase"] == "sealed", "the seal")
    group.wait_for_redundancy()
    status = json.loads(group.run_command("status", "--json", "--compare-replicas").stdout)
    assert status["replica_comparison"]["matching_shard_count"] == 3
    row_count, memory_bytes = (sum(server[name] for server in status["servers"])
                               for name in ["row_count", "table_bytes"])
    assert 2 * memory_bytes / row_count / 16 <= 8
