"""A slow M transaction's long turn holds up only those that it must."""

import time

import pytest


def start_long_turn(make_directory, work):
    """The second try may keep its turn for 30 s, since the first took 15."""
    m = make_directory("--no-runs").mumps()
    assert m.run("tstart () set ^B=$get(^N) lock +^PAT(7) write ! read:'$trestart go "
                 f"tcommit:'$trestart  {work}") == ""
    make_directory().mumps().run("set ^N=1")
    time.sleep(15)
    m.start("")
    assert m.process.stdout.read(1) == b"\n"


@pytest.mark.parametrize("wait", ["for  read key:1", "for  read *key:0 hang .1", 'zsystem "sleep 40"',
                                  'hang .1 for  write $justify("",999),!'])
def test_no_writer_waits_for_a_try_that_waits_for_the_outside(make_directory, wait):
    other = make_directory().mumps()
    start_long_turn(make_directory, wait)
    other.start("set ^N=2")
    assert other.finished(within=15)


def test_a_timed_lock_keeps_its_timeout_behind_a_long_turn(make_directory):
    asks = [(make_directory(*options).mumps(), f"lock +^PAT(7):{timeout} {then} write $test")
            for options in ([], ["--no-runs"]) for timeout in (0, 2)
            for then in ("set x=1", "set:$test ^N=2 lock -^PAT(7)")]
    start_long_turn(make_directory, "hang 60")
    for other, line in asks:
        other.start(line)
    assert [other.result(within=15) for other, _ in asks] == ["0"] * len(asks)
