"""How a try ends: what comes out of it, which locks are left, and whose calls are in it."""

import itertools
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest


def test_a_lock_that_times_out_for_a_stale_read_costs_only_a_try(db, other):
    def take_bed(block):
        bed = int(db["NEXT"].value)
        if bed == 1:
            assert other.lock(("BED", 1))
            other["NEXT"].value = 2
        with db["BED", bed].lock(timeout=0):
            return bed

    db["NEXT"].value = 1
    assert db.transact(take_bed) == 2


def test_the_last_try_is_checked_too(larch, db, other, monkeypatch):
    def work(block):
        db.get(("A",))
        other.increment(("A",))
        raise KeyError

    monkeypatch.setattr("larch._openers.MOST_TRIES", 1)
    with pytest.raises(larch.Conflict) as raised:
        db.transact(work)
    assert isinstance(raised.value.__cause__, KeyError)


def test_an_exception_whose_reads_cannot_be_checked_does_not_come_out(larch, in_asyncio):
    async def main(db):
        async def work(block):
            await db.get_many([("A",), ("B",)])
            db._handle.abandon()
            raise KeyError

        with pytest.raises(larch.Expired) as raised:
            await db.transact(work)
        assert isinstance(raised.value.__cause__, KeyError)

    in_asyncio(main)


@pytest.mark.parametrize("reads_on, expected", [(False, 2), (True, 6)])
def test_a_timeout_comes_out_though_the_reads_change_in_every_wait(larch, db, other, reads_on, expected):
    def work(block):
        tries.append(db["ORD"].increment())
        try:
            db["PAT"].lock(timeout=0.01)
        finally:
            if len(tries) <= 5:
                other["ORD"].increment()
            if reads_on:
                db.get(("PAT",))

    tries = []
    assert other.lock(("PAT",))
    with pytest.raises(larch.LockTimeout, match="within 0.01 s"):
        db.transact(work)
    assert len(tries) == expected


def tries_with_handled_timeout(db, other, then):
    """A rival changes what was read during each of the first five."""
    def work(block):
        tries.append(db.get_many([("ORD",), ("PAT",)]))
        assert not db.try_lock(("PAT",), timeout=0.01)
        if len(tries) <= 5:
            other["ORD"].increment()
        then()

    tries = []
    db.transact(work)
    return len(tries)


def test_a_try_that_only_read_before_its_timeout_commits_as_of_then(db, other):
    assert other.lock(("PAT",))
    assert tries_with_handled_timeout(db, other, lambda: None) == 2
    for more in db.get, db.lock, db.kill:
        assert tries_with_handled_timeout(db, other, lambda: more(("B",))) == 6


@pytest.mark.parametrize("raises", [False, True])
def test_a_try_that_goes_on_after_its_timeout_ends_by_the_fourth_beside_a_busy_writer(db, other, raises):
    def count():
        while not is_over.is_set():
            other["ORD"].increment()

    def work(block):
        tries.append(db.get_many([("ORD",), ("PAT",)]))
        if len(tries) <= 4 and not db.try_lock(("PAT",), timeout=0.5):
            db.increment(("B",), tries[-1][0])
            if raises:
                raise KeyError

    tries, is_over = [], threading.Event()
    assert other.lock(("PAT",)) and other["ORD"].increment()
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        stack.callback(is_over.set)
        pool.submit(count)
        with pytest.raises(KeyError) if raises else ExitStack():
            db.transact(work)
    assert db.get(("B",)) == (None if raises else tries[-1][0])


def test_only_what_earlier_tries_waited_for_that_lock_counts_towards_a_timeout(db, other):
    def work(block):
        start = time.monotonic()
        if db["ORD"].increment() == 1:
            assert not db.try_lock(("PAT", 1), timeout=0.2) and other["ORD"].increment()
        else:
            assert not any(db.try_lock(("PAT", chart), timeout=0.3) for chart in (1, 1, 2))
        return time.monotonic() - start

    assert other.lock(("PAT",))
    assert db.transact(work) > 0.69


def test_tries_that_wait_out_ever_new_locks_end_at_the_fourth(larch, db, other):
    def work(block):
        assert not db.try_lock(("PAT", db["ORD"].increment()), timeout=0.5)
        other["ORD"].increment()

    assert other.lock(("PAT",))
    with pytest.raises(larch.LockTimeout, match="did not apply"):
        db.transact(work)
    assert db.get(("ORD",)) == b"4"


def test_an_exit_comes_out_whatever_the_arguments_have_become(db, other):
    class Proxy:
        __class__ = property(lambda self: 1 / 0)

    def work(proxy, *rest):
        rest = len(rest)
        assert db.lock(("A",))
        sys.exit(rest)

    with pytest.raises(SystemExit):
        db.transact(lambda block: work(Proxy()))
    assert other.lock(("A",), timeout=60)


@pytest.mark.parametrize("by_signal", [False, True])
def test_an_exit_is_checked_unless_a_signal_asked_for_it(shared, by_signal):
    script = f"""if True:
        import larch, signal, sys
        def work(block):
            if block.get(("A",)) is None:
                larch.connect().set(("A",), 1)
                signal.raise_signal(signal.SIGTERM) if {by_signal} else sys.exit(3)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(4))
        larch.connect().transact(work)
    """
    done = subprocess.run([sys.executable, "-c", script], env=shared.environment(), timeout=60)
    assert done.returncode == (4 if by_signal else 0)


def test_a_function_that_raises_is_judged_while_it_has_its_lock(db, other):
    def rival():
        with other["STOCK"].lock():
            other["STOCK"].increment()

    def work(block):
        with db["STOCK"].lock():
            db.get(("STOCK",))
            rivals.append(thread.submit(rival))
            raise KeyError

    def let_the_rival_in(frame, event, argument):
        if event == "return" and frame.f_code.co_name == "_finish":
            rivals[0].result()

    rivals = []
    with ThreadPoolExecutor(1) as thread, pytest.raises(KeyError):
        sys.setprofile(let_the_rival_in)
        try:
            db.transact(work)
        finally:
            sys.setprofile(None)
    assert len(rivals) == 1


def test_the_with_of_an_undone_lock_frees_no_other_grant(db, other):
    with db.atomic(), ExitStack() as scopes:
        assert db.lock(("A",))
        with suppress(KeyError), db.atomic():
            scopes.enter_context(db.lock(("A",)))
            raise KeyError
    assert not other.try_lock(("A",))
    db.unlock(("A",))
    assert other.lock(("A",), timeout=30)


def test_an_inner_block_that_fails_at_its_end_fails_no_other(larch, db):
    with db.atomic():
        db["A", "outer"] = 1
        with pytest.raises(larch.Invalid), db.atomic():
            db["A", "inner"] = 1
            with suppress(larch.Invalid):
                db.set(("not a name",), 1)
    assert db["A"].to_dict() == {"outer": b"1"}


def test_a_block_is_a_transaction_though_another_threads_comes_and_goes_as_it_opens(larch, db):
    def switch(frame, event, argument):
        call = next(calls) if event == "call" else None
        if call == opens:
            thread.submit(theirs.enter_context, db.atomic()).exception()
        if call == ends:
            thread.submit(theirs.close).exception()

    with ThreadPoolExecutor(1) as thread:
        for opens, ends in itertools.combinations(range(20), 2):
            calls, theirs = itertools.count(), ExitStack()
            sys.setprofile(switch)
            try:
                with suppress(KeyError, larch.Invalid), db.atomic():
                    db.add(("DOSES",))
                    raise KeyError
            finally:
                sys.setprofile(None)
            thread.submit(theirs.close).exception()
    assert db.get(("DOSES",)) is None


class SlowWrite:
    """Another thread's write on a block's handle, which stops just before it reaches the library."""

    def __init__(self, thread, block):
        self._is_there, self._may_go = threading.Event(), threading.Event()
        self._write = thread.submit(self._run, block)
        assert self._is_there.wait(60)

    def _run(self, block):
        sys.setprofile(self._pause)
        block.set(("LATE",), 1)

    def _pause(self, frame, event, function):
        if event == "c_call" and function.__name__ == "apply":
            self._is_there.set()
            self._may_go.wait(60)

    def failure(self):
        self._may_go.set()
        return self._write.exception()


def test_a_slow_threads_write_does_not_land_in_the_next_try(larch, db, other):
    def work(block):
        if writes:
            return writes[0].failure()
        db.increment(("N",))
        other.increment(("N",))
        writes.append(SlowWrite(thread, block))

    writes = []
    with ThreadPoolExecutor(1) as thread:
        failure = db.transact(work)
    assert db.get(("LATE",)) is None and isinstance(failure, larch.Invalid)


def test_nor_is_it_lost_in_an_inner_block_that_is_undone(larch, db):
    with ThreadPoolExecutor(1) as thread, pytest.raises(larch.Invalid), db.atomic() as block:
        db.set(("REST",), 1)
        write = SlowWrite(thread, block)
        with suppress(KeyError), db.atomic():
            write.failure()
            raise KeyError
    assert db.get(("REST",)) is None


def test_another_threads_refused_write_fails_every_level(larch, db):
    with ThreadPoolExecutor(1) as thread, pytest.raises(larch.Invalid), db.atomic():
        db.set(("REST",), 1)
        with suppress(larch.Invalid), db.atomic():
            thread.submit(db.set, ("PART",), 1).exception()
    assert db.get(("REST",)) is None
