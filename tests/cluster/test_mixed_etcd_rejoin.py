"""The last coordinator with etcd 3.4 rejoins during a rolling upgrade to etcd 3.5."""

import http.client
import json
import os
import subprocess

import pytest

from coordinator_group import CoordinatorGroup, ETCD_CLIENT_PORT_OFFSET, offset_address
from harness import wait_until
from test_coordinator_recovery import ETCD_35_PATH


def read_cluster_version(address):
    connection = http.client.HTTPConnection(offset_address(address, ETCD_CLIENT_PORT_OFFSET))
    connection.request("GET", "/version")
    return json.load(connection.getresponse())["etcdcluster"]


def test_earlier_etcd_rejoins_after_an_interrupted_replacement(start_spotps, tmp_path, monkeypatch):
    if not ETCD_35_PATH.exists() or b": 3.4." not in subprocess.check_output(["etcd", "--version"]):
        pytest.skip("requires etcd 3.4 in PATH, and `tools/unpack-etcd trixie`")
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
