"""Paths on which GT.M would treat Larch's regions otherwise than a local file."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

import m_programs
import test_gtm_basics
import test_gtm_library
from agent_faults import outage, start_agent
from cluster import wait_for
from test_gtm_call_outs import COMMIT, failure
from test_gtm_library import await_waiter

LONG_OUTAGE = 15

twins = test_gtm_basics.twins


@pytest.fixture
def gtm(mixed):
    return mixed


def is_free(m, name):
    return m.run(f"lock +{name}:0 write $test lock") == "1"


def test_an_interrupt_in_a_lock_wait_never_repeats_what_follows(cluster, gtm):
    holder, m = gtm.mumps(), gtm.mumps()
    m.run('set $zinterrupt="set served=served+1",^NEW=1,^NEW(1)=2,new(1)=3')
    for command in ["merge ^ORD($increment(^N))=^NEW", "merge ^ORD($increment(^N))=new",
                    "merge copy($increment(^N))=^NEW", 'set x=$increment(^N) zshow "v":shown',
                    'set x=$increment(^N),f="/dev/null" open f use f zwrite ^NEW,new close f']:
        holder.run("lock +^PAT kill ^N")
        m.start(f"set served=0 lock +^PAT {command} lock -^PAT")
        await_waiter(cluster, "^PAT")
        m.process.send_signal(signal.SIGUSR1)
        holder.run("lock")
        assert m.result() == ""
        assert m.run("write ^N,served") == "11", command
        assert is_free(holder, "^PAT"), command


def test_ztimeout_in_an_outage_never_repeats_a_merge(cluster, gtm):
    m = gtm.mumps()
    m.run("set ^NEW(1)=1")
    with outage(cluster):
        m.start('set $ztimeout=".2:set rang=1" merge ^ORD($increment(^N))=^NEW')
        assert not m.finished(within=1)
    assert m.result() == ""
    wait_for(lambda: m.run("write $get(rang)") == "1")
    assert m.run("write ^N") == "1"


@pytest.mark.parametrize("interrupt_at, ring_at", [(0.3, 1), (1, 0.3)])
def test_an_interrupt_and_ztimeout_in_one_wait_are_both_served(cluster, gtm, interrupt_at, ring_at):
    m = gtm.mumps()
    m.run('set $zinterrupt="set served=served+1",(served,rang)=0,^NEW(1)=1')
    with outage(cluster):
        m.start(f'set $ztimeout="{ring_at}:set rang=rang+1" merge ^ORD($increment(^N))=^NEW')
        assert not m.finished(within=interrupt_at)
        m.process.send_signal(signal.SIGUSR1)
        assert not m.finished(within=1.5 - interrupt_at)
    assert m.result() == ""
    wait_for(lambda: m.run("write rang") == "1")
    assert m.run("write ^N,served") == "11"


def test_an_interrupt_in_a_merge_is_served_though_ztimeout_is_cancelled(cluster, gtm):
    m = gtm.mumps()
    m.run('set $zinterrupt="set served=served+1",served=0,^NEW(1)=1')
    with outage(cluster):
        # The empty line says that the timer runs.
        assert m.run('set $ztimeout=".5:set rang=1" write ! merge ^ORD=^NEW set $ztimeout=-1') == ""
        assert not m.finished(within=1)
        m.process.send_signal(signal.SIGUSR1)
        assert not m.finished(within=0.5)
    assert m.result() == ""
    assert m.run("write served") == "1"


@pytest.mark.parametrize("command", ["merge b=a", "zwrite a"])
def test_zmaxtptime_ends_a_transaction_in_a_merge_or_a_zwrite(gtm, command):
    m = gtm.mumps()
    m.run('for i=1:1:100000 set a(i)=i')
    m.run('set f="/dev/null" open f')
    busy = " ".join([command] * 700)
    said = m.run('set $etrap="use $p "_$etrap,$zmaxtptime=1 use f'
                 f" tstart () set ^TMP=1 {busy} tcommit  use $p")
    assert "TPTIMEOUT" in said


def test_a_timeout_that_a_commit_has_taken_back_ends_no_later_zwrite(cluster, gtm):
    m = gtm.mumps()
    m.run("set a(1,1)=1,a(1,2)=2,a(2,1)=3,x=$data(^B)")
    with outage(cluster):
        m.start("set $zmaxtptime=1 tstart () set x=$data(^A) tcommit  zwrite a(2,*)")
        assert not m.finished(within=2)
    assert m.result().strip() == "a(2,1)=3"


def test_an_interrupt_in_a_wait_for_larch_never_repeats_a_lock_that_follows(cluster, gtm):
    holder, m = gtm.mumps(), gtm.mumps()
    m.run('set $zinterrupt="set ^SERVED=1"')
    for command in ["lock +^TMP({}):20", "lock ^PAT({})", "zallocate ^TMP({})", "lock +@name"]:
        holder.run("lock (^PAT,^TMP) kill ^SERVED")
        m.run('set n=0,name="^PAT($increment(n))"')
        with outage(cluster):
            assert m.run("write ! set ^A=1 " + command.format("$increment(n)")) == ""
            m.process.send_signal(signal.SIGUSR1)
            assert not m.finished(within=0.2)
        wait_for(lambda: holder.run("write $data(^SERVED)") == "1")
        holder.run("lock")
        assert m.result() == ""
        assert m.run("lock  zdeallocate  write n") == "1", command


@pytest.mark.parametrize("name", ["^TMP($increment(n))", '^PAT($increment(n)_$zsearch("none"))'])
def test_nor_does_one_in_the_commit_of_a_run_that_the_locks_names_end(cluster, gtm, name):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock (^PAT,^TMP)")
    m.run('set $zinterrupt="set ^SERVED=1",n=$data(^A)')
    with outage(cluster):
        assert m.run(f"write ! set ^A=1 lock +{name}") == ""
        assert not m.finished(within=0.2)
        m.process.send_signal(signal.SIGUSR1)
    wait_for(lambda: holder.run("write $data(^SERVED)") == "1")
    holder.run("lock")
    assert m.result() + m.run("write n,^A") == "11"


def test_an_interrupt_before_a_zdeallocate_repeats_nothing(gtm):
    m = gtm.mumps()
    line = 'set n=0 lock +a set n=n+1 if $zsigproc($job,10)=0 lock  zdeallocate a write n'
    assert m.run('set $zinterrupt="quit" ' + line) == "1"


@pytest.mark.parametrize("timeout, handler", [("2", "lock +^B:5 lock -^B"), ('"2s"', "if $zjobexam()"),
                                              ("7/3", "new $etrap set $etrap=quiet write 1/0")])
def test_interrupts_are_served_in_a_lock_wait_and_its_time_runs_on(gtm, timeout, handler):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    m.run(f'set $zinterrupt="set served=served+1 {handler}",served=0,quiet="set $ecode="""""')
    (gtm.folder / "wait.m").write_text(
        "wait do try quit\none() quit 1\n"
        f"try set t=$zut lock +^A($$one):{timeout} write $test,$zut-t>1990000,served>1 quit\n")
    m.start("do ^wait")
    deadline = time.monotonic() + 30
    while not m.finished(within=0.2):
        assert time.monotonic() < deadline
        m.process.send_signal(signal.SIGUSR1)
    assert m.result() == "011"


@pytest.mark.parametrize("leave", ["zgoto level", "write 1/0"])
def test_a_lock_that_an_interrupt_left_has_its_whole_time_when_it_next_runs(cluster, gtm, leave):
    (gtm.folder / "again.m").write_text(
        f'again set $zinterrupt="hang 3 {leave}",level=$zlevel,t=0\n'
        ' for  set $ecode="" do try quit:$data(took)\n write took quit\n'
        'try new $etrap set $etrap="set:$zlevel=(level+1) $ecode="""""\n'
        " set t=$zut lock +^A:3 set took=$test_($zut-t>2990000) quit\n")
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    m.start("do ^again")
    await_waiter(cluster, "^A")
    m.process.send_signal(signal.SIGUSR1)
    assert m.result() == "01"


@pytest.mark.parametrize("jump", ["zgoto $zlevel:done", "do deeper", "xecute \"zgoto -1\"",
                                  "zgoto $zlevel-2"])
def test_a_zgoto_within_an_interrupts_handler_leaves_the_locks_time_running(cluster, gtm, jump):
    (gtm.folder / "status.m").write_text(f"status {jump}\ndone quit\ndeeper zgoto $zlevel-1:done\n")
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    m.run('set $zinterrupt="do ^status"')
    m.start("lock +^A:3 write $test")
    for _ in range(60):
        if m.finished(within=0.5):
            break
        m.process.send_signal(signal.SIGUSR1)
    assert m.finished(within=0), "the interrupts kept the lock from timing out"
    assert m.result() == "0"  # The line's end is written after its text.


@contextlib.contextmanager
def standstill(cluster):
    """An outage in which no lease runs."""
    for server in cluster.servers.values():
        server.pause()
    try:
        yield
    finally:
        for server in cluster.servers.values():
            server.resume()


def give_up(m, lock):
    """In an outage, where $ZTIMEOUT ends the wait once the session is in doubt."""
    assert "ZTIMEOUT" in m.run(f"set $ztimeout=3 {lock}")


@pytest.mark.parametrize("options", [[], ["--no-runs"]])
def test_a_long_outage_only_delays_a_timed_lock(cluster, make_directory, options):
    gtm = make_directory(*options)
    holder = gtm.mumps()
    holder.run("lock +^BUSY")
    lines = ["lock +^A:.2 write $test", "lock +^BUSY:0 write $test", "lock +(^B,^TMP):1 write $test",
             'do &larch.share("^S",.2,.got) write got', "tstart  lock +^C:1 set ^C=$test tcommit  write ^C"]
    waiters = {gtm.mumps(): line for line in lines}
    for m in waiters:
        m.run("lock +^KEPT($job)")
    with standstill(cluster):
        for m, line in waiters.items():
            m.start(line)
        time.sleep(LONG_OUTAGE)
        assert not any(m.finished(within=0) for m in waiters)
    assert [m.result() for m in waiters] == ["1", "0", "1", "1", "1"]
    assert not any(is_free(holder, name) for name in ["^A", "^B", "^C", "^S", "^TMP"])
    assert len(cluster.listing("locks", "^KEPT")) == len(lines)
    for m in waiters:
        m.run('lock -(^A,^B,^C,^TMP) do &larch.unshare("^S")')
    assert holder.run("lock +(^A,^B,^C,^S,^TMP):30 write $test") == "1"


def test_a_lock_serves_interrupts_in_an_outage_and_goes_on_waiting(cluster, gtm):
    replacer, owner, m, rival = (gtm.mumps() for _ in range(4))
    replacer.run("lock ^OLD")
    owner.run("lock ^OWN")
    lines = {replacer: "lock ^NEW:.2 write $test", m: "lock +^A write 1", owner: "lock +^OWN:0 write $test"}
    with standstill(cluster):
        for each, line in lines.items():
            assert each.run(f'set $zinterrupt="write ""served"",!" write ! {line}') == ""
            assert not each.finished(within=2)
            each.process.send_signal(signal.SIGUSR1)
            assert each.result(within=30) == "served"
        assert not any(each.finished(within=1) for each in lines)
    assert [each.result() for each in lines] == ["1"] * 3
    assert not any(is_free(rival, name) for name in ["^A", "^NEW", "^OWN"])
    m.run("lock -^A")
    replacer.run("lock -^NEW")
    owner.run("lock -^OWN,-^OWN")
    assert rival.run("lock +(^A,^OLD,^NEW,^OWN):30 write $test") == "1"


def test_a_short_outage_only_delays_a_timed_lock(cluster, gtm):
    m = gtm.mumps()
    m.run("")
    with outage(cluster):
        m.start("lock +^A:0 write $test")
        assert not m.finished(within=3)
    assert m.result() == "1"


def test_an_agents_restart_only_delays_a_timed_lock(cluster, gtm):
    holder = gtm.mumps()
    holder.run("lock +^BUSY")
    lines = ["lock +^A:1 write $test", "zallocate ^B:1 write $test", 'do &larch.share("^C",1,.got) write got',
             "lock +^BUSY:1 write $test"]
    waiters = [gtm.mumps() for _ in lines]
    for m in waiters:
        m.run("set x=$data(^A)")
    cluster.agents[0].kill()
    time.sleep(0.5)  # So that the clients know, and send nothing.
    for m, line in zip(waiters, lines):
        m.start(line)
    time.sleep(2)
    start_agent(cluster)
    assert [m.result() for m in waiters] == ["1", "1", "1", "0"]


def test_output_waits_for_the_first_write_after_a_lock_that_gave_up(cluster, make_directory):
    gtm = make_directory()
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^BUSY")
    m.run("set ^A=0")
    with standstill(cluster):
        give_up(m, "lock +^BUSY:1")
    assert holder.run("write $increment(^N)") == "1"
    time.sleep(4)  # For the lock call to fail, which the program must not look at.
    with outage(cluster):
        m.start('set ^A=1 write "saved"')
        assert not m.finished(within=2)
    assert m.result() == "saved"


@pytest.mark.parametrize("nodes", [300, 1000, 5000])
def test_a_last_quit_saves_its_writes_and_frees_locks(cluster, make_directory, nodes):
    gtm = make_directory()
    (gtm.folder / "job.m").write_text(
        f"job lock +^ORD(1)\n for i=1:1:{nodes} set ^ORD(1,i)=i\n set ^DONE(1)=1\n quit\n")
    gtm.tool("mumps", "job.m")
    subprocess.run([gtm.environment["gtm_dist"] + "/mumps", "-run", "job"], env=gtm.environment,
                   cwd=gtm.folder, stdin=subprocess.DEVNULL, timeout=60, check=True)
    assert gtm.mumps().run("lock +^ORD:0 write $test,^DONE(1)") == "11"


def test_the_engines_own_globals_are_empty_where_larch_is_the_only_region(make_directory):
    m = make_directory().mumps()
    assert m.run('write $data(^%YGS),$data(^%YGS("DEFAULT")),$data(^%YA)') == "000"
    assert m.run('write $$STAT^%YGBLSTAT("*","SET")') == ""


READ_STATISTICS = ('write $data(^%YGS),$data(^%YGS("DEFAULT")),$data(^%YGS("OTHER",1)),$data(^%YA),'
                   '$order(^%YGS("")),$order(^%YGS(""),-1),$query(^%YGS),$$STAT^%YGBLSTAT("*","SET")')


@pytest.mark.parametrize("options", [[], ["--no-runs"]])
def test_the_engines_statistics_are_empty_beside_a_local_region(make_directory, options):
    m = make_directory(*options).add_local_file().mumps(through=["prlimit", "--core=0"])
    assert m.run(READ_STATISTICS) == "0000"
    assert m.run("set ^A=1,^TMP=2 write ^A,^TMP") == "12"


@pytest.mark.parametrize("has_file", [False, True])
def test_the_engines_statistics_are_empty_in_a_directory_of_ones_own(make_directory, has_file):
    gtm = make_directory(other="0:/other.dat")
    if has_file:
        gtm.add_local_file()
    gtm.add_remote_region("B")
    gtm.tool("mumps", "-run", "GDE", commands="add -segment WARD -file=$other\n"
             "add -region WARD -dynamic=WARD -stdnullcoll\nadd -name C -region=WARD\nexit\n")
    m = gtm.mumps(through=["prlimit", "--core=0"])
    assert m.run(READ_STATISTICS) == "0000"
    assert m.run('set ^A=1,^B=2,^C=3 write ^A,^B,^C,$view("GVACCESS_METHOD","WARD")') == "123CM"


def test_a_local_region_still_shares_its_statistics(gtm):
    m = gtm.mumps(through=["prlimit", "--core=0"])
    assert m.run('view "STATSHARE" set ^A=1,^TMP(1)=1,^TMP(2)=2') == ""
    assert m.run('write $order(^%YGS("")),$$STAT^%YGBLSTAT("*","SET")') == "SCRATCH2"


def test_a_global_that_spans_larch_and_a_file_is_an_error(gtm):
    gtm.tool("mumps", "-run", "GDE", commands="add -name A(1) -region=SCRATCH\nexit\n")
    m = gtm.mumps(through=["prlimit", "--core=0"])
    for command in ["write $data(^A)", "set ^A(2)=1", 'write $order(^A(""))', "kill ^A", "merge a=^A"]:
        assert "REMOTEDBNOSPGBL" in m.run(command), command


def test_a_merge_ends_in_a_storm_of_interrupts(make_directory):
    m = make_directory().mumps()
    m.run('set $zinterrupt="quit" for i=1:1:100 set ^NEW(i)=i')
    m.start("merge ^ORD($increment(^N))=^NEW")
    while not m.finished(within=0.005):
        m.process.send_signal(signal.SIGUSR1)
    assert m.result() == ""
    assert m.run("write ^N,^ORD(1,100)") == "1100"


def test_zyencode_and_zydecode_run_once_in_a_storm_of_interrupts(make_directory):
    m = make_directory().mumps()
    if "error" in m.run('set $zinterrupt="quit",a(1)=1 xecute "zyencode json=a"').lower():
        pytest.skip("this M has no ZYENCODE")
    m.run("for i=1:1:100 set ^NEW(i)=i")
    m.start("zyencode ^JSON($increment(^N))=^NEW zydecode ^ORD($increment(^N))=^JSON(1)")
    while not m.finished(within=0.005):
        m.process.send_signal(signal.SIGUSR1)
    assert m.result() == ""
    assert m.run("write ^N,^ORD(2,100)") == "2100"


def test_ctrl_c_still_ends_a_merge(cluster, gtm):
    (gtm.folder / "copy.m").write_text(
        'copy set $etrap="set ^ENDED=$zstatus halt" use $principal:ctrap=$char(3)\n'
        " for i=1:1:1000000 set new(i)=i\n merge ^ORD=new\n")
    with test_gtm_library.on_terminal(gtm, "copy") as process:
        wait_for(lambda: cluster.client("data", "^ORD") == "10")
        process.send_signal(signal.SIGINT)
        process.wait(60)
    assert "CTRAP" in cluster.client("get", "^ENDED")
    assert cluster.client("data", "^ORD(1000000)") == "0"


@pytest.mark.parametrize("options", [[], ["--no-runs"]])
def test_ztimeout_in_an_outage_ends_the_wait_that_follows(cluster, make_directory, options):
    gtm = make_directory(*options)
    hanging, reading = gtm.mumps(), gtm.mumps()
    hanging.run("set x=$data(^A)")
    reading.run('set x=$data(^A) open "p":command="cat"::"pipe"')
    with outage(cluster):
        for m, wait in (hanging, "hang 600"), (reading, 'use "p" read x'):
            m.start(f'set $ztimeout=".2:use $principal write ""rang"",! halt",^A=1 {wait}')
        assert not hanging.finished(within=1)
    assert (hanging.result(), reading.result()) == ("rang", "rang")


def test_ztimeout_ends_a_read_once_the_agent_has_been_away_for_a_lease(cluster, gtm):
    readers = {read: gtm.mumps() for read in ["write $data(^B)", 'do &larch.walk("^B",.walk)']}
    for m in readers.values():
        m.run("")
    cluster.agents[0].kill()
    for read, m in readers.items():
        m.start(f'set $ztimeout=".2:quit" {read}')
    reader, walker = readers.values()
    assert "%LARCH-E-CANCELLED" in reader.result()
    assert "ZCSTATUSRET" in walker.result()
    assert "%LARCH-E-CANCELLED" in walker.run("do &larch.error(.text) write text")
    cluster.agents[0].start()


def test_a_timed_read_starts_its_time_after_the_barrier(cluster, make_directory):
    gtm = make_directory()
    reads = {"read x:.2": "0", "read x#2:.2": "0", "read *x:.2": "0", 'use "p" read x:.2 use $principal': "1"}
    readers = {read: gtm.mumps() for read in reads}
    for m in readers.values():
        m.run('set x=$data(^A) open "p":command="echo 1; echo 2; cat"::"pipe" use "p" read x use $p')
    with outage(cluster):
        for read, m in readers.items():
            m.start(f"set ^A=1 {read} write $test")
        assert not m.finished(within=1)
    assert {read: m.result() for read, m in readers.items()} == reads


def test_a_timer_that_a_read_left_running_ends_no_untimed_lock(make_directory):
    gtm = make_directory(**test_gtm_library.UTF8)
    holder = gtm.mumps()
    holder.run("lock +(^A,^TMP)")
    waiters = {names: gtm.mumps() for names in ["^A(1)", "^TMP(1)", "(^B,^TMP(2))"]}
    with socket.create_server(("127.0.0.1", 0)) as lab:
        for names, m in waiters.items():
            m.run(f'open "s":connect="127.0.0.1:{lab.getsockname()[1]}:TCP":60:"socket"')
            with lab.accept()[0] as link:
                link.sendall(b"M\xfcller\n")
                assert "BADCHAR" in m.run('set $etrap="use $principal "_$etrap use "s" read x:1')
            m.start(f'lock +{names} write "granted"')
    time.sleep(1.5)
    assert not any(m.finished(0) for m in waiters.values())
    holder.run("lock")
    assert [m.result() for m in waiters.values()] == ["granted"] * 3


def test_a_lock_inside_the_arguments_of_another_never_costs_it_a_name(make_directory):
    gtm = make_directory()
    (gtm.folder / "inner.m").write_text(
        "inner quit\nboth() lock +^CFG lock -^CFG quit 1\nall() lock  quit 1\nlocal() lock +^TMP quit 1\n")
    m, rival = gtm.mumps(), gtm.mumps()
    for line in ["lock +^A:$$both^inner", "lock +(^A,^B($$both^inner)):1", "lock +^A:$$all^inner",
                 "zallocate (^A,^B($$local^inner))", 'set n="^A" lock +@n:$$both^inner']:
        assert "BADLOCKNEST" in m.run(line), line
        assert is_free(rival, "^A") and is_free(rival, "^B")
    # Before the first name it is allowed, and a command that an error abandoned is forgotten.
    assert "UNDEF" in m.run("lock +(^A,^B(undefined))")
    assert m.run("lock +^B($$both^inner):0 write $test") == "1"
    assert is_free(rival, "^A") and not is_free(rival, "^B")
    assert "BADLOCKNEST" in m.run("lock -(^B(1),^C($$both^inner))")


@pytest.mark.parametrize("failure", ["^X(undefined)", ",".join(f"^N{n}" for n in range(1024))],
                         ids=["engine", "larch"])
def test_a_lock_that_failed_inside_the_first_name_of_another_adds_no_name_to_it(make_directory, failure):
    gtm = make_directory()
    (gtm.folder / "inner.m").write_text(
        'inner() new $etrap set $etrap="set $ecode="""" quit 0"\n lock @("+(^A,"_more_",^Z)") quit 1\n')
    m, rival = gtm.mumps(), gtm.mumps()
    assert m.run(f'set more="{failure}" lock +^B($$^inner)') == ""
    assert is_free(rival, "^A") and not is_free(rival, "^B(0)")
    assert m.run("lock +^A lock -^B($$^inner)") == ""
    assert is_free(rival, "^B") and not is_free(rival, "^A")


def test_nor_does_it_cost_the_other_an_indirect_first_name(make_directory):
    gtm = make_directory()
    (gtm.folder / "inner.m").write_text(
        'inner() new $etrap set $etrap="set $ecode="""" quit ""^B"""\n lock +(^A,^X(undefined)) quit 1\n')
    m, rival = gtm.mumps(), gtm.mumps()
    assert rival.run("lock +^B") == ""
    assert m.run("lock +(@$$^inner,^C):0 write $test") == "0"
    assert rival.run("lock  write $data(^B)") == "0"
    for take, free in ("lock +", "lock -"), ("zallocate ", "zdeallocate "):
        assert m.run(f"{take}^C {take}(@$$^inner)") == ""
        assert is_free(rival, "^A") and not is_free(rival, "^B")
        assert m.run(f"{free}(@$$^inner) write $data(^B)") == "0"
        assert is_free(rival, "^B") and not is_free(rival, "^C")
        assert m.run(f"{free}^C") == ""


def test_zdeallocate_of_a_name_in_larch_frees_no_local_one(make_directory):
    gtm = make_directory()
    m, rival = gtm.mumps(), gtm.mumps()
    m.run("zallocate ^TMP,^A,^B zdeallocate ^A")
    assert [is_free(rival, name) for name in ["^TMP", "^A", "^B"]] == [False, True, False]
    m.run("zdeallocate")
    assert is_free(rival, "(^TMP,^B)")


def test_random_programs_with_local_names_get_the_same_locks_as_on_a_local_file(twins):
    random, run_both = twins
    lines = (m_programs.lock_line(random) for _ in range(500))
    lines = (line.replace("^B", "^TMP").replace("^A(1)", "^TMP(1)") for line in lines)
    outcomes = [run_both(random.randrange(3), line) for line in lines]
    assert outcomes.count("0") > 30 and outcomes.count("1") > 30


def wait_twice(gtm, command):
    """Has a command wait for ^TMP and then for ^A. Returns it, and the holder of ^A."""
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^TMP")
    m.run("lock +^B")
    m.start(command)
    show = [gtm.environment["gtm_dist"] + "/lke", "show", "-wait", "-region=SCRATCH"]
    wait_for(lambda: b"Request" in subprocess.run(show, env=gtm.environment, cwd=gtm.folder,
                                                  capture_output=True).stderr)
    holder.run("lock +^A,-^TMP")
    return m, holder


@pytest.mark.parametrize("command", ["lock +", "zallocate "])
def test_a_lock_that_times_out_after_a_local_wait_keeps_no_name(gtm, command):
    m, holder = wait_twice(gtm, f"{command}(^TMP,^A,^C):5 write $test")
    assert m.result() == "0"
    assert is_free(holder, "(^TMP,^C)") and not is_free(holder, "^B")


# GT.M crashes, also on a local file, if a ZALLOCATE gets its last local name and must wait for another.
@pytest.mark.parametrize("command, ending", [
    ("zallocate (^TMP(1),^TMP(2),^A):4 write $test", "0"),
    ("zallocate (^UTILITY,^TMP(1),^A):4 write $test", "0"),
    ('set $ztimeout=4 zallocate (^UTILITY,^TMP(1),^A)', "ZTIMEOUT"),
    ('set $ztimeout=4 lock +(^TMP(1),^TMP(1),^A)', "ZTIMEOUT"),
    ('set $ztimeout=4 lock +(^TMP(1),^UTILITY,^A)', "ZTIMEOUT")])
def test_a_lock_that_fails_after_a_local_wait_keeps_just_what_it_had(gtm, command, ending):
    m, holder = wait_twice(gtm, "zallocate ^UTILITY " + command)
    assert ending in m.result()
    assert is_free(holder, "^TMP") and not is_free(holder, "^UTILITY")
    assert m.run("zdeallocate ^UTILITY lock +^TMP(1):0 write $test lock -^TMP(1)") == "1"
    assert is_free(holder, "(^TMP,^UTILITY)")


@pytest.mark.parametrize("timeout", ["", ":60"])
def test_a_lock_holds_no_local_name_while_it_waits_for_larch(cluster, gtm, timeout):
    (gtm.folder / "both.m").write_text(
        "both do try quit\nnext() quit $increment(n)\n"
        f'try lock +(^|"larch.gld"|A($$next),^TMP,^TMP){timeout} write n quit\n')
    m, holder = wait_twice(gtm, "do ^both")
    await_waiter(cluster, "^A")
    assert holder.run("lock +^TMP:5 write $test lock") == "1"
    assert m.result() == "1"
    m.run("lock -^TMP")
    assert not is_free(holder, "^TMP") and not is_free(holder, "^A(1)")
    m.run("lock -(^A(1),^TMP)")
    assert is_free(holder, "(^A,^TMP)")


def test_a_lock_that_raises_an_error_keeps_no_name_and_fails_no_later_lock(gtm):
    gtm.add_remote_region("Other")
    holder, m = gtm.mumps(), gtm.mumps()
    for busy, free in ("^A", "^Other"), ("^Other", "^A"):
        holder.run(f"lock {busy}")
        assert "ZTIMEOUT" in m.run('set $ztimeout=.2 lock +(^A,^Other,^TMP)')
        assert is_free(holder, f"({free},^TMP)")
        assert m.run("lock +^C:0 write $test") == "1"


def test_a_name_that_one_lock_gives_257_times_is_never_counted_once(make_directory):
    gtm = make_directory()
    assert "%LARCH-E-LIMIT" in gtm.mumps().run(f"lock +({','.join(['^A'] * 257)})")
    assert is_free(gtm.mumps(), "^A")


@pytest.mark.parametrize("others", ["^TMP,^TMP", '^|"copy.gld"|B'], ids=["local", "region"])
def test_a_name_may_be_given_256_times_and_no_more_beside_any_others(gtm, others):
    shutil.copy(gtm.folder / "larch.gld", gtm.folder / "copy.gld")
    m, rival = gtm.mumps(), gtm.mumps()
    same = ["^A(1)", '^A("1")', "^A(one)", '^|""|A(1)'] * 64
    assert "%LARCH-E-LIMIT" in m.run(f"set one=2/2 lock +({','.join(same)},^A(1),{others})")
    assert is_free(rival, "(^A,^B,^TMP)")
    assert m.run(f"lock +({','.join(same)},{others}) for i=1:1:255 lock -^A(1)") == ""
    assert not is_free(rival, "^A")
    m.run("lock -^A(1)")
    assert is_free(rival, "^A")


def test_a_lock_is_the_same_through_every_global_directory(gtm):
    shutil.copy(gtm.folder / "larch.gld", gtm.folder / "copy.gld")
    m, rival = gtm.mumps(), gtm.mumps()
    assert m.run('lock +^A,+^B,+^|"copy.gld"|B:0 write $test lock -^|"copy.gld"|A,-^B') == "1"
    assert is_free(rival, "^A") and not is_free(rival, "^B")
    m.run('set $zgbldir="copy.gld" lock -^B')
    assert is_free(rival, "^B")


def test_views_of_journals_and_buffers_lose_nothing(cluster, make_directory):
    gtm = make_directory()
    gtm.add_journaled_local_region("Local")
    m = gtm.mumps()
    assert m.run('view "zdefer" set ^A=1,^Local=2 view "JNLWAIT","ZFLUSH" set ^B=3 write ^A,^Local') == "12"
    m.halt()
    assert cluster.client("get", "^B") == "3"


@pytest.mark.parametrize("regions", ["", ':"*"', ':"DEFAULT"', ':"default,Scratch"'])
def test_a_view_of_files_passes_over_larch_even_before_the_first_reference(gtm, regions):
    for keyword in ["DBFLUSH", "DBSYNC", "EPOCH", "fl", "GVSRESET", "JNLERROR", "JNLFLUSH", "JNLWAIT",
                    "NOSTATSHARE", "POOLLIMIT", "STATSHARE"]:
        assert gtm.mumps().run(f'view "{keyword}"{regions} write "done"') == "done", keyword


def test_a_view_of_files_still_reaches_the_local_ones(gtm):
    m = gtm.mumps()
    assert m.run('view "POOLLIMIT":"DEFAULT,SCRATCH":64 write $view("POOLLIMIT","SCRATCH")') == "64"
    assert "NOREGION" in m.run('view "FLUSH":"DEFAULT,OTHER"')
    assert "local file" in m.run('write $view("YDIRTREE","A")')
    assert m.run('set ^TMP=1 write $length($view("YDIRTREE","TMP"))>0') == "1"


def test_call_outs_follow_the_global_directory(cluster, gtm, make_directory):
    training = make_directory()
    training.make_local()
    gtm.add_journaled_local_region("Local")
    m = gtm.mumps()
    m.run("set ^PAT=1")
    for line in ['set x=$&larch.merge("^PAT","^Local")', 'set x=$&larch.walk("^Local(1)",.walk)',
                 'set x=$&larch.merge("^%YA","^PAT")',
                 f'set $zgbldir="{training.folder}/larch.gld" do &larch.begin(),&larch.kill("^PAT") {COMMIT}',
                 'set x=$&larch.share("^PAT",0,.granted)']:
        assert "is not in Larch" in failure(m, line), line
    assert m.run('set $zgbldir="",x=$&larch.merge("^COPY","^PAT") write ^COPY') == "1"


def test_a_call_out_that_fails_raises_an_error_after_do_too(gtm):
    m = gtm.mumps()
    assert "inside" in failure(m, 'do &larch.merge("^A(1)","^A")')
    assert "starts with begin" in failure(m, "do &larch.commit(.applied)")
    assert "timeout" in failure(m, 'do &larch.share("^A","soon",.granted)')
    assert m.run('do &larch.begin(),&larch.set("^A",1),&larch.commit(.applied) write applied,^A') == "11"


@pytest.mark.parametrize("closed", [">&-", ">&- 2>&-", "<&- >&- 2>&-"])
def test_a_program_runs_with_its_standard_files_closed(cluster, gtm, closed):
    (gtm.folder / "batch.m").write_text("batch for i=1:1:20 set ^DONE=i write i,!\n")
    subprocess.run(f'exec "$gtm_dist/mumps" -run batch {closed}', shell=True, env=gtm.environment,
                   cwd=gtm.folder, check=True, timeout=60)
    assert cluster.client("get", "^DONE") == "20"


def test_a_program_that_forks_before_it_calls_in_is_served(cluster, gtm):
    (gtm.folder / "save.m").write_text("save if $increment(^N) quit\n")
    test_gtm_library.call_in(gtm, "int child = fork(), status = 0; if (child) wait(&status);")
    assert cluster.client("get", "^N") == "2"


def test_a_socket_is_passed_to_a_job_by_its_number(gtm):
    (gtm.folder / "worker.m").write_text(
        'worker(parent) open "c":connect="door:LOCAL":60:"socket" use "c"\n'
        " write /accept(.handles,parent,60) set ^GOT=$test\n")
    m = gtm.mumps()
    assert m.run('open "door":listen="door:LOCAL"::"socket" job ^worker($job)'
                 ' open "gift":(listen="gift:LOCAL":attach="x")::"socket" use "gift":detach="x"'
                 ' use "door" write /wait(60) use "door":socket=$piece($key,"|",2)'
                 ' set $etrap="use $principal "_$etrap'
                 ' write /pass($zjob,60,"x") use $principal write $test') == "1"
    wait_for(lambda: m.run("write $get(^GOT)") == "1")


@pytest.mark.parametrize("listing", ["zwrite row", "zwrite ^ROW", 'zshow "v"'])
def test_a_terminal_that_is_lost_in_a_listing_raises_an_error(cluster, gtm, listing):
    if os.path.exists(gtm.environment["gtm_dist"] + "/yottadb"):
        pytest.skip("YottaDB by itself ends the process")
    (gtm.folder / "list.m").write_text(
        'list set $etrap="goto off" for i=1:1:2000 set row(i)=$justify(i,200)\n'
        f" merge ^ROW=row {listing}\n quit\n"
        'off set ^OFF=$piece($zstatus,",",3) zhalt 9\n')
    gtm.tool("mumps", "list.m")
    user, terminal = os.openpty()
    with subprocess.Popen([gtm.environment["gtm_dist"] + "/mumps", "-run", "list"], cwd=gtm.folder,
                          env={**gtm.environment, "TERM": "dumb"}, stdin=terminal, stdout=terminal) as m:
        os.close(terminal)
        os.read(user, 1)
        os.close(user)
    assert m.returncode == 9 and "TERM" in cluster.client("get", "^OFF")
