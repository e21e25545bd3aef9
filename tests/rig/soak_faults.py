"""The soak's faults, and what M programs may be told in them."""

import contextlib
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import larch, wait_for
from nemesis import SURVIVED_OUTAGE, Nemesis

AGENT_FAULTS = ["crash_agent", "stop_agent", "freeze_agent", "cut_agent"]
STEADY_FAULTS = AGENT_FAULTS + ["crash", "stop", "freeze", "power_loss", "slow_disk", "isolate",
                                "freeze_client", "lose_agent"]
STORM_FAULTS = STEADY_FAULTS + ["crash_all", "power_loss_all", "long_outage", "empty_disk", "hide_leader",
                                "zombie_leader", "strand_leader", "transfer", "reset_connections",
                                "split_sites", "change_rights", "crash_client"]
BY_PROXIES = ["cut_agent", "isolate", "hide_leader", "zombie_leader", "strand_leader", "reset_connections",
              "split_sites"]
OUTAGES = AGENT_FAULTS + ["crash_all", "power_loss_all", "long_outage"]
PATIENCE = ["--timeout", 120]
PROMPT = '''prompt use $principal:nowrap for  read line quit:$zeof  do run
 quit
run new $estack,$etrap set $etrap="quit:$estack  write $zstatus,! set $ecode=""""" xecute line write "ok",!
 quit
'''


class SoakNemesis(Nemesis):
    """One fault at a time, and none that excuses the loss of one of the loads' sessions."""

    victims = None  # Or the only servers and agents that it may strike.
    longest_outage = 28  # Seconds.

    def strike(self, names, gap, deadline):
        for name in itertools.cycle(self.random.sample(names, len(names))):
            time.sleep(max(0, min(gap * self.random.uniform(0.5, 1.5), deadline - time.time())))
            if time.time() >= deadline:
                return
            self.strike_once(name)

    def strike_once(self, name):
        self._name = name
        getattr(self, name)()
        self.counts[name] += 1
        if name in OUTAGES:
            for agent in self.bed.agents:
                larch("kill", "^SoakOutage", "--agent", agent.socket, *PATIENCE)
        self.bed.await_sound()

    def change_rights(self):
        rights = ["--everything"] if self.counts[self._name] % 2 else ["--read", "all", "--write", "all"]
        with self._noted(*rights):
            self.bed.admin("rights", "agent", *rights)

    def long_outage(self):
        """Of every server. A timed LOCK must wait it out, and the session keep its locks."""
        with self._holder(self.bed.agents[0]) as ask, ThreadPoolExecutor() as pool:
            with self._noted(), self._down(self.bed.servers):
                granted = pool.submit(ask, "lock +^SoakWanted:1 write $test", "1ok")
                self._sleep(13, self.longest_outage)
                assert not granted.done(), f"with no server, a LOCK gave {granted.result()!r}"
            granted.result()
            ask("set ^SoakHeld=1", "ok")
            assert not self._is_free("^SoakHeld"), "an outage cost a lock"
            assert not self._is_free("^SoakWanted"), "a LOCK that was granted is not held"

    def lose_agent(self):
        """For longer than a lease, so it has only one program. That must lose its lock, and write no more."""
        agent = self.bed.spare_agent
        with self._holder(agent) as ask:
            with self._noted(agent, agent=agent):
                away, back = self.random.choice([(agent.pause, agent.resume), (agent.kill, agent.start)])
                start = time.time()
                away()
                wait_for(lambda: self._is_free("^SoakHeld", 5), 120, "a lost agent's lock to come free")
                assert time.time() > start + SURVIVED_OUTAGE, "a session expired early"
                back()
            ask("set ^SoakLost=1", "%LARCH-E-EXPIRED")
        with self._prompt(self.bed.agents[0]) as ask:
            ask("write $data(^SoakLost)", "0ok")

    @contextlib.contextmanager
    def _prompt(self, agent):
        """An M process, as a function that runs a line and returns what it writes."""
        def ask(line, expected=""):
            print(line, file=program.stdin, flush=True)
            answer = program.stdout.readline()
            assert expected in answer, f"`{line}` gave {answer!r}"
            return answer

        folder = self.bed.folder / "prompt"
        folder.mkdir(exist_ok=True)
        (folder / "prompt.m").write_text(PROMPT)
        environment = {**self.bed.m_environments[agent], "gtmroutines": str(folder)}
        mumps = f"{environment['gtm_dist']}/mumps"
        with subprocess.Popen(["timeout", "--foreground", "300", mumps, "-run", "prompt"],
                              env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as program:
            yield ask

    @contextlib.contextmanager
    def _holder(self, agent):
        with self._prompt(agent) as ask:
            ask("lock +^SoakHeld", "ok")
            yield ask

    def _is_free(self, name, seconds=0):
        with self._prompt(self.bed.agents[0]) as ask:
            return ask(f"lock +{name}:{seconds} write $test", "ok").startswith("1")

    def _a_while(self):
        """An agent's sessions are promised 7 s, and `lose_agent` takes longer."""
        self._sleep(0.05, 6.5) if self._name in AGENT_FAULTS else super()._a_while()

    def _victim_among(self, nodes):
        return self.random.choice([node for node in nodes if node in self.victims])

    def _server(self):
        return self._victim_among(self.bed.servers) if self.victims else super()._server()

    def _agent(self):
        return self._victim_among(self.bed.agents) if self.victims else super()._agent()

    def _minority(self):
        return [self._server()]

    def _others(self, *servers):
        """Replicas first, since a fault that takes a second server of five must leave two voters."""
        return sorted(super()._others(*servers), key=lambda server: server.role != "replica")
