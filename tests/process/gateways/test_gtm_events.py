"""Ctrl-C, a hang-up or $ZTIMEOUT in a wait for Larch raises one error, as on a local file."""

import fcntl
import os
import signal
import subprocess
import termios
import time

import pytest

from cluster import wait_for
from m_programs import quoted
from test_gtm_library import await_waiter
from test_yottadb_errors import needs_yottadb

# A second error, at the first line of `undo`, would go to the outer trap instead.
CLERK = """\
clerk use $principal:(ctrap=$char(3):hupenable) set $etrap="zhalt 2" do edit zhalt $get(code,3)
edit new $etrap set $etrap="goto undo"
 lock +^PAT
 {wait}
 quit
undo set code=$select($zstatus["{error}":7,1:4),$ecode=""
 quit
"""


@pytest.fixture
def gtm(either):
    return either


def start_clerk(gtm, wait, error):
    (gtm.folder / "clerk.m").write_text(CLERK.format(wait=wait, error=error))
    keyboard, terminal = os.openpty()
    clerk = subprocess.Popen([gtm.environment["gtm_dist"] + "/mumps", "-run", "clerk"], cwd=gtm.folder,
                             env={**gtm.environment, "TERM": "dumb"}, stdin=terminal, stdout=terminal,
                             start_new_session=True, preexec_fn=take_terminal)
    os.close(terminal)
    return clerk, open(keyboard, "wb", buffering=0)


def take_terminal():
    fcntl.ioctl(0, termios.TIOCSCTTY, 0)
    for number in signal.SIGINT, signal.SIGHUP:
        signal.signal(number, signal.SIG_DFL)


@pytest.mark.parametrize("error", ["CTRAP", "TERMHANGUP", "ZTIMEOUT"])
def test_an_event_in_a_wait_for_a_lock_runs_the_routines_trap(cluster, gtm, error):
    gtm.mumps().run("lock +^BED")
    for wait in ["lock +^BED", "lock +^BED:600", "zallocate ^BED", 'do &larch.share("^BED","",.granted)']:
        clerk, keyboard = start_clerk(gtm, "set $ztimeout=.3 " * (error == "ZTIMEOUT") + wait, error)
        with keyboard:
            if error != "ZTIMEOUT":
                await_waiter(cluster, "^BED")
                clerk.send_signal(signal.SIGINT if error == "CTRAP" else signal.SIGHUP)
            assert clerk.wait(60) == 7, wait
        wait_for(lambda: len(cluster.listing("locks", "^BED")) == 1)


def test_a_vector_runs_in_a_wait_which_then_goes_on_for_the_time_that_is_left(cluster, gtm):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    assert m.run('set $ztimeout=".2:hang 2 set rang=1" lock +^A:2 write $test,rang') == "01"
    m.start('set $ztimeout=".2:set ^RANG=1" lock +^A write "granted"')
    wait_for(lambda: holder.run("write $data(^RANG)") == "1")
    assert not m.finished(within=0.3)
    holder.run("lock")
    assert m.result() == "granted"


def test_an_event_takes_the_place_of_the_error_that_ends_its_wait(cluster, gtm):
    waits = ["set ^A=1", "write $data(^A)", "lock -^OWN($job)", "lock", "lock +^A",
             'do &larch.merge("^B","^A")']
    programs = {wait: gtm.mumps() for wait in waits}
    (gtm.folder / "try.m").write_text(
        'try(code) new $etrap set $etrap="goto undo" xecute "set $ztimeout=.01 "_code quit\n'
        'undo write "undone" set $ecode="" quit\n')
    gtm.tool("mumps", "try.m")
    for m in programs.values():
        assert m.run("lock +^OWN($job)") == ""
    cluster.agents[0].pause()
    for wait, m in programs.items():
        m.start(f'do ^try("{quoted(wait)}")')
    wait_for(lambda: not cluster.listing("sessions"))
    cluster.agents[0].resume()
    assert {wait: m.result() for wait, m in programs.items()} == dict.fromkeys(waits, "undone")


def stop_in_a_wait(cluster, m, line, name):
    m.start(line)
    await_waiter(cluster, name)
    m.process.send_signal(signal.SIGSTOP)
    os.waitpid(m.process.pid, os.WUNTRACED)


@pytest.mark.parametrize("event", ["timeout", "interrupt"])
def test_a_grant_that_meets_another_event_is_held_just_if_the_program_is_told_so(cluster, gtm, event):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^L")
    m.run('set $zinterrupt="set n=1" lock +^OWN')
    stop_in_a_wait(cluster, m, f"lock +^L:{4 if event == 'timeout' else 1000} write $test", "^L")
    holder.run("lock")
    if event == "timeout":
        time.sleep(4.1)
    else:
        m.process.send_signal(signal.SIGUSR1)
    m.process.send_signal(signal.SIGCONT)
    said = m.result()
    assert said in (["0", "1"] if event == "timeout" else ["1"])
    assert holder.run("lock +^OWN:0 write $test lock +^L:0 write '$test lock") == "0" + said
    assert m.run("lock -^L") + holder.run("lock +^L:0 write $test") == "1"


def test_a_process_that_sleeps_through_its_lock_and_its_lease_never_writes_again(cluster, gtm):
    holder, rival, *sleepers = (gtm.mumps() for _ in range(4))
    holder.run("lock +^Kept,+^Freed")
    for m, name in zip(sleepers, ["^Kept", "^Freed"]):
        stop_in_a_wait(cluster, m, f"lock +^OWN($job),+{name}:8 set ^A=1", name)
    assert holder.run("lock -^Freed") + rival.run("lock +(^OWN,^Freed):50 write $test") == "1"
    for m in sleepers:
        m.process.send_signal(signal.SIGCONT)
        assert "%LARCH-E-EXPIRED" in m.result()
        assert "%LARCH-E-EXPIRED" in m.run("set ^A=1")
    assert holder.run("write $data(^A)") == "0"


def test_a_vector_in_a_wait_for_larch_changes_no_count_of_a_local_name(mixed):
    holder, m = mixed.mumps(), mixed.mumps()
    holder.run("lock +^A")
    m.start('set $ztimeout=".2:set ^RANG=1" lock +(^TMP,^TMP,^A) lock -^TMP')
    wait_for(lambda: holder.run("write $data(^RANG)") == "1")
    assert holder.run("lock") == m.result() == ""
    assert holder.run("lock +^TMP:0 write $test") == "0"
    assert m.run("lock -(^TMP,^A)") + holder.run("lock +(^TMP,^A):0 write $test") == "1"


def test_a_commit_in_an_alarms_last_microsecond_leaves_it_set(make_directory):
    """The loop tunes itself, so that each run ends at about the time of $ZTIMEOUT. A hit is only likely."""
    gtm = make_directory()
    (gtm.folder / "aim.m").write_text("\n ".join([
        "aim set work=9000",
        "for try=1:1:3000 do  quit:'rang",
        '. set rang=0,$ztimeout=".002:set rang=1" lock +^A:.001 set ^A=try lock -^A',
        ". for step=1:1:work",
        ". hang 0",
        ". set work=work+$select(rang:-work\\100,1:work\\100+1)",
        ". for step=1:1:20000 quit:rang  hang .001",
        "write rang quit\n"]))
    m = gtm.mumps()
    m.start("do ^aim")
    assert m.result(within=300) == "1"


@needs_yottadb
@pytest.mark.parametrize("interrupt", [signal.SIGUSR1, signal.SIGUSR2])
def test_either_signal_of_a_job_interrupt_spares_a_bare_tstart(cluster, make_directory, interrupt):
    m = make_directory(ydb_treat_sigusr2_like_sigusr1="1").mumps()
    other = make_directory(agent=1).mumps()
    other.run("set ^ORD=1 lock +^PAT")
    m.run('set $zinterrupt="set came=$zyintrsig",came=^ORD')
    m.start("tstart  set $ztimeout=9999,number=^ORD+1 lock +^PAT set ^ORD=number tcommit  write number")
    await_waiter(cluster, "^PAT")
    m.process.send_signal(interrupt)
    other.run("hang .5 set ^ORD=2 lock")
    assert m.result() + m.run("write came") == "3" + interrupt.name
