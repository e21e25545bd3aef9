"""What a run has done applies before it looks outside, at the clock or at a routine."""

import re
import time

import pytest

from agent_faults import outage
from gtm_runs import outcomes, with_runs


@pytest.mark.parametrize("line", [
    "set ^A=1,t=$zut", "lock -^OWN set t=$zut", "lock +^A set t=$zut", "tstart  set ^A=1 tcommit  set t=$zut",
    "set ^A=1 tstart  set (^B,t)=$zut tcommit",
    'set ^A=1 zshow "I":v for i=1:1 if v("I",i)["$ZUT=" set t=$piece(v("I",i),"=",2) quit'])
def test_a_call_has_applied_by_any_time_that_is_read_after_it(cluster, make_directory, line):
    m = make_directory().mumps()
    m.run("set ^A=0 lock +^OWN")
    with outage(cluster):  # It stands for the time that the commit takes.
        m.start(line)
        assert not m.finished(within=0.5)
        unapplied = time.time()
    assert m.result() == ""
    assert int(m.run("write t")) > unapplied * 1e6


@pytest.mark.parametrize("line", [
    "set ^A=1,t=$horolog", "lock -^OWN set t=$horolog", "lock +^A set t=$horolog",
    "tstart  lock +^A set (^B,t)=$horolog tcommit"])
def test_a_call_has_applied_within_any_second_that_is_read_after_it(cluster, make_directory, line):
    m = make_directory(TZ="UTC").mumps()
    m.run("set ^A=0 lock +^OWN hang .5 set ^A=0")
    with outage(cluster):
        m.start(line)
        assert not m.finished(within=1.5)
        unapplied = time.time()
    assert m.result() == ""
    assert int(m.run("write t-47117*86400+$piece(t,\",\",2)")) >= int(unapplied)


def test_a_stamp_under_a_lock_ends_no_run(make_directory):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("set ^A=0 hang .5")
    for _ in range(10):
        m.run("lock +^A set ^A(1)=$horolog,^A(2)=$horolog lock -^A")
    assert outcomes(gtm)["applied"] < 15


@pytest.mark.parametrize("value", ["1", "$horolog"])  # One may use escrow.
def test_the_log_of_runs_has_a_commits_wait_for_a_recall(cluster, make_directory, value):
    gtm = with_runs(make_directory, agent=1)
    m, reader = gtm.mumps(), make_directory("--no-runs").mumps()  # So it takes a lease.
    m.run("set ^A=0")
    for _ in range(3):
        reader.run("if ^A hang .05")
    with outage(cluster):
        assert m.run(f"set ^B=1,^A={value}") == ""
    waits = re.findall(r"recalls_us=(\d+)", (gtm.folder / "runs.log").read_text())
    assert int(waits[0]) == 0 and max(map(int, waits)) > 0


def test_a_timer_does_not_count_the_wait_for_an_earlier_write(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^A=0")
    with outage(cluster):
        m.start("set ^A=1,$ztimeout=3 hang .001 set $ztimeout=-1")
        assert not m.finished(within=3.5)
    assert m.result() == ""


@pytest.mark.parametrize("has_met_lock", [False, True])
@pytest.mark.parametrize("tell, is_told", [("set ^WANT=1", "quit:$data(^WANT)"),
                                           ("lock -^A", "lock +^A:0 quit:$test")])
def test_nor_does_the_timeout_of_a_lock(cluster, make_directory, tell, is_told, has_met_lock):
    asker, holder = (make_directory(agent=agent).mumps() for agent in (0, 1))
    holder.run("lock +^X")
    asker.run("lock +^A" + " lock +^X:.01" * 3 * has_met_lock)
    holder.start(f'xecute "for  hang .01 {is_told}" hang .1 lock')
    with outage(cluster):
        asker.start(f"{tell} lock +^X:3 write $test")
        assert not asker.finished(within=3.5)
    assert asker.result() == "1"


@pytest.mark.parametrize("look, relinks",
                         [("$$^part", False), ('$piece($text(+1^part)," ",3)', False), ("$$^part", True)])
def test_a_write_has_applied_before_a_routine_is_read(cluster, gtm, look, relinks):
    def install(version):
        (gtm.folder / "part.m").write_text(f"part() quit {version}\n")
        gtm.tool("mumps", "part.m")

    if relinks:
        gtm.environment["gtmroutines"] = ".*"
    install(1)
    m, installer = gtm.mumps(), gtm.mumps()
    m.run(f"set ^A={look if relinks else 0}")
    installer.run("")
    with outage(cluster):
        m.start(f"set ^ACTIVE=1 write {look}")
        assert not m.finished(within=0.5)
        install(2)
        assert installer.run('zrupdate "part.o"') == ""
    assert m.result() == "2"


@pytest.mark.parametrize("clock", ["$horolog", "$zhorolog", "$zut"])
def test_a_reading_after_only_its_own_transactions_writes_ends_no_run(make_directory, clock):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run(f"set ^A={clock}")
    assert m.run(f"tstart  set ^A(1)={clock},^A(2)={clock} tcommit") == ""
    assert outcomes(gtm)["applied"] == 2 and not outcomes(gtm)["uncuttable"]
