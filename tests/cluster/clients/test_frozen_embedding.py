"""A frozen embedding keeps its rows."""

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")


@pytest.mark.parametrize("frozen_object", ["embedding", "parent", "parameters"])
def test_embedding_is_trained_only_while_it_requires_gradients(tmp_path, frozen_object):
    embedding = spotps_torch.Embedding("embedding", 4)
    tower = torch.nn.Sequential(embedding)
    network = torch.nn.Sequential(tower, spotps_torch.Dense("dense", torch.nn.Linear(4, 1)))
    initial_rows = []

    def compute_gradients(unit):
        initial_rows.append(unit.pull("embedding", [unit.clock])[0])
        targets = {"embedding": [embedding], "parent": [tower], "parameters": tower.parameters()}
        for target in targets[frozen_object]:
            target.requires_grad_(unit.clock == 1)
        with spotps_torch.train_unit(network, unit):
            network(torch.tensor([unit.clock])).sum().backward()

    run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 3), tmp_path / "out",
                   compute_gradients)
    table = spotps.load_model(tmp_path / "out" / "model")["embedding"]
    assert table.keys.tolist() == [0, 1, 2]
    assert (table.lookup(table.keys) != initial_rows).any(axis=1).tolist() == [False, True, False]


def test_parameter_of_rows_changes_no_layout_and_has_a_gradient(tmp_path):
    module = torch.nn.Sequential(spotps_torch.Embedding("embedding", 4), torch.nn.Linear(4, 1))
    network = spotps_torch.Dense("dense", module)
    assert list(module.state_dict()) == ["0.table_rows", "1.weight", "1.bias"]
    module.load_state_dict(module.state_dict())
    module.load_state_dict({"1.weight": module[1].weight, "1.bias": module[1].bias})
    module.load_state_dict({"0.table_rows_placeholder": torch.zeros(2, 256),  # Of 0.4.0.
                            **module[1].state_dict(prefix="1.")})
    torch.nn.init.xavier_uniform_(next(module.parameters()))

    def compute_gradients(unit):
        with spotps_torch.train_unit(network, unit):
            network(torch.tensor([1])).sum().backward()
            assert all(parameter.grad is not None for parameter in network.parameters())

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 3),
                              tmp_path / "out", compute_gradients)
    # The Dense layout is that of a module without the parameter.
    plain_module = torch.nn.Sequential(torch.nn.Identity(), torch.nn.Linear(4, 1))
    spotps_torch.Dense("dense", plain_module).attach_model(model)


def test_loops_over_parameters_include_the_rows(tmp_path):
    linear = torch.nn.Linear(4, 1)
    network = torch.nn.Sequential(spotps_torch.Embedding("embedding", 4),
                                  spotps_torch.Dense("dense", linear))
    for parameter in network.parameters():
        torch.nn.init.ones_(parameter)
    assert dict(network.named_parameters()).keys() <= network.state_dict().keys()

    def run_step(module):
        """Returns the loss and the norms of the gradient."""
        loss = module(torch.arange(5)).sum() + sum(
            parameter.square().sum().sqrt() for parameter in module.parameters())
        module.zero_grad()
        loss.backward()
        return [loss.item(), *(
            torch.nn.utils.clip_grad_norm_(module.parameters(), 1e9, norm_type).item()
            for norm_type in [1, float("inf")])]

    def compute_gradients(unit):
        with spotps_torch.train_unit(network, unit):
            rows = network[0](torch.arange(5)).detach()
            local_network = torch.nn.Sequential(
                torch.nn.Embedding.from_pretrained(rows, freeze=False), linear)
            assert run_step(local_network) == pytest.approx(run_step(network), rel=1e-5)

    run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 3), tmp_path / "out",
                   compute_gradients)


def test_state_loads_into_a_module_without_the_embedding():
    """As for torch.nn.Embedding, the state has one entry that the other module must ignore."""
    plain_network = torch.nn.Sequential(torch.nn.Identity(), torch.nn.Linear(4, 1))
    for embedding, key in [(torch.nn.Embedding(9, 4), "0.weight"),
                           (spotps_torch.Embedding("embedding", 4), "0.table_rows")]:
        state = torch.nn.Sequential(embedding, torch.nn.Linear(4, 1)).state_dict()
        assert plain_network.load_state_dict(state, strict=False) == ([], [key])


def test_lookups_without_gradients_may_exceed_the_size_of_a_push(tmp_path):
    embedding = spotps_torch.Embedding("candidates", 1024)

    def read_rows(unit):
        with spotps_torch.train_unit(embedding, unit), torch.no_grad():
            for ids in torch.arange(70_000).split(10_000):
                embedding(ids)

    run_custom_job(spotps.Job(spotps_torch.make_tables(embedding), 1, 1), tmp_path / "out",
                   read_rows)


@pytest.mark.parametrize("options", [{}, {"wire": "bfloat16"}], ids=["float32", "bfloat16"])
def test_frozen_lookups_count_each_occurrence_once_for_admission(tmp_path, options):
    path = tmp_path / "rows.csv"
    path.write_text("label,site\n" + "1,a\n" * 3 + "0,b\n" * 2)
    fields = spotps_torch.FieldEmbedding("fields", 4, admission_count=3, **options)
    frozen, trained = (spotps_torch.Embedding("ids", 4, admission_count=3, **options)
                       for _ in range(2))
    network = torch.nn.ModuleList([fields, frozen, trained])

    def read_rows(unit):
        with spotps_torch.train_unit(network, unit):
            fields(unit.examples)
            fields(unit.examples)
            if unit.partition == unit.clock == 0:
                trained(torch.tensor([2])).sum().backward()
                frozen(torch.tensor([1, 1, 2, 3]))
                frozen(torch.tensor([1, 2, 3]))

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), data=path),
                              tmp_path / "out", read_rows)
    assert model["ids"].keys.tolist() == [1, 2]
    assert len(model["fields"]) == 1


def test_rows_read_while_frozen_are_kept_if_the_unit_trains_others(tmp_path):
    network = spotps_torch.Embedding("rows", 4, expiry_runs=1)
    outputs = []

    def read_and_train(unit):
        with spotps_torch.train_unit(network, unit):
            outputs.append(network.requires_grad_(False)(torch.tensor([1, 2])))
            network.requires_grad_(True)(torch.tensor([3])).sum().backward()

    model = None
    for night in ["first", "second"]:
        job = spotps.Job(spotps_torch.make_tables(network), 1, 1,
                         init_model=model and model.directory)
        model, _ = run_custom_job(job, tmp_path / night, read_and_train)
        assert model["rows"].keys.tolist() == [1, 2, 3]
        assert model["rows"].lookup([1, 2]).tolist() == outputs[0].tolist()
