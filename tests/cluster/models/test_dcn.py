"""`--model dcn` from files to predictions, with a small network."""

import json
import pickle
import signal

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY, read_export, run_spotps
from model_files import load_records
from paced_job import FULL_SPEED, WORKER_COUNT, PacedJob
from parquet_files import write_parquet_files
from planted_clicks import FinishedJob, compute_log_loss, compute_sigmoid, write_csv

SMALL_NETWORK = ["--model", "dcn", "--embedding-dimension", 8, "--cross-layers", 2,
                 "--cross-rank", 8, "--hidden-units", "32,16"]


def draw_rows(row_count, seed):
    """Returns columns, and the click probabilities. They depend on a product of two columns, on
    which no linear model gains, and on a real column with large values, a list and one more."""
    signs = np.random.default_rng(0).permutation([-1, 1] * 4)
    random = np.random.default_rng(seed)
    user, item, site, tag = random.integers(8, size=(4, row_count))
    price = random.uniform(0, 2, row_count)
    probabilities = compute_sigmoid(1.5 * signs[user] * signs[item] + 0.8 * signs[site]
                                    + 0.5 * signs[tag] - price)
    return {"label": (random.random(row_count) < probabilities).astype(int), "user": user,
            "item": item, "price": (price * 1e6).round(), "tags": [f"t{t}|any" for t in tag],
            "site": site}, probabilities


class Clicks:
    def __init__(self, directory, row_count=20_000):
        self.training_path = write_csv(directory / "train.csv", draw_rows(row_count, 1)[0])
        self.held_out, probabilities = draw_rows(5000, 2)
        self.held_out_path = write_csv(directory / "held-out.csv", self.held_out)
        self.best_loss = compute_log_loss(probabilities, self.held_out["label"])
        self.arguments = [*SMALL_NETWORK, "--data", self.training_path, "--validation",
                          self.held_out_path, "--real-columns", "price", "--list-columns", "tags"]
        if row_count <= 2000:  # So few rows teach the network less than logistic regression.
            self.arguments += ["--max-regression", "inf"]


def test_every_scorer_agrees_on_a_model_near_the_planted_one(tmp_path):
    clicks = Clicks(tmp_path)
    job = FinishedJob(tmp_path / "out", *clicks.arguments, "--max-calibration-error", 0.1)
    predictions = job.predict_rows(clicks.held_out_path)
    loss = compute_log_loss(predictions, clicks.held_out["label"])
    assert loss < 1.02 * clicks.best_loss
    assert job.read_report()["validation_log_loss"] == pytest.approx(loss, rel=1e-5)
    rows = [dict(zip(clicks.held_out, map(str, values)))
            for values in zip(*clicks.held_out.values())]
    predictor = spotps.Predictor(job.model_directory)
    assert predictor.predict(rows) == pytest.approx(predictions, abs=1e-6)
    assert predictor.predict(rows[:1]) == pytest.approx(predictions[:1], abs=1e-6)
    assert list(read_export(job.model_directory, float)) == ["embeddings", "dense"]


@pytest.mark.parametrize("cross_layer_count", [0, 2])
def test_pytorch_module_has_the_same_predictions(tmp_path, cross_layer_count):
    spotps_torch = pytest.importorskip("spotps.torch")
    clicks = Clicks(tmp_path, 2000)
    arguments = clicks.arguments
    arguments[arguments.index("--cross-layers") + 1] = cross_layer_count
    job = FinishedJob(tmp_path / "out", *arguments)
    # With unknown keys, empty cells, long lists, and prices beyond the trained ones.
    path = write_csv(tmp_path / "new.csv", clicks.held_out | {
        "user": [user + 2 if user % 5 else "" for user in clicks.held_out["user"]],
        "price": clicks.held_out["price"] * 10,
        "tags": ["|".join([tags] * 3) for tags in clicks.held_out["tags"]]})
    network = pickle.loads(pickle.dumps(spotps_torch.load_network(job.model_directory)))
    predictions = [network(examples).detach().numpy() for examples
                   in spotps.read_examples(path, spotps.load_model(job.model_directory))]
    assert np.concatenate(predictions) == pytest.approx(job.predict_rows(path), abs=1e-6)
    with pytest.raises(ValueError, match="the model is of type lr; expected dcn"):
        spotps_torch.load_network(FIXTURE_DIRECTORY / "models-v1" / "criteo-lr" / "model")


def test_replicas_match_and_every_row_counts_through_revocations(start_train, tmp_path):
    clicks = Clicks(tmp_path, 60_000)
    job = PacedJob(start_train, tmp_path, [*clicks.arguments, "--unit-size", 60],
                   ["--coordinator-count", 1])
    job.train.wait_for_status(lambda status: status["worker_count"] == WORKER_COUNT)
    job.train.signal_process("worker", 0, signal.SIGKILL)
    job.train.signal_process("worker", 1, signal.SIGTERM)
    job.replace_disk(0)
    job.train.wait_for_status(lambda status: status["counters"]["revocation_count"] >= 2,
                              "both revocations")
    job.wait_for_new_clock()
    job.wait_for_redundancy()
    job.check_replicas_match()
    job.set_speed(FULL_SPEED)
    job.train.wait_for_success()
    report = job.train.read_report()
    assert report["example_count"] == 60_000
    assert report["validation_log_loss"] < 1.02 * clicks.best_loss


def test_warm_start_learns_an_added_column_and_keeps_the_shape(tmp_path):
    clicks = Clicks(tmp_path)
    first = FinishedJob(tmp_path / "first", *clicks.arguments,
                        "--feature-columns", "user,item,price,tags")
    arguments = ["--model", "dcn", "--init-model", first.model_directory, "--data",
                 write_csv(tmp_path / "next.csv", draw_rows(20_000, 3)[0]),
                 "--validation", clicks.held_out_path]
    refused = FinishedJob(tmp_path / "refused", *arguments, "--cross-rank", 4, expected_status=1)
    assert "--cross-rank 8 --hidden-units 32,16, which a warm start cannot change" in refused.log

    second = FinishedJob(tmp_path / "second", *arguments,
                         "--feature-columns", "site,user,item,price,tags")
    report = second.read_report()
    first_loss = first.read_report()["validation_log_loss"]
    assert report["validation_init_model_loss"] == pytest.approx(first_loss, rel=1e-4)
    assert report["validation_log_loss"] < 1.02 * clicks.best_loss < first_loss / 1.04
    assert report["validation_log_loss"] == pytest.approx(compute_log_loss(
        second.predict_rows(clicks.held_out_path), clicks.held_out["label"]), rel=1e-5)


def test_outliers_and_a_changed_unit_do_not_spoil_the_model(tmp_path):
    clicks = Clicks(tmp_path)
    columns = draw_rows(20_000, 1)[0] | {"weight": np.ones(20_000)}
    columns["price"] /= 1e12
    columns["price"][15_000] = 1e18
    columns["tags"][16_000] = "|".join(["t1"] * 20_000)
    columns["weight"][17_000] = 1e15
    write_csv(clicks.training_path, columns)
    write_csv(clicks.held_out_path, clicks.held_out | {"price": clicks.held_out["price"] / 1e12,
                                                       "weight": np.ones(5000)})
    first = FinishedJob(tmp_path / "first", *clicks.arguments, "--weight-column", "weight")
    assert first.read_report()["validation_log_loss"] < 1.02 * clicks.best_loss

    for path, rows in [(clicks.training_path, draw_rows(20_000, 3)[0]),
                       (clicks.held_out_path, clicks.held_out)]:
        write_csv(path, rows | {"weight": np.ones(len(rows["user"]))})
    second = FinishedJob(tmp_path / "second", *clicks.arguments, "--weight-column", "weight",
                         "--init-model", first.model_directory)
    assert second.read_report()["validation_log_loss"] < 1.02 * clicks.best_loss


def test_predictions_are_for_unsampled_traffic(tmp_path):
    clicks = Clicks(tmp_path)
    columns = draw_rows(60_000, 1)[0]
    is_kept = (columns["label"] == 1) | (np.random.default_rng(4).random(60_000) < 0.25)
    write_csv(clicks.training_path,
              {name: np.asarray(values)[is_kept] for name, values in columns.items()})
    job = FinishedJob(tmp_path / "out", *clicks.arguments, "--negative-sampling-rate", 0.25)
    predictions = job.predict_rows(clicks.held_out_path)
    assert predictions.mean() == pytest.approx(clicks.held_out["label"].mean(), rel=0.05)
    assert compute_log_loss(predictions, clicks.held_out["label"]) < 1.03 * clicks.best_loss


def test_parquet_columns_have_the_fields_of_csv_in_any_order(tmp_path):
    clicks = Clicks(tmp_path)
    columns = {name: np.asarray(values).tolist()
               for name, values in draw_rows(20_000, 1)[0].items()}
    columns["tags"] = [tags.split("|") for tags in columns["tags"]]
    write_parquet_files((tmp_path / "train.parquet", dict(reversed(columns.items())), {}))
    job = FinishedJob(tmp_path / "out", *SMALL_NETWORK, "--data", tmp_path / "train.parquet",
                      "--real-columns", "price", "--list-columns", "tags", "--list-separator", "|")
    assert compute_log_loss(job.predict_rows(clicks.held_out_path),
                            clicks.held_out["label"]) < 1.02 * clicks.best_loss


def list_indexed_features(columns, has_fields):
    """Returns {feature name: value} for each row."""
    return [{f"{field}:" * has_fields + str(100 * field + value): 1
             for field, value in enumerate(values)}
            for values in zip(columns["user"], columns["item"], columns["site"])]


def write_indexed_rows(path, columns, has_fields):
    path.write_text("".join(
        f"{label} {' '.join(f'{name}:1' for name in features)}\n"
        for label, features in zip(columns["label"], list_indexed_features(columns, has_fields))))
    return path


@pytest.mark.parametrize("has_fields", [False, True], ids=["libsvm", "libffm"])
def test_indexed_features_interact(tmp_path, has_fields):
    job = FinishedJob(tmp_path / "out", *SMALL_NETWORK, "--data",
                      write_indexed_rows(tmp_path / "train", draw_rows(20_000, 1)[0], has_fields))
    held_out, probabilities = draw_rows(5000, 2)
    predictions = job.predict_rows(write_indexed_rows(tmp_path / "held-out", held_out, has_fields))
    assert compute_log_loss(predictions, held_out["label"]) < 1.15 * compute_log_loss(
        probabilities, held_out["label"])
    predictor = spotps.Predictor(job.model_directory)
    assert predictor.predict(list_indexed_features(held_out, has_fields)) == pytest.approx(
        predictions, abs=1e-6)
    if has_fields:
        result = run_spotps("predict", "--model", job.model_directory, "--data",
                            write_indexed_rows(tmp_path / "plain", held_out, False), check=False)
        assert result.returncode == 1 and "FIELD:INDEX:VALUE" in result.stderr
        with pytest.raises(ValueError, match="FIELD:INDEX"):
            predictor.predict(list_indexed_features(held_out, False))


def test_admission_and_expiry_apply_to_embeddings_alone(tmp_path):
    def write_rows(name, frequent_key):
        (tmp_path / name).write_text("".join(
            f"{row % 2} {1 + row % 2}:1 {frequent_key}:1 {1000 + row // 2}:1\n"
            for row in range(2000)))
        return tmp_path / name

    first = FinishedJob(tmp_path / "first", *SMALL_NETWORK, "--data", write_rows("first.txt", 3),
                        "--admission-count", 3, "--expiry-runs", 1, "--epochs", 2)
    second = FinishedJob(tmp_path / "second", "--model", "dcn", "--data",
                         write_rows("second.txt", 4), "--init-model", first.model_directory)
    assert load_records(first.model_directory)["key"].tolist() == [1, 2, 3]
    assert load_records(second.model_directory)["key"].tolist() == [1, 2, 4]
    assert len(load_records(second.model_directory, 1)) == len(
        load_records(first.model_directory, 1))


def test_diverged_job_publishes_nothing(tmp_path):
    result = run_spotps("train", *Clicks(tmp_path).arguments, "--learning-rate", 1e6, "--damping",
                        0, "--dense-learning-rate", 1e6, "--workers", 1, "--coordinator-count", 1,
                        "--output", tmp_path / "out", check=False)
    assert result.returncode in (3, 4) and "diverged" in result.stderr
    assert not (tmp_path / "out" / "model").exists()


def test_model_whose_settings_do_not_fit_its_tables_is_refused(tmp_path):
    clicks = Clicks(tmp_path, 500)
    job = FinishedJob(tmp_path / "out", *clicks.arguments)
    manifest_path = job.model_directory / "model.json"
    manifest = json.loads(manifest_path.read_text())
    del manifest["checksum"]
    manifest["model_settings"]["dcn"]["hidden_unit_counts"] = [3200, 16]
    manifest_path.write_text(json.dumps(manifest))
    with pytest.raises(ValueError, match="model.json is inconsistent"):
        spotps.Predictor(job.model_directory)
