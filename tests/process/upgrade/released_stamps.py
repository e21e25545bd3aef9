#!/usr/bin/env python3
"""What 0.10.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/its/larch released_stamps.py

It has all that 0.9.0's has. It also has what format 8 added: saves that read the clock at a busy header, a
signal to a job, a killed process whose session is reprieved, and an encrypted folder of backups.
"""

import contextlib
import tempfile
import time
from pathlib import Path

import released_contention
import released_parts
from released import harness

from gateways.gtm import Directory  # Importing `released` has put it on the path.

FIXTURE = Path(__file__).with_name("0.10.0.tar.xz")
SAVES = ('for i=1:1:25 lock +^HEAD set n=$get(^HEAD)+1,^HEAD=n,^HEAD(n)=$horolog lock -^HEAD '
         'hang .01')
SECRET_NODE = '^SECRET(1)="kept"'
LEASE_SECONDS = 10


def key_in(folder):
    (folder / "key").touch(0o600)
    (folder / "key").write_text("0123456789abcdef" * 4)
    return folder / "key"


def add_rules_of_format_8(cluster, cleanup):
    released_parts.add_rules_of_format_7(cluster, cleanup)
    options = ["--reopen", "--agent", cluster.agents[0].socket]
    with contextlib.closing(Directory(harness.LARCH, options, cluster.folder / "reopen")) as directory:
        clerks = [directory.mumps() for _ in range(4)]
        for clerk in clerks:
            clerk.start(SAVES)
        assert [clerk.result() for clerk in clerks] == [""] * 4
        job = clerks[1].run("write $job")
        assert clerks[0].run(f"write $zsigproc({job},10)") == "0"
        for clerk in clerks[:-1]:
            clerk.halt()
        clerks[-1].process.kill()
    time.sleep(1.5 * LEASE_SECONDS)
    assert any("silent" in session for session in cluster.listing("sessions"))

    folder = cluster.folder.parent
    harness.larch("load", "--to", folder / "kept" / "encrypted", "--key-file", key_in(folder), "-",
                  input=SECRET_NODE + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        released_contention.make(Path(scratch), stack, FIXTURE, 8, add_rules_of_format_8)
