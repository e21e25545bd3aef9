import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal

import pytest

from cluster import wait_for


def waiting_for(cluster, name):
    wait_for(lambda: name in cluster.admin("locks").stdout, what="the lock wait to begin")


def test_each_primitive(db):
    db.set(("PAT", 7, "name"), "Ada")
    assert (db.get(("PAT", "7", b"name")), db.get(("PAT", 8))) == (b"Ada", None)
    assert [db.increment(("PAT", 7), by) for by in (1, 0.1, Decimal("-2.10"))] == [1, Decimal("1.1"), -1]
    db.merge(("PAT", "copy"), ("PAT", 7))
    assert [db.data(ref) for ref in [("X",), ("^PAT", 7, "name"), ("PAT",), ("PAT", 7)]] == [0, 1, 10, 11]
    assert [db.order(("PAT", start)) for start in ("", 7, "copy")] == [7, "copy", None]
    assert (db.order(("PAT", ""), reverse=True), db.order(())) == ("copy", "PAT")
    assert (db.query(("PAT", 7)), db.query(("PAT", "copy", "name"))) == (("PAT", 7, "name"), None)
    db.set_piece(("P",), "c", "^", 3)
    db.set_extract(("P",), "ab", 1)
    db.zkill(("PAT", 7))
    db.kill(("PAT", "copy"))
    assert list(db.walk()) == [(("P",), b"ab^c"), (("PAT", 7, "name"), b"Ada")]
    assert db.get_many([("P",), ("Q",)]) == [b"ab^c", None]


def test_subscripts_keep_their_meaning_both_ways(db):
    for subscript in [-0.5, 0.0, 1e20, Decimal("1.50"), "01", "é", b"\xff\0", str(2**63 - 1), True]:
        db["S", subscript].value = ""
    found = [child.subscript for child in db["S"]]
    assert found == [Decimal("-.5"), 0, 1, Decimal("1.5"), 10**20, "01", str(2**63 - 1), "é", "\udcff\0"]
    assert all(db["S", subscript].has_value for subscript in found)


def test_long_binary_values_come_back_whole(larch, db):
    """mg-dbx twice lost values over 32 KB."""
    for size in [0, 32767, 32768, 65536, 1 << 20]:
        value = random.Random(size).randbytes(size)
        db.set(("A",), value)
        assert db.get(("A",)) == value
    with pytest.raises(larch.LimitExceeded, match="1048576"):
        db.set(("A",), value + b"x")
    db["B"].text = db["A"].text
    assert db.get(("B",)) == value


def test_bad_arguments_are_refused(larch, db, folder):
    for ref in [(), ("1A",), ("A", ""), ("A\0\udc80",), ("A", float("nan")), ("A", Decimal("1e999999"))]:
        with pytest.raises(larch.Invalid):
            db.set(ref, "x")
    for ref, value in [("A", "x"), (("A", None), "x"), (("A",), None), (("A",), {})]:
        with pytest.raises(TypeError):
            db.set(ref, value)
    with pytest.raises(larch.Invalid):
        list(db.walk(("A", "")))
    with pytest.raises(larch.Unavailable):
        larch.connect(folder / "no.sock")
    assert list(db) == []


def test_nodes_and_dicts(db):
    chart = {None: b"top", 1: {"dose": b"5", "note": {None: b"n", 1: b"deep"}}, "name": b"Ada"}
    db["PAT"][7] = {"stale": 1}
    db["PAT"][7] = chart
    patient = db["PAT"][7]
    assert patient.to_dict() == chart
    assert list(patient.items()) == [(1, None), ("name", b"Ada")]
    assert list(reversed(patient)) == [patient["name"], db["PAT", "7", 1]]
    patient.update({"name": "Grace"})
    del patient[1], patient.value
    assert patient.to_dict() == {"name": b"Grace"} and 1 not in patient and "PAT" in db


def test_iteration_sees_one_instant_over_many_pages(larch, db):
    children = {number: b"v" * 50 for number in range(20000)}
    with pytest.raises(larch.LimitExceeded):
        db["A"].update(children)
    db["A"].update(children, atomic=False)
    items = db["A"].items()
    first = next(items)
    db["A"].kill()
    assert dict([first, *items]) == children


def test_an_atomic_block_applies_whole_or_not_at_all(larch, db, other):
    with db.atomic() as block:
        db["A"][1].value = "x"
        db.increment(("N",), 5)
        assert (db.get(("A", "1")), other.get(("A", 1))) == (b"x", None)
    assert (block.sums, other.get(("A", 1))) == ([5], b"x")
    with pytest.raises(KeyError), db.atomic():
        db.kill(("A",))
        assert db.get(("A", 1)) is None
        raise KeyError
    with pytest.raises(larch.ConditionFailed), db.atomic() as block:
        block.expect_exists(("A",), False)
        db.kill(("N",))
    with pytest.raises(larch.Invalid), db.atomic():
        db.kill(("N",))
        db.unlock_all()
    assert list(db.walk()) == [(("A", 1), b"x"), (("N",), b"5")]


def test_threads_that_read_and_write_in_atomic_blocks_lose_no_update(larch, shared, db):
    def add_one(_):
        while True:
            try:
                with larch.connect(shared.agents[0].socket) as own, own.atomic():
                    own["N"].value = int(own["N"].value or 0) + 1
                return
            except larch.ConditionFailed:
                pass

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(add_one, range(40)))
    assert db["N"].value == b"40"


READS = {
    "in": lambda node: 2 in node,
    "bool": lambda node: bool(node[2]),
    "has_value": lambda node: node[2].has_value,
    "has_children": lambda node: node.has_children,
    "iteration": lambda node: [child.subscript for child in node],
    "reversed": lambda node: [child.subscript for child in reversed(node)],
    "items": lambda node: list(node.items()),
    "to_dict": lambda node: node.to_dict(),
    "order": lambda node: node._session.order((*node.ref, "")),
    "query": lambda node: node._session.query(node.ref),
}


@pytest.mark.parametrize("name", READS)
def test_every_read_in_a_block_sees_its_writes_and_is_a_condition(larch, db, other, name):
    read, node = READS[name], db["SLOT"]
    with pytest.raises(larch.Conflict), db.atomic():
        before = read(node)
        other.set(("SLOT", 2), "theirs")
        read(node)  # It may be newer, but the first must still count.
        db.set(("DONE",), 1)
    assert not db["DONE"]

    node.kill()
    with db.atomic():
        node[2].value = "mine"
        inside = read(node)
        other.set(("ELSEWHERE",), 1)
    assert before != inside == read(node)


def test_blocks_that_look_before_they_book_never_double_book(larch, shared):
    def book(who):
        booked = []
        with larch.connect(shared.agents[0].socket) as db:
            for slot in range(40):
                with suppress(larch.ConditionFailed):
                    with db.atomic():
                        if slot in db["SLOT"]:
                            continue
                        db["SLOT"][slot].value = who
                    booked.append(slot)
        return booked

    with ThreadPoolExecutor(4) as threads:
        assert sorted(sum(threads.map(book, range(4)), [])) == list(range(40))


def test_a_block_reads_any_amount_and_pays_only_for_what_it_read(larch, db, other):
    db["A"].update(dict.fromkeys(range(17000), ""), atomic=False)
    with db.atomic():
        db.set(("N",), len(db["A"].to_dict()))
    assert db.get(("N",)) == b"17000"
    with db.atomic():
        next(iter(db["A"])).kill()
        other.set(("A", 17000), "at the far end")
        db.increment(("A", 1), 5)
        assert db.get(("A", 1)) == b"5"
    assert next(db["A"].items()) == (1, b"5")
    with pytest.raises(larch.Invalid), db.atomic():
        db.kill(("A",))
        with suppress(larch.Invalid):
            db.set(("not a name",), 1)
    assert db["A"]


def test_a_sessions_lock_can_be_held_for_a_block(larch, db, other):
    with db.lock([("A",), ("B",)], timeout=5) as grant:
        assert grant.fence > 0 and not other.try_lock(("B",))
        with pytest.raises(larch.LockTimeout):
            with other.lock(("A", 1), timeout=0):
                pytest.fail("the block ran without its lock")
    assert other.lock([("A",), ("B",)], timeout=0)


def test_a_node_is_true_if_anything_is_stored_there(db):
    db.set(("A", 1), "")
    assert db["A"] and db["A"][1] and not db["A"][2] and not db["B"]


def test_a_lock_covers_its_subtree_until_the_block_ends(larch, db, other):
    with db["PAT"][7].lock(timeout=5) as first:
        assert not other.try_lock(("PAT", 7, "name"), timeout=0.05)
        with pytest.raises(larch.LockTimeout), other["PAT"].lock(timeout=0):
            pass
    assert other.lock([("PAT", 7), ("ORD",)], timeout=0, shared=True).fence > first.fence
    assert db.lock(("ORD",), timeout=0, shared=True)
    other.close()
    assert db.lock(("PAT",), timeout=0)
    with pytest.raises(larch.Expired):
        other.get(("PAT",))


def test_a_lock_on_a_global_is_granted_though_some_chart_is_always_locked(larch, shared, db, other):
    assert db.lock(("PAT", 1))
    with larch.connect(shared.agents[0].socket) as report, ThreadPoolExecutor() as threads:
        wait = threads.submit(report.lock, ("PAT",), timeout=60)
        waiting_for(shared, "^PAT")
        holder, following, chart = db, other, 2
        while following.try_lock(("PAT", chart)):
            assert not wait.done()
            holder.unlock_all()
            holder, following, chart = following, holder, chart + 1
        holder.unlock_all()
        assert wait.result()


def test_a_deadlock_is_its_own_error(larch, shared, db, other):
    assert db.lock(("A",)) and other.lock(("B",))
    with ThreadPoolExecutor() as threads:
        wait = threads.submit(db.lock, ("B", 1))
        waiting_for(shared, "^B(1)")
        with pytest.raises(larch.Deadlock):
            other.lock(("A",))
        other.unlock_all()
        assert wait.result()


def test_ctrl_c_withdraws_a_lock_wait(shared, db, other):
    def interrupt():
        waiting_for(shared, "^A(1)")
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    assert other.lock(("A",))
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        db.lock(("A", 1))
    signal.signal(signal.SIGUSR1, before)
    other.unlock(("A",))
    assert db.increment(("N",)) == 1
    assert other.lock(("A",), timeout=0)


def test_a_forked_child_needs_its_own_session_and_spares_its_parents(shared, db):
    subprocess.run(
        [
            sys.executable,
            "-c",
            """if True:
        import larch, os, sys
        parent = larch.connect()
        parent.lock(("A",))
        if os.fork() == 0:
            try:
                parent.set(("Wrong",), 1)
            except larch.Invalid:
                larch.connect().set(("Child",), 1)
            sys.exit()
        assert os.wait()[1] == 0
        assert not larch.connect().try_lock(("A",))
        parent.set(("Parent",), 1)
    """,
        ],
        env=shared.environment(),
        check=True,
        timeout=60,
    )
    assert [node.subscript for node in db] == ["Child", "Parent"]
    assert not db.lock(("A",), timeout=30).after_expiry  # The parent's exit freed it.


def test_an_outage_tells_not_applied_from_unknown(larch, cluster):
    db = larch.connect(cluster.agents[0].socket, timeout=3)
    for server in cluster.servers.values():
        server.pause()
    with pytest.raises(larch.OutcomeUnknown):
        db.increment(("N",))
    with pytest.raises(larch.Unavailable):
        db.increment(("N",), 100)
    for server in cluster.servers.values():
        server.resume()
    cluster.await_sound()
    assert db.get(("N",)) == b"1"


def test_a_program_exits_cleanly_while_daemon_threads_drop_sessions(shared):
    script = """if True:
        import larch, threading, time
        def churn():
            while True:
                larch.connect()
        for _ in range(32):
            threading.Thread(target=churn, daemon=True).start()
        time.sleep(0.2)
    """
    for _ in range(10):
        subprocess.run([sys.executable, "-c", script], env=shared.environment(), check=True, timeout=60)


def test_a_program_exits_cleanly_while_daemon_threads_wait(shared, db):
    assert db.lock(("A",))
    script = """if True:
        import larch, threading, time
        def count(db):
            while True:
                db.increment(("N",))
        threading.Thread(target=larch.connect().lock, args=[("A",)], daemon=True).start()
        threading.Thread(target=count, args=[larch.connect()], daemon=True).start()
        time.sleep(0.2)
    """
    subprocess.run([sys.executable, "-c", script], env=shared.environment(), check=True, timeout=60)


@pytest.mark.parametrize("number", [2**63 - 1, 10**47, Decimal(1) / 3, 1e-50])
def test_a_number_that_would_sort_as_a_string_is_no_subscript(larch, db, number):
    with pytest.raises(larch.LimitExceeded, match="18 significant digits"):
        db["LOG", number].value = ""
    db["LOG"].value = number
