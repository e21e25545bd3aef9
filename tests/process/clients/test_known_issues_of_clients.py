"""Promises that the clients don't yet keep."""

import asyncio
import contextlib
import re
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, free_ports, wait_for
from known_issues import known_issue, promised
from load import lock_holder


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


@known_issue("A client reports its passing reads only with its next ping")
def test_the_passing_reads_of_a_short_program_are_counted(make_cluster):
    port = free_ports(4)
    package = Path(LARCH).parent / "python"
    cluster = make_cluster(options=["--metrics", port], env={"PYTHONPATH": str(package)})
    script = """if True:
        import larch
        with larch.connect() as db, db.deferred(passing_reads=["RUN"]):
            for _ in range(50):
                db.barrier(), db.set(("Q",), 1), db.data(("RUN",))
    """

    def counted():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:{port + 3}/metrics") as page:
            return float(re.search(r"^larch_passing_reads_total\S* (\S+)", page.read().decode(), re.M)[1])

    for _ in range(10):
        before = counted()
        subprocess.run([sys.executable, "-c", script], env=cluster.environment(), check=True)
        promised(counted() > before)
