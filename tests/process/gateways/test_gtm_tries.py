"""Each try of an M transaction sees one instant, and ends once, however it is left. And some try is last."""

import signal
import socket
import time

import pytest

from cluster import wait_for
from gtm_runs import outcomes, with_runs
from known_issues import known_issue, promised
from test_gtm_library import await_waiter
from test_gtm_transactions import pair

__all__ = ["pair"]

TRAP = 'set $etrap="trollback:$tlevel  "_$etrap '
COMPUTE = 'set end={}E6+$zut xecute "for  quit:$zut>end"'


@pytest.mark.parametrize("way_out", ['trollback  write "alarm" quit', "write 1/zero", 'set $ecode=",U1,"',
                                     "zgoto $zlevel-2", "halt", "for  set busy=1"])
@pytest.mark.parametrize("read", ["^STORE", "$increment(^STORE,0)"])
def test_no_way_out_of_a_try_acts_on_half_of_a_transfer(pair, read, way_out):
    m, other = pair
    m.run(f'set (^WARD,^STORE)=50,zero=0,out="{way_out.replace(chr(34), chr(34) * 2)}"')
    assert m.run("tstart () set x=^WARD write:'$trestart ! read:'$trestart go "
                 f"xecute:x+{read}'=100 out tcommit  write x") == ""
    other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
    assert m.run("") == "0"


def test_an_answer_that_came_with_a_turn_is_not_mixed_with_a_later_one(pair):
    m, other = pair
    m.run("set (^WARD,^STORE)=50")
    assert m.run("tstart () set x=$get(^A) write:$trestart=1 ! read:$trestart=1 go "
                 "set x=$select($trestart:^STORE,1:50)+^WARD trestart:'$trestart  trollback  write x") == ""
    other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
    assert m.run("") == "100"


def test_a_later_try_reads_nothing_from_before_its_lock(cluster, pair):
    m, other = pair
    m.run("set (^WARD,^STORE)=50")
    assert m.run("tstart () set x=$get(^A) lock +^L set sum=^WARD+^STORE lock -^L "
                 f"{WAIT} trestart:'$trestart  trollback  write sum") == ""
    other.run("lock +^L set ^STORE=40")
    m.start("")
    await_waiter(cluster, "^L")
    other.run("set ^WARD=60 lock")
    assert m.result() == "100"


@pytest.mark.parametrize("pause", ["hang .01", ""])
def test_a_later_try_that_polls_a_node_sees_it_change(pair, pause):
    m, other = pair
    assert m.run("tstart () set x=$get(^GO) trestart:'$trestart  write:$trestart=1 ! read:$trestart=1 go "
                 f'xecute "for  quit:$get(^GO)  {pause}" tcommit  write 1') == ""
    m.start("")
    other.run("set ^GO=1")
    assert m.result(within=30) == "1"


def start_writer(m, other):
    other.start("for  set x=$increment(^N) hang .002")
    wait_for(lambda: m.run("write $data(^N)") == "1")


def test_a_trap_reads_and_rolls_back_though_its_try_is_lost(make_directory):
    m, *writers = (make_directory("--no-runs").mumps() for _ in range(5))
    for writer in writers:
        writer.start("for  tstart () set ^N=$get(^N)+1 hang .005 tcommit")
    m.run('set trap="set x=$get(^LOG(i)) trollback  set $ecode="""" write 1"')
    for i in range(3):
        assert m.run(f'new $etrap set i={i},$etrap=trap tstart () set ^N=$get(^N)-1 '
                     'trestart:\'$trestart  hang .5 set $ecode=",U1,"') == "1"


def test_zgoto_frees_a_transactions_locks_at_once(pair):
    m, other = pair
    assert m.run('do try("tstart  lock +^L write ! read go zgoto "_$zlevel) for  set busy=1') == ""
    m.start("")
    assert other.run("lock +^L:30 write $test") == "1"


def test_the_fourth_try_commits_though_each_earlier_one_is_cut_short(pair):
    m, other = pair
    other.start('for n=1:1 xecute "for i=1:1:20 set @(""^G""_i)=n" hang .001')
    wait_for(lambda: m.run("write $data(^G20)") == "1")
    said = m.run('set began=$zut tstart () set tries=$trestart+1 '
                 'xecute "for i=1:1:20 set x=@(""^G""_i) hang .01" set ^SUM=x tcommit  '
                 'write tries<5!($zut-began>1.5E6)')  # Unless it is slow.
    assert said == "1"


def test_a_trapped_error_leaves_a_try_its_turn(pair):
    m, other = pair
    start_writer(m, other)
    said = m.run('set n=0 tstart () set ^COPY=^N do try("if ^MISSING") hang .05 '
                 'tcommit:$increment(n)<20  trollback:$tlevel  write " ",$data(^COPY)')
    assert said.endswith(" 1")


@pytest.mark.parametrize("work", [COMPUTE.format(2), "hang 2", "lock +^BUSY:1"])
def test_a_slow_transaction_commits_beside_a_steady_writer(pair, work):
    m, other = pair
    other.run("lock +^BUSY")
    start_writer(m, other)
    m.start(f"tstart () set n=$increment(^N) {work} set ^BILL=n tcommit  write ^BILL>0")
    assert m.result(within=120) == "1"


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_long_turn_ends_before_the_session_of_its_dead_holder(make_directory, fate):
    m, other = (make_directory("--no-runs").mumps() for _ in range(2))
    assert m.run("lock +^ALIVE tstart () set ^B=$get(^N) write ! read:'$trestart go hang 7 tcommit") == ""
    other.run("set ^N=1")
    assert m.run("") == ""
    m.process.send_signal(fate)
    assert other.run("set ^N=2") + other.run("lock +^ALIVE:0 write $test") == "0"
    m.process.kill()


@pytest.mark.parametrize("start", ["tstart ()", "tstart "])
def test_zmaxtptime_counts_the_tries_that_were_rewound(gtm, start):
    """The first try is lost, and the limit leaves too little for a second."""
    m, other = gtm.mumps(), gtm.mumps()
    start_writer(m, other)
    said = m.run(f"{TRAP}set $zmaxtptime=4 {start} set n=$increment(^N) {COMPUTE.format(3)} tcommit")
    assert "TPTIMEOUT" in said
    assert m.run("write $zmaxtptime,$tlevel") == "40"


def test_zmaxtptime_does_not_count_a_wait_before_the_transaction(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    other.run("lock +^L")
    m.run("set $zmaxtptime=6,x=$data(^A)")
    m.start("lock +^L tstart () set ^A=1 hang 1.2 tcommit")
    assert not m.finished(within=6)
    assert other.run("lock") + m.result() == ""


@pytest.mark.parametrize("end", ['write "" hang .01 tcommit', "tcommit  lock +^PRINTER:0"])
def test_zmaxtptime_counts_no_try_that_was_rewound_with_no_conflict(gtm, end):
    m, other = gtm.mumps(), gtm.mumps()
    other.run("lock +^PRINTER")
    m.run("set ^A=0,$zmaxtptime=9")
    assert m.run(f"{TRAP}tstart () set ^A=1 {COMPUTE.format(5)} {end}") + m.run("write ^A") == "1"


ERROR_HANDLERS = ['$etrap="set $ecode="""" "_look', '$ztrap="set $ztrap="""" "_look']
WAIT = "write:'$trestart ! read:'$trestart go"


@pytest.mark.parametrize("handler", [*ERROR_HANDLERS, "$etrap=look"])
def test_a_handler_that_logs_is_not_abandoned_for_a_restart(pair, handler):
    m, other = pair
    m.run('set look="set n=$increment(^LOG) trollback  write n,! halt"')
    assert m.run(f"set {handler} tstart () set ^B=$get(^A) if '$trestart write ! read go write 1/go") == ""
    other.run("set ^A=1,^LOG=1")
    assert m.run("0") == "2"


@pytest.mark.parametrize("handled", ["set x=$$fail^handle", "set x=$text(^missing)",
                                     "if $zsigproc($job,10)!1 do idle^handle",
                                     'set $ztimeout=".01:set x=1" do idle^handle'])
def test_a_try_that_has_left_its_handler_restarts_as_any_other(either, handled):
    (either.folder / "handle.m").write_text(
        'fail() new $etrap set $etrap="set $ecode="""" quit 0" quit 1/0\nidle for i=1:1:9 hang .02\n quit\n')
    m, other = either.mumps(), either.mumps()
    m.run('set (^WARD,^STORE)=50,$zinterrupt="set x=1"')
    assert m.run(f"tstart () set ward=^WARD {handled} {WAIT} set sum=ward+^STORE trollback  write sum") == ""
    other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
    assert m.run("") == "100"


@pytest.mark.parametrize("trap", ['$etrap="do clear"', '$etrap="do clear quit"', '$etrap="goto clear"',
                                  '$ztrap="goto clear"', '$ztrap="zgoto "_$zlevel_":clear"',
                                  '$etrap="do clear zgoto "_($zlevel-1)'])
def test_no_later_call_is_taken_for_a_handler_that_has_ended(either, trap):
    (either.folder / "handle.m").write_text(f"""\
fail new {trap[:6]} set {trap} if 1/0
clear set $ecode="" quit
add set ward=^WARD {WAIT} set sum=ward+^STORE quit
""")
    m, other = either.mumps(), either.mumps()
    for add in "do add^handle", f"set ward=^WARD {WAIT} set sum=ward+^STORE":
        assert m.run(f"set (^WARD,^STORE)=50 tstart () do fail^handle {add} trollback  write sum") == ""
        other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
        assert m.run("") == "100"


@pytest.mark.parametrize("name", ["$ztrap", "$etrap"])
def test_nor_after_one_that_returned_by_zgoto_and_left_its_error(either, name):
    (either.folder / "handle.m").write_text(f"""\
work do fail,add quit
fail new {name} set {name}="zgoto "_($zlevel-1) if 1/0
add set ward=^WARD {WAIT} set sum=ward+^STORE,$ecode="" quit
""")
    m, other = either.mumps(), either.mumps()
    assert m.run("set (^WARD,^STORE)=50 tstart () do work^handle trollback  write sum") == ""
    other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
    assert m.run("") == "100"


def test_an_interrupt_in_the_check_of_a_traps_read_restarts_no_trap(cluster, make_directory):
    gtm, rival = with_runs(make_directory), make_directory("--no-runs", agent=1).mumps()
    (gtm.folder / "handle.m").write_text("""\
job tstart ()
 set x=^N lock +^BUSY:.4
 for  quit:$zut>due
 do parse set ^ORD=x
 tcommit
 write "done" quit
parse new $etrap set $etrap="set why=^WHY,$ecode=\"\"\"\"\"
 set z=1/0 quit
""")
    rival.run('set ^N=0,^WHY="bad dose" lock +^BUSY')
    m = gtm.mumps()
    m.run('set $zinterrupt="if 1" for i=1:1:9 set x=^WHY hang .02')
    due = time.time() + 1.5
    m.start(f"set due={int(due * 1e6)} do job^handle")
    # On a slow machine the interrupt may miss the check, which does no harm.
    for delay, step in [(-.5, lambda: rival.run("if $increment(^N)")), (-.05, cluster.agents[0].pause),
                        (.1, lambda: m.process.send_signal(signal.SIGUSR1)), (.3, cluster.agents[0].resume)]:
        time.sleep(max(0, due + delay - time.time()))
        step()
    assert m.result() == "done"


def handle_half_of_a_transfer(gtm, trap, event):
    (gtm.folder / "handle.m").write_text(f"""\
handle set sum="none" do work write sum quit
work new $etrap set {trap}
 tstart () set ward=^WARD {WAIT} if '$trestart {event}
 for i=1:1:300 quit:sum  hang .1
 trollback  quit
clear set $ecode=""
end do look trollback  set $ecode="" quit
look set sum=ward+^STORE,again=^WARD quit
""")
    m, other = gtm.mumps(), gtm.mumps()
    assert m.run("set (^WARD,^STORE)=50 do ^handle") == ""
    other.run("tstart () set ^WARD=0,^STORE=100 tcommit")
    return m.run("")


@pytest.mark.parametrize("trap, event", [
    ('$etrap="do end"', "if 1/go"), ('$etrap="do clear"', "if 1/go"), ('$etrap="goto clear"', "if 1/go"),
    ('$ztrap="goto end"', "if 1/go"), ('$zinterrupt="do look"', "if $zsigproc($job,10)"),
    ("x=1", 'set $ztimeout=".01:do look"')])
def test_a_handler_reaches_its_end_though_all_that_it_reads_has_changed(either, trap, event):
    assert handle_half_of_a_transfer(either, trap, event).isdigit()


@known_issue("As on a file, a handler in a transaction can read a later instant than the reads before it")
def test_a_handler_sees_no_half_of_a_transfer(gtm):
    promised(handle_half_of_a_transfer(gtm, '$etrap="do end"', "if 1/go") != "150")


def test_a_bare_tstart_that_retries_a_lock_serves_an_interrupt(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    other.run("lock +^BUSY")
    m.run('set stop=0,$zinterrupt="set stop=1",x=$data(^A)')
    m.start('tstart  xecute "for  lock +^BUSY:1 quit:stop" trollback  write stop')
    assert not m.finished(within=4)
    m.process.send_signal(signal.SIGUSR1)
    assert m.result(within=40) == "1"


@pytest.mark.parametrize("signals", [[signal.SIGUSR1], [signal.SIGSTOP, signal.SIGCONT]])
def test_an_interrupt_or_a_freeze_in_a_wait_shows_no_conflict_to_a_bare_tstart(gtm, signals):
    m, *writers = (gtm.mumps() for _ in range(3))
    writers[0].run("lock +^BUSY")
    start_writer(m, writers[1])
    m.run('set served=0,$zinterrupt="set served=1"')
    m.start('for i=1:1:30 tstart  set n=^N lock +^BUSY:0 set ^COPY=n_$get(^OTHER(i)) lock +^BUSY:.03 '
            'tcommit  write:i=30 served')
    while not m.finished(within=0.02):
        for each in signals:
            m.process.send_signal(each)
            time.sleep(0.002)
    assert m.result() == str(int(signal.SIGUSR1 in signals))


def test_a_lost_try_that_cannot_restart_may_read_what_has_not_changed(pair):
    m, other = pair
    other.run('set ^TEXT="cancelled"')
    assert m.run("tstart  set x=$get(^A) write ! read go write ^TEXT,! read go write $data(^NEW)") == ""
    other.run("set ^A=1,^NEW(1)=1")
    assert m.run("") == "cancelled"
    assert "TRESTNOT" in m.run("")


@pytest.mark.parametrize("wait", ['zsystem "until [ -e go ]; do sleep .1; done"',
                                  'open "p":command="sh -c \'until [ -e go ]; do sleep .1; done; echo\'"'
                                  '::"pipe" use "p" read x use $principal',
                                  'xecute "for  quit:$length($zsearch(""go""))  hang .1"'])
def test_a_transaction_that_waits_for_a_user_of_its_unlocked_name_gives_it_back(gtm, wait):
    m, other = gtm.mumps(), gtm.mumps()
    assert m.run(f"tstart () lock +^L set ^A=1 lock -^L write ! {wait} tcommit") == ""
    try:
        assert other.run("lock +^L:30 write $test lock") == "1"
    finally:
        (gtm.folder / "go").touch()
    assert m.result() == ""


def test_a_child_gets_a_name_that_its_parent_has_unlocked_as_on_a_file(either):
    ask = "$gtm_dist/mumps -run %XCMD 'lock +^L:0 write $test'"
    either.mumps().run(f'tstart () lock +^L set ^A=1 lock -^L zsystem "{ask} >got" tcommit')
    assert (either.folder / "got").read_text().strip() == "1"


@pytest.mark.parametrize("before", ["", "hang .01"])
def test_a_try_that_polls_past_its_own_kill_sees_a_new_entry(pair, before):
    m, other = pair
    other.run("set ^Q(5)=1")
    m.start(f'''tstart () {before} kill ^Q(5) xecute "for  set first=$order(^Q("""")) quit:first" '''
            "tcommit  write first")
    other.run("hang 1 set ^Q(3)=1")
    assert m.result() == "3"


def test_a_merge_in_a_transaction_does_not_read_its_sources_neighbour(pair):
    m, other = pair
    m.run("set (^A(1,1),^A(1,2),^A(2,1))=1")
    assert m.run("tstart  merge ^B=^A(1) write ! read go tcommit  write ^B(2)") == ""
    other.run("set ^A(2,1)=2")
    assert m.run("") == "1"


def test_a_scan_in_an_awaited_transaction_checks_whole_ranges(make_directory):
    gtm = with_runs(make_directory)
    make_directory().mumps().run('for i=1:1:30000 set ^A(i)=$justify(i,30)')
    said = gtm.mumps().run('tstart () hang .01 set q="^A" xecute "for n=0:1 set q=$query(@q) quit:q=""""" '
                           "tcommit  write n")
    assert said == "30000"
    assert outcomes(gtm)["awaited"] < 3000


def test_a_transaction_that_reads_a_socket_gives_its_unlocked_name_back(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        m.run(f'open "s":(connect="127.0.0.1:{listener.getsockname()[1]}:TCP"):60:"socket"')
        assert m.run('tstart () lock +^L set ^A=1 lock -^L write ! use "s" read x') == ""
        assert other.run("lock +^L:30 write $test") == "1"


@pytest.mark.parametrize("start", ["tstart ", "tstart ()"])
def test_a_program_that_locks_in_the_same_order_waits_for_the_commit(cluster, either, start):
    m, other = either.mumps(), either.mumps()
    other.run("lock +^BUSY")
    assert m.run(f"{start} lock +^L set ^A=1 lock -^L,+^BUSY:.1,+^BUSY:.1,+^NEXT write ! read go "
                 "write $trestart tcommit  lock") == ""
    other.start("lock +^L,+^NEXT write ^A")
    await_waiter(cluster, "^L")
    assert m.run("") + other.result() == "01"


@pytest.mark.parametrize("start, said, stored", [("tstart ", "TRESTNOT", "0"), ("tstart ()", "1", "1")])
def test_a_commit_that_its_next_holder_awaits_meets_a_conflict(cluster, either, start, said, stored):
    m, other = either.mumps(), either.mumps()
    assert m.run(f"""{start} lock +^L set ^A=1 lock -^L zsystem "true" lock +^NEXT write:'$trestart ! """
                 "read:'$trestart go set tries=$trestart tcommit  lock  write tries") == ""
    other.start("lock +^L,+^NEXT write $data(^A) lock")
    await_waiter(cluster, "^NEXT")
    assert said in m.run("")
    m.run("trollback:$tlevel")
    assert other.result() + other.run("write $data(^A)") == "0" + stored


def test_a_long_try_checks_new_reads_without_the_log_and_still_sees_one_instant(cluster, make_directory):
    agent = cluster.agents[0]
    agent.argv += ["--cache", "0"]
    agent.restart()
    wait_for(agent.is_listening)
    gtm, other = with_runs(make_directory), make_directory(agent=1).mumps()
    m = gtm.mumps()
    other.run("set (^WARD,^STORE)=50")
    assert m.run(f'tstart () set ward=^WARD xecute "for i=1:1:2000 set x=$get(^A(i))" {WAIT} '
                 "set sum=ward+^STORE trollback  write sum") == ""
    other.run("set ^WARD=0,^STORE=100")
    assert m.run("") == "100"
    assert outcomes(gtm)["awaited"] < 2000
