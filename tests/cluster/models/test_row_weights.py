"""Row weights and sampling rates count the same in every unit, file and figure."""

import math

import numpy as np
import pytest

from harness import run_spotps
from planted_clicks import FinishedJob, compute_log_loss, compute_sigmoid, draw_clicks, write_csv


def test_scaling_all_weights_does_not_change_the_model(tmp_path):
    nights = [(draw_clicks(20_000, 1), 20), (draw_clicks(40_000, 2, weight_seed=5), 1)]
    held_out = write_csv(tmp_path / "held-out.csv", draw_clicks(2000, 3))

    def predict_with_scale(scale):
        paths = [write_csv(tmp_path / f"{weight}-{scale}.csv",
                           rows | {"w": np.full(len(rows["label"]), weight * scale)})
                 for rows, weight in nights]
        return FinishedJob(tmp_path / f"out-{scale}", "--data", *paths, "--weight-column", "w",
                           "--order", "time").predict_rows(held_out)

    expected = predict_with_scale(2)
    for scale in (1, 0.05):  # Each gives one file the weight 1.
        assert np.abs(predict_with_scale(scale) - expected).mean() < 0.003


@pytest.fixture
def sampled_path(tmp_path):
    """A converted file with the sampling rate 0.1."""
    run_spotps("convert", "--data", write_csv(tmp_path / "sampled.csv", draw_clicks(5000, 1)),
               "--output", tmp_path / "sampled.bin", "--negative-sampling-rate", 0.1)
    return tmp_path / "sampled.bin"


def test_rate_of_a_converted_file_applies_to_text_files_only_if_given(tmp_path, sampled_path):
    text_path = write_csv(tmp_path / "text.csv", draw_clicks(5000, 2))
    for paths in ([sampled_path, text_path], [text_path, sampled_path]):
        job = FinishedJob(tmp_path / "refused", "--data", *paths, expected_status=1)
        assert "text.csv has no stored rate; pass --negative-sampling-rate 0.1" in job.log
    job = FinishedJob(tmp_path / "out", "--data", sampled_path, text_path,
                      "--negative-sampling-rate", 0.1)
    assert job.predict_rows(text_path).mean() < 0.05
    run_spotps("predict", "--model", job.model_directory, "--data", sampled_path, text_path)


def test_rate_of_a_converted_validation_file_overrides_nothing(tmp_path, sampled_path):
    text_path = write_csv(tmp_path / "text.csv", draw_clicks(5000, 2))
    arguments = [tmp_path / "out", "--data", text_path, "--validation", sampled_path]
    assert "pass --validation-negative-sampling-rate 0.1" in FinishedJob(
        *arguments, text_path, expected_status=1).log
    assert "but --validation-negative-sampling-rate is 1" in FinishedJob(
        *arguments, "--validation-negative-sampling-rate", 1, expected_status=1).log


@pytest.mark.parametrize("rate", [0.001, 0.00001])
def test_gate_rejects_a_ruined_model_at_a_low_sampling_rate(tmp_path, rate):
    arguments = ["--negative-sampling-rate", rate, "--validation-negative-sampling-rate", rate,
                 "--validation", write_csv(tmp_path / "held-out.csv", draw_clicks(10_000, 1)),
                 "--learning-rate", 0.3]
    FinishedJob(tmp_path / "sound", *arguments,
                "--data", write_csv(tmp_path / "sound.csv", draw_clicks(50_000, 2)))
    unrelated_path = write_csv(tmp_path / "unrelated.csv", draw_clicks(50_000, 3, weight_seed=5))
    job = FinishedJob(tmp_path / "ruined", *arguments, "--data", unrelated_path, expected_status=3)
    assert "worse than a constant prediction: on 10000 validation rows" in job.log


def list_keys(rows):
    """The last key of each row is the intercept."""
    return np.column_stack([*(rows[f"c{index}"] + 1000 * index for index in range(4)),
                            np.full(len(rows["label"]), 4000)])


def train_adagrad(rows, learning_rate):
    """Returns the weights of sequential AdaGrad with an initial accumulator of 1."""
    values, accumulators = [0.0] * 4001, [1.0] * 4001
    for keys, label, weight in zip(list_keys(rows).tolist(), rows["label"].tolist(),
                                   rows["w"].tolist()):
        gradient = weight * (1 / (1 + math.exp(-sum(values[key] for key in keys))) - label)
        for key in keys:
            accumulators[key] += gradient * gradient
            values[key] -= learning_rate * gradient / math.sqrt(accumulators[key])
    return np.array(values)


@pytest.mark.parametrize("draw_weights", [
    lambda generator, count: 1 / np.maximum(generator.random(count), 1e-4),
    lambda generator, count: 1 + generator.pareto(1.1, count),
], ids=["inverse propensities", "Pareto"])
def test_a_few_heavy_rows_do_not_slow_the_others(tmp_path, draw_weights):
    rows, held_out_rows = draw_clicks(200_000, 1), draw_clicks(30_000, 2)
    rows["w"] = draw_weights(np.random.default_rng(3), 200_000)
    path = write_csv(tmp_path / "train.csv", rows)
    held_out = write_csv(tmp_path / "held-out.csv", held_out_rows)
    job = FinishedJob(tmp_path / "out", "--data", path, "--weight-column", "w")
    expected = compute_sigmoid(train_adagrad(rows, 0.2)[list_keys(held_out_rows)].sum(axis=1))
    labels = held_out_rows["label"]
    assert compute_log_loss(job.predict_rows(held_out), labels) < \
        1.01 * compute_log_loss(expected, labels)


@pytest.mark.parametrize("label_weights, expected_label", [((1, 0), 0), ((0, 2), 1)])
def test_model_is_rejected_if_one_label_has_all_the_weight(tmp_path, label_weights, expected_label):
    rows = draw_clicks(150_000, 1)
    path = write_csv(tmp_path / "train.csv", rows | {"w": np.take(label_weights, rows["label"])})
    result = run_spotps("train", "--workers", 2, "--output", tmp_path / "out", "--data", path,
                        "--weight-column", "w", check=False)
    assert result.returncode == 3, result.stderr
    assert f"have the label {expected_label} or the weight 0" in result.stderr


@pytest.mark.parametrize("weight", [1e-38, 1e-44])
def test_subnormal_weights_train_like_weights_of_1(tmp_path, weight):
    rows = draw_clicks(150_000, 1)
    paths = [write_csv(tmp_path / f"{scale}.csv", rows | {"w": np.full(150_000, scale)})
             for scale in (1, weight)]
    expected, actual = (FinishedJob(path.with_suffix(".out"), "--data", path, "--weight-column",
                                    "w").predict_rows(paths[0]) for path in paths)
    assert np.abs(actual - expected).mean() < 0.002


def test_fm_trains_if_a_few_rows_have_all_the_weight(tmp_path):
    generator = np.random.default_rng(0)
    sites = generator.integers(0, 50, 150_000)
    labels = generator.random(len(sites)) < 0.1 + 0.6 * (sites % 2)
    weights = np.where(generator.random(len(sites)) < 0.001, 1, 1e-30)
    path = tmp_path / "rows.csv"
    np.savetxt(path, np.column_stack([labels, sites, weights]), fmt="%d,%d,%g",
               header="label,site,w", comments="")
    predictions = FinishedJob(tmp_path / "out", "--data", path, "--model", "fm", "--epochs", 2,
                              "--weight-column", "w").predict_rows(path)
    assert predictions[sites % 2 == 1].mean() > predictions[sites % 2 == 0].mean()


def draw_rows(seed, heavy_fraction, row_count=60_000):
    scores = np.random.default_rng(0).normal(size=2050)
    generator = np.random.default_rng(seed)
    sites = generator.integers(50, size=row_count)
    ads = 50 + generator.zipf(1.3, row_count) % 2000
    labels = generator.random(row_count) < compute_sigmoid(scores[sites] + 0.7 * scores[ads] - 2)
    return {"label": labels.astype(int), "site": sites, "ad": ads,
            "w": np.where(generator.random(row_count) < heavy_fraction, 1000, 1)}


@pytest.mark.parametrize("label", [0, 1])
@pytest.mark.parametrize("outlier_input", ["data", "validation"])
def test_one_huge_weight_does_not_ruin_or_reject_the_model(tmp_path, outlier_input, label):
    def compute_loss(weight):
        inputs = {"data": draw_rows(1, 0)} | {outlier_input: draw_rows(2, 0)}
        inputs[outlier_input]["w"][59_000] = weight
        inputs[outlier_input]["label"][59_000] = label
        job = FinishedJob(tmp_path / f"out-{weight}", "--weight-column", "w",
                          *["--publish-inconclusive"] * (outlier_input == "validation"),
                          *(f"--{name}={write_csv(tmp_path / f'{name}.csv', rows)}"
                            for name, rows in inputs.items()))
        rows = draw_rows(9, 0)
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", rows))
        return compute_log_loss(predictions, rows["label"])

    assert compute_loss(1_000_000) < 1.005 * compute_loss(1)


def test_a_few_heavy_validation_rows_leave_a_sound_model_inconclusive(tmp_path):
    """The click rate is 0.02, or 0.2 in heavy rows. No heavy validation row is a click."""
    def write_rows(name, row_count):
        index = np.arange(row_count)
        is_heavy = index % 1000 == 0
        labels = np.where(is_heavy, index % 5000 == 4000, index % 50 == 1)
        return write_csv(tmp_path / name, {"label": labels.astype(int), "c0": index % 3,
                                           "w": np.where(is_heavy, 1000, 1)})

    arguments = ["--weight-column", "w", "--data", write_rows("train.csv", 300_000)]
    few_rows = ["--validation", write_rows("few.csv", 4000)]
    jobs = [FinishedJob(tmp_path / "few", *arguments, *few_rows, expected_status=3),
            FinishedJob(tmp_path / "overridden", *arguments, *few_rows, "--publish-inconclusive"),
            FinishedJob(tmp_path / "many", *arguments,
                        "--validation", write_rows("many.csv", 200_000))]
    results = [job.read_report()["gate_result"] for job in jobs]
    assert results == ["inconclusive", "inconclusive", "pass"]


@pytest.mark.parametrize("row_count", [10, 40, 300])
def test_small_job_with_ordinary_weights_is_published(tmp_path, row_count):
    def write_rows(seed):
        weights = np.random.default_rng(seed).integers(1, 11, row_count)
        return write_csv(tmp_path / f"{seed}.csv", draw_rows(seed, 0, row_count) | {"w": weights})

    job = FinishedJob(tmp_path / "out", "--weight-column", "w", "--data", write_rows(1),
                      "--validation", write_rows(2))
    assert job.read_report()["gate_result"] == "pass"


@pytest.mark.parametrize("model, heavy_labels", [("lr", [0]), ("fm", [0, 1, 0])])
def test_huge_validation_weights_do_not_hide_a_ruined_model(tmp_path, model, heavy_labels):
    rows, held_out = draw_rows(1, 0, 10_000), draw_rows(2, 0, 10_000)
    rows["label"] = 1 - rows["label"]
    for index, label in enumerate(heavy_labels, 5000):
        held_out["w"][index], held_out["label"][index] = 1_000_000, label
    job = FinishedJob(tmp_path / "out", "--model", model, "--weight-column", "w",
                      "--data", write_csv(tmp_path / "train.csv", rows), "--validation",
                      write_csv(tmp_path / "held-out.csv", held_out), expected_status=3)
    assert "the weights of the 10000 validation rows" in job.log
    assert "--publish-inconclusive" in job.log
    assert job.read_report()["gate_result"] == "inconclusive"


@pytest.mark.parametrize("earlier_fraction", [0.11, 0.3, 1])
def test_warm_start_tolerates_a_smaller_share_of_heavy_rows(tmp_path, earlier_fraction):
    def compute_loss(first_fraction):
        first_job = FinishedJob(
            tmp_path / f"first-{first_fraction}", "--weight-column", "w",
            "--data", write_csv(tmp_path / "1.csv", draw_rows(1, first_fraction)))
        job = FinishedJob(
            tmp_path / f"second-{first_fraction}", "--init-model", first_job.model_directory,
            "--data", write_csv(tmp_path / "2.csv", draw_rows(2, 0.09)))
        rows = draw_rows(9, 0)
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", rows))
        return compute_log_loss(predictions, rows["label"])

    assert compute_loss(earlier_fraction) < 1.005 * compute_loss(0.09)


def compute_held_out_loss(directory, name, rows, *arguments):
    job = FinishedJob(directory / name, "--weight-column", "w", *arguments,
                      "--data", write_csv(directory / f"{name}.csv", rows))
    held_out = draw_rows(999, 0, 30_000)
    predictions = job.predict_rows(write_csv(directory / "held-out.csv", held_out))
    return compute_log_loss(predictions, held_out["label"])


def test_decaying_weights_do_not_raise_the_learning_rate(tmp_path):
    rows = draw_rows(11, 0, 30_000) | {"w": np.exp(np.linspace(-40, 0, 30_000))}
    assert compute_held_out_loss(tmp_path, "out", rows) < 0.40  # Release 0.3.0 has 0.3945.


def test_heavy_tailed_weights_do_not_degrade_the_initial_model(tmp_path):
    first_loss = compute_held_out_loss(tmp_path, "first", draw_rows(11, 0, 30_000))
    rows = draw_rows(32, 0.001, 30_000)
    loss = compute_held_out_loss(tmp_path, "second", rows, "--init-model", tmp_path / "first/model")
    assert loss < 1.01 * first_loss


def test_three_huge_weights_do_not_degrade_the_initial_model(tmp_path):
    first_loss = compute_held_out_loss(tmp_path, "first", draw_rows(11, 0, 5000))
    rows = draw_rows(19, 0.001, 5000)
    rows["w"] **= 2
    loss = compute_held_out_loss(tmp_path, "second", rows, "--init-model", tmp_path / "first/model")
    assert loss < 1.025 * first_loss  # Tuned sequential AdaGrad has 1.019 times first_loss.


def test_a_rate_of_sgd_holds_for_uneven_weights(tmp_path):
    rows = draw_rows(12, 0.05, 30_000)
    rows["w"] = np.minimum(rows["w"], 20)
    arguments = ["--optimizer", "sgd", "--learning-rate", 0.1]
    assert compute_held_out_loss(tmp_path, "first", rows, *arguments) < 0.40
    assert compute_held_out_loss(tmp_path, "second", draw_rows(13, 0, 30_000) | {"w": rows["w"]},
                                 "--init-model", tmp_path / "first/model") < 0.40


def test_negligible_rows_do_not_change_the_loss(tmp_path):
    cardinalities = (20, 50, 300, 3000, 30_000)
    rows = draw_clicks(60_000, 2, cardinalities, bias=-4)
    is_heavy = np.random.default_rng(52).random(60_000) < 0.05
    held_out = draw_clicks(30_000, 99, cardinalities, bias=-4)

    def compute_loss(weight):
        path = write_csv(tmp_path / f"{weight}.csv", rows | {"w": np.where(is_heavy, 2000, weight)})
        job = FinishedJob(tmp_path / f"out-{weight}", "--data", path, "--weight-column", "w")
        predictions = job.predict_rows(write_csv(tmp_path / "held-out.csv", held_out))
        return compute_log_loss(predictions, held_out["label"])

    assert compute_loss(2) < 1.005 * compute_loss(0)
