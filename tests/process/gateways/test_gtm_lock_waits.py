"""How long a LOCK waits, and how long it makes others wait."""

from gtm_runs import outcomes, with_runs
from known_issues import known_issue, promised


@known_issue("a run can't assume that a LOCK fails, so such transactions are awaited, and crowd out others")
def test_a_transaction_that_only_tries_a_busy_lock_keeps_its_header_for_no_round_trips(make_directory):
    gtm = with_runs(make_directory)
    make_directory(agent=1).mumps().run("lock +^TASK")
    m = gtm.mumps()
    m.run("set ^APPT=0")
    assert m.run("for i=1:1:20 tstart () lock +^APPT:30 set ^APPT=^APPT+1 lock -^APPT,+^TASK:0 "
                 "tcommit  hang 0 write:i=20 $test,^APPT") == "020"
    promised(outcomes(gtm)["awaited"] < 20, outcomes(gtm))
