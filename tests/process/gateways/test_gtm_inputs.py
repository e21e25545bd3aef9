"""What a process already has ends no run: the rest of a file's block, and a shared library's routines."""

import collections
import os
import re
import signal
import subprocess

import pytest

from agent_faults import outage
from cluster import Cluster, wait_for
from gtm import Directory
from gtm_runs import drill, outcomes, with_runs
from test_gtm_output import MakeDirectory
from test_gtm_terminals import await_wait_for_larch

NUMBERS = "".join(f"{n}\n" for n in range(5000))
OPEN = 'open "in":readonly use "in"'
SHOW = 'set n="" for  set n=$order(^A(n)) quit:n=""  write ^(n),";"'


def causes(gtm: Directory) -> collections.Counter[str]:
    return collections.Counter(re.findall(r" cause=(\w+)", (gtm.folder / "runs.log").read_text()))


@pytest.mark.parametrize("read", ["read x", "read x#3", "read *x"])
@pytest.mark.parametrize("seed", [None, 1, 2])
def test_an_import_waits_once_for_each_block(make_directory: MakeDirectory, read: str,
                                             seed: int | None) -> None:
    runs, awaited = with_runs(make_directory, **(drill(seed) if seed else {})), make_directory("--no-runs")
    shown = []
    for gtm in runs, awaited:
        (gtm.folder / "in").write_text(NUMBERS)
        m = gtm.mumps()
        loop = f"for n=1:1 {read} quit:$zeof  set:n#20=0 ^A(n)=x"
        assert m.run(f'kill ^A {OPEN} xecute "{loop}" close "in"') == ""
        shown.append(m.run(SHOW))
    assert shown[0] == shown[1] and shown[0].count(";") >= 250
    assert outcomes(runs)["drilled"] > 0 if seed else sum(
        count for cause, count in causes(runs).items() if cause.startswith("read")) < 12


def test_a_write_has_applied_before_the_next_block_is_read(cluster: Cluster, gtm: Directory) -> None:
    (gtm.folder / "in").write_text("first\n")
    m = gtm.mumps()
    assert m.run(f"set ^A=0 {OPEN} read x use $principal write x") == "first"
    with outage(cluster):
        m.start('set ^A=1 use "in" read x use $principal write x')
        assert not m.finished(within=0.5)
        with open(gtm.folder / "in", "a") as file:
            file.write("second\n")
    assert m.result() == "second"


def test_a_slow_commit_does_not_use_up_the_timeout_of_a_files_read(cluster: Cluster, gtm: Directory) -> None:
    (gtm.folder / "in").write_text("first\n" + "x" * 20000 + "\n")
    m = gtm.mumps()
    m.run(f"set ^A=0 {OPEN} read x use $principal")
    with outage(cluster):
        m.start('set ^A=1 use "in" read x:1 set t=$test use $principal write t,",",$length(x)')
        assert not m.finished(within=1.5)
    assert m.result() == "1,20000"


def test_an_interrupt_in_a_commit_ends_the_read_of_a_fifo_that_has_a_files_old_name(cluster: Cluster,
                                                                                    gtm: Directory) -> None:
    (gtm.folder / "in").write_text("first\n")
    m = gtm.mumps()
    m.run(f'set ^A=0,$zinterrupt="set ^SERVED=1" {OPEN} read x close "in":delete')
    os.mkfifo(gtm.folder / "in")
    m.run('open "in":fifo')
    with outage(cluster):
        m.start('set ^A=1 use "in" read x')
        await_wait_for_larch(m.process)
        m.process.send_signal(signal.SIGUSR1)
    wait_for(lambda: cluster.client("data", "^SERVED") == "1")


@pytest.mark.parametrize("is_shared", [False, True])
def test_only_a_folders_routines_end_runs(make_directory: MakeDirectory, is_shared: bool) -> None:
    gtm = with_runs(make_directory)
    for n in range(20):
        (gtm.folder / f"r{n}.m").write_text(f"r{n} quit\n")
        gtm.tool("mumps", "-embed_source", f"r{n}.m")
    if is_shared:
        subprocess.run(["ld", "-shared", "-o", "all.so", *gtm.folder.glob("*.o")], cwd=gtm.folder, check=True)
        gtm.environment["gtmroutines"] = "./all.so"
    code = 'set ^A=0 for n=0:1:19 set ^A(n)=1 do @("^r"_n) set ^A(n)=$text(+1^@("r"_n)) write:n=19 ^A(n)'
    assert gtm.mumps().run(code) == "r19 quit"
    assert causes(gtm)["routine"] == 0 if is_shared else causes(gtm)["routine"] >= 20
