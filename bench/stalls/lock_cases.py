"""Locks, sessions and views in great numbers."""

import asyncio
import json
import sys
import time
from collections.abc import Callable
from subprocess import Popen

import larch
import larch.aio

from stage import Stage, await_line, case

SESSION_LOCKS = 20_000  # The most that one session may hold.
MOST_SESSIONS_OF_SHORT_NAMES = 99  # With the most locks each. Any more would fill the table.
MOST_SESSIONS_OF_LONG_NAMES = 6  # Any more would fill its bytes.
LONG = ("x" * 29,) * 29

# Its arguments are an agent, a number of sessions, the locks of each, and the subscripts that end each name.
HOARDER = """
import larch, sys
agent, sessions, locks, *tail = sys.argv[1:]
held = [larch.connect(agent, timeout=None) for _ in range(int(sessions))]
for number, session in enumerate(held):
    names = [("HOARD", lock * len(held) + number, *tail) for lock in range(int(locks))]
    for first in range(0, len(names), 100):
        session.lock(names[first:first + 100])
print("ready", flush=True)
sys.stdin.readline()
for session in held:
    session.unlock_all()
print("unlocked", flush=True)
sys.stdin.readline()
"""


def hoard(stage: Stage, sessions: int, locks: int = SESSION_LOCKS,
          tail: tuple[str, ...] = ()) -> "Popen[str]":
    if stage.scale < 1:
        locks = stage.scaled(locks)
    hoarder = stage.spawn(sys.executable, "-c", HOARDER, stage.agents[0], sessions, locks, *tail)
    await_line(hoarder, "ready")
    return hoarder


def seconds_of(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def expire(stage: Stage, name: str, hoarder: "Popen[str]", tail: tuple[str, ...] = ()) -> None:
    heir = larch.connect(stage.agents[0], timeout=None)
    with stage.watch(name) as scene:
        hoarder.kill()
        killed = time.monotonic()
        grant = heir.lock(("HOARD", 0, *tail))
        assert grant and grant.after_expiry
        scene.figures["seconds until one of its locks is granted"] = time.monotonic() - killed
        assert heir.lock(("HOARD",))
        scene.figures["seconds until their global is"] = time.monotonic() - killed
    heir.close()


@case
def long_locks_expire(stage: Stage) -> None:
    """Six sessions with 20,000 locks each, of 900 bytes and 30 subscripts, expire together."""
    stage.start()
    sessions = stage.scaled(6, MOST_SESSIONS_OF_LONG_NAMES)
    expire(stage, "long locks expire", hoard(stage, sessions, tail=LONG), LONG)


@case
def many_locks_expire(stage: Stage) -> None:
    """200,000 locks are held while a follower restarts, and then expire together."""
    stage.start()
    hoarder = hoard(stage, stage.scaled(10, MOST_SESSIONS_OF_SHORT_NAMES))
    status = stage.status()
    follower = next(server for server in stage.manifest["servers"] if server["id"] != status["leader"])
    with stage.watch("a follower restarts with them") as scene:
        scene.figures["seconds until it is sound"] = seconds_of(lambda: stage.restart(follower))
    expire(stage, "many locks expire", hoarder)


@case
def sessions_expire(stage: Stage) -> None:
    """6,000 sessions with 10 locks each expire together."""
    stage.start()
    expire(stage, "many sessions expire", hoard(stage, stage.scaled(6000), 10))


@case
def unlock_all(stage: Stage) -> None:
    """Six sessions each drop 20,000 long locks with one call."""
    stage.start()
    hoarder = hoard(stage, stage.scaled(6, MOST_SESSIONS_OF_LONG_NAMES), tail=LONG)
    with stage.watch("unlock all") as scene, larch.connect(stage.agents[0], timeout=None) as heir:
        print(file=hoarder.stdin, flush=True)
        await_line(hoarder, "unlocked")
        scene.figures["seconds until their global is granted"] = seconds_of(lambda: heir.lock(("HOARD",)))


@case
def deadlock_search(stage: Stage) -> None:
    """100 sessions, each with a lock of its own, retry a shared lock on a global with 200,000 locks."""
    async def retry(number: int, until: float) -> int:
        tries = 0
        async with await larch.aio.connect(stage.agents[0], timeout=None) as session:
            await session.lock(("OWN", number))
            while time.monotonic() < until:
                assert not await session.try_lock(("HOARD",), timeout=0.1, shared=True)
                tries += 1
        return tries

    async def retry_all() -> int:
        until = time.monotonic() + min(5, 5 * stage.scale)
        return sum(await asyncio.gather(*(retry(number, until) for number in range(stage.scaled(100)))))

    stage.start()
    hoard(stage, stage.scaled(10, MOST_SESSIONS_OF_SHORT_NAMES))
    with stage.watch("retries above many locks") as scene:
        scene.figures["tries"] = asyncio.run(retry_all())


@case
def nested_waits(stage: Stage) -> None:
    """1,000 sessions, each with a lock of its own, take turns at a lock, and inside it wait for another."""
    async def take_turns(number: int, until: float) -> int:
        turns = 0
        names = [("OUTER",), ("INNER",)] if number % 2 == 0 else [("INNER",)]
        async with await larch.aio.connect(stage.agents[0], timeout=None) as session:
            await session.lock(("OWN", number))
            while time.monotonic() < until:
                for name in names:
                    await session.lock(name)
                for name in names:
                    await session.unlock(name)
                turns += 1
        return turns

    async def run_all() -> int:
        until = time.monotonic() + min(5, 5 * stage.scale)
        sessions = range(stage.scaled(1000, 4000))
        return sum(await asyncio.gather(*(take_turns(number, until) for number in sessions)))

    stage.start()
    with stage.watch("nested waits") as scene:
        scene.figures["turns"] = asyncio.run(run_all())


async def crowd(stage: Stage, size: int) -> list[larch.aio.Session]:
    sessions: list[larch.aio.Session] = []
    for first in range(0, size, 200):
        sessions += await asyncio.gather(*(larch.aio.connect(stage.agents[0], timeout=None)
                                           for _ in range(min(200, size - first))))
    return sessions


async def until_waiting(stage: Stage, waits: int) -> None:
    def count() -> int:
        locks = json.loads(stage.admin("locks", "--json"))
        return len({lock["session"] for lock in locks if not lock["count"]})

    while await asyncio.to_thread(count) < waits:
        await asyncio.sleep(0.2)


@case
def lists_in_turn(stage: Stage) -> None:
    """3,000 lists wait for two of three globals, whose parts are locked in turn, and are then all granted."""
    async def run() -> None:
        one, other, *readers = await crowd(stage, 2 + stage.scaled(3000))
        turns = [(one, ["PAT"]), (other, ["G0", "G1"])]
        await one.lock(("PAT", 1))
        waits = asyncio.gather(*(reader.lock([("PAT",), (f"G{number % 2}",), ("X", number)], shared=True)
                                 for number, reader in enumerate(readers)))
        await until_waiting(stage, len(readers))
        with stage.watch("lists of differing ancestors") as scene:
            until, count = time.monotonic() + 5, 0
            while time.monotonic() < until:
                (holder, _), (following, names) = turns
                if not await following.try_lock([(name, 1) for name in names]):
                    break  # A list insists.
                await holder.unlock_all()
                turns.reverse()
                count += 1
            scene.figures["turns"] = count
            await turns[0][0].unlock_all()
            assert all(await waits)

    stage.start()
    asyncio.run(run())


@case
def sharers_above_lists(stage: Stage) -> None:
    """3,000 lists wait for a lock of 3,000 sharers, which then each try for 1 s for a name above them."""
    async def try_above(sharer: larch.aio.Session) -> None:
        assert not await sharer.try_lock(("PAT",), timeout=1, shared=True)

    async def run() -> None:
        size = stage.scaled(3000, 10_000)
        holder, *others = await crowd(stage, 1 + 2 * size)
        await holder.lock(("PAT",))
        await asyncio.gather(*(sharer.lock(("X",), shared=True) for sharer in others[:size]))
        lists = [asyncio.create_task(session.lock([("PAT", number), ("X",)]))
                 for number, session in enumerate(others[size:])]
        await until_waiting(stage, size)
        with stage.watch("sharers above lists") as scene:
            began = time.monotonic()
            await asyncio.gather(*map(try_above, others[:size]))
            scene.figures["seconds until the last has timed out"] = time.monotonic() - began
        for wait in lists:
            wait.cancel()

    stage.start()
    asyncio.run(run())


@case
def busy_ancestor(stage: Stage) -> None:
    """A report waits up to 20 s for a global in which 50 sessions keep locking charts for 20 ms each."""
    async def edit(session: larch.aio.Session, number: int) -> None:
        while True:
            await session.lock(("PAT", number))
            await asyncio.sleep(0.015 + number % 10 / 1000)
            await session.unlock_all()

    async def run() -> None:
        report, *editors = await crowd(stage, 1 + stage.scaled(50))
        edits = [asyncio.create_task(edit(session, number)) for number, session in enumerate(editors)]
        await asyncio.sleep(0.5)
        with stage.watch("a lock on a busy global") as scene:
            began = time.monotonic()
            assert await report.lock(("PAT",), timeout=20)
            scene.figures["seconds until it is granted"] = time.monotonic() - began
        for each in edits:
            each.cancel()

    stage.start()
    asyncio.run(run())


@case
def listings(stage: Stage) -> None:
    """An operator runs `larch top`, `larch sessions` and `larch locks` during a leak of 200,000 locks."""
    stage.start()
    sessions = stage.scaled(10, MOST_SESSIONS_OF_SHORT_NAMES)
    hoard(stage, sessions)
    with stage.watch("larch top, sessions and locks") as scene:
        assert "^HOARD(" in stage.admin("top", "--count", 3)
        held = sum(session["locks"] for session in json.loads(stage.admin("sessions", "--json"))
                   if session["locks"] > 1)
        began = time.monotonic()
        assert stage.admin("locks", "^HOARD").count("^HOARD(") == held
        scene.figures["seconds to list every lock"] = time.monotonic() - began


@case
def to_dict(stage: Stage) -> None:
    """2,000 sessions call to_dict() at once, on charts of two pages."""
    chart = {number: b"x" * 10_000 for number in range(40)}

    async def read_chart(session: larch.aio.Session, number: int) -> None:
        assert await session["CHART", number % 20].to_dict() == chart

    async def read_all() -> None:
        sessions = await asyncio.gather(*(larch.aio.connect(stage.agents[0], timeout=None)
                                          for _ in range(stage.scaled(2000))))
        await asyncio.gather(*(read_chart(session, number) for number, session in enumerate(sessions)))
        await asyncio.gather(*(session.close() for session in sessions))

    stage.start()
    with larch.connect(stage.agents[0]) as loader:
        for number in range(20):
            loader["CHART", number] = chart
    with stage.watch("to_dict() of large charts"):
        asyncio.run(read_all())
