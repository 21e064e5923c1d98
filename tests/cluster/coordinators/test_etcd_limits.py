"""A job that cannot fit etcd's limits is refused, and leaves the cluster free."""

import pytest

from coordinator_group import run_etcdctl
from harness import allocate_loopback_host, get_status, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments


@pytest.fixture
def start_coordinator(start_process, start_spotps, tmp_path):
    """Starts an etcd and a coordinator that uses it, and returns the coordinator's address."""
    def start(max_request_bytes):
        host = allocate_loopback_host()
        address, client_url = f"{host}:7001", f"http://{host}:7100"
        start_process(["etcd", "--data-dir", tmp_path / "etcd", "--listen-client-urls", client_url,
                       "--advertise-client-urls", client_url, "--listen-peer-urls",
                       f"http://{host}:7101", f"--max-request-bytes={max_request_bytes}"])
        wait_until(lambda: run_etcdctl(client_url, "get", "x"))
        start_spotps("coordinator", "--listen", address, "--coordinators", address,
                     "--etcd-endpoints", f"{host}:7100")
        wait_until(lambda: get_status(address))
        return address
    return start


@pytest.mark.parametrize("table_count, clock_count, expected_error", [
    (1, 10**9, "etcd's quota"), (2000, 1, "--max-request-bytes")])
def test_job_beyond_a_limit_is_refused(start_coordinator, start_spotps, tmp_path, table_count,
                                       clock_count, expected_error):
    address = start_coordinator(max_request_bytes=10_000)
    arguments = ["submit", "--coordinators", address, "--model=custom", "--partitions=8",
                 "--servers=2"]
    tables = [f"--table=table_{index}:int64:1:add" for index in range(table_count)]
    result = run_spotps(*arguments, *tables, "--clocks", clock_count, "--output",
                        tmp_path / "refused", check=False)
    assert result.returncode == 1 and expected_error in result.stderr, result.stderr
    start_spotps(*arguments, tables[0], "--clocks", 10**8, "--output", tmp_path / "accepted")
    wait_until(lambda: (get_status(address) or {}).get("phase") == "running")


# The first map of 512 shards has about 5 KB, and the job's last base state about 10 KB.
@pytest.mark.parametrize("max_request_bytes, expected_exit_code", [(4000, 4), (8000, 0)])
def test_job_with_a_large_shard_map_frees_the_cluster(start_coordinator, start_spotps, tmp_path,
                                                      max_request_bytes, expected_exit_code):
    connection = ["--coordinators", start_coordinator(max_request_bytes)]
    for index in range(3):
        start_spotps("server", *connection, "--listen", f"{allocate_loopback_host()}:7001",
                     "--machine", index, "--data-directory", tmp_path / f"server-{index}")

    def run_job(name, shard_count):
        worker = start_spotps("worker", *connection, "--threads", 2)
        result = run_spotps("submit", *connection, *make_job_arguments(5, compute_time_ms=0),
                            "--shards", shard_count, "--output", tmp_path / name, check=False)
        worker.kill()
        return result

    result = run_job("large", 512)
    assert result.returncode == expected_exit_code, result.stderr
    if expected_exit_code == 0:
        check_job_result(tmp_path / "large", 5)
    else:
        assert "the shard map has" in result.stderr and "--max-request-bytes" in result.stderr
        run_spotps("cancel", *connection)
    assert run_job("small", 6).returncode == 0
    check_job_result(tmp_path / "small", 5)
