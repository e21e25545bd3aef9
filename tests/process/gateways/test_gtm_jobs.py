"""Finding, examining and stopping M processes by their $JOB, on this machine and on another."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest

from cluster import LARCH, larch, wait_for
from gtm import Directory
from test_gtm_env import ANN, BOB, GROUP, needs_root
from test_rights import limit

WORKER = """\
worker set $zinterrupt="if $increment(^Seen($job))" lock +^PAT($job) set ^Ready($job)=1
 for  hang 60
"""


@pytest.fixture
def far(make_directory):
    return make_directory(agent=1)


@pytest.fixture(params=["near", "far"])
def theirs(request, gtm):
    return gtm if request.param == "near" else request.getfixturevalue("far")


def start_worker(directory):
    (directory.folder / "worker.m").write_text(WORKER)
    m = directory.mumps()
    job = m.run("write $job")
    m.start("do ^worker")
    watcher = directory.mumps()
    wait_for(lambda: watcher.run(f"write $data(^Ready({job}))") == "1")
    watcher.halt()
    return m, job


def shell(directory, command):
    return subprocess.run(["bash", "-c", command], env=directory.environment, cwd=directory.folder,
                          capture_output=True, text=True, timeout=120)


def await_interrupts(m, job, count):
    wait_for(lambda: int(m.run(f"write +$get(^Seen({job}))")) >= count)
    assert m.run(f"write ^Seen({job})") == str(count)


def piped(m, command):
    return m.run(f'set all="" open "p":(shell="/bin/sh":command="{command}":readonly)::"pipe" use "p" '
                 'xecute "for  read x quit:$zeof  set all=all_x_""|""" close "p" use $principal '
                 "write all,$zclose").split("|")


@pytest.mark.parametrize("interrupt, stop", [
    ('"$gtm_dist/mupip" intrpt {}', '"$gtm_dist/mupip" stop {}'), ("kill -USR1 {}", "kill {}"),
    ('"$larch_gtm_program" jobs --agent "$larch_gtm_agent" --interrupt {}',
     '"$larch_gtm_program" jobs --agent "$larch_gtm_agent" --stop {}')], ids=["mupip", "kill", "larch"])
def test_tools_interrupt_and_stop_a_job(gtm, theirs, interrupt, stop):
    worker, job = start_worker(theirs)
    m = gtm.mumps()
    assert shell(gtm, f"kill -0 {job} && {interrupt.format(job)}").returncode == 0
    await_interrupts(m, job, 1)
    assert shell(gtm, stop.format(job)).returncode == 0
    worker.process.wait(60)
    assert m.run(f"lock +^PAT({job}):0 write $test") == "1"
    assert "No such process" in shell(gtm, f"kill -0 {job}").stderr
    assert f"no job has the number {job}" in shell(gtm, stop.format(job)).stderr


def test_only_two_signals_reach_another_machine(either, far):
    worker, job = start_worker(far)
    m = either.mumps()
    assert m.run(f"write $zsigproc({job},0),$zsigproc({job},9),$zsigproc({job},10)") == "010"
    assert "not permitted" in shell(either, f"kill -9 {job}").stderr
    await_interrupts(m, job, 1)
    assert m.run(f"tstart  write $zsigproc({job},15) tcommit") == "0"
    worker.process.wait(60)
    assert m.run(f"write $zsigproc({job},0),$zsigproc({job},9),$zsigproc({job},10)") == "333"


def test_a_signal_comes_once_through_a_failover_and_an_agents_restart(cluster, gtm, far):
    _, job = start_worker(far)
    m = gtm.mumps()
    cluster.agents[1].kill()
    assert m.run(f"write $zsigproc({job},10)") == "0"
    cluster.leader().kill()
    cluster.agents[1].start()
    await_interrupts(m, job, 1)
    cluster.agents[1].restart()
    assert far.mumps().run("hang 2.5 write 1") == "1"  # Two more Pongs have brought the count.
    await_interrupts(m, job, 1)
    assert m.run(f"write $zsigproc({job},10)") == "0"
    await_interrupts(m, job, 2)


def test_an_interrupt_does_not_end_a_job_that_is_starting(cluster, gtm, capfd):
    cluster.agents[0].stop()
    m = gtm.mumps()
    wait_for(lambda: "%LARCH-I-WAITING" in capfd.readouterr().err)
    m.process.send_signal(signal.SIGUSR1)
    cluster.agents[0].start()
    assert m.run("write 1") == "1"


def test_other_machines_jobs_need_a_right(cluster, make_directory, capfd):
    limit(cluster, "--write", "^Seen")
    _, job = start_worker(make_directory(agent=1))
    ward = make_directory()
    m = ward.mumps()
    assert m.run(f"write $zsigproc({job},15),$zsigproc({job},0)") == "10"
    assert f"can't signal job {job}: this agent has no right to write %LarchJob" in capfd.readouterr().err
    assert "no right to write %LarchJob" in shell(ward, f"kill {job}").stderr
    assert "no right to read %LarchJob" in larch("jobs", env=cluster.environment(), check=False).stderr
    cluster.admin("rights", "agent-ward", "--write", "^Seen", "--write", "%LarchJob")
    assert m.run(f"write $zsigproc({job},10)") == "0"
    await_interrupts(m, job, 1)
    assert job in cluster.client("jobs")


def test_proc_has_a_folder_for_each_job_here(gtm):
    m, other = gtm.mumps(), gtm.mumps()
    job = m.run("write $job")
    done = shell(gtm, f"test -d /proc/{job} && ls -l /proc/{job}/ >/dev/null && readlink /proc/{job}/cwd && "
                      f"read -r id rest </proc/{job}/stat && echo $id && cat /proc/{job}/comm")
    assert (done.stdout, done.stderr) == (f"{gtm.folder}\n{m.process.pid}\nmumps\n", "")
    # To look must not drop the lock by which others find it.
    look = 'set f="/proc/"_$job_"/stat" open f:readonly use f read x close f write +x'
    assert m.run(look) == str(m.process.pid)
    assert other.run(f"write $&larch.pid({job})") == str(m.process.pid)
    m.halt()
    assert shell(gtm, f"test -e /proc/{job}").returncode == 1


def test_m_finds_the_program_of_any_live_job(either, far):
    other, m = far.mumps(), either.mumps()
    look = f'set f="/proc/{other.run("write $job")}/comm" open f:readonly use f read x close f write x'
    assert m.run(look) == "mumps"
    other.halt()
    assert m.run(look).startswith("error ")


def test_jobpid_names_files_by_the_job(gtm):
    (gtm.folder / "hello.m").write_text("hello write $job,!\n")
    m = gtm.mumps()
    job = m.run('view "JOBPID":1 job ^hello write $zjob')
    assert {each.name for each in gtm.folder.glob("hello.mj*")} == {f"hello.mje.{job}", f"hello.mjo.{job}"}
    wait_for(lambda: (gtm.folder / f"hello.mjo.{job}").read_text() == job + "\n")


def test_every_listing_covers_both_machines(cluster, gtm, far):
    worker, job = start_worker(far)
    m = gtm.mumps()
    both = sorted([job, m.run("write $job")])
    assert {str(each["job"]) for each in cluster.listing("sessions") if "job" in each} == set(both)
    assert job in cluster.admin("sessions").stdout
    heading, row = (line.split() for line in cluster.client("jobs", job).splitlines())
    shown = dict(zip(heading, row))
    assert [shown[each] for each in ("JOB", "PROCESS", "LOCKS")] == [job, str(worker.process.pid), "1"]
    # As VistA asks.
    assert piped(m, 'PATH=$PATH:/usr/sbin lsof -c mumps -a -t "_$view("GVFILE","DEFAULT")_"') == [*both, "0"]
    described = piped(m, f"ps o pid,tty,stat,time,cmd -p{' '.join(both)} ")
    assert [line.split()[0] for line in described] == ["PID", *both, "0"]
    assert piped(m, "echo lsof -t other") == ["lsof -t other", "0"]


def test_the_status_routine_needs_no_setting_up(cluster, far, folder):
    job = far.mumps().run("write $job")
    with contextlib.closing(Directory(LARCH, ["--agent", cluster.agents[0].socket], folder / "plain")) as gtm:
        assert job in shell(gtm, '"$gtm_dist/mumps" -run %LarchJobs').stdout
        listed = gtm.mumps().run(f"set $zroutines=$zroutines do list^%LarchJobs(.all) write all({job})")
        assert listed == socket.gethostname()


LOCKS = ('lock +^A(1),+^A(1),+b("x""y",$char(0,9)_"z",-1.5),+^C($char(200)),+^E lock -^E '
         "zallocate ^D,^A(1) ")
LINES = 'for i=1:1 quit:\'$data({0}("L",i))  write {0}("L",i),"|"'


@pytest.mark.parametrize("show", [
    'zshow "L":x ' + LINES.format("x"), 'zshow "*":^X ' + LINES.format("^X"),
    'tstart  lock +^F zshow "gl":^X tcommit  ' + LINES.format("^X"), 'zshow "L":x,"T":x ' + LINES.format("x"),
    'set f=$zjobexam("exam") open f:readonly for  use f read x quit:$zeof  use $principal '
    'write:x?1(1"LOCK ",1"ZAL ").E x,"|"'], ids=["local", "global", "transaction", "totals", "jobexam"])
def test_zshow_lists_locks_as_on_a_file(either, make_directory, show):
    file = make_directory()
    file.make_local()
    ours, expected = (sorted(each.mumps().run(LOCKS + f'xecute "{show.replace(chr(34), chr(34) * 2)}" '
                                              "use $principal").split("|")) for each in (either, file))
    assert ours == expected and (len(ours) >= 6 or '"T"' in show)


def test_a_run_that_is_done_again_lists_its_own_locks(gtm):
    m, rival = gtm.mumps(), gtm.mumps()
    rival.run("lock +^Busy")
    assert m.run('lock +^A,+^B zshow "L":^X lock -^A lock +^Busy:0 zshow "L":^Y ' + LINES.format("^X")) == (
        "LOCK ^A LEVEL=1|LOCK ^B LEVEL=1|")
    assert m.run(LINES.format("^Y")) == "LOCK ^B LEVEL=1|"


def test_zshow_has_a_line_for_the_region_with_every_counter(either):
    m = either.mumps()
    totals, region = m.run('set ^A=1 zshow "G":x write x("G",0),"|",x("G",1),$get(x("G",2))').split("|")
    assert region == totals.replace("GLD:*,REG:*", f"GLD:{either.folder}/larch.gld,REG:DEFAULT")
    assert m.run('write "GLD:*,REG:*,",$view("GVSTAT","DEFAULT")') == totals


def test_a_local_file_keeps_its_own_lines_and_header(mixed):
    m = mixed.mumps()
    assert m.run('lock +^TMP,+^A zshow "L":x ' + LINES.format("x")) == "LOCK ^A LEVEL=1|LOCK ^TMP LEVEL=1|"
    assert m.run('write $$^%PEEKBYNAME("sgmnt_data.blk_size","SCRATCH")') == "4096"


def test_peekbyname_counts_this_machines_jobs_and_gives_the_limits(either, far):
    def peek(field):
        # The routine runs its caller's trap.
        return m.run(f'set $etrap="do failed^driver zgoto 2" write $$^%PEEKBYNAME("{field}","DEFAULT")')

    m, *others = (either.mumps() for _ in range(6))
    for other in [*others, far.mumps()]:
        other.run("")
    assert peek("node_local.ref_cnt") == "6"
    others[0].halt()
    assert peek("node_local.ref_cnt") == "5"
    fields = ["max_key_size", "max_rec_size", "null_subs", "std_null_coll"]
    assert [peek("sgmnt_data." + field) for field in fields] == ["1019", "1048576", "0", "1"]
    assert peek("gd_region.max_rec_size") == "1048576"
    for field in ["sgmnt_data.blk_size", "node_local.in_crit", "sgmnt_addrs.now_crit"]:
        assert "%LARCH-E-INVALID" in peek(field)


def test_gbldef_refuses_to_change_a_collation(gtm):
    assert gtm.mumps().run('write $$set^%GBLDEF("^A",1,0),$$kill^%GBLDEF("^A"),$$get^%GBLDEF("^A")') == "000"


def test_zsearch_and_zparse_find_a_live_job_by_its_number(gtm, theirs):
    other, m = theirs.mumps(), gtm.mumps()
    folder = "/proc/" + other.run("write $job")
    for path in folder, folder + "/comm":
        assert m.run(f'write $zsearch(""),$zsearch("{path}")') == path
    assert m.run(f'write $zparse("{folder}/comm")') == folder + "/comm"
    other.halt()
    assert m.run(f'write $zsearch(""),$zsearch("{folder}"),$zsearch(""),$zsearch("{folder}/comm")') == ""


def test_so_does_any_other_use_of_a_path_on_its_machine(gtm):
    m = gtm.mumps()
    folder = "/proc/" + m.run("write $job")
    assert m.run(f'write $zsearch("{folder}/fd/*")') == folder + "/fd/0"
    m.run(f'set f="{folder}/cwd/old" open f:newversion close f:rename="{folder}/cwd/new"')
    assert (gtm.folder / "new").exists()
    m.run(f'set f="{folder}/cwd/new" open f close f:delete set $zdirectory="{folder}/cwd"')
    assert not (gtm.folder / "new").exists()


@pytest.mark.parametrize("agent_dies_too", [False, True])
def test_a_killed_job_of_reopen_is_soon_known_to_be_dead(cluster, make_directory, agent_dies_too):
    directory, asker = make_directory("--reopen"), make_directory(agent=1).mumps()
    killed, survivor = directory.mumps(), directory.mumps()
    jobs = [each.run("write $job") for each in (killed, survivor)]
    if agent_dies_too:
        cluster.agents[0].kill()
    killed.process.kill()
    if agent_dies_too:
        cluster.agents[0].start()
    wait_for(lambda: asker.run(f'write $zgetjpi({jobs[0]},"ISPROCALIVE")') == "0")
    assert survivor.run("set ^A=1") == "" and asker.run(f'write $zgetjpi({jobs[1]},"ISPROCALIVE")') == "1"


@needs_root
@pytest.mark.parametrize("place", ["host", "container"])
def test_only_root_and_its_own_user_stop_a_job_and_each_attempt_is_recorded(cluster, gtm, folder, place):
    agent = cluster.agents[0].socket
    for path in folder, cluster.folder, gtm.folder:
        path.chmod(0o755)
    os.chown(agent, 0, GROUP)
    program = shutil.copy(LARCH, folder)
    preload = shutil.copy(gtm.environment["LD_PRELOAD"], folder)
    library = shutil.copy(gtm.environment["larch_gtm_library"], folder)
    (folder / "passwd").write_text(f"vista:x:{ANN}:{GROUP}::/:/bin/sh\n")
    inside = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /etc/passwd && exec "$@"', folder / "passwd"]
    m = gtm.mumps([*inside * (place == "container"), "setpriv", f"--reuid={ANN}", f"--regid={GROUP}",
                   "--clear-groups", "env", f"LD_PRELOAD={preload}", f"larch_gtm_library={library}"])
    job = m.run("write $job")

    def stop_as(user):
        return subprocess.run([program, "jobs", "--stop", job, "--agent", agent], user=user, group=GROUP,
                              cwd="/", capture_output=True, text=True)

    assert "only root and the job's own user" in stop_as(BOB).stderr
    assert m.run("hang .5 write 1") == "1"
    assert stop_as(ANN).returncode == 0
    m.process.wait(60)
    wait_for(lambda: all(f"stop job {job} for {user}" in cluster.admin("history", "--admin").stdout
                         for user in (BOB, ANN)))


LOCKER = """import fcntl, sys
with open("jobs") as file:
    for start in sys.argv[2:]:
        fcntl.lockf(file, fcntl.LOCK_SH, int(sys.argv[1]), int(start))
    print(flush=True)
    sys.stdin.read()
"""


@needs_root
@pytest.mark.parametrize("user, length", [(0, 0), (BOB, 0), (BOB, 1)])
def test_a_strangers_lock_on_the_file_of_jobs_is_no_job(gtm, far, user, length):
    runaway, far_job = start_worker(far)
    gtm.folder.chmod(0o755)
    near = gtm.mumps()
    near_job = near.run("write $job")
    starts = [far_job, near_job] if length else ["0"]
    with subprocess.Popen([sys.executable, "-c", LOCKER, str(length), *starts],
                          user=user, group=user, extra_groups=[], cwd=gtm.folder, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as stranger:
        assert stranger.stdout.readline() == b"\n"
        m = gtm.mumps()
        own = m.run("write $job")
        assert near.run(f"write $&larch.pid({own})") == str(m.process.pid)
        assert m.run(f"write $&larch.pid({near_job})") == str(near.process.pid)
        assert m.run('write $$^%PEEKBYNAME("node_local.ref_cnt","DEFAULT")') == "2"
        assert shell(gtm, f"kill -USR1 {far_job}").returncode == 0
        await_interrupts(m, far_job, 1)
        assert m.run(f"write $zsigproc({far_job},15)") == "0"
        runaway.process.wait(60)
        assert stranger.poll() is None


def test_a_job_whose_session_has_ended_is_listed_and_can_be_stopped(cluster, gtm, far):
    worker, job = start_worker(far)
    for _ in range(2):
        [session] = (each["id"] for each in cluster.listing("sessions") if each.get("job") == int(job))
        cluster.admin("sessions", "end", session)
        wait_for(lambda: any(each.get("job") == int(job) and each["id"] != session
                             for each in cluster.listing("sessions")))
    assert "expired" in cluster.client("jobs", job)
    m = gtm.mumps()
    assert m.run(f'lock +^PAT({job}):0 write $test,$zgetjpi({job},"isprocalive")') == "11"
    assert m.run(f"write $zsigproc({job},15)") == "0"
    worker.process.wait(60)
    assert m.run(f'write $zgetjpi({job},"isprocalive")') == "0"


def test_an_agent_that_has_stalled_sends_no_dead_jobs_write(cluster, make_directory):
    job = make_directory("--reopen").mumps()
    job.run('set ^DOSE="old"')
    cluster.agents[0].pause()
    job.start('set ^DOSE="abandoned"')
    time.sleep(13)
    job.process.kill()
    job.process.wait()
    cluster.client("set", "^DOSE", "new", agent=1)
    cluster.agents[0].resume()
    cluster.client("set", "^OTHER", "1")
    assert cluster.client("get", "^DOSE") == "new"
