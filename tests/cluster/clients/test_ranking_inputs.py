"""PyTorch modules get label masks, real inputs and sequences, and pull only their fields."""

import pickle

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

SCHEMA = """\
labels: [click, sale]
columns:
  item:    {type: categorical, table: items}
  history: {type: sequence, table: items, max_length: 3}
  site:    {type: categorical}
  price:   {type: real}
  age:     {type: real}
"""
ROWS = """\
click,sale,item,history,site,price,age
1,0,a,d|b|a|b,x,2.5,
0,,b,,y,0,30
,1,c,c,z,-1,1
"""


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        options = {"optimizer": "add", "initial_stddev": 1}
        self.item = spotps_torch.FieldEmbedding("items", 2, fields="Item", **options)
        self.history = spotps_torch.SequenceEmbedding("items", 2, field="history", **options)
        self.site = spotps_torch.FieldEmbedding("sites", 2, fields=[2], **options)

    def forward(self, examples):
        return self.item(examples), *self.history(examples), self.site(examples)


@pytest.fixture(scope="module")
def finished_job(tmp_path_factory):
    """Returns the model, the only unit's examples and outputs, and its pulls' key counts."""
    directory = tmp_path_factory.mktemp("job")
    (directory / "schema.yaml").write_text(SCHEMA)
    (directory / "rows.csv").write_text(ROWS)
    network = Network()
    results = []

    def process_unit(unit):
        requests, start_pulls = [], unit._start_pulls
        unit._start_pulls = lambda added: requests.extend(added) or start_pulls(added)
        with spotps_torch.train_unit(network, unit):
            item, history, lengths, site = network(unit.examples)
            (100 * item.sum() + (history * torch.tensor([[1], [2], [4]])).sum()).backward()
        results.append((unit.examples, [tensor.detach() for tensor in (item, history, lengths)],
                        [(table, len(keys)) for table, keys, _ in requests]))

    job = spotps.Job(spotps_torch.make_tables(network), data=directory / "rows.csv",
                     schema=directory / "schema.yaml")
    model, _ = run_custom_job(job, directory / "out", process_unit, ["--unit-size=3"])
    [result] = results
    return model, *result


def test_labels_and_real_inputs_are_dense(finished_job):
    for examples in (finished_job[1], pickle.loads(pickle.dumps(finished_job[1]))):
        labels, mask = spotps_torch.make_label_tensors(examples)
        assert labels.tolist() == [[1, 0], [0, 0], [0, 1]]
        assert mask.tolist() == [[1, 1], [1, 0], [0, 1]]
        assert spotps_torch.make_real_tensor(examples, ["age", "price"], missing_value=9).tolist() \
            == [[9, 2.5], [30, 0], [1, -1]]


def test_modules_pull_and_update_only_their_fields(finished_job):
    model, examples, (item, history, lengths), pulls = finished_job
    assert pulls == [("items", 3), ("sites", 3)]
    a, b, c = item[:, 0].tolist()
    assert lengths.tolist() == [3, 0, 1]
    assert history.tolist() == [[b, a, b], [[0, 0]] * 3, [c, [0, 0], [0, 0]]]
    assert len(model["items"].keys) == 3
    changes = model["items"].lookup(examples.select_fields("item").keys) - np.array([a, b, c])
    assert changes == pytest.approx(np.array([[102] * 2, [105] * 2, [101] * 2]), abs=1e-4)


def test_served_network_gets_the_same_tensors(finished_job):
    predictor = spotps_torch.Predictor(Network(), finished_job[0])
    item, history, lengths, _ = predictor.predict([{"item": "a", "history": ["c", "a", "new"]}])
    assert lengths.tolist() == [3] and history[0, 1].tolist() == item[0, 0].tolist()
    assert history[0, 0].all() and not history[0, 2].any()
    assert [output.shape for output in predictor.predict([])] == [
        (0, 1, 2), (0, 3, 2), (0,), (0, 1, 2)]


def test_real_sequence_keeps_its_numbers(tmp_path):
    (tmp_path / "schema.yaml").write_text(
        "labels: [click]\ncolumns:\n  seconds: {type: sequence, elements: real, max_length: 3}\n")
    (tmp_path / "rows.csv").write_text("click,seconds\n1,9|2|0|-4\n0,\n1,0.5\n")
    module = spotps_torch.SequenceEmbedding("seconds", 1, field="seconds", optimizer="add",
                                            initial_stddev=1)
    outputs = []

    def process_unit(unit):
        with spotps_torch.train_unit(module, unit):
            elements, lengths = module(unit.examples)
            elements.sum().backward()
        outputs.append((unit.examples, elements.detach().numpy()[:, :, 0], lengths.tolist()))

    job = spotps.Job(spotps_torch.make_tables(module), data=tmp_path / "rows.csv",
                     schema=tmp_path / "schema.yaml")
    model, _ = run_custom_job(job, tmp_path / "out", process_unit, ["--unit-size=3"])
    [(examples, elements, lengths)] = outputs
    initial_value = elements[0, 0] / 2
    assert lengths == [3, 0, 1]
    assert elements / initial_value == pytest.approx(np.array([[2, 0, -4], [0] * 3, [0.5, 0, 0]]))
    assert model["seconds"].values.item() - initial_value == pytest.approx(-1.5, abs=1e-5)
    with pytest.raises(ValueError, match="field 'seconds' is not real"):
        spotps_torch.make_real_tensor(examples, "seconds")


def test_wrong_field_is_named(finished_job):
    model, examples, _, _ = finished_job
    with pytest.raises(ValueError, match="field is 'click'; expected .* item, history, site"):
        examples.select_fields(["item", "click"])
    with pytest.raises(ValueError, match="expected different indexes"):
        examples.select_fields(["item", 0])
    with pytest.raises(ValueError, match="field 'site' is not real"):
        spotps_torch.make_real_tensor(examples, "site")
    module = spotps_torch.SequenceEmbedding("items", field="item")
    module.attach_model(model)
    with pytest.raises(ValueError, match="field 'item' is no sequence"):
        module(examples)
