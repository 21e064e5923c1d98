"""A warned worker finishes its running unit and exits 0. Spot notices come from a loopback mock."""

import configparser
import signal
import sys
import time

import pytest

from harness import (REPOSITORY_DIRECTORY, allocate_loopback_host, allocate_port,
                     read_trace_events, run_spotps, wait_until)

# The job never finishes within a test, and its own worker is slow enough not to run backups.
INTEGER_JOB = ["--model", "integer", "--workers", 1, "--partitions", 64, "--clocks", 10_000,
               "--compute-time-ms", 200]


@pytest.mark.parametrize("warning", ["sigterm", "spot_notice"])
def test_warned_worker_wastes_no_work(start_train, start_spotps, metadata_server, tmp_path,
                                      warning):
    train = start_train(*INTEGER_JOB)
    trace_directory = tmp_path / "trace"
    worker = start_spotps("worker", "--coordinators", train.get_coordinators(),
                          "--spot-notice", "gcp",
                          "--spot-notice-address", f"127.0.0.1:{metadata_server.server_port}",
                          environment={"SPOTPS_TRACE_DIRECTORY": str(trace_directory)})
    wait_until(lambda: read_trace_events(trace_directory, "committed"), "the worker commits")
    metadata_server.is_preempted = warning == "spot_notice"
    while warning == "sigterm" and worker.is_running():
        worker.send_signal(signal.SIGTERM)
        time.sleep(0.001)
    worker.wait_for_success()
    assert read_trace_events(trace_directory, "started").keys() == \
        read_trace_events(trace_directory, "committed").keys()
    assert train.is_running()


@pytest.mark.parametrize("has_job", [True, False])
def test_systemd_unit_does_not_restart_a_worker_during_its_notice(start_train, start_spotps,
                                                                  metadata_server, tmp_path,
                                                                  has_job):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY_DIRECTORY / "packaging" / "systemd" / "spotps-worker@.service")
    coordinators = start_train(*INTEGER_JOB).get_coordinators() if has_job else \
        f"{allocate_loopback_host()}:7001"
    (tmp_path / "spotps.conf").write_text(
        f"coordinators = {coordinators}\nspot-notice = gcp\n"
        f"spot-notice-address = 127.0.0.1:{metadata_server.server_port}\n")
    arguments = unit["Service"]["ExecStart"].replace("/etc/spotps", str(tmp_path)).split()[1:]
    worker = start_spotps(*arguments, environment={"SPOTPS_TRACE_DIRECTORY": str(tmp_path / "t")})
    wait_until(lambda: not has_job or read_trace_events(tmp_path / "t", "committed"))
    metadata_server.is_preempted = True
    exit_status = worker.wait_for_exit()
    assert exit_status == int(unit["Service"]["RestartPreventExitStatus"]) != 0
    assert exit_status == int(unit["Service"]["SuccessExitStatus"])


def test_python_worker_drains_and_keeps_its_own_sigterm_handler(start_train, start_process):
    train = start_train("--model", "custom", "--table", "t:int64:1:add", "--partitions", 1)
    worker = start_process([sys.executable, "-c", f"""
import multiprocessing, os, signal, time, spotps
with spotps.Worker("{train.get_coordinators()}") as worker:
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
    child.start()
    child.terminate()
    child.join()
    print("child", child.exitcode, worker.next_unit().push())
signal.signal(signal.SIGTERM, lambda *arguments: print("handler"))
with spotps.Worker("{train.get_coordinators()}") as worker:
    for unit in worker.units():
        os.kill(os.getpid(), signal.SIGTERM)
        print("push", unit.push())
"""])
    worker.wait_for_success()
    assert worker.read_log().splitlines() == ["child -15 True", "handler", "push True"]


def test_worker_without_coordinators_exits_with_an_error():
    host = allocate_loopback_host()
    address = f"{host}:{allocate_port(host)}"
    result = run_spotps("worker", "--coordinators", address, "--coordinator-timeout-ms", 200,
                        check=False)
    assert result.returncode == 1
    assert f"no active coordinator at {address}" in result.stderr
