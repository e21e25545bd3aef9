"""Clients that can't show a dead holder's warning leave it for one that can."""

import subprocess
import sys
from pathlib import Path

from cluster import LARCH
from gtm_runs import outcomes, with_runs

M_VISITS = [
    "lock +^PAT(1) set ^PAT(1)=i lock -^PAT(1)",
    "zallocate ^PAT(2) set ^PAT(2)=i zdeallocate ^PAT(2)",
    "tstart ():serial lock +^PAT(3):60 set ^PAT(3)=$get(^PAT(3))+$test lock -^PAT(3) tcommit",
    "tstart  lock +^PAT(4) set ^PAT(4)=$get(^PAT(4))+1 lock -^PAT(4) tcommit",
]


def test_m_omi_the_shell_and_a_load_use_up_no_warning(cluster, make_directory, omi, folder):
    def run(*command, **options):
        env = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).with_name("python"))}
        subprocess.run(command, env=env, check=True, timeout=120, **options)

    locks = "import larch, os; db = larch.connect(); grants = [db.lock(('PAT', n)) for n in range(1, 8)]; "
    run(sys.executable, "-c", locks + "os._exit(0)")
    make_directory().mumps().run("lock +^PAT(1) lock")  # The holder has now expired.
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    for chart, visit in enumerate(M_VISITS, 1):
        m.run(f"for i=1:1:20 {visit}")
        assert m.run(f"write ^PAT({chart})") == "20"
    assert not outcomes(gtm)["refused"], "a warning has stopped a run"
    assert omi.lock(["^PAT", 5])
    omi.unlock(["^PAT", 5])
    run(LARCH, "shell", input=b"lock +^PAT(6)\n")
    extract = folder / "lost.zwr"
    extract.write_text('label\n01-JAN-2027  00:00:00 ZWR\n^PAT(8)="a"\n^PAT(9)="b"\n')
    cluster.client("load", "--missing-only", extract)
    run(sys.executable, "-c", locks + "assert all(grant.after_expiry for grant in grants), grants")
