"""What the guards mend for a program that is set up for the port, and what goes wrong without them."""

import glob
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from agent_faults import start_agent
from cluster import larch, wait_for
from known_issues import known_issue, promised

# A step that must come within a LOCK's timeout is tried again with a longer one, if the machine is too busy.
TIMEOUTS = [4, 16, 64, 256]
LEASE = 10
AS_PROCESS_1 = ["unshare", "--user", "--map-current-user", "--pid", "--fork", "--kill-child"]
ON_ANOTHER_MACHINE = [
    sys.executable, "-c", "import os, socket, sys; socket.sethostname('far'); "
    "os.execv(sys.argv[1], sys.argv[1:])"]


@pytest.fixture
def guarded():
    return True


@pytest.fixture
def gtm(cluster, make_directory, guarded):
    return make_directory(guarded)


def needs_guards(reason):
    return pytest.mark.parametrize("guarded", [True, pytest.param(False, marks=known_issue(reason))],
                                   ids=["guarded", "unguarded"])


either_way = pytest.mark.parametrize("guarded", [True, False], ids=["guarded", "unguarded"])


def is_listed_twice(cluster, name):
    return len(cluster.listing("locks", name)) == 2


def has_unread_reply(port):
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return any(far.endswith(f":{port:04X}") and not queues.endswith(":00000000")
               for _, _, far, _, queues, *_ in sockets)


def stop_with_grant_unread(cluster, gtm, port, timeouts):
    """Returns the waiter, a time by which its timeout has passed, and one before its lease began."""
    for timeout in timeouts:
        born = time.monotonic()
        holder, waiter, name = gtm.mumps(), gtm.mumps(), f"^L({timeout})"
        assert holder.run(f"lock +{name}") == waiter.run('set $zinterrupt="set n=1"') == ""
        start = time.monotonic()
        waiter.start(f"lock +{name}:{timeout} write $test")
        wait_for(lambda: is_listed_twice(cluster, name) or waiter.finished(0))
        waiter.process.send_signal(signal.SIGSTOP)
        os.waitpid(waiter.process.pid, os.WUNTRACED)
        stopped = time.monotonic()
        if stopped < start + timeout:
            holder.run("lock")
            wait_for(lambda: gtm.environment["larch_gtm_library"] or has_unread_reply(port))
            return waiter, stopped + timeout, born
        waiter.process.kill()
        waiter.process.wait()
    raise TimeoutError


def sets_test(waiter, born):
    """On a busy machine the stop may outlast its lease. Only then is an expiry the right answer."""
    said = waiter.result() if waiter.finished(60) else ""
    return said in ("0", "1") or ("%LARCH-E-EXPIRED" in said and time.monotonic() - born >= LEASE)


@needs_guards("GT.M tells the port nothing of a transaction")
def test_a_rollback_leaves_no_update(gtm):
    gtm.mumps().run("tstart  set ^A=1 trollback")
    promised(gtm.mumps().run("write $data(^A)") == "0")


@needs_guards("GT.M takes the end of a wait for a grant")
def test_an_interrupt_lets_no_lock_through(cluster, gtm, guarded):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^L")
    waiter.start('set $zinterrupt="set n=1" lock +^L write "granted"')
    wait_for(lambda: is_listed_twice(cluster, "^L"))
    waiter.process.send_signal(signal.SIGUSR1)
    promised(not waiter.finished(2 if guarded else 60) or waiter.result() != "granted")


@needs_guards("GT.M takes the end of a wait for a grant")
def test_nor_does_one_that_comes_while_a_process_waits_for_its_id(cluster, gtm, guarded):
    holder, waiter = gtm.mumps(), gtm.mumps()
    name = f"%LarchProcess({waiter.process.pid})"
    assert holder.run(f"lock +^L,+{name}") == waiter.run('set $zinterrupt="set n=1"') == ""
    waiter.start('lock +^L write "granted"')
    wait_for(lambda: is_listed_twice(cluster, "^L" if guarded else name))
    waiter.process.send_signal(signal.SIGUSR1)
    holder.run(f"lock -{name}")
    promised(not waiter.finished(2 if guarded else 60) or waiter.result() != "granted")


@needs_guards("a LOCK that raises an error leaves its timer running")
def test_a_lock_that_failed_cuts_no_read_short(gtm, guarded):
    m = gtm.mumps()
    assert "%LARCH-E-LIMIT" in m.run("lock +(" + ",".join(f"^N{n}" for n in range(1025)) + "):5")
    m.start("read answer")
    promised(not m.finished(7 if guarded else 60))


@needs_guards("GT.M sends 256 names with a stale length and count")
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


@needs_guards("GT.M counts a name's repeats in one byte")
def test_one_unlock_never_frees_a_name_that_was_given_257_times(gtm):
    said = gtm.mumps().run(f"lock +({','.join(['^A'] * 257)}),-^A")
    promised("%LARCH-E-LIMIT" in said or gtm.mumps().run("lock +^A:0 write $test") == "0")


@either_way
def test_two_machines_have_different_jobs(gtm, guarded):
    first, second = (gtm.mumps(through=AS_PROCESS_1) for _ in range(2))
    assert first.run('set ^XUTL($job)="first"') == ""
    seen = second.run("write $get(^XUTL($job))")
    assert seen == "" if guarded else "%LARCH-E-UNAVAILABLE" in seen and "$JOB 1 is in use" in seen
    assert first.run("write ^XUTL($job) kill ^XUTL($job)") == "first"
    first.halt()
    assert second.run("write $data(^XUTL($job))") == "0"
    second.halt()


def expiry(gtm):
    """Without the guards, YottaDB gets one error in place of each of Larch's."""
    is_yottadb = os.path.exists(gtm.environment["gtm_dist"] + "/libyottadb.so")
    return "BADSRVRNETMSG" if is_yottadb else "%LARCH-E-EXPIRED"


def come_back_after_a_namesake(cluster, gtm, node, end):
    """The namesake is on another machine. Returns what the first process then reads."""
    first = gtm.mumps(through=AS_PROCESS_1)
    assert first.run(f'set {node}="first"') == ""
    # Only the note of this later update can be relied on to go, and the first's goes no later, if it does.
    notes = cluster.agents[0].socket + ".lockers/*"
    earlier = set(glob.glob(notes))
    assert gtm.mumps().run("set ^LATER=1") == ""
    wait_for(lambda: set(glob.glob(notes)) <= earlier)
    getattr(cluster.agents[0], end)()
    start_agent(cluster)
    second = gtm.mumps(through=[*AS_PROCESS_1, "--uts", "--keep-caps", *ON_ANOTHER_MACHINE])
    wait_for(lambda: second.run(f'set {node}="second"') == "")
    second.halt()
    seen = [first.run(f"write {node}") for _ in range(2)]
    first.halt()
    assert seen[-1] in ("first", "second") or expiry(gtm) in seen[-1]
    return seen  # The first read may meet the network error.


@either_way
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_nobody_takes_a_processs_job_unnoticed_while_it_is_away(cluster, gtm, guarded, end):
    seen = come_back_after_a_namesake(cluster, gtm, "^XUTL($job)", end)
    assert seen == ["first"] * 2 if guarded else "second" not in seen and expiry(gtm) in seen[-1]


@pytest.mark.parametrize("guarded", [False])
def test_a_process_that_used_its_job_and_halted_leaves_no_note_and_no_refusal(cluster, gtm):
    for count in "123":
        m = gtm.mumps(through=AS_PROCESS_1)
        assert m.run("write $increment(^XUTL($job))") == count
        m.halt()
        wait_for(lambda: not glob.glob(cluster.agents[0].socket + ".lockers/*"))


@needs_guards("the port can't tell that a number was made from $JOB")
def test_nor_does_anybody_take_a_number_that_was_made_from_its_job(cluster, gtm):
    promised("second" not in come_back_after_a_namesake(cluster, gtm, "^XUTL($job+$job)", "stop"))


@needs_guards("GT.M can't take a grant that crosses its cancel")
def test_a_grant_that_meets_a_timeout_sets_test(cluster, blind_agent, gtm, gnp_port):
    waiter, timed_out, born = stop_with_grant_unread(cluster, gtm, gnp_port, TIMEOUTS)
    time.sleep(max(0, timed_out - time.monotonic()) + 0.1)
    waiter.process.send_signal(signal.SIGCONT)
    promised(sets_test(waiter, born))


@needs_guards("GT.M can't take a grant that crosses its cancel")
def test_a_grant_that_meets_an_interrupt_sets_test(cluster, blind_agent, gtm, gnp_port):
    waiter, _, born = stop_with_grant_unread(cluster, gtm, gnp_port, [1000])
    waiter.process.send_signal(signal.SIGUSR1)
    waiter.process.send_signal(signal.SIGCONT)
    promised(sets_test(waiter, born))


@needs_guards("GT.M ignores its timer once it has waited in another region")
def test_a_lock_over_two_regions_keeps_to_its_timeout(cluster, gtm):
    show = [gtm.environment["gtm_dist"] + "/lke", "show", "-wait", "-region=SCRATCH"]
    holder, waiter = gtm.mumps(), gtm.mumps()
    for timeout in TIMEOUTS:
        assert holder.run("lock ^TMP") == ""
        waiter.start(f"lock +(^TMP,^A):{timeout} write $test")
        wait_for(lambda: b"Request" in subprocess.run(show, env=gtm.environment, capture_output=True).stderr
                 or waiter.finished(0))
        assert holder.run("lock +^A,-^TMP") == ""
        wait_for(lambda: is_listed_twice(cluster, "^A") or waiter.finished(0), timeout=timeout + 60)
        if not waiter.finished(0):
            return promised(waiter.result(timeout + 60) == "0")
        waiter.result()
    raise TimeoutError


@either_way
def test_a_cycle_through_two_regions_is_broken(gtm):
    gtm.add_remote_region("Other")
    first, second = gtm.mumps(), gtm.mumps()
    assert first.run("lock +^A") == second.run("lock +^Other") == ""
    first.start("lock +^Other")
    second.start("lock +^A")
    loser = wait_for(lambda: next((each for each in (first, second) if each.finished(0)), None))
    assert "%LARCH-E-DEADLOCK" in loser.result()


@either_way
def test_a_processs_regions_have_one_lease(cluster, gtm):
    gtm.add_remote_region("Other")
    assert gtm.mumps().run("lock +^A hang 1.1 lock +^Other") == ""
    assert cluster.listing("locks", "^A")[0]["session"] == cluster.listing("locks", "^Other")[0]["session"]


@pytest.mark.parametrize("guarded", [False])
def test_a_process_that_the_agent_cannot_tell_from_another_gets_one_region(gtm):
    gtm.add_remote_region("Other")
    m, rival = gtm.mumps("unseen"), gtm.mumps()
    assert m.run("lock +^A") == ""
    assert "is in use" in m.run("set ^Other=1")
    assert m.run("set ^A=1") == ""
    assert rival.run("lock +^A:0 write $test,$data(^Other)") == "00"


@needs_guards("GT.M frees its local names itself, and tells the port nothing of them")
def test_zdeallocate_of_a_name_in_larch_frees_no_local_one(gtm):
    assert gtm.mumps().run("zallocate ^TMP,^A zdeallocate ^A") == ""
    promised(gtm.mumps().run("lock +^TMP:0 write $test") == "0")


@needs_guards("GT.M drops the sets that it has put off")
def test_view_zdefer_loses_no_set(gtm):
    m = gtm.mumps()
    assert m.run('set ^A=0 view "ZDEFER" set ^A=1,^B=2') == ""
    m.halt()
    promised(gtm.mumps().run("write $get(^A),$get(^B)") == "12")


@needs_guards("GT.M forgets the names that it had gathered when a function locks")
def test_a_lock_whose_argument_locks_holds_all_its_names_or_fails(gtm):
    (gtm.folder / "inner.m").write_text("inner() lock +^C quit 1\n")
    said = gtm.mumps().run("lock +(^A,^B($$^inner))")
    assert said == "" or "BADLOCKNEST" in said
    promised(said or gtm.mumps().run("lock +^A:0 write $test") == "0")


# Directs all comers to the true agent, and prints the first request that isn't for directions.
IMPOSTOR = r"""
import socket, sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print("listening", flush=True)
links, body = [], b"\x7fLarch" + sys.argv[2].encode() + b"\0"
while links.append(listener.accept()[0]) or b"Larch" in links[-1].recv(999):
    links[-1].sendall(len(body).to_bytes(2, "big") + body)
print("was sent a request")
"""


@pytest.mark.skipif(os.getuid() != 0, reason="only root can run programs as other users")
@needs_guards("GT.M doesn't check who listens on the port")
def test_a_program_believes_no_other_user_on_the_port(make_cluster, make_directory, gnp_port, guarded, capfd):
    agent, gtm = make_cluster().agents[0].socket, make_directory(guarded)
    with subprocess.Popen([sys.executable, "-c", IMPOSTOR, str(gnp_port), agent], user=65534, cwd="/",
                          stdout=subprocess.PIPE, text=True) as impostor:
        try:
            assert impostor.stdout.readline() == "listening\n"
            login = larch("gtm-env", "--gnp", gnp_port, gtm.folder, check=False)
            assert login.returncode != 0 and "user 65534 listens there" in login.stderr
            said = gtm.mumps().run("set ^A=1")
        finally:
            impostor.kill()
        promised(impostor.stdout.read() == "")
    assert "NETDBOPNERR" in said
    assert f"%LARCH-E-SETUP, can't use the agent on port {gnp_port}: user 65534" in capfd.readouterr().err


def test_the_port_turns_away_a_process_without_the_guards(make_cluster, make_directory, gnp_port):
    make_cluster(options=["--gnp", gnp_port])
    m = make_directory(guarded=False).mumps()
    for line in ["set ^A=1", "write $data(^A)", "lock +^A", "lock +^A:0"] * 2:
        assert "`larch gtm-env`" in m.run(line), line
    assert make_directory(guarded=True).mumps().run("write $data(^A) lock +^A:0 write $test") == "01"


def test_a_program_looks_for_an_agent_that_was_away_at_its_login(cluster, make_directory):
    cluster.agents[0].stop()
    gtm = make_directory(guarded=True)
    gtm.add_remote_region("Other")
    early = gtm.mumps()
    assert early.run("set ^TMP=1") == ""
    start_agent(cluster)
    assert "NETDBOPNERR" in early.run("set ^A=1")
    late = gtm.mumps()
    assert late.run("set ^Other=1 write $length($job),$data(^A)") == "80"
    assert late.run('write $ztrnlnm("larch_gtm_agent")') == cluster.agents[0].socket
    assert "%LARCH-E-INVALID" in late.run("tstart  set ^A=1")


def test_each_call_out_raises_an_error_in_a_program_that_found_no_agent(make_directory):
    m = make_directory(guarded=True).mumps()
    for call in ['merge("^B","^A")', "begin()", 'set("^A",1)', "commit(.applied)", 'share("^A","",.granted)']:
        assert "ZCSTATUSRET" in m.run(f"do &larch.{call}"), call
    assert "%LARCH-E-SETUP, can't use the agent" in m.run("do &larch.error(.text) write text")


def test_a_call_out_ends_a_program_that_has_lost_the_preload(gtm, capfd):
    del gtm.environment["LD_PRELOAD"]
    done = subprocess.run([gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD",
                           'do &larch.merge("^B","^A") write "merged"'], env=gtm.environment, timeout=60)
    assert done.returncode != 0 and "Larch is not preloaded" in capfd.readouterr().err


def test_a_program_keeps_its_locks_through_its_agents_restart(cluster, gtm):
    m = gtm.mumps()
    assert m.run("lock +^A") == ""
    cluster.agents[0].restart()
    assert gtm.mumps().run("lock +^A:0 write $test") == "0"
    assert m.run('set ^A(1)=1 do &larch.merge("^B","^A") write ^B(1)') == "1"
