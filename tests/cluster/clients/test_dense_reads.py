"""A unit that pulls during a commit reads only buffer values that some unit has written."""

import pytest

import spotps

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

CLOCK_COUNT = 100


def make_network():
    module = torch.nn.Module()
    module.register_buffer("counts", torch.full((8,), 255))
    return spotps_torch.Dense("dense", module)


def test_buffer_value_of_module_without_parameters_is_read_whole(tmp_path):
    writer, reader = make_network(), make_network()
    job = spotps.Job(spotps_torch.make_tables(writer), 2, CLOCK_COUNT, staleness_bound=0)
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--no-in-flight-limit"]) as cluster:
        with cluster.connect_worker(pipeline_depth=2) as worker:
            for unit in worker.units():
                with spotps_torch.train_unit(writer, unit):
                    writer.module.counts.fill_(255 + unit.clock % 2)
                reading_unit = worker.next_unit(block=False)
                push = unit.start_push()
                if reading_unit is None:
                    continue
                while not push.is_ready():
                    with spotps_torch.train_unit(reader, reading_unit):
                        assert set(reader.module.counts.tolist()) <= {255, 256}
                reading_unit.push()
