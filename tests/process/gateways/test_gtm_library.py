"""Unmodified GT.M processes, with Larch's session inside each."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, larch, wait_for
from gtm import NO_AGENT
from test_gtm_basics import many_names

ALIVE = 'write $zgetjpi({},"ISPROCALIVE")'
ICU = max(Path("/usr/lib").glob("*/libicuio.so.*.*")).name.removeprefix("libicuio.so.")
UTF8 = {"gtm_chset": "UTF-8", "LC_ALL": "C.utf8", "gtm_icu_version": ICU}


def await_waiter(cluster, name):
    wait_for(lambda: len(cluster.listing("locks", name)) == 2)


def test_a_timed_lock_waits_its_time_or_until_its_holder_halts(gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^PAT(7)")
    assert waiter.run('set t=$zut lock +^PAT(7,"ORD"):.25 write $test,$zut-t>240000') == "01"
    waiter.start("lock +^PAT:8 write $test")
    assert not waiter.finished(within=0.3)
    holder.halt()
    assert waiter.result() == "1"


def test_locks_with_tiny_timeouts_exclude_each_other_and_raise_no_error(gtm):
    workers = [gtm.mumps() for _ in range(6)]
    for worker in workers:
        worker.start("set n=0 for  lock +^Q:.001 if  set ^N=$get(^N)+1,n=n+1 lock -^Q quit:n=40")
    assert [worker.result() for worker in workers] == [""] * 6
    assert workers[0].run("lock +^Q:0 write $test,^N") == "1240"


def test_a_lock_that_waits_for_a_local_name_holds_nothing_meanwhile_and_keeps_its_timeout(mixed):
    holder, waiter = mixed.mumps(), mixed.mumps()
    holder.run("lock +^TMP")
    waiter.start("lock +(^A,^TMP):4 write $test")
    assert not waiter.finished(within=0.3)
    assert holder.run("lock +^A:3 write $test lock -^TMP") == "1"
    assert waiter.result() == "0"
    holder.run("lock")
    assert waiter.run("lock +(^A,^TMP):0 write $test") == "1"


def test_an_interrupt_never_lets_a_waiting_lock_through(cluster, gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    waiter.run('set $zinterrupt="set interrupts=$get(interrupts)+1"')
    waiter.start('lock +^A write "granted"')
    await_waiter(cluster, "^A")
    waiter.process.send_signal(signal.SIGUSR1)
    assert not waiter.finished(within=1)
    holder.run("lock")
    assert waiter.result() == "granted"
    assert waiter.run("write interrupts") == "1"
    assert holder.run("lock +^A:0 write $test") == "0"


@pytest.mark.parametrize("failing", ['set $ztimeout=.1 lock +^A:1', 'lock +(^B,^|"foreign.gld"|C):1',
                                     f"lock +({many_names(1025)}):1"],
                         ids=["cancelled", "invalid", "limit"])
def test_a_timed_lock_that_fails_leaves_no_timer_to_end_a_later_wait(gtm, failing):
    gtm.environment["gtmgbldir"], own = "foreign.gld", gtm.environment["gtmgbldir"]
    gtm.add_remote_region("C", "/foreign.dat")
    gtm.environment["gtmgbldir"] = own
    holder, locker, reader = gtm.mumps(), gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    for process, wait in (locker, 'lock +^A write "granted"'), (reader, "read word write word"):
        assert process.run(failing).startswith("error")
        process.start(wait)
    assert not locker.finished(2) and not reader.finished(0)
    holder.run("lock")
    assert (locker.result(), reader.run("typed")) == ("granted", "typed")


def test_a_list_of_256_names_is_never_taken_for_its_first_few(gtm):
    # GT.M sends it with the last reply's length, and whatever byte lay in its pool of strings as the count.
    names = ",".join(f"^N{number:03}" for number in range(256))
    m = gtm.mumps()
    for count in 2, 9, 49:
        m.run(f'set ^V=$justify("",{1 + 11 * count}),^Litter=$translate($justify("",9000)," ",$c({count}))')
        assert "%LARCH-E-INVALID" in m.run(f"set ^Litter=^Litter,x=^V lock +({names}):1 write $test")
        assert m.run("lock +^N255:0 write $test") == "1"


def test_a_query_reaches_the_longest_value_under_a_long_key(gtm):
    m = gtm.mumps()
    assert m.run('set key=$justify("",1000),value=$justify("end",32767),^A(key)=value') == ""
    assert m.run("merge copy=^A write copy(key)=value,$query(^A)=$name(^A(key))") == "11"


@contextlib.contextmanager
def on_terminal(gtm, routine):
    keyboard, terminal = os.openpty()
    with subprocess.Popen([gtm.environment["gtm_dist"] + "/mumps", "-run", routine], cwd=gtm.folder,
                          env={**gtm.environment, "TERM": "dumb"},
                          stdin=terminal, stdout=terminal) as process:
        try:
            yield process
        finally:
            process.terminate()
    os.close(keyboard)
    os.close(terminal)


def test_ctrl_c_ends_a_lock_wait_and_does_not_let_it_through(cluster, gtm):
    gtm.mumps().run("lock +^A")
    (gtm.folder / "wait.m").write_text('wait set $etrap="write $zstatus,! halt" lock +^A set ^A=1\n')
    with on_terminal(gtm, "wait") as waiter:
        await_waiter(cluster, "^A")
        waiter.send_signal(signal.SIGINT)
        wait_for(lambda: len(cluster.listing("locks", "^A")) == 1)
    assert cluster.client("data", "^A") == "0"


def call_in(gtm, first=""):
    """Runs a C program that does `first`, and then calls ^save."""
    (gtm.folder / "host.c").write_text(
        'int gtm_ci(const char*, ...), gtm_exit(void), fork(void), wait(int*);\n'
        'void pthread_exit(void*);\n'
        f'int main(void) {{ {first} return gtm_ci("save") || gtm_exit(); }}\n')
    (gtm.folder / "host.ci").write_text("save: void ^save()\n")
    dist = gtm.environment["gtm_dist"]
    subprocess.check_call(["cc", "host.c", f"-L{dist}", f"-Wl,-rpath,{dist}", "-lgtmshr"], cwd=gtm.folder)
    subprocess.run(["./a.out"], cwd=gtm.folder, env={**gtm.environment, "GTMCI": "host.ci"}, check=True,
                   timeout=120)


@pytest.mark.parametrize("first", ["", 'gtm_ci("save"); pthread_exit(0);'], ids=["return", "last_thread"])
def test_a_program_that_calls_in_to_m_is_served_too(cluster, gtm, first):
    (gtm.folder / "save.m").write_text("save lock +^A set ^A=$length($job) quit\n")
    call_in(gtm, first)
    assert cluster.client("get", "^A") == "8"
    assert not cluster.listing("locks")


LATE_HOST = """
import ctypes, mmap, os, sys
# There is room for the engine, and none near it for the library.
room, wall = mmap.mmap(-1, 7 << 20), mmap.mmap(-1, 4 << 30, mmap.MAP_PRIVATE, 0)
room.close()
engine = ctypes.CDLL(os.environ["gtm_dist"] + "/libgtmshr.so", int(sys.argv[1]))
sys.exit(engine.gtm_init() or engine.gtm_ci(b"save") or engine.gtm_exit())
"""


@pytest.mark.parametrize("mode", [os.RTLD_GLOBAL, os.RTLD_LOCAL | os.RTLD_DEEPBIND], ids=["global", "deep"])
def test_so_is_one_that_loads_the_engine_later(cluster, gtm, mode):
    (gtm.folder / "save.m").write_text("save lock +^A set ^A=$length($job) quit\n")
    (gtm.folder / "host.ci").write_text("save: void ^save()\n")
    subprocess.run([sys.executable, "-c", LATE_HOST, str(mode)], cwd=gtm.folder, check=True, timeout=60,
                   env={**gtm.environment, "GTMCI": "host.ci"})
    assert cluster.client("get", "^A") == "8"
    assert not cluster.listing("locks")


def test_a_storm_of_interrupts_changes_no_answer(gtm):
    m = gtm.mumps()
    m.run('set $zinterrupt="set interrupts=$increment(^I)",interrupts=0,^A=0')
    m.start("for n=1:1 set ^A=n for i=1:1:200 write:^A'=n \"wrong\" if interrupts>200 goto done^done")
    (gtm.folder / "done.m").write_text('done write "done" quit\n')
    while not m.finished(within=0.001):
        m.process.send_signal(signal.SIGUSR1)
    assert m.result() == "done"


def test_a_process_that_is_stopped_by_mupip_in_a_lock_wait_frees_its_locks_at_once(cluster, gtm, capfd):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^A")
    waiter.start("lock +^B,+^A")
    await_waiter(cluster, "^A")
    waiter.process.terminate()
    waiter.process.wait(60)
    assert holder.run("lock +^B:0 write $test") == "1"
    assert len(cluster.listing("locks", "^A")) == 1
    assert "%GTM-E-" not in capfd.readouterr().err


def test_two_machines_with_the_same_process_id_have_different_jobs(make_directory):
    contain = ["unshare", "--user", "--map-current-user", "--pid", "--fork", "--kill-child"]
    first, second = (make_directory(agent=agent).mumps(through=contain) for agent in (0, 1))
    first.run('set ^XUTL("XQ",$job,"DUZ")="first"')
    second.run('set ^XUTL("XQ",$job,"DUZ")="second"')
    assert first.run('write ^XUTL("XQ",$job,"DUZ")') == "first"
    job = first.run("write $job")
    assert second.run(ALIVE.format(job)) == "1"
    assert second.run(f"write $zsigproc({job},0)") == "0"
    first.halt()
    assert second.run(ALIVE.format(job)) == "0"


def test_job_starts_a_process_whose_number_its_parent_knows(gtm):
    (gtm.folder / "child.m").write_text(
        'child(parent) set $zinterrupt="set ^POKED=$job"\n'
        ' set ^CHILD(parent)=$job_$zgetjpi(parent,"ISPROCALIVE")\n'
        " lock +^GATE\n quit\n"
        "brief quit\n")
    m = gtm.mumps()
    child = m.run("lock +^GATE job child^child($job) write $zjob")
    assert len(child) == 8 and m.run(ALIVE.format("$zjob")) == "1"
    wait_for(lambda: m.run("write $get(^CHILD($job))") == child + "1")
    assert m.run("write $&larch.pid($job),\" \",$&larch.pid($zjob)>0") == f"{m.process.pid} 1"
    assert m.run("write $zsigproc($zjob,10) lock") == "0"
    wait_for(lambda: m.run(ALIVE.format("$zjob")) == "0")
    assert m.run("write ^POKED") == child
    assert m.run("for i=1:1:10 job brief^child write $length($zjob)") == "8" * 10
    assert "JOBFAIL" in m.run('job brief^child:(default="/absent")')
    assert m.run(ALIVE.format("$job") + ",$zgetjpi(1,\"ISPROCALIVE\")") == "11"


def test_children_get_neither_the_session_nor_its_descriptors(gtm):
    m, rival = gtm.mumps(), gtm.mumps()
    m.run("lock +^A set ^A=1")
    m.run('zsystem "ls -l /proc/$$/fd >held; grep -c larch-gtm /proc/$$/maps >loaded"')
    m.run('zsystem "grep SigBlk /proc/self/status >mask"')
    held = (gtm.folder / "held").read_text()
    assert not any(ours in held for ours in ["anon_inode", "memfd", "jobs"]), held
    assert held.count("socket:") <= 1, held  # GT.M's own, which is connected to nothing.
    assert (gtm.folder / "loaded").read_text() == "0\n"
    assert int((gtm.folder / "mask").read_text().split()[1], 16) == 0
    m.run('open "p":(command="echo 1234")::"pipe" use "p" read x#4 close "p" use $principal')
    assert m.run("write x") == "1234"
    assert m.run("set ^A=2 write ^A") == "2"
    assert rival.run("lock +^A:0 write $test") == "0"


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_an_agents_restart_costs_only_a_delay(cluster, make_directory, end):
    counter, rival = make_directory().mumps(), make_directory(agent=1).mumps()
    counter.run("lock +^COUNT")
    counter.start('for i=1:1 set n=$increment(^COUNT) write:n\'=i "wrong" if n\'=i!$data(^STOP) write i quit')
    for _ in range(3):
        before = int(rival.run("write +$get(^COUNT)"))
        wait_for(lambda: int(rival.run("write +$get(^COUNT)")) > before + 20)
        getattr(cluster.agents[0], end)()
        cluster.agents[0].start()
    rival.run("set ^STOP=1")
    assert counter.result() == rival.run("write ^COUNT")
    assert rival.run("lock +^COUNT:0 write $test") == "0"
    assert counter.run("set ^A=1 lock") == ""


def test_a_process_waits_for_an_absent_agent(cluster, gtm):
    cluster.agents[0].stop()
    m = gtm.mumps()
    m.start("write $data(^A)")
    assert not m.finished(within=0.5)
    cluster.agents[0].start()
    assert m.result() == "0"


def test_another_machines_write_is_seen_at_once_by_a_reader_with_a_copy(make_directory):
    reader, writer = make_directory().mumps(), make_directory(agent=1).mumps()
    for value in range(30):
        writer.run(f"set ^DD(1,{value})={value}")
        assert reader.run('for i=1:1:50 write ^DD(1,$order(^DD(1,""),-1))') == f"{value}" * 50


READ_DICTIONARY = 'for n=1:1:{} for i=1:1:2000 set x=^DD(i,0),x=$order(^DD(i))'


@pytest.fixture
def dictionary(cluster):
    nodes = "".join(f'^DD({n},0)="{"x" * 1500}"\n' for n in range(1, 2001))
    cluster.client("load", "-", input=nodes, agent=1)
    return len(nodes)


def test_cached_reads_make_no_system_call(gtm, dictionary):
    m = gtm.mumps(through=["strace", "-o", "calls"])
    assert m.run(READ_DICTIONARY.format(100)) == ""
    m.halt()
    assert len((gtm.folder / "calls").read_text().splitlines()) < 400_000 / 10


def test_no_process_keeps_a_dictionary_of_its_own(gtm, dictionary):
    def private_bytes(m):
        status = Path(f"/proc/{m.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) * 1024

    for m in (gtm.mumps(), gtm.mumps()):
        m.run('for i=1:1:2000 set x=^DD(1,0)')
        before = private_bytes(m)
        assert m.run(READ_DICTIONARY.format(10)) == ""
        assert private_bytes(m) - before < dictionary / 2


def test_another_database_is_refused(gtm):
    gtm.add_remote_region("Other", file="/second.dat")
    m = gtm.mumps()
    assert "/second.dat" in m.run("set ^Other=1")
    assert m.run("set ^A=1") == ""


@pytest.mark.parametrize("subfolder", ["", "utf8"])
def test_utf8_mode(cluster, gtm, make_directory, subfolder):
    m = make_directory(**UTF8, gtm_dist=os.path.join(gtm.environment["gtm_dist"], subfolder)).mumps()
    assert m.run('set ^A($char(955))=$char(8364) write $length(^A($char(955))),$$FUNC^%DH(255,2)') == "1FF"
    assert cluster.client("get", '^A("λ")') == "€"


@pytest.mark.parametrize("variable, value, complaint", [
    ("larch_gtm_layout", "0badc0de 1 2 3 4 8 16", "run that again"),
    ("larch_gtm_library", "/absent.so", "/absent.so"),
    ("LD_PRELOAD", "", "NETDBOPNERR")])
def test_a_broken_environment_fails_clearly(gtm, variable, value, complaint):
    failed = subprocess.run([gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD", "set ^A=1"],
                            env={**gtm.environment, variable: value}, capture_output=True, text=True)
    assert failed.returncode != 0 and complaint in failed.stdout + failed.stderr


def test_gtm_env_needs_an_agent_and_its_library(folder):
    for options in [[], ["--agent", ""]]:
        assert larch("gtm-env", *options, folder / "gtm", check=False).returncode != 0
    alone = shutil.copy(LARCH, folder)
    refused = larch("gtm-env", *NO_AGENT, folder / "gtm", program=alone, check=False)
    assert "liblarch-gtm.so" in refused.stderr
