"""The workers of a `dcn` job predict its validation rows."""

import json
import os
import random
import signal

import pytest

from harness import run_spotps, wait_until
from parquet_files import write_parquet_files
from standing_cluster import StandingCluster
from storage_server import StorageServer, make_environment

VALIDATION = "synthetic:rows=140000,held_out"
NETWORK = ["--model=dcn", "--embedding-dimension=4", "--hidden-units=16", "--cross-layers=0",
           "--servers=3", "--epochs=1"]


def evaluate_model(model, data):
    return json.loads(run_spotps("evaluate", "--json", "--model", model, "--data", data).stdout)


def run_night(cluster, name, validation, *arguments):
    """Returns the report and the submitter's log."""
    submitter, workers = cluster.start_job(
        name, [*NETWORK, "--data=synthetic:rows=60000", "--validation", validation, *arguments])
    for process in [submitter, *workers]:
        process.wait_for_success()
    return json.loads((cluster.directory / name / "report.json").read_text()), submitter.read_log()


def test_figures_of_both_models_equal_those_of_evaluate(start_spotps, tmp_path):
    cluster = StandingCluster(start_spotps, tmp_path)
    validation = tmp_path / "validation.spotps"
    run_spotps("convert", "--data", VALIDATION, "--output", validation)
    first_report, first_log = run_night(cluster, "first", VALIDATION)
    report, log = run_night(cluster, "second", validation, "--init-model", tmp_path / "first/model")
    for text in [first_log, log]:
        assert "the workers have predicted 140000 validation rows" in text
        assert "this machine validates" not in text
    figures = evaluate_model(tmp_path / "second/model", validation)
    for name in ["example_count", "log_loss", "auc", "calibration"]:
        assert report[f"validation_{name}"] == pytest.approx(figures[name], rel=1e-6)
    assert report["validation_init_model_loss"] == pytest.approx(
        first_report["validation_log_loss"], rel=1e-6)


def test_submitter_validates_if_no_worker_is_left(start_spotps, tmp_path):
    cluster = StandingCluster(start_spotps, tmp_path)
    arguments = [*NETWORK, "--data=synthetic:rows=60000", "--validation", VALIDATION]
    submitter, workers = cluster.start_job("model", [*arguments, "--compute-time-ms=5"])
    cluster.wait_for_first_commit()
    submitter.send_signal(signal.SIGKILL)
    for worker in workers:
        worker.wait_for_success()
    result = cluster.run_command("submit", *arguments, "--compute-time-ms=5", "--output",
                                 tmp_path / "model")
    assert "this machine validates the model: no worker is left" in result.stderr
    report = json.loads((tmp_path / "model/report.json").read_text())
    assert report["validation_log_loss"] == pytest.approx(
        evaluate_model(tmp_path / "model/model", VALIDATION)["log_loss"], rel=1e-6)


def test_sigterm_ends_the_predictions_of_a_worker(start_spotps, tmp_path):
    """The worker would take about a minute for all chunks."""
    for name, pair_count in [("train", 1000), ("validation", 1_000_000)]:
        (tmp_path / f"{name}.csv").write_text("label,site\n" + "1,a\n0,b\n" * pair_count)
    cluster = StandingCluster(start_spotps, tmp_path)
    worker = cluster.start_command("worker", "--threads=1")
    submitter = cluster.start_command(
        "submit", "--model=dcn", "--hidden-units=1024,1024", "--servers=3", "--epochs=1", "--data",
        tmp_path / "train.csv", "--validation", tmp_path / "validation.csv", "--output",
        tmp_path / "out")
    cluster.wait_for_status(lambda status: status["phase"] == "sealed")
    worker.send_signal(signal.SIGTERM)
    worker.wait_for_success()
    wait_until(lambda: "this machine validates the model" in submitter.read_log()
               or not submitter.is_running(), "the end of the workers' task")
    assert "this machine validates the model: no worker is left" in submitter.read_log()


def test_large_remote_rows_are_copied_after_the_submission(start_spotps, tmp_path, monkeypatch):
    """On the second night the file is replaced after its copy, so the submitter takes over."""
    for name, row_count in [("train", 20_000), ("validation", 520_000)]:
        (tmp_path / f"{name}.csv").write_text("label,site\n" + "".join(
            f"{int(row % 7 < 2 + row % 2)},s{row % 7}\n" for row in range(row_count)))
    with StorageServer() as storage:
        for name, value in make_environment(storage.url, XDG_STATE_HOME=str(tmp_path)).items():
            monkeypatch.setenv(name, value)
        storage.put_object("/bucket/validation.csv", (tmp_path / "validation.csv").read_bytes())
        cluster = StandingCluster(start_spotps, tmp_path)
        for night, is_replaced in [("first", False), ("second", True)]:
            submitter = cluster.start_command(
                "submit", *NETWORK, "--data", tmp_path / "train.csv", "--output",
                f"s3://bucket/{night}", "--validation=s3://bucket/validation.csv")
            wait_until(lambda: any(f"/{night}/converted-input/validation-" in path
                                   for path in list(storage.objects)), "the copy")
            if is_replaced:
                storage.put_object("/bucket/validation.csv", b"label,site\n1,s0\n")
            cluster.start_command("worker")
            submitter.wait_for_success()
            assert ("this machine validates the model" in submitter.read_log()) == is_replaced
            report = json.loads(storage.objects[f"/bucket/{night}/report.json"][0])
            figures = evaluate_model(f"s3://bucket/{night}/model", tmp_path / "validation.csv")
            assert report["validation_example_count"] == 520_000
            assert report["validation_log_loss"] == pytest.approx(figures["log_loss"], rel=1e-6)


def test_workers_read_the_copy_of_a_long_row_group(start_spotps, tmp_path, monkeypatch):
    """Each of them would fetch most of the original."""
    for name, row_count in [("train", 20_000), ("validation", 520_000)]:
        write_parquet_files((tmp_path / f"{name}.parquet", {
            "label": [int(row % 7 < 2 + row % 2) for row in range(row_count)],
            "site": [f"s{row % 7}" for row in range(row_count)]}, {}))
    with StorageServer() as storage:
        for name, value in make_environment(storage.url, XDG_STATE_HOME=str(tmp_path)).items():
            monkeypatch.setenv(name, value)
        storage.put_object("/bucket/held.parquet", (tmp_path / "validation.parquet").read_bytes())
        cluster = StandingCluster(start_spotps, tmp_path)
        submitter = cluster.start_command(
            "submit", *NETWORK, "--data", tmp_path / "train.parquet", "--output=s3://bucket/out",
            "--validation=s3://bucket/held.parquet")
        wait_until(lambda: any("/converted-input/validation-" in path
                               for path in list(storage.objects)), "the copy")
        del storage.objects["/bucket/held.parquet"]
        cluster.start_command("worker")
        submitter.wait_for_success()
        assert "the workers have predicted 520000 validation rows" in submitter.read_log()
        report = json.loads(storage.objects["/bucket/out/report.json"][0])
        figures = evaluate_model("s3://bucket/out/model", tmp_path / "validation.parquet")
        assert report["validation_log_loss"] == pytest.approx(figures["log_loss"], rel=1e-6)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="validates on 520,000 rows")
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/validation-rereads-row-group.md")
def test_workers_fetch_only_their_chunks_with_a_local_output(start_spotps, tmp_path, monkeypatch):
    def record_request(request):
        if "Range" in request.headers:
            first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
            read_sizes.append(last - first + 1)
    read_sizes = []
    generator = random.Random(1)
    for name, row_count in [("train", 20_000), ("validation", 520_000)]:
        write_parquet_files((tmp_path / f"{name}.parquet", {
            "label": [int(row % 7 < 2 + row % 2) for row in range(row_count)],
            "site": [f"s{row % 7}" for row in range(row_count)],
            **{f"price{index}": [generator.random() for _ in range(row_count)]
               for index in range(4)}}, {"write_page_index": False}))
    contents = (tmp_path / "validation.parquet").read_bytes()
    with StorageServer() as storage:
        for name, value in make_environment(storage.url, XDG_STATE_HOME=str(tmp_path)).items():
            monkeypatch.setenv(name, value)
        storage.put_object("/bucket/held.parquet", contents)
        cluster = StandingCluster(start_spotps, tmp_path)
        submitter = cluster.start_command(
            "submit", *NETWORK, "--data", tmp_path / "train.parquet", "--output", tmp_path / "out",
            "--validation=s3://bucket/held.parquet")
        wait_until(lambda: any(tmp_path.glob("out/**/validation-*.spotps")), "the copy")
        storage.select_request_fault = record_request
        for _ in range(4):
            cluster.start_command("worker", "--threads=1")
        submitter.wait_for_success()
        if "the workers have predicted 520000 validation rows" not in submitter.read_log():
            pytest.fail("the submitter has validated the model")
        read_ratio = sum(read_sizes) / len(contents)
        assert read_ratio <= 2  # Row groups of 65,536 rows give about 1.6.
