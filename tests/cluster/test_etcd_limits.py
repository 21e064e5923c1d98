"""A job that cannot fit etcd's limits is refused, and leaves the cluster free."""

import pytest

from coordinator_group import run_etcdctl
from harness import allocate_loopback_host, get_status, run_spotps, wait_until


@pytest.mark.parametrize("table_count, clock_count, expected_error", [
    (1, 10**9, "etcd's quota"), (2000, 1, "--max-request-bytes")])
def test_job_beyond_a_limit_is_refused(start_process, start_spotps, tmp_path, table_count,
                                       clock_count, expected_error):
    host = allocate_loopback_host()
    address, client_url = f"{host}:7001", f"http://{host}:7100"
    start_process(["etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", client_url,
                   "--advertise-client-urls", client_url, "--listen-peer-urls",
                   f"http://{host}:7101", "--max-request-bytes=10000"])
    wait_until(lambda: run_etcdctl(client_url, "get", "x"))
    start_spotps("coordinator", "--listen", address, "--coordinators", address, "--etcd-endpoints",
                 f"{host}:7100")
    wait_until(lambda: get_status(address))
    arguments = ["submit", "--coordinators", address, "--model=custom", "--partitions=8",
                 "--servers=2"]
    tables = [f"--table=table_{index}:int64:1:add" for index in range(table_count)]
    result = run_spotps(*arguments, *tables, "--clocks", clock_count, "--output",
                        tmp_path / "refused", check=False)
    assert result.returncode == 1 and expected_error in result.stderr, result.stderr
    start_spotps(*arguments, tables[0], "--clocks", 10**8, "--output", tmp_path / "accepted")
    wait_until(lambda: (get_status(address) or {}).get("phase") == "running")
