"""The soak's quick form. Its limits are shrunken, so whatever outgrows them all together is a leak.

A slow machine does less work, and so misses smaller leaks, but it sees no false one.
"""

import shutil
import subprocess
import sys

from cluster import ROOT
from soak_trends import read_series


def test_a_short_soak_passes_its_checks_and_leaks_nothing(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rig") / "soak"
    # Unlike pytest's, this timeout lets it end its processes.
    done = subprocess.run(["timeout", "800", sys.executable, ROOT / "tests/rig/soak.py", folder, "--quick"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0 and "so does a restore" in done.stdout, done.stdout

    series = read_series(folder)
    assert series["runs_applied_total"], "the M processes made no runs"
    for name, most in ("private_bytes", 3 << 20), ("descriptors", 16):  # Means, of the clinic's processes.
        assert max(value for _, value in series[name]["mumps"]) < most, name
    shutil.rmtree(folder)
