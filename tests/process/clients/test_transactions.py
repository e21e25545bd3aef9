"""What a transaction can do, through Python and so through C and C++."""

import asyncio
import itertools
import re
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from cluster import free_ports, wait_for
from known_issues import known_issue, promised


def test_an_increment_has_its_sum_and_leaves_no_gap(db):
    for drug in range(5):
        with suppress(KeyError), db.atomic():
            db["ORD"][f"RX{db['ORD'].increment()}"] = drug
            if drug == 2:
                raise KeyError
    assert db["ORD"].to_dict() == {None: b"4", "RX1": b"0", "RX2": b"1", "RX3": b"3", "RX4": b"4"}


def test_an_add_meets_no_conflict_and_an_increment_does(larch, db, other):
    with db.atomic() as block:
        db["N"].add(5)
        db.set_piece(("P",), "b", "^", 2)
        other.add(("N",), 10)
        other.set(("P",), "a")
    assert (block.sums, db.get(("P",))) == ([15], b"a^b")
    with pytest.raises(larch.Conflict), db.atomic():
        assert db["N"].increment() == 16
        other.add(("N",))


@pytest.mark.parametrize("others", [1, 5000])
def test_the_sums_of_adds_follow_those_of_increments_whatever_else_is_written(db, others):
    with db.atomic() as block:
        db.add(("A",), 5)
        db.increment(("B",), 7)
        db.add(("A",))
        for number in range(others):
            db.set(("C", number), "")
            db.kill(("D", number))
    assert block.sums == [7, 5, 6]


@pytest.mark.parametrize("adds, by", [(5000, 1), (262_000, 10**40)])
def test_very_many_adds_give_their_sums_and_meet_no_conflict(db, other, adds, by):
    with db.atomic() as block:
        db.increment(("Z",), 7)
        for number in reversed(range(adds // 2)):
            db.add(("A", number), number * by)
            db.add(("A", number), by)
        db.set_piece(("P",), "b", "^", 2)
        other.set(("A", 0), 5 * by)
    later = [(number + more) * by for number in range(1, adds // 2) for more in (0, 1)]
    assert block.sums == [7, 5 * by, 6 * by, *later]


WAYS_TO_READ = {
    "get": lambda db: int(db.get(("BEDS", "west"))),
    "increment": lambda db: db.increment(("BEDS", "west"), 0),
    "walk": lambda db: int(db["BEDS"].to_dict()["west"]),
    "merge": lambda db: db.merge(("COPY",), ("BEDS",)) or int(db.get(("COPY", "west"))),
}


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("read", WAYS_TO_READ.values(), ids=WAYS_TO_READ)
def test_a_try_that_will_fail_sees_no_half_of_a_transfer(db, other, read, is_cached):
    other["BEDS"] = {"east": 5, "west": 5}
    tries, seen = itertools.count(), []

    def count_beds(block):
        east = int(db.get(("BEDS", "east")))
        if next(tries) == 0:
            other["BEDS"] = {"east": 0, "west": 10}
            for _ in range(3 * is_cached):
                other.get(("BEDS", "west"))
        seen.append(east + read(db))

    db.transact(count_beds)
    assert seen == [10]


def test_tries_that_are_cut_short_in_a_long_report_soon_come_to_an_end(larch, shared, db):
    beds, starts, stop = range(200), [], threading.Event()

    def shuffle():
        with larch.connect(shared.agents[0].socket) as own:
            for turn in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                with own.atomic():
                    for bed in beds:
                        own.set(("BEDS", bed), turn)

    def count(block):
        starts.append(time.monotonic())
        return {db.get(("BEDS", bed)) for bed in beds}

    with ThreadPoolExecutor() as pool:
        pool.submit(shuffle)
        try:
            wait_for(lambda: db.get(("BEDS", 0)))
            assert len(db.transact(count)) == 1
        finally:
            stop.set()
    assert len(starts) < 20 and all(end - start > 1.4 for start, end in itertools.pairwise(starts[3:]))


def test_a_try_that_was_told_of_a_conflict_never_commits(larch, db, other):
    db["Q"], tries = {1: "order", 2: "order"}, itertools.count()

    def serve(block):
        orders = iter(db["Q"])
        next(orders)
        if next(tries) == 0:
            other.set(("Q", 9), "new order")
            other.increment(("COUNT",))
        try:
            with db.atomic():
                db.set(("DONE",), db.get(("COUNT",)))
                next(orders)
        except larch.ConditionFailed:
            db.set(("DONE",), "refused")

    db.transact(serve)
    assert other.get(("DONE",)) == b"1"


@pytest.mark.parametrize("is_single_try", [False, True])
def test_only_the_outermost_transaction_tries_again(larch, db, other, is_single_try):
    other["BEDS"], tries, helpers = {"east": 5, "west": 5}, itertools.count(), itertools.count()

    def admit(block):
        db.get(("BEDS", "east"))
        if next(tries) == 0:
            other["BEDS"] = {"east": 4, "west": 6}
        while next(helpers) < 10:
            with suppress(larch.Conflict), db.atomic():
                return db.increment(("BEDS", "west"), -1)

    if is_single_try:
        with pytest.raises(larch.Conflict), db.atomic() as block:
            admit(block)
    else:
        assert db.transact(admit) == 5
    assert next(helpers) <= 3


def take_from_growing_queue(larch, db, other, items):
    """Whether it commits."""
    db["Q"] = {n: "order" for n in range(1, 4)}
    with suppress(larch.Conflict):
        with db.atomic():
            for count, _ in enumerate(db["Q"], 1):
                other.set(("Q", 9), "new order")
                other.increment(("COUNT",))
                db.set(("DONE",), db.get(("COUNT",)) if count == 1 else "more")
                if count == items:
                    break
        return True
    return False


def test_a_loop_does_not_conflict_with_a_node_that_it_never_reached(larch, db, other):
    assert take_from_growing_queue(larch, db, other, items=1)


@known_issue("a loop that goes on after such a read conflicts with the whole of its page")
def test_nor_does_a_loop_that_goes_on_and_stops_short_of_it(larch, db, other):
    promised(take_from_growing_queue(larch, db, other, items=2))


def test_a_loop_sees_no_rest_of_a_page_that_is_older_than_its_last_read(larch, db, other):
    db["BEDS"], seen = {"east": 5, "west": 5}, []
    with pytest.raises(larch.Conflict), db.atomic():
        for ward in db["BEDS"]:
            seen.append(ward.subscript)
            other.kill(("BEDS", "west"))
            other.set(("CLOSED",), "west")
            db.get(("CLOSED",))
    assert seen == ["east"]


@pytest.mark.parametrize("refs", [[("BEDS", n) for n in range(24)], [(f"WARD{n}",) for n in range(24)]],
                         ids=["one global", "many globals"])
def test_the_fourth_try_succeeds_though_the_others_were_cut_short_at_a_read(larch, shared, db, refs):
    starts, stop = [], threading.Event()

    def keep_busy(ref):
        with larch.connect(shared.agents[0].socket) as own:
            while not stop.wait(.01):
                own.increment(ref)

    def count(block):
        starts.append(time.monotonic())
        for ref in refs:
            db.get(ref)
            time.sleep(.01)

    with ThreadPoolExecutor(len(refs)) as pool:
        pool.map(keep_busy, refs)
        try:
            wait_for(lambda: all(map(db.get, refs)))
            db.transact(count)
        finally:
            stop.set()
    # The promise is of tries that fit in their claims.
    assert all(end - start > 1.4 for start, end in itertools.pairwise(starts[3:]))


def held_writes(port):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}/metrics") as page:
        return int(re.search(rb"(?m)^larch_\w*writes_behind_claims_total\S* (\d+)", page.read())[1])


def test_a_retry_claims_no_other_node_of_its_global(larch, make_cluster):
    port = free_ports(4)
    cluster = make_cluster(agents=1, options=["--metrics", port])
    with larch.connect(cluster.agents[0].socket) as db, larch.connect(cluster.agents[0].socket) as other:
        tries, held = itertools.count(1), []

        def report(block):
            this = next(tries)
            for n in range(6):
                if n == this <= 3:  # This waits out the claim.
                    with other.atomic():
                        other.set(("PAT", 0, 0), this)
                        other.set(("PAT", 0, n), this)
                db.get(("PAT", 0, n))
            before = sum(held_writes(port + server) for server in range(3))
            other.set(("PAT", 7), "saved")
            held.append(sum(held_writes(port + server) for server in range(3)) - before)

        db.transact(report)
    assert held == [0]


def test_a_merge_copies_what_the_block_has_written(db, other):
    db["A"] = {1: "stored", 2: "killed"}
    with db.atomic():
        db["A"].update({3: "new"})
        del db["A", 2]
        db["B"].merge(db["A"])
        del db["A"]
        assert not other["B"]
    assert list(other.walk()) == [(("B", 1), b"stored"), (("B", 3), b"new")]


def test_a_level_that_raises_is_undone_with_its_locks_and_its_failures(larch, db, other):
    with db.atomic() as block:
        db.increment(("N",))
        with pytest.raises(larch.Invalid), db.atomic() as level:
            assert db.lock(("A",)) and not other.try_lock(("A",))
            db.increment(("N",))
            level.expect_exists(("NOTHING",))
            db.set(("not a name",), 1)
        db.get(("A",))
        assert other.lock(("A",), timeout=30)
        with db.atomic():
            db.increment(("N",), 10)
    assert (block.sums, other.get(("N",))) == ([1, 11], b"11")


@pytest.mark.parametrize("commits", [False, True])
def test_unlocks_wait_for_the_end_and_a_failure_restores_the_locks(larch, db, other, commits):
    def is_free(name):
        return other.try_lock((name,))

    assert db.lock(("BEFORE",))
    with suppress(larch.ConditionFailed), db.atomic() as block:
        with db.lock(("SCOPED",)):
            db.set(("SCOPED",), 1)
        db.lock(("KEPT",))
        db.unlock(("BEFORE",))
        assert not any(map(is_free, ["BEFORE", "SCOPED", "KEPT"]))
        block.expect_exists(("NOTHING",), not commits)
    assert list(map(is_free, ["BEFORE", "SCOPED", "KEPT"])) == [commits, True, not commits]


def test_a_block_holds_a_hundred_thousand_writes_and_64_mib(larch, db, other):
    value = "x" * 680
    with db.atomic():
        db["A"].update(dict.fromkeys(range(100_000), value))
    assert sum(1 for _ in other.walk(("A",), values=False)) == 100_000
    with pytest.raises(larch.LimitExceeded, match="a transaction holds at most"), db.atomic():
        db.kill(("A", 0))
        db["B"].update(dict.fromkeys(range(100), "x" * (1 << 20)))
    assert other["A", 0] and not other["B"]


def test_work_that_meets_a_state_that_never_was_runs_again(db, other):
    def audit(block):
        left = int(block["A"].value)
        if not tries:
            other["A"].value, other["B"].value = 0, 10
        tries.append(left)
        assert left + int(db["B"].value) == 10
        return left

    db["A"].value, db["B"].value, tries = 5, 5, []
    assert db.transact(audit) == 0 and tries == [5, 0]


def test_work_that_fails_for_its_own_reason_runs_once(larch, db):
    def work(block):
        tries.append(db["N"].increment())
        block.expect_exists(("NOTHING",))
        if len(tries) == 1:
            raise KeyError

    tries = []
    for error in KeyError, larch.ConditionFailed:
        with pytest.raises(error):
            db.transact(work)
    assert tries == [1, 1] and not db["N"]


def test_a_transaction_that_keeps_losing_to_plain_writes_gets_its_turn(larch, shared, db):
    def hammer():
        with larch.connect(shared.agents[0].socket) as own:
            count = 0
            while not stop.is_set():
                own.increment(("N",))
                count += 1
                wrote.set()
            return count

    def slow(block):
        tries.append(db["N"].increment(1000))
        for _ in range(2):  # The first may have applied before the read.
            wrote.clear()
            wrote.wait(0.02)

    stop, wrote, tries = threading.Event(), threading.Event(), []
    with ThreadPoolExecutor(1) as thread:
        count = thread.submit(hammer)
        try:
            assert wrote.wait(60)
            db.transact(slow)
        finally:
            stop.set()
        assert count.result() + 1000 == int(db["N"].value)
    assert len(tries) <= 4


def test_so_does_one_that_reads_before_it_takes_a_busy_lock(larch, shared, db):
    def hammer():
        with larch.connect(shared.agents[0].socket) as own:
            while not stop.is_set():
                with own["N"].lock():
                    own.increment(("N",))
                    wrote.set()

    def late(block):
        db["COPY"].value = db["N"].value
        with db["N"].lock():
            pass

    stop, wrote = threading.Event(), threading.Event()
    with ThreadPoolExecutor(4) as threads:
        hammers = [threads.submit(hammer) for _ in range(4)]
        try:
            for _ in range(5):
                assert wrote.wait(60)
                wrote.clear()
                db.transact(late)
        finally:
            stop.set()
    assert not any(each.exception() for each in hammers)


def test_tasks_that_transact_on_one_counter_number_every_order(larch, shared, db):
    async def order(block):
        number = await block["ORD"].increment()
        await asyncio.gather(block.set(("ORD", number), ""), block.set(("INDEX", number), ""))
        return number

    async def clerk():
        async with await larch.aio.connect(shared.agents[0].socket) as own:
            return [await own.transact(order) for _ in range(10)]

    async def main():
        return sum(await asyncio.gather(*(clerk() for _ in range(8))), [])

    assert sorted(asyncio.run(main())) == list(db["INDEX"].to_dict()) == list(range(1, 81))


def test_a_lock_wait_in_a_block_can_be_cancelled(larch, in_asyncio, other):
    async def work(db):
        async with db.atomic() as block:
            wait = asyncio.create_task(block.lock(("BUSY",)))
            await asyncio.sleep(0)
            wait.cancel()
            await asyncio.wait([wait])
            await db.set(("A",), 1)
        with pytest.raises(larch.Aborted):
            async with db.atomic() as block:
                await asyncio.gather(block.lock(("BUSY",), 0), block.set(("A",), 2), return_exceptions=True)
        other.unlock_all()
        await db.set(("LATER",), 1)
        assert other.lock(("BUSY",), timeout=0)

    assert other.lock(("BUSY",))
    in_asyncio(work)
    assert other.get(("A",)) == b"1"


def test_a_deferred_scope_ends_well_if_its_transaction_wins_a_later_try(db, other):
    def work(block):
        if db["N"].increment() == 1:
            other["N"].increment(10)

    with db.deferred():
        db.transact(work)
    assert other.get(("N",)) == b"11"


def test_set_pieces_fit_however_much_they_would_copy(db):
    with db.atomic():
        for piece in range(1, 4001):
            db.set_piece(("LIST",), piece, "^", piece)
    assert db["LIST"].value.split(b"^") == [b"%d" % piece for piece in range(1, 4001)]
    db["SCAN"].update(dict.fromkeys(range(20), "x" * 1_000_000), atomic=False)
    with db.atomic():
        for scan in range(20):
            db.set_extract(("SCAN", scan), "y", 1)
    assert [value[:2] for _, value in db.walk(("SCAN",))] == [b"yx"] * 20


@pytest.mark.parametrize("size", [10, 500_000])
def test_set_pieces_are_put_off_only_while_they_are_quick_to_work_out(larch, db, other, size):
    """A read works them out in one go, during which no lease of the process is renewed."""
    db["MAP"].value = "x" * size
    with suppress(larch.Conflict), db.atomic():
        for piece in range(2, 302):
            db.set_piece(("MAP",), "used", "^", piece)
        other["MAP"].value = "theirs"
    assert db["MAP"].value == b"theirs" + b"^used" * (300 if size == 10 else 0)


def test_conditions_may_be_on_more_than_one_request_holds(larch, db):
    def check(last):
        with db.atomic() as block:
            db.kill(("SCAN",))
            for scan in range(6):
                block.expect(("SCAN", scan), last if scan == 5 else value)

    value = "x" * 1_000_000
    db["SCAN"].update(dict.fromkeys(range(6), value), atomic=False)
    with pytest.raises(larch.ConditionFailed, match="condition 5"):
        check(value + "y")
    check(value)
    assert not db["SCAN"]


@pytest.mark.parametrize("children", [False, True])
@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("taken", [1, 3, 16, 20, 30, 31])
def test_a_walk_conflicts_with_just_what_its_loop_has_seen(larch, db, other, children, reverse, taken):
    def conflicts(write, place, *below):
        db["PAT"] = {sign * 2 * chart: {"ward": 1} for chart in range(1, 31)}
        try:
            with db.atomic():
                list(itertools.islice(db.walk(("PAT",), children=children, reverse=reverse), taken))
                write(("PAT", sign * place, *below))
                db.set(("SEEN",), 1)
        except larch.Conflict:
            return True
        return False

    sign, last = -1 if reverse else 1, 2 * min(taken, 30)
    assert conflicts(other.add, 1) and conflicts(other.add, last - 1)
    assert conflicts(other.kill, 2, "ward") and conflicts(other.kill, last, "ward")
    assert conflicts(other.add, last, "ward") == (not children)
    assert conflicts(other.add, last + 1) == (taken > 30)
    assert not children or conflicts(other.add, last)


def test_a_long_walk_of_children_widens_no_other_read(db, other):
    db["DRUG"].update(dict.fromkeys(range(5000), ""), atomic=False)
    with db.atomic():
        db["COUNT"].value = len(list(db["DRUG"]))
        db.get_many([("PAT", 7, "allergy"), ("PAT", 7, "weight")])
        other.set(("PAT", 7, "pulse"), 60)
    assert other["COUNT"].value == b"5000"


def test_large_transactions_of_kills_and_adds_that_come_at_once_all_count(larch, shared, db):
    def purge_and_count(ward):
        with larch.connect(shared.agents[0].socket, timeout=None) as own:
            own["OLD", ward].update({number: {0: "x"} for number in range(3001)})
            with own.atomic():
                for number in range(3000):
                    own.kill(("OLD", ward, number))
                    own.add(("COUNT", number))
            return list(own.walk(("OLD", ward)))

    with ThreadPoolExecutor(3) as threads:
        assert list(threads.map(purge_and_count, range(3))) == [[(("OLD", ward, 3000, 0), b"x")]
                                                                for ward in range(3)]
    assert [value for _, value in db.walk(("COUNT",))] == [b"3"] * 3000
