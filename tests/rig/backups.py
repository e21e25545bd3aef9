"""Makes a record of a backup: a client that read every cell at some time after the backup began."""

import subprocess
import time
from typing import NamedTuple

from cluster import Cluster, larch
from testbed import BUILD


class Backup(NamedTuple):
    number: str
    began: int


def record_time():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def record_backup(archive, backup, folder, tag, seconds):
    """Restores it to a new cluster, sweeps the cells of the last `seconds`, and backdates its calls."""
    cluster = Cluster(folder / f"restored-{backup.number}")
    sweep = cluster.folder / "sweep"
    larch("restore", archive, "--backup", backup.number, "--dir", cluster.folder, "--port", cluster.port)
    try:
        subprocess.run([BUILD / "rig_record", "--agent", cluster.start().agents[0].socket, "--tag", tag,
                        "--sweep", str(seconds), "--out", sweep], check=True, timeout=120)
    finally:
        cluster.stop()
    clock, _, *lines = sweep.read_text().splitlines()
    with (folder / f"backup-{backup.number}.record").open("w") as record:
        print(clock, file=record)
        for when, *event in map(str.split, lines):
            if "lock" in event:  # The walks are over.
                break
            if event[1] in (">", "<"):
                print(backup.began if event[1] == ">" else when, *event, file=record)
