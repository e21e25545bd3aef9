#!/usr/bin/env python3
"""Shows that data folders and a backup that an earlier build wrote open whole in this one."""

import argparse
import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from cluster import LARCH, Cluster, larch, wait_for  # noqa: E402
from testbed import Testbed  # noqa: E402

NODES = 300_000  # So many that a merge takes seconds, and a kill is a range delete.
JOBS, POPPED = 6000, 5000


def nodes(name, numbers=range(NODES)):
    return [f'^{name}({number})="value {number}"' for number in numbers]


def check_tree(agent, merged):
    expected = {"A": nodes("A"), "K": nodes("K", [7]), "Q": nodes("Q", range(POPPED, JOBS)),
                **{name: nodes(name) for name in merged}}
    whole = [node for name in sorted(expected) for node in expected[name]]
    assert larch("extract", "--agent", agent).stdout.splitlines()[2:] == whole
    assert larch("order", "--agent", agent, '^Q("")').stdout == f"{POPPED}\n"


def run(old, folder, cleanup):
    bed = Testbed(folder, old)
    cleanup.callback(bed.stop)
    bed.start(servers=3, agents=1)
    agent = bed.agents[0].socket

    def call(*words, program=old, **options):
        return larch(*words, "--agent", agent, program=program, **options).stdout

    loaded = nodes("A") + nodes("K") + nodes("Q", range(JOBS))
    call("load", "-", input="\n".join(["label", "05-JAN-2027 12:00:00 ZWR", *loaded, ""]))
    call("shell", input="".join(f"kill ^Q({job})\n" for job in range(POPPED)))
    call("shell", input='kill ^K set ^K(7)="value 7"\n')
    holder = cleanup.enter_context(subprocess.Popen([old, "shell", "--agent", agent], text=True,
                                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(holder.kill)
    print("lock +^L(1),+^L(1)", file=holder.stdin, flush=True)
    wait_for(lambda: "^L(1)" in bed.admin("locks").stdout, what="the lock")

    call("merge", "^B", "^A")
    bed.admin("backup", folder / "backups", program=old)  # It flushes, so its source crashes in mid-merge.
    call("merge", "^C", "^A")
    for server in bed.servers:
        server.kill()
    for process in [*bed.servers, *bed.agents]:
        process.kill()
        process.argv[0] = LARCH
        process.start()
    bed.await_sound()

    def is_free():
        return call("shell", program=LARCH, input="lock +^L:0 write $test\n").strip() == "1"

    check_tree(agent, merged="BC")
    for _ in range(2):
        assert not is_free(), "the old session lost its lock, or one count of it"
        print('lock -^L(1) write "freed",!', file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "freed\n"
    assert is_free()
    call("set", "^C(0)", "later", program=LARCH)  # Waits for the merge to end.
    bed.admin("verify")
    bed.check_logs()

    restored = Cluster(folder / "restored")
    cleanup.callback(restored.stop)
    larch("restore", folder / "backups", "--dir", restored.folder, "--port", restored.port)
    check_tree(restored.start().agents[0].socket, merged="B")
    restored.client("set", "^B(0)", "later")
    restored.admin("verify")
    restored.check_logs()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the earlier build's folder")
    old = str(parser.parse_args().old.resolve() / "larch")
    with tempfile.TemporaryDirectory(prefix="reopen-") as folder, contextlib.ExitStack() as cleanup:
        run(old, Path(folder), cleanup)
    print("PASSED")


if __name__ == "__main__":
    main()
