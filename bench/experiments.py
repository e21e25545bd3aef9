"""What is measured on one running system. Each experiment leaves its runs under names that table.py knows."""

import math
import statistics
import sys
import threading
import time
from dataclasses import dataclass
from typing import Any, Callable

from machines import BenchError
from systems import THREADS, Larch, Report, System

P99_LIMIT_MS = 5
START_DELAY_LIMIT_MS = 50  # Beyond it the generator or the sessions, and not the requests, hold the backlog.
LIGHT_RATE = 20_000  # Requests/s that every system carries over the relay.
PEAK_RATE = 80_000
CACHED_PATIENTS = 100
LOCK_SESSIONS = 8
ADDING_SESSIONS = (3, 40, 300)
RECORD_DEPTHS = (1, 2)
BISECTIONS = 3
STEP_BACK = 0.85
OLD_BUILDS = ("release", "baseline")  # Their `larch bench` has fewer workloads, and can't measure trips.
WITH_CACHES = ("larch", "release")


def p99(report: Report, wait: str = "request") -> float:
    return float(report["waits"][wait]["p99_ms"])


def within_limit(report: Report) -> bool:
    return p99(report) <= P99_LIMIT_MS and p99(report, "start_delay") <= START_DELAY_LIMIT_MS


def search(trial: Callable[[int], Report], first: int, most: int) -> int:
    """The load, of those within the limit, that carried the most requests. One slow trial is tried again."""
    carried: dict[int, float] = {}

    def passes(load: int) -> bool:
        report = trial(load)
        if within_limit(report):
            carried[load] = report["requests_per_s"]
        return load in carried

    load = first
    while load <= most and (passes(load) or passes(load)):
        load *= 2
    while not carried and load > max(first // 16, 1):
        load //= 2
        passes(load)
    if not carried:
        raise BenchError(f"no load kept the p99 within {P99_LIMIT_MS} ms")
    low, high = max(carried), 2 * max(carried)
    for _ in range(BISECTIONS if low < most else 0):
        middle = round(math.sqrt(low * high))
        low, high = (middle, high) if passes(middle) else (low, middle)
    return max(carried, key=lambda load: carried[load])


@dataclass
class Experiments:
    name: str
    system: System
    runs: dict[str, list[Report]]
    repeats: int
    seconds: float
    patients: int
    mix_seeds: list[int]

    def trial(self, workload: str, *options: object, seconds: float = 0, light: bool = False) -> Report:
        cpu, began = self.system.machines.cpu_seconds(), time.monotonic()
        report = self.system.measure(workload, "--seconds", seconds or self.seconds, *options, light=light)
        took = time.monotonic() - began
        report["cores"] = {
            name: round((used - cpu[name]) / took, 2)
            for name, used in self.system.machines.cpu_seconds().items()
        }
        choices = " ".join(map(str, options))
        print(
            f"{self.name}: {workload} {choices}: {report['requests_per_s']:,.0f} requests/s, "
            f"p99 {p99(report):.3f} ms", file=sys.stderr, flush=True)
        return report

    def repeat(self, name: str, trial: Callable[[], Report]) -> None:
        self.runs[name] = [trial() for _ in range(self.repeats)]

    def most_within_limit(self, name: str, trial: Callable[[int], Report], first: int, most: int) -> None:
        """Searches once. The figure comes from fresh runs, at less load if most of them miss the limit."""
        trials = self.runs[f"{name}-search"] = []

        def recorded(load: int) -> Report:
            trials.append(trial(load))
            return trials[-1]

        load = search(recorded, first, most)
        for _ in range(8):
            runs = [recorded(load) for _ in range(self.repeats)]
            if statistics.median_high(not within_limit(report) for report in runs) == 0:
                self.runs[name] = runs
                return
            load = max(int(load * STEP_BACK), 1)
        raise BenchError(f"the p99 didn't stay within {P99_LIMIT_MS} ms")

    def load_mix(self) -> None:
        self.system.load("mix")
        self.trial("mix", "--sessions", 128, seconds=3)  # Warms caches and Java's compiler.

    def load_clinic(self) -> None:
        self.system.load("clinic", "--patients", self.patients)
        self.clinic(2 * LIGHT_RATE, seconds=4, light=self.system.machines.delayed)

    def clinic(self, rate: int, *options: object, **choices: Any) -> Report:
        # The data's size is fixed, so thought shortens as the rate rises, to keep collisions rare.
        think = round(min(0.5, 5 * self.patients / rate), 3)
        return self.trial("clinic", "--rate", rate, "--think", think, "--warm-up", 1, "--threads", THREADS,
                          *options, **choices)

    def waits(self) -> None:
        for style in ("serial", "pipelined") if self.name in WITH_CACHES else ("serial", ):
            self.repeat(
                style,
                lambda: self.clinic(LIGHT_RATE, "--style", style, seconds=4 * self.seconds, light=True))

    def deferred(self) -> None:
        self.repeat("deferred",
                    lambda: self.clinic(LIGHT_RATE, "--defer-writes", seconds=4 * self.seconds, light=True))

    def shaped_clinic(self, name: str, *shape: object) -> None:
        assert isinstance(self.system, Larch)
        larch: Larch = self.system

        def counting_fills() -> Report:
            before = larch.fill_bytes()
            report = self.clinic(LIGHT_RATE, *shape, seconds=4 * self.seconds, light=True)
            return {**report, "fill_bytes": larch.fill_bytes() - before}

        larch.load("clinic", "--patients", self.patients, *shape)
        self.clinic(2 * LIGHT_RATE, *shape, seconds=2)
        self.repeat(name, counting_fills)
        larch.check()

    def mixes(self) -> None:
        for seed in self.mix_seeds:
            self.shaped_clinic(f"mix-{seed}", "--mix", seed)

    def depths(self) -> None:
        for depth in RECORD_DEPTHS:
            self.shaped_clinic(f"depth-{depth}", "--record-depth", depth)

    def each_write(self) -> None:
        self.system.load("writes")
        self.repeat("each-write", lambda: self.trial("writes", light=True))

    def adds(self) -> None:
        ways: dict[str, list[str]] = {"add": [], "deferred-add": ["--defer-writes"]}
        for name, options in ways.items():
            for sessions in ADDING_SESSIONS:
                self.system.load("add")
                self.repeat(f"{name}-{sessions}", lambda: self.trial(
                    "add", "--sessions", sessions, "--threads", min(THREADS, sessions), "--warm-up", 3,
                    *options, light=True))

    def clinic_rate(self) -> None:
        self.most_within_limit("clinic", self.clinic, LIGHT_RATE, 100_000_000)

    def mix(self) -> None:
        def trial(sessions: int) -> Report:
            return self.trial("mix", "--sessions", sessions, "--threads", min(THREADS, sessions))

        self.most_within_limit("mix", trial, 64, 16384)

    def writes(self) -> None:
        def trial(sessions: int) -> Report:
            return self.trial("set", "--sessions", sessions)

        best = max((256, 1024, 4096), key=lambda sessions: float(trial(sessions)["requests_per_s"]))
        self.repeat("writes", lambda: trial(best))

    def lone_set(self) -> None:
        self.repeat("set", lambda: self.trial("set", "--warm-up", 0.3, light=True))

    def lone_get(self) -> None:
        options = ["--patients", CACHED_PATIENTS, "--warm-up", 0.5]
        if self.name in WITH_CACHES:
            self.repeat("local-get", lambda: self.trial("get", *options))
        if isinstance(self.system, Larch):
            options.append("--no-local-cache")
        self.repeat("get", lambda: self.trial("get", *options, light=True))

    def lock(self) -> None:
        self.repeat(
            "far-lock" if self.system.machines.delayed else "lock",
            lambda: self.trial("lock", "--sessions", LOCK_SESSIONS, "--threads", LOCK_SESSIONS,
                               "--warm-up", 0.5, light=True))

    def idle(self) -> None:
        def busiest_process() -> Report:
            before = self.system.machines.cpu_seconds()
            time.sleep(self.seconds)
            after = self.system.machines.cpu_seconds()
            return {"percent": 100 * max(after[name] - before[name] for name in after) / self.seconds}

        time.sleep(1)
        self.repeat("idle", busiest_process)

    def failover(self) -> None:
        assert isinstance(self.system, Larch)
        larch: Larch = self.system

        def across_a_crash() -> Report:
            leader = larch.leader()
            crash = threading.Timer(4, larch.machines.processes[f"server-{leader}"].kill)
            crash.start()
            report = self.clinic(PEAK_RATE, seconds=7)
            crash.join()
            larch.machines.stop(f"server-{leader}")
            larch.start_server(leader)
            time.sleep(3)
            return report

        self.repeat("failover", across_a_crash)

    def agent_loss(self) -> None:
        assert isinstance(self.system, Larch)
        larch: Larch = self.system
        victim, *others = larch.agents

        def writes_to_its_cache() -> Report:
            larch.agents = [victim]
            self.trial("get", "--patients", CACHED_PATIENTS, "--sessions", 4, seconds=2)
            larch.machines.stop(f"agent-{victim}")
            larch.agents = others
            report = self.trial("set", "--patients", CACHED_PATIENTS, "--sessions", 8, "--warm-up", 0,
                                seconds=1.5)
            larch.start_agent(victim)
            larch.agents = [victim, *others]
            return report

        self.repeat("agent-loss", writes_to_its_cache)


@dataclass(frozen=True)
class Row:
    measure: Callable[[Experiments], None]
    load: Callable[[Experiments], None] | None
    peers: tuple[str, ...]  # The best when last measured. Empty for a row about Larch alone.
    delayed: bool = False
    builds: tuple[str, ...] = ("larch", *OLD_BUILDS)


# In the order in which they run.
ROWS = {
    "idle": Row(Experiments.idle, None, (), builds=WITH_CACHES),
    "get": Row(Experiments.lone_get, Experiments.load_mix, ("valkey", )),
    "set": Row(Experiments.lone_set, Experiments.load_mix, ("zookeeper", "postgres", "etcd")),
    "lock": Row(Experiments.lock, Experiments.load_mix, ("zookeeper", "postgres")),
    "mix": Row(Experiments.mix, Experiments.load_mix, ("zookeeper", )),
    "writes": Row(Experiments.writes, Experiments.load_mix, ("zookeeper", )),
    "agent-loss": Row(Experiments.agent_loss, Experiments.load_mix, (), builds=WITH_CACHES),
    "clinic": Row(Experiments.clinic_rate, Experiments.load_clinic, ("zookeeper", )),
    "failover": Row(Experiments.failover, Experiments.load_clinic, (), builds=WITH_CACHES),
    "far-lock": Row(Experiments.lock, Experiments.load_mix, ("zookeeper", "postgres"), delayed=True),
    "each-write": Row(Experiments.each_write, None, (), delayed=True, builds=("larch", )),
    "adds": Row(Experiments.adds, None, (), delayed=True, builds=("larch", )),
    "waits": Row(Experiments.waits, Experiments.load_clinic, ("zookeeper", "postgres"), delayed=True),
    "deferred": Row(Experiments.deferred, Experiments.load_clinic, ("zookeeper", "postgres"), delayed=True,
                    builds=("larch", )),
    "mixes": Row(Experiments.mixes, None, (), delayed=True, builds=("larch", )),
    "depths": Row(Experiments.depths, None, (), delayed=True, builds=("larch", )),
}
