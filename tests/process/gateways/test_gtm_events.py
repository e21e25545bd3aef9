"""Ctrl-C, a hang-up or $ZTIMEOUT in a wait for Larch raises one error, as on a local file."""

import fcntl
import os
import signal
import subprocess
import termios

import pytest

from cluster import wait_for
from m_programs import quoted
from test_gtm_library import await_waiter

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
