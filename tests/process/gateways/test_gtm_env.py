"""`larch gtm-env` at every login: beside running programs and other users, and killed at any instant."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH, larch, wait_for
from gtm import NO_AGENT, Directory

GROUP, ANN, BOB = 61000, 61001, 61002
needs_root = pytest.mark.skipif(os.getuid() != 0, reason="only root can run programs as other users")
USE_DIRECTORY = """ && LD_PRELOAD= $gtm_dist/mumps -run %XCMD 'write $view("REGION","^A")' """


@pytest.fixture
def shared(folder):
    """A folder that a group may write to, beside a copy of the programs that anyone can run."""
    folder.chmod(0o755)
    for name in ["larch", "liblarch-gtm.so", "liblarch-preload.so"]:
        shutil.copy(Path(LARCH).with_name(name), folder)
    (folder / "gtm").mkdir()
    os.chown(folder / "gtm", 0, GROUP)
    (folder / "gtm").chmod(0o775)
    return folder / "gtm"


@pytest.fixture
def log_in(shared):
    way = " ".join(NO_AGENT)
    started = []

    def start(user, options="", then=""):
        script = f'eval "$({shared.with_name("larch")} gtm-env {way} {options} {shared})" {then}'
        started.append(subprocess.Popen(["sh", "-c", script], user=user, group=user, extra_groups=[GROUP],
                                        umask=0o77, cwd="/", env={}, start_new_session=True, text=True,
                                        stdout=subprocess.PIPE))
        return started[-1]

    yield start
    for login in started:
        if login.poll() is None:
            os.killpg(login.pid, signal.SIGKILL)
        login.communicate()


def output_of(login):
    said = login.communicate(timeout=60)[0]
    assert login.returncode == 0, said
    return said.strip()


@needs_root
@pytest.mark.parametrize("end", [signal.SIGHUP, signal.SIGSTOP])
def test_a_login_that_hangs_up_or_is_stopped_holds_up_no_other(shared, log_in, end):
    first = log_in(ANN)
    wait_for(lambda: list(shared.glob("larch.setup*/log")) or first.poll() is not None)
    if first.poll() is None:
        os.killpg(first.pid, end)
    assert [output_of(log_in(user, then=USE_DIRECTORY)) for user in (BOB, ANN)] == ["DEFAULT"] * 2


@needs_root
def test_all_may_read_the_files_and_none_but_their_owner_change_them(shared, log_in):
    def may(how, name):
        return subprocess.call(["test", how, shared / name], user=BOB, group=BOB, extra_groups=[GROUP]) == 0

    output_of(log_in(ANN))
    [table], [library] = shared.glob("*-larch.xc"), shared.glob("*-liblarch-gtm.so")
    assert all(may("-r", name) and not may("-w", name) for name in ["jobs", "larch.gld", table, library])


LOADED = '&& echo $larch_gtm_library $GTMXC_larch $gtmgbldir $larch_gtm_routines $larch_gtm_routines/*'
LINK = """ && LD_PRELOAD= $gtm_dist/mumps -run %XCMD 'write $text(+0^%LarchJobs)' """


@needs_root
def test_no_user_chooses_code_that_another_loads(shared, log_in):
    def loaded_by(user):
        return [Path(word) for word in output_of(log_in(user, then=LOADED)).split()]

    def as_ann(*command):
        return subprocess.call(command, user=ANN, group=ANN, extra_groups=[GROUP], stderr=subprocess.DEVNULL)

    loaded_by(ANN)
    for memo in shared.glob("*layout.memo"):
        memo.write_bytes(memo.read_bytes() + b" spoilt")
    assert as_ann("mkdir", shared / f"user.{BOB}.0", shared / "routines.0.0") == 0
    assert {path.stat().st_uid for path in loaded_by(BOB)} == {BOB}
    assert {path.stat().st_uid for path in loaded_by(0)} == {0}
    for path in loaded_by(BOB):
        assert as_ann("mv", path, shared / "aside") != 0 and as_ann("touch", path) != 0


@needs_root
def test_the_routine_of_jobs_links_for_a_user_who_cannot_write_to_the_folder(shared, log_in):
    shared.chmod(0o755)
    output_of(log_in(0))
    assert output_of(log_in(ANN, then=LINK)) == "%LarchJobs"


def test_a_login_leaves_another_releases_memos_alone(folder):
    """Its users could not replace them in a sticky folder, after going back."""
    memos = [folder / "layout.memo", folder / "proof.memo"]
    for memo in memos:
        memo.write_text("older")
    larch("gtm-env", *NO_AGENT, folder)
    assert [memo.read_bytes() for memo in memos] == [b"older"] * 2


def test_logins_at_once_leave_one_directory_and_nothing_else(folder):
    logins = [subprocess.Popen([LARCH, "gtm-env", *NO_AGENT, folder], stdout=subprocess.DEVNULL)
              for _ in range(4)]
    assert [login.wait(60) for login in logins] == [0] * 4
    assert sorted(path.name.split("-")[-1] for path in folder.iterdir()) == [
        "_LarchJobs.m", "_LarchJobs.o", "directory.memo", "jobs", "larch.gld", "larch.xc", "layout.memo",
        "proof.memo", "routines.memo"]
    with (folder / "larch.gld").open() as in_use:
        larch("gtm-env", *NO_AGENT, folder)
        assert os.path.samestat(os.fstat(in_use.fileno()), (folder / "larch.gld").stat())
        larch("gtm-env", "--agent", "none", "--cluster", "f" * 16, folder)
        assert not os.path.samestat(os.fstat(in_use.fileno()), (folder / "larch.gld").stat())


def test_after_a_failure_or_a_kill_eval_fails_and_m_finds_no_database(folder):
    old = Directory(LARCH, NO_AGENT, folder / "old")
    old.make_local()
    killer = folder / "mumps"
    killer.write_text("#!/bin/sh\nkill -9 $PPID\n")
    killer.chmod(0o755)
    printed = []
    for arguments in [["--gtm-dist", folder, folder / "new"], ["/dev/null/folder"], ["--typo", folder]]:
        printed.append(larch("gtm-env", *NO_AGENT, *arguments, check=False).stdout)
    for shell in "sh", "bash":
        for commands in printed:
            script = """eval "$0" || echo failed; $gtm_dist/mumps -run %XCMD 'set ^ORDER=1'"""
            done = subprocess.run([shell, "-c", script, commands], env=old.environment, text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            assert done.stdout.startswith("failed") and "ZGBLDIRACC" in done.stdout
    for shell in "sh", "bash":
        subprocess.run([shell, "-ec", 'eval "$("$0" gtm-env "$@")"', LARCH, *NO_AGENT, folder / "new"],
                       check=True)


@needs_root
def test_two_users_share_a_folder_though_root_ran_gtm_env_first(cluster, folder, shared):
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
    assert said == "1\n2\n"


def test_none_of_yottadbs_own_variables_is_left_to_name_another_database(folder):
    given = dict.fromkeys(["ydb_gbldir", "ydb_cm_0", "ydb_xc_larch"], "elsewhere")
    assert not given.keys() & Directory(LARCH, NO_AGENT, folder, given).environment.keys()


def test_the_agent_is_that_of_the_environment_unless_one_is_typed(folder):
    words = ["gtm-env", "--cluster", "f" * 16, folder / "gtm"]
    environment = {**os.environ, "LARCH_AGENT": f"{folder}/inherited"}
    assert f"_agent='{folder}/inherited'" in larch(*words, env=environment).stdout
    assert f"_agent='{folder}/typed'" in larch(*words, "--agent", folder / "typed", env=environment).stdout


def test_a_list_of_sockets_is_refused(folder):
    both = f"{folder}/a,{folder}/b"
    for options, variables in [(["--agent", both], {}), ([], {"LARCH_AGENT": both})]:
        refused = larch("gtm-env", *options, folder / "gtm", env={**os.environ, **variables}, check=False)
        assert refused.returncode != 0 and "not a list" in refused.stderr and not (folder / "gtm").exists()


def test_a_later_login_runs_no_tool_until_the_options_change(folder):
    def runs_tools(*options):
        subprocess.run(["strace", "-fo", folder / "calls", "-e", "execve", LARCH, "gtm-env", *NO_AGENT,
                        *options, folder / "gtm"], check=True, stdout=subprocess.DEVNULL)
        return "/mumps" in (folder / "calls").read_text()

    assert runs_tools()
    made = (folder / "gtm" / "larch.gld").read_bytes()
    (folder / "gtm" / "larch.gld").write_text("spoilt")
    assert not runs_tools()
    assert (folder / "gtm" / "larch.gld").read_bytes() == made
    [memo] = (folder / "gtm").glob("*-layout.memo")
    memo.write_bytes(b"0" + memo.read_bytes())  # As another build would have left it.
    assert runs_tools()


def test_a_login_needs_nothing_of_the_signals_that_it_inherits(folder):
    def spoil_signals():
        for number in signal.SIGCHLD, signal.SIGUSR1, signal.SIGALRM:
            signal.signal(number, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())

    subprocess.run([LARCH, "gtm-env", *NO_AGENT, folder], preexec_fn=spoil_signals, check=True, timeout=120)


@pytest.mark.parametrize("missing", ["renameat2", "renameat2,link"])
def test_a_login_works_on_a_file_system_that_only_renames(folder, missing):
    subprocess.run(["strace", "-o", folder / "calls", "-e", f"inject={missing}:error=EINVAL", LARCH,
                    "gtm-env", *NO_AGENT, folder / "gtm"], check=True)
    assert "INJECTED" in (folder / "calls").read_text() and (folder / "gtm" / "jobs").stat().st_nlink == 1


@needs_root
def test_a_restricted_user_is_told_so_and_needs_only_one_login_by_another(folder, shared, log_in, capfd):
    dist = folder / "dist"
    installed = Directory(LARCH, NO_AGENT, folder / "other").environment["gtm_dist"]
    shutil.copytree(installed, dist, symlinks=True, ignore=shutil.ignore_patterns("gtmsecshr*", "utf8"))
    (dist / "restrict.txt").write_text("ZHALT\nLIBRARY\n")
    options = f"--gtm-dist {dist}"
    assert log_in(ANN, options).wait(60) != 0
    assert "restrict.txt restricts this user" in capfd.readouterr().err
    for user in 0, ANN:
        output_of(log_in(user, options))


def test_a_first_login_needs_an_agent_and_a_later_one_waits_for_it(cluster, folder):
    agent = cluster.agents[0]
    larch("gtm-env", "--agent", agent.socket, folder / "old")
    agent.stop()
    with subprocess.Popen([LARCH, "gtm-env", "--agent", agent.socket, folder / "old"], text=True,
                          stderr=subprocess.PIPE) as later:
        try:
            first = larch("gtm-env", "--agent", agent.socket, folder / "new", check=False)
            assert first.returncode != 0 and "no agent" in first.stderr and "--cluster" in first.stderr
            assert "no agent" in later.stderr.readline()
        finally:
            agent.start()
    assert later.returncode == 0


def test_a_clusters_id_is_nothing_but_its_digits(folder):
    refused = larch("gtm-env", "--agent", "none", "--cluster", "0 -file=/tmp/a.d", folder, check=False)
    assert refused.returncode != 0 and "not the id" in refused.stderr
