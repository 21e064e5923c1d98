"""A loopback HTTP server with range reads, a subset of the S3 API, and injected faults."""

import base64
import gzip
import hashlib
import hmac
import math
import re
import ssl
import sys
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, quote, unquote, urlsplit
from xml.sax.saxutils import escape

ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test/secret+key"
REGION = "eu-west-1"
KEYS_PER_PAGE = 2
SIGNATURE_SCOPES = {"amz": ("AWS4", REGION, "s3"), "goog": ("GOOG4", "auto", "storage")}


def make_environment(endpoint_url, **variables):
    return {"AWS_ENDPOINT_URL_S3": endpoint_url, "AWS_REGION": REGION, "no_proxy": "*",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_SESSION_TOKEN": "token", **variables}


def compute_signature(method, target, headers, signed_names, provider="amz"):
    """Returns the Signature Version 4 of a request, canonicalized as S3 does."""
    url = urlsplit(target)
    query = sorted((quote(name, safe=""), quote(value, safe=""))
                   for name, value in parse_qsl(url.query, keep_blank_values=True))
    canonical_request = "\n".join([
        method, quote(unquote(url.path)), "&".join(map("=".join, query)),
        *(f"{name}:{headers[name].strip()}" for name in signed_names), "",
        ";".join(signed_names), headers[f"x-{provider}-content-sha256"]])
    version, region, service = SIGNATURE_SCOPES[provider]
    date = headers[f"x-{provider}-date"]
    scope = [date[:8], region, service, f"{version.lower()}_request"]
    string_to_sign = "\n".join([f"{version}-HMAC-SHA256", date, "/".join(scope),
                                hashlib.sha256(canonical_request.encode()).hexdigest()])
    key = f"{version}{SECRET_ACCESS_KEY}".encode()
    for message in [*scope, string_to_sign]:
        key = hmac.digest(key, message.encode(), "sha256")
    return key.hex()


def compute_content_md5(body):
    return base64.b64encode(hashlib.md5(body).digest()).decode()


class StorageHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.fault = self.server.select_fault() or self.server.select_request_fault(self)
        url = urlsplit(self.path)
        if self.fault == "disconnect":
            self.close_connection = True
        elif self.fault == "cut_headers":
            self.wfile.write(b"HTTP/1.1 200 OK\r\nServer: mock\r\n")
            self.close_connection = True
        elif isinstance(self.fault, tuple):
            status_code, error_code = self.fault
            self.send_body(status_code, f"<Error><Code>{error_code}</Code></Error>".encode()
                           if error_code else b"no backend")
        elif self.fault == "unavailable":
            self.send_body(503)
        elif self.fault == "request_timeout":
            self.send_body(400, b"<Error><Code>RequestTimeout</Code></Error>")
        elif self.fault == "check_region" and f"/{REGION}/" not in self.headers["Authorization"]:
            self.send_body(301, b"<Error><Code>PermanentRedirect</Code></Error>",
                           {"x-amz-bucket-region": REGION})
        elif self.server.redirect_url:
            self.send_body(307, headers={"Location": self.server.redirect_url + self.path})
        elif self.server.requires_signature and not self.has_valid_signature():
            self.send_body(403, b"<Error><Code>SignatureDoesNotMatch</Code></Error>")
        elif self.server.requires_signature and self.has_expired_token():
            self.server.expired_request_count += 1
            self.send_body(400, b"<Error><Code>ExpiredToken</Code></Error>")
        elif self.fault == "deny":
            self.send_body(403, b"<Error><Code>AccessDenied</Code></Error>")
        elif self.command != "GET":
            with self.server.write_lock:
                self.modify_object(unquote(url.path), dict(parse_qsl(url.query, True)))
        elif "list-type=2" in url.query:
            self.send_listing(url.path, dict(parse_qsl(url.query)))
        elif url.path.startswith("/redirect/"):
            self.send_body(302, headers={"Location": url.path.removeprefix("/redirect")})
        elif unquote(url.path) in self.server.objects:
            self.send_object(*self.server.objects[unquote(url.path)])
        elif self.fault == "deny_absent_key":
            self.send_body(403, b"<Error><Code>AccessDenied</Code></Error>")
        else:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def modify_object(self, path, query):
        body_hash = hashlib.sha256(self.body).hexdigest()
        if self.headers.get("x-amz-content-sha256", body_hash) != body_hash:
            self.send_body(400, b"<Error><Code>XAmzContentSHA256Mismatch</Code></Error>")
        elif self.fault == "object_lock" and self.command == "PUT" and \
                self.headers["Content-MD5"] != compute_content_md5(self.body):
            self.send_body(400, b"<Error><Code>InvalidRequest</Code>"
                                b"<Message>Content-MD5 is required</Message></Error>")
        elif "uploads" in query:
            upload_id = f"{uuid.uuid4()}+/="
            self.server.uploads[upload_id] = {}
            self.send_body(200, f"<Result><UploadId>{upload_id}</UploadId></Result>".encode())
        elif "uploadId" in query:
            self.modify_upload(path, query["uploadId"], query.get("partNumber"))
        elif self.command == "DELETE":
            self.server.objects.pop(path, None)
            self.send_body(204)
        elif self.fault == "reject_conditions" and (
                "If-None-Match" in self.headers or "If-Match" in self.headers):
            self.send_body(501, b"<Error><Code>NotImplemented</Code></Error>")
        elif path in self.server.objects and (self.requires_absent_object() or self.headers[
                "If-Match"] not in (None, self.server.objects[path][1])):
            self.send_body(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        else:
            self.server.put_object(path, self.body)
            self.send_body(200)

    def requires_absent_object(self):
        if self.fault == "cloud_storage":
            return self.headers["x-goog-if-generation-match"] == "0"
        return self.fault != "ignore_conditions" and self.headers["If-None-Match"] == "*"

    def modify_upload(self, path, upload_id, part_number):
        if upload_id not in self.server.uploads:
            self.send_body(404, b"<Error><Code>NoSuchUpload</Code></Error>")
        elif self.command == "PUT":
            self.server.uploads[upload_id][part_number] = self.body
            self.send_body(200, headers={"ETag": f'"{part_number}"'})
        elif self.fault == "late_error":
            self.send_body(200, b"  <Error><Code>InternalError</Code></Error>")
        elif self.fault == "cut_completion":
            self.send_white_space(duration_seconds=0)
        else:
            if self.fault == "slow_completion":
                self.send_white_space(duration_seconds=12)
            parts = self.server.uploads.pop(upload_id)
            if self.command == "POST":
                numbers = re.findall(r"<PartNumber>(\d+)<", self.body.decode())
                self.server.put_object(path, b"".join(parts[number] for number in numbers))
            if self.fault == "slow_completion":
                self.wfile.write(b"<Result/>")
            else:
                self.send_body(200, b"<Result/>")

    def send_white_space(self, duration_seconds):
        self.send_response(200)
        self.send_header("Connection", "close")
        self.end_headers()
        for _ in range(2 * duration_seconds):
            self.wfile.write(b" ")
            time.sleep(0.5)

    def has_expired_token(self):
        token = self.headers["x-amz-security-token"]
        return token and self.server.token_expiration_times.get(token, 0) < time.time()

    def has_valid_signature(self):
        match = re.search(r"SignedHeaders=(.*), ?Signature=(\w+)",
                          self.headers.get("Authorization", ""))
        names = match[1].split(";") if match else []
        if self.fault == "cloud_storage" and "x-goog-if-generation-match" in self.headers:
            return not any(name.lower().startswith("x-amz-") for name in self.headers) and \
                match[2] == compute_signature(self.command, self.path, self.headers, names, "goog")
        return "x-amz-security-token" in names and \
            match[2] == compute_signature(self.command, self.path, self.headers, names)

    def send_body(self, status_code, body=b"", headers=None):
        if self.fault == "drop_response":
            self.close_connection = True
            return
        self.send_response(status_code)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.close_connection = self.fault in ["truncate", "close_connection"]
        prefix_size = len(body) // 2 if self.fault in ["truncate", "slow_body"] else len(body)
        self.wfile.write(body[:prefix_size])
        if self.fault == "slow_body":  # 4 KB/s
            for offset in range(prefix_size, len(body), 400):
                time.sleep(0.1)
                self.wfile.write(body[offset:offset + 400])

    def send_object(self, contents, tag):
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        last = min(last, len(contents) - 1)
        if self.fault == "shorten_range":
            last = min(last, first + 49_999)
        if self.fault == "ignore_range":
            self.send_body(200, contents)
        elif self.fault == "transcode" and self.headers["Accept-Encoding"] != "gzip":
            self.send_body(200, gzip.decompress(contents),
                           {"ETag": f"W/{tag}", "x-goog-stored-content-encoding": "gzip"})
        elif self.fault != "ignore_if_match" and self.headers.get("If-Match", tag) != tag:
            self.send_body(412)
        elif first > last:
            self.send_body(416)
        else:
            headers = {"Content-Range": f"bytes {first}-{last}/{len(contents)}"}
            if tag:
                headers["ETag"] = tag
            if self.fault == "transcode":
                headers |= {"Content-Encoding": "gzip", "x-goog-stored-content-encoding": "gzip"}
            self.send_body(206, contents[first:last + 1], headers)

    def send_listing(self, bucket_path, query):
        previous_path = query.get("continuation-token", "")
        if self.fault == "empty_first_page" and not previous_path:
            self.send_body(200, b"<ListBucketResult><IsTruncated>true</IsTruncated>"
                           b"<NextContinuationToken>/</NextContinuationToken></ListBucketResult>")
            return
        paths = [path for path in sorted(self.server.objects) if path > previous_path
                 and path.startswith(bucket_path + query.get("prefix", ""))]
        body = f"<IsTruncated>{str(len(paths) > KEYS_PER_PAGE).lower()}</IsTruncated>"
        if len(paths) > KEYS_PER_PAGE:
            token = escape(paths[KEYS_PER_PAGE - 1])
            body += f"<NextContinuationToken>{token}</NextContinuationToken>"
        for path in paths[:KEYS_PER_PAGE]:
            contents, tag = self.server.objects[path]
            body += f"<Contents><Key>{escape(path.removeprefix(bucket_path))}</Key>" \
                f"<Size>{len(contents)}</Size><ETag>{escape(tag)}</ETag></Contents>"
        self.send_body(200, f"<ListBucketResult>{body}</ListBucketResult>".encode())


class StorageServer(ThreadingHTTPServer):
    """select_fault() returns None, or the name of the fault to apply to the next request, or the
    status and the S3 error code (None for a gateway's response) with which to refuse it.
    select_request_fault(handler) does the same for a given request, and may block to delay it."""

    request_queue_size = 1024

    def __init__(self, certificate_path=None):
        super().__init__(("127.0.0.1", 0), StorageHandler)
        self.objects = {}
        self.requires_signature = False
        self.redirect_url = None
        self.select_fault = lambda: None
        self.select_request_fault = lambda handler: None
        self.uploads = {}
        self.write_lock = threading.Lock()
        self.token_expiration_times = {"token": math.inf}
        self.expired_request_count = 0
        self.url = f"{'https' if certificate_path else 'http'}://127.0.0.1:{self.server_port}"
        if certificate_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate_path)
            self.socket = context.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        super().__exit__(*arguments)

    def handle_error(self, request, client_address):
        # A client closes the connection of a request that it no longer needs.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)

    def put_object(self, path, contents):
        self.objects[path] = contents, f'"{hashlib.md5(contents).hexdigest()}"'
