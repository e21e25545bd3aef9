"""The soak's cluster, loads, faults and checks. soak.py ends whatever it leaves running."""

import itertools
import json
import math
import multiprocessing
import os
import queue
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from cluster import LARCH, ROOT, Cluster, free_ports, larch, wait_for
from soak_faults import BY_PROXIES, PATIENCE, STEADY_FAULTS, STORM_FAULTS, SoakNemesis
from soak_samples import Machine, Progress, disk_bytes, metrics, usage, usage_of_children
from testbed import BUILD, Agent, Node, Testbed

LAYOUT = "vvv|rr|t"
AGENTS = 4
DISTANCE = 0.001  # Seconds between servers, so that escrow opens.
STEADY = 0.15, 0.9  # Of the run. A restart or an election would hide a leak, so this phase spares most.
EMPTY_AT_REST = ["sessions", "locks", "lock_waits", "views", "held_requests", "reads_in_progress"]
# The most at rest after the quick form, whose caches all fit in these. The cache of blocks is left out.
QUICK_LIMITS = {"server": {"heap_less_blocks_bytes": 24 << 20, "descriptors": 128},
                "agent": {"heap_bytes": 8 << 20, "descriptors": 32}}


def output_of(*words, **options):
    done = subprocess.run(list(map(str, words)), capture_output=True, **options)
    assert done.returncode == 0, f"{words} failed:\n{(done.stdout + done.stderr).decode('latin-1')[-8000:]}"
    return done.stdout.decode("latin-1")


class SoakBed(Testbed):
    def __init__(self, options):
        super().__init__(options.folder)
        self.memory = options.memory
        self.metrics_ports = {}
        self.m_environments = {}
        self._options = options
        self._variables = {"RIG_BYPASS": str(self._bypass)} if options.direct else {}
        if options.quick:  # What threads keep for reuse would count as allocated.
            self._variables.update(LARCH_SHRUNKEN_LIMITS="1", MALLOC_CONF="tcache:false")
        self._ports = itertools.count(free_ports(16))

    def start_all(self):
        self.start(LAYOUT, 0)
        *self.agents, self.spare_agent = map(self._start_agent, range(1, AGENTS + 2))

    def _start_agent(self, number):
        agent = Agent(self.program, number, self.config, next(self._ports))
        port = self.metrics_ports[agent] = next(self._ports)
        agent.argv += ["--cache", self._options.cache, "--metrics", f"127.0.0.1:{port}"]
        agent.env.update(self._variables)
        agent.start()
        wait_for(lambda: metrics(port).get("healthy"), what=agent.name)
        self.m_environments[agent] = self._m_environment(agent)
        return agent

    def _m_environment(self, agent):
        exports = larch("gtm-env", "--agent", agent.socket, self.folder / f"gtm-{agent}").stdout
        variables = output_of("sh", "-c", exports + "env -0").split("\0")[:-1]
        return {**dict(text.split("=", 1) for text in variables), "gtm_tmp": str(self.folder / "tmp")}

    def _define_server(self, role, site):
        server = super()._define_server(role, site)
        port = self.metrics_ports[server] = next(self._ports)
        self._entries[server.id] += f'metrics = "127.0.0.1:{port}"\n'
        server.env.pop("LARCH_NETWORK_DRILL", None)
        server.env.update(self._variables)
        if self._options.away:
            server.env["LARCH_FORCED_NEWS_PERCENT"] = str(self._options.away)
        return server


class Soak:
    def __init__(self, options):
        self.options = options
        self.folder = options.folder
        self.seconds = options.minutes * 60
        self.period = min(10, max(1, self.seconds / 60))  # Between samples.
        self.bed = SoakBed(options)
        self.machine = Machine()
        self.helper = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))  # Spares the proxies.
        self.clinic = ["bench", "clinic", "--rate", options.rate, "--think", options.think]
        self.copier = ["env", f"PYTHONPATH={BUILD / 'python'}", sys.executable,
                       ROOT / "tests/rig/soak_copy.py"]
        self.copy = self.folder / "copy.sqlite"
        self.results = [self.folder / f"clinic-{number}.json" for number in range(1, AGENTS + 1)]

    def run(self):
        print(f"Seed {self.options.seed}, process group {os.getpgrp()}, in {self.folder}")
        self._start()
        try:
            self._sample_during(self._strike, self._back_up, self._run_hospitals, self._await_clinic)
            self._sample_during(self._check)
        except Exception:
            for listing in ("status", "locks", "sessions"):
                (self.folder / f"{listing}.txt").write_text(self.bed.admin(listing, check=False).stdout)
            raise
        self._check_restore()

    def _start(self):
        bed = self.bed
        bed.start_all()
        self.socket = bed.agents[0].socket
        self.environments = [bed.m_environments[agent] for agent in bed.agents]
        self.feed = Node("feed", [*self.copier, "follow", self.copy, bed.agents[-1].socket], self.folder)
        self.feed.start()
        output_of(LARCH, *self.clinic, "--phase", "load", "--agent", self.socket)
        self.feed.kill()
        self._digest("finish", self.copy, self.socket)  # Before the servers' room shrinks.
        self.feed.start()
        self.archive = Node("archive", [LARCH, "backup", "--follow", bed.archive, "--config", bed.config],
                            self.folder).start()
        wait_for(lambda: "restores can begin" in self.archive.log.read_text(), 300, "the first backup")
        bed.proxies.distance = DISTANCE
        self.began = time.time() + 3 + self.options.sessions / 50
        self.parts = list(map(self._start_part, range(AGENTS)))
        self.progress = Progress(part.log for part in self.parts)

    def _start_part(self, number):
        part = Node(f"clinic-{number + 1}",
                    [LARCH, *self.clinic, "--mumps", "--phase", "run", "--sessions", self.options.sessions,
                     "--part", f"{number}/{AGENTS}", "--start-at", self.began, "--warm-up", 0, "--threads", 1,
                     "--seconds", self.seconds, "--progress", self.period, "--json", self.results[number]],
                    self.folder)
        part.env = self.environments[number]
        return part.start()

    def _elapsed(self):
        return time.time() - self.began

    def _say(self, text):
        print(f"{self._elapsed() / 60:6.1f} min  {text}")

    def _note(self, file, **fields):
        with (self.folder / f"{file}.jsonl").open("a") as lines:
            print(json.dumps({"seconds": round(self._elapsed(), 3), **fields}), file=lines)

    def _sample_during(self, *jobs):
        """Raises the first failure at once, without waiting for the other jobs."""
        outcomes = queue.Queue()

        def attempt(job):
            try:
                outcomes.put(job())
            except Exception as error:
                outcomes.put(error)

        for job in jobs:
            threading.Thread(target=attempt, args=[job], daemon=True).start()
        left = len(jobs)
        while left:
            try:
                if error := outcomes.get(timeout=self.period - (self._elapsed() - 0.5) % self.period):
                    raise error
                left -= 1
                continue
            except queue.Empty:
                pass
            self._sample()

    def _figures_of(self, node):
        port = self.bed.metrics_ports.get(node)
        return {**(metrics(port) if port else {}), **usage(node.pid)}

    def _sample(self):
        found = {}
        for node in [*self.bed.servers, *self.bed.agents, self.feed, self.archive]:
            node.check_alive()
            found[node.name] = self._figures_of(node)
            assert not found[node.name].get("contradictions_total"), f"escrow misled {node}"
        for server in self.bed.servers:
            figures = found[server.name]
            for kind in ("log", "changes", "store"):
                figures[f"{kind}_disk_bytes"] = disk_bytes(*server.data.glob(f"{kind}*"))
            if reserve := figures.get("disk_reserve_bytes"):  # Or each would keep half of the one real disk.
                server.set_free_bytes(2 * int(reserve) + (self.options.room_mib << 20))
        whole = disk_bytes(self.folder)
        found["rig"] = {"whole_disk_bytes": whole, "backups_disk_bytes": disk_bytes(self.bed.archive),
                        "copy_disk_bytes": disk_bytes(self.copy),
                        "messages_disk_bytes": disk_bytes(*(node.log for node in self.bed.metrics_ports)),
                        "load_average": os.getloadavg()[0], "cpu_seconds_total": time.process_time(),
                        **self.machine.since_last()}
        if 0 < self._elapsed() < self.seconds - 1:
            parents = [part.pid for part in self.parts]
            found["mumps"] = self.helper.submit(usage_of_children, parents).result()
            found["clinic"] = self.progress.since_last()
        for owner, figures in found.items():
            self._note("samples", of=owner, figures=figures)
        assert whole < self.options.most_gb * 1e9, "the folder has outgrown --most-gb"
        assert shutil.disk_usage(self.folder).free > 1e9, "the disk is nearly full"

    def _strike(self):
        bed = self.bed
        nemesis = self.nemesis = SoakNemesis(bed, [self.feed, self.archive], random.Random(self.options.seed),
                                             self.folder / "faults.txt")

        def phase(name, faults, quick_faults, until, victims=()):
            self._say(f"{name} {victims or ''}")
            self._note("phases", name=name, rate=self.options.rate,
                       victims=list(map(str, [*victims, bed.spare_agent])))
            nemesis.victims = victims
            if self.options.quick:
                nemesis.longest_outage = 14
                for fault in quick_faults:
                    time.sleep(self.options.gap)
                    nemesis.strike_once(fault)
                time.sleep(max(0, until * self.seconds - self._elapsed()))
            else:
                possible = [fault for fault in faults if not (self.options.direct and fault in BY_PROXIES)]
                nemesis.strike(possible, self.options.gap, self.began + until * self.seconds)

        time.sleep(max(0, -self._elapsed()))
        phase("first storm", STORM_FAULTS, ["long_outage"], STEADY[0])
        leader = bed.leader()
        follower = [server for server in bed.servers_at("main") if server is not leader][-1]
        phase("steady", STEADY_FAULTS, ["power_loss", "lose_agent"], STEADY[1],
              [follower, bed.servers_at("standby")[-1], bed.agents[-1]])
        phase("last storm", STORM_FAULTS, [], 1)
        self._say(f"faults: {dict(nemesis.counts)}")

    def _back_up(self):
        """A fault may make one fail, but not every try for minutes."""
        def backup():
            done = self.bed.admin("backup", self.bed.archive, "--keep", 1, check=False, timeout=900)
            with (self.folder / "backups.log").open("a") as log:
                log.write(done.stdout + done.stderr)
            return done.returncode == 0

        for twelfth in range(1, 12):
            time.sleep(max(0, self.seconds * twelfth / 12 - self._elapsed()))
            wait_for(backup, 300, "a backup")
            self.bed.admin("top", "--count", 1, check=False)

    def _run_hospitals(self):
        """The clinic has no scratch, no TSTART and no process that ends, so the hospital runs beside it."""
        rounds = 0
        while self._elapsed() < self.seconds:
            rounds += 1
            self._run_hospital(rounds)
        self._say(f"{rounds} rounds of the hospital passed their checks")

    def _run_hospital(self, seed):
        def hospital(*words, **options):
            output_of(sys.executable, ROOT / "bench/m_hospital.py", *words, timeout=1800, **options)

        def extracted():
            """A fault may take its view."""
            with end.open("wb") as file:
                return subprocess.run([LARCH, "extract", "^TMP", *names, "--agent", self.socket], stdout=file,
                                      stderr=subprocess.DEVNULL).returncode == 0

        data, log, end = (self.folder / f"hospital{suffix}" for suffix in (".zwr", ".json", "-end.zwr"))
        size = ["--seed", seed, "--patients", 200, "--records", 100, "--backlog", 100, "--lock-seconds", 600]
        hospital("data", data, *size)
        text = "".join(path.read_text("latin-1") for path in [data, *ROOT.glob("bench/hospital/routines/*")])
        names = sorted(set(re.findall(r"\^ZH[A-Z]+", text)))
        for name in names:
            larch("kill", name, "--agent", self.socket, *PATIENCE)
        larch("load", data, "--agent", self.socket, *PATIENCE)
        workloads = ["mix"] if self.options.quick else ["thirty", "mix", "tasks", "batch", "loop", "report"]
        hospital("run", log, "--workloads", *workloads,
                 "--rounds", 1, "--transactions", "--terminals", 20, "--rate", 10, *size,
                 "--seconds", min(60, self.seconds / 10), env=self.environments[seed % AGENTS])
        wait_for(extracted, 300, "an extract")
        hospital("check", "--ended", end, log)

    def _await_clinic(self):
        while any(part.running for part in self.parts):
            assert self._elapsed() < self.seconds + 300, "the clinic hangs"
            assert self._elapsed() > self.seconds - 1 or all(part.running for part in self.parts), \
                "a part of the clinic has ended early"
            time.sleep(0.5)

    def _digest(self, *words):
        return output_of(*self.copier, *words, timeout=3600).strip()

    def _check_at_rest(self):
        """It waits, since a compaction or a closing connection ends in time, and a leak doesn't."""
        limits = {(server, table): 0 for server in self.bed.servers for table in EMPTY_AT_REST}
        if self.options.quick:
            limits |= {(node, name): most for node in self.bed.servers + self.bed.agents
                       for name, most in QUICK_LIMITS[node.name.split("-")[0]].items()}
        over, deadline = dict.fromkeys(limits), time.monotonic() + 120
        while over:
            assert time.monotonic() < deadline, f"too much is left at rest: {over}"
            time.sleep(0.2)
            figures = {node: self._figures_of(node) for node in dict(over.keys())}
            over = {(node, name): value for node, name in over
                    if (value := figures[node].get(name, math.inf)) > limits[node, name]}

    def _check(self):
        self._say(output_of(LARCH, "bench", "merge", *self.results, "--agent", self.socket, timeout=3600))
        wait_for(lambda: not json.loads(self.bed.admin("locks", "--json").stdout), what="no locks")
        self._check_at_rest()
        larch("set", "^SoakEnd", 1, "--agent", self.socket)
        self.feed.kill()
        with ThreadPoolExecutor() as pool:
            copy = pool.submit(self._digest, "finish", self.copy, self.socket)
            self.digest = self._digest("digest", self.socket)
        assert copy.result() == self.digest, f"the copy has {copy.result()}, and the database {self.digest}"
        self._say(f"the feed's copy equals the database: {self.digest}")
        verdict = self.bed.admin("verify", timeout=3600).stdout
        stores = [server for server in self.bed.servers if server.role != "tiebreaker"]
        assert f"all {len(stores)} servers hold the same" in verdict, verdict
        self._say("so does every server, with the standby")
        wait_for(lambda: "set ^SoakEnd" in larch("history", "^SoakEnd", "--from", self.bed.archive).stdout,
                 300, "the archive")
        assert "has a gap" not in self.archive.log.read_text(), "the archive has a gap"

    def _check_restore(self):
        self.archive.stop()
        for node in self.bed.metrics_ports:
            node.stop()
        self.bed.check_logs()
        for server in self.bed.servers[1:]:  # They equal the first, and the restore needs their room.
            shutil.rmtree(server.data)
        restored = Cluster(self.folder / "restored")
        larch("restore", self.bed.archive, "--at", "latest", "--dir", restored.folder,
              "--port", restored.port, timeout=3600)
        digest = self._digest("digest", restored.start().agents[0].socket)
        restored.stop()
        assert digest == self.digest, f"the restore has {digest}, and the database {self.digest}"
        shutil.rmtree(restored.folder)
        self._say("so does a restore from the last backup and the archive")
