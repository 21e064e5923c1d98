"""Server, coordinator and disk faults on real processes. The timing targets are benchmarks."""

import shutil
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from coordinator_group import ETCD_CLIENT_PORT_OFFSET, offset_address, run_etcdctl
from fault_runs import requires_packet_filter, run_with_faults
from harness import SPOTPS_BINARY, allocate_loopback_host, pause_processes, run_spotps, wait_until
from paced_job import (BUSY_SPEED, FULL_SPEED, MACHINE_ROLES, PacedJob, find_server,
                       is_redundant, kill_and_wait, signal_pids)

ATTEMPT_SEQUENCE_BITS = 40


@pytest.fixture
def start_job(start_train, tmp_path):
    return lambda **arguments: PacedJob(start_train, tmp_path, **arguments)


@pytest.fixture
def add_server(start_spotps, tmp_path):
    """add_server(job) starts the server "added". A file "hang" or "full" in tmp_path fails its
    disk."""
    def start(job):
        return start_spotps(
            "server", "--coordinators", job.train.get_coordinators(), "--name", "added",
            "--machine", "added", "--listen", f"{allocate_loopback_host()}:0",
            "--data-directory", tmp_path / "added",
            environment={"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
                         "DISK_FAULT_DIRECTORY": str(tmp_path)})
    return start


def wait_for_added_replicas(job):
    job.train.wait_for_status(
        lambda status: is_redundant(status) and
        find_server(status, "added").get("synced_replica_count", 0) > 0, "the added server is used")


@pytest.mark.parametrize("roles", [["server"], MACHINE_ROLES], ids="+".join)
def test_kill_and_pause_of_the_active_machine(start_job, roles):
    job = start_job()
    index = job.find_active_index()
    join_count = job.count_etcd_joins(index)
    job.signal_processes(roles, index, SIGKILL)
    job.wait_for_new_clock()
    term = job.wait_for_redundancy()["term"]
    if "coordinator" in roles:
        job.train.wait_until(lambda: job.count_etcd_joins(index) > join_count, "etcd is redundant")

    index = job.find_active_index()
    pids = job.signal_processes(roles, index, SIGSTOP)
    # Commits that a slow disk has delayed could otherwise pass for new ones.
    job.train.wait_for_status(
        lambda status: find_server(status, f"server-{index}").get("replica_count") == 0,
        "the eviction")
    status = job.wait_for_new_clock()
    assert find_server(status, f"server-{index}")["replica_count"] == 0
    if "coordinator" in roles:
        assert status["term"] > term
    # The coordinator resumes in a term that has ended, among servers that are ahead of it.
    signal_pids(pids, SIGCONT)
    job.wait_for_redundancy()
    job.check_replicas_match()
    job.finish()


def test_case_3_next_coordinator_acknowledges_a_durable_commit(start_job):
    job = start_job()
    # The coordinator stops while etcd holds a batch of commits, and so never replies. No answer
    # arrives in the 1.5 s before the takeover, so a later one is from the next coordinator.
    for _ in range(10):
        job.wait_for_new_clock()
        term = job.train.wait_for_status(bool)["term"]
        index = job.find_active_index()
        coordinator_pid = job.train.get_process("coordinator", index)["pid"]
        etcd_pids = [job.train.get_process("etcd", member)["pid"] for member in range(3)]
        job.set_speed(BUSY_SPEED)
        job.wait_for_traced_commits(20)
        signal_pids([*etcd_pids, coordinator_pid], SIGSTOP)
        job.set_speed(1)
        signal_pids(etcd_pids, SIGCONT)
        job.train.wait_for_status(lambda status: status["term"] > term, "the next term")
        job.wait_for_new_clock()
        signal_pids([coordinator_pid], SIGCONT)
        term_start_time = min(grant_time for attempt_id, grant_time
                              in job.read_events("granted").items()
                              if attempt_id >> ATTEMPT_SEQUENCE_BITS > term)
        if any(attempt_id >> ATTEMPT_SEQUENCE_BITS == term and answer_time > term_start_time - 0.5
               for attempt_id, answer_time in job.read_events("committed").items()):
            break
    else:
        pytest.fail("no pause of the coordinator fell between a commit and its reply")
    job.finish()
    assert not job.read_events("unknown")


def test_case_12_coordinator_pause_replaces_no_server(start_job):
    job = start_job(options=["--coordinator-count", 1])
    job.train.signal_process("coordinator", 0, SIGSTOP)
    time.sleep(4)
    job.train.signal_process("coordinator", 0, SIGCONT)
    job.wait_for_new_clock()
    job.finish()
    log = (job.train.output_directory / "logs" / "coordinator-0.log").read_text()
    assert log.count("shard map version") == 1


@pytest.mark.parametrize("job_arguments", [
    pytest.param(None, id="integer"),
    pytest.param(["--model", "fm", "--factors", 4, "--data", "synthetic:rows=10000000",
                  "--unit-size", 200], id="fm")])
def test_every_server_loses_its_disk_in_turn(start_job, job_arguments):
    job = start_job(job_arguments=job_arguments)
    for index in range(3):
        job.replace_disk(index)
        job.wait_for_new_clock()
        job.wait_for_redundancy()
        job.check_replicas_match()
    if job_arguments is None:
        job.finish()


def test_two_servers_each_restart_on_an_old_disk(start_job, tmp_path):
    job = start_job(options=["--servers", 2])
    for index in range(2):
        pid = job.train.get_process("server", index)["pid"]
        pause_processes([pid])
        shutil.copytree(job.get_data_directory(index), tmp_path / "old")
        signal_pids([pid], SIGCONT)
        job.wait_for_new_clock()
        job.replace_disk(index, tmp_path / "old")
        job.wait_for_new_clock()
        job.wait_for_redundancy()
    job.check_replicas_match()
    job.finish()


def test_added_server_replaces_a_drained_one(start_job, add_server):
    job = start_job(options=["--servers", 2], restart_delay_ms=-1)
    drain_command = ["drain-server", "--coordinators", job.train.get_coordinators(), "server-0"]
    assert "2 are required" in run_spotps(*drain_command, check=False).stderr
    add_server(job)
    wait_for_added_replicas(job)
    run_spotps(*drain_command)
    status = job.train.wait_for_status(bool)
    assert find_server(status, "server-0")["state"] == "drained" and is_redundant(status)
    job.replace_disk(0)
    job.check_replicas_match()
    job.finish()


def test_drain_during_a_failover_waits_for_the_servers(start_job, start_spotps):
    job = start_job(restart_delay_ms=-1)
    active_index = job.find_active_index()
    pids = [pid for index in range(3) for pid in job.signal_processes(["server"], index, SIGSTOP)]
    job.signal_processes(["coordinator"], active_index, SIGKILL)
    drain = start_spotps("drain-server", "--coordinators", job.train.get_coordinators(),
                         "--timeout-seconds", 60, "server-0")
    job.train.wait_until(lambda: not drain.is_running() or "not reported" in drain.read_log())
    signal_pids(pids, SIGCONT)
    drain.wait_for_success()
    job.finish()


def test_case_13_server_with_a_hung_fdatasync_is_evicted(start_job, add_server, tmp_path):
    job = start_job()
    add_server(job)
    wait_for_added_replicas(job)
    (tmp_path / "hang").touch()
    job.train.wait_for_status(lambda status: find_server(status, "added")["state"] == "evicted")
    job.finish()
    assert job.train.read_report()["revocation_count"] == 0


@requires_packet_filter
def test_case_13_server_that_only_workers_cannot_reach_is_evicted(start_process, tmp_path):
    run_with_faults(start_process, tmp_path,
                    [{"kind": "cut", "role": "server", "indexes": [1], "peers": ["worker"]}],
                    server_count=3, clock_count=15)
    logs = "".join(path.read_text() for path in (tmp_path / "out" / "logs").glob("coordinator-*"))
    assert "server server-1 is evicted" in logs


@pytest.mark.parametrize("fault", [
    {"kind": "pause", "every_seconds": 1, "duration_seconds": 0.8},
    {"kind": "slow_disk", "megabytes_per_second": 0.01},
    pytest.param({"kind": "lossy_link", "loss": 0.3}, marks=requires_packet_filter),
], ids=lambda fault: fault["kind"])
def test_degraded_server_loses_its_replicas(start_process, tmp_path, fault):
    run_with_faults(start_process, tmp_path, [{**fault, "role": "server", "indexes": [3]}],
                    server_count=4, clock_count=30, restart_delay_seconds=0)
    logs = "".join(path.read_text() for path in (tmp_path / "out" / "logs").glob("coordinator-*"))
    assert "server server-3 is evicted" in logs or "server server-3 is lost" in logs


def test_slow_etcd_member_loses_the_raft_leadership(start_job):
    job = start_job()
    job.set_speed(BUSY_SPEED / 4)
    endpoints = [offset_address(address, ETCD_CLIENT_PORT_OFFSET)
                 for address in job.train.get_coordinators().split(",")]
    arguments = [*job.train.get_etcdctl_options(), "endpoint", "status"]
    statuses = [run_etcdctl(endpoint, *arguments)[0]["Status"] for endpoint in endpoints]
    index = [status["header"]["member_id"] for status in statuses].index(statuses[0]["leader"])
    pid = job.train.get_process("etcd", index)["pid"]

    def stall_leader():
        for _ in range(5):  # Each stall is far shorter than the election timeout.
            signal_pids([pid], SIGSTOP)
            time.sleep(0.15)
            signal_pids([pid], SIGCONT)
            time.sleep(0.02)
        status = run_etcdctl(endpoints[index - 1], *arguments)[0]["Status"]
        return status.get("leader") != statuses[0]["leader"]
    job.train.wait_until(stall_leader, "another member leads")
    job.finish()


@pytest.mark.parametrize("fault", ["machine-dies", "replica-lags"])
def test_case_15_fault_during_export(start_job, fault):
    job = start_job()
    job.train.send_signal(SIGSTOP)  # The submitter; the nodes run on.
    job.set_speed(FULL_SPEED)
    job.train.wait_for_status(lambda status: status["phase"] == "sealed")
    index = job.find_active_index()
    if fault == "machine-dies":
        # The export starts, blocks on this server's shards, and loses it and the coordinator.
        pids = job.signal_processes(["server"], index, SIGSTOP)
        job.train.send_signal(SIGCONT)
        job.train.wait_until(lambda: "exporting" in job.train.read_log(), "the export starts")
        kill_and_wait([*pids, job.train.get_process("coordinator", index)["pid"]])
    else:
        job.replace_disk(index)
        job.train.get_process("server", index)
        job.train.send_signal(SIGCONT)
    job.finish()


def kill_every_process(job):
    pids = [job.train.pid, *(entry["pid"] for entry in job.train.read_cluster()["processes"])]
    signal_pids(pids, SIGSTOP)
    kill_and_wait(pids)


def test_case_16_every_process_is_killed_at_once(start_job):
    job = start_job()
    for _ in range(2):
        job.set_speed(BUSY_SPEED)
        job.wait_for_traced_commits(50)
        kill_every_process(job)
        job.set_speed(1)
        job.start()
    job.wait_for_redundancy()
    job.check_replicas_match()
    job.finish()


def test_etcd_restored_from_a_backup_fails_the_job(start_job, tmp_path):
    job = start_job()
    members = [job.train.get_process("etcd", index) for index in range(3)]
    pause_processes([member["pid"] for member in members])
    for member in members:
        shutil.copytree(member["data_directory"], tmp_path / f"backup-{member['index']}")
    signal_pids([member["pid"] for member in members], SIGCONT)
    # The restored log starts the next term a second time.
    job.signal_processes(["coordinator"], job.find_active_index(), SIGKILL)
    job.set_speed(BUSY_SPEED)
    job.wait_for_traced_commits(100)
    kill_every_process(job)
    for member in members:
        shutil.rmtree(member["data_directory"])
        shutil.move(tmp_path / f"backup-{member['index']}", member["data_directory"])
    train = job.start_train()
    assert train.wait_for_exit() == 4
    assert "etcd was rolled back" in train.read_log()
    assert not (train.output_directory / "model").exists()


def test_case_16_full_disk_stops_only_its_server(start_job, add_server, tmp_path):
    job = start_job()
    added_server = add_server(job)
    wait_for_added_replicas(job)
    (tmp_path / "full").touch()
    assert added_server.wait_for_exit() == 1
    assert f"cannot write {tmp_path}/added" in added_server.read_log()
    assert "No space left on device" in added_server.read_log()
    job.finish()


def find_first_segment(directory):
    return min(directory.rglob("*.wal"))


def find_newest_checkpoint(directory):
    return max(directory.rglob("*.checkpoint"), key=lambda path: int(path.stem.split("-")[-1]))


@pytest.mark.parametrize("find_file", [find_first_segment, find_newest_checkpoint])
def test_case_16_flipped_bit_affects_only_its_server(start_job, add_server, tmp_path, find_file):
    job = start_job()
    added_server = add_server(job)
    wait_for_added_replicas(job)
    job.wait_for_new_clock()
    # Without a coordinator nothing moves the server's replicas while it is down.
    coordinator_pids = [entry["pid"] for entry in job.train.get_processes("coordinator")]
    signal_pids(coordinator_pids, SIGSTOP)
    added_server.kill()
    path = find_file(tmp_path / "added")
    with path.open("r+b") as file:
        file.seek(40)
        original_byte = file.read(1)[0]
        file.seek(40)
        file.write(bytes([original_byte ^ 1]))
    added_server = add_server(job)
    wait_until(lambda: "listens on" in added_server.read_log(), "the server has started")
    signal_pids(coordinator_pids, SIGCONT)
    wait_until(lambda: f"{path} is corrupt" in added_server.read_log(), "the file is named")
    wait_for_added_replicas(job)
    job.check_replicas_match()
    assert added_server.is_running()
    job.finish()
