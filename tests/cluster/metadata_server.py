"""A mock of GCP's metadata service on loopback."""

import contextlib
import http.server
import threading


class GcpMetadataHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"TRUE" if self.server.is_preempted else b"FALSE")


@contextlib.contextmanager
def run_metadata_server():
    with http.server.HTTPServer(("127.0.0.1", 0), GcpMetadataHandler) as server:
        server.is_preempted = False
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        yield server
        server.shutdown()
