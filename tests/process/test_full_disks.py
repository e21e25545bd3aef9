"""Getting room back on disks that are nearly full."""

import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, Process, wait_for
from test_disks import restart_on_faulty_disk

DOCUMENTS = 400

WRITE = f"""
import larch, os
db = larch.connect()
db["INDEX"].update(dict.fromkeys(range(200_000), ""), atomic=False)
for number in range({DOCUMENTS}):
    db.set(("DOC", number), os.urandom(300_000))
"""

KILL = """
import larch, sys
db = larch.connect()
for number in sys.argv[1:]:
    db.kill(("DOC", int(number)))
"""

WALK = """
import larch, pytest
walk = larch.connect(timeout=120).walk(("DOC",))
next(walk)
print("open", flush=True)
input()
with pytest.raises(larch.ViewLost):
    list(walk)
"""


class Disks:
    """Those of a cluster that holds 120 MB of documents."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.controls = {one: restart_on_faulty_disk(cluster, one) for one in cluster.servers.values()}
        assert self.python(WRITE).wait(300) == 0

    def python(self, program, *arguments):
        env = {**self.cluster.environment(), "PYTHONPATH": str(Path(LARCH).with_name("python"))}
        return subprocess.Popen([sys.executable, "-c", program, *map(str, arguments)], env=env, text=True,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def most_mebibytes(self, pattern):
        return max(mebibytes_in(server, pattern) for server in self.controls)

    def leave_free(self, mebibytes):
        for server, control in self.controls.items():
            link = control.with_name("next-fault")
            link.symlink_to(f"size:{mebibytes_in(server, '*') + mebibytes}:{server.data}")
            link.rename(control)

    def squeeze_until(self, condition, what):
        """Leaves under half the reserve of a large disk, which is still room for a new file of the log."""
        for server in self.controls:
            with (server.data / "ballast").open("w") as sparse:
                sparse.truncate(4 << 30)
        wait_for(lambda: self.leave_free(150) or condition(), 30, what=what)

    def take_writes(self):
        done = subprocess.run([LARCH, "set", "^ORD(1)", "new"], env=self.cluster.environment(),
                              capture_output=True, text=True)
        assert done.returncode == 0 or "nearly full" in done.stderr, done.stderr
        return done.returncode == 0


def mebibytes_in(server, pattern):
    words = subprocess.run(["find", server.data, "-name", pattern, "-printf", "%s "], capture_output=True)
    return sum(map(int, words.stdout.split())) >> 20


@pytest.fixture
def disks(cluster):
    yield Disks(cluster)
    assert all(server.running for server in cluster.servers.values())


def test_small_kills_in_no_order_give_room_back(disks):
    disks.leave_free(100)
    wait_for(lambda: disks.most_mebibytes("*.log") < 80, what="the logs to be cut")
    # A disk that was sized during a compaction would not be short after it.
    wait_for(lambda: disks.most_mebibytes("*.sst") < 120 and disks.most_mebibytes("*") < 290, what="a lull")
    disks.leave_free(160)
    wait_for(lambda: not disks.take_writes(), what="a shortage")
    ends_first = [0, DOCUMENTS - 1, *random.Random(1).sample(range(DOCUMENTS), DOCUMENTS * 2 // 3)]
    assert disks.python(KILL, *ends_first).wait(120) == 0
    wait_for(lambda: disks.most_mebibytes("*.sst") < 100, what="every store to shrink")
    wait_for(lambda: "nearly full" not in disks.cluster.admin("status", check=False).stdout, what="room")
    wait_for(disks.take_writes)


def test_a_walk_is_ended_before_its_old_tables_fill_the_disk(disks, folder):
    leader = disks.cluster.leader()

    def live_mebibytes():
        said = disks.cluster.admin("backup", folder / "backups", "--server", leader.id).stdout
        return int(re.search(r"(\d+) bytes", said)[1]) >> 20

    assert live_mebibytes() > 100
    walker = disks.python(WALK)
    assert walker.stdout.readline() == "open\n"
    disks.cluster.client("kill", "^DOC")
    wait_for(lambda: live_mebibytes() < 50)
    assert mebibytes_in(leader, "*.sst") > 100
    disks.squeeze_until(lambda: mebibytes_in(leader, "*.sst") < 50, "the old tables to go")
    walker.communicate("\n", timeout=120)
    assert walker.returncode == 0


def test_a_backup_is_ended_before_its_old_tables_fill_the_disk(disks, folder):
    source = disks.cluster.followers()[0]
    checkpoints = source.data / "checkpoints"
    backup = Process([LARCH, "backup", folder / "backups", "--rate", "100KiB", "--server", source.id,
                      "--dir", disks.cluster.folder], folder / "backup.log").start()
    try:
        wait_for(lambda: list(folder.glob("backups/files/*")), what="the backup to begin")
        disks.cluster.client("kill", "^DOC")
        wait_for(lambda: sum(table.stat().st_nlink == 1 for table in checkpoints.glob("*/*.sst")) > 4)
        disks.squeeze_until(lambda: not list(checkpoints.iterdir()), "the checkpoint to go")
        wait_for(lambda: not backup.running, what="the backup to end")
    finally:
        backup.stop()
    assert "run out of disk" in backup.log.read_text()
    assert not list(folder.glob("backups/backup-*"))
