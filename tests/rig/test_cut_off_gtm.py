"""Unguarded GT.M programs that keep losing their cores, and whose agents are cut off in a LOCK."""

import contextlib
import select
import subprocess
import time
from pathlib import Path

import pytest

from cluster import larch, wait_for
from nemesis import between
from rig import RELAYS
from testbed import BUILD, Testbed

# Whether two replies reach a program in one read is up to the scheduler, and likelier if its agent has few.
AGENTS, PROGRAMS = 8, 4


def ask(programs, call):
    for program in programs:
        print(f"L 1 {call}", file=program.stdin, flush=True)


def answers(programs):
    deadline = time.monotonic() + 30
    return {program.stdout.readline().strip()
            if select.select([program.stdout], [], [], max(0, deadline - time.monotonic()))[0] else "hangs"
            for program in programs}


def start_programs(count, agent, folder, cleanup):
    exports = larch("gtm-env", "--gnp", agent.ports["gnp"], "--no-local", folder).stdout
    mumps = f'{exports}cd {folder} && LD_PRELOAD={BUILD}/librig_preempter.so exec "$gtm_dist/mumps"'
    subprocess.run(f"{mumps} {RELAYS / 'gtmcalls.m'}", shell=True, check=True)
    programs = []
    for _ in range(count):
        programs.append(cleanup.enter_context(subprocess.Popen(
            f"{mumps} -run gtmcalls gnp", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            text=True)))
        cleanup.callback(programs[-1].kill)
    assert answers(programs) == {"gnp"}
    ask(programs, "set /1 x")
    assert answers(programs) == {"ok"}
    return programs


@pytest.fixture
def scene(tmp_path_factory):
    """A testbed, a program that holds a lock through the first agent, and the programs of the others."""
    bed = Testbed(tmp_path_factory.mktemp("rig"))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(bed.stop)
        bed.admits_unguarded = True
        bed.start(servers=3, agents=1 + AGENTS)
        holder = start_programs(1, bed.agents[0], bed.folder / "holder", cleanup)
        waiters = [program for agent in bed.agents[1:]
                   for program in start_programs(PROGRAMS, agent, bed.folder / f"{agent}-gtm", cleanup)]
        ask(holder, "lock exclusive /1 0")
        assert answers(holder) == {"ok"}
        yield bed, holder, waiters


def test_a_timed_lock_that_is_told_to_wait_only_after_its_expiry_still_ends(scene):
    bed, _, waiters = scene
    with bed.proxies.cut(between(bed.servers, bed.agents[1:])):
        ask(waiters, "lock exclusive /1 1000")
        wait_for(lambda: bed.status()["servers"][0]["counters"]["expiries_total"] >= len(waiters),
                 what="the expiries")
    assert answers(waiters) == {"expired"}


def test_a_timed_lock_that_is_told_to_wait_only_after_its_timeout_ends_cleanly_though_its_name_is_free(scene):
    bed, holder, waiters = scene
    with bed.proxies.cut(between(bed.servers, bed.agents[1:])):
        for number, waiter in enumerate(waiters, 1):
            ask([waiter], f"lock exclusive /1/{number} 1000")
        wait_for(lambda: all(len(list(Path(f"{agent.socket}.lockers").glob("*"))) == PROGRAMS
                             for agent in bed.agents[1:]), what="every program's timer to start")
        time.sleep(1.5)
        ask(holder, "unlockall")
        assert answers(holder) == {"ok"}
    outcomes = [answers([waiter]) for waiter in waiters]
    # A call that reached the leader only after the unlock is granted at once.
    granted = [waiter for waiter, outcome in zip(waiters, outcomes) if outcome == {"ok"}]
    assert set().union(*outcomes) - {"ok"} == {"lock_timeout"}
    ask(granted, "unlockall")
    assert answers(granted) <= {"ok"}
    ask(waiters, "get /1")
    assert answers(waiters) == {"ok =x"}
    ask(holder, "lock exclusive /1 0")
    assert answers(holder) == {"ok"}
