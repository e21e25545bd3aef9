"""Merges and kills: huge ones, and many at once."""

import asyncio
import os
import random
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import larch
import larch.aio

from stage import Scene, Stage, case, percentile

VALUE = "3170106^ASPIRIN 81MG TAB^ORAL^QD^ACTIVE^PROVIDER,ONE^"
CHART_NODES = 100
SECONDS = 10


def load(stage: Stage, references: Iterable[str], value: str = VALUE) -> None:
    loader = stage.spawn(stage.build / "larch", "load", "--agent", stage.agents[0], "-")
    assert loader.stdin
    loader.stdin.writelines(f'{reference}="{value or os.urandom(100).hex()}"\n' for reference in references)
    loader.communicate()
    assert loader.returncode == 0


def note_waits(scene: Scene, what: str, seconds: list[float]) -> None:
    seconds.sort()
    for name, percent in ("median", 50), ("p99", 99), ("longest", 100):
        scene.figures[f"{what}, {name} ms"] = percentile(seconds, percent) * 1000


def count_nodes(session: larch.Session, root: tuple[str | int, ...]) -> int:
    return sum(1 for _ in session.walk(root))


def save_orders(session: larch.Session, name: str, charts: int, saved: dict[int, int]) -> list[float]:
    """Each save locks a random chart, counts an order, writes it and removes a note."""
    waits = []
    for _ in range(300):
        chart = random.randrange(charts)
        began = time.monotonic()
        session.lock((name, chart))
        saved[chart] = saved.get(chart, 0) + 1
        assert session.increment((name, chart, "orders")) == saved[chart]
        session.set((name, chart, 0), f"{name} {saved[chart]}")
        session.kill((name, chart, 1))
        session.unlock((name, chart))
        waits.append(time.monotonic() - began)
    return waits


@case
def save_during_merge(stage: Stage) -> None:
    """Charts are saved while their global, of a million nodes, is being merged elsewhere."""
    stage.start()
    charts = stage.scaled(1_000_000) // CHART_NODES
    load(stage, (f"^PAT({chart},{node})" for chart in range(charts) for node in range(CHART_NODES)))
    session = larch.connect(stage.agents[0], timeout=None)
    saved: dict[int, int] = {}
    with stage.watch("saves with no merge") as scene:
        note_waits(scene, "save", save_orders(session, "PAT", charts, saved))
    with stage.watch("saves into a running merge") as scene:
        session.merge(("COPY",), ("PAT",))
        in_copy = dict(saved)
        note_waits(scene, "save in the source", save_orders(session, "PAT", charts, saved))
        note_waits(scene, "save in the copy", save_orders(session, "COPY", charts, in_copy))
    for chart in {*saved, *in_copy}:
        orders = session.get(("COPY", chart, "orders"))
        assert int(orders or 0) == in_copy.get(chart, 0)
        assert (session.get(("COPY", chart, 1)) is None) == (chart in in_copy)
    with stage.watch("merge, and kill the copy") as scene:
        session.merge(("OTHER",), ("PAT",))
        began = time.monotonic()
        session.kill(("OTHER",))
        scene.figures["the kill, ms"] = (time.monotonic() - began) * 1000
    with stage.watch("merge, and kill the source") as scene:
        session.merge(("MOVED",), ("PAT",))
        began = time.monotonic()
        session.kill(("PAT",))
        scene.figures["the kill, seconds"] = time.monotonic() - began
    assert count_nodes(session, ("MOVED",)) == charts * CHART_NODES


async def merge_charts(stage: Stage, scene: Scene, terminals: int, nodes: int, period: float) -> None:
    """With no period, each merge goes to a new place, so that every node has to be copied."""
    waits: list[float] = []
    began = time.monotonic()

    async def work(terminal: int) -> None:
        async with await larch.aio.connect(stage.agents[0], timeout=None) as session:
            await asyncio.sleep(random.random() * period)
            while (start := time.monotonic()) < began + SECONDS:
                scratch = ("TMP", terminal, 0 if period else len(waits) + 1)
                await session.kill(scratch)
                await session.merge(scratch, ("PAT", nodes, terminal))
                await session.set((*scratch, 0), "edited")
                assert await session.get((*scratch, nodes - 1)) == VALUE.encode()
                waits.append(time.monotonic() - start)
                await asyncio.sleep(start + period - time.monotonic())

    await asyncio.gather(*map(work, range(terminals)))
    if not period:
        async with await larch.aio.connect(stage.agents[0], timeout=None) as session:
            await session.kill(("PAT", nodes))  # Waits until everything has been copied.
        scene.figures["nodes copied a second"] = len(waits) * nodes / (time.monotonic() - began)
    note_waits(scene, "kill, merge, set and get", waits)


@case
def chart_merges(stage: Stage) -> None:
    """40 terminals each merge a chart of 2,000 nodes to scratch: once a second, and then with no pause."""
    stage.start()
    for nodes in stage.scaled(1000), stage.scaled(2000):
        load(stage, (f"^PAT({nodes},{chart},{node})" for chart in range(40) for node in range(nodes)))
        for period, how in (1, "once a second"), (0, "with no pause"):
            with stage.watch(f"merges of {nodes} {how}") as scene:
                asyncio.run(merge_charts(stage, scene, 40, nodes, period))


@case
def many_kills(stage: Stage) -> None:
    """4,000 subtrees of 900 nodes are killed by one atomic group, and as many by separate calls."""
    stage.start()
    subtrees, nodes = stage.scaled(4000, 4000), stage.scaled(900, 2000)
    session = larch.connect(stage.agents[0], timeout=None)

    def kill_in_one_group() -> None:
        with session.atomic():
            for tree in range(subtrees):
                session.kill(("OLD", tree))

    async def kill_one_by_one() -> None:
        async with await larch.aio.connect(stage.agents[0], timeout=None) as pipeline:
            await asyncio.gather(*(pipeline.kill(("OLD", tree)) for tree in range(subtrees)))

    for how, kill in ("one group", kill_in_one_group), ("a pipeline", lambda: asyncio.run(kill_one_by_one())):
        load(stage, (f"^OLD({tree},{node})" for tree in range(subtrees) for node in range(nodes)), "x")
        with stage.watch(f"{how} kills {subtrees} x {nodes}"):
            kill()
            assert count_nodes(session, ("OLD",)) == 0


def purge(stage: Stage, name: str, charts: int, notes: int) -> None:
    """Leaves one node in each chart, and after it so many notes that have been deleted one by one."""
    load(stage, (f"^{name}({chart},{note and 1},{note})"
                 for chart in range(charts) for note in range(notes + 1)), "x")
    with larch.connect(stage.agents[0], timeout=None) as session:
        for first in range(0, charts * notes, 4000):
            with session.atomic():
                for note in range(first, min(first + 4000, charts * notes)):
                    session.zkill((name, note // notes, 1, note % notes + 1))


@case
def deleted_keys(stage: Stage) -> None:
    """Conditions and merges step through charts from which a million nodes have been deleted."""
    stage.start()
    session = larch.connect(stage.agents[0], timeout=None)
    for name, charts in ("FEW", 2000), ("MANY", 20_000):
        purge(stage, name, charts, stage.scaled(1_000_000, 3_000_000) // charts)
        with stage.watch(f"conditions on {charts} purged"), session.atomic() as group:
            for chart in range(min(charts, 4000)):
                group.expect_exists((name, chart, 1), False)
            session.set(("CHECKED",), name)
        with stage.watch(f"a merge of {charts} purged") as scene:
            began = time.monotonic()
            session.merge(("MOVED", name), (name,))
            session.kill((name,))
            scene.figures["the merge and a kill of its source, ms"] = (time.monotonic() - began) * 1000
        assert count_nodes(session, ("MOVED", name)) == charts


def tables_of(stage: Stage) -> list[Path]:
    return list(Path(stage.manifest["servers"][0]["data"]).glob("store-*/*.sst"))


@case
def scratch_tables(stage: Stage) -> None:
    """Scratch subtrees of 3,000 nodes are made and killed for a minute, and each leaves a node behind."""
    stage.start("--memory", "96MiB")
    load(stage, (f"^{name}({node})" for node in range(300_000) for name in ("PAT", "VISIT")), "")
    session = larch.connect(stage.agents[0], timeout=None)
    scratch: dict[Any, Any] = {node: VALUE for node in range(3000)}
    at_first = len(tables_of(stage))
    with stage.watch("scratch subtrees come and go") as scene:
        end = time.monotonic() + stage.scaled(60)
        for job in range(10**9):
            with session.atomic():
                session["TMP"][job] = scratch
            session.set(("TMP", job + 0.5), VALUE)
            session.kill(("TMP", job))
            if time.monotonic() > end:
                break
            time.sleep(0.02)
        scene.figures["more tables than at first"] = len(tables_of(stage)) - at_first


@case
def huge_kill(stage: Stage) -> None:
    """A tenth of a store with several levels is killed, and then the rest."""
    stage.start("--memory", "32MiB")
    nodes = stage.scaled(100_000)
    load(stage, (f"^BIG({part},{node})" for node in range(nodes) for part in range(10)), "")
    session = larch.connect(stage.agents[0], timeout=None)
    roots: dict[str, tuple[str | int, ...]] = {"a tenth": ("BIG", 5), "the rest": ("BIG",)}
    for what, root in roots.items():
        with stage.watch(f"{what} of the store is killed") as scene:
            session.kill(root)
            time.sleep(stage.scaled(3, 10))
            scene.figures["MB left in tables"] = sum(table.stat().st_size for table in tables_of(stage)) / 1e6
