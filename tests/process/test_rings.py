"""Clients whose frames go through shared memory, and who don't take care of it."""

import fcntl
import mmap
import os
import random
import socket
import struct
from pathlib import Path

import pytest

from cluster import wait_for
from test_careless_clients import ANSWERS, PREAMBLE, READS, RawSession, get, listed, reads, text

RING = 64 << 10
HEADER = 4096
LAYOUT_AT = 512
MOVED = bytes(4)
# The words of the client's lane and of the agent's, by their index among 64-bit words.
SENT, TAKEN_BY_AGENT, ANSWERED, TAKEN_BY_CLIENT = 0, 8, 32, 40


def offer(path, seals):
    """Returns the socket, past the agent's preamble, and the descriptor of the memory."""
    file = os.memfd_create("test-rings", os.MFD_ALLOW_SEALING)
    os.ftruncate(file, HEADER + 2 * RING)
    os.pwrite(file, (1).to_bytes(8, "little"), LAYOUT_AT)
    fcntl.fcntl(file, fcntl.F_ADD_SEALS, seals)
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(path)
    socket.send_fds(connection, [PREAMBLE], [file])
    connection.settimeout(60)
    assert connection.recv(len(PREAMBLE)) == PREAMBLE
    return connection, file


class RingSession(RawSession):
    """It always rings the bell, and polls."""

    def __init__(self, path, nonce):
        self.socket, self.file = offer(path, fcntl.F_SEAL_SHRINK)
        assert self.socket.recv(len(MOVED)) == MOVED
        self.socket.sendall(MOVED)
        self.memory = mmap.mmap(self.file, 0)
        self.words = memoryview(self.memory).cast("Q")
        self.credentials = self.open(nonce)
        self.used = 0

    def send(self, *messages):
        rest = b"".join(struct.pack("<I", len(message)) + message for message in messages)
        while rest:
            room = wait_for(lambda: RING - self.words[SENT] + self.words[TAKEN_BY_AGENT], what="room")
            start = self.words[SENT] % RING
            part = rest[:min(room, RING - start)]
            self.memory[HEADER + start:HEADER + start + len(part)] = part
            self.words[SENT] += len(part)
            self.socket.sendall(b"\0")
            rest = rest[len(part):]

    def take(self, size):
        taken = b""
        while len(taken) < size:
            ready = wait_for(lambda: self.words[ANSWERED] - self.words[TAKEN_BY_CLIENT], what="an answer")
            start = self.words[TAKEN_BY_CLIENT] % RING
            count = min(ready, size - len(taken), RING - start)
            taken += self.memory[HEADER + RING + start:HEADER + RING + start + count]
            self.words[TAKEN_BY_CLIENT] += count
            self.socket.sendall(b"\0")
        return taken

    def receive(self):
        return self.take(struct.unpack("<I", self.take(4))[0])

    def set(self, name, value):
        assert self.execute(b"\0\0" + text(name + b"\0") + text(value)) == 0

    def answer_to_get(self, name):
        return self.ask(READS, self.credentials + b"\x01\0" + listed([get(name)]) + b"\0", ANSWERS)


def mapped_by(agent):
    return Path(f"/proc/{agent.pid}/maps").read_text().count("test-rings")


def test_a_client_that_stops_reading_or_dies_in_mid_frame_holds_up_nobody(cluster):
    agent = cluster.agents[0]
    value = random.Random(1).randbytes(1 << 20)
    frozen, dying = RingSession(agent.socket, nonce=1), RingSession(agent.socket, nonce=2)
    frozen.set(b"B", value)
    frozen.send(reads(frozen.credentials, get(b"B")))
    wait_for(lambda: frozen.words[ANSWERED] - frozen.words[TAKEN_BY_CLIENT] == RING, what="a full ring")
    dying.words[SENT] += 2
    dying.socket.close()
    wait_for(lambda: mapped_by(agent) == 1, what="the agent to free the dead client's memory")

    other = RingSession(agent.socket, nonce=3)
    other.set(b"A", b"served")
    assert b"served" in other.answer_to_get(b"A")
    assert value in frozen.receive()


def test_a_client_that_scribbles_on_the_memory_loses_only_its_own_connection(cluster):
    agent = cluster.agents[0]
    other = RingSession(agent.socket, nonce=1)
    noise = random.Random(1)
    for nonce, word in enumerate([SENT, TAKEN_BY_CLIENT, None] * 3, start=2):
        vandal = RingSession(agent.socket, nonce)
        if word is None:
            vandal.memory[HEADER:] = noise.randbytes(2 * RING)
            vandal.words[SENT] += RING
        elif word == SENT:
            vandal.words[word] = noise.getrandbits(64)
        else:
            vandal.words[word] = noise.getrandbits(64)
            vandal.send(reads(vandal.credentials, get(b"A")))
        try:
            vandal.socket.sendall(b"\0")
        except BrokenPipeError:
            pass
        wait_for(lambda: mapped_by(agent) == 1, what="the agent to drop the connection")
        other.set(b"A", b"still served")
    assert b"still served" in other.answer_to_get(b"A")


def test_memory_cannot_shrink_under_the_agent(cluster):
    agent = cluster.agents[0]
    with pytest.raises(PermissionError):
        os.ftruncate(RingSession(agent.socket, nonce=1).file, 0)

    unsealed, file = offer(agent.socket, seals=0)
    os.ftruncate(file, 0)
    unsealed.sendall(MOVED)
    assert b"malformed frame" in unsealed.makefile("rb").read()
    assert agent.running
