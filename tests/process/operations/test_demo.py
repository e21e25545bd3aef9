"""`./run demo` is the first thing that a visitor runs."""

import os
import re
import subprocess
import sys

from cluster import LARCH, ROOT


def test_the_demo_loses_no_order():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))  # Its load follows its cores.
    done = subprocess.run(["taskset", "-c", cores, sys.executable, ROOT / "scripts/demo.py"], text=True,
                          env={**os.environ, "LARCH_BINARY": LARCH}, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "kill -9 of the leader" in done.stdout
    assert re.search(r"told of ([1-9]\d*) orders, and the charts hold \1\n", done.stdout)
