"""A global directory from `larch gtm-env` reaches only the cluster that it was made for."""

import shutil
import subprocess

import pytest

from cluster import LARCH
from gtm import NO_AGENT, Directory


@pytest.fixture
def foreign(folder):
    return Directory(LARCH, NO_AGENT, folder / "foreign").folder / "larch.gld"


def test_any_directory_for_the_same_cluster_is_accepted_whatever_its_agent(gtm, make_directory):
    other = make_directory(agent=1).folder / "larch.gld"
    assert gtm.mumps().run(f'set ^PAT(7)="real" write ^|"{other}"|PAT(7)') == "real"


def test_a_shell_keeps_its_directory_when_that_is_made_again_for_another_agent(cluster, gtm):
    Directory(LARCH, ["--agent", cluster.agents[1].socket], gtm.folder)
    assert gtm.mumps().run("write $increment(^N)") == "1"


def test_a_copy_of_the_folder_that_serves_another_cluster_is_refused_even_in_its_place(gtm, make_cluster):
    copy = shutil.copytree(gtm.folder, gtm.folder.with_name("copy"))
    Directory(LARCH, ["--agent", make_cluster().agents[0].socket], copy)
    assert "for another cluster" in gtm.mumps().run(f'set ^PAT=1 kill ^|"{copy}/larch.gld"|PAT')
    shutil.copy(copy / "larch.gld", gtm.folder)
    assert "for another cluster" in gtm.mumps().run("kill ^PAT")


def test_no_program_starts_once_its_socket_leads_to_another_cluster(cluster, folder):
    gtm = Directory(LARCH, ["--agent", cluster.agents[0].socket, *NO_AGENT[2:]], folder / "gtm")
    done = subprocess.run([gtm.environment["gtm_dist"] + "/mumps", "-run", "%XCMD", "set ^A=1"],
                          env=gtm.environment, capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 and "not 0123456789abcdef: run `larch gtm-env` again" in done.stderr
    assert cluster.client("data", "^A") == "0"


def test_a_sites_own_directory_means_the_cluster_of_its_process(gtm):
    gtm.add_remote_region("Other", file="/larch.dat")
    assert gtm.mumps().run("write $increment(^Other)") == "1"


def test_a_directory_from_before_they_named_their_cluster_is_refused(gtm, folder, foreign):
    old = Directory(LARCH, NO_AGENT, foreign.parent)
    del old.environment["LD_PRELOAD"]
    old.tool("mumps", "-run", "GDE", commands="change -segment DEFAULT -file=0:/larch.dat\nexit\n")
    (folder / "link.gld").symlink_to(foreign)
    shutil.copy(foreign, folder / "site.gld")
    m = gtm.mumps()
    for path in foreign, folder / "link.gld":
        assert "earlier release" in m.run(f'set ^PAT=1 kill ^|"{path}"|PAT')
    assert m.run(f'write ^|"{folder}/site.gld"|PAT') == "1"


def test_a_refused_directory_raises_an_error_at_the_first_reference(gtm, foreign):
    other = foreign
    for code in ['write $get(^|"%s"|PAT(7))', 'set ^|"%s"|PAT=1', 'lock +^|"%s"|PAT', 'lock ^|"%s"|PAT:1',
                 'merge x=^|"%s"|PAT', 'set x=1 merge ^|"%s"|PAT=x', 'write $order(^|"%s"|PAT)']:
        m = gtm.mumps()
        for _ in range(2):
            assert "for another cluster" in m.run(code % other)
        assert m.run("lock +^PAT:30 write $test,$data(^PAT) lock") == "10"


def test_a_refused_directory_frees_no_lock(gtm, foreign):
    m, other = gtm.mumps(), foreign
    m.run("lock +^PAT")
    for sign in "+-":
        m.run(f'lock {sign}^|"{other}"|PAT')
        assert gtm.mumps().run("lock +^PAT:0 write $test") == "0"


def test_a_lock_that_names_a_refused_directory_takes_nothing(gtm, foreign):
    m, other = gtm.mumps(), foreign
    for names in f'^A,^|"{other}"|B', f'^|"{other}"|B,^A':
        assert "for another cluster" in m.run(f"lock +({names})")
        assert gtm.mumps().run("lock +^A:0 write $test lock") == "1"


def test_a_call_out_under_a_refused_directory_changes_nothing(gtm, foreign):
    m = gtm.mumps()
    m.run(f'set ^PAT=1,home=$zgbldir,$zgbldir="{foreign}"')
    assert m.run('do &larch.begin(),&larch.kill("^PAT"),&larch.commit(.applied)').startswith("error")
    assert m.run('do &larch.merge("^COPY","^PAT")').startswith("error")
    assert m.run("set $zgbldir=home write ^PAT,$data(^COPY)") == "10"


def test_a_directory_is_not_taken_for_a_deleted_one_with_its_inode(gtm, foreign):
    m, contents, home = gtm.mumps(), foreign.read_bytes(), gtm.folder / "larch.gld"
    assert m.run("set ^PAT=1") == ""
    inode = home.stat().st_ino
    home.unlink()
    copies = [gtm.folder / f"{number}.gld" for number in range(200)]
    for copy in copies:
        copy.write_bytes(contents)
    other = max(copies, key=lambda copy: copy.stat().st_ino == inode)
    assert "for another cluster" in m.run(f'kill ^|"{other}"|PAT')
    assert m.run("write ^PAT") == "1"


def test_a_step_that_lacks_its_package_fails_its_group_despite_a_default_table(gtm, folder):
    table = gtm.environment["GTMXC"] = str(folder / "site.xc")
    with open(table, "w") as file:
        file.write("/lib/x86_64-linux-gnu/libc.so.6\n getpid: gtm_long_t getpid()\n")
    m = gtm.mumps()
    debit, commit = 'do &larch.begin(),&larch.increment("^EAST",-10)', "do &larch.commit(.applied)"
    for name in "increment", "incr":
        assert "ZCRTENOTF" in m.run(f'{debit},&{name}("^WEST",10)')
        assert m.run(commit).startswith("error")
    assert m.run(f"{debit},&getpid {commit} write ^EAST") == "-10"
