"""A program sees each write that was acknowledged before its last input, though it holds no lease.

The reader's agent is paused from before the write until after the input, so its copy is surely old. Each case
has a process of its own, since one with many inputs goes back to leases.
"""

import os
import signal
import socket
from collections.abc import Callable
from operator import methodcaller

from agent_faults import outage
from cluster import Cluster
from gtm import Directory, Mumps
from gtm_runs import outcomes, with_runs
from test_gtm_output import MakeDirectory

BACK = "use $principal"


def until(condition: str, step: str = "") -> str:
    return 'xecute "for  {}"'.format(f"{step} quit:{condition}".strip().replace('"', '""'))


def warm_reader(gtm: Directory, writer: Mumps, prepare: str = "") -> Mumps:
    assert writer.run('set ^A="old" if $increment(^Shared)') == ""
    reader = gtm.mumps()
    assert reader.run(f"write ^A {prepare}") == "old"  # A process's first read may be leased.
    assert reader.run("write ^A") == "old"
    return reader


def race(cluster: Cluster, reader: Mumps, writer: Mumps, give_input: Callable[[Mumps], object]) -> str:
    with outage(cluster):
        assert writer.run('set ^A="new"') == ""
        give_input(reader)
        reader.finished(within=0.05)  # Its chance to trust the copy.
    seen = reader.result()
    reader.halt()
    return seen


def test_a_read_is_fresh_after_each_kind_of_input(cluster: Cluster, make_directory: MakeDirectory) -> None:
    gtm, writer = with_runs(make_directory), make_directory(agent=1).mumps()
    os.mkfifo(gtm.folder / "fifo")
    fifo = os.open(gtm.folder / "fifo", os.O_RDWR)

    def feed(_: Mumps) -> None:
        os.write(fifo, b"1\n")

    def connect(_: Mumps) -> None:
        with socket.socket(socket.AF_UNIX) as peer:
            peer.connect(str(gtm.folder / "socket"))

    def append(_: Mumps) -> None:
        with open(gtm.folder / "log", "a") as file:
            file.write("1\n")

    def reveal(name: str) -> Callable[[Mumps], object]:
        hidden = gtm.folder / f"hidden-{name}"
        hidden.write_text("later quit\n")
        return lambda _: hidden.rename(gtm.folder / name)

    def run(code: str) -> Callable[[Mumps], str]:
        return lambda _: writer.run(code)

    writer.run("lock +^L(1),+^L(2),+^L(3)")
    # What the reader does first, how it waits, and what ends the wait.
    inputs: list[tuple[str, str, Callable[[Mumps], object]]] = [
        ("", "read x", methodcaller("start", "1")),
        (f'open "fifo":(fifo:readonly) {BACK}', f'use "fifo" read x {BACK}', feed),
        ('open "p":(command="head -1 fifo":readonly)::"PIPE"', f'use "p" read x {BACK}', feed),
        ("", 'zsystem "read x <fifo"', feed),
        ('open "s":(listen="socket:LOCAL"):5:"SOCKET"', f'use "s" write /wait {BACK}', connect),
        ('open log:(readonly:follow)', f'use log read x {BACK}', append),
        ('open log:readonly', f'{until("x", "use log:rewind read x")} {BACK}', append),
        ("", until('$zsearch("sought")]""'), reveal("sought")),
        ("", until('$text(^later)]""'), reveal("later.m")),
        ('set rung=0,$zinterrupt="set rung=1"', until("rung"),
         lambda reader: reader.process.send_signal(signal.SIGUSR1)),
        ("", "lock +^L(1)", run("lock -^L(1)")),
        ("", until("$test", "lock +^L(2):0"), run("lock -^L(2)")),
        ("", 'set x=$&larch.share("^L(3)","",.granted)', run("lock -^L(3)")),
        ("", until("$data(^Flag)"), run("set ^Flag=1")),
    ]
    seen = {}
    for prepare, wait, end_wait in inputs:
        (gtm.folder / "log").write_text("")
        reader = warm_reader(gtm, writer, f'set log="log" {prepare}')
        assert reader.run(f"write ^A,! {wait} write ^A") == "old"
        seen[wait] = race(cluster, reader, writer, end_wait)
    os.close(fifo)
    assert seen == dict.fromkeys(seen, "new")
    assert outcomes(gtm)["stale"] > 0, "no copy was old"


def test_an_early_read_is_checked_however_its_run_ends(cluster: Cluster,
                                                       make_directory: MakeDirectory) -> None:
    gtm, writer = with_runs(make_directory), make_directory(agent=1).mumps()
    writer.run("lock +^Busy for n=1:1:2000 set ^Large(n)=n")
    endings = [
        "hang 0", "set ^B=1", "kill ^None", "set x=$increment(^Shared)", "set x=$increment(^TMP($job))",
        "lock +^Free", "lock +^Free,-^Free", "lock -^Free", "lock -^Held", "lock +^Held(1)", "lock +^Busy:0",
        "lock +^Busy:.01", "set x=$get(^Cold($job))", "merge ^TMP($job)=^Large", "merge x=^Large",
        "set x=$zut", "set ^B=$horolog", 'set x=$&larch.walk("^A",.walk)', "tstart () trollback ",
        'xecute "new $etrap set $etrap=""set $ecode=none"" set $extract(^B,1048577)=1"',
    ]
    lines = [f"set seen=^A {ending}" for ending in endings] + [
        "set seen=^A",
        "tstart () set seen=^A tcommit ",
        "tstart () set seen=^A trollback ",
        "tstart () set seen=^A,^B=1 trollback ",
        "tstart () tstart () set seen=^A trollback 1 tcommit ",
        "merge seen=^A",
        "merge ^TMP($job)=^A set seen=^TMP($job)",
    ]
    seen = {}
    for line in lines:
        reader = warm_reader(gtm, writer, 'set none="" lock +^Held')
        seen[line] = race(cluster, reader, writer, methodcaller("start", f"{line} write seen"))
    assert seen == dict.fromkeys(seen, "new")
    assert outcomes(gtm)["stale"] > 0, "no copy was old"
