"""A job of an earlier release keeps its schema when its input is planned again."""

import numpy as np
import pytest

import upgrade_jobs
from harness import read_export, run_spotps, wait_until
from storage_server import StorageServer, make_environment
from test_upgraded_commands import extract_job, start_nodes  # noqa: F401


def test_lost_list_of_gzip_files_is_converted_with_the_schema_of_the_job(
        extract_job, start_nodes, start_spotps, tmp_path):  # noqa: F811
    job = extract_job("0.3.0", "long-gzip-list")
    upgrade_jobs.write_long_list_input(tmp_path / "input", upgrade_jobs.encode_gzip_table)
    command = start_nodes(job)
    submitter = start_spotps(*command, "--output", "out", *job.get_job_id_arguments())
    wait_until(lambda: "resuming job" in submitter.read_log() or not submitter.is_running(),
               "the file list is restored")
    start_spotps("worker", *command[1:3], "--threads", 2)  # The first exits without the list.
    submitter.wait_for_success()
    assert read_export(tmp_path / "out" / "model") == read_export(tmp_path / "expected")


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("order", ["time", "shuffle"])
def test_job_that_streamed_a_file_finishes_with_its_seekable_copy(
        extract_job, tmp_path, release, order):  # noqa: F811
    job = extract_job(release, f"remote-{order}")
    with StorageServer() as storage:
        storage.put_object("/bucket/clicks", (tmp_path / "input" / "clicks").read_bytes())
        train = job.start_train(environment=make_environment(storage.url))
        train.wait_for_success()
    assert "converted s3://bucket/clicks" in train.read_log()
    job.check_model()


def test_job_with_a_further_column_finishes_with_another_output(
        extract_job, start_nodes, tmp_path):  # noqa: F811
    job = extract_job("0.3.0", "further-column")
    run_spotps(*start_nodes(job), "--output", "other", *job.get_job_id_arguments())
    assert read_export(tmp_path / "other" / "model") == read_export(tmp_path / "expected")


def test_job_of_0_4_0_keeps_both_keys_of_an_escaped_backslash(extract_job, tmp_path):  # noqa: F811
    job = extract_job("0.4.0", "spark-quotes")
    job.start_train().wait_for_success()
    job.check_model()
    assert len(read_export(tmp_path / "out" / "model")["sums"]) == 4


def test_job_of_0_4_0_keeps_its_label_weights(extract_job, tmp_path):  # noqa: F811
    job = extract_job("0.4.0", "label-weights")
    job.start_train().wait_for_success()
    job.check_model()
    assert "weight: label" in run_spotps("schema", "--model", "out/model").stdout
    actual, expected = (
        np.array(run_spotps("predict", "--model", model, "--data", "input").stdout.split(), float)
        for model in ("out/model", "expected"))
    # The order of the remaining commits varies.
    assert len(actual) == upgrade_jobs.TEXT_ROW_COUNT and np.abs(actual - expected).mean() < 0.01
