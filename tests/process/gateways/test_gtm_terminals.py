"""At a terminal that is paused, hung up or interrupted, or at a stop, a program does as on a local file."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from agent_faults import outage
from cluster import wait_for
from known_issues import known_issue, promised
from test_gtm_events import take_terminal
from test_gtm_library import await_waiter

PAUSE, GO_ON = "\x13", "\x11"
FORCEDHALT = 241


class Clerk:
    """A routine at a terminal. It runs `first`, asks for a line, and runs the other lines."""

    def __init__(self, gtm, name, first, lines):
        (gtm.folder / f"{name}.m").write_text("\n ".join(
            [f"{name} use $principal:(ctrap=$char(3):hupenable:noecho) set ^SEEN=1", first,
             'read "Ready?",line', *lines]) + "\n")
        keyboard, terminal = os.openpty()
        self.process = subprocess.Popen(
            [gtm.environment["gtm_dist"] + "/mumps", "-run", name], cwd=gtm.folder, stdin=terminal,
            stdout=terminal, stderr=terminal, env={**gtm.environment, "TERM": "dumb"},
            start_new_session=True, preexec_fn=take_terminal)
        os.close(terminal)
        self.keyboard = open(keyboard, "r+b", buffering=0)
        self.screen = ""
        self.expect("Ready?")

    def type(self, keys):
        self.keyboard.write(keys.encode())

    def expect(self, text):
        while text not in self.screen:
            assert select.select([self.keyboard], [], [], 60)[0], self.screen
            self.screen += self.keyboard.read(4096).decode()


@pytest.fixture
def start_clerk(either):
    clerks = []

    def start(first, *lines):
        clerks.append(Clerk(either, f"clerk{len(clerks)}", first, lines))
        return clerks[-1]

    yield start
    for clerk in clerks:
        clerk.process.kill()
        clerk.process.wait()
        clerk.keyboard.close()


@pytest.fixture
def other(make_directory):
    return make_directory(agent=1).mumps()


def blocked_call(process):
    with open(f"/proc/{process.pid}/syscall") as file:
        return file.read().split()[0]


def is_writing(process):
    return blocked_call(process) == "1"


def await_wait_for_larch(process):
    wait_for(lambda: blocked_call(process) in {"202", "232", "271", "281", "441"})  # futex, epoll and ppoll


@pytest.mark.parametrize("wait", ["lock +^PAT", "lock +^PAT:600", 'do &larch.share("^PAT","",.got)'])
def test_a_waiter_is_passed_over_while_its_screen_is_paused(start_clerk, other, wait):
    other.run("lock +^PAT")
    clerk = start_clerk("", f'write "Opening" {wait} write "Opened",! read line')
    clerk.type(PAUSE + "\r")
    wait_for(lambda: is_writing(clerk.process))
    assert other.run("lock  hang .1 lock +^PAT:30 write $test lock") == "1"
    clerk.type(GO_ON)
    clerk.expect("OpeningOpened")
    assert other.run("lock +^PAT:0 write $test") == "0"


@pytest.mark.parametrize("first, last", [("lock +^PAT", "halt"), ('do &larch.share("^PAT","",.got)', "quit")])
def test_a_program_that_ends_at_a_paused_screen_frees_its_locks(start_clerk, other, first, last):
    clerk = start_clerk(f"set ^JOB=$job {first}", f'write "Goodbye" {last}')
    clerk.type(PAUSE + "\r")
    assert other.run("lock +^PAT:30 write $test") == "1"
    assert other.run('write $zgetjpi(^JOB,"isprocalive")') == "1"
    clerk.type(GO_ON)
    assert clerk.process.wait(60) == 0


def test_a_waiter_is_passed_over_if_its_held_output_would_block(cluster, start_clerk, other):
    other.run("lock +^PAT,+^BUSY")
    clerk = start_clerk("", 'tstart  write "Saving",! lock +^BUSY:0,+^PAT set ^PAT=1 tcommit  lock  hang 600')
    clerk.type("\r")
    await_waiter(cluster, "^PAT")
    time.sleep(1)  # A file would have flushed by then.
    clerk.type(PAUSE)
    assert other.run("hang 3 lock  hang .5 lock +^PAT:30 write $test lock") == "1"
    clerk.type(GO_ON)
    wait_for(lambda: other.run("write $data(^PAT)") == "1")


@pytest.mark.parametrize("line_end", [",!", "", ',!,"more"'])
def test_held_output_keeps_no_lock_at_a_screen_that_was_paused_after_the_write(cluster, start_clerk, other,
                                                                               line_end):
    other.run("lock +^PAT,+^BUSY")
    clerk = start_clerk("lock +^OWN", f'tstart  write "Saving"{line_end} lock +^BUSY:0,+^PAT set ^PAT=1',
                        'tcommit  lock  write "Saved",! hang 600')
    clerk.type("\r")
    await_waiter(cluster, "^PAT")
    time.sleep(1)  # A file would have flushed by then.
    clerk.type(PAUSE)
    other.run("hang 3 lock")
    assert other.run("lock +^OWN:20 write $test") == "1"
    clerk.type(GO_ON)
    clerk.expect("Saved")
    assert "".join(clerk.screen.split()).endswith("?Saving" + "more" * ("more" in line_end) + "Saved")


# With a timer of its own, a transaction doesn't wait for its lock ahead of its TSTART.
SAVE_ORDER = 'lock +^PAT set (^ORD,^PAT)=number lock  tcommit  write "Saved ",number,! hang 600'


@pytest.mark.parametrize("output, pauses_first", [
    ('write "Saving",!', False), ('write "Saving",?1700,?3400', False), ("", False),
    ('write "Saving",!', True), ('write "Saving",?1700,?3400', True)])
def test_a_paused_screen_does_not_make_an_error_of_a_conflict(cluster, gtm, other, output, pauses_first):
    other.run("set ^ORD=1 lock +^PAT")
    clerk = Clerk(gtm, "save", 'set $zinterrupt="set n=1" use $principal:nowrap',
                  [f'tstart  set $ztimeout=9999,number=^ORD+1 {output}', SAVE_ORDER])
    with clerk.keyboard:
        try:
            clerk.type(PAUSE * pauses_first + "\r")
            if not pauses_first:
                await_waiter(cluster, "^PAT")
                time.sleep(1)  # A file would have flushed by then.
                clerk.type(PAUSE)
            if not output:
                clerk.process.send_signal(signal.SIGUSR1)
            time.sleep(2)
            other.run("set ^ORD=2")
            if pauses_first:  # As on a file, it is passed over.
                assert other.run("lock  hang .5 lock +^PAT:30 write $test,$data(^PAT)") == "10"
            other.run("lock")
            clerk.type(GO_ON)
            clerk.expect("Saved 3")
            assert clerk.screen.count("Saving") == bool(output)
        finally:
            clerk.process.kill()
            clerk.process.wait()


@pytest.mark.parametrize("wait", ["lock +^PAT:4", 'do &larch.share("^PAT",4,.got)'])
def test_a_locks_timeout_runs_while_its_agent_is_away(cluster, gtm, other, wait):
    other.run("lock +^PAT")
    gtm.mumps().start(f"lock +^OWN {wait}")
    await_waiter(cluster, "^PAT")
    with outage(cluster):
        wait_for(lambda: len(cluster.listing("locks", "^PAT")) == 1)
        assert cluster.listing("locks", "^OWN"), "only the session's expiry ended the wait"


@pytest.mark.parametrize("event", [signal.SIGINT, signal.SIGHUP])
def test_an_event_in_a_save_ends_the_wait_that_follows(cluster, start_clerk, other, event):
    first = ('set $etrap="zhalt 7" open "net":(listen="0:TCP"):9:"socket",'
             '"pipe":(command="cat":independent)::"pipe"')
    waits = ["hang 600", 'use "net" write /wait', 'use "pipe" read line']
    clerks = [start_clerk(first, f"set ^PAT({n})=1 {wait}") for n, wait in enumerate(waits)]
    with outage(cluster):
        for clerk in clerks:
            clerk.type("\r")
            await_wait_for_larch(clerk.process)
            clerk.process.send_signal(event)
    assert [clerk.process.wait(30) for clerk in clerks] == [7] * 3
    assert other.run("write ^PAT(0),^PAT(1),^PAT(2)") == "111"


@pytest.mark.parametrize("events", ["CTRAP TERMHANGUP", "CTRAP ZTIMEOUT", "ZTIMEOUT CTRAP TERMHANGUP",
                                    "TERMHANGUP ZTIMEOUT"])
def test_events_in_one_wait_each_run_the_whole_trap_in_order(cluster, either, start_clerk, other, events):
    (either.folder / "trap.m").write_text(
        'trap set seen=seen_$piece($piece($zstatus,",",3),"-",3)_" "\n'
        ' set $ecode="" zgoto 1:idle^trap\nidle set ^LOG=seen hang 600\n')
    order = events.split()
    timer = f"set $ztimeout={order.index('ZTIMEOUT') * 4 + .5}" if "ZTIMEOUT" in order else ""
    clerk = start_clerk('set seen="",$etrap="do ^trap"', timer, 'write "Saving" set ^PAT=1 hang 600')
    with outage(cluster):
        clerk.type("\r")
        await_wait_for_larch(clerk.process)
        for event in order:
            if event != "ZTIMEOUT":
                clerk.process.send_signal(signal.SIGINT if event == "CTRAP" else signal.SIGHUP)
            time.sleep(4 if event == "ZTIMEOUT" else 1.2)
    wait_for(lambda: other.run("write $get(^LOG)").split()[-1:] == order[-1:])
    assert other.run("write ^LOG").split() == order


@pytest.mark.parametrize("hangs_up_in_wait", [True, False])
def test_a_held_event_that_comes_to_be_ignored_holds_up_no_later_one(cluster, start_clerk, hangs_up_in_wait):
    clerk = start_clerk('set $etrap="zhalt 7" use $principal:ctrap=""',
                        'set $ztimeout=".1:set rang=1",^PAT=1 hang .001',
                        "use $principal:nocenable hang 600")
    with outage(cluster):
        clerk.type("\r")
        await_wait_for_larch(clerk.process)
        for event in [signal.SIGINT] + [signal.SIGHUP] * hangs_up_in_wait:
            time.sleep(1)
            clerk.process.send_signal(event)
    if not hangs_up_in_wait:
        time.sleep(2)
        clerk.process.send_signal(signal.SIGHUP)
    assert clerk.process.wait(30) == 7


def test_a_process_that_is_suspended_and_resumed_in_a_commit_goes_on(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^A=0")
    with outage(cluster):
        m.start('set ^A=1 write "saved"')
        await_wait_for_larch(m.process)
        for each in signal.SIGTSTP, signal.SIGCONT:
            m.process.send_signal(each)
            time.sleep(0.3)
    assert m.result(within=30) == "saved"


def test_a_timer_that_is_set_in_a_transaction_ends_its_wait_for_a_lock(cluster, gtm, other):
    if os.path.exists(gtm.environment["gtm_dist"] + "/yottadb"):
        pytest.skip("YottaDB doesn't serve it in a transaction on a file either")
    m = gtm.mumps()
    m.run("set ^A=0")
    other.run("lock +^PAT")
    m.start("tstart () set $ztimeout=2 lock +^PAT set ^PAT=1 tcommit")
    await_waiter(cluster, "^PAT")
    other.run("hang 4 lock")
    assert "ZTIMEOUT" in m.result()


def test_a_stop_in_a_transactions_wait_runs_no_trap(cluster, gtm, other):
    (gtm.folder / "look.m").write_text(
        'look(n) new $etrap set $etrap="set $ecode="""" quit ""trapped""" quit $data(^PAT(n))\n')
    other.run("lock +^BUSY")
    for n in range(3):
        m = gtm.mumps()
        m.run('zlink "look" set ^A=0')
        # A transaction puts signals off only for its first half second.
        m.start(f"set t=$zut+2E5 tstart () lock +^BUSY:0 xecute:'$test \"for  quit:$zut>t\" "
                f"set:'$test ^SAW({n})=$$^look({n}) tcommit")
        time.sleep(0.12)
        with outage(cluster):
            time.sleep(0.12)
            m.process.terminate()
            time.sleep(0.18)
        assert m.process.wait(60) == FORCEDHALT
        assert other.run(f"set ^PAT({n + 1})=1 write $get(^SAW({n}))") != "trapped"


def test_a_stop_in_a_read_is_no_error_of_the_exit_handler(cluster, either):
    m = either.mumps()
    m.run("lock +^OWN")
    with outage(cluster):
        m.start("write $data(^PAT)")
        await_wait_for_larch(m.process)
        m.process.terminate()
        time.sleep(0.5)
    assert m.process.wait(60) == FORCEDHALT


def test_a_stop_in_a_wait_is_clean_after_a_socket_was_passed(cluster, gtm, other):
    other.run("lock +^PAT")
    m = gtm.mumps()
    assert m.run('open "in":(listen="meeting:LOCAL"):9:"socket","out":(connect="meeting:LOCAL"):9:"socket" '
                 'use "in" write /wait(9) open "more":(connect="meeting:LOCAL":attach="gift"):9:"socket" '
                 'use "more":detach="gift","out" write /pass(,0,"gift") use $principal') == ""
    m.start("lock +^OWN hang 0 lock +^PAT")
    await_waiter(cluster, "^PAT")
    m.process.terminate()
    assert m.process.wait(60) == FORCEDHALT


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_what_a_transaction_wrote_to_a_socket_has_left_before_its_commit_does(cluster, gtm, other, end):
    m = gtm.mumps()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        m.run(f'set ^A=0 open "s":(connect="127.0.0.1:{listener.getsockname()[1]}:TCP"):60:"socket"')
        with listener.accept()[0] as link:
            with outage(cluster):
                m.start('tstart  use "s" write "order" set ^SENT="order" tcommit')
                await_wait_for_larch(m.process)
                m.process.send_signal(end)
                time.sleep(6)  # Longer than an ending process waits for the cluster.
            assert other.run("hang 1 write $get(^SENT)") in ("", link.makefile().read())


def test_a_stop_in_a_commit_lets_out_what_was_held_for_the_principal_device(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^A=0")
    with outage(cluster):
        m.start('tstart  write "order",! set ^SENT=1 tcommit')
        await_wait_for_larch(m.process)
        m.process.terminate()
        assert m.result() == "order"


def test_what_was_held_for_the_principal_device_has_left_before_the_commit_does(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^A=0")
    with outage(cluster):
        m.start('tstart  write "order",! set ^SENT=1 tcommit')
        assert m.result(within=30) == "order"  # Any hold ends after a minute.


def test_a_stop_in_a_slow_commit_keeps_what_was_written_to_a_terminal(cluster, gtm, other):
    printer, line = os.openpty()
    with open(printer, "rb", buffering=0) as paper, open(line, "wb"):
        gtm.environment["TERM"] = "dumb"
        m = gtm.mumps()
        m.run(f'set ^A=0,printer="{os.ttyname(line)}" open printer')
        with outage(cluster):
            m.start('lock +^ORDER use printer write "label",! set ^ORDER="sent" lock  for  set idle=1')
            await_wait_for_larch(m.process)
            time.sleep(0.3)
            m.process.terminate()
            time.sleep(0.3)
        assert m.process.wait(60) == FORCEDHALT
        assert other.run('lock +^ORDER write $get(^ORDER,"due")') == "due" or (
            select.select([paper], [], [], 5)[0] and b"label" in paper.read(99))


def mark_in_outage(cluster, other, process, begin, end):
    """Ends the process while it waits to mark an order, and says whether the mark then applied."""
    with outage(cluster):
        begin()
        await_wait_for_larch(process)
        time.sleep(1)
        process.send_signal(end)
        process.wait(60)
    return other.run("lock +^ORDER write $data(^ORDER)") == "1"


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_nor_does_an_end_in_an_outage_lose_it(cluster, gtm, other, end):
    printer, line = os.openpty()
    with open(printer, "rb", buffering=0) as paper, open(line, "wb"):
        gtm.environment["TERM"] = "dumb"
        m = gtm.mumps()
        m.run(f'set ^A=0,printer="{os.ttyname(line)}" open printer')
        code = 'lock +^ORDER use printer write "label",! set ^ORDER="sent" lock  for  set idle=1'
        assert not mark_in_outage(cluster, other, m.process, lambda: m.start(code), end) or (
            select.select([paper], [], [], 5)[0] and b"label" in paper.read(99))


@known_issue("A process that ends in a slow commit can lose its last output to its own terminal")
def test_nor_what_was_written_to_the_principal_one(cluster, gtm, other):
    clerk = Clerk(gtm, "label", "", ['lock +^ORDER write "label",! set ^ORDER="sent" lock  for  set idle=1'])
    with clerk.keyboard:
        is_marked = mark_in_outage(cluster, other, clerk.process, lambda: clerk.type("\r"), signal.SIGKILL)
        with contextlib.suppress(OSError):  # It has hung up.
            clerk.expect("label")
    promised(not is_marked or "label" in clerk.screen)


@pytest.mark.parametrize("stray", [signal.SIGUSR1, signal.SIGSTOP])
def test_no_signal_to_a_courier_loses_its_output_or_holds_up_the_commit(cluster, gtm, other, stray):
    other.run("lock +^PAT")
    clerk = Clerk(gtm, "save", "use $principal:nowrap",
                  ['tstart  set $ztimeout=9999,number=1 write "Saving",?1700,?3400', SAVE_ORDER])
    children = Path(f"/proc/{clerk.process.pid}/task/{clerk.process.pid}/children")
    with clerk.keyboard:
        try:
            clerk.type("\r")
            await_waiter(cluster, "^PAT")
            clerk.type(PAUSE)
            time.sleep(0.5)
            other.run("lock")
            while not (found := children.read_text()):  # It may be hit before it has its own program.
                assert clerk.process.poll() is None
            courier = int(found.split()[0])
            os.kill(courier, stray)
            wait_for(lambda: other.run("write $data(^ORD)") == "1")
            os.kill(courier, signal.SIGCONT)
            clerk.type(GO_ON)
            clerk.expect("Saved 1")
            assert clerk.screen.count("Saving") == 1
        finally:
            clerk.process.kill()
            clerk.process.wait()
