"""A real S3 server on loopback, if `minio` is on PATH."""

import contextlib
import http.client
import shutil
import time
from urllib.parse import quote

import pytest

from harness import allocate_port, wait_until
from storage_server import (ACCESS_KEY_ID, REGION, SECRET_ACCESS_KEY, compute_signature,
                            make_environment)

requires_minio = pytest.mark.skipif(shutil.which("minio") is None,
                                    reason="requires the MinIO server on PATH")


class MinioServer:
    """Starts with an empty bucket called "bucket"."""

    def __init__(self, start_process, directory):
        self.host = f"127.0.0.1:{allocate_port()}"
        self.environment = make_environment(f"http://{self.host}", AWS_SESSION_TOKEN="")
        self.start_process = lambda: start_process(
            ["minio", "server", "--address", self.host, "--certs-dir", directory / "certificates",
             directory / "minio"],
            {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
             "MINIO_SITE_REGION": REGION, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
             "MINIO_CALLHOME_ENABLE": "off"})
        self.process = self.start_process()
        wait_until(lambda: self.send_request("PUT", "/bucket")[0] == 200, "the bucket's creation")

    def restart_process(self):
        self.process.kill()
        self.process = self.start_process()

    def send_request(self, method, path, contents=b"", extra_headers=None):
        """Returns the status code, or None without a connection, and the body."""
        headers = {"host": self.host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
                   "x-amz-date": time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())}
        signature = compute_signature(method, quote(path), headers, list(headers))
        headers["authorization"] = \
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{headers['x-amz-date'][:8]}/{REGION}/" \
            f"s3/aws4_request, SignedHeaders={';'.join(headers)}, Signature={signature}"
        with contextlib.closing(http.client.HTTPConnection(self.host, timeout=30)) as connection:
            with contextlib.suppress(ConnectionError):
                connection.request(method, quote(path), contents, headers | (extra_headers or {}))
                response = connection.getresponse()
                return response.status, response.read()
        return None, b""
