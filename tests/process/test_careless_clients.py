"""Clients that speak the wire format, but keep none of the library's rules."""

import random
import socket
import struct
import threading

import pytest

from cluster import wait_for

OPEN, OPENED, REQUEST, REPLY, CANCEL, READS, ANSWERS, PING, PONG, RESEND = range(1, 11)
PREAMBLE = b"LARCH\r\n\x04"
SECRET = 5
RETRY = 1


def number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


def text(data):
    return number(len(data)) + data


def listed(items):
    return number(len(items)) + b"".join(items)


def encoded(kind, fields):
    """From a client, so its route is zero. Only the kinds that are logged lack a length."""
    return bytes([kind]) + (text(b"\0" + fields) if kind == READS else b"\0" + fields)


def numbers_in(message, count):
    """The first of an answer's numbers: its kind, its length, and then its fields."""
    found, value, shift = [], 0, 0
    for byte in message[:10 * count]:
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            found.append(value)
            value = shift = 0
    return found[:count]


def get(name):
    return b"\0" + text(name + b"\0")


def page(name):
    return b"\x04" + text(name + b"\0") + b"\x01\0\0\x01\x10\0"


def reads(credentials, read):
    """A message of one read, which no cache may answer."""
    return encoded(READS, credentials + b"\x01\0" + listed([read]) + b"\0")


class RawSession:
    def __init__(self, path, nonce):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(path)
        self.socket.sendall(PREAMBLE)
        self.input = self.socket.makefile("rb")
        assert self.input.read(len(PREAMBLE)) == PREAMBLE
        self.credentials = self.open(nonce)
        self.used = 0

    def open(self, nonce):
        opened = self.ask(OPEN, number(nonce) + number(SECRET) + bytes(4), OPENED)
        return number(numbers_in(opened, 6)[5]) + number(SECRET)

    def send(self, *messages):
        self.socket.sendall(b"".join(struct.pack("<I", len(message)) + message for message in messages))

    def receive(self):
        return self.input.read(struct.unpack("<I", self.input.read(4))[0])

    def ask(self, kind, fields, answer):
        self.send(encoded(kind, fields))
        while (message := self.receive())[0] != answer:
            if message[0] == RESEND:
                self.send(message, encoded(kind, fields))
        return message

    def execute(self, command):
        """Returns the reply's status."""
        self.used += 1
        while True:
            reply = self.ask(REQUEST, self.credentials + number(self.used) + b"\0" + command, REPLY)
            if (status := numbers_in(reply, 7)[6]) != RETRY:
                return status


class Nonsense:
    """Messages that decode, with fields that the library would often refuse."""

    def __init__(self, seed):
        self.pick = random.Random(seed).choice

    def key(self):
        name = self.pick([b"A\0"] * 6 + [b"B\0"] * 6 + [b"", b"\0", b"\0v", b"\0j", b"A", b"\xff\0", b"$a\0"])
        parts = [b"\xbf\x11\0", b"\xbf\x21\0", b"\xffx\0"] * 5
        parts += [b"\0", b"\x01\0", b"\xbf", b"\xff" + b"y" * 999 + b"\0"]
        return text(name + b"".join(self.pick(parts) for _ in range(self.pick([0, 1, 1, 2, 3]))))

    def value(self):
        return text(self.pick([b"", b"1", b"^", b"1E46", b"a^b", b"\0"]))

    def count(self):
        return number(self.pick([0, 1, 2, 4, 6, 1 << 21, (1 << 64) - 2, (1 << 64) - 1]))

    def flag(self):
        return bytes([self.pick([0, 1])])

    def some(self, make):
        return listed([make() for _ in range(self.pick([0, 1, 1, 2, 5]))])

    def one_of(self, *choices):
        index = self.pick(range(len(choices)))
        return number(index) + b"".join(field() for field in choices[index])

    def update(self):
        key, value, count = self.key, self.value, self.count
        return self.one_of([key, value], [key, value, value, count, count], [key, value, count, count],
                           [key, value], [key], [key])

    def conditions(self):
        return self.some(lambda: self.key() + number(self.pick(range(5))) + self.value())

    def command(self):
        def names():
            return self.some(self.key)
        atomic = [self.conditions, lambda: self.some(self.update)]
        return self.one_of([self.update], [self.key, self.key], atomic,
                           [names, self.flag, lambda: b"\x01" + self.count()], [names, self.flag], [], [],
                           [self.count])

    def read(self):
        key, flag = self.key, self.flag
        page = [key, flag, lambda: self.pick([b"\0", key()]), flag, flag,
                lambda: number(self.pick([0, 1, 99999])), lambda: number(self.pick([0, 0, 1, 2]))]
        return self.one_of([key], [key], [key, flag], [key, flag], page)


def test_nonsense_stops_no_server_and_leaves_the_replicas_alike(cluster):
    nonsense = Nonsense(seed=1)
    session = RawSession(cluster.agents[0].socket, nonce=1)
    statuses = set()
    for _ in range(1000):
        statuses.add(session.execute(nonsense.command()))
        batch = listed([nonsense.read() for _ in range(3)])
        session.ask(READS, session.credentials + b"\x01" + nonsense.flag() + batch + b"\0", ANSWERS)
        session.ask(PING, b"\x01" + listed([session.credentials, nonsense.count() + nonsense.count()]), PONG)
    assert {0, 2, 3, 4} <= statuses, "ok, invalid, limit and condition_failed"
    cluster.admin("verify")
    assert all(process.running for process in [*cluster.servers.values(), *cluster.agents])


def test_a_flood_of_large_reads_does_not_break_the_agents_connection(cluster):
    agent = cluster.agents[0]
    session = RawSession(agent.socket, nonce=1)
    assert session.execute(b"\0\0" + text(b"B\0") + text(bytes(1 << 20))) == 0

    def counter(name):
        return sum(server["counters"].get(name, 0) for server in cluster.status()["servers"])

    session.send(*[reads(session.open(nonce), get(b"B")) for nonce in range(2, 402)])
    session.receive()
    agent.pause()
    counts = [None]

    def settled():
        counts.append(counter("reads_total"))
        return counts[-5:] == counts[-1:] * 5

    wait_for(settled, what="the leader to do all the reads that it will")
    agents = counter("agents")
    agent.resume()
    assert agents == 1


@pytest.mark.parametrize("read", [get, page])
@pytest.mark.parametrize("sessions", [1, 1000])
def test_a_flood_of_large_reads_leaves_another_client_of_that_agent_its_share(cluster, read, sessions):
    flood = RawSession(cluster.agents[0].socket, nonce=1)
    assert flood.execute(b"\0\0" + text(b"B\0") + text(bytes(1 << 20))) == 0
    credentials = [flood.open(nonce) for nonce in range(2, sessions + 2)]
    flood.ask(PING, b"\x01" + listed(credentials), PONG)
    other = RawSession(cluster.agents[0].socket, nonce=sessions + 2)

    answers = []
    reader = threading.Thread(target=lambda: answers.extend(len(flood.receive()) for _ in range(1000)))
    flood.send(*[reads(each, read(b"B")) for each in credentials] * (1000 // sessions))
    reader.start()
    wait_for(lambda: answers, what="the flood to begin")
    for small in [get(b"A"), page(b"A")] * 5:
        other.ask(PING, b"\x01" + listed([other.credentials]), PONG)
        other.send(reads(other.credentials, small))
        assert numbers_in(other.receive(), 6)[5] == 0
    reader.join()
    assert sum(server["counters"]["refusals_total"] for server in cluster.status()["servers"]) == 0


def test_an_agent_lets_no_client_send_before_it_knows_of_that_client(cluster):
    """Else calls could lie unread in a frozen agent, and reach a later leader after their client had left."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(cluster.agents[0].socket)
        cluster.client("set", "^N", "1")
        with pytest.raises(BlockingIOError):
            connection.recv(1, socket.MSG_DONTWAIT)
        connection.sendall(PREAMBLE)
        assert connection.recv(len(PREAMBLE)) == PREAMBLE
