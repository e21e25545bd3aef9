"""This release's programs, beside an agent or servers of the last."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, wait_for
from gateways.gtm import Directory
from site_of_two_releases import RELEASED_BUILD

OLD = RELEASED_BUILD / "larch"


@pytest.fixture(params=[(OLD, LARCH), (LARCH, OLD)], ids=["servers", "agents"])
def mixed(request, make_cluster):
    servers, agents = request.param
    cluster = make_cluster(program=servers)
    agent = cluster.agents[0]
    agent.argv = [str(agents), *agent.argv[1:], "--cache", "0"]
    agent.restart()
    wait_for(agent.is_listening)
    return cluster


@pytest.mark.next_release
def test_a_check_of_its_reads_leaves_a_try_its_turn(mixed, folder):
    agent = mixed.agents[0]
    with contextlib.closing(Directory(LARCH, ["--agent", agent.socket, "--no-runs"], folder / "gtm")) as gtm:
        m, writer = gtm.mumps(), gtm.mumps()
        writer.start("for  set x=$increment(^N) hang .002")
        wait_for(lambda: m.run("write $data(^N)") == "1")
        assert m.run("tstart () set ^COPY=^N+$get(^NEW($increment(n))) hang .3 "
                     "tcommit:n<20  trollback:$tlevel  write $data(^COPY)") == "1"


LOCKS_AFTER_A_READ = """
import sys, threading, larch
db, rival = larch.connect(timeout=None), larch.connect(timeout=None)
tries = []

def work(_):
    tries.append(1)
    if sys.argv[1] == "True" and len(tries) == 1:
        assert rival.lock(("TAKEN",)) and not db.try_lock(("TAKEN",), timeout=0.01)
    number = db.get(("N",)) or b"0"
    db.set(("COPY",), number)
    for name in ("FREE",), ("FREE", number):  # The second is new to each try.
        assert db.lock(name, timeout=60)
        db.unlock(name)
    write = threading.Thread(target=rival.increment, args=[("N",)], daemon=True)
    write.start()
    write.join(0.3)  # It gets in unless the try has its turn.

db.transact(work)
"""


@pytest.mark.next_release
@pytest.mark.parametrize("times_out_first", [False, True])
def test_so_does_a_lock_with_a_timeout(mixed, times_out_first):
    environment = {**mixed.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    program = [sys.executable, "-c", LOCKS_AFTER_A_READ, str(times_out_first)]
    subprocess.run(program, env=environment, check=True, timeout=120)


@pytest.mark.next_release
@pytest.mark.parametrize("old", ["servers", "sender's agent", "job's agent", "job"])
def test_a_signal_reaches_its_job(make_cluster, folder, old):
    def program(part):
        return OLD if part == old else LARCH

    def start(part, agent):
        agent.argv[0] = str(program(part + "'s agent"))
        agent.restart()
        wait_for(agent.is_listening)
        directory = Directory(program(part), ["--agent", agent.socket], folder / part)
        return stack.enter_context(contextlib.closing(directory)).mumps()

    cluster = make_cluster(agents=2, program=program("servers"))
    with contextlib.ExitStack() as stack:
        sender, job = map(start, ["sender", "job"], cluster.agents)
        number = job.run('set $zinterrupt="set ^Told=1" write $job')
        assert sender.run(f"write $zsigproc({number},10)") == "0"
        job.start("for  quit:$data(^Told)  hang .05")
        assert job.result() == ""
