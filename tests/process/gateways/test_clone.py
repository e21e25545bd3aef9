"""A clone is a separate database, beside a server or from a backup."""

import contextlib
import re
import shutil
import subprocess

import pytest

from cluster import LARCH, Cluster, larch, wait_for
from gtm import Directory
from loads import clinic


class Clone(Cluster):
    def __init__(self, folder, source, *options):
        super().__init__(folder)
        self._again = [LARCH, "up", "--dir", folder]
        self._argv = [LARCH, "clone", "--from", source, "--dir", folder, "--port", self.port, *options]

    def restart(self):
        self.stop()
        self._argv = self._again
        self.start()

    def note(self):
        return (self.folder / "clone.txt").read_text()


@pytest.fixture
def clone(folder):
    with contextlib.ExitStack() as stack:
        def start(source, *options):
            made = Clone(folder / f"clone-{len(list(folder.glob('clone-*')))}", source, *options)
            stack.callback(made.check_logs)
            stack.callback(made.stop)
            return made.start()

        yield start


def settled(cluster):
    """A follower that knows all the writes so far to be committed."""
    cluster.admin("verify")
    cluster.admin("verify")
    return cluster.followers()[0]


def test_m_views_charts_while_the_cluster_is_down_and_writes_only_what_was_named(cluster, clone, folder):
    cluster.client("set", "^PAT(7)", "Ada")
    source = settled(cluster).data
    cluster.stop()
    before = {file: file.read_bytes() for file in source.rglob("*") if file.is_file()}
    copy = clone(source, "--write", "^TMP", "--write", "^LOG", "--socket", folder / "clone.sock")
    assert re.search(r"through entry \d+, made at 20\d\d-", copy.note())
    for _ in range(2):
        directory = Directory(LARCH, ["--agent", folder / "clone.sock"], folder / "gtm")
        with contextlib.closing(directory) as gtm:
            m = gtm.mumps()
            assert m.run("lock +^LOG set ^LOG($job)=1,^TMP($job)=^PAT(7) lock  write ^TMP($job)") == "Ada"
            assert "DENIED" in m.run('set ^PAT(7)="Eve"')
        copy.restart()
    assert before == {file: file.read_bytes() for file in source.rglob("*") if file.is_file()}
    cluster.start()
    assert cluster.client("data", "^LOG") == "0"


@pytest.mark.sanitized
def test_a_clone_of_a_busy_server_is_consistent_and_goes_its_own_way(cluster, clone, folder):
    cluster.client("set", "^A", "real")
    cluster.admin("backup", folder / "backups", "--server", cluster.leader().id)  # That makes a table.
    with clinic(cluster, 4, "--style", "pipelined"):
        copy = clone(cluster.leader().data, "--write", "all")
    copy.admin("bench", "clinic", "--phase", "check", "--allow-lost-sessions")
    assert copy.admin("locks", "--json").stdout.strip() == "[]"
    copy.client("set", "^A", "training")
    assert (cluster.client("get", "^A"), copy.client("get", "^A")) == ("real", "training")
    copy.admin("verify")
    cluster.admin("verify")
    assert larch("status", "--config", copy.config).returncode == 0


def test_a_clone_has_the_later_writes_of_a_session_that_was_open_at_a_flush(cluster, clone, folder):
    follower = cluster.followers()[0]
    with subprocess.Popen([LARCH, "shell"], env=cluster.environment(), text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell:
        print('set ^A="before" write ^A', file=shell.stdin, flush=True)
        assert shell.stdout.readline() == "before\n"
        cluster.admin("backup", folder / "backups", "--server", follower.id)  # That flushes its store.
        shell.communicate('set ^A="after"\n')
    settled(cluster)
    assert clone(follower.data).client("get", "^A") == "after"


def test_a_clone_of_a_backup_says_when_that_began(cluster, clone, folder):
    cluster.client("set", "^A", "then")
    cluster.admin("backup", folder / "backups")
    cluster.client("set", "^A", "now")
    copy = clone(folder / "backups")
    assert copy.client("get", "^A") == "then" and "backup 1: began 20" in copy.note()
    with pytest.raises((AssertionError, subprocess.CalledProcessError)):
        copy.client("set", "^A", "later")


def test_what_the_server_did_not_know_to_be_committed_is_there_and_is_counted(cluster, clone):
    cluster.client("set", "^A", "committed")
    settled(cluster)
    leader = cluster.leader()
    shell = subprocess.Popen([LARCH, "shell"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                             env=cluster.environment(), text=True, bufsize=1)
    try:
        print("write ^A", file=shell.stdin)
        assert shell.stdout.readline() == "committed\n"
        for follower in cluster.followers():
            follower.pause()
        print('set ^A="never confirmed"', file=shell.stdin)
        wait_for(lambda: any(b"never confirmed" in log.read_bytes() for log in leader.data.glob("log/*.log")))
        copy = clone(leader.data)
    finally:
        shell.kill()
        shell.communicate()
        for server in cluster.servers.values():
            server.resume()
    assert copy.client("get", "^A") == "never confirmed" and "changes to 1 nodes" in copy.note()


def test_a_refusal_names_its_cause_and_leaves_nothing(cluster, folder):
    cluster.servers[3].stop()
    for store in cluster.servers[3].data.glob("store-*"):
        shutil.rmtree(store)
    cluster.client("set", "^A", "1")
    free = Cluster(folder / "clone").port
    for source, options, cause in [(cluster.servers[3].data, ["--port", free], "no store"),
                                   (cluster.servers[1].data, ["--port", cluster.port], "in use"),
                                   (cluster.servers[1].data,
                                    ["--port", free, "--socket", cluster.agents[0].socket], "another agent"),
                                   (cluster.servers[1].data, ["--port", free, "--at", "latest"], "backups"),
                                   (cluster.folder, ["--port", free], "no backup")]:
        refusal = larch("clone", "--from", source, "--dir", folder / "clone", *options, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr and not (folder / "clone").exists()
    refusal = larch("clone", "--from", cluster.servers[1].data, "--dir", cluster.folder, check=False)
    assert "is not empty" in refusal.stderr and cluster.client("get", "^A") == "1"
