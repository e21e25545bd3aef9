#!/usr/bin/env python3
"""Runs the clinic from many agents, against servers whose links carry only so many packets a second.

Each server has a network namespace, and the agents share another, so it needs root and iproute2.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parents[2] / "build"
SERVERS = (1, 2, 3)
MTU = 60000


def address_of(host: int) -> str:
    return f"10.0.0.{host + 1}"


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def cpu_seconds(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


class Model:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="larch-link-")))
        self.config = self.folder / "larch.toml"
        self.log = cleanup.enter_context((self.folder / "all.log").open("w"))
        self.link = self.spawn(BUILD / "packet-link", 1 + len(SERVERS), round(options.packet_us * 1000),
                               round(options.delay_us * 1000), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.packets()
        self.join(0, [])
        self.write_config()
        self.servers = {server: self.start_server(server) for server in SERVERS}
        self.admin("status", "--wait", 60)
        self.sockets = [self.folder / f"{number}.sock" for number in range(options.agents)]
        for path in self.sockets:
            self.spawn(options.larch, "agent", "--config", self.config, "--socket", path)
        while not all(path.exists() for path in self.sockets):
            time.sleep(0.1)

    def spawn(self, *words: object, **pipes: Any) -> "subprocess.Popen[str]":
        process = subprocess.Popen(list(map(str, words)), stderr=self.log, text=True, **pipes)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def join(self, host: int, enter: list[str]) -> None:
        run(*enter, "ip", "address", "add", f"{address_of(host)}/24", "dev", f"link{host}")
        run(*enter, "ip", "link", "set", f"link{host}", "mtu", MTU, "txqueuelen", 10000, "up")

    def write_config(self) -> None:
        budget = f"packet_budget = {self.options.budget}\n" if self.options.budget else ""
        settings = f'certificates = "certs"\nwitness = "witness"\nmemory = "2GiB"\n{budget}'
        self.config.write_text(settings + "".join(
            f'[[server]]\nid = {server}\naddress = "{address_of(server)}:7400"\ndata = "server-{server}"\n'
            for server in SERVERS))
        self.admin("init")
        self.admin("init", "--id", *SERVERS)

    def start_server(self, server: int) -> "subprocess.Popen[str]":
        holder = self.spawn("unshare", "--net", "sh", "-c", "echo; exec cat", stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        run("ip", "link", "set", f"link{server}", "netns", holder.pid)
        enter = ["nsenter", "--net", "--target", str(holder.pid)]
        self.join(server, enter)
        return self.spawn(*enter, self.options.larch, "server", "--config", self.config, "--id", server)

    def admin(self, *words: object) -> str:
        return run(self.options.larch, *words, "--config", self.config)

    def packets(self) -> list[int]:
        assert self.link.stdin and self.link.stdout
        print(file=self.link.stdin, flush=True)
        return list(map(int, self.link.stdout.readline().split()))

    def clinic(self, phase: str, agents: int, *words: object) -> "subprocess.Popen[str]":
        sockets = [word for path in self.sockets[:agents] for word in ("--agent", path)]
        return self.spawn(self.options.larch, "bench", "clinic", *sockets, "--phase", phase,
                          "--rate", self.options.rate, "--sessions", self.options.sessions, *words,
                          *self.options.clinic, stdout=self.log)

    def watch_leader(self, seconds: float) -> str:
        leader = json.loads(self.admin("status", "--json"))["leader"]
        packets, cpu = self.packets()[leader], cpu_seconds(self.servers[leader].pid)
        time.sleep(seconds)
        packets, cpu = self.packets()[leader] - packets, cpu_seconds(self.servers[leader].pid) - cpu
        counters = json.loads(self.admin("status", "--json"))["servers"][leader - 1]["counters"]
        return (f"the leader has {packets / seconds:,.0f} packets/s, {cpu / seconds:.2f} cores, "
                f"{counters['relayed_agents']} agents away")


def measure(model: Model, options: argparse.Namespace) -> None:
    result, warm_up = model.folder / "result.json", 6
    if model.clinic("load", 4).wait() != 0:
        raise SystemExit((model.folder / "all.log").read_text()[-2000:])
    start = time.time() + 5
    load = model.clinic("run", options.agents, "--start-at", start, "--warm-up", warm_up,
                        "--seconds", options.seconds, "--json", result)
    time.sleep(start + warm_up - time.time())
    leader = model.watch_leader(options.seconds)
    if load.wait() != 0 or model.clinic("check", 4).wait() != 0:
        raise SystemExit((model.folder / "all.log").read_text()[-2000:])
    report = json.loads(result.read_text())
    waits = ", ".join(f"{name} {wait['p50_ms']:.1f} {wait['p99_ms']:.1f}"
                      for name in ("view", "open", "save") if (wait := report["waits"][name]))
    print(f"{report['requests_per_s']:,.0f} requests/s; p50 and p99 ms: {waits}; {leader}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--budget", type=int, help="the servers' packet_budget")
    parser.add_argument("--packet-us", type=float, default=22, help="of a server's link; 0 for no limit")
    parser.add_argument("--delay-us", type=float, default=850, help="each way")
    parser.add_argument("--rate", type=int, default=80000, help="requests/s")
    parser.add_argument("--sessions", type=int, default=6000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--larch", type=Path, default=BUILD / "larch")
    parser.add_argument("clinic", nargs="*", help="after --, more options for `larch bench clinic`")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, sys.argv[0], "--inside", *sys.argv[1:]])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as cleanup:
        measure(Model(options, cleanup), options)


if __name__ == "__main__":
    main()
