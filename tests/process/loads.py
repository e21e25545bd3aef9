"""Work that runs on a cluster while a test does something to it."""

import contextlib
import subprocess

from cluster import LARCH, wait_for

CLINIC = ["--sessions", 50, "--rate", 3000, "--think", 0.2, "--patients", 100, "--warm-up", 0]


@contextlib.contextmanager
def clinic(cluster, seconds, *options):
    """Runs the clinic beside the block, which starts once a save is done. It must pass its checks."""
    cluster.admin("bench", "clinic", "--phase", "load", *CLINIC)
    argv = [LARCH, "bench", "clinic", "--dir", cluster.folder, "--phase", "run", "--seconds", seconds]
    run = subprocess.Popen(list(map(str, [*argv, *CLINIC, *options])), stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True)
    try:
        wait_for(lambda: cluster.client("data", "^ZBQ") != "0", what="the first save")
        yield run
        output = run.communicate(timeout=seconds + 120)[0]
    finally:
        run.kill()
    assert run.returncode == 0, output
    cluster.admin("bench", "clinic", "--phase", "check")
