"""A recovery of the coordinators trusts no foreign, damaged or superseded log, and no late
request."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from coordinator_faults import (DelayingProxy, LISTEN_PORT_OFFSET, find_database, flip_bit,
                                flush_database, read_values)
from coordinator_group import SEED_KEY, CoordinatorGroup, offset_address, run_etcdctl
from harness import (allocate_loopback_host, get_status, is_running, pause_processes, run_spotps,
                     wait_until)
from integer_job import make_job_arguments

ETCD_35_PATH = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"),
                    "spotps", "etcd-trixie", "etcd")


@pytest.fixture
def group(start_spotps, tmp_path):
    return CoordinatorGroup(start_spotps, tmp_path)


def start_and_write(group):
    group.start(0, 1, 2)
    group.wait_for_voters()
    group.write_keys(0)


def list_directories(group, index, pattern="member-*"):
    return sorted(path.name for path in (group.data_directories[index] / "etcd").glob(pattern))


def wait_for_log_text(process, *texts):
    """Returns the first of texts that the log has."""
    return wait_until(lambda: next((text for text in texts if text in process.read_log()), None))


def recover_without(group, *lost_indexes):
    lost_addresses = ",".join(group.addresses[index] for index in lost_indexes)
    wait_until(lambda: run_spotps("recover", "--coordinators", group.address_list, "--lost",
                                  lost_addresses, check=False).returncode == 0)


def test_other_cluster_at_a_peer_address_is_not_joined(group, start_spotps, tmp_path):
    start_and_write(group)
    group.kill(0, 1, 2)
    directories = list_directories(group, 0)
    other = start_spotps("coordinator", "--listen", group.addresses[2], "--coordinators",
                         group.addresses[2], "--data-directory", tmp_path / "other")
    wait_for_log_text(other, "active in term 1")
    group.start(0)
    text = wait_for_log_text(group.processes[0], "has joined", "belongs to a cluster that has")
    assert text != "has joined" and list_directories(group, 0) == directories
    other.kill()
    group.start(1, 2)
    group.check_keys()


def test_foreign_disk_waits_and_keeps_its_log(group):
    start_and_write(group)
    group.kill(0, 1, 2)
    os.rename(group.data_directories[2], f"{group.data_directories[2]}.old")
    group.erase_disk(0)
    group.erase_disk(1)
    group.acknowledged_count = 0
    start_and_write(group)
    group.kill(2)
    group.write_keys(0)
    group.restore_disk(2)
    directories = list_directories(group, 2)
    group.start(2)
    text = wait_for_log_text(group.processes[2], "has joined", "with an empty directory")
    assert text != "has joined" and list_directories(group, 2) == directories
    group.write_keys(0)
    group.kill(2)
    group.erase_disk(2)
    group.start(2)
    group.check_keys()


def test_late_import_does_not_overwrite_later_writes(group):
    def start_behind_proxy():
        for index, address in enumerate(group.addresses):
            group.start(index, listen_address=offset_address(address, LISTEN_PORT_OFFSET))
        group.wait_for_voters()

    with contextlib.closing(DelayingProxy(group.addresses)) as proxy:
        start_behind_proxy()
        wait_until(lambda: group.run_etcdctl(0, "put", "delayed-key", "old"))
        group.write_keys(0)
        group.kill(0, 1, 2)
        proxy.marker = b"delayed-key"
        start_behind_proxy()
        assert proxy.held_requests
        wait_until(lambda: group.run_etcdctl(0, "put", "delayed-key", "new"))
        wait_until(lambda: all(read_values(group, index, "delayed-key") == [b"new"]
                               for index in range(3)))
        proxy.deliver_requests()
        assert not any(read_values(group, index, "delayed-key") == [b"old"] for index in range(3))
        group.write_keys(0)
        assert read_values(group, 0, "delayed-key") == [b"new"]


def test_replaced_machine_does_not_remove_its_replacement(group, start_spotps, tmp_path):
    start_and_write(group)
    member_ids = group.wait_for_voters()
    former = start_spotps("coordinator", "--listen",
                          offset_address(group.addresses[2], LISTEN_PORT_OFFSET), "--advertise",
                          group.addresses[2], "--coordinators", group.address_list,
                          "--data-directory", tmp_path / "former")
    wait_until(lambda: "leads to another coordinator" in former.read_log()
               or (tmp_path / "former" / "etcd.pid").exists())
    former.kill()
    assert group.wait_for_voters() == member_ids


def prepare_stored_value(group, start_spotps, tmp_path, index, prefix):
    """Submits a job and pauses the coordinators. Returns the first value below prefix, which is
    then in one member's database file."""
    submitter = start_spotps("submit", "--coordinators", group.address_list,
                             *make_job_arguments(5), "--output", tmp_path / "out")
    wait_until(lambda: (get_status(group.address_list) or {}).get("phase") == "running")
    submitter.kill()
    term = get_status(group.address_list)["term"]
    active_index = group.addresses.index(get_status(group.address_list)["active_coordinator"])
    group.kill(active_index)  # The next term's record is a batch after the base state.
    group.write_keys((active_index + 1) % 3)
    group.start(active_index)
    group.wait_for_voter_files()
    wait_until(lambda: (get_status(group.address_list) or {}).get("term", 0) > term)
    pause_processes([process.pid for process in group.processes])
    group.write_keys(index)  # No other log is then fresher.
    flush_database(group, index)
    return read_values(group, index, prefix)[0]


@pytest.mark.parametrize("prefix", ["spotps/log/", "spotps/base"])
def test_damaged_database_is_not_the_seed(group, start_spotps, tmp_path, prefix):
    start_and_write(group)
    value = prepare_stored_value(group, start_spotps, tmp_path, 0, prefix)
    group.kill(0, 1, 2)
    assert flip_bit(find_database(group, 0), value, len(value) // 2)
    group.start(0, 1, 2)
    assert wait_until(lambda: read_values(group, 1, prefix))[0] == value
    group.check_keys()
    assert "is corrupt" in group.processes[0].read_log()


@pytest.mark.parametrize("erases_disks", [False, True])
def test_stale_log_does_not_replace_two_damaged_logs(group, erases_disks):
    start_and_write(group)
    group.check_keys()
    stale_count = group.acknowledged_count
    wait_until(lambda: get_status(group.address_list))
    group.kill(2)
    group.write_keys(0)
    group.kill(0, 1)
    for index in (0, 1):
        wal_path, = group.data_directories[index].glob("etcd/*/member/wal/*.wal")
        assert flip_bit(wal_path, f"test/{stale_count}".encode(), 0)
    directories = [list_directories(group, index) for index in (0, 1)]
    group.start(0, 1, 2)
    text = wait_for_log_text(group.processes[0], "has joined", "may lack acknowledged commits")
    assert text != "has joined"
    assert [list_directories(group, index) for index in (0, 1)] == directories
    if erases_disks:
        group.kill(0, 1)
        group.erase_disk(0)
        group.erase_disk(1)
        group.start(0, 1)
    group.accept_loss(0, 1)
    group.acknowledged_count = stale_count
    group.check_keys()
    for index in () if erases_disks else (0, 1):
        wait_until(lambda: list_directories(group, index, "retained-member-*"), "a retained log")


def test_member_with_a_damaged_database_is_replaced_when_another_joins(group, start_spotps,
                                                                       tmp_path):
    start_and_write(group)
    value = prepare_stored_value(group, start_spotps, tmp_path, 0, "spotps/base")
    assert flip_bit(find_database(group, 0), value, len(value) // 2)
    assert read_values(group, 0, "spotps/base") != [value]
    for process in group.processes:
        process.send_signal(signal.SIGCONT)
    group.kill(1)
    group.start(1)
    wait_until(lambda: read_values(group, 0, "spotps/base") == [value])
    group.check_keys()


def test_discarded_log_does_not_outrank_a_recovery_from_one_disk(group):
    start_and_write(group)
    group.check_keys()
    kept_count = group.acknowledged_count
    group.kill(0, 1, 2)
    group.start(0, 1)
    recover_without(group, 2)
    group.write_keys(0, count=30)
    group.kill(0, 1)
    group.acknowledged_count = kept_count
    group.erase_disk(0)
    group.start(2)
    recover_without(group, 0, 1)
    group.start(0)
    group.wait_for_voters((0, 2))
    group.write_keys(0)
    group.kill(0, 2)
    group.start(0, 1, 2)
    text = wait_for_log_text(group.processes[2], "has joined", "logs have diverged")
    assert text != "has joined"
    group.kill(1)
    group.erase_disk(1)
    group.start(1)
    group.check_keys()


def test_two_hung_members_are_replaced(group):
    start_and_write(group)
    hung_pids = [group.get_etcd_pid(index) for index in (0, 1)]
    pause_processes(hung_pids)
    wait_until(lambda: not any(map(is_running, hung_pids)), "the members are replaced")
    group.check_keys()


def restart_and_write(group):
    group.kill(0, 1, 2)
    start_and_write(group)
    wait_until(lambda: get_status(group.address_list))


def test_disk_from_before_a_restore_does_not_outrank_later_writes(group, tmp_path):
    start_and_write(group)
    group.check_keys()
    backup_count = group.acknowledged_count
    for index in range(3):
        group.save_disk(index)
    restart_and_write(group)
    restart_and_write(group)
    group.kill(0, 1, 2)
    shutil.copytree(group.data_directories[2], tmp_path / "discarded", copy_function=os.link)
    for index in range(3):
        group.restore_disk(index)
    group.acknowledged_count = backup_count
    start_and_write(group)
    wait_until(lambda: get_status(group.address_list))
    group.kill(0, 1, 2)
    group.erase_disk(2)
    os.rename(tmp_path / "discarded", group.data_directories[2])
    group.start(0, 1, 2)
    text = wait_for_log_text(group.processes[0], "has joined", "logs have diverged")
    assert text != "has joined"
    group.kill(2)
    group.erase_disk(2)
    group.start(2)
    group.check_keys()


def test_seed_has_the_earliest_etcd_version(group, tmp_path, monkeypatch):
    """Coordinator 0 has the only log. It runs etcd 3.5 if `tools/unpack-etcd trixie` has run."""
    start_and_write(group)
    large_value = "x" * 100_000
    for index in range(15):  # More than one page of the transfer.
        wait_until(lambda: group.run_etcdctl(0, "put", f"large/{index}", large_value))
    group.write_keys(0)
    group.kill(0, 1, 2)
    group.erase_disk(1)
    group.erase_disk(2)
    for index, version in enumerate(["3.5.16", "3.4.23", "3.4.23"]):
        program = ETCD_35_PATH if index == 0 and ETCD_35_PATH.exists() else shutil.which("etcd")
        script_path = tmp_path / f"bin-{index}" / "etcd"
        script_path.parent.mkdir()
        script_path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec echo etcd Version: '
                               f'{version}\nexec {program} "$@"\n')
        script_path.chmod(0o755)
        with monkeypatch.context() as patch:
            patch.setenv("PATH", f"{script_path.parent}:{os.environ['PATH']}")
            group.start(index)
    group.accept_loss(1, 2)
    assert any("restarting etcd" in process.read_log() for process in group.processes)
    assert "restarting etcd" not in group.processes[0].read_log()
    group.check_keys()
    assert read_values(group, 2, "large/") == [large_value.encode()] * 15


def test_keys_of_a_nested_prefix_are_ignored(start_process, start_spotps, tmp_path):
    host = allocate_loopback_host()
    client_url = f"http://{host}:7100"
    start_process(["etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", client_url,
                   "--advertise-client-urls", client_url, "--listen-peer-urls",
                   f"http://{host}:7101"])
    wait_until(lambda: run_etcdctl(client_url, "get", "x"))
    for port, prefix in enumerate(["spotps/staging/", "spotps/log/", "spotps/"], 7001):
        address = f"{host}:{port}"
        for term in (1, 2):
            coordinator = start_spotps("coordinator", "--listen", address, "--coordinators",
                                       address, "--etcd-endpoints", f"{host}:7100",
                                       "--etcd-key-prefix", prefix)
            wait_until(lambda: "active in" in coordinator.read_log()
                       or not coordinator.is_running())
            assert f"active in term {term}" in coordinator.read_log()
            coordinator.kill()


def test_upgraded_log_that_an_earlier_release_has_copied_does_not_diverge(group):
    start_and_write(group)
    wait_until(lambda: get_status(group.address_list), "the first term")
    group.write_keys(2)
    group.kill(2)
    # The seed record as release 0.3.0 writes it before it refuses the log.
    seed_record = f"{group.get_cluster_id(0)} 1"
    wait_until(lambda: group.run_etcdctl(0, "put", SEED_KEY, seed_record))
    group.write_keys(0)
    group.kill(0, 1)
    group.start(0, 1, 2)
    wait_until(lambda: get_status(group.address_list, "--timeout-seconds", 2),
               "an active coordinator", timeout_seconds=60)
    group.check_keys()
