"""A read waits for an unfinished clock, on real processes."""

import time

import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS, wait_until

PARTITION_COUNT = 2


@pytest.mark.parametrize("staleness_bound", [0, 1, 3])
def test_read_waits_for_an_unfinished_clock(tmp_path, staleness_bound):
    clock_count = staleness_bound + 3
    job = spotps.Job([spotps.Table("counts", "int64")], PARTITION_COUNT, clock_count,
                     staleness_bound)
    reads = []

    def run_unit(unit):
        reads.append((unit.clock, unit.pull("counts", range(clock_count))[:, 0].tolist()))
        unit.update("counts", [unit.clock], [1])
        return unit.push()

    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker(pipeline_depth=2) as worker:
            held_unit = worker.next_unit()
            assert held_unit.clock == 0
            for _ in range(PARTITION_COUNT * (staleness_bound + 1) - 1):
                assert run_unit(wait_until(lambda: worker.next_unit(block=False), "a unit"))
            # Everything within the bound has run, and nothing beyond it may start or read.
            assert max(clock for clock, _ in reads) == staleness_bound
            time.sleep(0.5)
            assert worker.next_unit(block=False) is None
            assert run_unit(held_unit)
            for unit in worker.units():
                run_unit(unit)
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    assert max(clock for clock, _ in reads) == clock_count - 1
    for clock, counts in reads:
        complete_counts = counts[:max(clock - staleness_bound, 0)]
        assert all(count == PARTITION_COUNT for count in complete_counts), (clock, counts)
    assert model["counts"].values[:, 0].tolist() == [PARTITION_COUNT] * clock_count
