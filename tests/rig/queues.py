#!/usr/bin/env python3
"""Lines asyncio sessions up for locks under random faults, and checks who goes first and who meets a ring."""

import asyncio
import collections
import contextlib
import itertools
import json
import sys
import time
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from nemesis import ESCROW_FAULTS, LANES, Nemesis, lanes_of  # noqa: E402
from rig import PATIENCE  # noqa: E402
from small_run import run_on_three_servers  # noqa: E402
from testbed import BUILD  # noqa: E402

sys.path.insert(0, str(BUILD / "python"))

import larch  # noqa: E402

FAULTS = [*LANES["servers"], *LANES["network"], *ESCROW_FAULTS, "crash_agent", "stop_agent", "freeze_agent"]
TRIALS_AT_ONCE = 4


class Trial:
    """A few sessions, on locks of their own. Each starts to wait only when `larch locks` shows the last."""

    _numbers = itertools.count(1)

    def __init__(self, bed, random):
        self.root = ("Queue", next(self._numbers))
        self._bed = bed
        self._random = random
        self._sessions = []
        self._waits = []

    async def run(self, kind):
        """Returns what to count. A session that expires loses its place, so its trial shows nothing."""
        try:
            for _ in range(self._random.randint(3, 6)):
                socket = self._random.choice(self._bed.agents).socket
                self._sessions.append(await larch.aio.connect(socket, timeout=None))
            complaint = await getattr(self, kind)(*self._sessions)
            for db in self._sessions:
                await db.kill(self.root)
        except larch.Expired:
            return "trials_void"
        finally:
            for wait in self._waits:
                wait.cancel()
            await asyncio.gather(*self._waits, return_exceptions=True)
            for db in self._sessions:
                await db.close()
        assert not complaint, f"BROKEN {complaint}, in {self.root}"
        return f"{kind}s"

    async def line(self, holder, *waiters):
        """One waiter gives up, while the line stands or as it starts to move."""
        await holder.lock(self.root)
        shares = [self._random.random() < 0.3 for _ in waiters]
        for db, shared in zip(waiters, shares):
            await self._queue(self._take_turn(db, shared))
        if any(wait.done() for wait in self._waits):
            return f"locks-never-overlap: {self._waits}"
        quitter = self._random.choice(self._waits)
        asyncio.get_running_loop().call_later(self._random.uniform(0, 0.02), quitter.cancel)
        await asyncio.sleep(self._random.uniform(0, 0.02))
        await holder.unlock(self.root)
        await self._settle()
        turns = [(wait.result(), shared) for wait, shared in zip(self._waits, shares) if not wait.cancelled()]
        for (earlier, one_shares), (later, other_shares) in itertools.combinations(turns, 2):
            if earlier >= later and not (one_shares and other_shares):
                return f"waiters-keep-order: the places and shares were {turns}"

    async def ring(self, *sessions):
        """Each holds a lock and waits for the next one's, so the last closes the ring."""
        for number, db in enumerate(sessions):
            await db.lock((*self.root, number))
        for number, db in enumerate(sessions[:-1]):
            await self._queue(self._pass_on(db, number + 1))
        with contextlib.suppress(larch.Deadlock):
            is_granted = await sessions[-1].try_lock((*self.root, 0), PATIENCE)
            return f"rings-fail-one-wait: the last got {is_granted}"
        await sessions[-1].unlock_all()
        await self._settle()

    async def _take_turn(self, db, shared):
        async with db.lock(self.root, shared=shared):
            return await db.increment(self.root)

    async def _pass_on(self, db, number):
        try:
            await db.lock((*self.root, number))
        finally:
            await db.unlock((*self.root, number - 1))  # Another task took it, so unlock_all would leave it.
            await db.unlock_all()

    async def _settle(self):
        for outcome in await asyncio.gather(*self._waits, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome

    async def _queue(self, call):
        self._waits.append(asyncio.create_task(call))
        while not any(wait.done() for wait in self._waits):
            if await asyncio.to_thread(self._count_waiters) == len(self._waits):
                return

    def _count_waiters(self):
        listing = self._bed.admin("locks", "--json", f"^Queue({self.root[1]})", check=False).stdout
        return sum(lock["count"] == 0 for lock in json.loads(listing or "[]"))


async def check(options, bed):
    random, deadline, counts = Random(options.seed), time.monotonic() + options.seconds, collections.Counter()
    lanes = [(Nemesis(bed, [], Random(random.random()), bed.folder / "faults.record"), chosen)
             for names in lanes_of(far=True, crowded=False).values()
             if (chosen := [name for name in names if name in options.faults])]
    faults = asyncio.gather(*(asyncio.to_thread(nemesis.run, names, deadline) for nemesis, names in lanes))

    async def run_trials():
        while time.monotonic() < deadline:
            counts.update([await Trial(bed, random).run(random.choice(["line", "ring"]))])

    trials = asyncio.gather(*(run_trials() for _ in range(TRIALS_AT_ONCE)))
    await faults
    await asyncio.wait([trials], timeout=max(0, deadline - time.monotonic()) + 2 * PATIENCE)
    assert trials.done(), "BROKEN calls-are-answered"
    trials.result()
    bed.check_logs()
    for nemesis, _ in lanes:
        counts.update(nemesis.counts)
    print("PASSED", *(f"{name}={count}" for name, count in sorted(counts.items())))


def main():
    loop = asyncio.new_event_loop()
    return run_on_three_servers(__doc__, FAULTS,
                                lambda options, bed: loop.run_until_complete(check(options, bed)))


if __name__ == "__main__":
    sys.exit(main())
