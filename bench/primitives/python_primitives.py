"""Times each primitive through Python, blocking or with the argument `asyncio`. See run.py."""

import asyncio
import statistics
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import larch

CHART_NODES = 200
BIG_NODES = 100_000
VALUE = b"v" * 40
WALK = "walk, a node"


def passes(name: str) -> Iterator[range]:
    """Yields the nodes to act on, again and again, and then prints the time of one."""
    items = BIG_NODES if name == WALK else CHART_NODES
    rounds = []
    for _ in range(7):
        start, count = time.perf_counter(), 0
        while time.perf_counter() - start < 0.15:
            yield range(1, 2 if name == WALK else CHART_NODES + 1)
            count += items
        rounds.append((time.perf_counter() - start) / count * 1e6)
    print(f"{name}\t{statistics.median(rounds)}")


def single_requests(db: larch.Session | larch.aio.Session) -> dict[str, Callable[[int], Any]]:
    return {
        "get": lambda node: db.get(("Chart", 7, node, "note")),
        "data": lambda node: db.data(("Chart", 7, node)),
        "order": lambda node: db.order(("Chart", 7, node - 1)),
        "query": lambda node: db.query(("Chart", 7, node)),
        "set": lambda node: db.set(("Out", node), VALUE),
        "increment": lambda node: db.increment(("Count",)),
        "merge": lambda node: db.merge(("Out", node), ("Chart", 7, node)),
        "kill": lambda node: db.kill(("Out", node)),
    }


def measure_blocking() -> None:
    db = larch.connect()
    assert db.get(("Chart", 7, CHART_NODES, "note")) == VALUE

    def walk(node: int) -> None:
        assert sum(len(value) for _, value in db.walk(("Big",))) == BIG_NODES * len(VALUE)

    def lock(node: int) -> None:
        assert db.lock(("Chart", node))
        db.unlock(("Chart", node))

    def atomic(node: int) -> None:
        with db.atomic():
            for field in range(20):
                db.set(("Out", node, field), VALUE)

    actions = {**single_requests(db), WALK: walk, "lock and unlock": lock, "atomic, 20 sets": atomic}
    for name, action in actions.items():
        for nodes in passes(name):
            for node in nodes:
                action(node)


async def measure_asyncio() -> None:
    db = await larch.aio.connect()

    async def walk(node: int) -> None:
        assert sum([len(value) async for _, value in db.walk(("Big",))]) == BIG_NODES * len(VALUE)

    async def lock(node: int) -> None:
        assert await db.lock(("Chart", node))
        await db.unlock(("Chart", node))

    async def atomic(node: int) -> None:
        async with db.atomic():
            for field in range(20):
                await db.set(("Out", node, field), VALUE)

    actions: dict[str, Callable[[int], Awaitable[Any]]] = single_requests(db)
    actions |= {WALK: walk, "lock and unlock": lock, "atomic, 20 sets": atomic}
    for name, action in actions.items():
        for nodes in passes(name):
            for node in nodes:
                await action(node)


if __name__ == "__main__":
    if sys.argv[1:] == ["asyncio"]:
        asyncio.run(measure_asyncio())
    else:
        measure_blocking()
