"""Backups, the archived log, and clusters restored from them."""

import contextlib
import json
import re
import time
from datetime import datetime, timezone

from cluster import LARCH, Cluster, Process, larch, wait_for


def as_text(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


class Archive:
    """The folder `backups`."""

    backups = None

    def reach(self):
        listing = larch("restore", self.backups, "--list", check=False).stdout
        found = re.search(r"^log .* made at (\S+)Z", listing, re.MULTILINE)
        return datetime.fromisoformat(found[1] + "+00:00").timestamp() if found else 0

    def catch_up(self):
        """Returns a moment that is after every write so far, and that the archive has passed."""
        now = time.time()
        wait_for(lambda: self.reach() > now, what="the archive")
        return as_text(now)

    def segments(self):
        return sorted(self.backups.glob("log-*/*.log"))

    def history(self, *words):
        lines = larch("history", *words, "--from", self.backups, "--json").stdout.splitlines()
        return [json.loads(line) for line in lines]

    def recover(self, reference, *words, **options):
        return larch("recover", reference, "--from", self.backups, *words, **options)


class Archiver(Process, Archive):
    """`larch backup --follow`."""

    def __init__(self, cluster, backups):
        super().__init__([LARCH, "backup", "--follow", backups, "--dir", cluster.folder],
                         cluster.folder / "archiver.log")
        self.backups = backups


@contextlib.contextmanager
def archiving(cluster, backups):
    archiver = Archiver(cluster, backups).start()
    try:
        wait_for(lambda: "restores can begin" in archiver.log.read_text(), what="the first backup")
        yield archiver
    finally:
        archiver.stop()


@contextlib.contextmanager
def restored(backups, folder, *options):
    """A new local cluster, running."""
    cluster = Cluster(folder)
    larch("restore", backups, "--dir", cluster.folder, "--port", cluster.port, *options)
    try:
        yield cluster.start()
    finally:
        cluster.stop()
    cluster.check_logs()
