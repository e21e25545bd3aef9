"""Writes that must read a slow disk first. No thread that every session waits for may make those reads."""

import collections
import os
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, wait_for
from test_disks import faulty_disk

CHARTS = 1000
PROGRAM = f"""
import larch
db = larch.connect(timeout=None)
with db.atomic():
    for chart in range({CHARTS}):
        {{}}
    for padding in range({{}}):
        db.set(("TMP", padding), "x" * 1000)
"""


def io_by_thread(server, figure):
    counts = collections.Counter()
    for thread in Path(f"/proc/{server.pid}/task").iterdir():
        figures = dict(line.split(": ") for line in (thread / "io").read_text().splitlines())
        counts[(thread / "comm").read_text().strip()] += int(figures[figure])
    return counts


@pytest.mark.parametrize("write, padding", [('db.set_piece(("PAT", chart, "DOSE"), "2", "^", 1)', 0),
                                            ('db.kill(("PAT", chart, "DOSE"))', 0),
                                            ('db.kill(("PAT", chart, "DOSE"))', 20_000)],
                         ids=["pieces", "kills", "kills in a transaction of many parts"])
def test_every_server_reads_the_keys_of_a_group_on_other_threads(make_cluster, folder, write, padding):
    cluster = make_cluster(options=["--page-cache", "false"])
    lines = (f'^PAT({n},"DOSE")=1\n^PAT({n},"NOTE")="{os.urandom(4500).hex()}"\n' for n in range(CHARTS))
    (folder / "charts.zwr").write_text("".join(lines))
    cluster.client("load", folder / "charts.zwr")
    cluster.admin("verify")  # Every server has it all.
    for server in cluster.servers.values():
        server.stop()
    for server in cluster.servers.values():
        server.start(faulty_disk(folder / "fault"))
    cluster.await_sound()
    if not io_by_thread(cluster.leader(), "read_bytes").total():
        pytest.skip("this file system counts no reads of a disk")
    (folder / "fault").symlink_to("drag:.sst")

    before = {server: io_by_thread(server, "syscr") for server in cluster.servers.values()}
    env = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    subprocess.run([sys.executable, "-c", PROGRAM.format(write, padding)], env=env, check=True)
    cluster.client("set", "^AFTER", "1")
    done = max(server["applied_index"] for server in cluster.status()["servers"])
    wait_for(lambda: all(server["applied_index"] > done for server in cluster.status()["servers"]))
    for server, earlier in before.items():
        read = io_by_thread(server, "syscr") - earlier
        ahead = read["warmer"] + read["cold-reader"]  # On the leader, either may come first.
        assert ahead > 3 * (read["applier"] + read["store-writer"]), (server.id, read)
