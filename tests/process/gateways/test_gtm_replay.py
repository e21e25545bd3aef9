"""M programs with runs contend beside awaited and native ones, through faults. Each turn's inputs are
recorded, and replayed in order on plain GT.M, which must give the same answers and data."""

import collections
import functools
import graphlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from random import Random

import pytest

import m_programs
from cluster import LARCH, wait_for
from gtm_runs import add_routine, drill, outcomes, with_file, with_runs

ROUNDS = int(os.environ.get("LARCH_REPLAY_ROUNDS", 1))
FILES = range(1, 8)
NATIVE = 0

# `typed` and `answered` are of its whole action.
Turn = collections.namedtuple("Turn", "user typed answered file ticket seed time digest")


def m_user(user, m, turns, stop):
    random = Random(user)
    m.run(f'set me={user},digest=0,$zinterrupt="set interrupted=1"')
    while not stop.wait(random.expovariate(100)):
        typed = time.monotonic()
        m.start(f"do act^ledger({random.randrange(1, 2**31 - 1)})")
        if user % 2 and not m.finished(within=random.expovariate(200)):
            m.process.send_signal(signal.SIGUSR1)
        said = m.result()
        assert "error" not in said, said
        turns += [Turn(user, typed, time.monotonic(), *map(int, turn.split(","))) for turn in said.split()]


def native_user(socket, turns, stop):
    sys.path.insert(0, str(Path(LARCH).parent / "python"))
    import larch

    random = Random(NATIVE)
    with larch.connect(socket, timeout=None) as db:
        while not stop.wait(random.expovariate(50)):
            typed, file = time.monotonic(), random.choice([1, 2])
            with db.lock(("File", file)):
                ticket, now = int((db.get(("File", file)) or b"0").split(b"^")[0]) + 1, time.time_ns() // 1000
                db.set(("File", file), f"{ticket}^{now}")
            turns.append(Turn(NATIVE, typed, time.monotonic(), file, ticket, 0, now, 0))


def check_so_far(turns):
    in_order = sorted(turns, key=lambda turn: (turn.file, turn.ticket))
    for earlier, later in zip(in_order, in_order[1:]):
        if earlier.file == later.file:
            assert earlier.ticket < later.ticket, f"two had one turn: {earlier} and {later}"
            assert earlier.time <= later.time, f"time went back from {earlier} to {later}"


def serial_order(turns):
    """One that agrees with each file's tickets, with each user's own order, and with real time."""
    order = graphlib.TopologicalSorter({turn: [] for turn in turns})

    def chain(items):
        for earlier, later in zip(items, items[1:]):
            order.add(later, earlier)

    for file in FILES:
        in_file = sorted((turn for turn in turns if turn.file == file), key=lambda turn: turn.ticket)
        assert [turn.ticket for turn in in_file] == list(range(1, len(in_file) + 1))
        chain(in_file)
    for user in {turn.user for turn in turns}:
        chain([turn for turn in turns if turn.user == user])
    chain(sorted({moment for turn in turns for moment in (turn.typed, turn.answered)}))
    for turn in turns:
        chain([turn.typed, turn, turn.answered])
    return [item for item in order.static_order() if isinstance(item, Turn)]


def replay(turns, local):
    users = {user: local.mumps() for user in {turn.user for turn in turns}}
    for m in users.values():
        m.run("set digest=0")
    for turn in serial_order(turns):
        m = users[turn.user]
        if turn.user == NATIVE:
            m.run(f'set ^File({turn.file})="{turn.ticket}^{turn.time}"')
        else:
            said = m.run(f'set said="",seed={turn.seed} do turn^ledger({turn.file},{turn.time}) write said')
            assert said.strip() == ",".join(map(str, turn[3:])), turn
    return local.mumps().run('kill ^TMP ' + m_programs.DUMP)


def crash_leader(cluster, progress):
    leader = cluster.leader()
    leader.kill()
    progress()
    leader.start()
    cluster.await_sound()


def freeze_leader(cluster, progress):
    leader = cluster.leader()
    leader.pause()
    progress()
    leader.resume()


def crash_agent(cluster, progress):
    cluster.agents[0].kill()
    cluster.agents[0].start()


def freeze_agent(cluster, progress):
    cluster.agents[1].pause()
    time.sleep(0.7)  # Its cache's lease lapses.
    cluster.agents[1].resume()


def stay_calm(cluster, progress):
    pass


def contend_and_replay(cluster, make_directory, faults):
    with_them = [with_runs(make_directory, 0), with_runs(make_directory, 1),
                 with_runs(make_directory, 1, **drill(2))]
    awaited, local = make_directory("--no-runs"), with_file(make_directory)
    add_routine("ledger.m", *with_them, awaited, local)
    processes = [directory.mumps() for directory in [*with_them, *with_them[:2], awaited]]
    turns, stop = [], threading.Event()
    with ThreadPoolExecutor(len(processes) + 1) as pool:
        users = [pool.submit(m_user, user, m, turns, stop) for user, m in enumerate(processes, 1)]
        users.append(pool.submit(native_user, cluster.agents[1].socket, turns, stop))

        def progress():
            start = len(turns)
            wait_for(lambda: any(user.done() for user in users) or (
                len(turns) > start + 200 and len({turn.user for turn in turns[start:]}) == len(users)))
            check_so_far(turns[:])

        try:
            progress()
            for fault in faults:
                fault(cluster, progress)
                progress()
        finally:
            stop.set()
        for user in as_completed(users):  # The first to fail may leave the others stuck.
            user.result()
    assert {turn.file for turn in turns} == set(FILES)
    assert not cluster.listing("locks", "^File")
    for m in processes:
        m.halt()
    stored = awaited.mumps().run("kill ^Place,^Served,^Mirror,^Stamp,^TMP " + m_programs.DUMP)
    assert stored == replay(turns, local)
    tries = outcomes(*with_them)
    print(len(turns), "turns;", dict(tries))
    assert tries["applied"] > 200 and tries["refused"] > 20 and tries["drilled"] > 20


def test_contending_programs_replay_on_a_file(cluster, make_directory):
    faults = [crash_leader, crash_agent, freeze_leader, freeze_agent] * ROUNDS
    contend_and_replay(cluster, make_directory, faults)


@pytest.mark.planted
@pytest.mark.parametrize("bug, fault, symptom", [
    # A warm cache seldom guesses.
    ("trust_guesses", crash_agent, "two had one turn|Utorn|Upassed|Ubackwards|GVUNDEF|time went back"),
    ("rewind_hides_clock", stay_calm, "time went back|Ubackwards"),
    ("clock_ignores_assumptions", stay_calm, "time went back|Ubackwards")])
def test_a_planted_bug_is_caught(request, monkeypatch, bug, fault, symptom):
    monkeypatch.setenv("LARCH_PLANT", bug)
    cluster, make_directory = map(request.getfixturevalue, ["cluster", "make_directory"])
    with pytest.raises(AssertionError, match=symptom):
        contend_and_replay(cluster, functools.partial(make_directory, LARCH_PLANT=bug), [fault] * 50)
