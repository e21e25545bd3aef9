#!/usr/bin/env python3
"""Measures how long faults hold up clients, under the clinic load and with warm caches."""

import argparse
import contextlib
import json
import os
import random
import re
import select
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from cluster import LARCH, Cluster, wait_for  # noqa: E402
from testbed import BUSY, CROWD, PACKET_BUDGET, crowding, load_words  # noqa: E402

sys.path.insert(0, str(Path(LARCH).parent / "python"))

import larch  # noqa: E402

LOADED_AGENTS = 4
WATCH_SECONDS = 3
OUTAGE_SECONDS = 4


def timed(call):
    start = time.monotonic()
    call()
    return time.monotonic() - start


def longest_call(agent, done):
    """Edits and views a chart of its own, with the library's calls, until it is done."""
    with larch.connect(agent.socket, timeout=None) as db:
        chart = ("Probe", db.id)
        calls = [lambda: db.lock(chart), lambda: db.get((*chart, 1)), lambda: db.increment((*chart, 1)),
                 lambda: db.unlock(chart), lambda: db.get(("ProbeWords", 1))]
        longest = 0
        while not done.wait(0.002):
            longest = max(longest, *map(timed, calls))
        return longest


class Tap:
    """Relays one idle client to an agent, to see when it last pinged."""

    def __init__(self, path, agent):
        self.last_sent = None
        self._listener = socket.create_server(str(path), family=socket.AF_UNIX)
        threading.Thread(target=self._relay, args=(agent,), daemon=True).start()

    def _relay(self, agent):
        with self._listener, self._listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as upstream:
            upstream.connect(agent.socket)
            with contextlib.suppress(OSError):
                while data := (source := select.select([client, upstream], [], [])[0][0]).recv(1 << 16):
                    if source is client:
                        self.last_sent = time.monotonic()
                    (upstream if source is client else client).sendall(data)


class Trials:
    """Each returns seconds, and leaves the cluster whole."""

    def __init__(self, cluster):
        self.cluster = cluster
        *self.agents, self.victim = cluster.agents[:LOADED_AGENTS + 1]
        self.db = larch.connect(self.agents[0].socket, timeout=None)

    def _stall(self, fault, repair=None):
        done = threading.Event()
        with ThreadPoolExecutor(len(self.agents)) as pool:
            probes = [pool.submit(longest_call, agent, done) for agent in self.agents]
            try:
                time.sleep(random.uniform(0.3, 0.5))
                fault()
                time.sleep(WATCH_SECONDS)
            finally:
                done.set()
        if repair:
            repair()
        self.cluster.admin("status", "--wait", 100)
        return max(probe.result() for probe in probes)

    def _revive_victim(self):
        larch.connect(self.victim.start().socket).close()

    def no_fault(self):
        return self._stall(lambda: None)

    def leader_crash(self):
        leader = self.cluster.leader()
        return self._stall(leader.kill, leader.start)

    def silent_leader(self):
        leader = self.cluster.leader()
        return self._stall(leader.pause, leader.resume)

    def handover(self):
        return self._stall(lambda: self.cluster.admin("member", "transfer"))

    def leader_stop(self):
        leader = self.cluster.leader()
        return self._stall(leader.stop, leader.start)

    def follower_crash(self):
        follower = random.choice(self.cluster.followers())
        return self._stall(follower.kill, follower.start)

    def silent_follower(self):
        follower = random.choice(self.cluster.followers())
        return self._stall(follower.pause, follower.resume)

    def _relay(self):
        """Waits for a follower that carries one of the timed agents. Only an overloaded leader has any."""
        def relays():
            ways = [re.findall(r"attached to leader .*", agent.log.read_text())[-1] for agent in self.agents]
            return re.findall(r"through server (\d+)", "\n".join(ways))
        return self.cluster.servers[int(random.choice(wait_for(relays, what="an agent to be sent away")))]

    def relay_crash(self):
        relay = self._relay()
        return self._stall(relay.kill, relay.start)

    def silent_relay(self):
        relay = self._relay()
        return self._stall(relay.pause, relay.resume)

    def power_cut(self):
        """The wait beyond the outage, a write's included. Servers come back without their witnesses."""
        def cut():
            back_at = time.monotonic() + OUTAGE_SECONDS
            for server in servers:
                server.pause()
            for server in servers:
                server.kill()
            for witness in (self.cluster.folder / "witness").iterdir():
                witness.unlink()
            time.sleep(max(0, back_at - time.monotonic()))
            for server in servers:
                server.start()
            self.db.increment(("ProbeCuts",))
            waits.append(time.monotonic() - back_at)
        servers, waits = self.cluster.servers.values(), []
        return max(self._stall(cut) - OUTAGE_SECONDS, *waits)

    def killed_agent(self):
        """The wait of a write to what the agent had cached."""
        words = self.db[f"ProbeCached{random.getrandbits(32)}"]
        words.update({number: "word" for number in range(50)})
        reader = larch.connect(self.victim.socket)
        end = time.monotonic() + random.uniform(1, 1.2)
        while time.monotonic() < end:
            reader.get(words[random.randrange(50)].ref)
        self.victim.kill()
        wait = timed(lambda: self.db.set(words[1].ref, "changed"))
        self._revive_victim()
        reader.close()
        return wait

    def dead_agents_locks(self):
        """From the last ping until the first and the last of 400 locks have passed on."""
        root = ("ProbeLocks", random.getrandbits(32))
        path = self.cluster.folder / f"{root[1]}.sock"
        tap = Tap(path, self.victim)
        holder = larch.connect(str(path), timeout=0.5)
        for number in range(400):
            assert holder.lock((*root, number))
        time.sleep(1.5)
        earlier = tap.last_sent
        wait_for(lambda: tap.last_sent != earlier, what="a ping")
        time.sleep(0.4)
        self.victim.kill()
        assert self.db.lock((*root, 0)).after_expiry
        first = time.monotonic() - tap.last_sent
        assert self.db.lock(root)
        last = time.monotonic() - tap.last_sent
        self.db.unlock_all()
        self._revive_victim()
        return first if first < 10 else last


# The least and the most seconds.
TARGETS = {"no_fault": None, "leader_crash": (0, 1), "silent_leader": (0, 2), "handover": (0, 0.1),
           "leader_stop": (0, 0.1), "follower_crash": (0, 0.1), "silent_follower": (0, 0.1),
           "power_cut": None, "killed_agent": (0, 1), "dead_agents_locks": (10, 11)}
# These need --crowded, and so many --busy that the leader sends agents through its followers.
RELAY_TARGETS = {"relay_crash": (0, 0.1), "silent_relay": (0, 0.1)}


@contextlib.contextmanager
def clinic_load(cluster, options):
    log = cluster.folder / "clinic.txt"
    words = load_words("clinic", cluster.agents[:LOADED_AGENTS], "--seconds", 86400, "--rate", options.rate,
                       "--sessions", options.sessions)
    with log.open("w") as output, subprocess.Popen(words, stdout=output, stderr=output) as clinic:
        try:
            wait_for(lambda: "running" in log.read_text() or clinic.poll() is not None, 600,
                     "the clinic load")
            time.sleep(options.warm_up)
            yield
            assert clinic.poll() is None, log.read_text()
        finally:
            clinic.kill()


def measure(cluster, options):
    trials = Trials(cluster)
    results = {}
    print("| Fault | Least, ms | Median | Longest | Trials on target | Load average |")
    print("|---" * 6 + "|")
    crowd = cluster.agents[LOADED_AGENTS + 1:]
    with trials.db, crowding(crowd, cluster.folder, options.busy), clinic_load(cluster, options):
        for name in options.faults:
            results[name] = seconds = [getattr(trials, name)() for _ in range(options.trials)]
            target = (TARGETS | RELAY_TARGETS)[name]
            met = sum(target[0] <= each <= target[1] for each in seconds) if target else ""
            figures = " | ".join(f"{1000 * pick(seconds):,.0f}" for pick in (min, statistics.median, max))
            print(f"| {name} | {figures} | {met} | {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores |",
                  flush=True)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--trials", type=int, default=20, help="of each fault")
    parser.add_argument("--faults", nargs="+", choices=TARGETS | RELAY_TARGETS, default=list(TARGETS),
                        metavar="NAME", help="to try")
    parser.add_argument("--rate", type=int, default=80000, help="of the clinic load, in requests/s")
    parser.add_argument("--sessions", type=int, default=6000, help="of the clinic load")
    parser.add_argument("--crowded", action="store_true", help="add 32 agents, and crowd the leader")
    parser.add_argument("--busy", type=int, default=BUSY, help="agents of that crowd that have a load")
    parser.add_argument("--warm-up", type=float, default=20, help="seconds of load before the first trial")
    parser.add_argument("--dir", help="where to put the cluster")
    parser.add_argument("--json", type=Path, help="a file for every trial's seconds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="stalls-", dir=options.dir) as folder:
        cluster = Cluster(Path(folder).resolve(), agents=LOADED_AGENTS + 1 + options.crowded * CROWD,
                          options=["--memory", "1GiB", *["--packet-budget", PACKET_BUDGET] * options.crowded])
        try:
            results = measure(cluster.start(), options)
        finally:
            cluster.stop()
            cluster.check_logs()
    if options.json:
        options.json.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
