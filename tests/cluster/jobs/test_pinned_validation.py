"""A model is judged on the rows that --validation had when its job was submitted."""

import gzip
import json
import shutil
import sys

import pytest

from harness import run_spotps
from job_commands import JobCluster, read_json_object

TRAINING_ROWS = b"1 1:1\n0 2:1\n"
INVERTED_ROWS = b"0 1:1\n1 2:1\n"
CUSTOM_WORKER = """
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.set_loss(0.1 * len(unit.examples))
        unit.push()
"""


@pytest.fixture
def cluster(storage, start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


@pytest.fixture
def job_arguments(tmp_path):
    """Of a job without --validation. The 1,600 rows of hour-* reject its model."""
    (tmp_path / "input").write_bytes(TRAINING_ROWS * 1000)
    (tmp_path / "hour-1").write_bytes(INVERTED_ROWS * 700)
    (tmp_path / "hour-2").write_bytes(gzip.compress(TRAINING_ROWS * 100))
    return ["--data", tmp_path / "input", "--output", tmp_path / "out"]


@pytest.fixture
def arguments(job_arguments, tmp_path):
    return [*job_arguments, "--validation", tmp_path / "hour-*"]


def read_report(output_directory):
    return json.loads((output_directory / "report.json").read_text())


@pytest.mark.parametrize("deleted_names, written_files", [
    (["hour-1", "hour-2", "input"], {}), (["hour-1"], {}), (["hour-1"], {"hour-3": 50}),
    ([], {"hour-3": 50}), (["hour-1"], {"hour-2": 101}), ([], {"hour-1": 50}),
    (["hour-1"], {"hour-2": 0})],
    ids=["deleted", "partly deleted", "rotated", "extended", "deleted and appended", "replaced",
         "deleted and empty"])
def test_changes_of_the_files_do_not_change_the_verdict(cluster, arguments, tmp_path, deleted_names,
                                                        written_files):
    cluster.seal_job(*arguments)
    for name in deleted_names:
        (tmp_path / name).unlink()
    for name, repeat_count in written_files.items():
        (tmp_path / name).write_bytes(gzip.compress(TRAINING_ROWS * repeat_count))
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3
    assert read_report(tmp_path / "out")["validation_example_count"] == 1600
    assert not (tmp_path / "out" / "converted-input").exists()


def test_resumed_train_scores_the_rows_of_its_submission(start_train, arguments, tmp_path):
    arguments = [*arguments[:2], *arguments[4:], "--coordinator-count", 1]
    train = start_train(*arguments, "--workers", 0)
    train.wait_for_status(lambda status: status["phase"] == "running")
    train.kill()
    (tmp_path / "hour-1").write_bytes(TRAINING_ROWS * 700)
    assert start_train(*arguments, "--workers", 1).wait_for_exit() == 3
    assert train.read_report()["validation_example_count"] == 1600


def test_expired_url_still_rejects_the_model(storage, cluster, job_arguments, tmp_path):
    storage.put_object("/validation", INVERTED_ROWS * 700)
    arguments = [*job_arguments, "--validation", f"{storage.url}/validation?Signature=1"]
    cluster.seal_job(*arguments)
    storage.select_request_fault = lambda request: "deny"
    assert cluster.run_submitter(*arguments[:-1], tmp_path / "absent").wait_for_exit() == 1
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3
    assert read_report(tmp_path / "out")["validation_example_count"] == 1400


def test_other_machine_finishes_the_job_without_its_validation_input(storage, cluster, tmp_path):
    for name in ("input", "validation"):
        storage.put_object(f"/bucket/{name}", TRAINING_ROWS * 1000)
    arguments = ["--data", "s3://bucket/input", "--validation", "s3://bucket/validation",
                 "--output", "s3://bucket/out", "--work-directory"]
    cluster.seal_job(*arguments, tmp_path / "first")
    shutil.rmtree(tmp_path / "first")
    del storage.objects["/bucket/validation"]
    cluster.run_submitter(*arguments, tmp_path / "second").wait_for_success()
    assert read_json_object(storage, "/bucket/out/report.json")["validation_example_count"] == 2000
    assert [name for name in storage.objects if "validation" in name] == []


def test_other_output_is_judged_on_the_copy(cluster, arguments, tmp_path):
    cluster.seal_job(*arguments)
    (tmp_path / "hour-1").unlink()
    arguments[3] = tmp_path / "other"
    assert cluster.run_submitter(*arguments, *cluster.get_job_id_arguments()).wait_for_exit() == 3
    assert read_report(tmp_path / "other")["validation_example_count"] == 1600
    assert list((tmp_path / "out").rglob("validation-*")) == []


def test_lost_copy_is_made_again_only_from_the_same_rows(cluster, arguments, tmp_path):
    cluster.seal_job(*arguments)
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "hour-1").write_bytes(TRAINING_ROWS * 700)
    for options in ([], cluster.get_job_id_arguments()):
        refusal = cluster.run_submitter(*arguments, *options)
        assert refusal.wait_for_exit() == 1 and "copy of --validation is lost" in refusal.read_log()
    (tmp_path / "hour-1").write_bytes(INVERTED_ROWS * 700)
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3


def test_refusal_names_how_to_finish_without_the_copy_and_its_files(cluster, arguments,
                                                                    job_arguments, tmp_path):
    cluster.seal_job(*arguments)
    shutil.rmtree(tmp_path / "out")
    for name in ("input", "hour-1", "hour-2"):
        (tmp_path / name).unlink()
    refusal = cluster.run_submitter(*arguments)
    assert refusal.wait_for_exit() == 1 and "or omit --validation" in refusal.read_log()
    cluster.run_submitter(*job_arguments, *cluster.get_job_id_arguments()).wait_for_success()


@pytest.mark.parametrize("names, expected_row_count", [([], None), (["hour-2"], 200)])
def test_other_validation_needs_the_job_id(cluster, arguments, job_arguments, tmp_path, names,
                                           expected_row_count):
    cluster.seal_job(*arguments)
    job_arguments += [f"--validation={tmp_path / name}" for name in names]
    refusal = cluster.run_submitter(*job_arguments)
    assert refusal.wait_for_exit() == 6 and "add --job-id" in refusal.read_log()
    cluster.run_submitter(*job_arguments, *cluster.get_job_id_arguments()).wait_for_success()
    assert read_report(tmp_path / "out").get("validation_example_count") == expected_row_count


def test_validation_that_a_resume_adds_is_pinned(cluster, arguments, job_arguments, tmp_path):
    cluster.seal_job(*job_arguments)
    (tmp_path / "out" / "report.json" / "obstacle").mkdir(parents=True)
    assert cluster.run_submitter(*arguments).wait_for_exit() == 1
    shutil.rmtree(tmp_path / "out" / "report.json")
    (tmp_path / "hour-1").unlink()
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3


def test_malformed_row_is_refused_before_the_submission(cluster, arguments, tmp_path):
    (tmp_path / "hour-1").write_bytes(TRAINING_ROWS * 500_000 + b"bad\n" + TRAINING_ROWS * 9000)
    refusal = cluster.run_submitter(*arguments)
    assert refusal.wait_for_exit() == 1 and "hour-1:1000001" in refusal.read_log()
    assert cluster.get_status()["phase"] != "running"


def test_init_model_is_scored_on_the_copy_with_its_dropped_features(cluster, tmp_path):
    rows = "1,a,x\n0,a,y\n1,b,x\n0,b,y\n"  # Only the dropped column predicts the label.
    for name, text in [("input", rows * 500), ("hour-1", rows + "bad\n" + rows * 349),
                       ("hour-2", rows)]:
        (tmp_path / name).write_text("label,site,user\n" + text)
    arguments = ["--data", tmp_path / "input", "--max-bad-rows", 1]
    run_spotps("train", *arguments, "--validation", tmp_path / "hour-*", "--workers", 1,
               "--coordinator-count", 1, "--output", tmp_path / "initial")
    arguments += ["--init-model", tmp_path / "initial" / "model", "--ignore-columns", "user",
                  "--validation", tmp_path / "hour-*", "--output", tmp_path / "out"]
    cluster.seal_job(*arguments)
    (tmp_path / "hour-1").unlink()
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3
    report = read_report(tmp_path / "out")
    assert report["validation_example_count"] == 1404
    assert report["validation_init_model_loss"] == pytest.approx(
        read_report(tmp_path / "initial")["validation_log_loss"], rel=1e-5)


@pytest.mark.parametrize("output", ["local", "s3://bucket/out"])
@pytest.mark.parametrize("fault", ["replaced", "deleted", "copy lost"])
def test_custom_job_resumes_after_its_validation_has_changed(storage, cluster, start_process,
                                                             arguments, tmp_path, output, fault):
    if output != "local":
        arguments[3] = output
    arguments += ["--model", "custom", "--table", "sums:int64:1:add"]
    cluster.abandon_job(*arguments)
    if fault == "replaced":
        (tmp_path / "hour-1").write_bytes(TRAINING_ROWS * 50)
    elif fault == "deleted":
        for path in tmp_path.glob("hour-*"):
            path.unlink()
    else:
        for path in (tmp_path / "out").rglob("validation-*"):
            path.unlink()
        for name in [name for name in storage.objects if "validation" in name]:
            del storage.objects[name]
    start_process([sys.executable, "-c", CUSTOM_WORKER], {"SPOTPS_COORDINATORS": cluster.address})
    assert cluster.run_submitter(*arguments).wait_for_exit() == 0
    report = read_report(tmp_path / "out") if output == "local" else \
        read_json_object(storage, "/bucket/out/report.json")
    assert report["validation_example_count"] == 1600
    assert [*(tmp_path / "out").rglob("validation-*"),
            *(name for name in storage.objects if "validation" in name)] == []


def test_copy_stays_usable_after_a_late_duplicate_of_its_upload(storage, cluster, start_process,
                                                                arguments, tmp_path):
    arguments[3] = "s3://bucket/out"
    submitter = cluster.start_submitter(*arguments[:-1], tmp_path / "hour-1", "--model=custom",
                                        "--table=sums:int64:1:add")
    cluster.wait_for_phase("running")
    [path] = [path for path in list(storage.objects) if "validation" in path]
    storage.objects[path] = (storage.objects[path][0], '"as with SSE-KMS"')
    (tmp_path / "hour-1").unlink()
    start_process([sys.executable, "-c", CUSTOM_WORKER], {"SPOTPS_COORDINATORS": cluster.address})
    submitter.wait_for_success()
    assert read_json_object(storage, "/bucket/out/report.json")["validation_example_count"] == 1400


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/validation-copy-is-not-restored.md")
@pytest.mark.parametrize("fault", ["truncated", "lost before a late file"])
def test_copy_is_restored_from_its_intact_files(cluster, arguments, tmp_path, fault):
    cluster.seal_job(*arguments)
    (path,) = (tmp_path / "out").rglob("validation-*")
    if fault == "truncated":
        path.write_bytes(path.read_bytes()[:100])
    else:
        path.unlink()
        (tmp_path / "hour-3").write_bytes(TRAINING_ROWS)
    assert cluster.run_submitter(*arguments).wait_for_exit() == 3


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/validation-copy-outlives-its-job.md")
def test_cancellation_without_a_submitter_removes_the_copy(storage, cluster, arguments):
    arguments[3] = "s3://bucket/out"
    cluster.abandon_job(*arguments)
    cluster.run_command("cancel").check_returncode()
    assert [name for name in storage.objects if "validation" in name] == []


@pytest.mark.parametrize("validation, output", [
    ("bucket", "bucket"), ("bucket", "local"), ("local", "bucket")])
def test_custom_workers_need_no_local_conversion_of_gzip_validation(
        storage, cluster, start_process, job_arguments, tmp_path, validation, output):
    storage.put_object("/bucket/held.gz", (tmp_path / "hour-2").read_bytes())
    if output == "bucket":
        job_arguments[3] = "s3://bucket/out"
    submitter = cluster.start_submitter(
        *job_arguments, "--model", "custom", "--table", "sums:int64:1:add", "--validation",
        "s3://bucket/held.gz" if validation == "bucket" else tmp_path / "hour-2")
    cluster.wait_for_phase("running")
    # A worker on another machine lacks these.
    for path in list(tmp_path.rglob("converted-validation")):
        shutil.rmtree(path)
    start_process([sys.executable, "-c", CUSTOM_WORKER], {"SPOTPS_COORDINATORS": cluster.address})
    submitter.wait_for_success()
    report = read_report(tmp_path / "out") if output == "local" else \
        read_json_object(storage, "/bucket/out/report.json")
    assert report["validation_example_count"] == 200
