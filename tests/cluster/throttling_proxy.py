"""A loopback TCP proxy with a bandwidth limit that can change while it runs."""

import contextlib
import math
import select
import socket
import socketserver
import threading
import time


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as target:
            peers = {self.request: target, target: self.request}
            for peer in peers:
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    data = source.recv(16384)
                    if not data:
                        return
                    with self.server.link_lock:
                        time.sleep(len(data) / self.server.bytes_per_second)
                    peers[source].sendall(self.server.transform_bytes(data))


class ThrottlingProxy(socketserver.ThreadingTCPServer):
    """All connections and both directions share bytes_per_second."""

    daemon_threads = True

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target = target
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.bytes_per_second = math.inf
        self.transform_bytes = bytes
        self.link_lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        super().__exit__(*arguments)
