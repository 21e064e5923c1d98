"""A cluster tolerates faults after a drain, a changed option or an upgrade of etcd."""

import os
import shutil

import pytest

from coordinator_group import CoordinatorGroup
from harness import wait_until
from server_group import ServerGroup


@pytest.fixture
def group(start_spotps, tmp_path):
    return CoordinatorGroup(start_spotps, tmp_path)


def test_job_starts_on_a_drained_server_while_one_machine_is_down(start_process, tmp_path):
    servers = ServerGroup(start_process, tmp_path)
    servers.start_servers("abc")
    servers.start_integer_job()
    assert servers.run_command("drain-server", "c").returncode == 0
    assert servers.run_command("cancel").returncode == 0
    servers.submitter.wait_for_exit()
    servers.worker.wait_for_exit()
    wait_until(lambda: not list(tmp_path.glob("*/job-*")), "the servers end the job")
    servers.kill_servers("a")

    servers.start_command("worker", "--threads", 1)
    servers.start_submitter()
    servers.wait_for_status(lambda status: status["phase"] == "running")
    wait_until(lambda: servers.wait_for_status()["committed_unit_count"] > 0, "a commit",
               timeout_seconds=20)


def test_coordinator_rejoins_with_the_addresses_in_another_order(group):
    group.start(0, 1, 2)
    group.wait_for_voters()
    group.kill(1)
    group.address_list = ",".join(reversed(group.addresses))
    group.start(1)
    read_log = group.processes[1].read_log
    wait_until(lambda: "has joined" in read_log() or "belongs to a cluster" in read_log())
    assert "belongs to a cluster" not in read_log()
    group.wait_for_voters()


def install_etcd_script(path, version):
    """Installs a script that reports version, and otherwise runs the system's etcd."""
    new_path = path.with_suffix(".new")
    new_path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec echo etcd Version: {version}\n'
                        f'exec {shutil.which("etcd")} "$@"\n')
    new_path.chmod(0o755)
    new_path.rename(path)


def test_recovery_uses_the_version_of_the_installed_etcd(group, tmp_path, monkeypatch):
    def start_coordinator(index):
        with monkeypatch.context() as patch:
            patch.setenv("PATH", f"{script_paths[index].parent}:{os.environ['PATH']}")
            group.start(index)

    script_paths = [tmp_path / f"bin-{index}" / "etcd" for index in range(3)]
    for index, path in enumerate(script_paths):
        path.parent.mkdir()
        install_etcd_script(path, "3.4.23")
        start_coordinator(index)
    group.wait_for_voters()
    install_etcd_script(script_paths[0], "3.5.16")
    group.kill(1, 2)
    for index in (1, 2):  # Coordinator 0 then has the freshest log.
        group.erase_disk(index)
        start_coordinator(index)
    group.accept_loss(1, 2)
    assert any("restarting etcd" in process.read_log() for process in group.processes)
    assert "restarting etcd" not in group.processes[0].read_log()
