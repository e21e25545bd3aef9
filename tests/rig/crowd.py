#!/usr/bin/env python3
"""Fails servers while so many busy agents crowd the leader that it sends them through its followers."""

import argparse
import contextlib
import itertools
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from cluster import LARCH, Cluster, wait_for  # noqa: E402
from testbed import BUILD  # noqa: E402

FAULTS = [("leader", "kill"), ("follower", "kill"), ("leader", "freeze"), ("follower", "freeze")]
OUTAGES = [3, 0.5, 1.5, 0.2, 12]  # Seconds. Five of them, so that each meets every fault in turn.
SPARE_SECONDS = 20  # Of load after the last fault may begin.


class Load:
    """Starts again if it ends before the faults do, as it may on a slow machine."""

    def __init__(self, options, folder, spawn):
        self._start = lambda: spawn(LARCH, "bench", "mix", "--dir", folder, "--sessions", options.sessions,
                                    "--patients", options.patients, "--threads", 1,
                                    "--seconds", options.seconds + SPARE_SECONDS, "--json", "load.json")
        self._process = self._start()

    def keep_running(self):
        if self._process.poll() is not None:
            self.finish()
            self._process = self._start()

    def finish(self):
        assert self._process.wait(300) == 0, "the load's own checks failed"


def counter(cluster, name):
    return {server["id"]: server.get("counters", {}).get(name, 0) for server in cluster.status()["servers"]}


def await_relays(cluster, load):
    """Waits until a quarter of the agents go through followers, and returns how many."""
    def sample():
        load.keep_running()
        relayed = sum(counter(cluster, "relayed_agents").values())
        return 4 * relayed >= len(cluster.agents) and relayed
    return wait_for(sample, what="the leader to send agents through followers")


def make_fault(cluster, load, role, kind, seconds, journal):
    relayed = await_relays(cluster, load)
    leader = cluster.leader()
    followers = [server for server in cluster.servers.values() if server is not leader]
    server = leader if role == "leader" else followers[relayed % len(followers)]
    print(f"{kind} the {role}, server {server.id}, for {seconds} s, with {relayed} agents away", flush=True)
    began = time.time()
    server.kill() if kind == "kill" else server.pause()
    time.sleep(seconds)
    server.start() if kind == "kill" else server.resume()
    if kind == "freeze":
        print(f"fault {began:.6f} {time.time():.6f} -", file=journal, flush=True)
    cluster.await_sound()


def run(options, cluster, cleanup):
    def spawn(*words):
        process = cleanup.enter_context(subprocess.Popen(list(map(str, words)), cwd=cluster.folder))
        cleanup.callback(process.kill)
        return process

    def record(name, agent, *words):
        return spawn(BUILD / "rig_record", "--agent", agent.socket, "--tag", "Crowd", "--out",
                     f"{name}.record", *words)

    began = time.monotonic()
    load = Load(options, cluster.folder, spawn)
    recorders = [record(f"client{number}", agent, "--seconds", 86400, "--pause", 20)
                 for number, agent in enumerate(cluster.agents[::options.agents // options.recorders])]
    with (cluster.folder / "faults.record").open("w") as journal:
        for made, (fault, seconds) in enumerate(zip(itertools.cycle(FAULTS), itertools.cycle(OUTAGES)), 1):
            make_fault(cluster, load, *fault, seconds, journal)
            if made >= len(FAULTS) and time.monotonic() > began + options.seconds:
                break
    load.finish()
    for recorder in recorders:
        recorder.terminate()
    assert all(recorder.wait(20) == 0 for recorder in recorders)
    assert record("sweep", cluster.agents[0], "--sweep", int(time.monotonic() - began) + 5).wait(40) == 0
    logs = [server.log for server in cluster.servers.values()]
    assert spawn(BUILD / "rig_check", *cluster.folder.glob("*.record"), *logs).wait() == 0
    cluster.admin("verify", "--timeout", 60)
    cluster.check_logs()
    assert all(process.running for process in [*cluster.servers.values(), *cluster.agents])


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("dir", type=Path, help="a new folder, which is left with the records and logs")
    parser.add_argument("--servers", type=int, choices=[3, 5], default=3)
    parser.add_argument("--agents", type=int, default=40)
    parser.add_argument("--packet-budget", type=int, default=2000, help="which the load must outgrow")
    parser.add_argument("--sessions", type=int, default=80, help="of the load, each with one call at a time")
    parser.add_argument("--seconds", type=int, default=150, help="of faults; each kind is made at least once")
    parser.add_argument("--recorders", type=int, default=8, help="more make the checker's search far longer")
    parser.add_argument("--patients", type=int, default=10000, help="of the load")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(options.dir.resolve(), options.servers, options.agents,
                          options=["--packet-budget", options.packet_budget])
        cleanup.callback(cluster.stop)
        run(options, cluster.start(), cleanup)
    print("PASSED")


if __name__ == "__main__":
    main()
