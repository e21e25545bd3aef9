"""Promises that the clients and `larch load` don't yet keep."""

import asyncio
import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, larch as run_larch, wait_for
from known_issues import known_issue, promised
from load import lock_holder


def load(cluster, text, *options):
    return run_larch("load", *options, "-", input=text, env=cluster.environment(), check=False)


@known_issue("A first value in the form of MUPIP's date is taken for a header")
def test_a_go_file_without_a_header_loads_whole_or_is_refused(shared):
    done = load(shared, "^VISIT(1)\n07-JAN-2027 10:15 seen\n^VISIT(2)\nsecond\n")
    promised(done.returncode != 0 or shared.client("data", "^VISIT(1)") == "1")


@known_issue("An extract doesn't say how long it is")
def test_an_extract_that_is_cut_at_a_lines_end_is_refused(shared):
    shared.client("shell", input="set ^A(1)=1,^A(2)=2,^A(3)=3\n")
    lines = shared.client("extract").splitlines(keepends=True)
    promised(load(shared, "".join(lines[:4])).returncode != 0)


@known_issue("The nodes that were read ahead of a bad line are dropped")
@pytest.mark.parametrize("options, length", [(["--missing-only"], 1), ([], 17 << 20)])
def test_the_nodes_before_a_bad_line_are_stored(shared, options, length):
    assert load(shared, f'label\nZWR\n^A(1)=1\n^A(2)="{"x" * length}\n', *options).returncode == 1
    promised(shared.client("data", "^A(1)") == "1")


@known_issue("Covered locks aren't counted against the limit")
def test_a_locks_count_stops_at_its_limit(larch, db):
    for times in [1, *[1024] * 63, 1022]:  # That makes 65,535.
        db.lock([("PAT", 7)] * times)
    with contextlib.suppress(larch.LimitExceeded):
        promised(not db.lock(("PAT", 7)))


@known_issue("An interrupt as the request is queued loses track of it")
def test_an_interrupted_lock_call_holds_nothing(db, other):
    def interrupt(frame, event, function):
        if event == "c_return" and function.__name__ == "lock":
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        sys.setprofile(interrupt)  # Raising takes it off again.
        db.lock(("PAT", 7))
    db.set(("LATER",), 1)
    promised(other.lock(("PAT", 7), timeout=0))


@known_issue("A cancelled grant passes its warning on only if no other call is queued")
def test_a_grant_that_no_task_saw_passes_on_the_warning(larch, shared, other):
    async def cancel_as_the_grant_arrives():
        async with await larch.aio.connect(shared.agents[0].socket) as db:
            waiting = asyncio.create_task(db.lock(("PAT", 7)))
            reading = asyncio.create_task(db.get(("DRUG",)))
            await asyncio.sleep(0)
            wait_for(lambda: [lock["process"] != dead.pid and lock["count"]
                              for lock in shared.listing("locks", "^PAT")] == [1], what="the grant")
            other.set(("LATER",), 1)  # Its answer comes behind the grant.
            waiting.cancel()
            await asyncio.gather(waiting, reading, return_exceptions=True)
            assert waiting.cancelled()

    with lock_holder(shared, "^PAT(7)") as (dead, _):
        pass
    asyncio.run(cancel_as_the_grant_arrives())
    promised(other.lock(("PAT", 7), timeout=30).after_expiry)


@known_issue("A lone caller runs its client's loop, and a cancel leaves that loop with nobody")
def test_a_cancelled_thread_harms_no_other_session_of_its_client(make_cluster, folder):
    build = Path(LARCH).parent
    subprocess.run(["cc", f"-I{ROOT}/src/capi", Path(__file__).with_name("cancelled_waiter.c"),
                    f"-L{build}", f"-Wl,-rpath,{build}", "-llarch", "-o", folder / "program"], check=True)
    status = subprocess.run(folder / "program", env=make_cluster().environment(), timeout=120).returncode
    assert status in (0, 1)
    promised(status == 0)
