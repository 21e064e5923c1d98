"""A DNS query without an answer delays only the connections to its own name."""

import pytest

from harness import SPOTPS_BINARY, allocate_loopback_host, get_status, run_spotps, wait_until
from integer_job import make_integer_arguments

MAX_START_FAILURE_COUNT = 8


def test_failover_while_the_dead_coordinators_name_gets_no_answer(start_process, start_spotps,
                                                                  tmp_path, monkeypatch):
    etcd_host = allocate_loopback_host()
    start_process(["etcd", "--data-dir", tmp_path / "etcd",
                   "--listen-client-urls", f"http://{etcd_host}:7001",
                   "--advertise-client-urls", f"http://{etcd_host}:7001",
                   "--listen-peer-urls", f"http://{etcd_host}:7002"])
    monkeypatch.setenv("LD_PRELOAD", str(SPOTPS_BINARY.parent / "libdns_faults.so"))
    monkeypatch.setenv("DNS_FAULT_DIRECTORY", str(tmp_path))
    assert (SPOTPS_BINARY.parent / "libdns_faults.so").exists()
    credentials = tmp_path / "credentials"
    run_spotps("init", "--output", credentials)
    addresses = [f"{allocate_loopback_host()}.test:7001" for _ in range(3)]

    def start_role(command, role, *arguments):
        return start_spotps(command, "--coordinators", ",".join(addresses), "--credentials",
                            credentials / role, *arguments)

    def wait_for_units(unit_count, **options):
        def find_status():
            status = get_status(",".join(addresses), "--credentials", credentials / "operator")
            return status and status["committed_unit_count"] >= unit_count and status
        return wait_until(find_status, f"{unit_count} committed units", **options)

    coordinators = {address: start_role("coordinator", "coordinator", "--listen", address,
                                        "--etcd-endpoints", f"{etcd_host}:7001")
                    for address in addresses}
    for index in range(2):
        start_role("server", "server", "--machine", index, "--listen",
                   f"{allocate_loopback_host()}.test:7001", "--data-directory",
                   tmp_path / f"server-{index}")
    start_role("worker", "worker")
    start_role("submit", "operator", *make_integer_arguments(4, 10_000), "--servers", 2,
               "--workers", 1, "--compute-time-ms", 20, "--output", tmp_path / "out")
    status = wait_for_units(10)

    (tmp_path / status["active_coordinator"].partition(":")[0]).touch()
    coordinators[status["active_coordinator"]].kill()
    status = wait_for_units(status["committed_unit_count"] + 100, timeout_seconds=30)
    assert [server["state"] for server in status["servers"]] == ["live", "live"]


@pytest.fixture
def stopped_coordinator(start_spotps, tmp_path, monkeypatch):
    """Returns functions that start the third of three named coordinators, and check its member."""
    monkeypatch.setenv("LD_PRELOAD", str(SPOTPS_BINARY.parent / "libdns_faults.so"))
    monkeypatch.setenv("DNS_FAULT_DIRECTORY", str(tmp_path))
    credentials = tmp_path / "credentials"
    run_spotps("init", "--output", credentials)
    addresses = [f"{allocate_loopback_host()}.test:7001" for _ in range(3)]

    def start_coordinator(address):
        return start_spotps("coordinator", "--coordinators", ",".join(addresses), "--listen",
                            address, "--credentials", credentials / "coordinator",
                            "--data-directory", tmp_path / address.partition(".test")[0])

    def is_member_ready(address):
        return run_spotps("ready", "--coordinators", ",".join(addresses), "--etcd-member", address,
                          "--credentials", credentials / "operator", check=False).returncode == 0

    coordinators = list(map(start_coordinator, addresses))
    wait_until(lambda: all(map(is_member_ready, addresses)), "three voters")
    coordinators[2].kill()
    return lambda: start_coordinator(addresses[2]), lambda: is_member_ready(addresses[2])


@pytest.mark.xfail(strict=False, reason="etcd's timeout for a peer includes the lookup")
def test_coordinator_rejoins_although_every_lookup_is_slow(stopped_coordinator, monkeypatch):
    start_coordinator, is_member_ready = stopped_coordinator
    monkeypatch.setenv("DNS_ETCD_DELAY_MS", "2500")
    start_coordinator()
    wait_until(is_member_ready, "the member rejoins", timeout_seconds=25)


def test_coordinator_rejoins_once_lookups_succeed_again(stopped_coordinator, tmp_path):
    start_coordinator, is_member_ready = stopped_coordinator
    (tmp_path / "etcd-failure").touch()
    coordinator = start_coordinator()
    wait_until(lambda: not coordinator.is_running()
               or coordinator.read_log().count("cannot start the etcd member")
               >= MAX_START_FAILURE_COUNT, "an exit or repeated failures")
    assert coordinator.is_running(), coordinator.read_log()
    (tmp_path / "etcd-failure").unlink()
    wait_until(is_member_ready, "the member rejoins")


def test_recovery_continues_without_a_member_whose_lookups_fail(start_spotps, tmp_path,
                                                                monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(SPOTPS_BINARY.parent / "libdns_faults.so"))
    monkeypatch.setenv("DNS_FAULT_DIRECTORY", str(tmp_path))
    credentials = tmp_path / "credentials"
    run_spotps("init", "--output", credentials)
    host = allocate_loopback_host()
    addresses = [f"{host}.test:{port}" for port in (7001, 7002, 7003)]
    failing_index = 0

    def start_coordinator(index):
        directory = tmp_path / f"coordinator-{index}"
        return start_spotps("coordinator", "--coordinators", ",".join(addresses), "--listen",
                            addresses[index], "--credentials", credentials / "coordinator",
                            "--data-directory", directory,
                            environment={"DNS_FAULT_DIRECTORY": str(directory)})

    def is_member_ready(address):
        return run_spotps("ready", "--coordinators", ",".join(addresses), "--etcd-member", address,
                          "--credentials", credentials / "operator", check=False).returncode == 0

    coordinators = list(map(start_coordinator, range(3)))
    wait_until(lambda: all(map(is_member_ready, addresses)), "three voters")
    coordinators[failing_index].kill()
    (tmp_path / f"coordinator-{failing_index}" / "etcd-failure").touch()
    failing_coordinator = start_coordinator(failing_index)
    wait_until(lambda: "cannot start the etcd member" in failing_coordinator.read_log())
    healthy_addresses = set(addresses) - {addresses[failing_index]}
    coordinators[failing_index] = failing_coordinator
    for indexes in ([1], [0, 1, 2], [0, 1, 2]):  # The two joiners race for the learner's slot.
        for index in indexes:
            coordinators[index].kill()
        for index in indexes:
            coordinators[index] = start_coordinator(index)
        wait_until(lambda: all(map(is_member_ready, healthy_addresses)), "two healthy voters",
                   timeout_seconds=20)
