"""The submitter and `status` on running clusters; faults during the export."""

import os
import pty
import re
import shutil
import signal
import subprocess

import pytest

from harness import allocate_loopback_host, get_status, make_command, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments

CLOCK_COUNT = 30


def hold_export(train):
    """Returns when the export has started and waits for servers 0 and 1, which are paused."""
    train.wait_until(lambda: "partitions" in train.read_log(), "the job starts")
    train.send_signal(signal.SIGSTOP)
    train.wait_for_status(lambda status: status["phase"] == "sealed", "the job is sealed")
    for index in (0, 1):
        train.signal_process("server", index, signal.SIGSTOP)
    train.send_signal(signal.SIGCONT)
    train.wait_until((train.output_directory / "model.partial").exists, "the export starts")


def test_export_survives_the_loss_of_a_server_and_the_active_coordinator(start_train):
    train = start_train(*make_job_arguments(CLOCK_COUNT, 50), "--restart-delay-ms", -1)
    hold_export(train)
    active_address = train.wait_for_status(bool)["active_coordinator"]
    train.signal_process("coordinator", train.get_coordinators().split(",").index(active_address),
                         signal.SIGKILL)
    train.signal_process("server", 0, signal.SIGKILL)
    train.wait_for_status(lambda status: status["active_coordinator"] != active_address)
    assert not (train.output_directory / "model").exists()
    train.signal_process("server", 1, signal.SIGCONT)
    train.wait_for_success()
    check_job_result(train.output_directory, CLOCK_COUNT)


def test_export_resumes_after_every_process_is_killed(start_train):
    train = start_train(*make_job_arguments(CLOCK_COUNT, 50))
    hold_export(train)
    train.kill()
    assert not (train.output_directory / "model").exists()
    start_train(*make_job_arguments(CLOCK_COUNT, 50)).wait_for_success()
    check_job_result(train.output_directory, CLOCK_COUNT)
    assert not (train.output_directory / "model.partial").exists()


@pytest.fixture
def coordinators(start_spotps, tmp_path):
    """The address of a cluster with one coordinator, three servers and no worker."""
    host = allocate_loopback_host()
    address = f"{host}:7001"
    start_spotps("coordinator", "--listen", address, "--coordinators", address,
                 "--data-directory", tmp_path / "coordinator")
    for index in range(3):
        start_spotps("server", "--listen", f"{host}:0", "--coordinators", address,
                     "--name", f"server-{index}", "--machine", index,
                     "--data-directory", tmp_path / f"server-{index}")
    wait_until(lambda: get_status(address), "the coordinator is active")
    return address


def test_submit_reattaches_only_with_the_same_settings(coordinators, start_spotps, tmp_path):
    assert "none" in run_spotps("status", "--coordinators", coordinators).stdout
    submit = ["submit", "--coordinators", coordinators, "--output", tmp_path / "out"]
    first_submitter = start_spotps(*submit, *make_job_arguments(CLOCK_COUNT))
    wait_until(lambda: "waiting for workers" in first_submitter.read_log(), "progress says why")
    assert run_spotps(*submit, *make_job_arguments(CLOCK_COUNT), check=False).returncode == 1
    first_submitter.kill()

    refusal = run_spotps(*submit, *make_job_arguments(5), check=False)
    assert refusal.returncode == 6 and 'clocks was "30" and is now "5"' in refusal.stderr
    worker = start_spotps("worker", "--coordinators", coordinators)
    worker.wait_for_success()
    assert get_status(coordinators)["phase"] == "sealed"
    comparison = get_status(coordinators, "--compare-replicas")["replica_comparison"]
    assert comparison == {
        "matching_shard_count": 24, "differing_shards": [], "uncompared_shards": []}

    run_spotps(*submit, *make_job_arguments(CLOCK_COUNT))
    check_job_result(tmp_path / "out", CLOCK_COUNT)
    refusal = run_spotps(*submit, *make_job_arguments(5), check=False)
    assert refusal.returncode == 1 and "already exists" in refusal.stderr


def test_drained_server_can_lose_its_disk(coordinators, start_spotps, background_processes,
                                          tmp_path):
    submitter = start_spotps("submit", "--coordinators", coordinators, "--output", tmp_path / "out",
                             *make_job_arguments(CLOCK_COUNT))
    worker = start_spotps("worker", "--coordinators", coordinators, "--name", "worker-a",
                          "--compute-time-ms", 1000)
    wait_until(lambda: get_status(coordinators)["committed_unit_count"] > 0)
    text = run_spotps("status", "--coordinators", coordinators, "--list-workers").stdout
    assert "worker-a" in text
    worker.kill()
    refusal = run_spotps("drain-server", "--coordinators", coordinators, "absent", check=False)
    assert refusal.returncode == 1 and "absent" in refusal.stderr

    run_spotps("drain-server", "--coordinators", coordinators, "server-0")
    background_processes[1].kill()
    shutil.rmtree(tmp_path / "server-0")
    text = run_spotps("status", "--coordinators", coordinators).stdout
    assert re.search(r"server-0 .* drained +0/0", text) and "0 are under-replicated" in text
    start_spotps("worker", "--coordinators", coordinators)
    submitter.wait_for_success()
    check_job_result(tmp_path / "out", CLOCK_COUNT)


def test_submit_without_a_coordinator_names_the_address(tmp_path):
    address = f"{allocate_loopback_host()}:7001"
    result = run_spotps("submit", "--coordinators", address, "--outage-timeout-seconds", 0.2,
                        "--output", tmp_path / "out", *make_job_arguments(1), check=False)
    assert result.returncode == 1 and address in result.stderr


def read_until_closed(descriptor):
    output = b""
    try:
        while chunk := os.read(descriptor, 4096):
            output += chunk
    except OSError:  # Linux reports the end of a terminal's output as EIO.
        pass
    return output.decode()


def test_progress_redraws_one_line_on_a_terminal(tmp_path):
    reader, terminal = pty.openpty()
    process = subprocess.Popen(
        make_command(["train", *make_job_arguments(CLOCK_COUNT), "--output", tmp_path / "out"]),
        stderr=terminal)
    os.close(terminal)
    output = read_until_closed(reader)
    os.close(reader)
    assert process.wait() == 0
    assert len(re.findall(r"\r\x1b\[K +\d+% clock \d+/30[^\n\r]*(?=\r\x1b)", output)) >= 3
    assert "Committed 120 units" in output
