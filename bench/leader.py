#!/usr/bin/env python3
"""Loads one cluster through many agents, and shows what each kind of thread costs.

Each case is the arguments of one `larch bench`, such as 'set --sessions 2000' or
'clinic --defer-writes --rate 2e6 --patients 40000 --think 0.1'. Spinning counts as work.
"""

import argparse
import json
import os
import resource
import shlex
import socket
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

SECONDS_TO_START = 3
SECONDS_TO_RECOVER = 8
SHOWN_WAITS = ("request", "save", "view")
Process = subprocess.Popen[bytes]


def free_ports(count: int) -> list[int]:
    probes = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [probe.getsockname()[1] for probe in probes]
    for probe in probes:
        probe.close()
    return ports


def nanoseconds_by_thread(pid: int) -> Counter[str]:
    spent: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = "core" if thread.name == str(pid) else (thread / "comm").read_text().strip()
            spent[name] += int((thread / "schedstat").read_text().split()[0])
    return spent


class Cluster:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="larch-leader-")))
        self.log = cleanup.enter_context((self.folder / "all.log").open("w"))
        self.config = self.folder / "larch.toml"
        ids = range(1, options.servers + options.replicas + 1)
        self.config.write_text('certificates = "certs"\nwitness = "witness"\nmemory = "4GiB"\n' + "".join(
            f'[[server]]\nid = {server}\naddress = "127.0.0.{server if options.apart else 1}:{port}"\n'
            f'data = "server-{server}"\n' + 'role = "replica"\n' * (server > options.servers)
            for server, port in zip(ids, free_ports(len(ids)))))
        self.admin("init")
        self.admin("init", "--id", *ids)
        # A server counts its cores as it starts.
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:options.server_cores or None])
        self.servers = {server: self.spawn("server", "--config", self.config, "--id", server)
                        for server in ids}
        os.sched_setaffinity(0, cores)
        self.admin("status", "--wait", 60)
        self.sockets = [self.folder / f"{number}.sock" for number in range(options.agents)]
        self.agents = [self.spawn("agent", "--config", self.config, "--socket", path)
                       for path in self.sockets]
        while not all(path.exists() for path in self.sockets):
            if any(agent.poll() is not None for agent in self.agents):
                raise SystemExit("an agent did not start")
            time.sleep(0.1)

    def spawn(self, *words: object) -> Process:
        process = subprocess.Popen([self.options.larch, *map(str, words)], stdout=self.log, stderr=self.log)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def admin(self, *words: object) -> bytes:
        return subprocess.run([self.options.larch, *map(str, words), "--config", self.config],
                              stdout=subprocess.PIPE, check=True).stdout

    def leader(self) -> tuple[Process, Counter[str]]:
        status = json.loads(self.admin("status", "--json", "--wait", 20))
        return self.servers[status["leader"]], Counter(status["servers"][status["leader"] - 1]["counters"])

    def set_apart(self, servers: list[Process], count: int) -> None:
        """Gives each of these cores of its own, as if it had a machine."""
        cores = sorted(os.sched_getaffinity(0))
        own = {server.pid: cores[place * count:][:count] for place, server in enumerate(servers)}
        rest = cores[len(servers) * count:]
        os.sched_setaffinity(0, rest)
        for process in [*self.servers.values(), *self.agents]:
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), own.get(process.pid, rest))

    def bench(self, case: list[str], phase: str, *words: object) -> Process:
        sockets = self.sockets if phase == "run" else self.sockets[:4]
        return self.spawn("bench", *case, *(f"--agent={path}" for path in sockets), "--phase", phase, *words)

    def finish(self, process: Process) -> None:
        if process.wait() != 0:
            raise SystemExit((self.folder / "all.log").read_text()[-2000:])

    def nanoseconds(self, leader: Process, generator: Process) -> Counter[str]:
        spent = nanoseconds_by_thread(leader.pid)
        followers = [server for server in self.servers.values() if server is not leader]
        groups = {"FOLLOWERS": followers, "GENERATOR": [generator], "AGENTS": self.agents}
        spent["FOLLOWER'S CORE"] = nanoseconds_by_thread(followers[0].pid)["core"]
        for name, processes in groups.items():
            sample = processes[::len(processes) // 32 + 1]
            total = sum(nanoseconds_by_thread(process.pid).total() for process in sample)
            spent[name] = total * len(processes) // len(sample)
        return spent


def describe(report: dict[str, Any]) -> str:
    waits = ", ".join(f"{name} {wait['p50_ms']:.2f} {wait['p99_ms']:.1f}"
                      for name, wait in report["waits"].items() if name in SHOWN_WAITS and wait["p99_ms"])
    return f"{report['requests_per_s']:,.0f} requests/s; p50 and p99 ms: {waits}"


def measure(cluster: Cluster, case: list[str], options: argparse.Namespace) -> None:
    result = cluster.folder / "result.json"
    cluster.finish(cluster.bench(case, "load"))
    leader, counted = cluster.leader()
    start = time.time() + SECONDS_TO_START
    generator = cluster.bench(case, "run", "--start-at", start, "--warm-up", options.warm_up,
                              "--seconds", options.seconds, "--json", result)
    time.sleep(start + options.warm_up - time.time())
    span = options.seconds * 0.8
    began, spent = time.monotonic_ns(), cluster.nanoseconds(leader, generator)
    perf = ["perf", "record", "-qg", "-F", "2000", "-o", options.perf, "-p", str(leader.pid), "--"]
    with subprocess.Popen([*(perf if options.perf else []), "sleep", str(span)]):
        time.sleep(span)
        took, spent = time.monotonic_ns() - began, cluster.nanoseconds(leader, generator) - spent
    subscribers = cluster.leader()[1]["subscribers"]
    cluster.finish(generator)
    counted = cluster.leader()[1] - counted
    if case[0] == "clinic":
        cluster.finish(cluster.bench(case, "check"))
    print(f"{case[0]}: {describe(json.loads(result.read_text()))}; {subscribers} subscribers at the leader")
    print("  cores:", ", ".join(f"{name} {n / took:.2f}" for name, n in sorted(spent.items())
                                if n > took / 20))
    print("  thousands:", ", ".join(f"{name} {counted[name + '_total'] // 1000}" for name in options.count))


def lose_leader(cluster: Cluster, case: list[str], options: argparse.Namespace) -> None:
    result, leader = cluster.folder / "result.json", cluster.leader()[0]
    start = time.time() + SECONDS_TO_START
    generator = cluster.bench(case, "run", "--start-at", start, "--warm-up", options.warm_up,
                              "--seconds", 2 + SECONDS_TO_RECOVER, "--json", result)
    time.sleep(start + options.warm_up + 2 - time.time())
    leader.kill()
    cluster.finish(generator)
    if case[0] == "clinic":
        cluster.finish(cluster.bench(case, "check"))
    timeline = json.loads(result.read_text())["timeline"]
    slots, p99s = round(1e9 / timeline["slot_ns"]), timeline["p99_ms"]
    print("Each second's worst p99 in ms, with the leader killed after two:",
          *(round(max(p99s[first:first + slots])) for first in range(0, len(p99s), slots)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=0, help="beside those")
    parser.add_argument("--leader-cores", type=int, default=0, help="that nothing else may use")
    parser.add_argument("--server-cores", type=int, default=0, help="the same for every server")
    parser.add_argument("--apart", action="store_true",
                        help="give each server its own loopback address, so that it may take subscribers")
    parser.add_argument("--kill-leader", action="store_true", help="in a second run of the last case")
    parser.add_argument("--warm-up", type=float, default=3)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--count", nargs="+", default=["requests", "reads", "recalls", "entries", "receipts"],
                        help="the leader's counters to show, warm-up included")
    parser.add_argument("--perf", help="record a profile of the leader in this file")
    parser.add_argument("--larch", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "larch")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as cleanup:
        cluster = Cluster(options, cleanup)
        if options.leader_cores:
            cluster.set_apart([cluster.leader()[0]], options.leader_cores)
        elif options.server_cores:
            cluster.set_apart(list(cluster.servers.values()), options.server_cores)
        for case in options.cases:
            measure(cluster, shlex.split(case), options)
        if options.kill_leader:
            lose_leader(cluster, shlex.split(options.cases[-1]), options)


if __name__ == "__main__":
    main()
