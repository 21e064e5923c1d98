"""A server reconnects if a frame between it and its only coordinator is corrupt."""

import re

import pytest

from harness import wait_until
from server_group import ServerGroup
from throttling_proxy import ThrottlingProxy

# The frame's prefix, and protocol_version and job_id of Message in src/protocol/messages.proto.
FRAME_START_PATTERN = rb"(?s)(SPS\x01.{8}\x78.\x09.{8})"
BODY_TAGS = {"server_report": bytes([13 << 3 | 2]), "log_update": bytes([14 << 3 | 2])}


@pytest.mark.parametrize("body_name", BODY_TAGS)
def test_server_reconnects_after_a_corrupt_frame(start_process, tmp_path, body_name):
    def corrupt_one_frame(data):
        data, frame_count = re.subn(FRAME_START_PATTERN + BODY_TAGS[body_name], b"\\1\0", data, 1)
        if frame_count > 0:
            proxy.transform_bytes = bytes
        return data

    group = ServerGroup(start_process, tmp_path)
    group.start_servers("a")
    with ThrottlingProxy(group.address.split(":")) as proxy:
        group.start_servers("b", coordinator_address=proxy.address)
        group.start_integer_job(clock_count=30)
        proxy.transform_bytes = corrupt_one_frame
        wait_until(lambda: "is not a message" in group.servers["b"].read_log(), "the warning")
        group.check_job_finishes()
