"""Sequences and mean pooling have the same features in every reader and scorer."""

import numpy as np
import pytest

import spotps
from harness import read_export, run_spotps
from parquet_files import write_parquet_files
from planted_clicks import FinishedJob, write_csv

SCHEMA = """\
labels: [click]
columns:
  item:    {type: categorical, table: items}
  history: {type: sequence, table: items, max_length: 3}
  tags:    {type: list, pooling: mean}
  ticket:  {type: passthrough}
"""
NETWORK = ["--model=dcn", "--embedding-dimension=4", "--cross-layers=1", "--hidden-units=8"]


def draw_rows(row_count):
    random = np.random.default_rng(0)
    rows = [{"item": index % 9, "history": random.integers(9, size=random.integers(7)).tolist(),
             "tags": [f"t{tag}" for tag in random.permutation(6)[:random.integers(7)]],
             "ticket": f"r{index}"} for index in range(row_count)]
    return [row | {"click": int(random.random() < 0.2 + 0.6 * ("t0" in row["tags"]))}
            for row in rows]


class Input:
    def __init__(self, directory):
        self.rows = draw_rows(3000)
        self.columns = {name: [row[name] for row in self.rows] for name in self.rows[0]}
        self.path = write_csv(directory / "rows.csv", self.columns | {
            name: ["|".join(map(str, elements)) for elements in self.columns[name]]
            for name in ("history", "tags")})
        self.schema_path = directory / "schema.yaml"
        self.schema_path.write_text(SCHEMA)
        self.arguments = ["--data", self.path, "--schema", self.schema_path]


@pytest.fixture(scope="module")
def linear_job(tmp_path_factory):
    directory = tmp_path_factory.mktemp("linear")
    data = Input(directory)
    return data, FinishedJob(directory / "out", "--model=lr", *data.arguments)


@pytest.mark.parametrize("form", ["csv", "parquet", "binary", "rows"])
def test_sequence_keeps_its_last_elements_in_order(linear_job, tmp_path, form):
    data, job = linear_job
    model = spotps.load_model(job.model_directory)
    featurizer = spotps.Featurizer(model)
    path = data.path if form == "csv" else tmp_path / "rows"
    if form == "parquet":
        histories = [[*history, None] for history in data.columns["history"]]
        write_parquet_files((path, data.columns | {"history": histories}, {}))
    elif form == "binary":
        run_spotps("convert", *data.arguments, "--output", path)
    examples = (featurizer.encode(data.rows) if form == "rows"
                else next(spotps.read_examples(path, model, row_count=10**6)))
    assert examples.field_infos == (("item", False, 0), ("history", False, 3), ("tags", False, 0))
    item_keys = featurizer.encode([{"item": item} for item in range(9)]).keys
    history, tags = examples.select_fields("history"), examples.select_fields("tags")
    expected_histories = [row["history"][-3:] for row in data.rows]
    assert np.diff(history.offsets).tolist() == list(map(len, expected_histories))
    assert history.keys.tolist() == item_keys[sum(expected_histories, [])].tolist()
    assert (history.values == 1).all()
    assert tags.values == pytest.approx([1 / len(row["tags"]) for row in data.rows
                                         for _ in row["tags"]])


def test_lr_adds_the_mean_of_a_pooled_lists_weights(linear_job):
    predictor = spotps.Predictor(linear_job[1].model_directory)
    probabilities = predictor.predict([{"tags": tags} for tags in (["t0"], ["t1"], ["t0", "t1"])])
    logits = np.log(probabilities / (1 - probabilities))
    assert logits[0] > logits[1] + 1 and logits[2] == pytest.approx(logits[:2].mean(), abs=1e-3)


def test_dcn_takes_the_mean_of_a_pooled_lists_embeddings(tmp_path):
    data = Input(tmp_path)
    job = FinishedJob(tmp_path / "out", *NETWORK, *data.arguments, "--max-regression", "inf")
    assert len(read_export(job.model_directory, float)["embeddings"]) == 9 + 6
    model = spotps.load_model(job.model_directory)
    assert spotps.Predictor(model).predict(data.rows) == pytest.approx(
        job.predict_rows(data.path), abs=1e-6)
    network = pytest.importorskip("spotps.torch").load_network(model)
    for tags in (["t0"], ["t0", "t1"], [f"t{tag}" for tag in range(6)]):
        examples = spotps.Featurizer(model).encode([{"tags": tags}])
        assert network.embed_examples(examples).detach().numpy()[0, 8:] == pytest.approx(
            model["embeddings"].lookup(examples.keys).mean(axis=0), abs=1e-6)


@pytest.mark.parametrize("old_text, new_text", [("3", "4"), ("mean", "sum")])
def test_model_keeps_its_rules(linear_job, tmp_path, old_text, new_text):
    data, job = linear_job
    text = run_spotps("schema", "--model", job.model_directory).stdout
    assert "{type: sequence, table: items, max_length: 3}" in text
    assert "{type: list, pooling: mean}" in text
    schema_path = tmp_path / "schema.yaml"
    schema_path.write_text(SCHEMA.replace(old_text, new_text))
    run_spotps("convert", "--data", data.path, "--schema", schema_path, "--output", tmp_path / "b")
    for arguments, message in [([data.path, "--schema", schema_path], "reads otherwise"),
                               ([tmp_path / "b"], "the model expects categorical list with")]:
        result = run_spotps("predict", "--model", job.model_directory, "--data", *arguments,
                            check=False)
        assert result.returncode == 1 and message in result.stderr
