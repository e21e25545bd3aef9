"""Programs whose locks or updates the agent can no longer vouch for."""

import signal

from agent_faults import LateLinks
from cluster import wait_for
from gtm import Relay


def test_no_update_is_acknowledged_while_an_earlier_one_may_yet_apply(cluster, gtm):
    links, m = LateLinks(cluster), gtm.mumps()
    assert m.run("write $data(^A)") == "0"
    links.lose_agent_during(lambda: m.start('set ^A=$justify("old",5000)'))
    assert m.result().startswith("error")
    assert "%LARCH-E-EXPIRED" in m.run('set ^A="new"')
    links.flowing.set()


def test_a_process_that_changes_its_start_time_is_still_refused_when_it_reconnects(gtm, gnp_port):
    gtm.add_journaled_local_region("Local")
    relay = Relay(gnp_port)
    gtm.environment["GTCM_0"] = relay.address
    m = gtm.mumps("unseen")
    assert m.run("lock +^A hang 1.1 set ^Local=1") == ""
    relay.cut()
    assert "LCKSCANCELLED" in m.run("set ^A=1")
    assert "%LARCH-E-EXPIRED" in m.run("set ^A=2")


def test_programs_out_of_sight_keep_their_locks_only_while_they_are_heard(blind_agent, gtm, omi, dial):
    stopped, waiting, lockless = (gtm.mumps() for _ in range(3))
    silent = dial()
    silent.connect()
    assert lockless.run("write $data(^A)") == "0"
    assert omi.lock(["^Busy"])
    waiting.start("lock +^Own,+^Busy write $data(^A)")
    assert silent.lock(["^L", 1]) and stopped.run("lock +^L(2)") == ""
    stopped.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: omi.lock(["^L"]))
    stopped.process.send_signal(signal.SIGCONT)
    assert "%LARCH-E-EXPIRED" in stopped.run("set ^A=1")
    omi.unlock(["^Busy"])
    assert waiting.result() == lockless.run("write $data(^A)") == "0"


def test_a_quiet_program_that_is_found_by_its_socket_keeps_its_locks(gtm):
    quiet, killed, rival = gtm.mumps("renamed"), gtm.mumps(), gtm.mumps()
    assert quiet.run("lock +^A hang 5") == killed.run("lock +^B") == ""
    killed.process.kill()
    assert rival.run("lock +^B:50 write $test lock +^A:0 write $test") == "10"
