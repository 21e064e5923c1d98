"""Click logs with planted weights, and small jobs that train on them."""

import json

import numpy as np

from harness import run_spotps

CARDINALITIES = (50, 200, 1000, 20)


def compute_sigmoid(scores):
    return 1 / (1 + np.exp(-scores))


def draw_clicks(row_count, seed, cardinalities=CARDINALITIES, bias=-1.5, weight_seed=0):
    """Returns {column name: values}. bias may have one element for each row."""
    weight_generator = np.random.default_rng(weight_seed)
    generator = np.random.default_rng(seed)
    columns = {}
    scores = np.zeros(row_count) + bias
    for index, cardinality in enumerate(cardinalities):
        columns[f"c{index}"] = generator.integers(cardinality, size=row_count)
        scores += weight_generator.normal(0, 0.6, cardinality)[columns[f"c{index}"]]
    return columns | {"label": (generator.random(row_count) < compute_sigmoid(scores)).astype(int)}


def select_rows(columns, selection):
    return {name: values[selection] for name, values in columns.items()}


def write_csv(path, columns):
    rows = zip(*(np.asarray(values).tolist() for values in columns.values()))
    path.write_text(",".join(columns) + "\n" + "".join(",".join(map(str, row)) + "\n"
                                                       for row in rows))
    return path


def compute_log_loss(predictions, labels, weights=None):
    return -np.average(np.log(np.where(labels, predictions, 1 - predictions)), weights=weights)


class FinishedJob:
    """Runs `train` to its end."""

    def __init__(self, output_directory, *arguments, expected_status=0, server_count=2):
        result = run_spotps("train", "--workers", 2, "--servers", server_count,
                            "--coordinator-count", 1, "--output", output_directory, *arguments,
                            check=False)
        assert result.returncode == expected_status, result.stderr
        self.log = result.stderr
        self.output_directory = output_directory
        self.model_directory = output_directory / (
            "model" if expected_status == 0 else "rejected-model")

    def read_report(self):
        return json.loads((self.output_directory / "report.json").read_text())

    def read_column_groups(self):
        manifest = json.loads((self.model_directory / "model.json").read_text())
        return manifest["tables"][0]["spec"]["column_groups"]

    def predict_rows(self, path):
        output = run_spotps("predict", "--model", self.model_directory, "--data", path).stdout
        return np.array(output.split(), dtype=float)
