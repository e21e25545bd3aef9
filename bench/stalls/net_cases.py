"""Large values, thin and long links, and names that misbehave."""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import larch

from stage import HERE, Scene, Stage, await_line, case

MEBIBYTE = 1 << 20
SERVERS = (1, 2, 3)
FAR_PORTS = 10  # A server is reached over a link at its own port plus this.


class Link:
    """In front of some servers."""

    def __init__(self, stage: Stage, servers: Sequence[int]) -> None:
        ports = [port for server in servers for port in (far_port(stage, server), near_port(stage, server))]
        self._process = stage.spawn(sys.executable, HERE / "slow_link.py", *ports)
        await_line(self._process, "ready")

    def shape(self, megabits: float, round_trip_ms: float) -> None:
        print(megabits, round_trip_ms, file=self._process.stdin, flush=True)
        await_line(self._process, "ready")


def near_port(stage: Stage, server: int) -> int:
    return stage.port + server - 1


def far_port(stage: Stage, server: int) -> int:
    return near_port(stage, server) + FAR_PORTS


def write_config(stage: Stage, name: str, address_of: Callable[[int], str]) -> Path:
    text = 'certificates = "certs"\nwitness = "witness"\n' + "".join(
        f'[[server]]\nid = {server}\naddress = "{address_of(server)}"\n'
        f'listen = "127.0.0.1:{near_port(stage, server)}"\ndata = "server-{server}"\n' for server in SERVERS)
    (stage.folder / name).write_text(text)
    return stage.folder / name


def start_agent(stage: Stage, name: str, address_of: Callable[[int], str], *environment: str) -> str:
    path = stage.folder / f"{name}.sock"
    config = write_config(stage, f"{name}.toml", address_of)
    agent = stage.spawn("sh", "-c", 'exec env "$@" 2>>"$0"', stage.folder / f"{name}.log", *environment,
                        stage.build / "larch", "agent", "--config", config, "--socket", path)
    while not path.exists():
        if agent.poll() is not None:
            raise RuntimeError("the agent did not start")
        time.sleep(0.01)
    return str(path)


def start_apart(stage: Stage) -> tuple[list[Link], str]:
    """Servers reach each other over a link in front of each. Returns those, and an agent that needs none."""
    links = [Link(stage, [server]) for server in SERVERS]
    config = write_config(stage, "larch.toml", lambda server: f"127.0.0.1:{far_port(stage, server)}")
    for words in ((), ("--id", *map(str, SERVERS))):
        subprocess.run([stage.build / "larch", "init", "--config", config, *words], check=True,
                       capture_output=True)
    stage.start()
    # Of two servers the lower id dials, so all of this one's traffic passes its own link.
    stage.admin("member", "transfer", SERVERS[-1])
    return links, start_agent(stage, "near", lambda server: f"127.0.0.1:{near_port(stage, server)}")


def time_against_wire(scene: Scene, size: int, megabits: float, call: Callable[[], object]) -> None:
    began = time.monotonic()
    call()
    ratio = (time.monotonic() - began) / (8 * size / (megabits * 1e6))
    name = "the slowest call, in its times on the wire"
    scene.figures[name] = max(scene.figures.get(name, 0), ratio)
    if ratio > 2:
        scene.failures.append("a call took over twice its time on the wire")


def expect(found: object, wanted: object) -> None:
    if found != wanted:
        raise RuntimeError("a wrong value was read")


@case
def large_values(stage: Stage) -> None:
    """16 writers of 1 MiB values, beside a bystander on another agent and then on theirs."""
    stage.start()
    writers = stage.scaled(16)

    def write(number: int, until: float) -> int:
        session, value, count = larch.connect(stage.agents[0], timeout=None), os.urandom(MEBIBYTE - 8), 0
        while count == 0 or time.monotonic() < until:
            count += 1
            session.set(("LARGE", number), value + b"%8d" % count)
        expect(session.get(("LARGE", number)), value + b"%8d" % count)
        return count

    for title, agent in [("large values", stage.agents[-1]), ("large values, same agent", stage.agents[0])]:
        with stage.watch(title, agent=agent) as scene, ThreadPoolExecutor(writers) as pool:
            began = time.monotonic()
            written = sum(pool.map(write, range(writers), [began + 5 * min(stage.scale, 1)] * writers))
            scene.figures["MiB a second"] = written / (time.monotonic() - began)


@case
def large_edits(stage: Stage) -> None:
    """16 sessions each change one byte of a 1 MiB value and merge it elsewhere, again and again."""
    stage.start()
    editors = stage.scaled(16)
    value = os.urandom(MEBIBYTE)
    with larch.connect(stage.agents[0], timeout=None) as session:
        for number in range(editors):
            session.set(("LARGE", number), value)

    def edit(number: int, until: float) -> int:
        session, count = larch.connect(stage.agents[0], timeout=None), 0
        while count == 0 or time.monotonic() < until:
            count += 1
            session.set_extract(("LARGE", number), str(count % 10), 1)
            session.merge(("COPY", number), ("LARGE", number))
        expect(session.get(("COPY", number)), b"%d" % (count % 10) + value[1:])
        return 2 * count

    with stage.watch("short edits of large values") as scene, ThreadPoolExecutor(editors) as pool:
        began = time.monotonic()
        written = sum(pool.map(edit, range(editors), [began + 4] * editors))
        scene.figures["MiB a second"] = written / (time.monotonic() - began)


@case
def thin_clinic(stage: Stage) -> None:
    """An agent on 5 Mbit/s writes and reads 1 MiB values, beside a bystander of its own."""
    stage.start()
    Link(stage, SERVERS).shape(5, 10)
    agent = start_agent(stage, "clinic", lambda server: f"127.0.0.1:{far_port(stage, server)}")
    session = larch.connect(agent, timeout=30)
    with stage.watch("thin clinic", agent=agent, allowance_ms=10) as scene:
        for number in range(stage.scaled(1)):
            value = os.urandom(MEBIBYTE)
            time_against_wire(scene, MEBIBYTE, 5, lambda: session.set(("SCAN", number), value))
            time_against_wire(scene, MEBIBYTE, 5, lambda: expect(session.get(("SCAN", number)), value))


@case
def thin_servers(stage: Stage) -> None:
    """A leader with 40 Mbit/s for all its followers gets atomic groups of 1.9 MiB."""
    links, agent = start_apart(stage)
    links[-1].shape(40, 2)
    session = larch.connect(agent, timeout=30)
    values = [os.urandom(round(0.95 * MEBIBYTE)) for _ in range(2)]
    size = sum(map(len, values)) * (len(SERVERS) - 1)

    def save() -> None:
        with session.atomic():
            for number, value in enumerate(values):
                session.set(("GROUP", number), value)

    with stage.watch("thin servers", agent=agent, allowance_ms=8 * size / 40e3) as scene:
        for _ in range(stage.scaled(2)):
            time_against_wire(scene, size, 40, save)
            time.sleep(0.5)
    expect([session.get(("GROUP", number)) for number in range(len(values))], values)


@case
def distant_leader(stage: Stage) -> None:
    """The leader is suddenly 300 ms from its followers. It gives way after a second without a lease."""
    links, agent = start_apart(stage)
    with stage.watch("distant leader", agent=agent, allowance_ms=2500, elections=2) as scene:
        links[-1].shape(0, 300)
        time.sleep(5)
        scene.figures["the leader afterwards"] = stage.status()["leader"]
    with stage.watch("distant follower", agent=agent):
        time.sleep(3)


@case
def odd_names(stage: Stage) -> None:
    """An agent starts while one name takes 30 s to look up, and the others' first addresses are silent."""
    stage.start()
    for server in SERVERS:  # The kernel ignores callers once a port's queue is full.
        address = ("127.0.0.2", near_port(stage, server))
        stage.cleanup.enter_context(socket.create_server(address, backlog=0))
        stage.cleanup.enter_context(socket.create_connection(address))
    began = time.monotonic()
    names = {1: "slow.test", 2: "twice.test", 3: "twice.test"}
    agent = start_agent(stage, "named", lambda server: f"{names[server]}:{near_port(stage, server)}",
                        f"LD_PRELOAD={stage.build / 'libodd_names.so'}")
    larch.connect(agent, timeout=40).set(("NAMED",), 1)
    first_write = time.monotonic() - began
    with stage.watch("odd names", agent=agent) as scene:
        scene.figures["seconds from the agent's start to its first write"] = first_write
        if first_write > 2:
            scene.failures.append("the agent was slow to find a server")
