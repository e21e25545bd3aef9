"""The pretend machines of a comparison: which cores each has, its processes, and the network between them."""

import contextlib
import os
import signal
import socket
import subprocess
import time
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

Argv = Sequence[object]
SERVERS = 3
LINK_MS = 2  # The round trip between two machines.
PATIENCE_S = 90


class BenchError(Exception):
    """A failure that ends one system's measurements."""


@dataclass(frozen=True)
class Cores:
    servers: list[list[int]]
    clients: list[int]  # Agents too.
    relay: list[int]

    @staticmethod
    def divide() -> "Cores":
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 24:
            warnings.warn(f"the machines want 24 cores and must share {len(cores)}, so they slow each other")
            cores *= 24
        return Cores([cores[4 * server:4 * server + 4] for server in range(SERVERS)], cores[12:20],
                     cores[20:24])


def pinned(cores: list[int], argv: Argv) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, argv)]


def run(argv: Argv, **options: Any) -> str:
    words = [str(word) for word in argv]
    try:
        done = subprocess.run(words, capture_output=True, text=True, **options)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BenchError(str(error)) from error
    if done.returncode != 0:
        raise BenchError(
            f"{' '.join(words)} exited {done.returncode}: {done.stderr[-1500:]}{done.stdout[-1500:]}")
    return str(done.stdout)


def wait_until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(BenchError, OSError):
            if condition():
                return
        time.sleep(0.1)
    raise BenchError(f"gave up waiting for {what}")


def free_ports() -> Iterator[int]:
    """Below the range from which the kernel gives ports to outgoing connections."""
    for port in range(17100, 32768):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


@dataclass(frozen=True)
class Port:
    own: int  # What the server listens on.
    public: int  # What other servers dial.
    far: int  # What clients dial.


class Machines:
    """Ends every process that it started when it is closed. Clients are `link_ms` from the servers."""
    def __init__(self, folder: Path, relay: Path | None, link_ms: int = LINK_MS, link_kbit: int = 0):
        self.folder = folder
        self.cores = Cores.divide()
        self.delayed = relay is not None
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._relay = relay
        self._link = (link_ms, link_kbit)
        self._free_ports = free_ports()
        self._ports: list[Port] = []

    def ports(self) -> list[Port]:
        """One for each server."""
        for _ in range(SERVERS):
            own = next(self._free_ports)
            public = next(self._free_ports) if self.delayed else own
            self._ports.append(
                Port(own, public, public if self._link == (LINK_MS, 0) else next(self._free_ports)))
        return self._ports[-SERVERS:]

    def start_network(self) -> None:
        if not self._relay:
            return
        links = {
            (LINK_MS, 0): [port.public for port in self._ports],
            self._link: [port.far for port in self._ports]
        }
        for number, ((link_ms, kbit), dialled) in enumerate(links.items()):
            cores = self.cores.relay[number::len(links)]
            routes = [
                word for near, port in zip(dialled, self._ports) for word in ("--route", near, port.own)
            ]
            self.start(f"relay-{link_ms}-ms" if number else "relay", cores,
                       [self._relay, "--delay-us", 500 * link_ms, "--kbit", kbit, "--threads", len(cores),
                        *routes])

    def start(self, name: str, cores: list[int], argv: Argv, **options: Any) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(pinned(cores, argv), stdin=subprocess.DEVNULL, stdout=log,
                                                    stderr=log, cwd=self.folder, **options)

    def start_server(self, server: int, argv: Argv, **options: Any) -> None:
        self.start(f"server-{server}", self.cores.servers[server], argv, **options)

    def stop(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(how)
        process.wait()

    def cpu_seconds(self) -> dict[str, float]:
        def of(process: int) -> float:
            fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        return {name: of(process.pid) for name, process in self.processes.items()}

    def close(self) -> None:
        for name in list(self.processes):
            self.stop(name)


def relay_round_trip_ms(machines: Machines) -> float:
    """The median of many exchanges of one byte through the relay."""
    port = machines.ports()[0]
    machines.start_network()
    with socket.create_server(("127.0.0.1", port.own)) as listener, socket.socket() as near:
        wait_until("the relay", lambda: near.connect_ex(("127.0.0.1", port.public)) == 0)
        with listener.accept()[0] as far:
            trips = []
            for _ in range(201):
                began = time.perf_counter()
                for sender, receiver in ((near, far), (far, near)):
                    sender.send(b"x")
                    receiver.recv(1)
                trips.append(time.perf_counter() - began)
    return 1000 * sorted(trips)[len(trips) // 2]
