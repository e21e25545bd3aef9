"""Times each primitive through OMI. Requests are built beforehand, so little of the time is Python's."""

import itertools
import os
import socket
import statistics
import struct
import time
from collections.abc import Sequence

VALUE = b"v" * 40
CHART = range(1, 201)
BIG = range(1, 100_001)
CONNECT, DISCONNECT, SET, KILL, INCREMENT, GET, DEFINE, ORDER, QUERY, LOCK, UNLOCK = (
    1, 3, 10, 13, 14, 20, 21, 22, 24, 30, 31)
REPLICATE = b"\1"
ERROR_CLASS = 5  # Its offset in a reply.


def short(text: object) -> bytes:
    return bytes([len(str(text))]) + str(text).encode()


def long(data: bytes) -> bytes:
    return struct.pack("<H", len(data)) + data


def ref(*parts: object) -> bytes:
    return long(long(b"") + b"".join(map(short, parts)))


def request(operation: int, fields: bytes) -> bytes:
    return struct.pack("<IBHBHHHH", 12 + len(fields), 11, 1, operation, 0, 0, 1, 0) + fields


def exchange(link: socket.socket, requests: Sequence[bytes]) -> bytes:
    for message in requests:
        link.send(message)
        reply = link.recv(4096)  # Each is written whole, and is short.
        assert reply[ERROR_CLASS] == 0
    return reply


def measure(link: socket.socket, name: str, requests: list[bytes], per_item: int = 1) -> None:
    step = len(CHART) * per_item
    passes = itertools.cycle([requests[first:first + step] for first in range(0, len(requests), step)])
    rounds = []
    for _ in range(7):
        start, count = time.perf_counter(), 0
        while time.perf_counter() - start < 0.15:
            exchange(link, next(passes))
            count += len(CHART)
        rounds.append((time.perf_counter() - start) / count * 1e6)
    print(f"{name}\t{statistics.median(rounds)}")


def main() -> None:
    link = socket.create_connection(("127.0.0.1", int(os.environ["LARCH_OMI"])))
    limits = struct.pack("<HH", 1, 65535) * 5
    exchange(link, [request(CONNECT, b"\1\1" + limits + b"\1\0" + short("bench") * 2 + b"\0\0\0")])
    assert exchange(link, [request(GET, ref("^Chart", 7, 200, "note"))]).endswith(VALUE)

    measure(link, "get", [request(GET, ref("^Chart", 7, n, "note")) for n in CHART])
    measure(link, "data", [request(DEFINE, ref("^Chart", 7, n)) for n in CHART])
    measure(link, "order", [request(ORDER, ref("^Chart", 7, n - 1)) for n in CHART])
    measure(link, "query", [request(QUERY, ref("^Chart", 7, n)) for n in CHART])
    measure(link, "set", [request(SET, REPLICATE + ref("^Out", n) + long(VALUE)) for n in CHART])
    measure(link, "increment", [request(INCREMENT, REPLICATE + ref("^Count") + short(1)) for _ in CHART])
    measure(link, "kill", [request(KILL, REPLICATE + ref("^Out", n)) for n in CHART])
    walk = [request(kind, ref("^Big", n + shift)) for n in BIG for kind, shift in [(ORDER, -1), (GET, 0)]]
    measure(link, "walk, a node", walk, per_item=2)
    locks = [request(kind, ref("^Chart", n) + short(1)) for n in CHART for kind in (LOCK, UNLOCK)]
    measure(link, "lock and unlock", locks, per_item=2)
    exchange(link, [request(DISCONNECT, long(b""))])


if __name__ == "__main__":
    main()
