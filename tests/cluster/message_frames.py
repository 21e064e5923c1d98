"""Encodes and inspects plaintext frames, for faults that depend on the type of a message."""

import socket
import struct

FRAME_MAGIC = b"SPS\x01"
PROTOCOL_VERSION = 6
# Field numbers of Message, and actions of ControlRequest, in src/protocol/messages.proto.
JOB_ID, REFUSAL, SHARD_COPY_REQUEST, STATUS_REQUEST = 1, 4, 19, 23
UPLOAD_REQUEST, CONTROL_REQUEST = 60, 40
CHUNK_REQUEST = 66
PAUSE, RESUME = 1, 2


def encode_frame(field_number, body=b"", job_id=0, version=PROTOCOL_VERSION):
    tag = field_number << 3 | 2
    header = struct.pack("<BBBQ", 15 << 3, version, JOB_ID << 3 | 1, job_id) + bytes(
        [tag] if tag < 128 else [tag & 127 | 128, tag >> 7]) + bytes([len(body)]) + body
    return FRAME_MAGIC + struct.pack("<II", len(header), 0) + header


def send_control_requests(address, job_id, *actions):
    """Sends all requests in one packet, and returns once the first is answered."""
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(b"".join(
            encode_frame(CONTROL_REQUEST, bytes([1 << 3, action]) + b"\x12\x04test", int(job_id))
            for action in actions))
        assert connection.recv(1)


def list_field_numbers(data):
    """Returns the fields of the message at the start of data; none if no whole one is there."""
    if not data.startswith(FRAME_MAGIC) or len(data) < 12:
        return set()
    end = 12 + struct.unpack_from("<I", data, 4)[0]
    offset, numbers = 12, set()

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            value |= (data[offset] & 127) << shift
            offset, shift = offset + 1, shift + 7
            if data[offset - 1] < 128:
                return value

    while offset < end <= len(data):
        number, wire_type = divmod(read_varint(), 8)
        numbers.add(number)
        size = {1: 8, 5: 4}.get(wire_type) or read_varint()
        offset += size if wire_type else 0
    return numbers
