#!/usr/bin/env python3
"""Runs a real cluster under load and random faults, and checks each round's record against the promises."""

import argparse
import collections
import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from backups import record_backup  # noqa: E402
from cluster import LARCH, larch, wait_for  # noqa: E402
from counters import watch  # noqa: E402
from nemesis import CROWD_FAULTS, ESCROW_FAULTS, KEEPER_FAULTS, LANES, LINK_FAULTS  # noqa: E402
from nemesis import MACHINE_FAULTS, PAUSES, SITE_FAULTS, SITE_LINK_FAULTS, SPACE_FAULTS  # noqa: E402
from nemesis import Nemesis, lanes_of  # noqa: E402
from routes import send_through_followers  # noqa: E402
from testbed import BUILD, Node, Testbed, crowding, load_words  # noqa: E402

MOST_EXTRA_ROUNDS = 8
PATIENCE = 20  # Seconds for a sound cluster to answer the last calls.
RELAYS = Path(__file__).resolve().with_name("relays")
SECOND_REGION = ("add -segment SECOND -file=0:/second.dat\n"
                 "add -region SECOND -dynamic=SECOND -key_size=1019 -record_size=32767 -stdnullcoll\n")
CLIENTS = ["library", "gtm", "omi"]
DISTANCE = 0.002  # Seconds between servers that are far apart, so that a commit is much slower than a sync.


class Recorder(Node):
    """Each start is a new client, with a record of its own."""

    def __init__(self, name, folder, agents, words, build=BUILD):
        super().__init__(name, [], folder)
        self.build = build
        self._words = ["--agent", ",".join(agent.socket for agent in agents), *words]
        self._starts = 0
        self.move_into(agents[0].guest)

    def start(self):
        self._starts += 1
        record = self.log.with_name(f"{self.name}-{self._starts}.record")
        self.argv = [str(word) for word in (self.build / "rig_record", *self._words, "--out", record)]
        return super().start()

    def ask_to_finish(self):
        record = Path(self.argv[-1])
        wait_for(lambda: record.exists() and record.stat().st_size > 0, what=f"{self.name} to start")
        self.check_alive()
        self._signal(signal.SIGTERM)

    def finished_by(self, deadline):
        return self._ended_within(max(0, deadline - time.monotonic())) and self._child.wait() == 0

    def _signal(self, number):
        """A recorder with relays leads a process group, which is stopped, woken and killed as one."""
        if number != signal.SIGTERM and self._child.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)
        super()._signal(number)


def end_jobs_in(folder):
    """A process that JOB started leaves its parent's group, and would wait for ever for a stopped cluster."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cwd").readlink() == folder and (process / "comm").read_text() == "mumps\n":
                os.kill(int(process.name), signal.SIGKILL)


class Round:
    far = False
    checkers_options = []

    def __init__(self, options, testbed, number):
        self.far = self.far or options.far == "only"
        self.options = options
        self.bed = testbed
        self.tag = f"Rig{number}"
        self.folder = testbed.folder / f"round-{number}"
        self.folder.mkdir()
        self.random = Random(f"{options.seed} {number}")
        self.counts = collections.Counter()
        self._journal = self.folder / "faults.record"
        self._backups = []
        self._cleanup = contextlib.ExitStack()

    def run(self, seconds):
        began = time.monotonic()
        self.bed.proxies.distance = DISTANCE if self.far else 0
        with self._cleanup:
            clinic = self._start_clinic(seconds) if self.options.clinic_rate else None
            agents = self.bed.agents
            recorders = self._start_recorders()
            counters = self._counters_to_watch()
            with crowding(self.bed.crowd, self.folder), \
                    self._beside(self.options.through_followers, send_through_followers, agents[1:]), \
                    self._beside(counters, watch, counters):
                self._make_faults(recorders, time.monotonic() + seconds)
            self.bed.await_sound()
            for agent in agents:  # Or its clients' verdicts would hide the cause.
                agent.check_alive()
            for recorder in recorders:
                recorder.ask_to_finish()
            stuck = self._unfinished(recorders, PATIENCE)
            sweep = self._start_recorder("sweep", agents[:1], "--sweep", int(time.monotonic() - began) + 5)
            stuck += self._unfinished([sweep], 2 * PATIENCE)
            for backup in self._backups:
                record_backup(self.bed.archive, backup, self.folder, self.tag,
                              int(time.monotonic() - began) + 30)
                self.counts["backups_checked"] += 1
            self._check_records()
            self._check_marks()
            assert not stuck or self.options.despite_stuck, \
                f"BROKEN calls-are-answered: {stuck} still waited after the faults had healed"
            if clinic:
                assert clinic.wait(120) == 0, "the clinic workload's own checks failed"
        self.bed.admin("verify", "--timeout", 60)
        self.bed.check_logs()
        for agent in agents + self.bed.crowd:
            agent.check_alive()
        if self.far:
            self._check_escrow()

    def contents(self):
        references = [f"^{self.tag}{kind}" for kind in "HCBGPQI"]
        return larch("extract", "--agent", self.bed.agents[0].socket, *references).stdout.splitlines()[2:]

    def _check_marks(self):
        def ask(*words):
            return larch(*words, "--agent", self.bed.agents[0].socket).stdout.strip()

        assert ask("data", "^RigClash") == "0", "BROKEN jobs-are-unique: see ^RigClash"
        assert ask("data", "^RigRevoked") == "0", "BROKEN revoked-stays-out: see ^RigRevoked"
        for name, node in [("gtm_jobs", "^RigJobs"), ("gtm_interrupts", "^RigInterrupts")]:
            self.counts[name] = int(ask("get", node, "--default", "0"))
            ask("kill", node)

    def _check_escrow(self):
        assert self.counts["receipts"] and self.counts["deposits"], "escrow was never used"

    def _counters_to_watch(self):
        return [*["receipts", "deposits", "reads_behind_receipts"] * self.far,
                *["early_grants", "recalls_ahead"] * (self.far or self.options.hot_locks),
                *["recalls_lapsed"] * bool(self.bed.crowd)]

    def _start_recorders(self):
        agents = self.bed.agents
        words = ("--seconds", 86400, "--pause", self.options.pause, *["--hot-locks"] * self.options.hot_locks)
        # The last can move from agent to agent, unless those have different clocks.
        reaches = [[agent] for agent in agents] + [agents[::-1]] * (not self.bed.in_guests)
        recorders = [self._start_recorder(f"client{number}", reach, *words)
                     for number, reach in enumerate(reaches, 1) if "library" in self.options.clients]
        for protocol, exposed in [("gtm", agents[1:]), ("omi", agents[-1:])]:
            for agent in [agents[0], *exposed] if protocol in self.options.clients else []:
                reopens = protocol == "gtm" and agent is agents[1] and self.bed.program == LARCH
                way = ["--through", self._relay(protocol, agent, reopens), *["--reopens"] * reopens]
                recorders.append(
                    self._start_recorder(f"{agent}-{protocol}", [agent], *words, "--sessions", 4, *way))
        return recorders

    def _relay(self, protocol, agent, reopens=False):
        """Returns the command that starts one."""
        if protocol == "omi":
            words = [sys.executable, "-S", RELAYS / "omi_calls.py", agent.omi_port]
            return f"exec {shlex.join(map(str, words))}"
        folder = self.folder / f"{agent}-{protocol}"
        options = ["--agent", agent.socket, "--database", "/second.dat", *["--reopen"] * reopens]
        exports = larch("gtm-env", *options, folder).stdout
        self._cleanup.callback(end_jobs_in, folder)
        mumps = f'{exports}cd {shlex.quote(str(folder))} && exec "$gtm_dist/mumps"'
        if agent is not self.bed.agents[-1]:
            names = "".join(f"add -name {self.tag}{kind} -region=SECOND\n" for kind in "HBP")
            subprocess.run(f"{mumps} -run GDE", shell=True, check=True, capture_output=True, text=True,
                           input=SECOND_REGION + names + "exit\n")
        subprocess.run(f"{mumps} {shlex.quote(str(RELAYS / 'gtmcalls.m'))}", shell=True, check=True)
        return f"{mumps} -run gtmcalls"

    @contextlib.contextmanager
    def _beside(self, wanted, task, subjects):
        """Runs the task meanwhile, and adds up what it counted."""
        if not wanted:
            yield
            return
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            counts = pool.submit(task, self.bed, subjects, done)
            try:
                yield
            finally:
                done.set()
            self.counts.update(counts.result())

    def _start_recorder(self, name, agents, *words, build=BUILD):
        naps = self.options.crowded and agents[0] is not self.bed.agents[0]
        words = ["--tag", self.tag, "--seed", self.random.getrandbits(32), *words, *["--naps"] * naps]
        recorder = Recorder(name, self.folder, agents, words, build)
        self._cleanup.callback(recorder.discard)
        return recorder.start()

    @staticmethod
    def _unfinished(recorders, seconds):
        deadline = time.monotonic() + seconds
        stuck = [recorder for recorder in recorders if not recorder.finished_by(deadline)]
        for recorder in stuck:
            recorder.discard()
        return stuck

    def _start_clinic(self, seconds):
        log = self.folder / "clinic.log"
        words = load_words(
            "clinic", self.bed.agents[:1], "--seconds", seconds, "--warm-up", 0,
            "--rate", self.options.clinic_rate, "--sessions", 100, "--patients", 200, "--threads", 1,
            "--think", 0.5, "--style", self.random.choice(["serial", "pipelined"]))
        with log.open("w") as output:
            clinic = self._cleanup.enter_context(subprocess.Popen(words, stdout=output, stderr=output))
        self._cleanup.callback(clinic.kill)
        wait_for(lambda: "running" in log.read_text() or clinic.poll() is not None, 120, "the clinic load")
        return clinic

    def _make_faults(self, recorders, deadline):
        self._journal.touch()
        # With both, an agent could be kept from a whole majority.
        faults = set(self.options.faults) - ({"hide_leader"} if self.options.through_followers else set())
        lanes = [(Nemesis(self.bed, recorders, Random(self.random.random()), self._journal), chosen)
                 for names in lanes_of(self.far, self.options.crowded).values()
                 if (chosen := [name for name in names if name in faults])]
        with ThreadPoolExecutor() as pool:
            for future in [pool.submit(nemesis.run, names, deadline) for nemesis, names in lanes]:
                future.result()
        time.sleep(max(1, deadline - time.monotonic()))
        for nemesis, _ in lanes:
            self.counts.update(nemesis.counts)
            self._backups += nemesis.backups

    def _check_records(self):
        records = sorted(record.name for record in self.folder.glob("*.record"))
        words = [*self.checkers_options, *records, *self.bed.folder.glob("server-*.log")]
        check = subprocess.run([BUILD / "rig_check", *words], cwd=self.folder, text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        (self.folder / "verdict.txt").write_text(check.stdout)
        assert check.returncode == 0, f"the checker says:\n{check.stdout}"
        self.counts.update({name: int(count) for name, count in
                            (word.split("=") for word in check.stdout.split()[1:])})


class FarRound(Round):
    """The servers are far apart, so escrow opens."""

    far = True


def with_extra_rounds(kinds, awaited, totals):
    """Some events depend on chance. Each round that waits for one is checked like any other."""
    yield from kinds
    for _ in range(MOST_EXTRA_ROUNDS):
        if all(totals[name] for name in awaited):
            return
        yield kinds[-1]


def run_rounds(options, testbed, kinds):
    totals = collections.Counter()
    previous = contents = None
    for number, kind in enumerate(with_extra_rounds(kinds, options.until, totals), 1):
        this = kind(options, testbed, number)
        this.run(min(options.round, options.seconds))
        if previous:
            assert previous.contents() == contents, f"the data of round {number - 1} has changed since"
            shutil.rmtree(previous.folder)
        previous, contents = this, this.contents()
        totals.update(this.counts)
        print(f"round {number} passed: {this.counts['calls']} calls", flush=True)
    print("PASSED", *(f"{name}={count}" for name, count in sorted(totals.items())))


def make_parser(description):
    every_fault = [*sum(LANES.values(), []), *ESCROW_FAULTS, *KEEPER_FAULTS, *CROWD_FAULTS]
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=Random().randrange(10 ** 6),
                        help="of the faults and the calls")
    parser.add_argument("--seconds", type=int, default=120, help="of faults, in all")
    parser.add_argument("--round", type=int, default=60, help="seconds of faults between checks")
    parser.add_argument("--servers", type=int, choices=[3, 5], default=3)
    parser.add_argument("--layout", dest="servers", default=argparse.SUPPRESS,
                        help="in place of that: voters, replicas and arbiters by site, such as 'vv|vv|a'")
    parser.add_argument("--agents", type=int, choices=range(2, 9), default=3)
    by_name = [*LINK_FAULTS, *MACHINE_FAULTS, *PAUSES, *SITE_FAULTS, *SITE_LINK_FAULTS, *SPACE_FAULTS]
    parser.add_argument("--faults", nargs="*", choices=every_fault + by_name, default=every_fault,
                        metavar="NAME", help="to choose from")
    parser.add_argument("--also", nargs="+", choices=by_name, default=[], metavar="NAME",
                        help="faults to choose from beside those")
    parser.add_argument("--clinic-rate", type=int, default=3000, help="requests/s, or 0 for no clinic load")
    parser.add_argument("--pause", type=int, default=6, help="mean milliseconds between a session's actions")
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=CLIENTS, help="the kinds to record")
    parser.add_argument("--through-followers", action="store_true",
                        help="keep all agents but the first from the leader, in place of hide_leader")
    parser.add_argument("--news-from-followers", type=int, default=0, metavar="PERCENT",
                        help="of the agents, which the leader sends away for their news whatever its load")
    parser.add_argument("--crowded", action="store_true",
                        help="add 32 busy agents, and let the recorders of all but the first agent nap")
    parser.add_argument("--packet-budget", type=int, default=0, help="of the servers; --crowded sets one too")
    parser.add_argument("--hot-locks", action="store_true", help="record nothing but work on a few hot locks")
    parser.add_argument("--far", choices=["also", "only", "never"], default="also",
                        help="rounds with the servers far apart; also: one more for every two of the others")
    parser.add_argument("--until", nargs="+", default=[], metavar="COUNT",
                        help=f"add up to {MOST_EXTRA_ROUNDS} rounds, until none of these counts is zero")
    parser.add_argument("--despite-stuck", action="store_true",
                        help="go on after calls that were never answered, to see what else a bug breaks")
    parser.add_argument("--dir", help="where to make the run's folder, which is kept if the run fails")
    return parser


def run(options, kinds, program=LARCH):
    """Runs one round of each kind on a new cluster. Returns the exit code."""
    folder = Path(tempfile.mkdtemp(prefix="rig-", dir=options.dir)).resolve()
    print(f"seed {options.seed}, in {folder}", flush=True)
    options.faults = [*options.faults, *options.also]
    os.environ["LARCH_FORCED_NEWS_PERCENT"] = str(options.news_from_followers)
    testbed = Testbed(folder, program, in_guests=any(name in options.faults for name in PAUSES))
    try:
        testbed.start(options.servers, options.agents, options.crowded, options.packet_budget)
        run_rounds(options, testbed, kinds)
    except Exception:
        (folder / "failure.txt").write_text(f"{sys.argv}\nseed {options.seed}\n{traceback.format_exc()}")
        print(f"{traceback.format_exc()}FAILED with seed {options.seed}. The evidence is in {folder}")
        return 1
    finally:
        testbed.stop()
    shutil.rmtree(folder)
    return 0


def main():
    options = make_parser(__doc__).parse_args()
    rounds = -(-options.seconds // options.round)
    return run(options, [Round] * rounds + [FarRound] * (rounds // 2 if options.far == "also" else 0))


if __name__ == "__main__":
    sys.exit(main())
