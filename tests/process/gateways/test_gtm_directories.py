"""A global directory from `larch gtm-env` reaches only the agent and the local file that it was made for."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH
from gtm import Directory


@pytest.fixture
def own(cluster, make_directory):
    return make_directory()


@pytest.fixture
def foreign(folder):
    """Makes a directory for an agent that never runs."""
    def make(*options):
        options = options or ["--agent", folder / "absent.sock"]
        return Directory(LARCH, options, folder / "foreign").folder / "larch.gld"
    return make


def test_a_refused_directory_raises_an_error_at_the_first_reference(own, foreign):
    other = foreign()
    for code in ['write $get(^|"%s"|PAT(7))', 'set ^|"%s"|PAT=1', 'lock +^|"%s"|PAT', 'lock ^|"%s"|PAT:1',
                 'merge x=^|"%s"|PAT', 'set x=1 merge ^|"%s"|PAT=x', 'write $order(^|"%s"|PAT)']:
        m = own.mumps()
        for _ in range(2):
            assert "for another agent" in m.run(code % other)
        assert m.run("lock +^PAT:30 write $test,$data(^PAT) lock") == "10"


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


def test_a_directory_from_an_older_release_is_refused(make_directory, unmarked, folder):
    m, other = make_directory().mumps(), unmarked(folder / "old" / "larch.gld")
    (folder / "link.gld").symlink_to(other)
    assert m.run("set (^PAT,^TMP)=1") == ""
    assert "Run `larch gtm-env`" in m.run(f'kill ^|"{other}"|PAT')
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
                id() { (eval "$("$0" gtm-env --agent none --no-local .)"; echo $larch_gtm_folder_id); }
                id; id; rm -r ./*; id"""
    first, again, later = subprocess.check_output(
        ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, LARCH, folder],
        text=True, timeout=120).split()
    assert first == again != later


def test_a_directory_is_not_taken_for_a_deleted_one_with_its_inode(cluster, make_directory, foreign):
    own = make_directory()
    m, contents, home = own.mumps(), foreign().read_bytes(), own.folder / "larch.gld"
    assert m.run("set ^PAT=1") == ""
    inode = home.stat().st_ino
    home.unlink()
    copies = [own.folder / f"{number}.gld" for number in range(200)]
    for copy in copies:
        copy.write_bytes(contents)
    other = max(copies, key=lambda copy: copy.stat().st_ino == inode)
    assert "for another agent" in m.run(f'kill ^|"{other}"|PAT')
    assert m.run("write ^PAT") == "1"


def test_a_shell_keeps_its_local_globals_when_its_folders_id_changes(cluster, make_directory):
    """As after a reboot that gives its volume another number."""
    own = make_directory()
    before = own.folder.rename(own.folder.with_name("before"))
    shutil.copytree(before, own.folder)
    later = Directory(LARCH, ["--agent", cluster.agents[0].socket], own.folder)
    assert later.environment["larch_gtm_folder_id"] != own.environment["larch_gtm_folder_id"]
    m = own.mumps()
    assert m.run("write $increment(^N)") == "1"
    assert m.run("write $increment(^TMP)") == "1"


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
