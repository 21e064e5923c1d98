"""Zones and three replicas, on real processes."""

import pytest

from fault_runs import requires_packet_filter, run_with_faults
from harness import run_spotps
from integer_job import check_job_result, make_job_arguments
from paced_job import PacedJob, erase_server_disks


@pytest.mark.parametrize("fault", [
    {"kind": "empty_disk"},
    pytest.param({"kind": "cut", "duration_seconds": 11}, marks=requires_packet_filter),
], ids=lambda fault: fault["kind"])
def test_job_is_exact_through_the_loss_of_the_active_zone(start_process, tmp_path, fault):
    run = run_with_faults(
        start_process, tmp_path, [{**fault, "role": "zone", "active": True, "at_seconds": 1}],
        clock_count=80, worker_count=6, server_count=6, partition_count=12, options=["--zones=3"],
        restart_delay_seconds=11)
    assert run.summary["fault_counts"]
    assert run.report["max_clock_stall_seconds"] < 10


def test_zone_that_returns_empty_holds_replicas_again_and_another_can_fail(start_train, tmp_path):
    job = PacedJob(start_train, tmp_path, options=["--servers=6", "--zones=3"])
    for zone_index in (0, 1):
        status = job.wait_for_redundancy()
        assert {server["name"]: server["zone"] for server in status["servers"]} == {
            f"server-{index}": f"zone-{index % 3}" for index in range(6)}
        assert status["zone_warning"] == ""
        erase_disks(job, [zone_index, zone_index + 3])
    job.wait_for_redundancy()
    job.check_replicas_match()
    job.finish()


def test_three_replicas_survive_two_lost_disks(start_train, tmp_path):
    job = PacedJob(start_train, tmp_path, options=["--servers=4", "--replicas=3"])
    for server_indexes in ([0, 1], [2, 3]):
        status = job.wait_for_redundancy()
        assert sum(server["synced_replica_count"] for server in status["servers"]) == 3 * 12
        erase_disks(job, server_indexes)
    job.wait_for_redundancy()
    job.check_replicas_match()
    job.finish()


def erase_disks(job, server_indexes):
    erase_server_disks([job.train.get_process("server", index) for index in server_indexes])
    job.wait_for_new_clock()


def test_report_counts_the_bytes_between_zones(start_train, tmp_path):
    """Every zone has a replica of every shard, so two of three pushes cross, and few pulls."""
    train = start_train(*make_job_arguments(50), "--servers=3", "--zones=3", "--replicas=3")
    train.wait_for_success()
    check_job_result(train.output_directory, 50)
    report = train.read_report()
    usage = report["worker_usage"]
    assert usage["sent_bytes"] / 3 < report["cross_zone_bytes"] < usage["sent_bytes"]
    assert "the loss of zone zone-0 would stop the job" in train.read_log()


@pytest.mark.parametrize("options, message", [
    (["--replicas=4"], "--replicas is 4; expected 2 to 3"),
    (["--replicas=3", "--servers=2"], "--servers is 2; expected at least 3"),
    (["--zones=4"], "--zones is 4; expected at most --servers"),
])
def test_impossible_layout_is_refused(tmp_path, options, message):
    result = run_spotps("train", *make_job_arguments(1), *options, "--output", tmp_path / "out",
                        check=False)
    assert result.returncode != 0 and message in result.stderr
