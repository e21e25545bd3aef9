"""What the ports still get wrong, above all for a process that has none of the library's guards."""

import os
import signal
import socket
import time

import pytest

from agent_faults import LateLinks
from cluster import wait_for
from known_issues import known_issue, promised
from omi_client import SET, ls, message, ref


@pytest.fixture
def gtm(gtm):
    gtm.environment["larch_gtm_library"] = ""
    return gtm


def await_waiter(cluster, name):
    wait_for(lambda: len(cluster.listing("locks", name)) == 2)


def stop_with_grant_unread(cluster, holder, waiter, timeout):
    holder.run("lock +^L")
    waiter.start(f"lock +^L:{timeout} write $test")
    await_waiter(cluster, "^L")
    waiter.process.send_signal(signal.SIGSTOP)
    os.waitpid(waiter.process.pid, os.WUNTRACED)
    holder.run("lock  hang 1")


@known_issue("GT.M tells the port nothing of a transaction")
def test_a_rollback_leaves_no_update(gtm):
    gtm.mumps().run("tstart  set ^A=1 trollback")
    promised(gtm.mumps().run("write $data(^A)") == "0")


@known_issue("GT.M takes the end of a wait for a grant")
def test_an_interrupt_lets_no_lock_through(cluster, gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^L")
    waiter.start('set $zinterrupt="set n=1" lock +^L write "granted"')
    await_waiter(cluster, "^L")
    waiter.process.send_signal(signal.SIGUSR1)
    promised(not waiter.finished(30) or waiter.result() != "granted")


@known_issue("a LOCK that raises an error leaves its timer running")
def test_a_lock_that_failed_cuts_no_read_short(gtm):
    m = gtm.mumps()
    assert "%LARCH-E-LIMIT" in m.run("lock +(" + ",".join(f"^N{n}" for n in range(1025)) + "):5")
    m.start("read answer")
    promised(not m.finished(30))


@known_issue("GT.M sends 256 names with a stale length and count")
def test_a_lock_of_256_names_holds_all_or_fails(gtm):
    names = ",".join(f"^N{n:03}" for n in range(256))
    for few in 2, 9, 49:
        m, rival = gtm.mumps(), gtm.mumps()
        # The last reply is as long as a list of a few names, and what is left in the buffer counts as many.
        m.run(f'set ^V=$justify("",{1 + 11 * few}),^Litter=$translate($justify("",9000)," ",$char({few}))')
        granted = m.run(f"set ^Litter=^Litter,x=^V lock +({names}):9 write $test")
        ends = rival.run("lock +^N000:0 write $test lock +^N255:0 write $test lock")
        promised(granted != "1" or ends == "00")
        m.halt()


@known_issue("on the port, $JOB is the process id")
def test_two_machines_have_different_jobs(gtm):
    contain = ["unshare", "--user", "--map-current-user", "--pid", "--fork", "--kill-child"]
    first, second = (gtm.mumps(through=contain) for _ in range(2))
    assert first.run('set ^XUTL($job)="first"') == ""
    seen = second.run("write $get(^XUTL($job))")
    first.halt()
    second.halt()
    promised(seen != "first")


@known_issue("GT.M can't take a grant that crosses its cancel")
def test_a_grant_that_meets_a_timeout_sets_test(cluster, blind_agent, gtm):
    waiter = gtm.mumps()
    stop_with_grant_unread(cluster, gtm.mumps(), waiter, timeout=6)
    time.sleep(5)
    waiter.process.send_signal(signal.SIGCONT)
    promised(waiter.finished(30) and "BADSRVRNETMSG" not in waiter.result())


@known_issue("GT.M can't take a grant that crosses its cancel")
def test_a_grant_that_meets_an_interrupt_sets_test(cluster, blind_agent, gtm):
    waiter = gtm.mumps()
    waiter.run('set $zinterrupt="set n=1"')
    stop_with_grant_unread(cluster, gtm.mumps(), waiter, timeout=100)
    waiter.process.send_signal(signal.SIGUSR1)
    waiter.process.send_signal(signal.SIGCONT)
    promised(waiter.finished(30) and "BADSRVRNETMSG" not in waiter.result())


@known_issue("GT.M ignores its timer once it has waited in another region")
def test_a_lock_over_two_regions_keeps_to_its_timeout(gtm):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^TMP")
    waiter.run("write $data(^A),$data(^TMP)")
    waiter.start("lock +(^TMP,^A):8 write $test")
    assert holder.run("hang 2 lock +^A,-^TMP") == ""
    promised(waiter.result() == "0")


@known_issue("each region has a session of its own")
def test_a_cycle_through_two_regions_is_broken(gtm):
    gtm.add_remote_region("Other")
    first, second = gtm.mumps(), gtm.mumps()
    assert first.run("lock +^A") == second.run("lock +^Other") == ""
    first.start("lock +^Other")
    second.start("lock +^A")
    promised(first.finished(13) or second.finished(0))


@known_issue("nothing ends the session of the agent that died")
def test_an_omi_update_that_failed_never_applies_over_a_later_one(cluster, dial):
    links, old = LateLinks(cluster), dial()
    old.connect()
    old.set(["^A"], "first")
    links.lose_agent_during(lambda: old.socket.sendall(message(SET, b"\0" + ref(["^A"]) + ls("o" * 5000))))
    new = dial()
    new.connect()
    new.set(["^A"], "new")
    links.flowing.set()
    wait_for(lambda: new.get(["^A"]) != b"new" or len(cluster.listing("sessions")) == 1)
    promised(new.get(["^A"]) == b"new")


@known_issue("GT.M doesn't check who listens on the port")
def test_a_program_sends_nothing_to_a_listener_that_is_not_the_agent(make_directory, gnp_port):
    with socket.create_server(("127.0.0.1", gnp_port)) as listener:
        listener.settimeout(60)
        directory = make_directory()
        directory.environment["larch_gtm_library"] = ""
        directory.mumps().start("set ^A=1")
        with listener.accept()[0] as link:
            promised(link.recv(1) == b"")
