"""Rewinding an M process, with no cluster. src/gtm/library/rewind/proof.cpp explains the keywords."""

import os
import pty
import re
import resource
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from cluster import LARCH
from gtm import NO_AGENT, Directory
from test_gtm_library import UTF8

CALL_OUTS = r'''
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
#include "gtmxc_types.h"
static int calls, go[2];
long count(int n) { return ++calls; }
long back(int n) { gtm_ci("inner"); return ++calls; }
static char* cell;
void put(int n, long value) { if (!cell) cell = gtm_malloc(1 << 16); cell[1 << 15] = value; }
void split(int n) { char c; if (!pipe(go) && !fork()) _exit(read(go[0], &c, 1) ? cell[1 << 15] : 0); }
long join(int n) { int status; return write(go[1], "", 1) && wait(&status) ? WEXITSTATUS(status) : -1; }

typedef struct { unsigned length, type; char* text; } text;
int gtm_ac_xform_1(text* in, int level, text* out, int* length) {
  if (in->length == 5 && !memcmp(in->text, "count", 5)) ++calls;
  memcpy(out->text, in->text, *length = in->length);
  return 0;
}
int gtm_ac_xback_1(text* in, int level, text* out, int* length) { return gtm_ac_xform_1(in, 0, out, length); }
int gtm_ac_version(void) { return 1; }
int gtm_ac_verify(unsigned char type, unsigned char version) { return 0; }
'''
CALL_OUT_TABLE = '''./c.so
count: gtm_long_t count()
back: gtm_long_t back()
put: void put(I:gtm_long_t)
split: void split()
join: gtm_long_t join()
'''


class Engine:
    def __init__(self, folder, **variables):
        self.folder = folder / "gtm"
        self.directory = Directory(LARCH, NO_AGENT, self.folder, variables)
        self.environment = {**self.directory.environment,
                            "larch_gtm_proof": self.directory.environment["larch_gtm_layout"]}
        del self.directory.environment["LD_PRELOAD"]  # Its tools would wait for a cluster.
        self.command = [self.environment["gtm_dist"] + "/mumps", "-run", "main"]
        self.patience = 70

    def add(self, name, code):
        (self.folder / f"{name}.m").write_text(f"{name}{code}\n")
        self.directory.tool("mumps", f"{name}.m")

    def add_call_outs(self):
        subprocess.run(["cc", "-xc", "-", "-shared", "-fPIC", "-o", "c.so",
                        "-I", self.environment["gtm_dist"]], input=CALL_OUTS, text=True,
                       cwd=self.folder, check=True)
        (self.folder / "c.xc").write_text(CALL_OUT_TABLE)
        (self.folder / "c.ci").write_text("inner: void inner^main()\n")
        self.environment.update(GTMXC_c="c.xc", GTMCI="c.ci", gtm_collate_1="./c.so")

    def run(self, code, given="", **options):
        self.add("main", code)
        return subprocess.run(self.command, env=self.environment, cwd=self.folder, input=given, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=self.patience,
                              **options).stdout.strip()


@pytest.fixture
def m(folder):
    return Engine(folder)


# Each step is first done wrongly, and rewound from its end or from a random instant.
WORKOUT = '''
 set drill=$ztrnlnm("larch_gtm_proof")'="",n=0
 if $zchset'="M",$zconvert("a","UTF-8","UTF-16")  ; Opening a converter is a barrier.
 for step="pool","alias","code","link","trap","text","large" for round=1:1:12 do
 . set r=round
 . if drill,$view("#start",9)<3 set r=$random(12)+1,i=$view("#deadline",2**$random(12)) do @step hang 0
 . do @step
 . if drill,$view("#drop")<3 write "the step was cut short by ",$view("#told"),!
 . if drill,$view("#start",9)<5 set r=$random(12)+1,i=$view("#deadline",2**$random(12)) do @step hang 0
 . if drill,$view("#drop")<5 write "the step was cut short by ",$view("#told"),!
 . write step," ",n," ",$$hash("a"),$ecode," ",$stack(-1),!
 quit
hash(v) new h set h=0
 for  set v=$query(@v) quit:v=""  set h=h*31+$zlength(v)+$zlength(@v)+$zascii(@v,$zlength(@v))#999999937
 quit h
pool for i=1:1:600 set a(i*r#900)=$justify(n_i,i*r#700) kill:i#7=0 a(i*3#900)
 view:r#3=0 "STP_GCOL" view:r#4=0 "LV_GCOL","LV_REHASH"
 quit
alias for i=1:1:60 set a(i,r)=n,*b=a,*c(i*r#37)=b,b("b",i)=r kill:i#5=0 *c(i),*b
 set n=n+$view("LV_REF","a") quit
code for i=1:1:300 xecute "set n=n+"_(i*r)_"#99991" set x="v"_(i#40),@x@(i)=n,n=n+(i?@("1."_(r#3+1)_"N"))
 quit
link xecute "set n=n+$$^part"_r_"+$length($text(+1^part"_r_"))" zlink "part"_(r\\2+1)_".o" quit
trap new $etrap,$estack set $etrap="set n=n+r quit:$estack  set $ecode=""""" do fail quit
fail xecute $select(r#2:"set x=1/0",1:"set x=none(r)") quit
text for i=1:1:200 set x=$zconvert($char(200+(i*r#50),97+r),$extract("UL",i#2+1)),n=n+$ascii(x)+(x?.L)
 quit:$zchset="M"
 for i=1:1:200 set a(i)=$zconvert($zconvert($char(900+i,2E4+r),"UTF-8","UTF-16"),"UTF-16","UTF-8")
 quit
large for i=1:1:r*4 set a(i)=$justify(n,r*20000)
 kill:r#3=0 a view "STP_GCOL"
 quit
'''


@pytest.mark.parametrize("variables", [{}, {"larch_gtm_check_image": "1"}, UTF8],
                         ids=["M", "checked", "UTF-8"])
@pytest.mark.parametrize("way", ["", "compared"], ids=["quickest", "compared"])
def test_a_program_that_is_rewound_at_any_instant_does_as_one_that_never_is(folder, way, variables):
    m = Engine(folder, larch_gtm_image=way, **variables)
    for number in range(1, 13):
        m.add(f"part{number}", f"() quit {number}")
    rewound = m.run(WORKOUT)
    del m.environment["LD_PRELOAD"], m.environment["larch_gtm_proof"]
    assert rewound == m.run(WORKOUT)
    assert rewound.count("\n") == 7 * 12 - 1


ACTS = ['write "seen",! hang 0', 'write $justify("seen",99999),!', "read x", "read *x", "hang 1000", "halt",
        "zhalt 3", "zgoto 0", "set x=1/0", "break", "do deep", 'open "made":newversion', "job make^main",
        'zsystem "touch made"', 'set $zdirectory="/"', 'if $zjobexam("made")', 'zshow "*" hang 0',
        "do ^uncompiled", 'open "p":command="touch made"::"pipe"', "if $zsigproc($job,9)",
        'zcompile "uncompiled.m"', 'set x=$view("#deadline",500) for  set x=1',
        'set x=$justify(1,1E6),y=$view("#deadline",500) for  set y=1_x']


def no_act_that_is_undone_can_be_seen(m):
    (m.folder / "uncompiled.m").write_text("uncompiled quit\n")
    acts = "".join(f"\n ;{act}" for act in ACTS)
    assert m.run(f'''
 set home=$zdirectory
 for i=1:1:{len(ACTS)} xecute:'$view("#start",1) $piece($text(acts+i),";",2) write $view("#drop")
 read x write !,x,home=$zdirectory quit
deep do deep quit
make open "made":newversion quit
acts{acts}''', given="input\n") == "1" * len(ACTS) + "\ninput1"
    assert not [file for trace in ["made*", "*.mj?", "uncompiled.o"] for file in m.folder.glob(trace)]


def compiled_code_is_restored(m):
    assert m.run('''
 set n=0 for i=1:1:200 xecute "set n=n+"_i
 if '$view("#start",0) xecute "for i=1:1:900 xecute ""kill x(""_i_""),y,z""" if $view("#back")
 for i=200:-1:1 xecute "set n=n+"_i
 write n''') == "40200"


def a_last_quit_is_undone(m):
    assert m.run(' quit:\'$view("#start",1)  write $view("#told")') == "quit"


def a_rewind_never_leaves_libcs_locks_held(m):
    assert m.run('''
 for i=1:1:300 if '$view("#start",1),$view("#deadline",100)<9 for  set x=$horolog
 write $view("#drop"),$horolog>0''') == "11"


def a_timer_goes_back_with_the_program(m):
    assert m.run('''
 set rang=0,$ztimeout=".3:set rang=rang+1,$ecode="""""
 if '$view("#start",9) set $ztimeout=-1 if $view("#back")
 set i=$view("#drop") for i=1:1:100 quit:rang  hang .05
 write rang
 if '$view("#start",1) set $ztimeout=".01:set rang=9" for  set i=1
 set i=$view("#drop") hang .1
 write rang,$view("#told")["SIGALRM"
 set i=$view("#start",0),$ztimeout=".01:set rang=2,$ecode="""""
 for  quit:rang=2  do
 . set i=1
 write rang''') == "1112"


def each_interrupt_is_served_once(m):
    m.add("main", '''
 set $zinterrupt="set served=served+1",served=0
 for round=1:1:30 do
 . write served,! set i=$view("#start",2)
 . for  quit:served=round  do
 . . set i=1
 . set i=$view("#drop")
 hang .1 write served,!''')
    with subprocess.Popen(m.command, env=m.environment, cwd=m.folder, stdout=subprocess.PIPE,
                          text=True) as process:
        killer = threading.Timer(m.patience, process.kill)
        killer.daemon = True
        killer.start()
        for served in range(30):
            assert process.stdout.readline() == f"{served}\n"
            time.sleep(served % 4 / 1000)
            process.send_signal(signal.SIGUSR1)
        assert process.stdout.read() == "30\n"


def a_retry_draws_the_same_random_numbers(m):
    assert m.run('''
 set i=$random(2),same=0
 for i=1:1:40 do
 . if '$view("#start",1) xecute $select($random(2):"hang 0",1:"read x")
 . set same=same+($random(2)=($view("#told")="hang"))
 write same''') == "40"


def a_rewind_closes_the_routine_that_it_was_reading(m):
    m.add("long", " quit" + "\n set x=1" * 3000)
    before, after = m.run('''
 do count
 for i=1:1:400 if '$view("#start",1),$view("#deadline",i)<9 for  zlink "long.o" set x=$text(+9^long)
 set i=$view("#drop")
count zsystem "ls -l /proc/"_$job_"/fd | grep -c long" quit''').split()
    assert before == after


def no_checkpoint_is_taken_beneath_a_call_out(m):
    m.add_call_outs()
    assert m.run('''
 if '$view("#start",1),$&c.count()
 write $view("#told"),$&c.count()," ",$&c.back()," ",why,$view("#why") quit
inner set why=$view("#why") quit''') == "call_out1 2 a call-out has called in to M"


def a_plugins_code_is_a_barrier(m):
    m.add_call_outs()
    assert m.run('''
 if '$$set^%LCLCOL(1) quit
 set x("first")=1 set:'$view("#start",1) x("count")=1 write $view("#told"),$&c.count()''') == "plugin1"


def a_child_never_sees_its_parents_later_memory(m):
    m.add_call_outs()
    assert m.run('''
 for value=1:1:3 do
 . do &c.put(value) for i=1:1:40 set x=$view("#start",0)
 . do &c.split,&c.put(9) set x=$view("#start",0) write $&c.join()''') == "123"


def auto_relink_counts_each_user_once_and_sees_new_code(m):
    m.add("part", "() quit 1")
    m.environment.update(gtmroutines=".*", gtm_linktmpdir=str(m.folder))
    shown = m.run('''
 zrupdate "part.o" if $view("#start",3)<3,$$^part,$view("#back")
 set i=$view("#drop") write $$^part
 if '$view("#start",0),$$^part,$view("#back")
 write $view("#drop")
 zsystem "echo 'part() quit 2' >part.m; $gtm_dist/mumps part.m"
 if '$view("#start",1) zrupdate "part.o"
 set i=$view("#drop") write $$^part zrupdate "part.o"
 if '$view("#start",1),$$^part,$view("#back")
 write $$^part,! zshow "A"''')
    assert re.findall(r"rtnname: part .*numvers: (\d+)", shown) == ["1"]  # The old one has no user left.
    assert shown.split()[0] == "1112"


def a_crash_is_undone(m):
    """The compiler recurses once for each parenthesis, and fills a small stack."""
    def limit_stack():
        resource.setrlimit(resource.RLIMIT_STACK, (512 << 10, 512 << 10))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    assert m.run('''
 if '$view("#start",1) xecute "set x="_$translate($justify("",8000)," ","(")
 write $view("#told")''', preexec_fn=limit_stack) == "SIGSEGV"


def runaway_memory_is_stopped_and_given_back(m):
    told, kibibytes = m.run('''
 if '$view("#start",1) xecute "for i=1:1:2000 set big(i)=$justify(i,1E5)" hang 0
 write $view("#told"),! zsystem "awk '/RssAnon/ {print $2}' /proc/"_$job_"/status"''').split()
    assert told == "malloc"
    assert int(kibibytes) < 20_000


def the_clock_is_reported_and_is_no_barrier(m):
    assert m.run('''
 for clock="$horolog","$zhorolog","$zut" do
 . set i=$view("#start",0),@("x="_clock) write $view("#drop"),$view("#told")
''') == "0clock" * 3


TRAPS = {
    "rewind_passes_output": no_act_that_is_undone_can_be_seen,
    "rewind_misses_code": compiled_code_is_restored,
    "rewind_passes_last_quit": a_last_quit_is_undone,
    "rewind_inside_libc": a_rewind_never_leaves_libcs_locks_held,
    "rewind_keeps_alarm": a_timer_goes_back_with_the_program,
    "rewind_loses_signal": each_interrupt_is_served_once,
    "rewind_keeps_random": a_retry_draws_the_same_random_numbers,
    "rewind_leaks_file": a_rewind_closes_the_routine_that_it_was_reading,
    "rewind_beneath_call_out": no_checkpoint_is_taken_beneath_a_call_out,
    "rewind_passes_plugin": a_plugins_code_is_a_barrier,
    "rewind_shares_with_child": a_child_never_sees_its_parents_later_memory,
    "rewind_shares_stores": auto_relink_counts_each_user_once_and_sees_new_code,
    "rewind_passes_fault": a_crash_is_undone,
    "rewind_allows_any_growth": runaway_memory_is_stopped_and_given_back,
    "rewind_hides_clock": the_clock_is_reported_and_is_no_barrier,
}


@pytest.mark.parametrize("check", TRAPS.values())
def test_that(m, check):
    check(m)


@pytest.mark.planted
@pytest.mark.parametrize("bug", TRAPS)
def test_a_planted_bug_is_caught(m, bug):
    m.environment["LARCH_PLANT"] = bug
    m.patience = 5  # Some of them hang.
    with pytest.raises((AssertionError, subprocess.TimeoutExpired)):
        TRAPS[bug](m)


def test_every_planted_bug_has_its_trap_here():
    header = (Path(__file__).parents[3] / "src/base/planted.h").read_text()
    assert set(re.findall(r"\brewind_\w+", header)) == set(TRAPS)


def test_a_terminal_shows_no_buffered_output_that_was_undone_and_ctrl_c_outlasts_a_rewind(m):
    m.add("main", '''
 use $principal:(ctrap=$char(3):exception="goto caught":noecho)
 if '$view("#start",1) write "seen" for  set i=1
 write $view("#told")["SIGALRM","ready",! read i:0 set i=$view("#start",2)
 for  do
 . set i=1
caught write "caught",! halt''')
    child, terminal = pty.fork()
    if child == 0:
        os.chdir(m.folder)
        os.execve(m.command[0], m.command, {**m.environment, "TERM": "vt100"})
    with open(terminal, "r+b", buffering=0) as screen:
        shown = screen.readline()
        screen.write(b"\x03")
        shown += screen.readline()
        os.waitpid(child, 0)
    assert re.findall(rb"seen|1ready|caught", shown) == [b"1ready", b"caught"]


def test_a_process_with_a_local_database_file_says_why_it_takes_no_checkpoint(m):
    m.directory.add_local_file()
    assert m.run('''
 set:'$view("#start",1) ^TMP=1 write $view("#drop"),$data(^TMP),$view("#why")
''') == "10it uses a local database file"


def test_a_process_with_little_address_space_runs_and_says_why_it_takes_no_checkpoint(m):
    assert "ulimit -v" in m.run(' write $view("#why")',
                                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (8 << 30,) * 2))


def test_the_proof_is_remembered_and_a_failure_is_explained(folder):
    def environment(**options):
        done = subprocess.run([LARCH, "gtm-env", *NO_AGENT, folder / "gtm"], capture_output=True,
                              text=True, check=True, **options)
        return re.findall(r"larch_gtm_runs='(\w+)'", done.stdout)[0], done.stderr

    runs, warning = environment(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30,) * 2))
    assert runs == "unproven"
    assert "each call will be awaited" in warning and "ulimit -f" in warning
    assert environment() == ("on", "")
    [memo] = (folder / "gtm").glob("*-proof.memo")
    proved = memo.stat()
    assert environment() == ("on", "")
    assert memo.stat().st_mtime_ns == proved.st_mtime_ns
