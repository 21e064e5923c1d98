"""The PyTorch modules compute what ordinary ones do."""

import copy

import pytest

import spotps
from custom_jobs import run_custom_job
from harness import DEFAULT_TIMEOUT_SECONDS

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

LEARNING_RATE = 0.1


def compute_loss(network, clock):
    ids = torch.randint(10, (6, 3), generator=torch.Generator().manual_seed(clock))
    # Two calls of one embedding, with IDs that repeat within and across them.
    return (network(ids).sum(1) * network(ids[:, 0]) - 1).square().mean()


def test_training_matches_local_sgd(tmp_path):
    options = {"learning_rate": LEARNING_RATE, "initial_stddev": 0.5}
    job = spotps.Job([spotps.Table("embedding", "float32", 4, "sgd", options),
                      spotps.Table("dense", "float32", 7, "sgd", options)], 1, 5, staleness_bound=0)
    network = torch.nn.Sequential(spotps_torch.Embedding("embedding"),
                                  spotps_torch.Dense("dense", torch.nn.Linear(4, 2)))
    with pytest.raises(spotps.Error, match="outside train_unit"):
        compute_loss(network, 0)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                with pytest.raises(ValueError, match="'weight' is in no table"):
                    spotps_torch.train_unit(torch.nn.Linear(1, 1), unit).__enter__()
                with spotps_torch.train_unit(network, unit):
                    if unit.clock == 0:
                        rows = network[0](torch.arange(10)).detach()
                        reference = torch.nn.Sequential(
                            torch.nn.Embedding.from_pretrained(rows, freeze=False),
                            copy.deepcopy(network[1].module))
                    compute_loss(network, unit.clock).backward()
                assert unit.push()
        spotps_torch.attach_model(network, cluster.wait(DEFAULT_TIMEOUT_SECONDS))
    initial_outputs = reference(torch.arange(10))
    optimizer = torch.optim.SGD(reference.parameters(), LEARNING_RATE)
    for clock in range(5):
        optimizer.zero_grad()
        compute_loss(reference, clock).backward()
        optimizer.step()
    assert not torch.allclose(reference(torch.arange(10)), initial_outputs, atol=1e-2)
    assert torch.allclose(network(torch.arange(10)), reference(torch.arange(10)), atol=1e-5)


def test_padding_id_gives_zeros_and_has_no_row(tmp_path):
    network = spotps_torch.Embedding("embedding", 2, padding_idx=-1, initial_stddev=1)
    job = spotps.Job(spotps_torch.make_tables(network), 1, 2)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                with spotps_torch.train_unit(network, unit):
                    rows = network(torch.tensor([4, -1]))
                    assert rows[0].all() and not rows[1].any()
                    rows.sum().backward()
                assert unit.push()
        assert cluster.wait(DEFAULT_TIMEOUT_SECONDS)["embedding"].keys.tolist() == [4]


def test_field_embedding_matches_autograd(tmp_path):
    data = "synthetic:rows=40,real_values,max_cardinality=5"
    network = spotps_torch.FieldEmbedding("factors", 3, optimizer="sgd", learning_rate=0.001,
                                          initial_stddev=1)
    job = spotps.Job(spotps_torch.make_tables(network), partition_count=1, data=data)
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--unit-size=40"]) as cluster:
        with cluster.connect_worker() as worker:
            unit = worker.next_unit()
            examples = unit.examples
            rows = torch.from_numpy(unit.pull("factors", examples.distinct_keys)).requires_grad_()
            with spotps_torch.train_unit(network, unit):
                sums = network(examples)
                sums.sin().sum().backward()
            assert unit.push()
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    row_indexes = torch.repeat_interleave(torch.from_numpy(examples.offsets).diff())
    expected_sums = torch.zeros(40, 39, 3).index_put(
        (row_indexes, torch.from_numpy(examples.fields)),
        rows[examples.key_indexes] * torch.from_numpy(examples.values)[:, None], accumulate=True)
    expected_sums.sin().sum().backward()
    torch.testing.assert_close(sums, expected_sums)
    torch.testing.assert_close(torch.from_numpy(model["factors"].lookup(examples.distinct_keys)),
                               rows - 0.001 * rows.grad)


def test_embedding_counts_every_occurrence_for_admission(tmp_path):
    data_path = tmp_path / "clicks.csv"
    data_path.write_text("label,ad\n0,rare\n1,rare\n" + "0,common\n" * 3)
    network = torch.nn.ModuleList([spotps_torch.Embedding("ids", 2, padding_idx=0),
                                   spotps_torch.Embedding("keys", 2),
                                   spotps_torch.FieldEmbedding("fields", 2)])

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            network[0](torch.tensor([0, 0, 0, -1, -1, -1, 2, 2])).sum().backward()
            for _ in range(2):  # A key of the unit's examples counts as often as it occurs there.
                network[1](torch.from_numpy(unit.examples.keys.view("int64"))).sum().backward()
            network[2](next(spotps.read_examples(other_path))).sum().backward()

    other_path = tmp_path / "other.csv"
    other_path.write_text("label,site\n1,rare\n" + "0,common\n" * 3)
    job = spotps.Job(spotps_torch.make_tables(network), 1, data=data_path)
    model, _ = run_custom_job(job, tmp_path / "out", process_unit,
                              ["--admission-count=3", "--unit-size=1000"])
    assert model["ids"].keys.tolist() == [2**64 - 1]
    assert (len(model["keys"]), len(model["fields"])) == (1, 1)


@pytest.mark.parametrize("order", ["time", "shuffle"])
@pytest.mark.parametrize("row_count", [2, 33, 400])
def test_default_units_suit_batch_normalization(tmp_path, row_count, order):
    data_path = tmp_path / "clicks.csv"
    data_path.write_text("click,item\n" + "".join(f"{index % 2},{'i' * (1 + index * 7 % 40)}\n"
                                                  for index in range(row_count)))
    network = torch.nn.Sequential(spotps_torch.FieldEmbedding("factors", 2), torch.nn.Flatten(),
                                  spotps_torch.Dense("dense", torch.nn.BatchNorm1d(2)))
    row_counts = []

    def process_unit(unit):
        row_counts.append(len(unit.examples))
        with spotps_torch.train_unit(network, unit):
            network(unit.examples).sum().backward()

    run_custom_job(spotps.Job(spotps_torch.make_tables(network), data=data_path), tmp_path / "out",
                   process_unit, [f"--order={order}"])
    assert sum(row_counts) == row_count
    assert min(row_counts) >= min(row_count, 16)


def test_batch_normalization_accepts_a_unit_of_one_long_row(tmp_path):
    data_path = tmp_path / "clicks.csv"
    data_path.write_text("click,item\n" + "".join(
        f"{index % 2},{'i' * (20_000 if index in (200, 201) else 5)}\n" for index in range(400)))
    norm = torch.nn.BatchNorm1d(2)
    network = torch.nn.Sequential(spotps_torch.FieldEmbedding("factors", 2), torch.nn.Flatten(),
                                  spotps_torch.Dense("dense", norm))
    row_counts = []

    def process_unit(unit):
        row_counts.append(len(unit.examples))
        with spotps_torch.train_unit(network, unit):
            network(unit.examples).sum().backward()
        assert norm.training and network[0].table_rows.grad is not None

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), data=data_path),
                              tmp_path / "out", process_unit, ["--order=time"])
    spotps_torch.attach_model(network, model)
    assert sum(row_counts) == 400 and 1 in row_counts
    assert norm.num_batches_tracked == len(row_counts) - row_counts.count(1)
