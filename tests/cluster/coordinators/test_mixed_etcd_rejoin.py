"""Coordinators with etcd 3.4 rejoin a cluster whose version is 3.5, and lose no write."""

import http.client
import json
import os
import subprocess

import pytest

from coordinator_group import CoordinatorGroup, ETCD_CLIENT_PORT_OFFSET, offset_address
from harness import wait_until
from test_coordinator_recovery import ETCD_35_PATH, start_and_write, wait_for_log_text


@pytest.fixture(autouse=True)
def require_both_etcd_versions():
    if not ETCD_35_PATH.exists() or b": 3.4." not in subprocess.check_output(["etcd", "--version"]):
        pytest.skip("requires etcd 3.4 in PATH, and `tools/unpack-etcd trixie`")


def read_cluster_version(address):
    connection = http.client.HTTPConnection(offset_address(address, ETCD_CLIENT_PORT_OFFSET))
    connection.request("GET", "/version")
    return json.load(connection.getresponse())["etcdcluster"]


def test_earlier_etcd_rejoins_after_an_interrupted_replacement(start_spotps, tmp_path, monkeypatch):
    group = CoordinatorGroup(start_spotps, tmp_path)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{ETCD_35_PATH.parent}:{os.environ['PATH']}")
        group.start(0, 1)
    group.start(2)
    member_id = group.wait_for_voters()[2]
    group.write_keys(0)
    group.kill(2)
    # The first step of a rejoin. The coordinator dies before it adds its new member.
    wait_until(lambda: group.run_etcdctl(0, "member", "remove", f"{member_id:x}"))
    wait_until(lambda: read_cluster_version(group.addresses[0]).startswith("3.5"))

    group.start(2)
    process = group.processes[2]
    wait_until(lambda: group.run_etcdctl(2, "get", "x", timeout_seconds=1)
               or not process.is_running())
    assert process.is_running()
    group.check_keys()


def test_stale_log_does_not_replace_logs_that_need_a_later_etcd(start_spotps, tmp_path,
                                                                monkeypatch):
    group = CoordinatorGroup(start_spotps, tmp_path)
    earlier_etcd_path = os.environ["PATH"]
    monkeypatch.setenv("PATH", f"{ETCD_35_PATH.parent}:{earlier_etcd_path}")
    start_and_write(group)
    wait_until(lambda: read_cluster_version(group.addresses[0]).startswith("3.5"))
    group.kill(2)
    group.write_keys(0)
    group.kill(0, 1)

    group.start(2)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", earlier_etcd_path)
        group.start(0, 1)
    assert wait_for_log_text(group.processes[2], "has joined", "too old to read") != "has joined"
    group.kill(0)
    group.start(0)
    group.check_keys()
