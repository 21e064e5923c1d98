"""Worker faults on real processes. Every job must be exact; the timing targets are benchmarks."""

import json
import os
import signal
import time

import pytest

from fault_runs import requires_packet_filter, run_with_faults, start_fault_tool
from harness import is_running, wait_until
from integer_job import check_job_result, make_integer_arguments

MAX_REASSIGNMENT_SECONDS = 10


def check_reassigned_in_time(run, kinds):
    for kind in kinds:
        assert run.summary["reassignment_seconds"][kind]["max"] < MAX_REASSIGNMENT_SECONDS


def test_32_workers_are_exact_under_kills_warnings_and_pauses(start_process, tmp_path):
    run = run_with_faults(
        start_process, tmp_path,
        [{"kind": "kill", "every_seconds": 0.7, "count": 2},
         {"kind": "warn", "every_seconds": 0.9},
         {"kind": "pause", "count": 4, "duration_seconds": 4},
         {"kind": "pause", "every_seconds": 0.5, "duration_seconds": 1.5}],
        worker_count=32, server_count=4, partition_count=64, clock_count=20, compute_time_ms=150,
        duration_seconds=5, restart_delay_seconds=0.5)
    check_reassigned_in_time(run, ["kill", "pause"])
    assert run.report["reassignment_count"] > 0
    assert run.report["rejected_push_count"] > 0
    assert run.summary["rejected_push_count"] > 0


def test_reassignment_outruns_fixed_partitions_and_barrier(start_process, tmp_path):
    faults = [{"kind": "slow", "speed": 0.3}, {"kind": "warn", "at_seconds": 0.3}]
    efficiencies = {
        policy: run_with_faults(start_process, tmp_path / policy, faults, clock_count=clock_count,
                                options=["--policy", policy], duration_seconds=2.5,
                                restart_delay_seconds=2).summary["efficiency"]
        for policy, clock_count in [("reassign", 14), ("fixed-partitions", 10), ("barrier", 7)]}
    assert efficiencies["reassign"] > max(efficiencies["fixed-partitions"], efficiencies["barrier"])


def test_slow_workers_contribute_while_the_slow_set_changes(start_process, tmp_path):
    run = run_with_faults(
        start_process, tmp_path,
        [{"kind": "slow", "fraction": 0.4, "speed": 0.55, "every_seconds": 1,
          "duration_seconds": 1}], clock_count=14)
    assert run.summary["units_acknowledged_while_slow"] > 10


def test_clock_advances_when_half_the_fleet_goes_silent(start_process, tmp_path):
    run = run_with_faults(start_process, tmp_path, [{"kind": "silence", "fraction": 0.5}],
                          clock_count=12, restart_delay_seconds=3600)
    check_reassigned_in_time(run, ["silence"])
    assert run.summary["max_clock_stall_seconds"] < 5


def test_warned_revocations_waste_no_work(start_process, tmp_path):
    run = run_with_faults(start_process, tmp_path, [{"kind": "warn", "every_seconds": 0.33}],
                          clock_count=14, restart_delay_seconds=0.2, duration_seconds=2,
                          options=["--staleness", 100])
    assert run.summary["fault_counts"]["warn"] >= 3
    assert run.summary["attempts_lost_to_warnings"] == 0


def test_heavy_tailed_units_are_seldom_repeated(start_process, tmp_path):
    run = run_with_faults(start_process, tmp_path, [], worker_count=16, partition_count=32,
                          clock_count=40, compute_time_ms=30, compute_time_sigma=1.0)
    assert run.report["backup_attempt_count"] <= 0.01 * 32 * 40


@pytest.mark.parametrize("worker_count, partition_count, clock_count", [(24, 1, 80), (1, 500, 1)])
def test_far_more_or_fewer_workers_than_partitions(start_process, tmp_path, worker_count,
                                                   partition_count, clock_count):
    run = run_with_faults(start_process, tmp_path, [{"kind": "kill", "fraction": 0.5}],
                          worker_count=worker_count, partition_count=partition_count,
                          clock_count=clock_count, compute_time_ms=4, restart_delay_seconds=0)
    assert run.report["unit_count"] == partition_count * clock_count


def test_descriptors_stay_flat_through_many_joins_and_kills(start_train):
    train = start_train(*make_integer_arguments(8, 1_000_000), "--workers", 8, "--servers", 2,
                        "--compute-time-ms", 20, "--restart-delay-ms", 0)
    train.wait_for_commits()
    nodes = train.get_processes("coordinator") + train.get_processes("server")

    def count_descriptors():
        return sum(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in nodes)

    train.wait_for_status(lambda status: status["worker_count"] == 8)
    train.wait_for_commits(16)
    initial_count = count_descriptors()
    for _ in range(12):
        for index in range(8):
            train.signal_process("worker", index, signal.SIGKILL)
        train.wait_for_commits(16)
    train.wait_until(lambda: count_descriptors() < initial_count + 20, "descriptors are closed")


def test_killed_fault_tool_leaves_no_stopped_process(start_process, tmp_path):
    (tmp_path / "scenario.toml").write_text('[[fault]]\nkind = "pause"\nfraction = 1\n')
    tool = start_fault_tool(start_process, tmp_path, make_integer_arguments(8, 1_000_000))
    wait_until(lambda: "fault at" in tool.read_log(), "the workers are paused")
    processes = json.loads((tmp_path / "out" / "cluster.json").read_text())["processes"]
    tool.send_signal(signal.SIGKILL)
    wait_until(lambda: not any(is_running(entry["pid"]) for entry in processes), "all have exited")


def test_hung_compute_thread_is_replaced_in_a_very_wide_window(start_process, tmp_path):
    run = run_with_faults(start_process, tmp_path, [{"kind": "hang"}], clock_count=25,
                          options=["--staleness", 60])
    check_reassigned_in_time(run, ["hang"])
    assert run.report["backup_attempt_count"] >= 1


@requires_packet_filter
def test_network_cuts_are_reassigned(start_process, tmp_path):
    variants = [{}, {"direction": "inbound"}, {"direction": "outbound"}, {"peers": ["server"]},
                {"peers": ["coordinator"]}]
    run = run_with_faults(start_process, tmp_path,
                          [{"kind": "cut", "duration_seconds": 12, **item} for item in variants],
                          worker_count=10, clock_count=10)
    check_reassigned_in_time(run, ["cut"])
    assert run.summary["reassignment_seconds"]["cut"]["count"] >= len(variants)


def test_one_late_worker_finishes_after_all_are_revoked(start_train, start_spotps):
    train = start_train(*make_integer_arguments(8, 30), "--workers", 4, "--servers", 2,
                        "--compute-time-ms", 200, "--restart-delay-ms", 3_600_000)
    train.wait_for_status(lambda status: status["worker_count"] == 4 and status["min_clock"] > 0)
    for index in range(4):
        train.signal_process("worker", index, signal.SIGKILL)
    status = train.wait_for_status(lambda status: status["worker_count"] == 0)
    assert "waiting for workers: 0 connected" in status["wait_reason"]
    worker = start_spotps("worker", "--coordinators", train.get_coordinators(),
                          "--compute-time-ms", 0)
    train.wait_for_success()
    worker.wait_for_success()
    check_job_result(train.output_directory, clock_count=30, partition_count=8)


def test_orphans_beyond_the_staging_budget_are_freed(start_train, tmp_path):
    budget_bytes = 2000
    (tmp_path / "config").write_text(f"[server]\nstaging-budget = {budget_bytes}\n")
    train = start_train(*make_integer_arguments(16, 6), "--workers", 8, "--servers", 2,
                        "--compute-time-ms", 300, "--restart-delay-ms", 0,
                        environment={"SPOTPS_CONFIG": str(tmp_path / "config")})
    train.wait_for_status(lambda status: status["worker_count"] == 8 and status["min_clock"] > 0)
    # Every push now stays half staged.
    train.signal_process("server", 1, signal.SIGSTOP)
    train.wait_for_status(
        lambda status: max(server["staged_bytes"] for server in status["servers"]) > budget_bytes,
        "a server is over its budget")
    for index in range(8):
        train.signal_process("worker", index, signal.SIGKILL)
    train.signal_process("server", 1, signal.SIGCONT)
    train.wait_for_success()
    check_job_result(train.output_directory, clock_count=6, partition_count=16)


def test_coordinator_pause_evicts_no_worker(start_train):
    train = start_train(*make_integer_arguments(16, 20), "--workers", 8, "--servers", 2,
                        "--coordinator-count", 1, "--compute-time-ms", 100)
    train.wait_for_status(lambda status: status["worker_count"] == 8 and status["min_clock"] > 0)
    worker_pids = [entry["pid"] for entry in train.get_processes("worker")]
    train.signal_process("coordinator", 0, signal.SIGSTOP)
    time.sleep(4)
    assert all(map(is_running, worker_pids))
    train.signal_process("coordinator", 0, signal.SIGCONT)
    train.wait_for_success()
    assert train.read_report()["revocation_count"] == 0
    check_job_result(train.output_directory, clock_count=20, partition_count=16)


@pytest.mark.parametrize("faults", [
    pytest.param([{"kind": "kill", "role": "machine", "active": True}], id="kill-active-machine"),
    pytest.param([{"kind": "empty_disk", "role": "server"}], id="empty-disk"),
    pytest.param([{"kind": "old_disk", "role": "machine", "duration_seconds": 1}], id="old-disk"),
    pytest.param([{"kind": "cut", "role": "machine", "active": True, "duration_seconds": 6}],
                 id="cut-active-machine", marks=requires_packet_filter),
])
def test_fault_tool_reaches_server_machines(start_process, tmp_path, faults):
    run = run_with_faults(start_process, tmp_path, faults, server_count=3, clock_count=12,
                          restart_delay_seconds=0.3)
    assert run.summary["fault_counts"][faults[0]["kind"]] >= 1
