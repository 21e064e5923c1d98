"""etcd members that return with intact, old, empty or corrupt disks never lose a write."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import time

import pytest

from coordinator_faults import read_values
from coordinator_group import (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, VOTER_KEY_PREFIX,
                               CoordinatorGroup, find_recover_command, offset_address, run_etcdctl)
from harness import (FIXTURE_DIRECTORY, allocate_loopback_host, is_running, pause_processes,
                     run_spotps, wait_until)
from integer_job import make_job_arguments

WAIT_MESSAGE = "all coordinators are required"
REASSIGNMENT_DEADLINE_SECONDS = 10


@pytest.fixture
def group(start_spotps, tmp_path):
    coordinators = CoordinatorGroup(start_spotps, tmp_path)
    coordinators.start(0, 1, 2)
    coordinators.wait_for_voters()
    coordinators.write_keys(0)
    return coordinators


def test_new_cluster_does_not_wait_for_an_election_timeout(start_spotps, tmp_path):
    address = f"{allocate_loopback_host()}:7001"
    coordinator = start_spotps("coordinator", "--listen", address, "--coordinators", address,
                               "--data-directory", tmp_path, "--etcd-election-timeout-ms", 50000)
    wait_until(lambda: "active in term 1" in coordinator.read_log(), "the coordinator is active")
    members = run_etcdctl(offset_address(address, ETCD_CLIENT_PORT_OFFSET), "member", "list")
    assert [member["name"] for member in members["members"]] == [address]


def test_restarted_member_gets_a_new_identity_on_any_disk(group):
    group.save_disk(2)
    for index, change_disk in enumerate([lambda index: None, group.erase_disk, group.restore_disk]):
        old_member_ids = group.wait_for_voters()
        group.kill(index)
        group.write_keys((index + 1) % 3)
        change_disk(index)
        group.start(index)
        assert group.wait_for_voters()[index] != old_member_ids[index]
        group.check_keys()
        wait_until(lambda: len(list(group.data_directories[index].glob("etcd/member-*"))) == 1,
                   "the old member directory is deleted")


def test_etcd_that_dies_alone_is_replaced(group):
    old_member_ids = group.wait_for_voters()
    old_pid = group.get_etcd_pid(0)
    # The other two must form a quorum by themselves. If their election takes 3 s while this
    # coordinator runs, the cluster restarts from the freshest log, whose member keeps its ID.
    pause_processes([group.processes[0].pid])
    os.kill(old_pid, signal.SIGKILL)
    group.write_keys(1)
    group.processes[0].send_signal(signal.SIGCONT)
    assert group.wait_for_voters()[0] != old_member_ids[0]
    assert group.get_etcd_pid(0) != old_pid and group.processes[0].is_running()
    group.check_keys()


def test_etcd_that_dies_under_a_running_coordinator_loses_no_write(group):
    """The recovery overlaps the others' election, so the member may keep its ID."""
    old_pid = group.get_etcd_pid(0)
    os.kill(old_pid, signal.SIGKILL)
    group.write_keys(1)
    group.wait_for_voters()
    assert group.get_etcd_pid(0) != old_pid and group.processes[0].is_running()
    group.check_keys()


@pytest.mark.parametrize("lost_index", [0, 1])
def test_last_write_survives_on_the_only_disk_that_has_it(group, lost_index):
    group.kill(2)
    group.write_keys(0)
    group.kill(0, 1)
    group.erase_disk(lost_index)
    group.start(0, 1, 2)
    group.check_keys()


@pytest.mark.parametrize("old_index, lagging_index", [(0, 1), (0, 2), (1, 2), (2, 1)])
def test_last_write_survives_two_logs_that_lack_only_that_write(group, old_index, lagging_index):
    """The two would form a quorum."""
    group.check_keys()
    pause_processes([process.pid for process in group.processes])  # They would write too.
    os.kill(group.get_etcd_pid(lagging_index), signal.SIGKILL)
    group.save_disk(old_index, resumes_coordinator=False)
    group.write_keys(old_index, count=1)
    group.kill(0, 1, 2)
    group.restore_disk(old_index)
    group.start(0, 1, 2)
    group.check_keys()


def test_last_write_survives_a_change_of_all_addresses(group, start_spotps, tmp_path):
    """The old peer ports cannot be bound either."""
    group.kill(0, 1, 2)
    moved_group = CoordinatorGroup(start_spotps, tmp_path)
    moved_group.acknowledged_count = group.acknowledged_count

    def bind_peer_port(address):
        host, port = offset_address(address, ETCD_PEER_PORT_OFFSET).split(":")
        with contextlib.suppress(OSError):  # The killed member's last thread may still hold it.
            return socket.create_server((host, int(port)))

    with contextlib.ExitStack() as listeners:
        for address in group.addresses:
            listeners.enter_context(wait_until(lambda: bind_peer_port(address)))
        moved_group.start(0, 1, 2)
        moved_group.check_keys()


def test_all_logs_are_compared_after_tls_is_turned_off(start_spotps, tmp_path):
    run_spotps("init", "--output", tmp_path / "credentials")
    arguments = ["--credentials", tmp_path / "credentials" / "coordinator"]
    group = CoordinatorGroup(start_spotps, tmp_path)
    group.start(0, 1, 2, arguments=arguments)
    wait_until(lambda: all(
        run_spotps("ready", "--coordinators", group.address_list, "--etcd-member", address,
                   *arguments, check=False).returncode == 0 for address in group.addresses))
    group.kill(0, 1, 2)
    group.start(0, 1, 2)
    group.wait_for_voters()
    assert any("the latest of 3 logs" in process.read_log() for process in group.processes)


@pytest.mark.parametrize("erased_indexes", [[], [0], [1]])
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_directories_of_earlier_releases_keep_their_last_write(start_spotps, tmp_path, version,
                                                               erased_indexes):
    """In each archive, the cluster has been recovered once, member 2 lacks the last 3 keys, and no
    write follows the last key."""
    archive_path = FIXTURE_DIRECTORY / f"coordinators-{version}.tar.zst"
    subprocess.run(["tar", "-xf", archive_path, "-C", tmp_path], check=True)
    group = CoordinatorGroup(start_spotps, tmp_path)
    group.acknowledged_count = 9
    for index in erased_indexes:
        group.erase_disk(index)
    group.start(0, 1, 2)
    group.check_keys()


def test_old_disk_and_lagging_member_do_not_form_a_quorum(group):
    """Members 0 and 1 commit while 2 is down. 0 is paused, 1 returns on an old disk, 2 restarts."""
    group.save_disk(1)
    group.kill(2)
    group.write_keys(0)
    group.signal_machine(0, signal.SIGSTOP)
    group.kill(1)
    group.restore_disk(1)
    group.start(1, 2)
    for index in (1, 2):
        group.wait_for_log_line(index, WAIT_MESSAGE)
        assert group.run_etcdctl(index, "get", "x", timeout_seconds=1) is None
    group.signal_machine(0, signal.SIGCONT)
    group.check_keys()


def test_two_empty_disks_do_not_bootstrap_a_second_cluster(group):
    cluster_id = group.get_cluster_id(0)
    group.check_keys()
    group.kill(0, 1, 2)
    group.erase_disk(0)
    group.erase_disk(1)
    group.start(0, 1)
    group.wait_for_log_line(0, WAIT_MESSAGE)
    assert not (group.data_directories[0] / "etcd.pid").exists()
    group.start(2)
    for index in range(3):
        group.wait_for_log_line(index, "accept the loss with")
        assert group.run_etcdctl(index, "get", "x", timeout_seconds=1) is None
    assert not any((directory / "etcd.pid").exists() for directory in group.data_directories[:2])
    group.accept_loss(0, 1)
    group.check_keys()
    assert group.get_cluster_id(0) == cluster_id


@pytest.mark.parametrize("is_second_running", [True, False])
def test_recover_requires_both_coordinators_without_a_log(group, is_second_running):
    def run_recover(*lost_indexes):
        return run_spotps("recover", "--coordinators", group.address_list, "--lost",
                          ",".join(group.addresses[index] for index in lost_indexes), check=False)

    group.check_keys()
    group.kill(0, 1, 2)
    group.erase_disk(0)
    group.erase_disk(1)
    running_indexes = (0, 1, 2) if is_second_running else (0, 2)
    group.start(*running_indexes)
    group.wait_for_log_line(2, "cannot start yet")
    result = run_recover(1)
    assert result.returncode == 1
    assert find_recover_command(result.stderr)[-1] == ",".join(group.addresses[:2])
    assert "is not lost" in run_recover(1, 2).stderr
    assert group.run_etcdctl(2, "get", "x", timeout_seconds=1) is None
    assert "commits may be lost" in run_recover(0, 1).stderr
    group.check_keys(running_indexes)


def test_corrupt_log_is_not_used(group):
    group.check_keys()
    group.kill(0, 1, 2)
    wal_path, = group.data_directories[0].glob("etcd/*/member/wal/*.wal")
    with wal_path.open("r+b") as wal:
        wal.seek(wal.read(1 << 20).index(b"test/1"))
        wal.write(b"T")
    group.start(0, 1, 2)
    group.check_keys()
    assert "is corrupt" in group.processes[0].read_log()


@pytest.mark.parametrize("is_disk_erased", [False, True])
def test_recover_restores_the_quorum_without_a_lost_machine(group, is_disk_erased):
    def run_recover(lost_index):
        return run_spotps("recover", "--coordinators", group.address_list,
                          "--lost", group.addresses[lost_index], check=False)

    assert "is not lost" in run_recover(0).stderr
    group.kill(0)
    group.write_keys(1)
    assert "nothing to recover" in run_recover(0).stderr
    group.kill(1, 2)
    if is_disk_erased:
        group.erase_disk(1)
    group.start(1, 2)
    result = wait_until(lambda: "refused" not in (result := run_recover(0)).stderr and result)
    if is_disk_erased:
        result = run_spotps(*find_recover_command(result.stderr))
    assert result.returncode == 0, result.stderr
    group.check_keys((1, 2))
    group.write_keys(1)
    # The lost machine returns during the next outage, and its stale log must not win.
    group.kill(1, 2)
    group.start(0, 1, 2)
    group.check_keys()


@contextlib.contextmanager
def block_joining_members(monkeypatch, directory):
    """The coordinators that start in this context can run a seed, but cannot join one."""
    script_path = directory / "bin" / "etcd"
    script_path.parent.mkdir(exist_ok=True)
    script_path.write_text('#!/bin/sh\n'
                           'case "$*" in *--initial-cluster=*=existing*) exec sleep 60;; esac\n'
                           f'exec {shutil.which("etcd")} "$@"\n')
    script_path.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{script_path.parent}:{os.environ['PATH']}")
        yield


def start_single_seed(group):
    """Returns the index of the seed, and the other two."""
    group.start(0, 1, 2)
    seed_index, = wait_until(lambda: [index for index, process in enumerate(group.processes)
                                      if "restarting etcd from" in process.read_log()])
    wait_until(lambda: group.run_etcdctl(seed_index, "get", "x", timeout_seconds=1))
    return seed_index, [index for index in range(3) if index != seed_index]


def recover_without(group, lost_index):
    wait_until(lambda: run_spotps("recover", "--coordinators", group.address_list, "--lost",
                                  group.addresses[lost_index], check=False).returncode == 0)


@pytest.mark.parametrize("is_declared_lost", [True, False])
def test_abandoned_seed_does_not_outrank_later_writes(group, tmp_path, monkeypatch,
                                                      is_declared_lost):
    group.check_keys()
    group.kill(2)
    group.write_keys(0)
    group.kill(0, 1)
    with block_joining_members(monkeypatch, tmp_path):
        for _ in range(2):  # Each interrupted recovery raises the seed's term.
            seed_index, other_indexes = start_single_seed(group)
            group.kill(0, 1, 2)
    os.rename(group.data_directories[seed_index], f"{group.data_directories[seed_index]}.old")
    if is_declared_lost:
        group.data_directories[seed_index].mkdir()
        running_indexes = other_indexes
        group.start(*running_indexes)
        recover_without(group, seed_index)
    else:
        running_indexes = [0, 1, 2]
        group.start(*running_indexes)
    group.check_keys(running_indexes)
    group.write_keys(other_indexes[0])
    group.kill(*running_indexes)
    group.restore_disk(seed_index)
    group.start(0, 1, 2)
    group.check_keys()


def test_interrupted_first_start_needs_no_operator(start_spotps, tmp_path, monkeypatch):
    group = CoordinatorGroup(start_spotps, tmp_path)
    with block_joining_members(monkeypatch, tmp_path):
        group.start(0, 1, 2)
    wait_until(lambda: (group.data_directories[1] / "etcd.pid").exists(), "a member is joining")
    cluster_id = group.get_cluster_id(0)
    group.kill(0, 1, 2)
    group.start(0, 1, 2)
    group.check_keys()
    assert group.get_cluster_id(1) == cluster_id


def test_copy_of_a_recovered_disk_waits_beside_two_empty_disks(group):
    def erase_other_disks():
        group.erase_disk(0)
        group.erase_disk(1)

    group.check_keys()
    group.kill(0, 1, 2)
    erase_other_disks()
    group.start(2)
    wait_until(lambda: run_spotps("recover", "--coordinators", group.address_list, "--lost",
                                  ",".join(group.addresses[:2]), check=False).returncode == 0)
    group.save_disk(2)  # Its member is the only voter.
    group.start(0, 1)
    group.wait_for_voters()
    group.write_keys(0)
    group.kill(0, 1, 2)
    group.restore_disk(2)
    erase_other_disks()
    group.start(0, 1, 2)
    group.wait_for_recover_command(0, 1)


def install_blocking_etcd(monkeypatch, directory):
    """Returns a path. While it exists, coordinators can start etcd only to inspect a log."""
    block_path = directory / "block-etcd"
    script_path = directory / "bin" / "etcd"
    script_path.parent.mkdir()
    script_path.write_text('#!/bin/sh\n'
                           'case "$*" in --version|*--force-new-cluster*) ;;\n'
                           f'*) while [ -e {block_path} ]; do sleep 0.05; done;; esac\n'
                           f'exec {shutil.which("etcd")} "$@"\n')
    script_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{script_path.parent}:{os.environ['PATH']}")
    block_path.touch()
    return block_path


@pytest.mark.parametrize("is_declared_lost", [True, False])
def test_recovery_continues_after_the_seed_loses_its_disk(group, tmp_path, monkeypatch,
                                                          is_declared_lost):
    pause_processes([process.pid for process in group.processes])
    group.write_keys(0)  # No other log is then fresher than that of member 0, the seed.
    group.kill(0, 1, 2)
    block_path = install_blocking_etcd(monkeypatch, tmp_path)
    group.start(0, 1, 2)
    wait_until(lambda: all((directory / "etcd" / "seed-term-v1").exists()
                           for directory in group.data_directories[1:]), "the seed is accepted")
    group.kill(0)
    group.erase_disk(0)
    block_path.unlink()
    if is_declared_lost:
        run_spotps("recover", "--coordinators", group.address_list, "--lost", group.addresses[0])
        group.check_keys((1, 2))
    else:
        group.start(0)
        group.check_keys()


@pytest.mark.parametrize("second_index", [1, 2])
def test_second_restart_before_the_first_member_has_rejoined(group, tmp_path, monkeypatch,
                                                             second_index):
    def has_learner():
        members = (group.run_etcdctl(1, "member", "list") or {}).get("members", [])
        return any(member.get("isLearner") for member in members)

    def read_log_tail():
        reply = group.run_etcdctl(0, "get", "spotps/tail", timeout_seconds=0.2) or {}
        return [entry["value"] for entry in reply.get("kvs", [])]

    block_path = install_blocking_etcd(monkeypatch, tmp_path)
    group.kill(0)
    group.start(0)
    wait_until(has_learner, "member 0 is being replaced")
    group.kill(second_index)
    start_time = time.monotonic()
    block_path.unlink()
    group.start(second_index)
    first_tail = wait_until(read_log_tail, "etcd has recovered")
    wait_until(lambda: read_log_tail() not in ([], first_tail), "a coordinator writes")
    assert time.monotonic() - start_time < REASSIGNMENT_DEADLINE_SECONDS
    group.check_keys()


def test_superseded_seed_is_not_joined(group, tmp_path, monkeypatch):
    """A seed is paused and declared lost. Its member resumes as the only one with a quorum."""
    group.check_keys()
    group.kill(0, 1, 2)
    with block_joining_members(monkeypatch, tmp_path):
        seed_index, other_indexes = start_single_seed(group)
    group.signal_machine(seed_index, signal.SIGSTOP)
    group.kill(*other_indexes)
    group.start(*other_indexes)
    recover_without(group, seed_index)
    group.write_keys(other_indexes[0])
    group.kill(*other_indexes)
    os.kill(group.get_etcd_pid(seed_index), signal.SIGCONT)
    wait_until(lambda: group.run_etcdctl(seed_index, "get", "x", timeout_seconds=1))
    group.start(*other_indexes)
    for index in other_indexes:
        group.wait_for_log_line(index, WAIT_MESSAGE)
    group.processes[seed_index].send_signal(signal.SIGCONT)
    group.wait_for_log_line(seed_index, "a later etcd bootstrap was proposed")
    # Its coordinator cannot join, so it restarts without the script.
    group.kill(seed_index)
    group.start(seed_index)
    group.check_keys()


def test_learner_of_a_lost_machine_is_revoked_and_removed(group):
    group.kill(2)
    group.write_keys(0)
    member_ids = {member["name"]: member["ID"]
                  for member in group.run_etcdctl(0, "member", "list")["members"]}
    assert group.run_etcdctl(0, "member", "remove", f"{member_ids[group.addresses[2]]:x}")
    peer_url = "http://" + offset_address(group.addresses[2], ETCD_PEER_PORT_OFFSET)
    # The state after machine 2 was lost while it joined a seed. The pause prevents a rejoin.
    group.processes[1].send_signal(signal.SIGSTOP)
    assert group.run_etcdctl(0, "member", "remove", f"{member_ids[group.addresses[1]]:x}")
    group.kill(1)
    learner = wait_until(lambda: group.run_etcdctl(0, "member", "add", "lost", "--learner",
                                                   "--peer-urls", peer_url))["member"]
    group.start(1)
    group.check_keys((0, 1))
    assert read_values(group, 0, VOTER_KEY_PREFIX + peer_url) == [
        f"joining {learner['ID']} revoked".encode()]
    group.start(2)
    group.check_keys()


def test_revoked_learner_never_registers_although_it_is_promoted(group, tmp_path, monkeypatch):
    def find_learner_id():
        members = (group.run_etcdctl(1, "member", "list") or {}).get("members", [])
        return next((member["ID"] for member in members if member.get("isLearner")), None)

    key = VOTER_KEY_PREFIX + "http://" + offset_address(group.addresses[0], ETCD_PEER_PORT_OFFSET)
    block_path = install_blocking_etcd(monkeypatch, tmp_path)
    group.kill(0)
    group.write_keys(1)
    group.start(0)
    learner_id = wait_until(find_learner_id, "member 0 is being replaced")
    wait_until(lambda: read_values(group, 1, key) == [f"joining {learner_id}".encode()],
               "the learner's record")
    wait_until(lambda: group.run_etcdctl(1, "put", key, f"joining {learner_id} revoked"))
    block_path.unlink()
    assert group.wait_for_voters()[0] != learner_id
    assert f"is removing the etcd member {learner_id:x}" in group.processes[0].read_log()
    group.check_keys()


def test_recover_succeeds_although_a_remaining_coordinator_restarts(group, start_spotps, tmp_path,
                                                                    monkeypatch):
    group.check_keys()
    group.kill(0, 1, 2)
    block_path = install_blocking_etcd(monkeypatch, tmp_path)
    group.start(0, 2)
    for index in (0, 2):
        group.wait_for_log_line(index, WAIT_MESSAGE)
    command = start_spotps("recover", "--coordinators", group.address_list, "--lost",
                           group.addresses[1])
    wait_until(lambda: any("restarting etcd" in group.processes[index].read_log()
                           for index in (0, 2)), "a bootstrap")
    group.kill(2)
    time.sleep(1)  # Prolongs the restart beyond the command's poll interval.
    block_path.unlink()
    group.start(2)
    command.wait_for_success()
    group.check_keys((0, 2))


def test_job_continues_after_kills_during_recovery(start_train):
    """A lost commit would stop the job, because the servers' logs would be longer than etcd's."""
    generator = random.Random(int(os.environ.get("SPOTPS_STRESS_SEED", 1)))
    train = start_train(*make_job_arguments(10**8, compute_time_ms=0), "--restart-delay-ms", 100)
    endpoints = [offset_address(address, ETCD_CLIENT_PORT_OFFSET)
                 for address in train.get_coordinators().split(",")]
    round_unit_count = int(os.environ.get("SPOTPS_STRESS_UNITS", 100))
    committed_count = 0
    for _ in range(int(os.environ.get("SPOTPS_STRESS_ROUNDS", 3))):
        train.wait_until(lambda: all(run_etcdctl(endpoint, *train.get_etcdctl_options(), "get", "x",
                                                 timeout_seconds=1)
                                     for endpoint in endpoints), "three members vote")
        assert train.wait_for_status(bool)["committed_unit_count"] >= committed_count
        committed_count = train.wait_for_commits(round_unit_count)["committed_unit_count"]
        # One disk is lost, as the limit of the guarantee allows.
        index = generator.randrange(3)
        pause_processes([train.get_process(role, index)["pid"] for role in ("coordinator", "etcd")])
        shutil.rmtree(train.get_process("etcd", index)["data_directory"])
        train.signal_process("coordinator", index, signal.SIGKILL)
        for _ in range(generator.randrange(8)):
            time.sleep(generator.choice([0, 0.1, 0.3, 1]) * generator.random())
            entry = generator.choice(train.get_processes(generator.choice(["coordinator", "etcd"])))
            if is_running(entry["pid"]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(entry["pid"], signal.SIGKILL)
    train.wait_for_commits(100)


def test_recovery_continues_without_a_coordinator_that_dies_as_a_learner(group):
    def list_member_directories(index):
        return set(group.data_directories[index].glob("etcd/member-*"))

    group.kill(0, 1, 2)
    previous_directories = [list_member_directories(index) for index in range(3)]
    group.start(0, 1, 2)
    start_order = []
    deadline = time.monotonic() + 60
    while len(start_order) < 2 and time.monotonic() < deadline:
        start_order += [index for index in range(3) if index not in start_order
                        and list_member_directories(index) - previous_directories[index]]
        time.sleep(0.001)
    learner_index = start_order[1]
    group.processes[learner_index].send_signal(signal.SIGKILL)
    [last_index] = {0, 1, 2} - set(start_order)
    wait_until(lambda: group.run_etcdctl(last_index, "get", "x", timeout_seconds=1),
               "the third member joins the seed", timeout_seconds=15)
