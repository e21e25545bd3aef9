"""What runs beside a test's faults."""

import contextlib
import json
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import LARCH, larch, wait_for

SMALL_CLINIC = ["--sessions", "60", "--rate", "1500", "--think", "0.3", "--patients", "100", "--warm-up", "0"]


@contextlib.contextmanager
def clinic_load(cluster, seconds=5):
    """Runs the clinic workload, again and again, until the block ends. No run may fail a check."""
    clinic = ["bench", "clinic", "--dir", cluster.folder, *SMALL_CLINIC]
    larch(*clinic, "--phase", "load")
    leaving = threading.Event()

    def keep_running():
        while not leaving.is_set():
            report = json.loads(larch(*clinic, "--phase", "run", "--seconds", seconds, "--json").stdout)
            assert report["passed"] and report["lost_sessions"] == 0, report["failures"]

    with ThreadPoolExecutor(1) as pool:
        runs = pool.submit(keep_running)
        try:
            wait_for(lambda: runs.done() or len(cluster.listing("sessions")) >= 60, what="the load")
            yield
        finally:
            leaving.set()
        runs.result()
    larch(*clinic, "--phase", "check")


@contextlib.contextmanager
def lock_holder(cluster, reference, agent=0):
    """A `larch shell` that holds the lock, or waits for it. Yields its Popen and its session's id."""
    with subprocess.Popen([LARCH, "shell"], env=cluster.environment(agent), text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as shell:
        try:
            print(f"lock +{reference}", file=shell.stdin, flush=True)
            sessions = wait_for(lambda: [lock["session"] for lock in cluster.listing("locks")
                                         if lock["process"] == shell.pid], what="the lock")
            yield shell, sessions[0]
        finally:
            shell.kill()


def grant(cluster, reference):
    """The fencing number of a lock, and whether it warns of half-done work."""
    program = f"import larch; g = larch.connect().lock({reference}); print(g.fence, int(g.after_expiry))"
    env = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    return tuple(map(int, subprocess.check_output([sys.executable, "-c", program], env=env).split()))
