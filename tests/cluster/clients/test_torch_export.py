"""A traced, scripted, exported or compiled embedding gives right outputs, or is refused."""

import io

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
fx = pytest.importorskip("torch.fx.experimental.proxy_tensor")

IDS = torch.arange(8)
DATA = "synthetic:rows=20"
requires_torch_2 = pytest.mark.skipif(not hasattr(torch, "export"), reason="requires PyTorch 2")


@pytest.fixture(scope="module")
def modules(tmp_path_factory):
    """Has an exported model attached."""
    modules = torch.nn.ModuleDict({"ids": spotps_torch.Embedding("ids", 4),
                                   "dense": spotps_torch.Dense("dense", torch.nn.Linear(4, 1)),
                                   "fields": spotps_torch.FieldEmbedding("fields", 4)})

    def process_unit(unit):
        with spotps_torch.train_unit(modules, unit):
            modules.dense(modules.ids(IDS)).sum().backward()

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(modules), data=DATA),
                              tmp_path_factory.mktemp("job") / "out", process_unit)
    spotps_torch.attach_model(modules, model)
    return modules.eval()


def test_tracing_an_embedding_is_refused(modules):
    examples = next(spotps.read_examples(DATA))
    with pytest.raises(spotps.Error, match="'ids' cannot be traced"):
        torch.jit.trace(modules.ids, IDS)
    with pytest.raises(spotps.Error, match="'fields' cannot be traced"):
        torch.jit.trace(lambda scale: scale * modules.fields(examples), torch.ones(()))


def test_layers_after_an_embedding_are_traced(modules):
    traced = torch.jit.trace(modules.dense, modules.ids(IDS[:2]))
    assert torch.equal(traced(modules.ids(IDS)), modules.dense(modules.ids(IDS)))


@pytest.mark.parametrize("convert", [
    pytest.param(lambda network: torch.jit.script(network), id="script"),
    pytest.param(lambda network: torch.fx.symbolic_trace(network), id="symbolic_trace"),
    pytest.param(lambda network: fx.make_fx(network)(IDS[:2]), id="make_fx"),
    pytest.param(lambda network: torch.onnx.export(network, (IDS[:2],), io.BytesIO()), id="onnx"),
    *(pytest.param(lambda network, strict=strict:
                   torch.export.export(network, (IDS[:2],), strict=strict).module(),
                   id=f"export-{strict}", marks=requires_torch_2) for strict in (False, True))])
def test_other_conversions_are_refused(modules, convert):
    with pytest.raises(Exception):  # Each has its own type.
        convert(torch.nn.Sequential(modules.ids, modules.dense))


@requires_torch_2
def test_compiled_network_has_the_same_outputs_and_gradients(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    compiled = torch.compile(lambda ids: network(ids) * (ids[:, None] + 1), backend="aot_eager")

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            compiled(IDS[2 * unit.clock:][:2]).sum().backward()

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 4), tmp_path / "out",
                              process_unit)
    spotps_torch.attach_model(network, model)
    assert [compiled(ids).ravel().tolist() for ids in IDS.split(2)] == [
        ((ids + 1)**2).tolist() for ids in IDS.split(2)]
