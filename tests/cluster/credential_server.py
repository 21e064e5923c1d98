"""A loopback mock of IMDSv2, a container's credential agent and STS."""

import json
import threading
import time
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

from storage_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY

METADATA_TOKEN = "metadata-token"
IDENTITY_TOKEN = "identity+token/="
ROLE_ARN = "arn:aws:iam::123456789012:role/trainer"
ROLES_PATH = "/latest/meta-data/iam/security-credentials/"


class CredentialHandler(BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        self.server.request_count += 1

    def send_text(self, status_code, text=""):
        if self.server.injected_responses:
            status_code, text = self.server.injected_responses.pop(0)
        if status_code is None:
            return
        self.send_response(status_code)
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self):
        is_valid = self.path == "/latest/api/token" and \
            "X-aws-ec2-metadata-token-ttl-seconds" in self.headers
        self.send_text(200 if is_valid else 400, METADATA_TOKEN)

    def do_GET(self):
        if self.path == "/container" and self.headers["Authorization"] == IDENTITY_TOKEN:
            self.send_text(200, json.dumps(self.server.issue_credentials("Token")))
        elif self.headers["X-aws-ec2-metadata-token"] != METADATA_TOKEN:
            self.send_text(401)
        elif self.path == ROLES_PATH and self.server.has_role:
            self.send_text(200, "trainer")
        elif self.path == ROLES_PATH + "trainer":
            self.send_text(200, json.dumps(self.server.issue_credentials("Token")))
        else:
            self.send_text(404)

    def do_POST(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        if form != {"Action": "AssumeRoleWithWebIdentity", "Version": "2011-06-15",
                    "RoleArn": ROLE_ARN, "RoleSessionName": "spotps",
                    "WebIdentityToken": IDENTITY_TOKEN}:
            return self.send_text(400, "<ErrorResponse><Error><Code>InvalidIdentityToken</Code>"
                                  "</Error></ErrorResponse>")
        text = "".join(f"<{name}>{value}</{name}>"
                       for name, value in self.server.issue_credentials("SessionToken").items())
        for name in ["Credentials", form["Action"] + "Result", form["Action"] + "Response"]:
            text = f"<{name}>{text}</{name}>"
        self.send_text(200, text)


class CredentialServer(ThreadingHTTPServer):
    """Issues session tokens that storage_server accepts for lifetime_seconds."""

    def __init__(self, storage_server):
        super().__init__(("127.0.0.1", 0), CredentialHandler)
        self.storage_server = storage_server
        self.lifetime_seconds = 3600
        self.has_role = True
        self.injected_responses = []  # (status code, text); status code None disconnects.
        self.request_count = 0
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        super().__exit__(*arguments)

    def issue_credentials(self, token_field_name):
        token = f"token-{time.monotonic_ns()}"
        expiration_time = time.time() + self.lifetime_seconds
        self.storage_server.token_expiration_times[token] = expiration_time
        return {"AccessKeyId": ACCESS_KEY_ID, "SecretAccessKey": SECRET_ACCESS_KEY,
                token_field_name: token, "Expiration": datetime.fromtimestamp(
                    expiration_time, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")}

    def make_instance_environment(self):
        """Returns the variables of an instance whose metadata service is this mock."""
        return {"AWS_ACCESS_KEY_ID": "", "AWS_EC2_METADATA_SERVICE_ENDPOINT": self.url,
                "AWS_EC2_METADATA_DISABLED": "false"}
