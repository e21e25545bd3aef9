#!/usr/bin/env python3
"""Records Python programs under random faults while the log is archived, and replays all that they did.

The database at the end, each backup and restores to many moments must all be instants of that one history.
"""

import argparse
import collections
import itertools
import math
import shutil
import signal
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

import books  # noqa: E402
from archiving import Archive, as_text, restored  # noqa: E402
from backups import record_time  # noqa: E402
from cluster import LARCH, larch, wait_for  # noqa: E402
from counters import Rise  # noqa: E402
from nemesis import ESCROW_FAULTS, KEEPER_FAULTS, LANES, LINK_FAULTS  # noqa: E402
from nemesis import MACHINE_FAULTS, SPACE_FAULTS, Nemesis, both_ways, lanes_of  # noqa: E402
from rig import DISTANCE, PATIENCE, RELAYS  # noqa: E402
from testbed import BUILD, Node, NodeWithDisk, Testbed  # noqa: E402

ARCHIVE_FAULTS = ["crash_archive", "freeze_archive", "cut_archive", "archive_power_loss"]
FAULTS = [*sum(LANES.values(), []), *ESCROW_FAULTS, *KEEPER_FAULTS, *LINK_FAULTS, *ARCHIVE_FAULTS]
FAILOVERS = {*LANES["servers"], *LANES["network"], *ESCROW_FAULTS, *KEEPER_FAULTS, *LINK_FAULTS, "bounce",
             *MACHINE_FAULTS}
JOBS = ["blocks", "tickets", "turns", "merges"]
LEASE = 10


class Clerk(Node):
    """Each start is a new process, with a record of its own. The nemesis takes it for a recorder."""

    def __init__(self, name, folder, words, program="clerk.py"):
        super().__init__(name, [], folder)
        self._program = RELAYS / program
        self.env = {"PYTHONPATH": str(BUILD / "python"), "LARCH_PLANT": self.env.get("LARCH_PLANT", "none")}
        self._words = words
        self._starts = itertools.count(1)

    def start(self):
        self._record = self.log.with_name(f"{self.name}-{next(self._starts)}.steps")
        self.argv = [str(word) for word in (sys.executable, self._program, self._record, *self._words)]
        return super().start()

    def ask_to_finish(self):
        wait_for(self._record.exists, what=f"{self} to start")
        self.check_alive()
        self._signal(signal.SIGTERM)

    def complaints_by(self, deadline):
        if not self._ended_within(max(0, deadline - time.monotonic())):
            yield f"calls-are-answered: {self} still waited after the faults had healed"
        elif self._child.wait() != 0:
            yield f"fitting-answers: see {self.log}"
        self.discard()


class Follower(NodeWithDisk, Archive):
    """`larch backup --follow`, behind the proxies."""

    def __init__(self, bed):
        super().__init__("archive", [LARCH, "backup", "--follow", bed.archive, "--config", bed.config],
                         bed.folder, "127.0.4.1", bed.archive)
        self.backups = bed.archive


class ArchiveNemesis(Nemesis):
    backups_kept = 1000  # So that every moment can still be restored.
    follower = None

    def crash_archive(self):
        self._restart([self.follower])

    def freeze_archive(self):
        self._freeze([self.follower])

    def cut_archive(self):
        servers = self.random.sample(self.bed.servers, self.random.randint(1, len(self.bed.servers)))
        self._cut(both_ways([self.follower], servers))

    def archive_power_loss(self):
        with self._noted():
            self.follower.set_sync_time(0.1)
            self._sleep(0.2, 0.5)
            with self._down([self.follower]):
                self.counts["archive_writes_unsynced"] += self.follower.lose_unsynced(self.random)
                self.follower.set_sync_time(0.0005)


class Run:
    def __init__(self, options, bed):
        self.options = options
        self.bed = bed
        self.random = Random(options.seed)
        self.counts = collections.Counter()
        self.follower = Follower(bed)
        self._journal = bed.folder / "faults.record"
        self._journal.touch()
        self._backups = []
        self._complaints = []
        sockets = [agent.socket for agent in bed.agents]
        self.clerks = [
            Clerk(f"clerk{number + 1}", bed.folder,
                  [options.seed, ",".join(job for job in options.jobs * 2 if job != "merges" or number == 0),
                   sockets[number], sockets[number - 1]]) for number in range(len(sockets))]

    def run(self):
        self.follower.start()
        wait_for(lambda: "restores can begin" in self.follower.log.read_text(), what="the first backup")
        for clerk in self.clerks:
            clerk.start()
        time.sleep(2)
        moments = [time.time() - 0.5]
        self._make_faults()
        self.bed.await_sound()
        for clerk in self.clerks:
            clerk.ask_to_finish()
        deadline = time.monotonic() + PATIENCE + LEASE
        self._complaints = [each for clerk in self.clerks for each in clerk.complaints_by(deadline)]
        end = self._settled_end()
        self.follower.catch_up()
        self.follower.stop()
        assert "has a gap" not in self.follower.log.read_text(), "BROKEN archive-is-whole"
        larch("restore", self.bed.archive, "--check")
        self._check([*self._copies(moments + self._moments_amid_faults(moments[0])), end])
        self.bed.admin("verify", "--timeout", 60)
        self.bed.check_logs()

    def _make_faults(self):
        lanes = []
        for names in [*lanes_of(not self.options.near, crowded=False).values(), ARCHIVE_FAULTS]:
            if chosen := [name for name in names if name in self.options.faults]:
                nemesis = ArchiveNemesis(self.bed, self.clerks, Random(self.random.random()), self._journal)
                nemesis.follower = self.follower
                lanes.append((nemesis, chosen))
        rise, deadline = Rise("receipts", "early_grants"), time.monotonic() + self.options.seconds
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(nemesis.run, names, deadline) for nemesis, names in lanes]
            while time.monotonic() < deadline or not all(future.done() for future in futures):
                rise.note(self.bed.status())
                time.sleep(0.5)
        for future, (nemesis, _) in zip(futures, lanes):
            future.result()
            self.counts.update(nemesis.counts)
            self._backups += nemesis.backups
        self.counts.update(rise.counts)

    def _settled_end(self):
        """The locks of killed clerks come free first, so none of their writes can still apply."""
        agent = self.bed.agents[0].socket
        shell = larch("shell", "--agent", agent, input=f"lock +^Ledger:{PATIENCE + LEASE} write $test,!\n")
        assert shell.stdout == "1\n", "BROKEN locks-come-free"
        self._ended = time.time()
        return books.Copy("the database", math.inf).load(larch("extract", "--agent", agent, "^Ledger").stdout)

    def _starts_of_failovers(self):
        lines = map(str.split, self._journal.read_text().splitlines())
        return [float(began) for _, began, _, _, name, *_ in lines if name in FAILOVERS]

    def _moments_amid_faults(self, first):
        """Half of them are just after the start of a fault of the servers."""
        starts = [began + self.random.uniform(0, 0.4) for began in self._starts_of_failovers()]
        chosen = self.random.sample(starts, min(len(starts), self.options.moments // 2))
        return [min(moment, self._ended) for moment in chosen] + [
            self.random.uniform(first, self._ended) for _ in range(self.options.moments - len(chosen))]

    def _copies(self, moments):
        archive, clock_offset = self.bed.archive, time.time() - record_time() / 1e6
        for number, moment in enumerate(moments):
            copy = books.Copy(f"the restore to {as_text(moment)}", moment, moment)
            if number == 1:
                yield copy.load(self._restore("moment", "--at", as_text(moment)))
            else:
                yield copy.load(self.follower.recover("^Ledger", "--at", as_text(moment)).stdout)
        for backup in self._backups[-2:]:
            copy = books.Copy(f"backup {backup.number}", backup.began / 1e6 + clock_offset)
            yield copy.load(self._restore(backup.number, "--backup", backup.number))
        whole_log = larch("recover", "^Ledger", "--from", archive, "--at", "latest", "--backup", 1).stdout
        yield books.Copy("the whole log", math.inf).load(whole_log)

    def _restore(self, name, *words):
        with restored(self.bed.archive, self.bed.folder / f"restored-{name}", *words) as cluster:
            return cluster.client("extract", "^Ledger")

    def _check(self, copies):
        ledger = books.read_books(sorted(self.bed.folder.glob("*.steps")))
        complaints = [*self._complaints, *books.check(ledger, copies)]
        assert not complaints, "".join(f"\nBROKEN {complaint}" for complaint in complaints[:50])
        self.counts.update(books.count(ledger), copies_checked=len(copies))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=Random().randrange(10 ** 6), help="of faults and calls")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--servers", type=int, choices=[3, 5], default=3)
    parser.add_argument("--faults", nargs="*", choices=FAULTS + MACHINE_FAULTS + SPACE_FAULTS, default=FAULTS,
                        metavar="NAME")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=JOBS, help="of the programs")
    parser.add_argument("--moments", type=int, default=12, help="to restore")
    parser.add_argument("--near", action="store_true", help="don't put the servers far apart")
    parser.add_argument("--packet-budget", type=int, default=0, help="of the servers")
    parser.add_argument("--dir", help="where to make the run's folder, which is kept if the run fails")
    options = parser.parse_args()
    bed, run = Testbed(Path(tempfile.mkdtemp(prefix="rig-", dir=options.dir)).resolve()), None
    try:
        bed.start(options.servers, agents=3, packet_budget=options.packet_budget)
        bed.proxies.distance = 0 if options.near else DISTANCE
        run = Run(options, bed)
        run.run()
    except Exception:
        print(f"{traceback.format_exc()}FAILED with seed {options.seed}. The evidence is in {bed.folder}")
        return 1
    finally:
        for process in [*run.clerks, run.follower] if run else []:
            process.discard()
        bed.stop()
    print("PASSED", *(f"{name}={count}" for name, count in sorted(run.counts.items())))
    shutil.rmtree(bed.folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
