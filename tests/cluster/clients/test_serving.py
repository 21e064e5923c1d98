"""A user's network scores raw rows with a stored model, and its dense layers can be exported."""

import io
import pickle
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

ROWS = [{"site": f"s{index % 7}", "ad": f"a{index % 11}"} for index in range(200)]


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.factors = spotps_torch.FieldEmbedding("factors", 4)
        self.deep = spotps_torch.Dense("dense", torch.nn.Sequential(
            torch.nn.Flatten(), torch.nn.utils.weight_norm(torch.nn.Linear(8, 8)),
            torch.nn.BatchNorm1d(8), torch.nn.Dropout(), torch.nn.Linear(8, 1)))

    def forward(self, examples):
        factors = self.factors(examples)
        return {"click": self.deep(factors).sigmoid(), "factors": (factors,)}


def train_network(directory, click_period):
    """Returns the model's directory, and the validation units' predictions."""
    path = directory / "rows.csv"
    path.write_text("label,site,ad\n" + "".join(
        f"{int(index % click_period == 0)},{row['site']},{row['ad']}\n"
        for index, row in enumerate(ROWS)))
    network, predictions = Network(), {}

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            clicks = network(unit.examples)["click"]
            if unit.is_validation:
                predictions[unit.clock, unit.partition] = clicks.detach().numpy()
            else:
                (clicks[:, 0] - torch.from_numpy(unit.examples.labels)).square().sum().backward()
        unit.set_loss(0)

    job = spotps.Job(spotps_torch.make_tables(network), data=path, validation=path)
    model, _ = run_custom_job(job, directory / "out", process_unit)
    return model.directory, np.concatenate([predictions[unit] for unit in sorted(predictions)])


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    return train_network(tmp_path_factory.mktemp("serving"), click_period=7)


def test_rows_get_the_predictions_of_the_validation(trained):
    directory, expected = trained
    predictor = spotps_torch.Predictor(Network(), directory)
    outputs = predictor.predict(ROWS)
    assert outputs["factors"][0].shape == (len(ROWS), 2, 4)
    np.testing.assert_allclose(outputs["click"], expected, atol=1e-6)
    with ThreadPoolExecutor(4) as pool:
        clicks = list(pool.map(lambda row: predictor.predict([row])["click"][0], ROWS))
    np.testing.assert_allclose(clicks, expected, atol=1e-6)
    restored = pickle.loads(pickle.dumps(predictor))
    np.testing.assert_array_equal(restored.predict(ROWS)["click"], outputs["click"])


def test_predictors_of_one_network_keep_their_own_models(trained, tmp_path):
    network = Network()
    models = [trained, train_network(tmp_path, click_period=2)]
    predictors = [spotps_torch.Predictor(network, directory) for directory, _ in models]
    for predictor, (_, expected) in zip(predictors, models):
        np.testing.assert_allclose(predictor.predict(ROWS)["click"], expected, atol=1e-6)
    assert network.training and np.abs(models[0][1] - models[1][1]).max() > 0.01


def test_network_without_tables_is_refused(trained):
    with pytest.raises(ValueError, match="would read nothing from model"):
        spotps_torch.Predictor(torch.nn.Linear(1, 1), trained[0])


def trace_and_reload(module, inputs):
    file = io.BytesIO()
    torch.jit.save(torch.jit.trace(module, inputs), file)
    return torch.jit.load(io.BytesIO(file.getvalue()))


def export_with_any_row_count(module, inputs):
    shapes = ({0: torch.export.Dim("row_count")},)
    return torch.export.export(module, (inputs,), dynamic_shapes=shapes).module()


@pytest.mark.parametrize("convert", [
    trace_and_reload,
    pytest.param(export_with_any_row_count, marks=pytest.mark.skipif(
        not hasattr(torch, "export"), reason="requires PyTorch 2"))])
def test_converted_layers_give_the_same_predictions(trained, convert):
    directory, expected = trained
    predictor = spotps_torch.Predictor(Network(), directory)
    factors = predictor.network.factors(predictor.featurizer.encode(ROWS))
    layers = convert(predictor.network.deep.module, factors[:3])
    np.testing.assert_allclose(layers(factors).sigmoid().detach(), expected, atol=1e-6)


def test_lookup_does_not_copy_the_table(tmp_path):
    keys = np.arange(200_000) * 2
    job = spotps.Job([spotps.Table("rows", "int64", 2, "add")], 1, 1)
    model, _ = run_custom_job(job, tmp_path / "out", lambda unit: unit.update(
        "rows", keys, np.column_stack([keys + 1, -keys << 40])))
    expected = [[7, -6 << 40], [0, 0], [1, 0], [7, -6 << 40]]
    tracemalloc.start()
    rows = model["rows"].lookup([6, 7, 0, 6])
    _, peak_byte_count = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert rows.tolist() == expected and peak_byte_count < len(keys)
    assert model["rows"].lookup([]).shape == (0, 2)
    assert pickle.loads(pickle.dumps(model["rows"])).lookup([6, 7, 0, 6]).tolist() == expected
