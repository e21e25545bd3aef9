import os
import re
import select
import signal
import socket
import subprocess
import termios
import time

import pytest

from cluster import LARCH, wait_for


class Terminal:
    """`larch shell` on a pseudo-terminal."""

    def __init__(self, environment):
        self._screen, terminal = os.openpty()
        self.process = subprocess.Popen(
            [LARCH, "shell"],
            stdin=terminal,
            stdout=terminal,
            stderr=terminal,
            env={**environment, "TERM": "xterm"},
            start_new_session=True,  # libedit passes a signal on to its whole process group.
        )
        os.close(terminal)
        self.prompt()

    def read_until(self, pattern):
        shown = b""
        while not re.search(pattern, shown, re.S):
            assert select.select([self._screen], [], [], 60)[0], shown
            shown += os.read(self._screen, 4096)
        return shown.decode()

    def prompt(self):
        """What is shown until the next prompt."""
        shown = self.read_until(b"\n.*larch> ")
        # libedit prompts before it leaves line mode, in which the terminal takes a Ctrl-D for itself.
        wait_for(lambda: not termios.tcgetattr(self._screen)[3] & termios.ICANON, what="the line editor")
        return shown

    def is_reading(self):
        with open(f"/proc/{self.process.pid}/stat") as stat:
            return stat.read().rpartition(") ")[2].startswith("S")

    def press(self, keys):
        os.write(self._screen, keys.encode(errors="surrogateescape"))

    def enter(self, keys):
        self.press(keys + "\n")
        return self.prompt()

    def close(self):
        self.process.kill()
        self.process.wait()
        os.close(self._screen)


@pytest.fixture
def terminal(shared):
    terminal = Terminal(shared.environment())
    yield terminal
    terminal.close()


@pytest.mark.sanitized
def test_a_script_of_m_commands(run):
    script = """
        set ^A(1)="one",^A(2,"x")=2.50 S ^A($incr(^N,5))=^A(1)_"!"_$C(9) ; a comment
        set $piece(^P,"^",3)="c",$e(^P,1)="ab"
        merge ^B=^A kill ^A(2) zkill ^A(1)
        write $data(^A),",",$o(^B(""),-1),",",$q(^B(1)),!,$g(^None,"none"),!!
        lock +(^A,L(1)):0 write $test lock -^A lock
        zwrite
        halt  set ^Never=1
    """
    assert run("shell", input=script.encode()).stdout.decode().splitlines() == [
        '10,5,^B(2,"x")',
        "none",
        "",
        "1",
        '^A(5)="one!"_$C(9)',
        '^B(1)="one"',
        '^B(2,"x")=2.5',
        '^B(5)="one!"_$C(9)',
        "^N=5",
        '^P="ab^c"',
    ]
    assert run("data", "^Never").stdout == b"0\n"


@pytest.mark.sanitized
def test_a_script_stops_at_a_bad_line_and_runs_none_of_it(run):
    for line in ["kill ^A,", "kill ^A sett ^B=1", "kill ^A kill", "set ^A=2+2", "write " + "^A(" * 100000]:
        message = run("shell", input=f"set ^A=1\n{line}\nset ^A=3\n".encode(), status=1).stderr
        assert b"line 2: " in message and b"at column" in message
        assert run("get", "^A").stdout == b"1\n"


def test_a_script_that_cannot_be_read_on_fails_and_runs_no_half_line(shared, run):
    script, sender = socket.socketpair()
    with script, sender:
        sender.sendall(b"set ^A(8)=1\nkill ^A")  # The rest, "(7)", never comes.
        script.sendall(b"unread")  # So the close resets the connection.
        sender.close()
        done = subprocess.run([LARCH, "shell"], stdin=script, env=shared.environment(), capture_output=True)
    assert done.returncode == 1 and b"can't read" in done.stderr
    assert run("get", "^A(8)").stdout == b"1\n"


def test_a_typed_line_that_is_not_utf8_is_not_run(terminal, run):
    terminal.enter('set ^A("Ren")=1')
    for line in ['kill ^A("Ren\udce9")', 'kill ^A("\udcb5Ren")', "kill ^A\udce9"]:
        assert "not UTF-8" in terminal.enter(line)
    terminal.enter('set ^A("René")=2')
    assert [run("get", f'^A("{name}")').stdout for name in ("Ren", "René")] == [b"1\n", b"2\n"]


@pytest.mark.parametrize("number", [signal.SIGCONT, signal.SIGTSTP])  # There is no job control.
def test_a_half_typed_line_is_dropped_when_the_shell_is_continued(terminal, run, number):
    terminal.enter("set ^A=1")
    for _ in range(2):
        terminal.press("kill ^A")
        terminal.read_until(b"kill \\^A")
        wait_for(terminal.is_reading, what="the shell to wait for a key")
        terminal.process.send_signal(number)
        terminal.prompt()
    terminal.enter("")
    assert run("get", "^A").stdout == b"1\n"


def test_a_line_without_its_end_is_not_run_where_there_is_no_editing(shared, run):
    run("set", "^A", "1")
    keyboard, terminal = os.openpty()
    os.write(keyboard, b"set ^B=2\nkill ^A\x04\x04\x04")
    try:
        subprocess.run([LARCH, "shell"], stdin=terminal, stdout=subprocess.PIPE, env=shared.environment(),
                       start_new_session=True, timeout=60, check=True)
    finally:
        os.close(keyboard)
        os.close(terminal)
    assert [run("get", name).stdout for name in ("^A", "^B")] == [b"1\n", b"2\n"]


LONG_LINE = "set " + ",".join(f"^D({number})=12345678" for number in range(100, 400))


def test_a_long_line_runs_whole_at_the_prompt_and_not_at_all_if_the_terminal_cut_it(terminal, shared, db):
    assert db.lock(("A",))
    terminal.press("lock +^A(1)\n")
    wait_for(lambda: "^A(1)" in shared.admin("locks").stdout)
    for start in range(0, len(LONG_LINE), 100):
        terminal.press(LONG_LINE[start:start + 100] + ("\n" if start + 100 >= len(LONG_LINE) else ""))
        terminal.read_until(b".")
    db.unlock(("A",))
    terminal.read_until(b"may have cut this line.*larch> ")
    assert db["D"].to_dict() == {}
    wait_for(terminal.is_reading)
    terminal.press(LONG_LINE[:100])
    terminal.read_until(b"D.103")
    for start in range(100, len(LONG_LINE), 100):
        terminal.press(LONG_LINE[start:start + 100])
        terminal.read_until(b".")
    terminal.enter("")
    assert db["D"].to_dict() == dict.fromkeys(range(100, 400), b"12345678")


def test_a_long_line_is_not_run_where_there_is_no_editing(shared, db):
    keyboard, terminal = os.openpty()
    modes = termios.tcgetattr(terminal)
    modes[3] &= ~termios.ECHO
    termios.tcsetattr(terminal, termios.TCSANOW, modes)
    with subprocess.Popen([LARCH, "shell"], stdin=terminal, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          env=shared.environment(), start_new_session=True, text=True) as shell:
        os.write(keyboard, f"{LONG_LINE}\nset ^B=2\nhalt\n".encode())
        assert "may have cut this line" in shell.communicate(timeout=60)[1]
    os.close(keyboard)
    os.close(terminal)
    assert (db["D"].to_dict(), db["B"].value) == ({}, b"2")


def test_lines_can_be_edited_and_recalled(terminal, run):
    terminal.enter('et ^A="é"_$increment(^N)\x01s')  # Ctrl-A goes to the start.
    assert "error: ^B has no value" in terminal.enter("write ^B")
    terminal.enter("\x1b[A\x1b[A")  # Up, twice.
    assert run("get", "^A").stdout.decode() == "é2\n"
    terminal.press("kill ^A")
    terminal.read_until(b"kill .A")
    terminal.process.send_signal(signal.SIGINT)  # Drops the line.
    terminal.prompt()
    assert "=1" in terminal.enter('write "=",$data(^A)')
    terminal.press("\x04")
    assert terminal.process.wait(60) == 0


def test_an_interrupt_ends_a_listing_that_waits_for_the_terminal(terminal, db):
    db["BIG"].update(dict.fromkeys(range(2000), "x" * 500), atomic=False)
    terminal.enter("lock +^Kept")
    terminal.press("zwrite ^BIG\n")
    terminal.read_until(b"xxx")
    for _ in range(3):  # The first may only cut a write short.
        time.sleep(0.2)
        terminal.process.send_signal(signal.SIGINT)
    terminal.read_until(b"interrupted.*larch> ")
    assert not db.try_lock(("Kept",))


def test_an_interrupt_ends_a_lock_wait_and_keeps_the_session(terminal, shared, db):
    assert db.lock(("A",))
    terminal.enter("lock +^Kept")
    assert "=0" in terminal.enter('lock +^A:.1 write "=",$test')
    terminal.press("lock +^A(1)\n")
    wait_for(lambda: "^A(1)" in shared.admin("locks").stdout)
    terminal.process.send_signal(signal.SIGINT)
    assert "error: " in terminal.prompt()
    db.unlock(("A",))
    assert db.lock(("A", 1), timeout=0)
    assert not db.try_lock(("Kept",))


@pytest.mark.parametrize("script", [b"zwrite ^Q\nkill ^Q\n", b"write ^Q kill ^Q\n"])
def test_a_script_stops_when_its_output_is_lost(shared, script):
    shared.client("set", "^Q", "job")
    with open("/dev/full", "w") as full:
        done = subprocess.run([LARCH, "shell"], input=script, stdout=full, stderr=subprocess.PIPE,
                              env=shared.environment(), timeout=60)
    assert done.returncode == 1 and b"can't write the output" in done.stderr
    assert shared.client("get", "^Q") == "job"


@pytest.mark.parametrize("bad", ["merge ^A=^1B", "set ^A%B=1", f"write ^{'N' * 32}", "lock +1B", "lock +^1B"])
def test_no_part_of_a_line_with_a_bad_name_runs(shared, run, bad):
    shared.client("set", "^A", "kept")
    assert b"name" in run("shell", input=f"kill ^A {bad}\n".encode(), status=1).stderr
    assert shared.client("get", "^A") == "kept"
