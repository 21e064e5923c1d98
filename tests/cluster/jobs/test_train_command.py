"""The launcher: cluster.json, restarts, resuming, refusals and clean-up."""

import os
import shutil
import signal
import socket
import uuid
from pathlib import Path

import pytest

from harness import is_running, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments

CUSTOM_JOB = ["--model", "custom", "--table", "t:int64:1:add", "--partitions", 2, "--clocks", 2]
ENDLESS_JOB = make_job_arguments(clock_count=100_000)


def find_marked_processes(marker):
    """Returns the processes that inherited TEST_MARKER=marker."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/environ"):
        try:
            if f"TEST_MARKER={marker}".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
        except OSError:
            pass
    return pids


def list_files(directory):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns)
            for path in directory.rglob("*") if path.is_file()}


def test_success_leaves_results_and_no_process_and_is_not_repeated(start_train):
    marker = uuid.uuid4().hex
    train = start_train(*make_job_arguments(10), environment={"TEST_MARKER": marker})
    train.wait_for_success()
    assert find_marked_processes(marker) == []
    check_job_result(train.output_directory, 10)
    assert sorted(os.listdir(train.output_directory)) == \
        ["cluster.json", "commits.tsv", "logs", "model", "report.json"]
    processes = train.read_cluster()["processes"]
    assert sorted((entry["role"], entry["index"]) for entry in processes) == [
        (role, index) for role, count in
        [("coordinator", 3), ("etcd", 3), ("server", 3), ("worker", 2)] for index in range(count)]
    assert all(("data_directory" in entry) == (entry["role"] != "worker") for entry in processes)

    files = list_files(train.output_directory)
    result = run_spotps("train", *make_job_arguments(10), "--output", train.output_directory,
                        check=False)
    assert result.returncode == 0 and "already published" in result.stderr
    assert list_files(train.output_directory) == files


def test_every_role_is_restarted(start_train):
    train = start_train(*ENDLESS_JOB, "--restart-delay-ms", 100)
    for role, signal_number in [("worker", signal.SIGTERM), ("server", signal.SIGKILL),
                                ("etcd", signal.SIGKILL), ("coordinator", signal.SIGKILL)]:
        train.wait_for_commits()
        old_pid = train.signal_process(role, 1, signal_number)
        train.wait_until(lambda: train.get_process(role, 1)["pid"] != old_pid, f"{role} restarts")
    train.wait_for_commits()


def test_negative_restart_delay_disables_restarts(start_train):
    train = start_train(*ENDLESS_JOB, "--restart-delay-ms", -1)
    train.wait_for_commits()
    cluster = train.read_cluster()
    for role in ("worker", "etcd"):
        train.signal_process(role, 0, signal.SIGKILL)
    train.wait_for_commits(100)
    assert train.read_cluster() == cluster


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_signal_ends_the_descendants_of_custom_workers(start_train, tmp_path, signal_number):
    marker = uuid.uuid4().hex
    ready_path = tmp_path / "ready"
    train = start_train(*CUSTOM_JOB, "--workers", 1, "--worker-command",
                        f"(setsid sh -c 'touch {ready_path}; sleep 600' &); sleep 600",
                        environment={"TEST_MARKER": marker})
    train.wait_until(ready_path.exists, "the daemon runs")
    train.signal_process("server", 0, signal.SIGSTOP)
    os.killpg(train.pid, signal_number)
    assert train.wait_for_exit() != 0
    wait_until(lambda: find_marked_processes(marker) == [], "every process has ended")


def test_killed_job_resumes_only_with_the_same_settings(start_train):
    arguments = make_job_arguments(clock_count=100)
    train = start_train(*arguments)
    committed_count = train.wait_for_commits(20)["committed_unit_count"]
    output_arguments = ["--output", train.output_directory]
    train.send_signal(signal.SIGSTOP)
    for index in range(2):
        train.signal_process("worker", index, signal.SIGSTOP)
    assert "in use" in run_spotps("train", *arguments, *output_arguments, check=False).stderr
    processes = train.read_cluster()["processes"]
    train.kill()
    wait_until(lambda: not any(is_running(entry["pid"]) for entry in processes))

    files = list_files(train.output_directory)
    for other_arguments, option in [(make_job_arguments(clock_count=101), "clocks"),
                                    ([*arguments, "--servers", 4], "--servers")]:
        result = run_spotps("train", *other_arguments, *output_arguments, check=False)
        assert result.returncode == 6 and option in result.stderr
        assert list_files(train.output_directory) == files

    for entry in processes:
        if entry["index"] == 0 and entry["role"] != "worker":
            shutil.rmtree(entry["data_directory"])
    resumed_train = start_train(*arguments)
    resumed_train.wait_for_success()
    check_job_result(train.output_directory, 100)
    resumed_count = int(resumed_train.read_log().split(" with ")[1].split()[0])
    assert resumed_count >= committed_count


@pytest.mark.parametrize("worker_command, expected_text", [
    ("no-such-program", "no-such-program: command not found"),
    ("echo the reason >&2; exit 3", "the reason"),
    ("true", "exited with status 0"),
])
def test_worker_command_that_always_fails_is_an_error(tmp_path, worker_command, expected_text):
    result = run_spotps("train", *CUSTOM_JOB, "--workers", 2, "--worker-command", worker_command,
                        "--restart-delay-ms", 0, "--output", tmp_path / "out", check=False)
    assert result.returncode == 1 and expected_text in result.stderr
    assert not (tmp_path / "out" / "model").exists()


def test_failed_job_can_be_run_again_with_corrected_input(tmp_path):
    data_path = tmp_path / "rows.libsvm"
    rows = [f"{index % 2} {index % 7}:1\n" for index in range(200_000)]
    arguments = ["train", "--data", data_path, "--format", "libsvm", "--model", "integer",
                 "--output", tmp_path / "out"]
    data_path.write_text("".join([*rows[:123_456], "1-2 3:1\n", *rows[123_456:]]))
    result = run_spotps(*arguments, check=False)
    assert result.returncode == 1 and "rows.libsvm:123457" in result.stderr
    assert "exited with status" not in result.stderr
    data_path.write_text("".join(rows))
    run_spotps(*arguments)


@pytest.mark.parametrize("arguments, expected_text", [
    ([*make_job_arguments(1), "--servers", 1], "--servers"),
    ([*make_job_arguments(1), "--servers", 513], "--servers is 513; expected 2 to 512"),
    ([*make_job_arguments(1), "--dashboard", "127.0.0.1:99999"], "--dashboard"),
    ([*make_job_arguments(1), "--worker-command", "true"], "requires --model custom"),
    (["--data", "missing.tsv", "--format", "criteo"], "missing.tsv"),
])
def test_refusal_creates_nothing(tmp_path, arguments, expected_text):
    result = run_spotps("train", *arguments, "--output", tmp_path / "out", check=False)
    assert result.returncode != 0 and expected_text in result.stderr
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("version_text, expected_text", [
    ("etcd Version: 3.4.16", "version 3.4.16, which can lose acknowledged writes"),
    ("etcd Version: 3.6.0-rc.1", "version 3.6.0, with which recovery is untested"),
    ("unknown flag", 'prints "unknown flag"'),
])
def test_unsupported_etcd_is_refused(tmp_path, version_text, expected_text):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho '{version_text}'\n")
    (tmp_path / "etcd").chmod(0o755)
    result = run_spotps("train", *make_job_arguments(1), "--output", tmp_path / "out", check=False,
                        env={"PATH": str(tmp_path)})
    assert result.returncode == 1 and expected_text in result.stderr
    assert not (tmp_path / "out").exists()


def test_etcd_is_checked_again_only_if_modified(tmp_path):
    (tmp_path / "etcd").write_text(
        '#!/bin/sh\nif [ "$1" = --version ]; then echo >> "$0.checks"\n'
        'else echo "$SPOTPS_CHECKED_ETCD" >> "$0.identity"; fi\n'
        f'exec {shutil.which("etcd")} "$@"\n')
    (tmp_path / "etcd").chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    run_spotps("train", *make_job_arguments(1), "--output", tmp_path / "first", env=environment)
    assert (tmp_path / "etcd.checks").read_text() == "\n"

    (tmp_path / "etcd").write_text("#!/bin/sh\necho 'etcd Version: 3.4.16'\n")
    environment["SPOTPS_CHECKED_ETCD"] = (tmp_path / "etcd.identity").read_text().split()[0]
    result = run_spotps("train", *make_job_arguments(1), "--output", tmp_path / "second",
                        env=environment, check=False)
    assert result.returncode == 1 and "version 3.4.16" in result.stderr


def test_job_that_was_never_submitted_does_not_block_another(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        busy_address = f"127.0.0.1:{listener.getsockname()[1]}"
        result = run_spotps("train", *make_job_arguments(1), "--dashboard", busy_address,
                            "--output", tmp_path, check=False)
    assert result.returncode == 1 and busy_address in result.stderr
    assert not (tmp_path / "cluster").exists()
    run_spotps("train", *make_job_arguments(2), "--output", tmp_path)


def test_foreign_cluster_directory_is_not_deleted(tmp_path):
    user_file = tmp_path / "cluster" / "notes.txt"
    user_file.parent.mkdir()
    user_file.write_text("keep")
    result = run_spotps("train", *make_job_arguments(1), "--output", tmp_path, check=False)
    assert result.returncode == 1 and "notes.txt" in result.stderr
    assert user_file.read_text() == "keep"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_a_command_that_ends_during_planning_can_be_repeated(start_train, tmp_path, signal_number):
    marker = str(uuid.uuid4())
    # The planning waits for a store that never answers.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        train = start_train("--data", f"http://127.0.0.1:{listener.getsockname()[1]}/rows.svm",
                            environment={"TEST_MARKER": marker})
        train.wait_until((tmp_path / "out" / "cluster" / "etcd-0").exists, "the start of the nodes")
        train.send_signal(signal_number)
        assert train.wait_for_exit() == -signal_number
    wait_until(lambda: not find_marked_processes(marker), "the end of the nodes")
    start_train(*make_job_arguments(clock_count=2)).wait_for_success()
    check_job_result(tmp_path / "out", clock_count=2)
