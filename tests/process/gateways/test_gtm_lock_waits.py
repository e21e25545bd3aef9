"""How long a LOCK waits, and how long it makes others wait."""

import time

from gtm_runs import outcomes, with_runs
from known_issues import known_issue, promised
from test_gtm_guards import standstill


def test_an_outage_of_under_ten_seconds_is_only_a_delay_for_a_timed_lock(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^A=1")
    began = time.monotonic()
    with standstill(cluster):
        assert "CANCELLED" in m.run("lock +^L:1")
        assert time.monotonic() - began > 10


@known_issue("a run can't assume that a LOCK fails, so such transactions are awaited, and crowd out others")
def test_a_transaction_that_only_tries_a_busy_lock_keeps_its_header_for_no_round_trips(make_directory):
    gtm = with_runs(make_directory)
    make_directory(agent=1).mumps().run("lock +^TASK")
    m = gtm.mumps()
    m.run("set ^APPT=0")
    assert m.run("for i=1:1:20 tstart () lock +^APPT:30 set ^APPT=^APPT+1 lock -^APPT,+^TASK:0 "
                 "tcommit  hang 0 write:i=20 $test,^APPT") == "020"
    promised(outcomes(gtm)["awaited"] < 20, outcomes(gtm))
