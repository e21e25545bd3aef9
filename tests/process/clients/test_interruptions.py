"""Callers that are interrupted or cancelled in the middle of a call."""

import asyncio
import itertools
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, wait_for
from known_issues import known_issue, promised
from load import lock_holder


def test_a_lock_call_holds_nothing_wherever_an_interrupt_meets_it(db, other):
    def interrupt(frame, event, function):
        # Python runs a signal's handler as a function begins, and as one in C returns.
        if event in ("call", "c_return") and next(events) == place:
            raise KeyboardInterrupt

    for place in itertools.count():
        events = itertools.count()
        try:
            sys.setprofile(interrupt)  # Raising takes it off again.
            db.lock(("PAT", place))
            break
        except KeyboardInterrupt:
            db.set(("LATER",), 1)
            assert other.lock(("PAT", place), timeout=0)
        finally:
            sys.setprofile(None)
    assert place > 3


BEHIND = {
    "read": lambda db: db.get(("DRUG",)),
    "write": lambda db: db.set(("DRUG",), 1),
    "lock": lambda db: db.lock(("DRUG",)),
    "unlock": lambda db: db.unlock(("DRUG",)),
}


def test_a_grant_that_no_task_saw_passes_on_the_warning(larch, shared, other):
    async def cancel_as_the_grant_arrives(kind):
        async with await larch.aio.connect(shared.agents[0].socket) as db:
            waiting = asyncio.create_task(db.lock(("PAT", kind)))
            behind = asyncio.create_task(BEHIND[kind](db))
            await asyncio.sleep(0)
            wait_for(lambda: any(lock["process"] != dead.pid and lock["count"]
                                 for lock in shared.listing("locks", f'^PAT("{kind}")')), what="the grant")
            for _ in range(3):  # Their answers come behind the grant, and behind the call after it.
                other.set(("LATER",), 1)
            waiting.cancel()
            await asyncio.gather(waiting, behind, return_exceptions=True)
            assert waiting.cancelled()

    with lock_holder(shared, "^PAT") as (dead, _):
        pass
    for kind in BEHIND:
        asyncio.run(cancel_as_the_grant_arrives(kind))
        assert other.lock(("PAT", kind), timeout=30).after_expiry, kind
        other.unlock_all()
        assert not other.lock(("PAT", kind), timeout=30).after_expiry, kind
        other.unlock_all()


def run_c_program(name, cluster, folder, *argv):
    build = Path(LARCH).parent
    subprocess.run(["cc", f"-I{ROOT}/src/capi", Path(__file__).with_name(name),
                    f"-L{build}", f"-Wl,-rpath,{build}", "-llarch", "-o", folder / "program"], check=True)
    return subprocess.run([folder / "program", *argv], env=cluster.environment(), timeout=120).returncode


@pytest.mark.parametrize("way", ["cancel", "signal"])
def test_a_thread_that_is_taken_from_its_wait_harms_no_other_session(make_cluster, folder, way):
    assert run_c_program("cancelled_waiter.c", make_cluster(), folder, way) == 0


@known_issue("A handler that lands inside a call holds the client's mutex")
def test_a_handler_that_stays_inside_a_call_harms_no_other_session(make_cluster, folder):
    status = run_c_program("staying_handler.c", make_cluster(), folder)
    assert status in (0, -signal.SIGALRM)
    promised(status == 0)
