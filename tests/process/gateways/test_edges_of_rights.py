"""Nothing permitted is denied, nothing forbidden reads as absent, and every bulk read is recorded."""

import importlib
from pathlib import Path

import pytest

from cluster import LARCH, wait_for
from test_rights import is_refused, limit, record


@pytest.fixture
def package(monkeypatch):
    monkeypatch.syspath_prepend(Path(LARCH).parent / "python")
    return importlib.import_module("larch")


def lines_of_ward(cluster):
    return [what for who, what in record(cluster) if who == "agent-ward"]


def test_the_global_named_percent_is_denied_as_any_other(cluster, package):
    limit(cluster, "--read", "^LOG").client("set", "^%", 1, agent=1)
    package.connect(cluster.agents[0].socket).close()
    assert is_refused(cluster, "get", "^%") and is_refused(cluster, "data", "^%")
    assert wait_for(lambda: lines_of_ward(cluster))[0] == "refused: read ^%"


@pytest.mark.parametrize("way", ["awaited", "deferred", "transaction"])
def test_nested_locks_can_be_freed_once_their_right_has_gone(cluster, package, way):
    with package.connect(limit(cluster, "--everything").agents[0].socket) as db:
        assert db.lock(("PAT", 7)) and db.lock(("PAT", 7, "orders"))
        cluster.admin("rights", "agent-ward", "--read", "all", "--write", "^LAB")
        if way == "awaited":
            db.unlock(("PAT", 7))
        elif way == "deferred":
            with db.deferred():
                db.unlock(("PAT", 7))
        else:
            db.transact(lambda _: (db.set(("LAB", 2), "too"), db.unlock(("PAT", 7))))
        db.set(("LAB", 1), "permitted")
        assert [lock["name"] for lock in cluster.listing("locks")] == ['^PAT(7,"orders")']
        with pytest.raises(package.Denied):
            db.lock(("PAT", 8))


def test_walks_of_every_shape_are_recorded_and_a_chart_is_not(cluster, package):
    def step_through(db, name):
        reference, count = (name,), 0
        while reference := db.query(reference):
            count += 1
        return count

    walks = {"FROM": lambda db, name: len(list(db.walk((name,), after=(name, 0)))),
             "INSIDE": lambda db, name: db.transact(lambda _: len(list(db.walk((name,))))),
             "STEPS": step_through}
    with package.connect(limit(cluster, "--read-only").agents[1].socket) as db:
        db["CHART"] = {1: "small"}
        for name in walks:
            with db.deferred():
                for number in range(1, 6001):
                    db.set((name, number), "x" * 500)
    with package.connect(cluster.agents[0].socket) as db:
        assert len(list(db.walk(("CHART",)))) == 1
        for name, walk in walks.items():
            assert walk(db, name) == 6000
    wait_for(lambda: any("^STEPS" in line for line in lines_of_ward(cluster)), what="the last line")
    assert {line.split(",")[0] for line in lines_of_ward(cluster)} == {
        "extract ^FROM", "extract ^INSIDE", "extract much of ^STEPS"}


@pytest.mark.parametrize("cache", ["256MiB", "0"])
def test_neither_a_few_gets_nor_one_chart_stand_for_a_whole_global(make_cluster, package, cache):
    cluster = make_cluster(options=["--cache", cache])

    def lines():
        return [what.split(",")[0] for _, what in record(cluster) if what.startswith("extract")]

    with package.connect(cluster.agents[0].socket) as db:
        with db.deferred():
            for number in range(1, 6001):
                db.set(("PAT", 5, number), "x" * 100)
                db.set(("PAT", 10 + number), "x" * 500)
                db.set(("LAB", number), "x" * 500)
        for number in range(100):
            db.get(("PAT", 11 + number * 59))
        assert len(list(db.walk(("PAT", 5)))) < len(list(db.walk(("PAT",))))
        reference = ("LAB",)
        while reference := db.query(reference):
            db.get(reference)
    wait_for(lambda: "extract much of ^LAB" in lines(), what="the last line")
    assert lines() == ["extract part of ^PAT", "extract ^PAT", "extract much of ^LAB"]


def test_a_reader_of_the_feed_is_recorded(cluster):
    limit(cluster, "--read-only").client("set", "^PAT(7)", 1, agent=1)
    cluster.client("changes", "^PAT")
    wait_for(lambda: "read the changes of ^PAT" in lines_of_ward(cluster), what="the line")
