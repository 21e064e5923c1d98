"""An existing etcd whose release can lose acknowledged writes is never used."""

import re

from coordinator_group import run_etcdctl
from harness import allocate_loopback_host, allocate_port, run_spotps, wait_until
from throttling_proxy import ThrottlingProxy

REFUSAL = "has version 3.4.20, which can lose acknowledged writes"


def test_existing_etcd_of_an_unsafe_version_is_refused(start_process, start_spotps, tmp_path):
    port = allocate_port()
    client_url = f"http://127.0.0.1:{port}"
    address = f"{allocate_loopback_host()}:7001"
    with ThrottlingProxy(("127.0.0.1", port)) as proxy:
        proxy.transform_bytes = lambda data: re.sub(rb"\x063\.\d\.\d\d", b"\x063.4.20", data)
        command = ["coordinator", "--listen", address, "--coordinators", address,
                   "--etcd-endpoints", proxy.address]
        early_coordinator = start_spotps(*command)
        wait_until(lambda: "listens" in early_coordinator.read_log())
        start_process(["etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", client_url,
                       "--advertise-client-urls", client_url,
                       "--listen-peer-urls", f"http://{allocate_loopback_host()}:7001"])
        wait_until(lambda: run_etcdctl(client_url, "put", "other", "value"))

        def count_keys():
            return run_etcdctl(client_url, "get", "--prefix", "")["count"]
        wait_until(lambda: REFUSAL in early_coordinator.read_log() or count_keys() > 1)
        assert count_keys() == 1
        early_coordinator.kill()
        result = run_spotps(*command, check=False)
    assert result.returncode == 1 and REFUSAL in result.stderr
