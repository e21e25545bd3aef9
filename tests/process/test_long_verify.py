"""A `verify` that takes minutes, as it takes hours on a large store."""

import os
import time

import pytest

from cluster import LARCH, Process, wait_for
from test_disks import make_leader, restart_on_faulty_disk


class SlowVerifies:
    """Three run at once, and the leader's tables are slow to read."""

    def __init__(self, cluster):
        self.leader = cluster.leader()
        lines = (f'^A({number})="{os.urandom(20_000).hex()}"\n' for number in range(2000))
        (cluster.folder / "filling.zwr").write_text("".join(lines))
        cluster.client("load", cluster.folder / "filling.zwr")
        control = restart_on_faulty_disk(cluster, self.leader)
        cluster.admin("backup", cluster.folder.parent / "backups", "--server", self.leader.id)  # Flushes.
        make_leader(cluster, self.leader)
        control.symlink_to("crawl:.sst")
        self.trace = control.with_suffix(".read")
        command = [LARCH, "verify", "--dir", cluster.folder]
        self.runs = [Process(command, cluster.folder / "verify.txt").start() for _ in range(3)]
        wait_for(self.is_reading, what="the digests to begin")

    def is_reading(self):
        self.trace.unlink(missing_ok=True)
        time.sleep(2)
        return self.trace.exists()

    def interrupt(self):
        for run in self.runs:
            run.kill()


@pytest.fixture
def verifies(cluster):
    started = SlowVerifies(cluster)
    yield started
    started.interrupt()


def test_listings_pass_running_verifies_and_an_interrupted_one_ends(cluster, verifies):
    assert cluster.listing("locks") == []
    assert verifies.is_reading()
    verifies.interrupt()
    wait_for(lambda: not verifies.is_reading(), what="the digests to end")
    assert verifies.leader.running


def test_a_server_stops_in_the_middle_of_a_verify(verifies):
    verifies.leader.stop()  # Fails if it has to kill.
    assert not verifies.leader.running
