"""No legal value, and no single row, keeps a model from learning."""

import numpy as np
import pytest

from planted_clicks import FinishedJob, compute_log_loss, draw_clicks, write_csv


def write_real_column(path, row_count, seed, scale):
    values = np.random.default_rng(seed + 100).normal(size=row_count)
    columns = draw_clicks(row_count, seed, (50, 20), bias=1.5 * values - 1.5)
    return write_csv(path, columns | {"x": values * scale})


@pytest.mark.parametrize("model", ["lr", "fm"])
def test_scaling_a_real_column_does_not_change_the_loss(tmp_path, model):
    def compute_loss(scale):
        return FinishedJob(
            tmp_path / f"out-{scale}", "--model", model, "--real-columns", "x",
            "--data", write_real_column(tmp_path / f"train-{scale}.csv", 50_000, 1, scale),
            "--validation", write_real_column(tmp_path / f"held-out-{scale}.csv", 10_000, 2, scale)
        ).read_report()["validation_log_loss"]

    expected = compute_loss(1)
    for scale in (1e-16, 1e-12, 1e-8, 1e-6, 1e6, 1e18):
        assert compute_loss(scale) == pytest.approx(expected, rel=0.005), scale


@pytest.mark.parametrize("model", ["lr", "fm"])
def test_one_value_at_the_limit_is_trained_on(tmp_path, model):
    columns = draw_clicks(50_000, 1)
    values = np.random.default_rng(2).integers(100, size=50_000)
    values[30_000 + np.argmin(columns["label"][30_000:])] = 2**63 - 1
    job = FinishedJob(tmp_path / "out", "--model", model, "--real-columns", "x",
                      "--data", write_csv(tmp_path / "train.csv", columns | {"x": values}))
    assert job.read_report()["example_count"] == 50_000


def draw_interacting_lines(row_count, seed):
    generator = np.random.default_rng(seed)
    values = generator.integers(50, size=(row_count, 5))
    labels = generator.random(row_count) < np.where((values[:, 0] + values[:, 1]) % 2, 0.7, 0.1)
    return [f"{int(label)} {' '.join(f'{key}:1' for key in keys)}\n"
            for label, keys in zip(labels, (values + 200 * np.arange(5)).tolist())]


@pytest.mark.parametrize("repeat_count, long_row_count", [(300, 1), (3000, 1), (300, 10)])
def test_rows_that_repeat_a_feature_do_not_ruin_the_factors(tmp_path, repeat_count, long_row_count):
    held_out = tmp_path / "held-out.svm"
    held_out.write_text("".join(draw_interacting_lines(10_000, 2)))

    def compute_loss(name, lines):
        (tmp_path / f"{name}.svm").write_text("".join(lines))
        return FinishedJob(tmp_path / name, "--model", "fm", "--data", tmp_path / f"{name}.svm",
                           "--validation", held_out).read_report()["validation_log_loss"]

    lines = draw_interacting_lines(100_000, 1)
    expected = compute_loss("plain", lines)
    for index in range(long_row_count):
        lines[50_000 + 4000 * index] = f"0 {'7:1 ' * repeat_count}210:1\n"
    assert compute_loss("repeated", lines) < 1.01 * expected


def assert_later_values_are_clamped(directory, columns, max_loss_ratio=1.005):
    """A later x of 1 counts as the largest trained value, and hardly raises the loss."""
    real_columns = [name for name, values in columns.items() if values.dtype.kind == "f"]
    job = FinishedJob(directory / "out", "--real-columns", ",".join(real_columns),
                      "--data", write_csv(directory / "train.csv", columns))
    at_zero, at_maximum, at_one = (
        job.predict_rows(write_csv(directory / "later.csv",
                                   columns | {"x": np.full(10_000, value)}))
        for value in (0, columns["x"].max(), 1))
    assert np.array_equal(at_one, at_maximum)
    labels = columns["label"][:10_000]
    assert compute_log_loss(at_one, labels) < max_loss_ratio * compute_log_loss(at_zero, labels)


@pytest.mark.parametrize("residue", ["constant", "noise", "correlated", "difference", "scaled",
                                     "float32", "scaled float32", "float32 times a varying rate"])
def test_rounding_residue_does_not_ruin_predictions_for_later_values(tmp_path, residue):
    columns = draw_clicks(50_000, 1, (50, 20))
    prices = 999.99 + 1000 * columns["c1"]
    difference, float32_difference = (
        array * 1.19 - (array + array * 0.19) for array in (prices, prices.astype(np.float32) / 64))
    rates = np.random.default_rng(3).uniform(1, 2, 50_000)
    values = {"constant": np.full(50_000, -2.4e-12),
              "difference": difference,
              "scaled": 1.08 * difference,
              "float32": float32_difference,
              "scaled float32": 10.8 * float32_difference,
              "float32 times a varying rate": rates * float32_difference,
              "noise": np.random.default_rng(2).normal(0, 1e-12, 50_000),
              "correlated": np.sin(np.pi * columns["c1"])}[residue]
    # That residue grows with c1 and shares its effect, as the same column would in any unit.
    assert_later_values_are_clamped(tmp_path, columns | {"x": values},
                                    1.03 if residue == "correlated" else 1.005)


@pytest.mark.parametrize("step", [2.0**-40, 2.0**-17])
def test_residue_of_an_omitted_column_has_the_influence_of_that_column(tmp_path, step):
    columns = draw_clicks(50_000, 1, (50, 3))
    categories = columns.pop("c1")

    def predict_later_rows(name, scale, later_value):
        job = FinishedJob(tmp_path / name, "--real-columns", "x", "--data",
                          write_csv(tmp_path / "train.csv", columns | {"x": scale * categories}))
        return job.predict_rows(write_csv(tmp_path / "later.csv",
                                          columns | {"x": np.full(100, later_value)}))

    expected = predict_later_rows("ordinary", 1.0, 2)
    assert np.abs(predict_later_rows("residue", 1.08 * step, 1) - expected).max() < 0.01


def test_fm_learns_a_small_column_that_matters_only_in_pairs(tmp_path):
    def write_rows(row_count, seed, scale):
        signs = np.random.default_rng(seed + 100).choice([-1, 1], (2, row_count))
        columns = draw_clicks(row_count, seed, (50,), bias=signs[0] * signs[1])
        return write_csv(tmp_path / f"{seed}.csv",
                         columns | {"side": signs[0], "x": signs[1] * scale})

    expected, actual = (
        FinishedJob(tmp_path / f"out-{scale}", "--model", "fm", "--real-columns", "x",
                    "--data", write_rows(50_000, 1, scale),
                    "--validation", write_rows(10_000, 2, scale)
                    ).read_report()["validation_log_loss"] for scale in (1, 0.003))
    assert actual == pytest.approx(expected, rel=0.005)


def test_a_small_attribute_of_an_id_applies_to_new_ids(tmp_path):
    ids = np.random.default_rng(2).integers(100, size=50_000)
    columns = draw_clicks(50_000, 1, (20,), bias=0.03 * ids - 2.5) | {"id": ids, "x": 5e-5 * ids}
    job = FinishedJob(tmp_path / "out", "--real-columns", "x",
                      "--data", write_csv(tmp_path / "train.csv", columns))
    low_prediction, high_prediction = job.predict_rows(write_csv(
        tmp_path / "later.csv", {"c0": [0, 0], "id": [100, 101], "x": [0, 0.005]}))
    assert high_prediction > 1.5 * low_prediction


def test_residue_beside_weak_small_columns_does_not_ruin_later_predictions(tmp_path):
    counts = np.random.default_rng(2).integers(-2, 3, (9, 50_000))
    columns = draw_clicks(50_000, 1, (20,), bias=0.02 * counts[:8].sum(axis=0))
    columns |= {f"w{index}": 0.001 * counts[index] for index in range(8)}
    assert_later_values_are_clamped(tmp_path, columns | {"x": 2.0**-17 * counts[8]})
