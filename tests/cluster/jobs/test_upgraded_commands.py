"""Which commands are given the job of an earlier release, and what they need to finish it."""

import gzip
import json
import os
import re
import shutil

import pytest

import upgrade_jobs
from harness import allocate_loopback_host, get_status, run_spotps, wait_until
from test_upgrade import UnfinishedJob


@pytest.fixture
def extract_job(tmp_path, monkeypatch, start_train):
    monkeypatch.chdir(tmp_path)
    return lambda release, name: UnfinishedJob(release, name, tmp_path, start_train)


@pytest.fixture
def start_nodes(start_spotps):
    """start_nodes(job) starts a cluster on the job's files, and returns its `submit` command."""
    def start(job):
        host = allocate_loopback_host()
        connection = ["--coordinators", f"{host}:7000"]
        start_spotps("coordinator", *connection, "--listen", connection[1],
                     "--data-directory", job.state_directory / "coordinator-0",
                     "--etcd-data-directory", job.state_directory / "etcd-0")
        for index in range(2):
            start_spotps("server", *connection, "--listen", f"{host}:{7001 + index}", "--name",
                         f"server-{index}", "--machine", f"machine-{index}", "--threads", 2,
                         "--data-directory", job.state_directory / f"server-{index}")
        start_spotps("worker", *connection, "--threads", 2)
        wait_until(lambda: get_status(connection[1]), "the coordinator is active")
        return ["submit", *connection, *job.arguments]
    return start


def test_other_compressed_input_is_not_given_the_job(extract_job, start_nodes, tmp_path):
    command = [*start_nodes(extract_job("0.1.0", "gzip")), "--output", "next"]
    for path in (tmp_path / "input").iterdir():
        path.write_bytes(gzip.compress(b"1 99999:1\n" * 1000))
    assert run_spotps(*command, check=False).returncode == 6
    assert not (tmp_path / "next" / "model").exists()


def test_compressed_file_that_was_rewritten_is_refused(extract_job, tmp_path):
    job = extract_job("0.1.0", "gzip")
    (tmp_path / "input" / "part-0.svm").write_bytes(gzip.compress(b"1 99999:1\n" * 1000))
    assert job.start_train().wait_for_exit() == 6


def restore_conversions(job):
    """The archive's job has their original absolute paths and times, so they count as lost."""
    spec_path = job.state_directory / "job.pb"
    spec = re.sub(rb"/tmp/\w+(?=/out/cluster/input/)",
                  lambda match: b"/proc/self/cwd".ljust(len(match[0]), b"/"),
                  spec_path.read_bytes())
    spec_path.write_bytes(spec)
    for name, seconds, nanoseconds in re.findall(rb"(\w+\.spotps).*?(\d{10})\.(\d{9})", spec, re.S):
        os.utime(job.state_directory / "input" / name.decode(), ns=(0, int(seconds + nanoseconds)))


def test_other_version_of_a_compressed_file_needs_the_job_id(extract_job, tmp_path):
    """The name of a conversion depends on the source's modification time, or URL with its query."""
    job = extract_job("0.1.0", "gzip")
    restore_conversions(job)
    (tmp_path / "input" / "part-0.svm").touch()
    assert job.start_train().wait_for_exit() == 6
    job.arguments += job.get_job_id_arguments()
    job.start_train().wait_for_success()
    job.check_model()


def test_compressed_file_with_one_other_label_is_refused(extract_job, tmp_path):
    job = extract_job("0.1.0", "gzip")
    restore_conversions(job)
    path = tmp_path / "input" / "part-0.svm"
    rows = gzip.decompress(path.read_bytes())
    path.write_bytes(gzip.compress(rows.replace(b"\n0 ", b"\n1 ", 1)))
    train = job.start_train()
    assert train.wait_for_exit() == 6 and "the versions of its files" in train.read_log()


def test_job_of_0_4_0_ignores_a_new_file_and_its_resume_can_be_repeated(extract_job, tmp_path):
    job = extract_job("0.4.0", "text")
    (tmp_path / "input" / "late").write_text("1 99999:1\n")
    job.start_train().wait_for_success()
    job.check_model()
    job.start_train().wait_for_success()
    (tmp_path / "input" / "later").write_text("1 99999:1\n")
    assert job.start_train().wait_for_exit() == 1


def test_job_of_0_4_0_is_judged_on_its_copy_of_the_validation_rows(extract_job, tmp_path):
    job = extract_job("0.4.0", "validation")
    (tmp_path / "held-out.svm").write_text("1 1:1\n0 2:1\n")
    for _ in range(2):
        job.start_train().wait_for_success()
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["validation_example_count"] == 1000


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/upgraded-job-pins-changed-validation.md")
def test_job_of_0_4_0_without_its_copy_is_not_judged_on_other_rows(extract_job, tmp_path):
    job = extract_job("0.4.0", "validation")
    next(tmp_path.glob("out/**/validation-*.spotps")).unlink()
    path = tmp_path / "held-out.svm"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:500]))
    assert job.start_train().wait_for_exit() != 0


def test_job_of_0_4_0_compares_its_init_model_only_on_the_copied_rows(extract_job, tmp_path):
    """The job drops the column user, and its --validation has a malformed row."""
    job = extract_job("0.4.0", "dropped-column")
    path = tmp_path / "held-out.csv"
    rows = path.read_text()
    path.write_text(rows.replace("bad\n", "").replace(",x", ",y"))
    refusal = job.start_train()
    assert refusal.wait_for_exit() == 1 and "--max-regression inf" in refusal.read_log()
    path.write_text(rows)
    os.utime(path, upgrade_jobs.INPUT_FILE_TIMES)
    assert job.start_train().wait_for_exit() == 3
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["validation_example_count"] == 1400 and report["validation_init_model_loss"] < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/renewed-url-refused.md")
def test_job_of_0_1_0_converts_another_version_of_a_file_again(extract_job, tmp_path):
    """A new modification time changes a conversion's name as a URL's new signature does."""
    job = extract_job("0.1.0", "gzip")
    for path in (tmp_path / "input").iterdir():
        path.touch()
    job.arguments += job.get_job_id_arguments()
    train = job.start_train()
    wait_until(lambda: "resuming job" in train.read_log(), "the resume")
    assert "files are gone" not in train.read_log()  # Otherwise the job pauses after two minutes.
    train.wait_for_success()
    job.check_model()


def test_other_init_model_is_not_given_the_job(extract_job, start_nodes, tmp_path):
    run_spotps("train", "--model", "integer", "--clocks", 1, "--output", "initial")
    refusal = run_spotps(*start_nodes(extract_job("0.1.0", "text")), "--init-model",
                         "initial/model", "--output", "next", check=False)
    assert refusal.returncode == 6 and "init-model was unset" in refusal.stderr


@pytest.mark.parametrize("contents", ["", "1 99999:1\n"], ids=["empty", "new"])
def test_train_ignores_a_file_that_the_job_lacks(extract_job, tmp_path, contents):
    job = extract_job("0.1.0", "text")
    (tmp_path / "input" / "part-99.svm").write_text(contents)
    job.start_train().wait_for_success()
    job.check_model()


def test_submit_names_a_new_file_that_may_be_a_later_night(extract_job, start_nodes, tmp_path):
    job = extract_job("0.1.0", "text")
    command = [*start_nodes(job), "--output", "out"]
    (tmp_path / "input" / "late").write_text("1 99999:1\n")
    refusal = run_spotps(*command, check=False)
    assert refusal.returncode == 6 and "input/late" in refusal.stderr
    (tmp_path / "input" / "late").unlink()
    run_spotps(*command)
    job.check_model()


def test_submit_with_the_job_id_ignores_a_new_file(extract_job, start_nodes, tmp_path):
    job = extract_job("0.1.0", "text")
    command = start_nodes(job)
    (tmp_path / "input" / "late").write_text("1 99999:1\n")
    run_spotps(*command, "--output", "out", *job.get_job_id_arguments())
    job.check_model()


def test_train_refuses_an_added_location(extract_job, tmp_path):
    job = extract_job("0.1.0", "text")
    (tmp_path / "late").write_text("1 99999:1\n")
    job.arguments += ["--data", tmp_path / "late"]
    train = job.start_train()
    assert train.wait_for_exit() == 6 and f"such as {tmp_path}/late" in train.read_log()


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
def test_other_order_of_the_locations_is_not_given_the_job(extract_job, tmp_path, release):
    job = extract_job(release, "text")
    paths = [f"{upgrade_jobs.INPUT_DIRECTORY}/{name}"
             for name in sorted(os.listdir(tmp_path / "input"))]
    arguments = job.arguments
    for locations, expected_status in [(paths[::-1], 6), (paths, 0 if release == "0.1.0" else 6)]:
        job.arguments = ["--data", *locations, *arguments]
        assert job.start_train().wait_for_exit() == expected_status


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
def test_pattern_is_not_given_a_job_with_an_unsorted_list(extract_job, tmp_path, release):
    job = extract_job(release, "text")
    # The first file now sorts last, as if the job's command had named each file.
    (tmp_path / "input" / "part-0.svm").rename(tmp_path / "input" / "part-z.svm")
    spec_path = job.state_directory / "job.pb"
    spec_path.write_bytes(spec_path.read_bytes().replace(b"part-0.svm", b"part-z.svm"))
    *names, first_name = sorted(os.listdir(tmp_path / "input"))
    arguments = job.arguments
    list_arguments = [] if release == "0.1.0" else job.get_job_id_arguments()
    for patterns, options, expected_status in [(["*"], [], 6),
                                               ([first_name, *names], list_arguments, 0)]:
        locations = [f"{upgrade_jobs.INPUT_DIRECTORY}/{pattern}" for pattern in patterns]
        job.arguments = ["--data", *locations, *arguments, *options]
        assert job.start_train().wait_for_exit() == expected_status


@pytest.mark.parametrize("option", ["--label-column", "--ignore-columns", "--real-columns"])
def test_command_without_a_column_option_is_not_given_the_job(extract_job, option):
    job = extract_job("0.1.0", "columns")
    arguments = job.arguments
    index = arguments.index(option)
    job.arguments = arguments[:index] + arguments[index + 2:]
    assert job.start_train().wait_for_exit() == 6
    job.arguments = arguments
    job.start_train().wait_for_success()


def test_submit_needs_no_init_model_that_the_job_has_loaded(extract_job, start_nodes, tmp_path):
    job = extract_job("0.1.0", "lr")
    shutil.rmtree(tmp_path / "initial")
    run_spotps(*start_nodes(job), "--output", "out")
    job.check_model()


def test_sealed_job_finishes_without_its_input(extract_job, start_nodes, tmp_path):
    job = extract_job("0.1.0", "sealed")
    shutil.rmtree(tmp_path / "input")
    run_spotps(*start_nodes(job), "--output", "out")
    job.check_model()


def test_job_with_conflicting_conversions_finishes_with_another_output(extract_job, start_nodes,
                                                                       tmp_path):
    job = extract_job("0.3.0", "converted")
    run_spotps(*start_nodes(job), "--output", "other", *job.get_job_id_arguments())
    (tmp_path / "other" / "model").rename(tmp_path / "out" / "model")
    job.check_model()


@pytest.mark.parametrize("release", upgrade_jobs.RELEASES)
@pytest.mark.parametrize("job_name", ["text", "gzip"])
def test_job_finishes_with_another_output(extract_job, start_nodes, tmp_path, release, job_name):
    job = extract_job(release, job_name)
    run_spotps(*start_nodes(job), "--output", "other", *job.get_job_id_arguments())
    (tmp_path / "other" / "model").rename(tmp_path / "out" / "model")
    job.check_model()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="release 0.2.0 has kept the job's whole workload in the lost file")
def test_job_on_conversions_finishes_without_its_long_file_list(extract_job, start_nodes, tmp_path):
    job = extract_job("0.2.0", "long-gzip-list")
    upgrade_jobs.write_long_list_input(tmp_path / "input", upgrade_jobs.encode_gzip_table)
    run_spotps(*start_nodes(job), "--output", "out", *job.get_job_id_arguments())
    job.check_model()


def test_other_input_is_not_given_a_job_without_its_long_file_list(extract_job, start_nodes,
                                                                   tmp_path):
    job = extract_job("0.2.0", "long-list")
    upgrade_jobs.write_long_list_input(tmp_path / "input", lambda row: row.replace(b" 7:", b" 8:"))
    refusal = run_spotps(*start_nodes(job), "--output", "out", *job.get_job_id_arguments(),
                         check=False)
    assert refusal.returncode == 1 and ".workload-" in refusal.stderr


def test_job_finishes_without_its_long_file_list(extract_job, start_nodes, tmp_path):
    job = extract_job("0.2.0", "long-list")
    upgrade_jobs.write_long_list_input(tmp_path / "input")
    run_spotps(*start_nodes(job), "--output", "out", *job.get_job_id_arguments())
    job.check_model()


def test_pattern_is_not_given_a_job_of_0_3_0_in_bytewise_order(extract_job, tmp_path):
    job = extract_job("0.3.0", "text")
    # The job's list is now in bytewise order, but its first file is last in name order.
    spec_path = job.state_directory / "job.pb"
    for name, new_name in [("part-0.svm", "part-09999"), ("part-10.svm", "part-90.svm"),
                           ("part-11.svm", "part-91.svm")]:
        (tmp_path / "input" / name).rename(tmp_path / "input" / new_name)
        spec_path.write_bytes(spec_path.read_bytes().replace(name.encode(), new_name.encode()))
    job.arguments = ["--data", f"{upgrade_jobs.INPUT_DIRECTORY}/*", *job.arguments]
    assert job.start_train().wait_for_exit() == 6
