"""What somebody outside can tell from a time that a run reads after a write."""

import time

import pytest

from agent_faults import outage
from gtm_runs import outcomes, with_runs
from known_issues import known_issue, promised


@known_issue("a time that a run reads after a write can precede that write")
def test_a_write_is_visible_by_any_time_that_is_read_after_it(cluster, make_directory):
    m, other = make_directory().mumps(), make_directory(agent=1).mumps()
    m.run("set ^A=0")
    with outage(cluster):  # Of its agent alone. It stands for the time that the commit takes.
        m.start("set ^A=1,t=$zut write t")
        time.sleep(2)
        looked, seen = other.run('write $zut," ",^A').split()
    stamp = int(m.result())
    assert seen == "0" and other.run("write ^A") == "1"
    promised(stamp > int(looked))


@pytest.mark.parametrize("clock", ["$horolog", "$zhorolog", "$zut"])
def test_reading_the_clock_ends_no_run(make_directory, clock):
    gtm = with_runs(make_directory)
    assert gtm.mumps().run(f"for i=1:1:2000 set ^A(i)={clock}") == ""
    tries = outcomes(gtm)
    assert 0 < tries["applied"] + tries["awaited"] < 200
