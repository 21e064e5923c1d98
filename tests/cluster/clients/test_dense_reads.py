"""A unit that pulls during a commit reads all buffers as of the same commit."""

import pytest

import spotps

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

CLOCK_COUNT = 100


def make_network(module):
    module.register_buffer("counts", torch.full((100,), 255))
    module.register_buffer("total", torch.tensor(255.0))
    return spotps_torch.Dense("dense", module)


@pytest.mark.parametrize("make_module", [torch.nn.Module, lambda: torch.nn.Linear(4, 4)],
                         ids=["row_narrower_than_value", "row_wider_than_value"])
def test_buffers_are_read_as_of_one_commit(tmp_path, make_module):
    writer, reader = make_network(make_module()), make_network(make_module())
    job = spotps.Job(spotps_torch.make_tables(writer), 2, CLOCK_COUNT, staleness_bound=0)
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--no-in-flight-limit"]) as cluster:
        with cluster.connect_worker(pipeline_depth=2) as worker:
            for unit in worker.units():
                with spotps_torch.train_unit(writer, unit):
                    writer.module.counts.fill_(255 + unit.clock % 2)
                    writer.module.total.fill_(255 + unit.clock % 2)
                reading_unit = worker.next_unit(block=False)
                push = unit.start_push()
                if reading_unit is None:
                    continue
                while not push.is_ready():
                    with spotps_torch.train_unit(reader, reading_unit):
                        values = {*reader.module.counts.tolist(), reader.module.total.item()}
                        assert values in ({255}, {256})
                reading_unit.push()
