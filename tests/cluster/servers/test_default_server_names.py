"""Servers without --name whose addresses are reused."""

from harness import get_status, wait_until
from server_group import ServerGroup, allocate_address

JOIN_TIMEOUT_SECONDS = 15


def list_server_addresses(group):
    return {server["address"] for server in (get_status(group.address) or {}).get("servers", [])}


def test_new_server_joins_at_the_former_address_of_another(start_process, tmp_path):
    group = ServerGroup(start_process, tmp_path)
    first_address, second_address = allocate_address(), allocate_address()
    for address in (first_address, second_address):
        group.start_servers(["moved"], name=None, address=address)
        wait_until(lambda: address in list_server_addresses(group), f"a server is at {address}")
    group.start_servers(["new"], name=None, address=first_address)
    wait_until(lambda: list_server_addresses(group) == {first_address, second_address},
               "both servers are listed", JOIN_TIMEOUT_SECONDS)
