"""A leader that is short of processor time may delay a call, but must not refuse it."""

import contextlib
import os
import subprocess
from pathlib import Path


@contextlib.contextmanager
def starved_scouts(server):
    """Its scouts share one core with a loop that outranks them, for half a minute at most."""
    core = {max(os.sched_getaffinity(0))}
    threads = Path(f"/proc/{server.pid}/task").iterdir()
    scouts = [int(thread.name) for thread in threads if (thread / "comm").read_text() == "scout\n"]
    assert scouts
    for scout in scouts:
        os.sched_setaffinity(scout, core)
        os.setpriority(os.PRIO_PROCESS, scout, 19)
    with subprocess.Popen(["bash", "-c", "while ((SECONDS < 30)); do :; done"]) as loop:
        os.sched_setaffinity(loop.pid, core)
        try:
            yield
        finally:
            loop.kill()


def test_conditions_hold_however_long_the_leader_waits_for_a_core(larch, cluster):
    with larch.connect(cluster.agents[0].socket, timeout=None) as db:
        with db.atomic():
            for bed in range(4000):
                db.set(("BED", bed, "ward"), "east")
        with starved_scouts(cluster.leader()), db.atomic() as block:
            for bed in range(4000):
                block.expect_exists(("BED", bed))
            db.set(("CENSUS",), "whole")
        assert db.get(("CENSUS",)) == b"whole"
