"""An OMI agent for tests, which shares no code with the server."""

import socket
import struct

CONNECT, STATUS, DISCONNECT = 1, 2, 3
SET, SET_PIECE, SET_EXTRACT, KILL, INCREMENT = 10, 11, 12, 13, 14
GET, DEFINE, ORDER, QUERY, REVERSE_ORDER, REVERSE_QUERY = 20, 21, 22, 24, 25, 26
LOCK, UNLOCK, UNLOCK_CLIENT, UNLOCK_ALL = 30, 31, 32, 33

# The least and most of: value, subscript, reference, message, requests outstanding.
WIDEST = ((1, 65535), (1, 255), (1, 65535), (64, 65535), (1, 1))


class OmiError(Exception):
    def __init__(self, kind, modifier):
        super().__init__(f"OMI error {kind}, modifier {modifier}")
        self.kind = kind
        self.modifier = modifier


def as_bytes(text):
    return text if isinstance(text, bytes) else str(text).encode("latin-1")


def ss(text):
    return bytes([len(as_bytes(text))]) + as_bytes(text)


def ls(text):
    return struct.pack("<H", len(as_bytes(text))) + as_bytes(text)


def ref(node, environment=""):
    return ls(ls(environment) + b"".join(map(ss, node)))


def message(operation, fields=b"", sequence=1):
    body = ss(struct.pack("<HBHHHH", 1, operation, 0, 0, sequence, sequence ^ 0x5555)) + fields
    return struct.pack("<I", len(body)) + body


def connect_fields(version=(1, 1), limits=WIDEST, name="test"):
    ranges = b"".join(struct.pack("<HH", *pair) for pair in limits)
    return bytes(version) + ranges + b"\1\0" + ss("omi_client.py") + ss(name) + ss("") + ss("") + b"\0"


class Agent:
    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")
        self.sequence = 0
        self.piece = 1 << 20  # Requests are sent this many bytes at a time.

    def close(self):
        self.replies.close()
        self.socket.close()

    def closed_by_server(self):
        return self.replies.read(1) == b""

    def reply(self, sequence):
        body = self.replies.read(struct.unpack("<I", self.replies.read(4))[0])
        size, failed, kind, modifier, status, *numbers = struct.unpack("<BHBHHHH", body[:12])
        assert (size, status, numbers) == (11, 0, [sequence, sequence ^ 0x5555])
        assert failed == (kind != 0)
        if failed:
            assert len(body) == 12
            raise OmiError(kind, modifier)
        return body[12:]

    def call(self, operation, fields=b""):
        self.sequence = self.sequence % 65535 + 1
        request = message(operation, fields, self.sequence)
        for start in range(0, len(request), self.piece):
            self.socket.sendall(request[start:start + self.piece])
        return self.reply(self.sequence)

    def connect(self, **terms):
        """Returns the version and the five agreed limits."""
        return struct.unpack("<BB5H", self.call(CONNECT, connect_fields(**terms))[:12])

    def set(self, node, value):
        self.call(SET, b"\0" + ref(node) + ls(value))

    def set_piece(self, node, value, first, last, delimiter):
        self.call(SET_PIECE, b"\0" + ref(node) + ls(value) + struct.pack("<HH", first, last) + ss(delimiter))

    def set_extract(self, node, value, first, last):
        self.call(SET_EXTRACT, b"\0" + ref(node) + ls(value) + struct.pack("<HH", first, last))

    def kill(self, node):
        self.call(KILL, b"\0" + ref(node))

    def increment(self, node, amount=1):
        return self.call(INCREMENT, b"\0" + ref(node) + ss(amount))[2:]

    def get(self, node):
        fields = self.call(GET, ref(node))
        assert fields[1:] == ls(fields[3:])
        return fields[3:] if fields[0] else None

    def define(self, node):
        return self.call(DEFINE, ref(node))[0]

    def order(self, node, reverse=False):
        fields = self.call(REVERSE_ORDER if reverse else ORDER, ref(node))
        assert fields == ss(fields[1:])
        return fields[1:].decode("latin-1")

    def query(self, node, reverse=False):
        fields = self.call(REVERSE_QUERY if reverse else QUERY, ref(node))
        assert fields == ls(fields[2:])
        parts, rest = [], fields[4:]
        while rest:
            parts.append(rest[1:1 + rest[0]].decode("latin-1"))
            rest = rest[1 + rest[0]:]
        return tuple(parts) or None

    def lock(self, name, client=1):
        return bool(self.call(LOCK, ref(name) + ss(client))[0])

    def unlock(self, name, client=1):
        self.call(UNLOCK, ref(name) + ss(client))
