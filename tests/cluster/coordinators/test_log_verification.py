"""A log counts as intact only after a complete verification, which may take any time."""

import concurrent.futures
import os
import shutil
import signal
import subprocess
import threading

import pytest

from coordinator_faults import find_database, flip_bit, flush_database, read_values
from coordinator_group import (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, CoordinatorGroup,
                               offset_address, run_etcdctl)
from harness import get_status, pause_processes, wait_until

KEYS_PER_TRANSACTION = 128
LEARNER_TIMEOUT_SECONDS = 5


@pytest.fixture
def group(start_spotps, tmp_path):
    coordinators = CoordinatorGroup(start_spotps, tmp_path)
    coordinators.start(0, 1, 2)
    coordinators.wait_for_voter_files()
    wait_until(lambda: get_status(coordinators.address_list), "the first term")
    coordinators.write_keys(0)
    return coordinators


def install_etcd_script(monkeypatch, directory, commands):
    """Coordinators that start from now on run the shell commands before each etcd."""
    script_path = directory / "bin" / "etcd"
    script_path.parent.mkdir()
    script_path.write_text(f'#!/bin/sh{commands}\nexec {shutil.which("etcd")} "$@"\n')
    script_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{script_path.parent}:{os.environ['PATH']}")


def add_filler_keys(group, transaction_count):
    for transaction in range(transaction_count):
        puts = "".join(f"put filler/{transaction:04}/{index:03} x\n"
                       for index in range(KEYS_PER_TRANSACTION))
        wait_until(lambda: group.run_etcdctl(0, "txn", input_text=f"\n{puts}\n\n"))


def compact_until_stopped(group, index, stop_event):
    while not stop_event.is_set():
        if reply := group.run_etcdctl(index, "put", "counter", 1, timeout_seconds=1):
            group.run_etcdctl(index, "compact", reply["header"]["revision"], timeout_seconds=1,
                              parse_reply=str)


def test_damaged_member_is_replaced_although_compactions_interrupt_its_verification(group):
    add_filler_keys(group, 100)
    pause_processes([process.pid for process in group.processes])
    flush_database(group, 0)
    value = read_values(group, 0, "spotps/log/")[0]
    assert flip_bit(find_database(group, 0), value, len(value) // 2)
    assert read_values(group, 0, "spotps/log/")[0] != value
    for process in group.processes:
        process.send_signal(signal.SIGCONT)
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        compactions = pool.submit(compact_until_stopped, group, 2, stop_event)
        try:
            # Only a standby that starts reads that batch, so the coordinator keeps running.
            os.kill(group.get_etcd_pid(1), signal.SIGKILL)
            wait_until(lambda: all(read_values(group, index, "spotps/log/")[:1] == [value]
                                   for index in range(3)), "three intact copies")
        finally:
            stop_event.set()
        compactions.result()
    group.check_keys()


@pytest.mark.parametrize("has_voter_file", [True, False])
def test_older_directory_does_not_stand_in_for_a_damaged_one(group, tmp_path, has_voter_file):
    group.kill(0)
    older_directory, = group.data_directories[0].glob("etcd/member-*")
    subprocess.run(["cp", "-a", "--sparse=always", older_directory, tmp_path / "older"], check=True)
    group.start(0)
    group.wait_for_log_line(0, "has joined")
    group.kill(2)
    late_key = f"test/{group.acknowledged_count}"
    group.write_keys(0)
    group.kill(0, 1)
    for index in (0, 1):
        wal_path, = group.data_directories[index].glob("etcd/member-*/member/wal/*.wal")
        assert flip_bit(wal_path, late_key.encode(), 0)
    if not has_voter_file:
        max(group.data_directories[0].glob("etcd/member-*/voter")).unlink()
    os.rename(tmp_path / "older", older_directory)
    group.start(0, 1, 2)
    group.wait_for_recover_command(0, 1)


@pytest.mark.parametrize("error, failure_count", [("", 1), ("no space left on device", 3)])
def test_transient_failure_of_an_inspection_does_not_make_a_log_corrupt(
        group, tmp_path, monkeypatch, error, failure_count):
    """On a full disk, etcd may not be able to log its error."""
    group.kill(0, 1, 2)
    group.start(2)
    install_etcd_script(monkeypatch, tmp_path, f"""
case "$*" in *--force-new-cluster*)
  echo >>"${{2#--data-dir=}}-starts"
  [ $(wc -l <"${{2#--data-dir=}}-starts") -gt {failure_count} ] || {{ echo {error}; exit 1; }};;
esac""")
    group.start(0, 1)
    group.check_keys()
    assert any("the latest of 3 logs" in process.read_log() for process in group.processes)


def test_learner_that_was_stopped_before_its_promotion_is_not_corrupt(group, start_process):
    member_id = group.wait_for_voters()[2]
    group.kill(2)
    peer_urls = ["http://" + offset_address(address, ETCD_PEER_PORT_OFFSET)
                 for address in group.addresses]
    client_address = offset_address(group.addresses[2], ETCD_CLIENT_PORT_OFFSET)
    group.write_keys(0)
    assert group.run_etcdctl(0, "member", "remove", f"{member_id:x}")
    wait_until(lambda: group.run_etcdctl(0, "member", "add", "2", "--learner", "--peer-urls",
                                         peer_urls[2]))
    group.write_keys(1)
    voter_path, = group.data_directories[2].glob("etcd/member-*/voter")
    directory = voter_path.parents[1] / "member-00000099-v2"
    learner = start_process([
        "etcd", "--name", "2", "--data-dir", directory, "--initial-cluster-state", "existing",
        "--initial-cluster", ",".join(f"{index}={url}" for index, url in enumerate(peer_urls)),
        "--listen-peer-urls", peer_urls[2], "--initial-advertise-peer-urls", peer_urls[2],
        "--listen-client-urls", f"http://{client_address}", "--advertise-client-urls",
        f"http://{client_address}"])
    wait_until(lambda: run_etcdctl(client_address, "get", "x", "--consistency=s"), "the learner")
    learner.kill()
    shutil.copy(voter_path, directory / "promotion")
    group.kill(0, 1)
    group.start(0, 1, 2)
    group.check_keys()
    assert any("the latest of 3 logs" in process.read_log() for process in group.processes)


def test_learner_that_keeps_receiving_its_log_is_not_removed(group, tmp_path, monkeypatch):
    """The first joining etcd starts only after a file in its directory has grown for long."""
    group.kill(0, 1, 2)
    install_etcd_script(monkeypatch, tmp_path, f"""
case "$*" in *--initial-cluster=*=existing*)
  if mkdir {tmp_path}/has-started; then
    for step in $(seq {10 * (LEARNER_TIMEOUT_SECONDS + 3)}); do
      echo $step >>"${{2#--data-dir=}}/download"; sleep 0.1
    done
  fi;;
esac""")
    group.start(0, 1, 2)
    group.check_keys()
    assert list(tmp_path.glob("coordinator-?/etcd/member-*/download"))
    assert not any("removing the etcd member" in process.read_log() for process in group.processes)
