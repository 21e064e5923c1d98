"""The examples, run as their documentation says, while workers are revoked."""

import json
import math
import os
import signal
import subprocess
import sys
from functools import partial

import numpy as np
import pytest

import spotps
from harness import FIXTURE_DIRECTORY, REPOSITORY_DIRECTORY, SPOTPS_BINARY, get_status, wait_until

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"


def test_python_worker_is_exact_under_kills_and_pauses(start_train):
    """The worker fails the job if one of its reads breaks the bound."""
    train = start_train("--model", "custom", "--table", "counts:int64:1:add", "--partitions", 8,
                        "--clocks", 100, "--workers", 4, "--compute-time-ms", 20,
                        "--restart-delay-ms", 100, "--worker-command",
                        f"{sys.executable} {EXAMPLE_DIRECTORY / 'counting_worker.py'}")
    train.wait_for_status(lambda status: status["worker_count"] == 4, "every worker has joined")
    paused_pid = train.signal_process("worker", 0, signal.SIGSTOP)
    train.signal_process("worker", 1, signal.SIGKILL)
    train.signal_process("worker", 2, signal.SIGTERM)
    train.wait_for_commits(100)
    train.signal_process("worker", 3, signal.SIGKILL)
    os.kill(paused_pid, signal.SIGCONT)
    train.wait_for_success()
    assert train.read_export() == {"counts": {clock: (8,) for clock in range(100)}}
    assert train.read_report()["reassignment_count"] > 0
    for log_path in (train.output_directory / "logs").glob("worker-*.log"):
        assert "Traceback" not in log_path.read_text()


def make_synthetic_input(max_cardinality, directory):
    """Returns the training and validation input, and the planted model's log-loss."""
    prefix = f"synthetic:pairwise,max_cardinality={max_cardinality},rows="
    validation = f"{prefix}5e4,held_out"
    labels, probabilities = [np.concatenate([rows.labels for rows in spotps.read_examples(source)])
                             for source in [validation, f"{validation},soft_labels"]]
    true_loss = -np.log(np.where(labels == 1, probabilities, 1 - probabilities)).mean()
    return f"{prefix}819200", validation, true_loss


def write_short_rows(directory):
    """As make_synthetic_input, for 8 fields of 200 Zipf-distributed values."""
    import torch

    generator = torch.Generator().manual_seed(0)
    weights = 0.3 * torch.randn(8 * 200, generator=generator)
    factors = 0.35 * torch.randn(8 * 200, 2, generator=generator)
    for name, seed, row_count in [("train.csv", 2, 819200), ("test.csv", 1, 50_000)]:
        generator.manual_seed(seed)
        values = 200 ** torch.rand(row_count, 8, generator=generator) - 1
        ids = values.long() + 200 * torch.arange(8)
        interactions = (factors[ids].sum(1).square() - factors[ids].square().sum(1)).sum(1) / 2
        logits = weights[ids].sum(1) + interactions - 1
        labels = torch.bernoulli(logits.sigmoid(), generator=generator)
        np.savetxt(directory / name, np.column_stack([labels, ids]), fmt="%d", delimiter=",",
                   header="label,a,b,c,d,e,f,g,h", comments="")
    true_loss = torch.nn.functional.binary_cross_entropy_with_logits(logits, labels).item()
    return directory / "train.csv", directory / "test.csv", true_loss


# With 200 values in each of 39 fields, tuned sequential PyTorch reaches 0.83 of the planted gain.
@pytest.mark.parametrize("make_input, min_gain_fraction", [
    pytest.param(write_short_rows, 0.9, id="short-rows-rare-values"),
    pytest.param(partial(make_synthetic_input, 5), 0.9, id="long-rows-frequent-values"),
    pytest.param(partial(make_synthetic_input, 200), 0.77, id="long-rows-rare-values")])
def test_deepfm_learns_through_revocations(start_process, tmp_path, make_input, min_gain_fraction):
    pytest.importorskip("torch")
    output_directory = tmp_path / "out"
    data, validation, true_loss = make_input(tmp_path)
    process = start_process([sys.executable, EXAMPLE_DIRECTORY / "deepfm.py", "--workers", 3,
                             "--data", data, "--validation", validation,
                             "--output", output_directory])
    cluster_path = output_directory / "cluster.json"
    wait_until(cluster_path.exists, "cluster.json")
    coordinators = json.loads(cluster_path.read_text())["coordinators"]
    wait_until(lambda: (get_status(coordinators) or {}).get("committed_unit_count"), "a commit")
    pids = [entry["pid"] for entry in json.loads(cluster_path.read_text())["processes"]
            if entry["role"] == "worker"]
    for pid, signal_number in zip(pids, [signal.SIGKILL, signal.SIGTERM, signal.SIGKILL]):
        os.kill(pid, signal_number)
    process.wait_for_success()
    report = json.loads((output_directory / "report.json").read_text())
    base_loss, loss = report["validation_base_log_loss"], float(process.read_log().split()[-1])
    assert min_gain_fraction * (base_loss - true_loss) < base_loss - loss < base_loss - true_loss
    assert report["example_count"] == 819200
    assert report["revocation_count"] > 0


def test_cpp_worker_builds_against_the_installed_package(start_train, tmp_path):
    prefix = tmp_path / "prefix"
    build_directory = tmp_path / "build"
    for arguments in [
        ["--install", SPOTPS_BINARY.parent, "--prefix", prefix, "--component", "client"],
        ["-S", EXAMPLE_DIRECTORY / "cpp", "-B", build_directory, "-G", "Ninja",
         f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", build_directory],
    ]:
        subprocess.run(["cmake", *arguments], check=True)
    train = start_train("--model", "custom", "--table", "counts:int64:1:add", "--partitions", 8,
                        "--clocks", 20, "--worker-command", build_directory / "counting_worker")
    train.wait_for_success()
    assert train.read_export() == {"counts": {partition: (20,) for partition in range(8)}}
    train = start_train(
        "--model=custom", "--table=weights:float32:1:damped-adagrad",
        "--table=bias:float32:1:damped-adagrad", "--admission-count=2",
        "--data=synthetic:rows=2e5", "--validation=synthetic:rows=2e4,held_out",
        "--worker-command", build_directory / "logistic_worker", output_directory=tmp_path / "lr")
    train.wait_for_success()
    report = train.read_report()
    assert (report["example_count"], report["validation_example_count"]) == (200_000, 20_000)
    assert report["validation_log_loss"] < 0.9 * report["validation_base_log_loss"]
    custom_model = spotps.load_model(tmp_path / "lr" / "model")
    key = int(custom_model["weights"].keys[0])
    output = subprocess.check_output([build_directory / "score_logistic_row",
                                      custom_model.directory, str(key), "2"])
    logit = 2 * custom_model["weights"].values[0, 0] + custom_model["bias"].values[0, 0]
    assert float(output) == pytest.approx(1 / (1 + math.exp(-logit)), rel=1e-5)
    model = FIXTURE_DIRECTORY / "models-v1" / "criteo-lr" / "model"
    output = subprocess.check_output([build_directory / "score_row", model, "I1", "7", "I2", "6"])
    expected, intercept_only = spotps.Predictor(model).predict([{"I1": 7, "I2": 6}, {}])
    assert float(output) == pytest.approx(expected, rel=1e-5) != intercept_only
