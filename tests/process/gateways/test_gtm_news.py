"""An M process takes no lease, and a read that follows any input sees all that came before that."""

import os
import signal
from collections.abc import Callable

import pytest

from agent_faults import outage
from cluster import Cluster, wait_for
from gtm import Directory, Mumps
from gtm_runs import outcomes, with_runs
from test_gtm_output import MakeDirectory

ROUNDS = 5  # Too few to make a poller of it.
# It has read ^A, and those reads have stood, when it says so.
WARM = 'set x=$get(^A) hang .001 set x=$get(^A) write "ready",!'


def following(make_directory: MakeDirectory) -> tuple[Directory, Mumps]:
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("set ^A=0")

    def has_read_early() -> bool:
        before = outcomes(gtm).total()
        m.run("hang .2 write ^A")
        return outcomes(gtm).total() > before

    wait_for(has_read_early, what="the agent to follow the log")
    return gtm, m


def type_line(gtm: Directory, m: Mumps) -> None:
    m.start("")


def make_file(gtm: Directory, m: Mumps) -> None:
    (gtm.folder / "go").touch()


def interrupt(gtm: Directory, m: Mumps) -> None:
    os.kill(m.process.pid, signal.SIGUSR1)


@pytest.mark.parametrize("wait, give", [
    ("read x", type_line),
    ('xecute "for  quit:$length($zsearch(""go""))" set x=$zsearch("none")', make_file),
    ('xecute "for  quit:told"', interrupt)], ids=["line", "file", "signal"])
def test_a_read_sees_what_preceded_an_input(make_directory: MakeDirectory, wait: str,
                                            give: Callable[[Directory, Mumps], None]) -> None:
    gtm, m = following(make_directory)
    writer = make_directory(agent=1).mumps()
    for value in range(1, ROUNDS + 1):
        (gtm.folder / "go").unlink(missing_ok=True)
        assert m.run(f'set told=0,$zinterrupt="set told=1" hang .4 {WARM} {wait} write ^A') == "ready"
        writer.run(f"set ^A={value}")
        give(gtm, m)
        assert m.result() == str(value)


@pytest.mark.parametrize("code", ["set x=^A", "tstart () set x=^A trollback ", "set x=^A lock -^L",
                                  "set x=^A,y=$increment(^N)", "merge x=^A"])
def test_early_reads_are_checked_however_their_run_ends(make_directory: MakeDirectory, code: str) -> None:
    _, m = following(make_directory)
    writer = make_directory(agent=1).mumps()
    for value in range(1, ROUNDS + 1):
        writer.run(f"set ^A={value}")
        assert m.run(f"{code} write x") == str(value)


def test_a_writer_waits_for_no_frozen_agent(cluster: Cluster, make_directory: MakeDirectory) -> None:
    _, m = following(make_directory)
    writer = with_runs(make_directory, agent=1)
    other = writer.mumps()
    m.run("set ^B=0")
    assert m.run("write ^B") == "0"
    with outage(cluster):
        other.run("set ^B=1")
    assert " recalls_us=0 " in (writer.folder / "runs.log").read_text().splitlines()[-1]
    assert m.run("write ^B") == "1"
