"""The rules of runs in docs/gtm-programs.md, where a second process or a fault takes part."""

import os
import re
import signal
import socket
import urllib.request

import pytest

from agent_faults import outage
from cluster import free_ports, wait_for
from test_gtm_guards import give_up, standstill


class Runner:
    """A process that makes runs, and its log of them."""

    def __init__(self, make_directory, log, agent=0, **variables):
        self.log = log
        log.touch()
        m = make_directory(agent=agent, LARCH_RUN_LOG=str(log), TERM="dumb", **variables).mumps()
        self.run, self.start, self.result, self.finished = m.run, m.start, m.result, m.finished
        self.process = m.process
        self.run("lock +^OPEN,-^OPEN if $data(^OPEN)")

    def lines(self, outcome):
        return re.findall(rf"^{outcome} .*", self.log.read_text("latin-1"), re.MULTILINE)

    def clear(self):
        self.log.write_text("")


@pytest.fixture
def metrics_port():
    return free_ports(5)


@pytest.fixture
def cluster(make_cluster, metrics_port):
    return make_cluster(agents=2, options=["--metrics", metrics_port])


@pytest.fixture
def m(make_directory, folder):
    runner = Runner(make_directory, folder / "runs")
    runner.clear()
    return runner


@pytest.fixture
def other(make_directory):
    return make_directory(agent=1).mumps()


@pytest.fixture
def crowd(make_directory, folder):
    return [Runner(make_directory, folder / f"runs {n}", agent=n % 2) for n in range(4)]


def together(crowd, line):
    for each in crowd:
        each.start(line)
    return [each.result() for each in crowd]


def test_writes_locks_merges_and_transactions_await_nothing(m, other):
    m.run("set x(1)=1,x(2)=2 merge ^M=x lock +^A set ^A=1 lock -^A,+^KEPT merge ^N=^M "
          "tstart  set ^T=$increment(^I) tstart  kill ^A trollback 1 tcommit")
    assert m.lines("applied") and not m.lines("awaited")
    assert other.run("write ^A,^N(2),^T lock +^A:0 write $test lock +^KEPT:0 write $test") == "12110"


def test_a_lock_that_was_assumed_free_times_out_and_leaves_nothing(m, other):
    other.run("lock +^L")
    assert m.run('set n=0,^A=1 lock +^L:.2 set got=$test set:got n=1,^B=1,^TMP($job)=1 zshow "L":z '
                 'write got,n,$data(^TMP($job)),$data(z("L",1))') == "0000"
    assert other.run("write ^A,$data(^B)") == "10"


@pytest.mark.parametrize("doomed", ["write 1/0", "for  set x=1", "halt", "for  set ^B($increment(x))=1",
                                    "tstart  for  set x=1", 'zsystem "touch seen"'])
def test_what_follows_from_a_false_assumption_is_never_seen(m, other, doomed, folder):
    other.run("lock +^L")
    assert m.run(f"lock +^L:0 if  {doomed}") == ""
    assert m.run("write $data(x),$data(^B),$tlevel,$ecode") == "000"
    assert not list(folder.glob("*/seen"))


def test_an_unlock_before_an_endless_loop_frees_the_lock(m, other):
    m.run("lock +^L")
    m.start("set ^A=1 lock -^L for  set x=1")
    assert other.run("lock +^L:50 write $test,^A") == "11"


def test_a_loop_of_unlock_and_lock_lets_a_waiter_in(m, other):
    m.run("lock +^L")
    m.start("for  lock -^L,+^L quit:$data(^STOP)")
    assert other.run("lock +^L:50 write $test set ^STOP=1 lock") == "1"
    assert m.result() == ""


@pytest.mark.parametrize("ending", ["trollback", "trestart:'$trestart  tcommit"])
def test_a_transaction_that_is_undone_frees_its_locks(m, other, ending):
    m.run(f"tstart () lock:'$trestart +^L {ending}")
    assert other.run("lock +^L:0 write $test") == "1"


@pytest.mark.parametrize("step", ["set ^A=i", "lock +^A,-^A", "tstart  set ^A=i tcommit"])
def test_a_signal_ends_only_one_run(m, step):
    m.run('set $zinterrupt="set stop=1"')
    m.start(f"for i=1:1 quit:$data(stop)  {step}")
    wait_for(lambda: m.lines("applied"))
    m.process.send_signal(signal.SIGUSR1)
    assert m.result() == ""
    assert len(m.lines("applied .*cause=SIGUSR1")) <= 1


def test_nobody_sees_half_of_a_long_transaction(m, other):
    m.start('for i=1:1:3 tstart  set ^A=i xecute "for n=1:1:i*5E6" set ^B=i tcommit')
    assert other.run("for  set a=$get(^A),b=$get(^B) write:b<a a quit:b=3") == ""
    assert m.result() == ""


def test_output_in_a_transaction_comes_once(m):
    assert m.run("set ^A=1 tstart () set ^B=$increment(n) write n tcommit  write ^A,^B") == "111"
    assert m.lines("uncuttable")


def test_output_that_is_held_back_comes_though_its_transaction_never_ends(m):
    assert m.run('tstart  set ^A=1 write "working",! for  set x=1') == "working"


def test_a_large_merge_is_left_to_the_servers(m):
    m.run("for i=1:1:3000 set ^A(i)=i")
    m.clear()
    assert m.run("set ^A(0)=7 merge ^B=^A write ^B(0),^B(3000)") == "73000"
    assert len(m.lines("awaited")) == 1


def test_transactions_that_cannot_restart_never_meet_a_conflict(crowd):
    said = together(crowd, "for i=1:1:50 tstart  lock +^L set ^A=$get(^A)+1,x=$increment(n) lock -^L "
                           "write 0 tcommit  hang .001 write:i=50 n")
    assert said == ["0" * 50 + "50"] * 4
    assert crowd[0].run("write ^A") == "200"


def test_nor_does_one_that_must_wait_for_a_lock(cluster, m, other):
    other.run("set ^A=1 lock +^L")
    m.start("tstart  set ^B=^A,x=$increment(n)+$increment(^TMP($job)) lock +^L tcommit  "
            "write n,^TMP($job),^B")
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    other.run("set ^A=2 lock")
    assert m.result() == "112"
    assert m.run("lock -^L") + other.run("lock +^L:0 write $test") == "1"
    assert len(m.lines("awaited")) == 1


def test_a_lock_that_was_taken_in_advance_and_then_not_needed_is_freed(cluster, m, other):
    other.run("set ^A=1 lock +^L")
    m.start("tstart  lock:^A=1 +^L set ^B=^A tcommit")
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    other.run("set ^A=2 lock")
    assert m.result() + other.run("lock +^L:0 write $test,^B") == "12"


def test_a_conflict_is_hidden_even_if_the_calls_were_awaited(cluster, m, other):
    other.run("set ^A=1 lock +^L,+^BUSY")
    m.start("tstart  set ^B=^A,x=$increment(n)+$increment(^TMP($job)) write n lock +^BUSY:1 "
            "lock +^L,+^N(^A) tcommit  write ^TMP($job),^B")
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    assert not m.finished(within=2.5)
    other.run("set ^A=2 lock -^L")
    assert m.result() == "112"
    assert m.lines("refused .*cause=transaction")
    assert other.run("lock +^N(1):0 write $test lock +^N(2):0 write $test") == "10"


def test_an_awaited_try_that_was_lost_in_a_long_wait_goes_no_further(cluster, m, other):
    other.run("set ^A=1 lock +^L,+^BUSY")
    m.start("tstart  set ^B=^A lock +^BUSY:0,+^L lock:^B=1 +^BUSY tcommit  write ^B")
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    assert not m.finished(within=0.5)
    other.run("set ^A=2 lock -^L")
    assert m.result() == "2"


@pytest.fixture
def terminal(m):
    """The user's end of a terminal that the process has open as `tty`."""
    user, device = os.openpty()
    assert m.run(f'set tty="{os.ttyname(device)}" open tty') == ""
    yield user
    os.close(user)
    os.close(device)


@pytest.mark.parametrize("limit", ["", "set $zmaxtptime=60", "set $ztimeout=600"])
def test_a_terminals_flush_timer_uncovers_no_conflict(cluster, m, other, terminal, limit):
    m.run(limit)
    other.run("set ^A=1 lock +^L,+^BUSY")
    m.start('use tty write "saving" use $p tstart  set ^B=^A lock +^BUSY:0,+^L tcommit  write ^B')
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    assert not m.finished(within=1)
    other.run("set ^A=2 lock")
    assert m.result() == "2"
    assert os.read(terminal, 100).endswith(b"saving")


def lose_awaited_try(cluster, other, start):
    """`start` is given the end of a transaction that has read ^A as 1, and is then 2."""
    other.run("set ^A=1 lock +^L,+^BUSY")
    start("lock +^BUSY:0,+^L set ^B=x tcommit ")
    wait_for(lambda: len(cluster.listing("locks", "^L")) == 2)
    other.run("set ^A=2 lock")


def test_a_conflict_is_hidden_in_the_first_use_of_the_database(cluster, gtm, other):
    m = gtm.mumps()
    lose_awaited_try(cluster, other, lambda end: m.start(f"tstart  set x=^A {end} write ^B"))
    assert m.result() == "2"


def test_a_conflict_is_hidden_after_an_outage_has_ended_the_run(cluster, m, other):
    def start(_end):
        with outage(cluster):
            # Its run takes ^BUSY for free and so only locks. That commit is not awaited for long.
            m.start("tstart  lock +^BUSY:0 set:'$test x=^A lock +^L set:'$test ^B=x tcommit  write $data(x)")
            assert not m.finished(within=2)

    lose_awaited_try(cluster, other, start)
    assert m.result() == "0"  # By its last try, ^BUSY was free.


def test_a_conflict_is_hidden_if_the_session_was_in_doubt_at_the_start(cluster, m, other):
    def start(end):
        with standstill(cluster):
            give_up(m, "lock +^FREE:1")
            m.start(f"tstart  set x=^A {end} write ^B")
            assert not m.finished(within=0.5)

    lose_awaited_try(cluster, other, start)
    assert m.result() == "2"


def test_output_to_a_socket_is_held_back_too(cluster, m, other):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        m.run(f'open "s":(connect="127.0.0.1:{listener.getsockname()[1]}:TCP"):60:"socket"')
        with listener.accept()[0] as link:
            lose_awaited_try(cluster, other,
                             lambda end: m.start(f'tstart  set x=^A use "s" write x use $p {end} close "s"'))
            assert m.result() == ""
            assert link.makefile().read() == "2"


def test_so_is_output_to_a_jobs_file(cluster, gtm, other):
    (gtm.folder / "task.m").write_text('task(line) xecute line quit\n')
    m = gtm.mumps()
    lose_awaited_try(cluster, other,
                     lambda end: m.run(f'job ^task("tstart  set x=^A write x,! {end}"):output="said"'))
    wait_for(lambda: m.run('write $zgetjpi($zjob,"isprocalive")') == "0")
    assert (gtm.folder / "said").read_text() + m.run("write ^B") == "2\n2"


def test_a_timed_lock_in_a_transaction_waits_for_its_whole_timeout(m, other):
    other.run("lock +^L")
    assert m.run("tstart  set t=$zut lock +^L:1 set t=$zut-t,got=$test tcommit  write got,t>990000") == "01"


@pytest.mark.parametrize("limit, error", [("$zmaxtptime", "TPTIMEOUT"), ("$ztimeout", "ZTIMEOUT")])
def test_a_programs_own_timer_ends_an_awaited_transaction(gtm, m, other, limit, error):
    if limit == "$ztimeout" and os.path.exists(gtm.environment["gtm_dist"] + "/yottadb"):
        pytest.skip("YottaDB doesn't serve it in a transaction on a file either")
    other.run("lock +^L")
    m.start(f"set {limit}=1 tstart  lock +^L:0,+^L tcommit")
    assert error in m.result(within=30)


def test_a_counter_that_nobody_shares_ends_no_run(m):
    assert m.run("for i=1:1:1000 set ^A($increment(^A))=i write:i=1000 ^A") == "1000"
    assert len(m.lines("applied .*cause=increment")) < 5


def test_a_tally_below_its_own_job_ends_no_run(m):
    assert m.run("for i=1:1:1000 set n=$increment(^TMP($job,i#500)) write:i=1000 n") == "2"
    assert len(m.lines("(applied|wait|await).*")) < 500


def test_a_shared_counter_gives_each_number_once(crowd):
    together(crowd, "for i=1:1:300 set ^A($increment(^A))=i hang:i#20=0 .001")
    assert crowd[0].run('set k="" for n=0:1 set k=$order(^A(k)) if k="" write n," ",^A quit') == "1200 1200"


def test_times_that_are_stored_under_a_lock_never_go_backwards(crowd):
    said = together(crowd, "for i=1:1:100 lock +^Z set ^Z=$zut lock -^Z hang .001 "
                           'set now=^Z write:now<$get(last) "back" set last=now')
    assert said == [""] * 4


def agents_metrics(first_port):
    with urllib.request.urlopen(f"http://127.0.0.1:{first_port + 3}/metrics") as response:
        return response.read().decode()


def test_the_agents_metrics_name_the_global_at_fault_but_no_subscript(m, other, metrics_port):
    other.run('lock +^CHART("secret")')
    m.run('set ^A=1 lock +^CHART("secret"):0')
    wait_for(lambda: re.search(r'larch_run_tries_total{outcome="refused",\S+,global="CHART"} 1',
                               agents_metrics(metrics_port)))
    assert "secret" not in agents_metrics(metrics_port)


def test_an_expired_session_gets_its_error_at_the_first_call(cluster, m, other):
    m.run("lock +^L")
    cluster.admin("sessions", "end", cluster.listing("locks", "^L")[0]["session"])
    other.run("lock +^L")
    assert "EXPIRED" in m.run("set x=1,^A=1,x=2 write 1")
    assert m.run("write x") + other.run("write $data(^A)") == "10"


def test_a_lock_that_is_given_up_in_an_outage_is_not_held_afterwards(cluster, m, other):
    with standstill(cluster):
        give_up(m, "lock +^L:1 write $test")
    assert m.run("write $data(^L)") + other.run("lock +^L:50 write $test") == "01"


def test_an_interrupt_in_an_outage_is_served_once_after_the_commit(cluster, m, other):
    m.run('set $zinterrupt="if $increment(served)"')
    with outage(cluster):
        m.start("set ^A=$increment(n) write n")
        assert not m.finished(within=0.5)
        m.process.send_signal(signal.SIGUSR1)
        assert not m.finished(within=1.5)
    assert m.result() + m.run("write served") + other.run("write ^A") == "111"


def test_the_agents_metrics_say_why_a_process_makes_no_runs(mixed, metrics_port):
    mixed.mumps().run("set ^TMP=1,^A=1")
    line = 'outcome="not_begun",cause="it_uses_a_local_database_file"'
    wait_for(lambda: line in agents_metrics(metrics_port))
