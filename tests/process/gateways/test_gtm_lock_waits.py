"""How long a LOCK waits, and how long it makes others wait."""

import re
import signal
import time
from pathlib import Path

import pytest

from gtm_runs import outcomes, with_runs
from test_gtm_library import await_waiter
from test_yottadb_errors import compile_c


def test_a_transaction_that_only_tries_a_busy_lock_keeps_its_header_for_no_round_trips(make_directory):
    gtm = with_runs(make_directory)
    make_directory(agent=1).mumps().run("lock +^TASK")
    m = gtm.mumps()
    m.run("set ^APPT=0")
    assert m.run("for i=1:1:20 tstart () lock +^APPT:30 set ^APPT=^APPT+1 lock -^APPT,+^TASK:0 "
                 "tcommit  hang 0 write:i=20 $test,^APPT") == "020"
    assert outcomes(gtm)["awaited"] < 20, outcomes(gtm)


def test_a_crowd_keeps_its_runs_through_timeouts_that_are_read_from_a_node(make_directory):
    gtm, holder = with_runs(make_directory), make_directory(agent=1).mumps()
    holder.run("set ^WAIT=1,^FILE(0)=0 lock +^FILE(0)")
    crowd = [gtm.mumps() for _ in range(24)]
    for m in crowd:
        m.start('set n=0 xecute "for  lock +^FILE(0):^WAIT quit:$test  set n=n+1" '
                "set ^FILE(0)=^FILE(0)+1 lock -^FILE(0) write n>1")
    holder.run("hang 5 lock")
    assert [m.result() for m in crowd] == len(crowd) * ["1"]
    assert holder.run("write ^FILE(0)") == str(len(crowd))
    assert outcomes(gtm)["awaited"] < len(crowd), outcomes(gtm)


def test_no_timeout_in_a_crowd_ends_early_though_an_interrupt_has_used_part_of_it(cluster, make_directory):
    gtm, holder = make_directory(), make_directory(agent=1).mumps()
    holder.run("set ^FILE(0)=0 lock +^FILE(0)")
    first, *crowd = [gtm.mumps() for _ in range(4)]
    add = ('set $zinterrupt="set served=1",began=$zut '
           'xecute "lock +^FILE(0):7 if  set ^FILE(0)=^FILE(0)+1 lock -^FILE(0)" write $zut-began')
    first.start(add)
    await_waiter(cluster, "^FILE(0)")
    time.sleep(1)
    for m in crowd:
        m.start(add)
    time.sleep(0.2)
    first.process.send_signal(signal.SIGUSR1)
    assert min(int(m.result()) for m in [first, *crowd]) >= 7_000_000


ADD = "set ^FILE(0)=^FILE(0)_$job_\";\" lock -^FILE(0)"


def await_listed(cluster, count):
    deadline = time.monotonic() + 60
    while len(cluster.listing("locks", "^FILE(0)")) != count:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_crowd_is_listed_and_goes_before_a_later_call(cluster, make_directory):
    gtm, other = with_runs(make_directory), make_directory("--no-runs", agent=1)
    holder, later = other.mumps(), other.mumps()
    holder.run('set ^FILE(0)="" lock +^FILE(0)')
    crowd = [gtm.mumps() for _ in range(12)]
    for m in crowd:
        m.start(f"lock +^FILE(0) {ADD}")
    await_listed(cluster, 1 + len(crowd))
    later.start('lock +^FILE(0) write $length(^FILE(0),";")-1')
    await_listed(cluster, 2 + len(crowd))
    assert holder.run("lock") + later.result() == str(len(crowd))


def test_a_timeout_is_kept_if_the_first_waiter_keeps_the_lock_after_all(cluster, make_directory):
    gtm, holder = with_runs(make_directory), make_directory(agent=1).mumps()
    holder.run('set ^FILE(0)="" lock +^FILE(0)')
    signer, *crowd = [gtm.mumps() for _ in range(4)]
    signer.start("lock +^FILE(0) lock:'$data(^NEWS)")
    await_listed(cluster, 2)
    for m in crowd:
        m.start('set began=$zut xecute "lock +^FILE(0):6 if  set ^FILE(0)=1 lock" write $test,":",$zut-began')
    await_listed(cluster, 2 + len(crowd))
    holder.run("hang 3 set ^NEWS=1 lock")
    for m in crowd:
        got, waited = m.result().split(":")
        assert got == "1" or int(waited) >= 6_000_000  # A signer that is slow to wake is passed.


def test_a_timer_ends_every_wait_in_a_crowd(make_directory):
    gtm, holder = with_runs(make_directory), make_directory(agent=1).mumps()
    holder.run('set ^FILE(0)="" lock +^FILE(0)')
    crowd = [gtm.mumps() for _ in range(24)]
    for m in crowd:
        m.start(f"set $ztimeout=2 lock +^FILE(0) {ADD}")
    for m in crowd:
        assert "ZTIMEOUT" in m.result()
    assert holder.run("lock  lock +^FILE(0) write ^FILE(0)") == ""


def test_a_run_that_has_found_a_name_busy_gets_it_once_it_is_free(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    for expected in "0101":
        other.run("lock +^TASK" if expected == "0" else "lock")
        assert m.run('set said="" for i=1:1:5 set ^N=i tstart () lock +^TASK:0 set said=said_$test '
                     "lock:$test -^TASK tcommit  write:i=5 said") == 5 * expected


def test_a_name_that_is_only_taken_under_another_is_never_busy_for_that_ones_holder(make_directory):
    m, other = make_directory().mumps(), make_directory("--no-runs", agent=1).mumps()
    other.start("for  lock +(^APPT,^TASK) hang $random(4)/1000 lock  hang $random(4)/1000")
    assert m.run("for i=1:1:500 tstart () lock +^APPT,+^TASK:0 set got=$test,^APPT=i tcommit  lock  "
                 "write:'got i,\" \" hang .001") == ""


def test_a_transaction_queues_once_for_all_the_names_of_the_one_before(cluster, make_directory):
    gtm, other = with_runs(make_directory), make_directory(agent=1).mumps()
    m = gtm.mumps()
    m.run("set ^FILE=0")
    other.run("for i=1:1:6 lock +^FILE(i)")
    m.start('tstart () xecute "for i=1:1:6 lock +^FILE(i) set ^FILE(i)=1 lock -^FILE(i)" tcommit')
    await_waiter(cluster, "^FILE(1)")
    assert other.run("lock") + m.result() == ""
    assert len(re.findall("uncuttable .* cause=lock", (gtm.folder / "runs.log").read_text())) == 1


def test_a_transaction_takes_no_inner_name_ahead_of_its_outer_one(cluster, gtm):
    m, other = gtm.mumps(), gtm.mumps()
    m.run("set ^APPT=0")
    other.run("lock +^TASK")
    m.start("tstart () lock +^APPT,+^TASK set ^APPT=1 tcommit")
    await_waiter(cluster, "^TASK")
    assert cluster.listing("locks", "^APPT")  # It waits for that too, or has it.
    assert other.run("lock") + m.result() == ""


def test_an_outer_lock_keeps_its_timeout_though_an_inner_one_has_none(cluster, gtm):
    m, other = gtm.mumps(), gtm.mumps()
    m.run("set ^APPT=0")
    edit = "tstart () lock +^APPT:.2 set got=$test lock:got +^TASK set ^APPT=1 tcommit  lock  write got"
    other.run("lock +^TASK")
    m.start(edit)
    await_waiter(cluster, "^TASK")
    assert other.run("lock") + m.result() == "1"
    other.run("lock +^APPT")
    m.start(edit)
    m.finished(within=4)
    assert other.run("lock") + m.result() == "0"


@pytest.mark.parametrize("first", ["+^APPT:0", "+^DAY,+^APPT:.2"])
def test_nothing_waits_ahead_for_a_lock_that_a_failed_one_makes_needless(cluster, gtm, first):
    m, other = gtm.mumps(), gtm.mumps()
    m.run("set ^APPT=0")
    edit = f"tstart () lock {first} set got=$test lock:got +^TASK set ^APPT=1 tcommit  lock  write got"
    other.run("lock +^TASK")
    m.start(edit)
    await_waiter(cluster, "^TASK")
    assert other.run("lock") + m.result() == "1"
    other.run("lock +(^APPT,^TASK)")
    m.start(edit)
    m.finished(within=4)  # The needless wait took 5 s.
    assert other.run("lock") + m.result() == "0"


def sleeps_of(m):
    status = Path(f"/proc/{m.process.pid}/status").read_text()
    return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)[1])


def test_a_long_wait_seldom_wakes_and_still_serves_an_interrupt_and_its_grant(cluster, either):
    m, other = either.mumps(), either.mumps()
    other.run("lock +^DESK")
    m.start('set $zinterrupt="set ^SERVED=1" lock +^DESK:300 write $test')
    await_waiter(cluster, "^DESK")
    time.sleep(3)
    began, before = time.monotonic(), sleeps_of(m)
    time.sleep(4)
    assert (sleeps_of(m) - before) / (time.monotonic() - began) < 1
    m.process.send_signal(signal.SIGUSR1)
    assert other.run("for  quit:$data(^SERVED)  hang .05") == ""
    await_waiter(cluster, "^DESK")
    time.sleep(3)
    assert other.run("lock") + m.result() == "1"


@pytest.mark.parametrize("start", ["", "tstart () set ^ORD=1 ", "tstart () hang 0 "])
def test_a_timeout_that_counts_as_zero_or_little_is_not_taken_for_a_long_one(either, start):
    m, other = either.mumps(), either.mumps()
    other.run("lock +^PAT")
    m.run('view "noundef" set gone=600 kill gone')
    for timeout in ["-1", "-600.0005", "-1E20", '"-600"', '"soon"', ".0004", ".922337203", "gone"]:
        line = f"{start}lock +^PAT:{timeout} write $test tcommit:$tlevel"
        assert m.run(line) == "0", timeout


def test_a_negative_timeout_does_not_wait_ahead_of_its_transaction(make_directory):
    gtm = with_runs(make_directory)
    make_directory(agent=1).mumps().run("lock +^PAT")
    m = gtm.mumps()
    m.run("set ^ORD=0")
    assert m.run("set left=-1 tstart () set ^ORD=1 lock +^PAT:left tcommit  write $test") == "0"
    assert outcomes(gtm)["awaited"] == 0


LEAPING_CLOCK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int outcome = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_BOOTTIME && access("leap", F_OK) == 0) time->tv_sec += 600;
  return outcome;
}
"""


# GT.M takes 524,286 ms for no timeout.
@pytest.mark.parametrize("timeout", ["524.2865", '$piece("524.286 s"," ")'])
def test_no_timeout_gives_a_true_test_without_the_lock(cluster, gtm, timeout):
    other = gtm.mumps()
    other.run("lock +^PAT")
    compile_c(gtm.folder, LEAPING_CLOCK, "leap.so", "-shared", "-fPIC")
    gtm.environment["LD_PRELOAD"] += " ./leap.so"
    m = gtm.mumps()
    m.run("set ^ORD=0")
    m.start(f"tstart () set $ztimeout=9999,^ORD=1 lock +^PAT:{timeout} set got=$test tcommit  write got")
    await_waiter(cluster, "^PAT")
    (gtm.folder / "leap").touch()
    if m.finished(within=3):  # As in YottaDB.
        assert m.result() == "0"
    else:
        assert other.run("lock") + m.result() + other.run("lock +^PAT:0 write $test") == "10"
