"""A name that an M transaction has unlocked, and needs for its commit, fails no other program."""

import importlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import LARCH, wait_for
from known_issues import known_issue, promised
from test_gtm_library import await_waiter
from test_gtm_transactions import pause

STARTS = ["tstart ()", pytest.param("tstart ", marks=known_issue("a bare TSTART queues with such names"))]
ROUNDS = range(5)  # A busy machine may miss the first 2 s of one wait.


@pytest.fixture
def larch(monkeypatch):
    monkeypatch.syspath_prepend(Path(LARCH).parent / "python")
    return importlib.import_module("larch")


@pytest.fixture
def sessions(larch, cluster):
    with larch.connect(cluster.agents[0].socket) as one, larch.connect(cluster.agents[0].socket) as two:
        yield one, two


def is_granted(larch, db, name):
    try:
        db[name].lock(timeout=60)
    except larch.Deadlock:
        return False
    return True


def test_a_program_that_locks_in_the_same_order_never_deadlocks_with_the_commit(larch, either, sessions):
    m, db = either.mumps(), sessions[0]
    m.run("""tstart () lock +^A set ^A=1 lock -^A,+^B zsystem "true" write:'$trestart ! read:'$trestart go """
          "tcommit  lock")
    db["A"].lock()
    m.start("")
    time.sleep(.5)  # Nothing shows that the commit has begun to ask.
    assert is_granted(larch, db, "B")
    assert db["A"].value is None
    db.unlock_all()
    assert m.result() == "" and db["A"].value == b"1"


@pytest.mark.parametrize("start", STARTS)
def test_the_holder_that_it_awaits_may_lock_that_name(larch, cluster, either, sessions, start):
    m, db = either.mumps(), sessions[0]
    for _ in ROUNDS:
        db["B"].lock()
        pause(m, f"{start} lock +^A set ^A=1 lock -^A PAUSE lock +^B tcommit  lock")
        m.start("")
        await_waiter(cluster, "^B")
        promised(is_granted(larch, db, "A"))
        db.unlock_all()
        assert m.result() == ""


@pytest.mark.parametrize("start", STARTS)
def test_it_keeps_its_place_in_a_locks_line(cluster, either, sessions, start):
    m, (holder, later) = either.mumps(), sessions

    def come_later():
        with later["B"].lock():
            return later["B"].value

    for turn in ROUNDS:
        holder["B"].lock()
        pause(m, f"{start} lock +^A set ^A=1 lock -^A PAUSE lock +^B set ^B={turn} tcommit  lock")
        m.start("")
        await_waiter(cluster, "^B")
        with ThreadPoolExecutor() as pool:
            seen = pool.submit(come_later)
            wait_for(lambda: not cluster.listing("locks", "^A") and len(cluster.listing("locks", "^B")) == 3)
            holder["B"].unlock()
            promised(seen.result() == b"%d" % turn)
        assert m.result() == ""


def run_batch_beside_open_chart(gtm, charts):
    m, other = gtm.mumps(), gtm.mumps()
    other.run("lock +^PAT(999999)")
    names = ",".join(f"^PAT(i+{n})" for n in range(250))
    return m.run(f'tstart () xecute "for i=0:250:{charts - 1} lock +({names}) set ^PAT(i)=1 lock -({names})" '
                 'tcommit  write "saved"')


def test_a_batch_of_19000_names_needs_no_others(gtm):
    assert run_batch_beside_open_chart(gtm, 19000) == "saved"


@known_issue("beyond 19,000 unlocked names, a commit needs their parents")
def test_nor_does_a_larger_one(gtm):
    said = run_batch_beside_open_chart(gtm, 19250)
    assert said == "saved" or "LIMIT" in said
    promised(said == "saved")


@known_issue("a child gives the name to others in every try")
def test_a_transaction_with_a_slow_child_does_not_starve(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    m.run("set ^N=0")
    said = pause(m, 'tstart () lock +^N set ^N=^N+1 lock -^N zsystem "true" PAUSE tcommit  write "saved"')
    for _ in range(4):
        other.run("lock +^N:3 if  set ^N=^N+1 lock -^N")
        if said := m.run(""):
            break
    promised(said == "saved")
