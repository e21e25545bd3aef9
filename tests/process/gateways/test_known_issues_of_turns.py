"""A slow M transaction's long turn holds up others where it need not."""

import pytest

from known_issues import known_issue, promised


@pytest.mark.parametrize("work, call", [
    pytest.param("lock +^PAT(7) hang 7 lock -^PAT(7)", "lock +^PAT(7):0",
                 marks=known_issue("A timed LOCK waits out a long turn")),
    pytest.param('xecute "for i=1:1:7 read key:1"', "set ^N=2",
                 marks=known_issue("Each READ renews the turn of a transaction that waits for a typist"))])
def test_a_long_turn_holds_up_others_only_briefly(make_directory, work, call):
    m, other = (make_directory("--no-runs").mumps() for _ in range(2))
    assert m.run(f"tstart () set ^B=$get(^N) write ! read:'$trestart go {work} tcommit") == ""
    other.run("set ^N=1")
    assert m.run("") == ""
    other.start(call)
    promised(other.finished(within=3))
