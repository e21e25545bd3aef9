"""Runs beside what no rewind covers: a call-out's own activity, and files that others change."""

import re
import subprocess

import pytest

from agent_faults import outage
from cluster import wait_for

CALL_OUTS = r'''
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>
#include "gtmxc_types.h"
static volatile long *in_engine, in_library, must_stop;
static pthread_t other;
static char* page;
static sigset_t all;
static void count(int signal) { ++*in_engine; ++in_library; }
static void allow(int signal) { mprotect(page, 1, PROT_WRITE); }
static void* work(void* unused) {
  for (; !must_stop; usleep(100)) {
    count(0);
    if (page) mprotect(page, 1, PROT_NONE), *(volatile char*)page = 1;
  }
  return 0;
}
long prepare(int n) { return *(in_engine = gtm_malloc(8)) = 0; }
long thread(int n) { return pthread_create(&other, 0, work, 0); }
long faulting(int n) { /* As Java's threads do. */
  page = mmap(0, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, allow);
  return thread(n);
}
long handler(int n) {
  signal(SIGPROF, count);
  return setitimer(ITIMER_PROF, &(struct itimerval){{0, 500}, {0, 500}}, 0);
}
long pin(int n) { return mlock(gtm_malloc(1 << 15), 1 << 15); }
long mask(int n) {
  sigfillset(&all);
  return sigprocmask(SIG_BLOCK, &all, 0);
}
long timer(int n) { return gtm_start_timer(7, 20, count, 0, 0), 0; }
long table(int n, typeof(gtm_start_timer)* start) { return start(7, 20, count, 0, 0), 0; }
long rang(int n) { return in_library; }
long lost(int n) {
  must_stop = 1;
  if (other) pthread_join(other, 0);
  signal(SIGPROF, SIG_IGN);
  signal(SIGSEGV, SIG_DFL);
  sigprocmask(SIG_UNBLOCK, &all, 0);
  return in_library - *in_engine;
}
'''


@pytest.fixture
def runs(make_directory, folder):
    return make_directory(LARCH_RUN_LOG=str(folder / "log"), gtm_linktmpdir=str(folder))


@pytest.fixture
def other(make_directory):
    return make_directory(agent=1).mumps()


@pytest.fixture
def m(runs, other):
    """It has the call-outs, and will find ^L taken."""
    subprocess.run(["cc", "-xc", "-", "-shared", "-fPIC", "-o", "c.so", "-I", runs.environment["gtm_dist"]],
                   input=CALL_OUTS, text=True, cwd=runs.folder, check=True)
    (runs.folder / "c.xc").write_text("./c.so\n" + "".join(
        f"{name}: gtm_long_t {name}({more and 'I:gtm_pointertofunc_t'}) : SIGSAFE\n"
        for name, more in re.findall(r"(?m)^long (\w+)\(int n(,?)", CALL_OUTS)))
    runs.environment["GTMXC_c"] = "c.xc"
    other.run("lock +^L")
    return runs.mumps()


@pytest.mark.parametrize("start", ["timer()", "table(2)"])
def test_a_call_outs_timer_rings_once_though_the_engine_finds_it_overdue_in_a_refused_try(m, start):
    m.run('set ^A=$&c.prepare(),spin="set t=$zut for  quit:$zut-t>5E4"')
    m.run(f'set x=$&c.{start},^A=1,$ztimeout=".01:set $ecode=""""" '
          "tstart () xecute spin set $ztimeout=-1 lock +^L:0 tcommit")
    assert m.run("hang .1 write $&c.rang()") == "1"


@pytest.mark.parametrize("act", ["thread", "faulting", "handler", "pin", "mask"])
def test_what_a_call_out_leaves_behind_works_as_with_awaited_calls(m, folder, act):
    assert m.run(f"set ^A=0 write $&c.prepare(),$&c.{act}()") == "00"
    assert m.run('for i=1:1:50 set ^A=i hang 0 lock +^L(i):0 xecute:i<9&$test "for  set x=1"') == ""
    assert m.run("write $&c.lost(),^A,$data(x)") == "0500"
    (folder / "log").write_text("")
    wait_for(lambda: m.run("set ^A=0") == "" and "applied" in (folder / "log").read_text())


@pytest.mark.parametrize("look, relinks",
                         [("$$^part", False), ('$piece($text(+1^part)," ",3)', False), ("$$^part", True)])
def test_a_locks_holder_reads_a_routine_as_the_last_one_left_it(cluster, runs, other, look, relinks):
    def install(version):
        (runs.folder / "part.m").write_text(f"part() quit {version}\n")
        runs.tool("mumps", "part.m")

    if relinks:
        runs.environment["gtmroutines"] = ".*"
    install(1)
    m, installer = runs.mumps(), runs.mumps()
    m.run(f"set ^A={look if relinks else 0}")
    installer.run("")
    other.run("lock +^L")
    with outage(cluster):
        m.start(f"set ^A=1 lock +^L write {look}")
        assert not m.finished(within=0.5)
        install(2)
        assert installer.run('zrupdate "part.o"') == ""
        other.run("lock -^L")
    assert m.result() == "2"


# Each has a line that prepares, and one whose run is refused, since ^L is taken.
MIRRORS = {
    "merge": ("set x(1)=1,x(2)=2", "merge ^M=x lock +^L:0", "write ^M(1),^M(2)"),
    "failed merge": ('set x(1)=1,x(2,"")=2 merge ^M=x', "lock +^L:0 set ^A=1", "write ^A,$data(^M)"),
    "lock's argument": ("", "lock +(^A,^B($$step^part))", 'zshow "L":z write $order(z("L",""),-1)'),
    "nested lock": ("", "lock +(^A,^B($$step^part,$$probe^part))", "write $test"),
    "holds": ("lock +^A", "lock +^L:0 lock:$test -^A", "lock -^A lock +^B"),
    "scratch": ("set ^TMP($job)=1", "lock +^L:0 kill:$test ^TMP($job)", "write ^TMP($job)"),
}


@pytest.mark.parametrize("lines", MIRRORS.values(), ids=MIRRORS)
def test_what_the_library_knows_of_the_engine_goes_back_with_it(gtm, runs, other, lines):
    def play(directory):
        (directory.folder / "part.m").write_text("step() set ^S=1 quit 1\nprobe() lock +^L:0 quit 2\n")
        directory.tool("mumps", "part.m")
        m = directory.mumps()
        m.run("kill ^A,^M")
        seen = [*map(m.run, lines), other.run("for g=\"^A\",\"^B\" lock +@g:0 write $test lock -@g")]
        m.halt()
        return seen

    other.run("lock +^L")
    runs.environment["LARCH_DRILL"] = "rewinds=1,ways=end"
    assert play(runs) == play(gtm)
