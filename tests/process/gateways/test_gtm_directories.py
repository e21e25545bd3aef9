"""A global directory from `larch gtm-env` reaches only the agent and the local file that it was made for."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH, free_ports
from gtm import Directory
from known_issues import known_issue, promised
from test_port_guards import ON_ANOTHER_MACHINE, needs_guards


@pytest.fixture
def own(cluster, make_directory):
    return make_directory(guarded=True)


@pytest.fixture
def foreign(folder):
    """Makes a directory for an agent that never runs."""
    def make(*options):
        options = options or ["--agent", folder / "absent.sock"]
        return Directory(LARCH, options, folder / "foreign").folder / "larch.gld"
    return make


def test_the_port_admits_a_program_that_lacks_the_library_of_its_directory(own, foreign):
    del own.environment["LD_PRELOAD"]
    m = own.mumps()
    assert m.run('set ^PAT(7)="real" write ^PAT(7)') == "real"
    assert m.run(f'kill ^|"{foreign()}"|PAT').startswith("error")
    assert m.run("write ^PAT(7)") == "real"


def test_a_refused_directory_raises_an_error_at_the_first_reference(own, foreign):
    other = foreign()
    for code in ['write $get(^|"%s"|PAT(7))', 'set ^|"%s"|PAT=1', 'lock +^|"%s"|PAT', 'lock ^|"%s"|PAT:1',
                 'merge x=^|"%s"|PAT', 'set x=1 merge ^|"%s"|PAT=x', 'write $order(^|"%s"|PAT)']:
        m = own.mumps()
        for _ in range(2):
            assert "for another agent" in m.run(code % other)
        assert m.run("lock +^PAT:30 write $test,$data(^PAT) lock") == "10"


@known_issue("GT.M's handler for a failed open clears keys that don't exist yet")
def test_without_the_library_too_a_refused_directory_is_only_an_error(cluster, make_directory, foreign):
    m = make_directory(guarded=False).mumps()
    m.start(f'write $get(^|"{foreign()}"|PAT(7))')
    m.process.stdin.close()
    status = m.process.wait(60)
    promised(status == 0, status)


def test_a_refused_directory_frees_no_lock(own, foreign):
    m, other = own.mumps(), foreign()
    m.run("lock +^PAT")
    for sign in "+-":
        m.run(f'lock {sign}^|"{other}"|PAT')
        assert own.mumps().run("lock +^PAT:0 write $test") == "0"


def test_a_lock_that_names_a_refused_directory_takes_nothing(own, foreign):
    m, other = own.mumps(), foreign()
    for names in f'^A,^|"{other}"|B', f'^|"{other}"|B,^A':
        assert "for another agent" in m.run(f"lock +({names})")
        assert own.mumps().run("lock +^A:0 write $test lock") == "1"


def test_a_call_out_under_a_refused_directory_changes_nothing(own, foreign):
    m = own.mumps()
    m.run(f'set ^PAT=1,home=$zgbldir,$zgbldir="{foreign()}"')
    assert m.run('do &larch.begin(),&larch.kill("^PAT"),&larch.commit(.applied)').startswith("error")
    assert m.run('do &larch.merge("^COPY","^PAT")').startswith("error")
    assert m.run("set $zgbldir=home write ^PAT,$data(^COPY)") == "10"


@pytest.mark.parametrize("guarded", [True, False])
def test_an_unguarded_directory_for_another_port_is_refused(cluster, make_directory, foreign, guarded):
    m, other = make_directory(guarded).mumps(), foreign("--gnp", free_ports(1), "--unguarded")
    assert m.run(f'set ^PAT=1 kill ^|"{other}"|PAT').startswith("error")
    assert m.run("write ^PAT") == "1"


@pytest.mark.parametrize("options", [[], ["--defer-writes"]], ids=["shared", "private"])
def test_another_directory_does_not_reach_the_local_globals(own, foreign, folder, options):
    m, other = own.mumps(), foreign("--agent", folder / "absent.sock", *options)
    assert "larch_set_up_for" in m.run(f'set ^TMP=1 kill ^|"{other}"|TMP')
    assert m.run("write ^TMP") == "1"


@pytest.fixture
def unmarked(own, folder):
    """Makes a directory with the file names that release 0.6.0 wrote for every agent."""
    def make(path):
        path.parent.mkdir(exist_ok=True)
        subprocess.run([own.environment["gtm_dist"] + "/mumps", "-run", "GDE"], check=True, text=True,
                       env={**own.environment, "gtmgbldir": path}, cwd=folder, capture_output=True, input=(
                           "change -segment DEFAULT -file=0:/larch.dat\n"
                           "change -region DEFAULT -key_size=1019 -record_size=32767 -stdnullcoll\n"
                           "add -segment SCRATCH -block_size=4096 -file=$larch_scratch\n"
                           "add -region SCRATCH -dynamic=SCRATCH -stdnullcoll\n"
                           "add -name TMP -region=SCRATCH\nexit\n"))
        return path
    return make


@needs_guards("the port is sent the same file name as from a site's own directory")
def test_a_directory_from_an_older_release_is_refused(make_directory, unmarked, folder, guarded):
    m, other = make_directory(guarded).mumps(), unmarked(folder / "old" / "larch.gld")
    (folder / "link.gld").symlink_to(other)
    assert m.run("set (^PAT,^TMP)=1") == ""
    promised("Run `larch gtm-env`" in m.run(f'kill ^|"{other}"|PAT'))
    assert "Run `larch gtm-env`" in m.run(f'new $zgbldir set $zgbldir="{folder}/link.gld" kill ^PAT')
    assert m.run(f'new $zgbldir set $zgbldir="{other}" do &larch.merge("^COPY","^PAT")').startswith("error")
    assert "larch_set_up_for" in m.run(f'kill ^|"{other}"|TMP')
    assert m.run("write ^PAT,^TMP,$data(^COPY)") == "110"


def test_a_sites_own_directory_still_means_the_processs_agent(own, unmarked, folder):
    (own.folder / "larch.gld").unlink()
    unmarked(own.folder / "larch.gld")
    m, site = own.mumps(), unmarked(folder / "site" / "site.gld")
    assert m.run(f'set (^PAT,^TMP)=1 write ^|"{site}"|PAT,^|"{site}"|TMP') == "11"


def test_without_times_of_birth_a_folder_differs_from_the_last_one_with_its_inode(folder):
    """An emptied folder stands for a new one that has been given a deleted one's inode."""
    script = """mount -t ramfs none "$1" && cd "$1" || exit
                id() { (eval "$("$0" gtm-env --gnp 1 --unguarded --no-local .)"; echo $larch_gtm_folder_id); }
                id; id; rm -r ./*; id"""
    first, again, later = subprocess.check_output(
        ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, LARCH, folder],
        text=True, timeout=120).split()
    assert first == again != later


@needs_guards("GT.M knows a directory by its inode, and doesn't read one that it knows")
def test_a_directory_is_not_taken_for_a_deleted_one_with_its_inode(cluster, make_directory, foreign, guarded):
    own = make_directory(guarded)
    m, contents, home = own.mumps(), foreign().read_bytes(), own.folder / "larch.gld"
    assert m.run("set ^PAT=1") == ""
    inode = home.stat().st_ino
    home.unlink()
    copies = [own.folder / f"{number}.gld" for number in range(200)]
    for copy in copies:
        copy.write_bytes(contents)
    other = max(copies, key=lambda copy: copy.stat().st_ino == inode)
    if not guarded and other.stat().st_ino != inode:
        pytest.skip("no new file got the inode")
    promised("for another agent" in m.run(f'kill ^|"{other}"|PAT'))
    assert m.run("write ^PAT") == "1"


@pytest.mark.parametrize("place", ["here", "mounts", "network", "machine"])
def test_the_same_way_to_an_agent_counts_only_from_the_same_place(cluster, own, folder, gnp_port, place):
    socket = Path(cluster.agents[0].socket)
    through = {"here": [], "network": ["--net"], "machine": ["--uts", *ON_ANOTHER_MACHINE],
               "mounts": ["--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', socket.parent]}
    by_socket, by_port = ["--agent", socket], ["--gnp", str(gnp_port), "--unguarded"]
    for way in {"here": [by_socket, by_port], "mounts": [by_socket]}.get(place, [by_port]):
        subprocess.run(["unshare", "--user", "--map-root-user", *through[place], LARCH, "gtm-env", *way,
                        "--no-local", folder / "other"], check=True, stdout=subprocess.DEVNULL, timeout=120)
        said = own.mumps().run(f'set ^PAT=1 kill ^|"{folder}/other/larch.gld"|PAT')
        assert said == "" if place == "here" else "for another agent" in said


@needs_guards("only the library can tell which folder a directory lies in")
def test_a_shell_keeps_its_local_globals_when_its_folders_id_changes(cluster, make_directory, guarded):
    """As after a reboot that gives its volume another number."""
    own = make_directory(guarded)
    before = own.folder.rename(own.folder.with_name("before"))
    shutil.copytree(before, own.folder)
    later = Directory(LARCH, ["--gnp", own.environment["GTCM_0"].split(":")[1]], own.folder)
    assert later.environment["larch_gtm_folder_id"] != own.environment["larch_gtm_folder_id"]
    m = own.mumps()
    assert m.run("write $increment(^N)") == "1"
    promised(m.run("write $increment(^TMP)") == "1")


def test_a_folder_is_the_same_at_another_path(cluster, folder):
    """As in two containers, which have the socket at different paths too."""
    first = Directory(LARCH, ["--agent", cluster.agents[0].socket], folder / "first")
    (folder / "mounted.sock").symlink_to(cluster.agents[0].socket)
    first.folder.rename(folder / "second")
    Directory(LARCH, ["--agent", folder / "mounted.sock"], folder / "second")
    first.folder.symlink_to(folder / "second")
    try:
        assert first.mumps().run("write $increment(^N),$increment(^TMP)") == "11"
    finally:
        first.close()


def test_a_shell_forgets_the_folder_that_it_was_set_up_for_before(cluster, own, foreign, folder):
    script = """eval "$("$0" gtm-env --agent absent.sock foreign)"
                eval "$("$0" gtm-env --agent "$1" last)"
                exec "$gtm_dist/mumps" -run %XCMD "$2" """
    code = f'set ^TMP=1 kill ^|"{foreign()}"|TMP'
    done = subprocess.run(["sh", "-c", script, LARCH, cluster.agents[0].socket, code],
                          env={name: own.environment[name] for name in ["PATH", "gtm_dist", "gtm_tmp"]},
                          cwd=folder, capture_output=True, text=True, timeout=60)
    assert "larch_set_up_for" in done.stdout + done.stderr


@known_issue("the directory names the agent by its port, and the process knows only its socket")
def test_another_folders_directory_for_the_same_agent_is_accepted(cluster, own, folder):
    by_socket = Directory(LARCH, ["--agent", cluster.agents[0].socket], folder / "by-socket")
    try:
        said = by_socket.mumps().run(f'write $increment(^|"{own.folder}/larch.gld"|N)')
    finally:
        by_socket.close()
    assert said == "1" or "for another agent" in said
    promised(said == "1", said)


def test_an_unguarded_shell_keeps_its_directory_when_that_is_made_again_for_another_port(gtm):
    Directory(LARCH, ["--gnp", free_ports(1), "--unguarded"], gtm.folder)
    assert gtm.mumps().run("set ^PAT=1 write ^PAT") == "1"


@pytest.mark.parametrize("variable", ["GTCM_0", "ydb_cm_0"])
def test_a_shell_that_is_pointed_at_another_port_is_refused_its_folders_directory(
        gtm, folder, unmarked, variable):
    trial = Directory(LARCH, ["--gnp", free_ports(1), "--unguarded"], folder / "trial")
    trial.environment.update({"gtmgbldir": str(unmarked(folder / "site.gld")),
                              variable: gtm.environment["GTCM_0"]})
    if variable == "ydb_cm_0" and not os.path.exists(gtm.environment["gtm_dist"] + "/libyottadb.so"):
        pytest.skip("only YottaDB reads it")
    try:
        m = trial.mumps()
        assert m.run("set ^PAT=1") == ""
        assert m.run(f'kill ^|"{trial.folder}/larch.gld"|PAT').startswith("error")
    finally:
        trial.close()
    assert gtm.mumps().run("write ^PAT") == "1"


def test_the_port_admits_another_folders_directory_from_the_shells_own_container(gtm, gnp_port, folder):
    script = """for name in other own; do eval "$("$0" gtm-env --gnp "$1" --unguarded --no-local $name)"; done
                exec "$gtm_dist/mumps" -run %XCMD 'set $zgbldir="other/larch.gld" write $incr(^N)'"""
    done = subprocess.run(["unshare", "--user", "--map-root-user", "--uts", *ON_ANOTHER_MACHINE,
                           "/bin/sh", "-c", script, LARCH, str(gnp_port)],
                          env={name: gtm.environment[name] for name in ["PATH", "gtm_dist", "gtm_tmp"]},
                          cwd=folder, capture_output=True, text=True, timeout=120)
    assert done.stdout.strip() == "1", done.stderr


def test_a_missing_folder_of_a_socket_is_not_taken_for_another(cluster, folder, foreign):
    link = folder / "run"
    other = foreign("--agent", link / Path(cluster.agents[0].socket).name)
    link.symlink_to(Path(cluster.agents[0].socket).parent)
    own = Directory(LARCH, ["--agent", link / Path(cluster.agents[0].socket).name], folder / "own")
    try:
        m = own.mumps()
        assert m.run("set ^PAT=1") == ""
        link.unlink()
        assert "for another agent" in m.run(f'kill ^|"{other}"|PAT')
        assert m.run("write ^PAT") == "1"
    finally:
        own.close()


@pytest.mark.parametrize("changed", ["device", "birth"])
def test_a_shell_keeps_its_directory_if_only_the_folders_device_differs(own, folder, changed):
    """The directory's agent can't be recognised, as after a reboot."""
    Directory(LARCH, ["--agent", folder / "absent.sock"], own.folder)
    now = own.environment["larch_gtm_folder_id"]
    own.environment["larch_gtm_folder_id"] = "1" + now if changed == "device" else now + "1"
    said = own.mumps().run("write $increment(^N)")
    assert said == "1" if changed == "device" else "for another agent" in said


def test_an_older_directory_is_refused_though_it_is_deleted_once_open(own, unmarked, folder):
    other = unmarked(folder / "old" / "larch.gld")
    with open(other) as held:
        other.unlink()
        (folder / "link.gld").symlink_to(f"/proc/{os.getpid()}/fd/{held.fileno()}")
        m = own.mumps()
        said = m.run(f'set ^PAT=1 kill ^|"{folder}/link.gld"|PAT')
    assert "Run `larch gtm-env`" in said
    assert m.run("write ^PAT") == "1"


def test_a_step_that_lacks_its_package_fails_its_group_despite_a_default_table(own, folder):
    table = own.environment["GTMXC"] = str(folder / "site.xc")
    with open(table, "w") as file:
        file.write("/lib/x86_64-linux-gnu/libc.so.6\n getpid: gtm_long_t getpid()\n")
    m = own.mumps()
    debit, commit = 'do &larch.begin(),&larch.increment("^EAST",-10)', "do &larch.commit(.applied)"
    for name in "increment", "incr":
        assert "ZCRTENOTF" in m.run(f'{debit},&{name}("^WEST",10)')
        assert m.run(commit).startswith("error")
    assert m.run(f"{debit},&getpid {commit} write ^EAST") == "-10"
