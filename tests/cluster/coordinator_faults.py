"""Faults of coordinators: a damaged etcd database, and a request that arrives late."""

import base64
import contextlib
import select
import socket
import socketserver
import threading

from coordinator_group import (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET,
                               MEMBERSHIP_PORT_OFFSET, offset_address)
from harness import wait_until

LISTEN_PORT_OFFSET = 100


def read_values(group, index, prefix):
    """Returns the values below prefix in a member's local state, in key order."""
    reply = group.run_etcdctl(index, "get", "--prefix", prefix, "--consistency=s") or {}
    return [base64.b64decode(entry["value"]) for entry in reply.get("kvs", [])]


def find_database(group, index):
    return max(group.data_directories[index].glob("etcd/member-*/member/snap/db"))


def flush_database(group, index):
    """Returns when a member's database file has every applied write, so that etcd restores no value
    from its memory or its WAL."""
    wait_until(lambda: group.run_etcdctl(index, "defrag", parse_reply=str) is not None,
               f"member {index} has rewritten its database")


def flip_bit(database_path, value, value_offset):
    """Damages every copy of value in the file, and returns whether there was one."""
    contents = database_path.read_bytes()
    with database_path.open("r+b") as database:
        offset = contents.find(value)
        while offset >= 0:
            database.seek(offset + value_offset)
            database.write(bytes([value[value_offset] ^ 2]))
            offset = contents.find(value, offset + 1)
    return value in contents


def split_address(address):
    host, port = address.split(":")
    return host, int(port)


class ForwardingHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as target:
            peers = {self.request: target, target: self.request}
            for peer in peers:
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    data = source.recv(1 << 20)
                    if not data or (source is self.request
                                    and self.server.hold_request(target, data)):
                        return
                    peers[source].sendall(data)


class ForwardingServer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    allow_reuse_address = True
    request_queue_size = 128


class DelayingProxy:
    """Forwards the coordinators' addresses to their ports plus LISTEN_PORT_OFFSET."""

    def __init__(self, addresses):
        self.marker = None  # The next etcd request with these bytes is held, and its client fails.
        self.held_requests = []
        self._servers = []
        for address in addresses:
            for offset in (0, ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET,
                           MEMBERSHIP_PORT_OFFSET):
                server = ForwardingServer(split_address(offset_address(address, offset)),
                                          ForwardingHandler)
                server.target = split_address(offset_address(address, offset + LISTEN_PORT_OFFSET))
                server.hold_request = (self._hold_request if offset == ETCD_CLIENT_PORT_OFFSET
                                       else lambda target, data: False)
                threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
                self._servers.append(server)

    def _hold_request(self, target, data):
        marker = self.marker
        if not marker or marker not in data:
            return False
        self.marker = None
        self.held_requests.append((target.dup(), data))
        return True

    def deliver_requests(self):
        """Sends each held request, and waits for its reply or the end of its connection."""
        while self.held_requests:
            target, data = self.held_requests.pop()
            with target, contextlib.suppress(OSError):
                target.sendall(data)
                target.settimeout(2)
                while (reply := target.recv(1 << 20)) and b"\x01\x05\x00\x00\x00" not in reply:
                    pass  # Those bytes are in the header of an HTTP/2 frame that ends a stream.

    def close(self):
        for server in self._servers:
            server.shutdown()
            server.server_close()
