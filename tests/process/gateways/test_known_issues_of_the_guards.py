"""What the guards and `gtm-check` still get wrong."""

import os
import shutil
import signal
import subprocess
import time

import pytest

import test_gtm_env
import test_gtm_library
from cluster import larch, wait_for
from known_issues import known_issue, promised
from test_gtm_deferred import outage
from test_gtm_env import ANN, BOB, GROUP, needs_root
from test_gtm_guards import is_free
from test_gtm_library import await_waiter

make_directory = test_gtm_library.make_directory
shared = test_gtm_env.shared


@known_issue("MERGE doesn't see a transaction's timeout")
def test_zmaxtptime_ends_a_transaction_in_a_merge(gtm):
    m = gtm.mumps()
    busy = "merge " + ",".join(["b=a"] * 1500) + " tcommit"
    nodes, said, took = 4000, "", 0
    while not said and took < 2:  # Until the MERGE outlasts the timeout, however fast the machine is.
        nodes *= 2
        m.run(f"for i=1:1:{nodes} set a(i)=i")
        began = time.monotonic()
        said = m.run(f"set $zmaxtptime=1 tstart () set ^TMP(1)=1 {busy}")
        took = time.monotonic() - began
    promised("TPTIMEOUT" in said, said)


@known_issue("an interrupt that made way for $ZTIMEOUT is sent again only at the next error")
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
    m.run("hang .2")
    served = m.run("write served")
    promised(served == "1", served)


@known_issue("the wait for a local name serves an interrupt that was held back, and starts its LOCK again")
def test_an_interrupt_in_a_lock_wait_never_repeats_a_local_lock_that_follows(cluster, gtm):
    holder, m = gtm.mumps(), gtm.mumps()
    holder.run("lock +^PAT,+^TMP")
    m.run('set $zinterrupt="set ^SERVED=1"')
    m.start("lock +^PAT lock +^TMP($increment(^N)):20")
    await_waiter(cluster, "^PAT")
    m.process.send_signal(signal.SIGUSR1)
    holder.run("lock -^PAT")
    wait_for(lambda: holder.run("write $data(^SERVED),$data(^N)") == "11")
    holder.run("lock")
    assert m.result() == ""
    count = m.run("write ^N")
    promised(count == "1", count)


@known_issue("the guard against K14 miscounts repeated local names, and names of other regions")
@pytest.mark.parametrize("others", ["^TMP,^TMP", '^|"copy.gld"|B'], ids=["local", "region"])
def test_a_name_given_257_times_among_others_is_never_counted_once(gtm, others):
    shutil.copy(gtm.folder / "larch.gld", gtm.folder / "copy.gld")
    said = gtm.mumps().run(f"lock +({'^A,' * 257}{others}) lock -^A")
    assert said == "" or "%LARCH-E-LIMIT" in said
    promised(said or not is_free(gtm.mumps(), "^A"), "one unlock freed it")


@known_issue("the guard against K14 takes a name of another region for a repeat")
def test_a_name_may_be_given_256_times_beside_one_of_another_region(gtm):
    shutil.copy(gtm.folder / "larch.gld", gtm.folder / "copy.gld")
    said = gtm.mumps().run(f'lock +({"^A," * 256}^|"copy.gld"|B)')
    assert said == "" or "%LARCH-E-LIMIT" in said
    promised(said == "", said)


@known_issue("nothing cancels a walk, or the barrier that follows a cancelled read")
def test_ztimeout_in_an_outage_ends_a_walk_and_a_read_behind_a_deferred_write(cluster, make_directory):
    readers = {'set x=$&larch.walk("^W",.walk)': make_directory().mumps(),
               "set ^A=1 set x=$get(^NEW)": make_directory("--defer-writes").mumps()}
    for m in readers.values():
        m.run("set x=$data(^A)")
    with outage(cluster):
        for read, m in readers.items():
            m.start(f'set $ztimeout=".2:quit" {read}')
        deadline = time.monotonic() + 12  # A read may be ended once it has waited for 10 s.
        stuck = [read for read, m in readers.items() if not m.finished(max(0, deadline - time.monotonic()))]
    promised(not stuck, stuck)


@needs_root
@known_issue("if root owns scratch.dat, its shared memory does not get the users' group")
def test_two_users_share_the_local_globals_though_root_ran_gtm_env_first(cluster, folder, shared):
    agent = cluster.agents[0].socket
    cluster.folder.chmod(0o755)
    os.chown(agent, 0, GROUP)
    (folder / "sockets").mkdir()
    (folder / "sockets").chmod(0o777)
    script = f"""
        log_in='eval "$({folder}/larch gtm-env --agent {agent} {shared})" && $gtm_dist/mumps -run %XCMD "$0"'
        run() {{ setpriv --reuid=$1 --regid=$1 --groups={GROUP} sh -c "$log_in" "$2" 2>&1; }}
        run 0 quit && mkfifo ready || exit
        run {ANN} 'write $increment(^TMP),! hang 600' > ready &
        head -n 1 ready
        run {BOB} 'write $increment(^TMP),!'
    """
    # The namespaces take the first user, the shared memory and any gtmsecshr with them.
    alone = ["unshare", "--ipc", "--pid", "--fork", "--mount-proc", "--kill-child"]
    said = subprocess.run([*alone, "sh", "-c", script], cwd=folder, text=True, stdout=subprocess.PIPE,
                          env={"PATH": os.environ["PATH"], "gtm_tmp": folder / "sockets"}, timeout=60).stdout
    assert said.startswith("1\n") and (said == "1\n2\n" or "REQRUNDOWN" in said), said
    promised(said == "1\n2\n", said)


@known_issue("gtm-check doesn't read every string that holds code")
@pytest.mark.parametrize("line", ['set $ztim="5:trollback"', 'set $ztimeout=n_":"_"trollback:$tlevel"',
                                  'xecute $select(a:"tstart",1:"")', 'set $zstep="trollback"'])
def test_gtm_check_reads_the_code_in_a_string(folder, line):
    (folder / "x.m").write_text(f"x {line}\n")
    status = larch("gtm-check", folder / "x.m", check=False).returncode
    assert status in (0, 4)
    promised(status == 4)
